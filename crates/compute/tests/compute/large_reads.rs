//! Reads of states that exceed their lane's caches.

use veract_compute::ComputeOptions;
use veract_packets::*;
use veract_protocol::*;

use crate::harness::Harness;

fn build_page_request(harness: &Harness, process: ProcessId) -> Request {
    Request::ReadFeedPage(PageQuery {
        shard: process.shard(),
        after: LanePosition::START,
        last_height: harness.backend.get_status(LaneId(0)).height,
        processes: ProcessFilter::default(),
        results: ResultFilter::default(),
        max_bytes: 1 << 20,
        nonce: 0,
    })
}

/// The last slot needs two raises of the page's permit, on a state from the unit's cache.
#[test]
fn feed_passes_a_slot_that_needs_a_large_permit_on_an_oversized_state() {
    let options = ComputeOptions { memory_budget_bytes: 32 << 20, ..ComputeOptions::default() };
    let mut harness = Harness::with_settings(20_000, options);
    let process = harness.spawn_processes("owner", 1, "grow 17000")[0];
    harness.send_command(process, "grow 70000");
    harness.run_for(SECOND);
    let request = build_page_request(&harness, process);
    let response = harness.send_read(harness.list_non_members(process)[0], process, request);
    let Ok(Response::FeedPage(page)) = response else { panic!("{response:?}") };
    assert_eq!(page.rows[..4], 2u32.to_le_bytes());
}

#[test]
fn feed_keeps_no_state_above_the_budget_of_its_lane() {
    let options = ComputeOptions { memory_budget_bytes: 32 << 20, ..ComputeOptions::default() };
    let mut harness = Harness::with_settings(20_000, options);
    let process = harness.spawn_processes("owner", 1, "grow 17000")[0];
    harness.run_for(SECOND);
    let request = build_page_request(&harness, process);
    harness.send_read(harness.list_non_members(process)[0], process, request).unwrap();
    let cached_bytes = harness.get_peak_gauge("compute_feed_state_bytes");
    assert!(cached_bytes <= 32 << 20, "{cached_bytes} bytes");
    // The unit's cache has it, so the next read replays nothing.
    let slot_count = harness.get_counter("compute_replayed_slots");
    harness.check_state_root(harness.list_non_members(process)[0], process, 1);
    assert_eq!(harness.get_counter("compute_replayed_slots"), slot_count);
}

#[test]
fn idle_lane_frees_the_state_of_a_read_that_exceeds_its_budget() {
    let options = ComputeOptions { memory_budget_bytes: 32 << 20, ..ComputeOptions::default() };
    let mut harness = Harness::with_settings(20_000, options);
    let process = harness.spawn_processes("owner", 1, "grow 17000")[0];
    harness.list_members(process).into_iter().for_each(|member| harness.stop_unit(member));
    harness.check_state_root(harness.list_non_members(process)[0], process, 1);
    harness.run_for(50 * SECOND);
    assert!(harness.get_peak_gauge("compute_oversized_state_bytes") > 0);
    harness.run_for(11 * SECOND);
    assert_eq!(harness.get_peak_gauge("compute_oversized_state_bytes"), 0);
    assert_eq!(harness.get_peak_gauge("compute_snapshot_bytes"), 0);
}

#[test]
fn lagging_member_builds_no_second_copy_of_a_large_state_for_a_read() {
    let mut harness = Harness::new();
    let process = harness.spawn_process("owner", 0);
    let (unit, slot) = (harness.list_members(process)[0], 2);
    harness.is_execution_hung = true;
    harness.send_command(process, "grow 17000");
    harness.run_for(100 * MILLISECOND);
    let response =
        harness.send_read(unit, process, Request::ReadState { process, slot, query: None });
    assert!(matches!(response, Err(Error::Overloaded(_))), "{response:?}");
    assert_eq!(harness.get_counter("compute_replayed_slots"), 0);
}

#[test]
fn read_of_a_large_state_is_answered_once_the_member_has_executed_its_slot() {
    let mut harness = Harness::new();
    let process = harness.spawn_process("owner", 0);
    // Each takes a few steps of the harness, so together they outlast a read's short wait.
    harness.send_commands(process, "grow 17000; trap refused", 200);
    harness.send_command(process, "grow 17000");
    harness.run_for(10 * MILLISECOND);
    harness.check_state_root(harness.list_members(process)[0], process, 202);
    assert_eq!(harness.get_counter("compute_replayed_slots"), 0);
}
