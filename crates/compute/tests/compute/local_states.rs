//! The states that units keep on their disks.

use veract_compute::{ComputeOptions, MemoryStateStore, StateRecords};
use veract_packets::{Packet, Request, Response};
use veract_protocol::*;

use crate::{checkpoints::forge_timestamp, harness::Harness};

/// Longer than a state with one unwritten slot waits.
const WRITE_TIME: u64 = 33 * SECOND;

fn start_harness(checkpoint_slots: u64) -> Harness {
    let state_store = Some(std::sync::Arc::<MemoryStateStore>::default() as _);
    Harness::with_settings(checkpoint_slots, ComputeOptions { state_store, ..Default::default() })
}

/// Returns a process at `head_slot` whose members have written its state.
fn build_written_process(checkpoint_slots: u64, head_slot: usize) -> (Harness, ProcessId) {
    let mut harness = start_harness(checkpoint_slots);
    let process = harness.spawn_process("owner", 0);
    harness.send_commands(process, "dirty 1", head_slot - 1);
    harness.run_for(WRITE_TIME);
    (harness, process)
}

/// Restarts all units, lets `process` send a message, and checks the states of its members. Returns
/// the number of slots that each member has replayed.
#[track_caller]
fn relay_after_restart(harness: &mut Harness, process: ProcessId) -> u64 {
    let initial_count = harness.get_counter("compute_replayed_slots");
    harness.restart_all_units();
    harness.run_for(SECOND);
    let expected_slot = harness.get_head_slot(process) + 2;
    harness.send_command(process, "relay 1");
    harness.run_until(SECOND, |harness| harness.get_head_slot(process) == expected_slot);
    harness.run_for(100 * MILLISECOND);
    let replayed_count = (harness.get_counter("compute_replayed_slots") - initial_count) / 3;
    for unit in harness.list_members(process) {
        harness.check_state_root(unit, process, expected_slot);
    }
    harness.check_exactly_once();
    replayed_count
}

fn copy_records(harness: &Harness, unit: NodeId) -> StateRecords {
    harness.state_stores[&unit].records.lock().clone()
}

#[test]
fn restart_replays_only_the_slots_after_the_local_state() {
    for head_slot in [1, 100, 450] {
        let (mut harness, process) = build_written_process(20_000, head_slot);
        assert_eq!(relay_after_restart(&mut harness, process), 0);
        harness.run_for(2 * SECOND);
        assert_eq!(relay_after_restart(&mut harness, process), 2);
    }
}

#[test]
fn busy_process_is_written_within_seconds() {
    let mut harness = start_harness(20_000);
    let process = harness.spawn_process("owner", 0);
    harness.run_for(3 * SECOND);
    harness.send_commands(process, "echo", 50);
    harness.run_for(3 * SECOND);
    assert!(relay_after_restart(&mut harness, process) < 16);
}

#[test]
fn states_with_trees_and_timers_are_restored() {
    let mut harness = start_harness(20_000);
    let process = harness.spawn_process("owner", 0);
    harness.send_command(process, "grow 40; timer 40000000 echo");
    harness.send_commands(process, "dirty 2", 20);
    harness.run_for(WRITE_TIME);
    assert_eq!(relay_after_restart(&mut harness, process), 0);
    harness.restart_all_units();
    harness.run_until(10 * SECOND, |harness| harness.get_head_slot(process) == 25);
}

#[test]
fn local_state_does_not_skip_an_undelivered_outbox() {
    let (mut harness, process) = build_written_process(20_000, 100);
    harness.drop_deliveries(true);
    harness.send_commands(process, "send self echo", 40);
    harness.run_for(WRITE_TIME);
    harness.drop_deliveries(false);
    harness.restart_all_units();
    harness.run_until(SECOND, |harness| harness.get_head_slot(process) == 180);
    harness.check_exactly_once();
}

#[test]
fn state_is_not_written_before_its_checkpoint_counts() {
    let mut harness = start_harness(50);
    let process = harness.spawn_process("owner", 0);
    harness.is_lost = Box::new(
        |_, _, packet| matches!(packet, Packet::Request { request, .. } if matches!(**request, Request::SubmitCheckpoint(_))),
    );
    harness.send_commands(process, "echo", 60);
    harness.run_for(WRITE_TIME);
    harness.is_lost = Box::new(|_, _, _| false);
    relay_after_restart(&mut harness, process);
    harness.send_commands(process, "echo", 50);
    harness.run_until(SECOND, |harness| harness.backend.checkpoints.len() == 2);
}

#[test]
fn chain_of_checkpoints_continues_from_a_local_state() {
    let (mut harness, process) = build_written_process(200, 390);
    assert_eq!(relay_after_restart(&mut harness, process), 0);
    let unit = harness.list_members(process)[0];
    assert_eq!(harness.check_state_root(unit, process, 392).parent.unwrap().slot, 200);
    harness.backend.objects.clear();
    harness.send_commands(process, "echo", 10);
    harness.run_until(SECOND, |harness| harness.backend.checkpoints.len() == 2);
    let state_root = harness.backend.checkpoints[1].checkpoint.state_root;
    veract_vm::restore_process(state_root, |hash| harness.backend.objects.get(&hash)).unwrap();
}

#[test]
fn old_local_state_gives_way_to_a_later_checkpoint() {
    for (local_slot, head_slot) in [(100, 850), (390, 450)] {
        let (mut harness, process) = build_written_process(200, local_slot);
        for store in harness.state_stores.values() {
            *store.write_error.lock() = Some(std::io::ErrorKind::StorageFull);
        }
        harness.send_commands(process, "echo", head_slot - local_slot);
        harness.run_for(WRITE_TIME);
        assert!(harness.get_counter("compute_failed_local_writes") > 0);
        assert_eq!(relay_after_restart(&mut harness, process), 50);
        assert_eq!(harness.get_counter("compute_checkpoint_rebuilds"), 0);
    }
}

#[test]
fn record_of_another_unit_or_with_any_changed_byte_is_rejected() {
    let (mut harness, process) = build_written_process(20_000, 20);
    let members = harness.list_members(process);
    let bytes = copy_records(&harness, members[0]).remove(&(process, None)).unwrap();
    let mut damaged = vec![copy_records(&harness, members[1]).remove(&(process, None)).unwrap()];
    // The first 32 bytes name the process and the slot.
    for index in (32..bytes.len()).step_by(23) {
        let mut flipped = bytes.clone();
        flipped[index] ^= 1;
        damaged.extend([flipped, bytes[..index].to_vec()]);
    }
    for (expected_count, bytes) in (1..).zip(damaged) {
        harness.state_stores[&members[0]].records.lock().insert((process, None), bytes);
        harness.restart_unit(members[0]);
        harness.check_state_root(members[0], process, 20);
        assert_eq!(harness.get_counter("compute_failed_local_reads"), expected_count);
    }
}

/// A restore by a release that records no recovery leaves the history id as it is.
#[test]
fn state_of_another_log_is_not_used() {
    for other_slot_count in [99, 120, 400] {
        let mut harness = start_harness(20_000);
        let process = harness.spawn_process("owner", 0);
        harness.run_for(2 * SECOND);
        let backup = harness.backend.clone();
        harness.send_commands(process, "dirty 1", 99);
        harness.run_for(WRITE_TIME);
        harness.list_units().into_iter().for_each(|unit| harness.stop_unit(unit));
        let state_stores = std::mem::take(&mut harness.state_stores);
        harness.backend = backup;
        harness.restart_all_units();
        harness.send_commands(process, "echo", other_slot_count);
        harness.run_for(3 * SECOND);
        harness.state_stores = state_stores;
        harness.restart_all_units();
        harness.check_state_root(harness.list_members(process)[0], process, 100);
        assert_eq!(relay_after_restart(&mut harness, process), 1 + other_slot_count as u64);
    }
}

#[test]
fn state_of_an_earlier_history_is_not_used() {
    let (mut harness, process) = build_written_process(20_000, 100);
    harness.backend.restore_other_lanes(harness.backend.clone(), LaneId(0));
    assert_eq!(relay_after_restart(&mut harness, process), 100);
    assert_eq!(harness.get_counter("compute_local_restores"), 0);
}

#[test]
fn state_from_a_false_checkpoint_is_not_used_after_the_revocation() {
    for is_revocation_missed in [false, true] {
        let (mut harness, process) = build_written_process(200, 500);
        let (culprits, forged_root) = forge_timestamp(&mut harness, process, 400);
        let deceived = harness.list_members(process)[2];
        harness.state_stores.remove(&deceived);
        // The first load restores the checkpoint, and the second the local state that follows from it.
        for _ in 0..2 {
            harness.restart_unit(deceived);
            harness.send_command(process, "echo");
            harness.run_for(WRITE_TIME);
        }
        assert_eq!(harness.get_counter("compute_checkpoint_restores"), 1);
        let parent = harness.check_state_root(deceived, process, 502).parent;
        assert_eq!(parent, Some(Parent { slot: 400, state_root: forged_root }));

        culprits.iter().for_each(|culprit| harness.stop_unit(*culprit));
        let revoked_checkpoint = Some((process, 400));
        let conviction =
            Conviction { proof: Hash::ZERO, culprits, revoked_checkpoint, requires_records: true };
        harness.change_registry(RegistryChange::Conviction(conviction));
        if is_revocation_missed {
            harness.restart_unit(deceived);
        }
        harness.send_command(process, "echo");
        harness.run_for(2 * SECOND);
        for slot in [502, 503] {
            let parent = harness.check_state_root(deceived, process, slot).parent;
            assert_ne!(parent.map(|parent| parent.state_root), Some(forged_root));
        }
    }
}

#[test]
fn old_result_is_replayed_from_a_retained_state() {
    let mut harness = start_harness(20_000);
    let process = harness.spawn_process("owner", 0);
    harness.send_command(process, "grow 64");
    for _ in 0..40 {
        harness.send_commands(process, "echo", 100);
        harness.run_for(50 * MILLISECOND);
    }
    harness.run_for(3 * SECOND);
    harness.restart_all_units();
    harness.run_for(SECOND);
    let (unit, applied) = (harness.list_members(process)[0], harness.replay_log(process, 4_000).1);
    for slot in [3_333, 1_025, 2_500, 1_000] {
        let initial_count = harness.get_counter("compute_replayed_slots");
        let response = harness.send_read(unit, process, Request::GetResults(vec![(process, slot)]));
        let Ok(Response::Results(results)) = response else { panic!("{response:?}") };
        assert!(results.batch.values().eq([&applied[slot as usize - 1].result]));
        let replayed_count = harness.get_counter("compute_replayed_slots") - initial_count;
        assert!(replayed_count <= 612, "slot {slot} needed a replay of {replayed_count} slots");
    }
}

#[test]
fn hung_disk_delays_one_load() {
    let (mut harness, process) = build_written_process(20_000, 100);
    let other = harness.spawn_process("owner", 0);
    harness.run_for(2 * SECOND);
    harness.is_state_store_hung = true;
    harness.restart_all_units();
    for (process, timeout) in [(process, 3 * SECOND), (other, 100 * MILLISECOND)] {
        let expected_slot = harness.get_head_slot(process) + 2;
        harness.send_command(process, "relay 1");
        harness.run_until(timeout, |harness| harness.get_head_slot(process) == expected_slot);
    }
}

#[test]
fn returning_member_preloads_only_the_states_that_are_current_or_far_behind() {
    let mut harness = start_harness(20_000);
    let processes = [0, 5, 100].map(|slot_count| (harness.spawn_process("owner", 0), slot_count));
    harness.run_for(WRITE_TIME);
    let unit = harness.list_members(processes[0].0)[0];
    harness.stop_unit(unit);
    processes.iter().for_each(|(process, count)| harness.send_commands(*process, "echo", *count));
    harness.run_for(3 * SECOND);
    harness.restart_unit(unit);
    harness.run_for(SECOND);
    assert_eq!(harness.get_counter("compute_preloaded_states"), 2);
    assert_eq!(harness.get_counter("compute_warm_up_loads"), 1);
    assert_eq!(harness.get_counter("compute_replayed_slots"), 105);
}

#[test]
fn restart_loads_the_recently_active_processes_before_their_messages() {
    let mut harness = start_harness(20_000);
    let idle = harness.spawn_processes("owner", 10, "");
    harness.run_for(121 * SECOND);
    let recent = harness.spawn_processes("owner", 300, "");
    harness.run_for(WRITE_TIME);
    harness.restart_all_units();
    harness.run_for(2 * SECOND);
    assert_eq!(harness.get_counter("compute_process_loads"), 3 * 300);
    for (process, expected_count) in [(recent[0], 3 * 300), (idle[0], 3 * 301)] {
        harness.send_command(process, "relay 1");
        harness.run_until(SECOND, |harness| harness.get_head_slot(process) == 3);
        assert_eq!(harness.get_counter("compute_process_loads"), expected_count);
    }
    harness.check_exactly_once();
}
