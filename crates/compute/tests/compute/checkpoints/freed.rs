//! Reads of slots whose checkpoints storage has freed.

use veract_compute::ComputeOptions;
use veract_packets::*;
use veract_protocol::*;
use veract_state_machine::Peer;

use crate::harness::Harness;

const READ_SLOT: Slot = 300;

/// Returns a process with a checkpoint every 8 slots up to slot 400, and a unit without its state.
fn build_process() -> (Harness, ProcessId, NodeId) {
    let mut harness = Harness::with_settings(8, ComputeOptions::default());
    let process = harness.spawn_process("owner", 0);
    harness.send_commands(process, "echo", 400);
    harness.run_for(5 * SECOND);
    assert!(harness.backend.checkpoints.len() >= 37);
    let unit = harness.list_non_members(process)[0];
    (harness, process, unit)
}

/// Sends `request` to `unit`, and returns whether it succeeds.
fn try_read(harness: &mut Harness, unit: NodeId, request: Request) -> bool {
    harness.start_requests(unit, LaneId(0), vec![request]);
    harness.run_until(120 * SECOND, |harness| !harness.client_responses.is_empty());
    harness.client_responses.pop_first().unwrap().1.is_ok()
}

#[test]
fn slot_behind_freed_checkpoints_is_read_while_object_holders_are_down() {
    for (down_count, timeout) in [(1, 15 * SECOND), (2, 30 * SECOND)] {
        let (mut harness, process, unit) = build_process();
        harness.backend.objects.clear();
        let holders = harness.registry().get_object_holders(process);
        harness.is_lost = Box::new(move |_, to, packet| {
            let Packet::Request { request, .. } = packet else { return false };
            holders[..down_count].iter().any(|holder| to.peer == Peer::Node(*holder))
                && matches!(
                    **request,
                    Request::GetObjects(_) | Request::PutObjects(_) | Request::PatchObjects(_)
                )
        });
        let request = Request::ReadState { process, slot: READ_SLOT, query: None };
        let deadline = harness.now + timeout;
        while !try_read(&mut harness, unit, request.clone()) {
            assert!(harness.now < deadline, "no answer with {down_count} holders down");
        }
        harness.check_state_root(unit, process, READ_SLOT);
        assert_eq!(harness.get_counter("compute_replayed_slots"), READ_SLOT);
    }
}

#[test]
fn later_search_does_not_wait_for_a_holder_that_has_just_failed() {
    let (mut harness, process, unit) = build_process();
    let holder = Peer::Node(harness.registry().get_object_holders(process)[0]);
    harness.is_lost = Box::new(move |_, to, packet| {
        let Packet::Request { request, .. } = packet else { return false };
        to.peer == holder && matches!(**request, Request::GetObjects(_))
    });
    harness.backend.objects.clear();
    harness.check_state_root(unit, process, 40);
    let started_at = harness.now;
    harness.check_state_root(unit, process, 20);
    assert!(harness.now - started_at < SECOND);
}

#[test]
fn retry_continues_its_replay_although_others_read_the_process() {
    for reads_result in [false, true] {
        let (mut harness, process, unit) = build_process();
        for counted in &harness.backend.checkpoints {
            if counted.checkpoint.slot <= READ_SLOT {
                harness.backend.objects.remove(&counted.checkpoint.state_root);
            }
        }
        let objects = harness.backend.objects.clone();
        let request = match reads_result {
            true => Request::GetResults(vec![(process, READ_SLOT)]),
            false => Request::ReadState { process, slot: READ_SLOT, query: None },
        };
        let mut other_slots = (READ_SLOT + 8..400).rev();
        let successful_attempt = (1..=6).find(|_| {
            harness.start_requests(unit, LaneId(0), vec![request.clone()]);
            while harness.client_responses.is_empty() {
                // The replay takes 15 s, and storage frees the checkpoints that it stores.
                let initial_count = harness.get_counter("compute_replayed_slots");
                harness.run_for(MILLISECOND);
                let slot_count = harness.get_counter("compute_replayed_slots") - initial_count;
                harness.now += 50 * MILLISECOND * slot_count;
            }
            harness.backend.objects = objects.clone();
            let is_answered = harness.client_responses.pop_first().unwrap().1.is_ok();
            for slot in other_slots.by_ref().take(2) {
                harness.check_state_root(unit, process, slot);
            }
            is_answered
        });
        assert!(matches!(successful_attempt, Some(3..)), "{successful_attempt:?}");
        harness.check_state_root(unit, process, READ_SLOT);
    }
}

#[test]
fn step_back_follows_the_distance_between_checkpoints() {
    let mut harness = Harness::new();
    let process = harness.spawn_process("owner", 0);
    harness.send_commands(process, "echo", 400);
    harness.run_for(SECOND);
    // Fuel puts checkpoints this close together, whatever `checkpoint_slots` is.
    let mut parent = None;
    for slot in (10..=READ_SLOT).step_by(10) {
        let (state, _) = harness.replay_log(process, slot);
        let (log_hash, state_root) = (state.log_hash(), state.get_state_root());
        for member in harness.list_members(process) {
            let checkpoint = Checkpoint { process, slot, log_hash, state_root, parent };
            let identity = harness.backend.network.get_identity(member);
            harness.backend.count_checkpoint(&Signed::new(&identity, checkpoint));
        }
        if slot <= READ_SLOT - 20 {
            harness.backend.objects.extend(state.export_objects(None));
        }
        parent = Some(Parent { slot, state_root });
    }
    let answer = harness.check_state_root(harness.list_non_members(process)[0], process, READ_SLOT);
    assert_eq!(answer.parent.map(|parent| parent.slot), Some(READ_SLOT - 30));
}
