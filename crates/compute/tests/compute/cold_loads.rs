//! Messages to many processes that no unit has in memory.

use veract_protocol::*;
use veract_state_machine::TaskKind;

use crate::harness::Harness;

/// Restarts all units, and then sends each of `processes` a message that it passes to itself.
fn relay_after_restart(harness: &mut Harness, processes: &[ProcessId]) {
    harness.restart_all_units();
    harness.run_for(SECOND);
    // The first load also fetches the module.
    let expected_slot = harness.get_head_slot(processes[0]) + 2;
    for processes in [&processes[..1], &processes[1..]] {
        harness.task_kinds.clear();
        processes.iter().for_each(|process| harness.send_command(*process, "relay 1"));
        harness.run_until(SECOND, |harness| {
            processes.iter().all(|process| harness.get_head_slot(*process) == expected_slot)
        });
    }
    harness.check_exactly_once();
}

fn count_execution_tasks(harness: &Harness) -> usize {
    harness.task_kinds.iter().filter(|kind| matches!(kind, TaskKind::Execution(_))).count()
}

#[test]
fn cheap_loads_need_neither_a_task_nor_an_owner_lookup_each() {
    let mut harness = Harness::new();
    let processes = harness.spawn_processes("owner", 100, "");
    relay_after_restart(&mut harness, &processes);
    assert_eq!(harness.get_counter("compute_process_loads"), 3 * 100);
    assert_eq!(count_execution_tasks(&harness), 0);
    assert_eq!(harness.get_counter("compute_owner_lookups"), 0);
}

#[test]
fn slow_loads_run_in_their_owners_pool() {
    let mut harness = Harness::new();
    let processes = harness.spawn_processes("owner", 10, "spin 100000");
    relay_after_restart(&mut harness, &processes);
    assert_eq!(count_execution_tasks(&harness), 3 * 9);
    harness.check_state_root(harness.list_members(processes[9])[0], processes[9], 3);
}

#[test]
fn next_hop_of_a_cascade_is_loaded_before_a_wave_of_new_cascades() {
    let mut harness = Harness::new();
    let processes = harness.spawn_processes("owner", 3_000, "");
    let (&[source, target], wave) = processes.split_first_chunk().unwrap();
    harness.run_for(3 * SECOND);
    harness.restart_all_units();
    harness.run_for(SECOND);
    harness.send_command(source, "echo");
    harness.run_for(SECOND);
    let key = testing::derive_key("client");
    let messages =
        wave.iter().map(|id| harness.backend.network.sign_message(&key, *id, b"").into());
    let messages = messages.collect();
    harness.backend.schedule_messages(messages);
    harness.send_command(source, &format!("send {target} send self echo"));
    let expected_slot = harness.get_head_slot(target) + 2;
    harness.run_until(SECOND, |harness| harness.get_head_slot(target) == expected_slot);
    let load_count = harness.get_counter("compute_process_loads");
    assert!(load_count < 3 * 1_500, "the hop has waited for {load_count} loads");
}
