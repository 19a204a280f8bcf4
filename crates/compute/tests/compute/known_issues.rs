//! Expected failures, for known issues of the README.

#[macro_use]
#[path = "../../../cli/tests/known_issues/expect_failure.rs"]
mod expect_failure;

use veract_examples::{COUNTER, STRESS};
use veract_protocol::{wire::*, *};

use crate::growth::count_concurrent_fills;
use crate::harness::Harness;
use crate::spawns;

/// Sends `query` to `unit`, on which each replayed slot takes `slot_time`.
fn read_page_slowly(
    harness: &mut Harness,
    unit: NodeId,
    query: PageQuery,
    slot_time: u64,
) -> Result<Response> {
    harness.start_requests(unit, LaneId(0), vec![Request::ReadFeedPage(query)]);
    for _ in 0..60_000 {
        let initial_count = harness.get_counter("compute_replayed_slots");
        harness.run_for(MILLISECOND);
        harness.now += slot_time * (harness.get_counter("compute_replayed_slots") - initial_count);
        if let Some((_, response)) = harness.client_responses.pop_first() {
            return response;
        }
    }
    panic!("unit {unit} does not answer");
}

/// The feed has to replay an upgradable process of another module, whose fuel does not end the page.
#[test]
fn module_feed_advances_past_the_long_computation_of_another_module() {
    let mut harness = Harness::new();
    let parent = harness.spawn_process("owner", 0);
    harness.send_command(parent, &format!("spawn-controlled {}", STRESS.hash()));
    harness.run_for(100 * MILLISECOND);
    let child = *harness.backend.logs.keys().find(|process| **process != parent).unwrap();
    harness.send_commands(child, "spin 10000", 1_200);
    harness.run_for(SECOND);
    let query = PageQuery {
        shard: ShardId(0),
        after: LanePosition::START,
        last_height: harness.backend.get_status(LaneId(0)).height,
        processes: ProcessFilter { owner: None, module: Some(COUNTER.hash()) },
        results: ResultFilter::default(),
        // The fuel of about 100 of those slots fills a page.
        max_bytes: 10_000,
        nonce: 0,
    };
    let unit = harness.list_non_members(child)[0];
    let responses =
        [(); 4].map(|()| read_page_slowly(&mut harness, unit, query.clone(), 30 * MILLISECOND));
    let is_expected = |response: &_| matches!(response, Ok(_) | Err(Error::Overloaded(_)));
    assert!(responses.iter().all(is_expected), "{responses:?}");
    expect_failure!(assert!(responses.iter().any(Result::is_ok), "{responses:?}"));
}

#[test]
fn child_id_that_a_client_has_read_is_usable_at_once() {
    let mut harness = Harness::new();
    let [parent, sender] = [0, 2].map(|shard| harness.spawn_process("owner", shard));
    let child = spawns::derive_child_id(&harness, parent, 0, "");
    spawns::drop_spawns(&mut harness);
    harness.send_command(parent, &format!("spawn {} {}", STRESS.hash(), spawns::CHILD_SHARD.0));
    // The result of that slot has the id in its outbox.
    harness.run_for(SECOND);
    harness.send_command(sender, &format!("send {child}"));
    harness.run_for(SECOND);
    harness.drop_deliveries(false);
    harness.run_for(3 * SECOND);
    expect_failure!(assert_eq!(spawns::list_statuses(&harness, child), [Status::Success; 2]));
}

#[test]
fn child_id_at_the_end_of_a_long_chain_waits_for_its_spawn() {
    let mut harness = Harness::new();
    let [parent, directory] = [0, 0].map(|shard| harness.spawn_process("owner", shard));
    let child = spawns::spawn_chain(&mut harness, parent, 101)[100];
    spawns::drop_spawn_of(&mut harness, child);
    harness.send_command(parent, &format!("send {directory} echo {child}"));
    harness.run_for(3 * SECOND);
    expect_failure!(assert_eq!(harness.get_head_slot(directory), 1));
}

/// A call with a permit may write all its memory, and its state then holds a copy. These guests
/// write only 24 MiB, so the test compares what the permits admit, and not the unit's actual use.
#[test]
fn permits_of_a_lane_admit_no_more_memory_than_its_allowance() {
    const PAGE_COUNT: u64 = 12_000;
    const LANE_ALLOWANCE_BYTES: u64 = 2_560 << 20;
    let concurrent_count = count_concurrent_fills(PAGE_COUNT);
    assert!(concurrent_count <= 2, "{concurrent_count} calls ran at once");
    let admitted_bytes = concurrent_count * 2 * (PAGE_COUNT << 16);
    expect_failure!(assert!(admitted_bytes <= LANE_ALLOWANCE_BYTES, "{admitted_bytes} bytes"));
}
