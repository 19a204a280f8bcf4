//! A unit reports the processes that make no progress, and why.

use std::sync::Arc;

use veract_compute::{ComputeOptions, StallCause, StallTracker};
use veract_packets::{Packet, Request};
use veract_protocol::policy::{PolicyAction, Scope};
use veract_protocol::*;

use crate::harness::Harness;

/// Returns a harness in which only the committee of its one process runs, and that committee's tracker.
fn start_committee() -> (Harness, ProcessId, Arc<StallTracker>) {
    let options = ComputeOptions::default();
    let tracker = options.stalls.clone();
    let mut harness = Harness::with_settings(Parameters::default().checkpoint_slots, options);
    let process = harness.spawn_process("owner", 0);
    harness.list_non_members(process).into_iter().for_each(|unit| harness.stop_unit(unit));
    (harness, process, tracker)
}

fn list_causes(tracker: &StallTracker) -> Vec<(ProcessId, StallCause)> {
    tracker.list_stalls(8).into_iter().map(|(process, stall)| (process, stall.cause)).collect()
}

#[test]
fn load_that_does_not_end_is_a_stall_unless_its_process_is_paused() {
    let (mut harness, process, tracker) = start_committee();
    harness.run_for(3 * SECOND);
    harness.list_members(process).into_iter().for_each(|unit| harness.restart_unit(unit));
    harness.run_for(SECOND);
    harness.is_lost = Box::new(
        |_, _, packet| matches!(packet, Packet::Request { request, .. } if !matches!(**request, Request::GetStatus)),
    );
    harness.send_command(process, "echo");
    harness.run_for(4 * SECOND);
    assert_eq!(list_causes(&tracker), []);
    harness.run_for(4 * SECOND);
    assert_eq!(list_causes(&tracker), [(process, StallCause::Load)]);

    harness.change_policy("administrator", PolicyAction::Pause(Scope::Process(process)));
    harness.run_for(2 * SECOND);
    assert_eq!(list_causes(&tracker), []);
    harness.change_policy("administrator", PolicyAction::Resume(Scope::Process(process)));
    harness.run_for(8 * SECOND);
    assert_eq!(list_causes(&tracker), [(process, StallCause::Load)]);
    harness.is_lost = Box::new(|_, _, _| false);
    harness.run_until(10 * SECOND, |_| list_causes(&tracker).is_empty());
}

#[test]
fn pause_by_the_owner_ends_a_load_that_never_shows_the_owner() {
    let (mut harness, process, tracker) = start_committee();
    harness.run_for(3 * SECOND);
    harness.list_members(process).into_iter().for_each(|unit| harness.restart_unit(unit));
    harness.run_for(SECOND);
    harness.is_lost = Box::new(
        |_, _, packet| matches!(packet, Packet::Request { request, .. } if !matches!(**request, Request::GetStatus | Request::GetHeads(_))),
    );
    harness.send_command(process, "echo");
    harness.run_for(8 * SECOND);
    assert_eq!(list_causes(&tracker), [(process, StallCause::Load)]);
    harness.change_policy("owner", PolicyAction::Pause(Scope::Process(process)));
    harness.run_until(60 * SECOND, |_| list_causes(&tracker).is_empty());
}

#[test]
fn message_that_gets_no_slot_is_a_stall_of_its_source() {
    let (mut harness, process, tracker) = start_committee();
    harness.drop_deliveries(true);
    harness.send_command(process, "relay 1");
    harness.run_for(4 * SECOND);
    assert_eq!(list_causes(&tracker), []);
    harness.run_for(3 * SECOND);
    assert_eq!(list_causes(&tracker), [(process, StallCause::Delivery)]);
    harness.drop_deliveries(false);
    harness.run_until(5 * SECOND, |_| list_causes(&tracker).is_empty());
}
