//! When a unit starts to follow the shards of its committee memberships.

use std::{cell::Cell, rc::Rc};

use veract_packets::{Packet, Request};
use veract_protocol::*;

use crate::harness::Harness;

/// Restarts the first member of a process's committee while all units are saturated.
fn restart_saturated_member() -> (Harness, ProcessId, Vec<NodeId>) {
    let mut harness = Harness::new();
    let process = harness.spawn_process("owner", 0);
    let members = harness.list_members(process);
    harness.run_for(2 * SECOND);
    harness.utilization_percent = 100;
    let recovered_count = harness.get_counter("compute_recovered_shards");
    harness.restart_unit(members[0]);
    harness.run_for(SECOND);
    relay_message(&mut harness, process, 100 * MILLISECOND);
    assert_eq!(harness.get_counter("compute_recovered_shards"), recovered_count);
    assert!(!harness.is_ready());
    (harness, process, members)
}

#[track_caller]
fn relay_message(harness: &mut Harness, process: ProcessId, timeout: u64) {
    let expected_slot = harness.get_head_slot(process) + 2;
    harness.send_command(process, "relay 1");
    harness.run_until(timeout, |harness| harness.get_head_slot(process) == expected_slot);
    harness.check_exactly_once();
}

#[test]
fn member_that_no_threshold_needs_joins_once_the_lane_has_spare_time() {
    let (mut harness, ..) = restart_saturated_member();
    harness.utilization_percent = 0;
    harness.run_until(SECOND, Harness::is_ready);
}

#[test]
fn member_of_a_lane_that_stays_saturated_joins_after_a_timeout() {
    let (mut harness, ..) = restart_saturated_member();
    harness.run_until(11 * SECOND, Harness::is_ready);
}

#[test]
fn deferred_shard_starts_when_another_member_fails() {
    let (mut harness, process, members) = restart_saturated_member();
    harness.stop_unit(members[1]);
    relay_message(&mut harness, process, 1_200 * MILLISECOND);
}

#[test]
fn deferred_shard_starts_when_another_member_claims_it_without_attesting() {
    let (mut harness, process, members) = restart_saturated_member();
    harness.is_lost =
        Box::new(move |unit, _, packet| unit == members[1] && matches!(packet, Packet::Deliver(_)));
    relay_message(&mut harness, process, 3 * SECOND);
}

/// Its cached registry may name members that were replaced, whose shards would seem to lack a threshold.
#[test]
fn restarted_unit_checks_no_member_before_it_knows_the_registry_version() {
    let mut harness = Harness::new();
    let (restarted, has_checked) = (harness.list_units()[0], Rc::new(Cell::new(false)));
    let flag = has_checked.clone();
    harness.is_lost = Box::new(move |unit, _, packet| {
        let Packet::Request { request, .. } = packet else { return false };
        flag.set(flag.get() || matches!(**request, Request::ListShards));
        unit == restarted && matches!(**request, Request::GetStatus)
    });
    harness.restart_unit(restarted);
    harness.run_for(500 * MILLISECOND);
    assert!(!has_checked.get());
    harness.run_until(SECOND, |_| has_checked.get());
}

#[test]
fn shard_whose_committee_membership_ends_during_its_recovery_is_left_at_once() {
    let mut harness = Harness::new();
    let restarted = harness.list_units()[0];
    harness.is_lost = Box::new(move |unit, _, packet| {
        let Packet::Request { request, .. } = packet else { return false };
        unit == restarted && matches!(**request, Request::GetCursors { .. })
    });
    harness.restart_unit(restarted);
    harness.run_for(100 * MILLISECOND);
    let change = RegistryChange::Liveness { suspended: vec![restarted], resumed: Vec::new() };
    harness.change_registry(change);
    harness.run_until(100 * MILLISECOND, |harness| harness.get_counter("compute_shards_left") > 0);
}
