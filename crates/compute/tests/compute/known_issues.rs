//! Expected failures, for issues in `docs/known-issues.md` or the README.

#[macro_use]
#[path = "../../../cli/tests/known_issues/expect_failure.rs"]
mod expect_failure;

use veract_compute::ComputeOptions;
use veract_packets::*;
use veract_protocol::{testing::derive_key, *};

use crate::harness::Harness;

#[test]
fn loop_with_one_request_in_flight_does_not_get_its_service_throttled() {
    let mut harness = Harness::new();
    let [_, service] = harness.spawn_pair([0, 1], 1 << 20);
    // The guest keeps a payload that is a target and a request, and sends that after each other message.
    let module = wat::parse_str(
        r#"(module
        (import "veract" "read_payload" (func $read_payload (param i32)))
        (import "veract" "send" (func $send (param i32 i32 i32)))
        (memory (export "memory") 1)
        (func (export "veract_handle") (param $kind i32) (param $length i32)
            (br_if 0 (i32.eqz (local.get $length)))
            (if (i32.eq (local.get $length) (i32.const 2524))
                (then (call $read_payload (i32.const 0)))
                (else (call $send (i32.const 0) (i32.const 24) (i32.const 2500))))))"#,
    );
    let (module, key, backend) = (module.unwrap(), derive_key("flooder"), &mut harness.backend);
    backend.objects.insert(hash_object(&module), module.clone().into());
    backend.network.upload_module(&module);
    let spawn = backend.network.sign_spawn(&key, ShardId(0), hash_object(&module), b"");
    let request = format!("{:2500}", format!("send-bytes 32000 {}", spawn.target));
    let setup = backend.network.sign_message(
        &key,
        spawn.target,
        &[&service.0, request.as_bytes()].concat(),
    );
    backend.schedule_messages(vec![spawn.into(), setup.into()]);
    harness.send_command(service, &request);
    harness.run_with_metering(5 * SECOND);
    assert!(!harness.list_throttled_owners().is_empty());
    expect_failure!(assert_eq!(harness.list_throttled_owners(), ["flooder"]));
}

#[test]
fn timers_that_send_through_a_second_owner_in_another_lane_are_throttled() {
    let mut harness = Harness::new();
    let [ticker, sender] = harness.spawn_pair([0, 1], 1 << 20);
    let build_command =
        |index| format!("start-timers 1 {index}00000 send {sender} send-bytes 200000 self;");
    harness.send_command(ticker, &String::from_iter((1..=30).map(build_command)));
    harness.run_with_metering(5 * SECOND);
    assert!(harness.get_head_slot(sender) > 10);
    expect_failure!(assert!(!harness.list_throttled_owners().is_empty()));
}

#[test]
fn feed_keeps_no_state_above_the_budget_of_its_lane() {
    let options = ComputeOptions { memory_budget_bytes: 32 << 20, ..ComputeOptions::default() };
    let mut harness = Harness::with_settings(20_000, options);
    let process = harness.spawn_processes("owner", 1, "grow 17000")[0];
    harness.run_for(SECOND);
    let request = Request::ReadFeedPage(PageQuery {
        shard: process.shard(),
        after: LanePosition::START,
        last_height: harness.backend.get_status(LaneId(0)).height,
        processes: ProcessFilter::default(),
        results: ResultFilter::default(),
        max_bytes: 1 << 20,
        nonce: 0,
    });
    harness.send_read(harness.list_non_members(process)[0], process, request).unwrap();
    let cached_bytes = harness.get_peak_gauge("compute_feed_state_bytes");
    expect_failure!(assert!(cached_bytes <= 32 << 20, "{cached_bytes} bytes"));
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

#[test]
fn cascade_of_a_throttled_timer_stays_throttled_after_a_restart() {
    let (mut harness, process) = crate::attribution::start_throttled_timer_loop();
    harness.restart_all_units();
    expect_failure!(assert!(crate::attribution::is_rate_throttled(&mut harness, process)));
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
