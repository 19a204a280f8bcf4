//! Expected failures, for known issues of the README.

#[macro_use]
#[path = "../../../cli/tests/known_issues/expect_failure.rs"]
mod expect_failure;

use veract_compute::ComputeOptions;
use veract_examples::{COUNTER, STRESS};
use veract_machine::Peer;
use veract_protocol::{
    policy::{OwnerLimits, PolicyAction, Runaway, Usage},
    testing::derive_key,
    wire::*,
    *,
};

use crate::harness::Harness;
use crate::spawns;

fn get_owner() -> PublicKey {
    derive_key("owner").public_key()
}

/// Gives the owner a limit of `process_count`, and records that it has that many processes.
fn reach_process_limit(harness: &mut Harness, process_count: u64) {
    let limits = OwnerLimits { max_processes: Some(process_count), ..Default::default() };
    harness.change_policy("administrator", PolicyAction::SetLimits(get_owner(), limits));
    let usage = Usage::Processes { process_count, shard_count: 1 };
    harness.change_registry(RegistryChange::Usage(get_owner(), usage));
}

fn build_dry_run(process: ProcessId, slot: Slot, command: String) -> Request {
    Request::DryRun { process, slot, sender: get_owner(), payload: command.into() }
}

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
fn slot_behind_freed_checkpoints_is_read_while_one_object_holder_is_down() {
    let mut harness = Harness::with_settings(8, ComputeOptions::default());
    let process = harness.spawn_process("owner", 0);
    harness.send_commands(process, "echo", 400);
    harness.run_for(5 * SECOND);
    assert!(harness.backend.checkpoints.len() >= 37);
    harness.backend.objects.clear();
    let holder = Peer::Node(harness.registry().get_object_holders(process)[0]);
    harness.is_lost = Box::new(move |_, to, packet| {
        let Packet::Request { request, .. } = packet else { return false };
        to.peer == holder && matches!(**request, Request::GetObjects(_))
    });
    let unit = harness.list_non_members(process)[0];
    let request = Request::ReadState { process, slot: 300, query: None };
    harness.start_requests(unit, LaneId(0), vec![request.clone()]);
    let is_answered = (0..120).any(|_| {
        harness.run_for(SECOND);
        let Some((_, response)) = harness.client_responses.pop_first() else { return false };
        harness.start_requests(unit, LaneId(0), vec![request.clone()]);
        response.is_ok()
    });
    expect_failure!(assert!(is_answered));
}

#[test]
fn timer_fires_after_a_restart_at_the_process_limit_if_the_spawn_was_delivered() {
    let mut harness = Harness::new();
    let process = harness.spawn_process("owner", 0);
    harness.send_command(process, &format!("spawn {} inherit; timer 20000000 echo", STRESS.hash()));
    harness.run_for(10 * SECOND);
    assert_eq!((harness.backend.logs.len(), harness.get_head_slot(process)), (2, 2));
    reach_process_limit(&mut harness, 2);
    harness.restart_all_units();
    harness.run_for(20 * SECOND);
    expect_failure!(assert_eq!(harness.get_head_slot(process), 3));
}

/// Only one member executes the spawns before the limit applies, so they are never confirmed.
#[test]
fn spawns_in_flight_at_the_process_limit_do_not_block_other_processes() {
    let mut harness = Harness::new();
    let [sibling, parents @ ..] = [0; 5].map(|shard| harness.spawn_process("owner", shard));
    let members = harness.list_members(sibling);
    members[1..].iter().for_each(|unit| harness.stop_unit(*unit));
    let command = format!("spawn {} inherit ignore {}", STRESS.hash(), "x".repeat(40_000));
    parents.iter().for_each(|parent| harness.send_commands(*parent, &command, 80));
    harness.run_for(SECOND);
    reach_process_limit(&mut harness, 5);
    harness.restart_unit(members[1]);
    harness.run_for(3 * SECOND);
    assert_eq!(harness.backend.logs.len(), 5);
    harness.send_command(sibling, "relay 1");
    harness.run_for(20 * SECOND);
    expect_failure!(assert_eq!(harness.get_head_slot(sibling), 3));
}

/// Messages have this bound, on which the documented memory of a lane rests.
#[test]
fn only_two_dry_runs_of_a_lane_grow_at_a_time() {
    let options = ComputeOptions { memory_budget_bytes: 64 << 20, ..ComputeOptions::default() };
    let mut harness = Harness::with_settings(20_000, options);
    let process = harness.spawn_process("owner", 0);
    let request = build_dry_run(process, 1, "grow 17000".to_owned());
    harness.start_requests(harness.list_members(process)[0], LaneId(0), vec![request; 8]);
    // Each task takes one step, so concurrent dry runs end in the same step.
    let count_answers = |harness: &Harness| harness.client_responses.values().flatten().count();
    harness.run_until(10 * SECOND, |harness| count_answers(harness) > 0);
    let concurrent_count = count_answers(&harness);
    expect_failure!(assert!(concurrent_count <= 2, "{concurrent_count} dry runs grew at once"));
}

#[test]
fn byte_limit_applies_to_a_throttled_runaway() {
    const BYTES_PER_SECOND: u64 = 10_000;
    let mut harness = Harness::new();
    let process = harness.spawn_process("owner", 0);
    let route = format!(" {process}").repeat(80);
    harness.send_command(process, &format!("relay 1000000000{route}"));
    let entry = &harness.backend.logs[&process][1];
    let runaway = Runaway::Cascade(entry.message.get_cascade(entry.message_id()));
    harness.change_registry(RegistryChange::Usage(get_owner(), Usage::Runaway(runaway)));
    harness.run_for(3 * SECOND);
    let limits = OwnerLimits { bytes_per_second: Some(BYTES_PER_SECOND), ..Default::default() };
    harness.change_policy("administrator", PolicyAction::SetLimits(get_owner(), limits));
    harness.run_for(5 * SECOND);
    let initial_slot = harness.get_head_slot(process);
    harness.run_for(10 * SECOND);
    let byte_count = (harness.get_head_slot(process) - initial_slot) * route.len() as u64;
    // A burst of one second and one more message are allowed.
    expect_failure!(assert!(byte_count <= 12 * BYTES_PER_SECOND, "{byte_count} bytes in 10 s"));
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
