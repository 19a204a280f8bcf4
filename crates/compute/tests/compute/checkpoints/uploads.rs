//! What an upload sends, and that nothing waits for it.

use std::{cell::RefCell, collections::BTreeMap, rc::Rc};

use veract_compute::ComputeOptions;
use veract_packets::{Packet, Request};
use veract_protocol::*;

use super::{CHECKPOINT_SLOTS, build_checkpointed_process, check_chain};
use crate::harness::Harness;

fn is_upload(packet: &Packet) -> bool {
    matches!(packet, Packet::Request { request, .. } if matches!(**request, Request::PutObjects(_) | Request::PatchObjects(_)))
}

/// Runs `command`, and then slots that change little, up to the checkpoint at slot 1,000.
fn reach_next_checkpoint(harness: &mut Harness, process: ProcessId, command: &str) {
    harness.send_command(process, command);
    harness.send_commands(process, "echo", 99);
    harness.run_for(SECOND);
}

fn is_stored(harness: &Harness, checkpoint: Checkpoint) -> bool {
    veract_vm::restore_process(checkpoint.state_root, |hash| harness.backend.objects.get(&hash))
        .is_ok()
}

#[test]
fn upload_sends_only_changed_chunks_also_after_a_restore() {
    for should_restart in [false, true] {
        let (mut harness, process) = build_checkpointed_process();
        if should_restart {
            harness.restart_all_units();
        }
        let initial_bytes = harness.get_counter("compute_checkpoint_sent_bytes");
        reach_next_checkpoint(&mut harness, process, "dirty 100");
        check_chain(&harness, process);
        let sent_kib = (harness.get_counter("compute_checkpoint_sent_bytes") - initial_bytes) >> 10;
        assert!((100..500).contains(&sent_kib), "100 changed KiB took {sent_kib} KiB");
    }
}

#[test]
fn holder_that_lacks_the_base_of_a_patch_gets_the_whole_object() {
    let (mut harness, process) = build_checkpointed_process();
    let lost_hashes = Vec::from_iter(harness.backend.objects.keys().copied());
    harness.backend.objects.clear();
    reach_next_checkpoint(&mut harness, process, "dirty 100");
    let checkpoint = harness.backend.find_checkpoint(process, 1_000).unwrap().checkpoint;
    assert!(is_stored(&harness, checkpoint));
    assert!(lost_hashes.iter().any(|hash| !harness.backend.objects.contains_key(hash)));
}

#[test]
fn members_begin_with_different_holders() {
    let (mut harness, process) = build_checkpointed_process();
    let holders = Rc::new(RefCell::new(BTreeMap::<_, Vec<_>>::new()));
    let recorded = holders.clone();
    harness.is_lost = Box::new(move |unit, to, packet| {
        if is_upload(packet) {
            recorded.borrow_mut().entry(unit).or_default().push(to.peer);
        }
        false
    });
    reach_next_checkpoint(&mut harness, process, "dirty 100");
    let holders = holders.borrow();
    let mut first_holders = Vec::from_iter(holders.values().map(|peers| peers[0]));
    first_holders.sort();
    first_holders.dedup();
    assert_eq!(first_holders.len(), 3);
    assert!(holders.values().all(|peers| peers[..3].iter().all(|peer| *peer == peers[0])));
}

#[test]
fn member_that_stores_only_the_root_does_not_prevent_the_upload() {
    let (mut harness, process) = build_checkpointed_process();
    harness.is_feed_pushed = false;
    harness.send_command(process, "dirty 100");
    harness.send_commands(process, "echo", 99);
    let (state, _) = harness.replay_log(process, 1_000);
    harness.backend.objects.extend(state.export_objects(None).last());
    harness.resume_feeds();
    harness.run_for(3 * SECOND);
    check_chain(&harness, process);
}

#[test]
fn replay_does_not_wait_for_the_checkpoints_that_it_crosses() {
    let (mut harness, process) = build_checkpointed_process();
    harness.backend.objects.clear();
    harness.is_lost = Box::new(|_, _, packet| is_upload(packet));
    harness.restart_all_units();
    harness.send_command(process, "relay 1");
    harness.run_until(SECOND, |harness| harness.get_head_slot(process) == 902);
    harness.is_lost = Box::new(|_, _, _| false);
    harness.run_for(10 * SECOND);
    assert_eq!(harness.get_head_slot(process) / CHECKPOINT_SLOTS, 4);
    check_chain(&harness, process);
}

#[test]
fn burst_counts_its_unstored_checkpoints_only_once_a_later_one_is_stored() {
    let mut harness = Harness::with_settings(2, ComputeOptions::default());
    let process = harness.spawn_process("owner", 0);
    harness.send_command(process, "grow 1024");
    harness.run_for(SECOND);
    harness.is_lost = Box::new(|_, _, packet| is_upload(packet));
    harness.send_commands(process, "dirty 4", 200);
    harness.run_for(SECOND);
    assert_eq!(harness.get_counter("compute_executed_slots"), 3 * 202);
    assert!(harness.get_counter("compute_checkpoints_unstored") > 3 * 60);
    assert_eq!(harness.backend.find_checkpoint(process, 202).unwrap().checkpoint.slot, 2);

    harness.is_lost = Box::new(|_, _, _| false);
    harness.run_until(20 * SECOND, |harness| harness.backend.checkpoints.len() > 2);
    assert!(harness.get_counter("compute_checkpoints_stored") > 2 * 2);
    harness.run_for(20 * SECOND);
    let checkpoint = harness.backend.find_checkpoint(process, 202).unwrap().checkpoint;
    assert!(checkpoint.slot == 202 && is_stored(&harness, checkpoint));
}
