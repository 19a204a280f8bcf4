//! Expected failures, for issues in `docs/known-issues.md` or the README.

use veract_packets::*;
use veract_protocol::{testing::derive_key, *};

use crate::{
    harness::Harness,
    shared_runaways::{start_remote_timers, start_request_loop},
};

/// In a loop of two owners, the log does not show which one serves the other.
#[test]
fn loop_with_one_request_in_flight_is_recorded_for_its_caller() {
    let (harness, _) = start_request_loop(1);
    expect_failure!(assert_eq!(harness.list_throttled_owners(), ["flooder"]));
}

/// Returns the longest time that one of ten client messages takes through `process`.
fn measure_pass_through(harness: &mut Harness, process: ProcessId) -> u64 {
    let receiver = harness.spawn_process("receiver", 3);
    let measure_duration = |slot| {
        harness.run_with_metering(SECOND);
        harness.send_command(process, &format!("send {receiver} echo"));
        harness.run_until(20 * SECOND, |harness| harness.get_head_slot(receiver) == slot)
    };
    (2..12).map(measure_duration).max().unwrap()
}

#[test]
fn loop_of_a_stranger_does_not_block_the_other_users_of_its_service() {
    for (request_count, max_duration) in [(1, 50 * MILLISECOND), (12, SECOND)] {
        let (mut harness, service) = start_request_loop(request_count);
        let duration = measure_pass_through(&mut harness, service);
        expect_failure!(assert!(
            duration < max_duration,
            "{duration} us behind {request_count} requests"
        ));

        // Without waiting users, the throttle applies in full.
        let initial_slot = harness.get_head_slot(service);
        harness.run_with_metering(10 * SECOND);
        let byte_count = (harness.get_head_slot(service) - initial_slot) * 32_000;
        assert!(byte_count <= 3 * policy::THROTTLED_BYTES_PER_SECOND, "{byte_count} bytes");
    }
}

#[test]
fn timers_of_a_stranger_do_not_block_the_other_users_of_a_service() {
    // The timers are in the service's shard, and then in another lane.
    for shard in [1, 0] {
        let mut harness = Harness::new();
        let [ticker, service] = harness.spawn_pair([shard, 1], 1 << 20);
        let receiver = harness.spawn_process("receiver", 3);
        let build_command =
            |index| format!("start-timers 1 {index}00000 send {service} send-bytes 200000 self;");
        harness.send_command(ticker, &String::from_iter((1..=100).map(build_command)));
        harness.run_with_metering(10 * SECOND);
        harness.send_command(service, &format!("send {receiver} echo"));
        let duration =
            harness.run_until(600 * SECOND, |harness| harness.get_head_slot(receiver) == 2);
        if shard == 1 {
            expect_failure!(assert!(duration < SECOND, "{duration} us"));
        } else {
            assert!(duration < SECOND, "{duration} us");
        }
    }
}

#[test]
fn timers_that_send_through_a_second_owner_in_another_lane_are_held() {
    let mut harness = Harness::new();
    let sender = start_remote_timers(&mut harness, 1, "send-bytes 200000 self");
    harness.run_with_metering(15 * SECOND);
    // It has the spawn, 100 requests and the messages of those that have run.
    let executed_count = harness.get_head_slot(sender) - 101;
    expect_failure!(assert!(executed_count <= 20, "{executed_count} of 100 requests have run"));
}

#[test]
fn timers_that_reach_a_second_owner_through_a_further_process_are_held() {
    let mut harness = Harness::new();
    let [ticker, sender] = harness.spawn_pair([0, 1], 1 << 20);
    let relay = harness.spawn_process("flooder", 0);
    let build_command = |index| {
        format!("start-timers 1 {index}00000 send {relay} send {sender} send-bytes 200000 self;")
    };
    harness.send_command(ticker, &String::from_iter((1..=100).map(build_command)));
    harness.run_with_metering(15 * SECOND);
    assert_eq!(harness.list_throttled_owners(), ["target"]);
    let executed_count = harness.get_head_slot(sender) - 101;
    expect_failure!(assert!(executed_count <= 20, "{executed_count} of 100 requests have run"));
}

#[test]
fn small_dry_run_does_not_wait_for_two_reads_in_another_lane() {
    expect_failure!(assert_eq!(measure_dry_run_delay(400, 6), 0));
}

#[test]
fn dry_run_above_the_first_step_does_not_wait_for_a_large_read_in_another_lane() {
    expect_failure!(assert_eq!(measure_dry_run_delay(1_200, 0), 0));
}

/// Returns by how much a large dry run and `small_count` small ones delay one of `page_count` pages.
fn measure_dry_run_delay(page_count: u64, small_count: usize) -> u64 {
    use crate::growth::{LARGE_PAGE_COUNT, spawn_owned_filler};

    let mut harness = Harness::new();
    let (unit, sender) = (harness.list_units()[0], derive_key("owner").public_key());
    let fillers =
        [("stranger", 0, LARGE_PAGE_COUNT), ("stranger", 0, 400), ("owner", 1, page_count)];
    let [(_, large), (_, second), (small_process, small)] =
        fillers.map(|(owner, shard, page_count)| {
            let process = spawn_owned_filler(&mut harness, owner, shard, page_count);
            harness.check_state_root(unit, process, 1);
            (
                process,
                Request::DryRun {
                    process,
                    slot: 1,
                    min_timestamp: 0,
                    sender,
                    payload: "fill".into(),
                },
            )
        });
    let mut measure_duration = |other_requests, delay| {
        harness.start_requests(unit, LaneId(0), other_requests);
        harness.run_for(delay * MILLISECOND);
        harness.client_responses.clear();
        harness.start_requests(unit, LaneId(1), vec![small.clone()]);
        let duration = harness.run_until(SECOND, |harness| {
            matches!(harness.client_responses.get(&0),
                Some(Ok(Response::DryRun(answer))) if answer.statement.process == small_process)
        });
        harness.run_for(200 * MILLISECOND);
        duration
    };
    let expected = measure_duration(Vec::new(), 0);
    // The lane runs two of these at a time.
    let other_requests = [vec![large], vec![second; small_count]].concat();
    // The small one starts at each phase of the others.
    let durations = (0..12).map(|delay| measure_duration(other_requests.clone(), delay));
    durations.max().unwrap().saturating_sub(expected)
}

/// The blocks of those slots are deleted after an hour, and each slot is in another file of the archive.
#[test]
fn load_of_a_quiet_process_replays_few_slots_of_earlier_hours() {
    let mut harness = Harness::new();
    let process = harness.spawn_process("owner", 0);
    for _ in 0..400 {
        harness.now += 600 * SECOND;
        harness.run_for(10 * MILLISECOND);
        harness.send_command(process, "echo");
    }
    harness.run_for(3 * SECOND);
    harness.restart_all_units();
    harness.run_for(SECOND);
    let first_count = harness.get_counter("compute_replayed_slots");
    harness.send_command(process, "relay 1");
    harness.run_until(SECOND, |harness| harness.get_head_slot(process) == 403);
    let slot_count = (harness.get_counter("compute_replayed_slots") - first_count) / 3;
    expect_failure!(assert!(slot_count <= 32, "each member has replayed {slot_count} slots"));
}

/// A pause holds the outbox and leaves the results readable, and a message without a process fails.
#[test]
fn child_id_from_the_result_of_a_paused_parent_is_usable() {
    use crate::spawns::{CHILD_SHARD, derive_child_id, drop_spawns, list_statuses};

    let mut harness = Harness::new();
    let [parent, sender] = [0, 2].map(|shard| harness.spawn_process("owner", shard));
    let (child, scope) = (derive_child_id(&harness, parent, 0, ""), policy::Scope::Process(parent));
    drop_spawns(&mut harness);
    let module = veract_examples::STRESS.hash();
    harness.send_command(parent, &format!("spawn {module} {}", CHILD_SHARD.0));
    harness.change_policy("owner", policy::PolicyAction::Pause(scope));
    harness.run_for(SECOND);
    harness.drop_deliveries(false);
    let (unit, request) = (harness.list_members(parent)[0], Request::GetResults(vec![(parent, 2)]));
    harness.send_read(unit, parent, request).unwrap();
    harness.send_command(sender, &format!("send {child}"));
    harness.run_for(SECOND);
    harness.change_policy("owner", policy::PolicyAction::Resume(scope));
    harness.run_until(3 * SECOND, |harness| harness.get_head_slot(child) == 2);
    expect_failure!(assert_eq!(list_statuses(&harness, child), [Status::Success; 2]));
}
