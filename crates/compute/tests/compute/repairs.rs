//! A repair attests nothing that the unit would not attest in ordinary delivery.

use veract_examples::STRESS;
use veract_packets::{Packet, Request, Response};
use veract_protocol::*;

use crate::{
    harness::Harness,
    spawns::{CHILD_SHARD, derive_child_id},
};

/// Drops all deliveries and repairs, and the requests for which `is_lost` holds.
fn drop_requests(harness: &mut Harness, is_lost: fn(&Request) -> bool) {
    harness.is_lost = Box::new(move |_, _, packet| match packet {
        Packet::Request { request, .. } => {
            matches!(**request, Request::SubmitRepairs(_)) || is_lost(request)
        }
        packet => matches!(packet, Packet::Deliver(_)),
    });
}

/// Returns a new process, and its slot that passes on the id of a child from the slot before.
fn pass_on_child_id(harness: &mut Harness, directory: ProcessId) -> (ProcessId, Slot) {
    let parent = harness.spawn_process("owner", 0);
    let child = derive_child_id(harness, parent, 0, "");
    harness.send_command(parent, &format!("spawn {} {}", STRESS.hash(), CHILD_SHARD.0));
    harness.send_command(parent, &format!("send {directory} send {child}"));
    (parent, harness.get_head_slot(parent))
}

/// Returns the number of messages that a member attests in a repair of `slot`, which stays unrepaired.
fn request_repair(harness: &mut Harness, slot: (ProcessId, Slot)) -> u64 {
    let unit = harness.list_members(slot.0)[0];
    let response = harness.send_read(unit, slot.0, Request::RepairOutboxes(vec![slot]));
    assert!(
        matches!(&response, Ok(Response::UnrepairedSlots(slots)) if *slots == [slot]),
        "{response:?}"
    );
    harness.get_counter("compute_repaired_messages")
}

#[test]
fn unit_repairs_nothing_in_a_shard_that_it_has_not_recovered() {
    let mut harness = Harness::new();
    let directory = harness.spawn_process("owner", 2);
    drop_requests(&mut harness, |request| matches!(request, Request::GetCursors { .. }));
    let slot = pass_on_child_id(&mut harness, directory);
    harness.restart_all_units();
    harness.run_for(100 * MILLISECOND);
    assert!(!harness.is_ready());
    assert_eq!(request_repair(&mut harness, slot), 0);
}

#[test]
fn unit_repairs_no_slot_that_its_feed_has_not_reached() {
    let mut harness = Harness::new();
    let directory = harness.spawn_process("owner", 2);
    harness.is_feed_pushed = false;
    drop_requests(&mut harness, |request| matches!(request, Request::ReadFeed { .. }));
    let slot = pass_on_child_id(&mut harness, directory);
    assert!(harness.is_ready());
    assert_eq!(request_repair(&mut harness, slot), 0);
}

#[test]
fn unit_repairs_an_executed_slot_without_an_earlier_spawn() {
    let mut harness = Harness::new();
    let [source, target] = [0, 2].map(|shard| harness.spawn_process("owner", shard));
    drop_requests(&mut harness, |_| false);
    harness.send_command(source, &format!("send {target}"));
    harness.run_for(100 * MILLISECOND);
    assert_eq!(request_repair(&mut harness, (source, 2)), 1);
}

#[test]
fn last_slot_stays_unrepaired_while_its_timer_is_due() {
    let mut harness = Harness::new();
    let process = harness.spawn_process("owner", 0);
    drop_requests(&mut harness, |_| false);
    harness.send_command(process, "start-timers 1 1000000 echo");
    harness.run_for(100 * MILLISECOND);
    let request = Request::RepairOutboxes(vec![(process, 2)]);
    let response = harness.send_read(harness.list_members(process)[0], process, request);
    assert!(matches!(&response, Ok(Response::UnrepairedSlots(slots)) if slots.is_empty()));
    harness.run_for(2 * SECOND);
    assert_eq!(request_repair(&mut harness, (process, 2)), 2);
}
