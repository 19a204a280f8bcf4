mod freed;
mod uploads;

use std::{cell::RefCell, rc::Rc};

use veract_compute::ComputeOptions;
use veract_protocol::*;

use crate::harness::Harness;

const CHECKPOINT_SLOTS: u64 = 200;

/// Returns a process with 2 MiB of state at slot 900, whose four checkpoints are counted.
fn build_checkpointed_process() -> (Harness, ProcessId) {
    let mut harness = Harness::with_settings(CHECKPOINT_SLOTS, ComputeOptions::default());
    let process = harness.spawn_process("owner", 0);
    harness.send_command(process, "grow 2048");
    harness.send_commands(process, "echo", 898);
    harness.run_for(3 * SECOND);
    (harness, process)
}

/// Checks that the valid checkpoints of `process` are a true chain up to its head.
#[track_caller]
fn check_chain(harness: &Harness, process: ProcessId) {
    let mut parent = None;
    for slot in (1..=harness.get_head_slot(process) / CHECKPOINT_SLOTS)
        .map(|index| index * CHECKPOINT_SLOTS)
    {
        let (state, _) = harness.replay_log(process, slot);
        let (log_hash, state_root) = (state.log_hash(), state.get_state_root());
        let counted = harness.backend.find_checkpoint(process, slot).unwrap();
        assert_eq!(counted.checkpoint, Checkpoint { process, slot, log_hash, state_root, parent });
        veract_vm::restore_process(state_root, |hash| harness.backend.objects.get(&hash)).unwrap();
        parent = Some(Parent { slot, state_root });
    }
}

/// Replaces the checkpoints from `slot` on by one that two members sign for `state_root`.
fn forge_checkpoint(
    harness: &mut Harness,
    process: ProcessId,
    slot: Slot,
    state_root: Hash,
) -> Vec<NodeId> {
    let forged = Checkpoint {
        state_root,
        ..harness.backend.find_checkpoint(process, slot).unwrap().checkpoint
    };
    harness.backend.checkpoints.retain(|counted| counted.checkpoint.slot < slot);
    let culprits = harness.list_members(process)[..2].to_vec();
    for culprit in &culprits {
        harness.backend.count_checkpoint(&Signed::new(
            &harness.backend.network.get_identity(*culprit),
            forged,
        ));
    }
    culprits
}

/// Forges the checkpoint at `slot`, and returns its signers and its state root.
pub fn forge_timestamp(
    harness: &mut Harness,
    process: ProcessId,
    slot: Slot,
) -> (Vec<NodeId>, Hash) {
    // The forged root object differs only in the timestamp, so it is bound to the true log.
    let (state, _) = harness.replay_log(process, slot);
    let mut root_object = harness.backend.objects[&state.get_state_root()].to_vec();
    let offset =
        root_object.windows(8).position(|bytes| bytes == state.timestamp().to_le_bytes()).unwrap();
    root_object[offset] ^= 1;
    let forged_root = hash_object(&root_object);
    harness.backend.objects.insert(forged_root, root_object.into());
    (forge_checkpoint(harness, process, slot, forged_root), forged_root)
}

#[test]
fn checkpoints_are_chained_and_incremental() {
    let (mut harness, process) = build_checkpointed_process();
    let initial_bytes = harness.get_counter("compute_checkpoint_bytes");
    assert!(
        (3 << 21..4 << 21).contains(&initial_bytes),
        "three members stored {initial_bytes} bytes"
    );
    harness.restart_all_units();
    harness.send_commands(process, "echo", 100);
    harness.run_for(SECOND);
    check_chain(&harness, process);
    assert_eq!(harness.get_counter("compute_replayed_slots"), 3 * 100);
    assert!(harness.get_counter("compute_checkpoint_bytes") - initial_bytes < 200 << 10);
}

#[test]
fn cold_read_replays_only_from_the_previous_checkpoint() {
    let (mut harness, process) = build_checkpointed_process();
    let unit = harness.list_non_members(process)[0];
    assert_eq!(harness.check_state_root(unit, process, 850).parent.unwrap().slot, 800);
    assert_eq!(harness.check_state_root(unit, process, 600).parent.unwrap().slot, 600);
    assert_eq!(harness.get_counter("compute_replayed_slots"), 50);
}

#[test]
fn checkpoint_is_used_although_each_holder_fails_once() {
    let (mut harness, process) = build_checkpointed_process();
    let request_count = std::cell::Cell::new(0);
    harness.is_lost = Box::new(move |_, _, packet| {
        matches!(packet, veract_packets::Packet::Request { request, .. } if matches!(**request, veract_packets::Request::GetObjects(_)))
            && request_count.replace(request_count.get() + 1) < 3
    });
    harness.restart_unit(harness.list_members(process)[0]);
    harness.send_command(process, "echo");
    harness.run_for(10 * SECOND);
    assert_eq!(harness.get_counter("compute_checkpoint_fallbacks"), 0);
    assert_eq!(harness.get_counter("compute_replayed_slots"), 100);
}

#[test]
fn damaged_checkpoint_falls_back_and_is_repaired() {
    let (mut harness, process) = build_checkpointed_process();
    let state_root = harness.backend.find_checkpoint(process, 800).unwrap().checkpoint.state_root;
    harness.backend.objects.insert(state_root, Bytes::from_static(b"damaged"));
    let answer = harness.check_state_root(harness.list_non_members(process)[0], process, 900);
    assert_eq!(answer.parent.unwrap().slot, 600);
    check_chain(&harness, process);
}

#[test]
fn lost_objects_and_records_are_rebuilt_by_replay() {
    let (mut harness, process) = build_checkpointed_process();
    harness.backend.objects.clear();
    harness.backend.checkpoints.truncate(2);
    harness.restart_all_units();
    harness.send_command(process, "relay 1");
    harness.run_for(SECOND);
    harness.check_exactly_once();
    check_chain(&harness, process);
}

#[test]
fn new_checkpoint_is_complete_after_the_holders_have_lost_their_objects() {
    let (mut harness, process) = build_checkpointed_process();
    harness.backend.objects.clear();
    harness.send_commands(process, "echo", 100);
    harness.run_for(SECOND);
    let Checkpoint { slot, state_root, .. } =
        harness.backend.find_checkpoint(process, 1_000).unwrap().checkpoint;
    assert_eq!(slot, 1_000);
    veract_vm::restore_process(state_root, |hash| harness.backend.objects.get(&hash)).unwrap();
}

#[test]
fn checkpoint_does_not_skip_an_earlier_undelivered_outbox() {
    let (mut harness, process) = build_checkpointed_process();
    harness.drop_deliveries(true);
    harness.send_commands(process, "send self echo", 350);
    harness.run_for(3 * SECOND);
    assert_eq!(harness.backend.checkpoints.len(), 6);
    harness.drop_deliveries(false);
    harness.restart_all_units();
    harness.run_until(SECOND, |harness| harness.get_head_slot(process) == 1_600);
    harness.check_exactly_once();
}

#[test]
fn checkpoint_with_the_state_of_another_slot_is_not_used() {
    let (mut harness, process) = build_checkpointed_process();
    let earlier_root = harness.backend.find_checkpoint(process, 400).unwrap().checkpoint.state_root;
    forge_checkpoint(&mut harness, process, 800, earlier_root);
    harness.check_state_root(harness.list_non_members(process)[0], process, 800);
    assert_eq!(harness.get_counter("compute_checkpoint_fallbacks"), 1);
}

#[test]
fn revocation_discards_derived_states_and_rebuilds_the_chain() {
    let (mut harness, process) = build_checkpointed_process();
    let (culprits, forged_root) = forge_timestamp(&mut harness, process, 800);
    let deceived = harness.list_members(process)[2];
    harness.restart_unit(deceived);
    harness.send_command(process, "echo");
    harness.run_for(SECOND);
    let response = harness.send_read(
        deceived,
        process,
        veract_packets::Request::ReadState { process, slot: 800, query: None },
    );
    assert!(
        matches!(response, Ok(veract_packets::Response::State(answer)) if answer.statement.value == StateValue::Root(forged_root))
    );

    culprits.iter().for_each(|culprit| harness.stop_unit(*culprit));
    let conviction = Conviction {
        proof: Hash::ZERO,
        culprits,
        revoked_checkpoint: Some((process, 800)),
        requires_records: true,
    };
    harness.change_registry(RegistryChange::Conviction(conviction));
    harness.send_commands(process, "echo", 100);
    harness.run_for(2 * SECOND);
    assert_eq!(harness.get_counter("compute_revoked_states"), 1);
    check_chain(&harness, process);
    for slot in [800, 1_001] {
        harness.check_state_root(deceived, process, slot);
    }
}

#[test]
fn results_name_the_checkpoint_from_which_they_follow() {
    let (mut harness, process) = build_checkpointed_process();
    harness.restart_all_units();
    harness.run_for(SECOND);
    for unit in harness.list_units() {
        let request = veract_packets::Request::GetResults(vec![(process, 900)]);
        let Ok(veract_packets::Response::Results(results)) =
            harness.send_read(unit, process, request)
        else {
            panic!("unit {unit} returned no results")
        };
        results.verify(&harness.backend.network.registry).unwrap();
        let state_root = harness.replay_log(process, 800).0.get_state_root();
        assert_eq!(results.get_origin(0), Some(Parent { slot: 800, state_root }));
    }
}

#[test]
fn timer_names_its_origin_after_a_pause() {
    for is_loaded_during_pause in [false, true] {
        let (mut harness, process) = build_checkpointed_process();
        harness.send_command(process, "timer 5000000 echo");
        harness.restart_all_units();
        harness.send_command(process, "echo");
        harness.run_for(SECOND);
        let scope = policy::Scope::Process(process);
        harness.change_policy("owner", policy::PolicyAction::Pause(scope));
        if is_loaded_during_pause {
            harness.restart_all_units();
        }
        harness.run_for(SECOND);
        let origins = Rc::new(RefCell::new(Vec::new()));
        let recorded_origins = origins.clone();
        harness.is_lost = Box::new(move |_, _, packet| {
            if let veract_packets::Packet::Deliver(attested) = packet {
                recorded_origins.borrow_mut().push(attested.get_origin(0));
            }
            false
        });
        harness.change_policy("owner", policy::PolicyAction::Resume(scope));
        harness.run_until(5 * SECOND, |harness| harness.get_head_slot(process) == 903);
        let state_root = harness.replay_log(process, 800).0.get_state_root();
        let mut origins = origins.take();
        origins.dedup();
        assert_eq!(origins, [Some(Parent { slot: 800, state_root })]);
    }
}

/// The live state follows from its own chain, which may start at a false checkpoint.
#[test]
fn checkpoint_that_another_chain_has_counted_is_no_parent_of_the_live_state() {
    let (mut harness, process) = build_checkpointed_process();
    let (unit, later) =
        (harness.list_members(process)[0], harness.backend.checkpoints.split_off(2));
    let is_submitted = Rc::new(std::cell::Cell::new(false));
    let was_submitted = is_submitted.clone();
    // The live chain starts at slot 400, and its first submission waits for a timeout.
    harness.is_lost = Box::new(move |_, _, packet| {
        let veract_packets::Packet::Request { request, .. } = packet else { return false };
        matches!(**request, veract_packets::Request::SubmitCheckpoint(_))
            && !was_submitted.replace(true)
    });
    harness.restart_unit(unit);
    harness.send_command(process, "echo");
    harness.run_for(500 * MILLISECOND);
    assert!(is_submitted.get());

    harness.backend.checkpoints.extend(later);
    harness.backend.objects.clear();
    let initial_count = harness.get_counter("compute_checkpoints_counted");
    harness.check_state_root(unit, process, 650);
    harness.run_until(SECOND, |harness| {
        harness.get_counter("compute_checkpoints_counted") == initial_count + 3
    });
    assert_eq!(harness.check_state_root(unit, process, 901).parent.unwrap().slot, 400);
}
