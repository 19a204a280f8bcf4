use veract_compute::ComputeOptions;
use veract_protocol::*;
use veract_state_machine::TaskKind;

use crate::harness::Harness;

fn create_harness(memory_budget_bytes: usize) -> Harness {
    Harness::with_settings(
        20_000,
        ComputeOptions { memory_budget_bytes, ..ComputeOptions::default() },
    )
}

#[test]
fn multiplying_processes_use_bounded_memory_and_do_not_delay_another_owner() {
    let mut harness = create_harness(64 << 20);
    let flooders = [0, 0, 1].map(|shard| harness.spawn_process("flooder", shard));
    let neighbour = harness.spawn_process("neighbour", 0);
    harness.send_command(flooders[0], "multiply 60");
    harness.send_command(flooders[1], &format!("multiply 60 {}", flooders[2]));
    for _ in 0..4 {
        harness.run_for(100 * MILLISECOND);
        let expected_slot = harness.get_head_slot(neighbour) + 11;
        harness.send_command(neighbour, "relay 10");
        harness.run_until(11 * MILLISECOND, |harness| {
            harness.get_head_slot(neighbour) == expected_slot
        });
        assert!(harness.get_peak_gauge("compute_unconfirmed_bytes") < 5 << 20);
        assert!(harness.get_peak_gauge("compute_backlog_bytes") < 8 << 20);
    }
    assert!(harness.get_counter("compute_backlog_reads") > 0, "the backlog waits in the log");
    let slots = flooders.map(|process| harness.get_head_slot(process));
    harness.run_until(SECOND, |harness| {
        flooders.iter().zip(slots).all(|(process, slot)| harness.get_head_slot(*process) > slot)
    });
}

#[test]
fn slow_messages_run_on_workers_in_slot_order() {
    let mut harness = Harness::new();
    let processes: Vec<_> = (0..5).map(|_| harness.spawn_process("owner", 0)).collect();
    for process in &processes {
        for command in ["send self echo", "spin 1000000; send self echo", "send self echo"] {
            harness.send_commands(*process, command, 2);
        }
    }
    harness.run_until(SECOND, |harness| {
        processes.iter().all(|process| harness.get_head_slot(*process) == 13)
    });
    harness.check_exactly_once();
    harness.run_for(SECOND);
    let slice_count = harness.get_counter("compute_worker_slices");
    assert!(slice_count >= 3 * 5);
    harness.send_command(processes[0], "relay 5");
    harness.run_for(SECOND);
    assert_eq!(
        harness.get_counter("compute_worker_slices"),
        slice_count,
        "cheap messages run inline again"
    );
}

#[test]
fn evicted_processes_keep_their_state_and_timers() {
    let mut harness = create_harness(4 << 20);
    let processes: Vec<_> = (0..20).map(|_| harness.spawn_process("owner", 0)).collect();
    processes
        .iter()
        .for_each(|process| harness.send_command(*process, "grow 256; timer 4000000 relay 1"));
    harness.run_for(3 * SECOND);
    assert!(harness.get_peak_gauge("compute_state_bytes") <= 3 << 20);
    harness.run_until(2 * SECOND, |harness| {
        processes.iter().all(|process| harness.get_head_slot(*process) == 4)
    });
    assert!(harness.get_counter("compute_process_loads") > 20);
    for process in processes {
        harness.check_state_root(harness.list_members(process)[0], process, 4);
    }
}

#[test]
fn members_whose_budgets_hold_different_messages_do_not_deadlock() {
    let mut harness = Harness::new();
    let mut sources = [0, 0].map(|shard| harness.spawn_process("owner", shard));
    let target = harness.spawn_process("receiver", 1);
    let members = harness.list_members(sources[0]);
    // Each outbox fills the owner's budget. Live members execute them in this order, and a
    // recovering member in the opposite one.
    sources.sort_unstable();
    harness.drop_deliveries(true);
    for source in sources.into_iter().rev() {
        harness.send_command(source, &format!("send-bytes 1048576 {target};").repeat(9));
        harness.run_for(SECOND);
    }
    harness.stop_unit(members[0]);
    harness.restart_unit(members[1]);
    harness.is_lost = Box::new(move |_, _, packet| {
        let veract_packets::Packet::Request { request, .. } = packet else { return false };
        match &**request {
            veract_packets::Request::ReadLog { process, .. } => *process == sources[1],
            veract_packets::Request::ReadEntries(ranges) => {
                ranges.iter().any(|range| range.process == sources[1])
            }
            _ => false,
        }
    });
    harness.run_for(500 * MILLISECOND);
    assert_eq!(harness.get_head_slot(target), 1);
    harness.drop_deliveries(false);
    harness.run_until(15 * SECOND, |harness| harness.get_head_slot(target) == 19);
    harness.check_exactly_once();
}

#[test]
fn scattered_stores_move_a_process_to_a_worker() {
    let mut harness = Harness::new();
    let process = harness.spawn_process("owner", 0);
    for command in ["grow 4096", "", ""] {
        harness.send_command(process, command);
        harness.run_for(100 * MILLISECOND);
    }
    let slice_count = harness.get_counter("compute_worker_slices");
    harness.send_commands(process, "dirty 1000", 2);
    harness.run_for(100 * MILLISECOND);
    assert!(harness.replay_log(process, 6).1.last().unwrap().total_fuel < 500_000);
    assert!(harness.get_counter("compute_worker_slices") > slice_count);
}

#[test]
fn only_expensive_reads_use_their_worker_pool() {
    let mut harness = Harness::new();
    let process = harness.spawn_process("owner", 0);
    harness.run_for(100 * MILLISECOND);
    let (unit, sender) = (harness.list_members(process)[0], PublicKey([1; 32]));
    for (request, expected_kind) in [
        (veract_packets::Request::ReadState { process, slot: 1, query: None }, TaskKind::Read),
        (
            veract_packets::Request::DryRun {
                process,
                slot: 1,
                min_timestamp: 0,
                sender,
                payload: "spin 9".into(),
            },
            TaskKind::ExpensiveRead,
        ),
    ] {
        harness.task_kinds.clear();
        harness.send_read(unit, process, request).unwrap();
        assert_eq!(harness.task_kinds, [expected_kind]);
    }
}
