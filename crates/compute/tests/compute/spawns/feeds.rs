//! The rows of a feed and the spawns of their processes.

use veract_examples::STRESS;
use veract_packets::{PageQuery, ProcessFilter, Request, Response};
use veract_protocol::{
    policy::{PolicyAction, Scope},
    *,
};

use super::{CHILD_SHARD, drop_spawns};
use crate::{harness::Harness, reads::feed::build_query};

/// Returns a parent whose spawn has no slot, and a member or another unit.
fn start_lost_spawn(is_member: bool) -> (Harness, ProcessId, NodeId) {
    let mut harness = Harness::new();
    let parent = harness.spawn_process("owner", 0);
    drop_spawns(&mut harness);
    harness.send_command(parent, &format!("spawn {} {}", STRESS.hash(), CHILD_SHARD.0));
    harness.run_for(100 * MILLISECOND);
    let units =
        if is_member { harness.list_members(parent) } else { harness.list_non_members(parent) };
    (harness, parent, units[0])
}

fn request_page(harness: &mut Harness, unit: NodeId, query: PageQuery) -> Result<Response> {
    harness.send_requests(unit, LaneId(0), vec![Request::ReadFeedPage(query)]).remove(0)
}

#[test]
fn feed_page_waits_for_the_spawns_of_its_rows() {
    for is_member in [true, false] {
        let (mut harness, _, unit) = start_lost_spawn(is_member);
        let request = Request::ReadFeedPage(build_query(&harness, "owner", 1 << 20));
        harness.start_requests(unit, LaneId(0), vec![request]);
        harness.run_for(500 * MILLISECOND);
        assert!(harness.client_responses.is_empty());
        harness.drop_deliveries(false);
        harness
            .run_until(SECOND, |harness| matches!(harness.client_responses.get(&0), Some(Ok(_))));
    }
}

#[test]
fn feed_page_is_refused_for_as_long_as_the_spawn_of_a_row_has_no_slot() {
    for is_member in [true, false] {
        let (mut harness, _, unit) = start_lost_spawn(is_member);
        let query = build_query(&harness, "owner", 1 << 20);
        for _ in 0..2 {
            let started_at = harness.now;
            let response = request_page(&mut harness, unit, query.clone());
            assert!(matches!(response, Err(Error::Unavailable(_))), "{is_member}: {response:?}");
            assert!(harness.now - started_at < 3_200 * MILLISECOND);
        }
        harness.drop_deliveries(false);
        harness.run_for(3 * SECOND);
        request_page(&mut harness, unit, query).unwrap();
    }
}

#[test]
fn feed_page_without_rows_of_the_parent_does_not_wait_for_its_spawn() {
    for is_member in [true, false] {
        let (mut harness, _, unit) = start_lost_spawn(is_member);
        let query = build_query(&harness, "owner", 1 << 20);
        let processes = ProcessFilter { module: Some(Hash::ZERO), ..query.processes };
        let mut failures = query.clone();
        failures.results.is_failure_only = true;
        let started_at = harness.now;
        for query in [PageQuery { processes, ..query }, failures] {
            request_page(&mut harness, unit, query).unwrap();
        }
        assert!(harness.now - started_at < 500 * MILLISECOND);
    }
}

#[test]
fn feed_passes_a_parent_whose_spawn_the_policy_holds() {
    for is_member in [true, false] {
        let (mut harness, parent, unit) = start_lost_spawn(is_member);
        harness.change_policy("owner", PolicyAction::Pause(Scope::Process(parent)));
        harness.run_for(SECOND);
        let query = build_query(&harness, "owner", 1 << 20);
        request_page(&mut harness, unit, query).unwrap();
    }
}

#[test]
fn feed_passes_a_spawn_that_waits_behind_the_traffic_of_its_parent() {
    let mut harness = Harness::new();
    let [parent, sink] = [0, 1].map(|shard| harness.spawn_process("owner", shard));
    harness.drop_deliveries(true);
    harness.send_commands(parent, &format!("fanout 4000 {sink}"), 8);
    harness.send_command(parent, &format!("spawn {} 2", STRESS.hash()));
    harness.run_for(SECOND);
    let (unit, query) = (harness.list_members(parent)[0], build_query(&harness, "owner", 1 << 20));
    let (_, rows) = crate::reads::feed::read_pages(&mut harness, unit, query);
    assert_eq!((rows.len(), harness.backend.logs.len()), (10, 2));
}
