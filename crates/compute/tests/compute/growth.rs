//! Guests that add much memory at once.

use veract_compute::ComputeOptions;
use veract_packets::*;
use veract_protocol::{testing::derive_key, *};

use crate::harness::Harness;

#[test]
fn only_two_messages_of_a_lane_grow_at_a_time_and_states_stay_near_the_budget() {
    let options = ComputeOptions { memory_budget_bytes: 64 << 20, ..ComputeOptions::default() };
    let mut harness = Harness::with_settings(20_000, options);
    let processes = harness.spawn_processes("owner", 8, "");
    let neighbour = harness.spawn_process("neighbour", 0);
    processes.iter().for_each(|process| harness.send_command(*process, "grow 17000; send self"));
    harness.send_command(neighbour, "spin 1000000; send self");
    let count_grown = |harness: &Harness| {
        processes.iter().filter(|process| harness.get_head_slot(**process) == 3).count()
    };
    harness.run_until(SECOND, |harness| count_grown(harness) > 0);
    assert_eq!((count_grown(&harness), harness.get_head_slot(neighbour)), (2, 3));
    harness.run_until(SECOND, |harness| count_grown(harness) == processes.len());
    harness.run_for(100 * MILLISECOND);
    // Each state counts 36 MB, and a lane's share of the budget is 25 MB.
    assert!(harness.get_peak_gauge("compute_state_bytes") < 80 << 20);
    harness.check_exactly_once();
}

/// Spawns a guest that fills 24 MiB of its `page_count` pages, and sends to the process in the payload.
/// With a payload of one byte, it only counts to 10,000.
fn spawn_filler(harness: &mut Harness, page_count: u64) -> ProcessId {
    spawn_owned_filler(harness, "owner", 0, page_count)
}

pub fn spawn_owned_filler(
    harness: &mut Harness,
    owner: &str,
    shard: u16,
    page_count: u64,
) -> ProcessId {
    let text = format!(
        r#"(module
        (import "veract" "read_payload" (func $read_payload (param i32)))
        (import "veract" "send" (func $send (param i32 i32 i32)))
        (memory (export "memory") {page_count})
        (func (export "veract_handle") (param $kind i32) (param $length i32)
            (br_if 0 (i32.eqz (local.get $length)))
            (if (i32.eq (local.get $length) (i32.const 1)) (then
                (loop (br_if 0 (i32.lt_u
                    (local.tee $length (i32.add (local.get $length) (i32.const 1)))
                    (i32.const 10000))))
                (return)))
            (memory.fill (i32.const 0) (i32.const 7) (i32.const 25165824))
            (call $read_payload (i32.const 0))
            (call $send (i32.const 0) (i32.const 0) (i32.const 0))))"#
    );
    let network = &mut harness.backend.network;
    let module = wat::parse_str(text).unwrap();
    if harness.backend.objects.insert(hash_object(&module), module.clone().into()).is_none() {
        network.upload_module(&module);
    }
    let spawn = network.sign_spawn(&derive_key(owner), ShardId(shard), hash_object(&module), b"");
    let process = spawn.target;
    harness.backend.schedule_messages(vec![spawn.into()]);
    harness.run_for(100 * MILLISECOND);
    process
}

fn start_fill(harness: &mut Harness, filler: ProcessId, receiver: ProcessId) {
    let message = harness.backend.network.sign_message(&derive_key("client"), filler, &receiver.0);
    harness.backend.schedule_messages(vec![message.into()]);
}

/// Sends `request` eight times, and returns how many of those run at once.
fn count_concurrent_reads(harness: &mut Harness, process: ProcessId, request: Request) -> usize {
    harness.start_requests(harness.list_members(process)[0], LaneId(0), vec![request; 8]);
    // Each task takes one step, so concurrent reads end in the same step.
    let count_answers = |harness: &Harness| harness.client_responses.values().flatten().count();
    harness.run_until(10 * SECOND, |harness| count_answers(harness) > 0);
    let concurrent_count = count_answers(harness);
    harness.run_until(10 * SECOND, |harness| count_answers(harness) == 8);
    concurrent_count
}

/// Sends a message to each of six fillers of `page_count` pages, and returns how many run at once.
fn count_concurrent_fills(page_count: u64) -> u64 {
    let mut harness = Harness::with_settings(20_000, ComputeOptions::default());
    let receiver = harness.spawn_process("owner", 0);
    for process in [(); 6].map(|()| spawn_filler(&mut harness, page_count)) {
        start_fill(&mut harness, process, receiver);
    }
    harness.run_until(SECOND, |harness| harness.get_head_slot(receiver) > 1);
    let concurrent_count = harness.get_head_slot(receiver) - 1;
    harness.run_until(SECOND, |harness| harness.get_head_slot(receiver) == 1 + 6);
    concurrent_count
}

#[test]
fn only_two_messages_of_a_lane_fill_reserved_memory_at_a_time() {
    assert_eq!(count_concurrent_fills(400), 2);
}

#[test]
fn only_two_dry_runs_of_a_lane_grow_at_a_time() {
    let options = ComputeOptions { memory_budget_bytes: 64 << 20, ..ComputeOptions::default() };
    let mut harness = Harness::with_settings(20_000, options);
    let process = harness.spawn_process("owner", 0);
    let sender = derive_key("owner").public_key();
    let request = Request::DryRun {
        process,
        slot: 1,
        min_timestamp: 0,
        sender,
        payload: "grow 17000".into(),
    };
    assert_eq!(count_concurrent_reads(&mut harness, process, request), 2);
}

#[test]
fn only_two_queries_of_a_lane_fill_reserved_memory_at_a_time() {
    let mut harness = Harness::new();
    let process = spawn_filler(&mut harness, 400);
    let request = Request::ReadState { process, slot: 1, query: Some("fill".into()) };
    assert_eq!(count_concurrent_reads(&mut harness, process, request), 2);
}

#[test]
fn cheap_query_does_not_wait_for_the_permits_of_dry_runs() {
    let mut harness = Harness::new();
    let (process, sender) = (spawn_filler(&mut harness, 400), derive_key("owner").public_key());
    let mut requests =
        vec![
            Request::DryRun { process, slot: 1, min_timestamp: 0, sender, payload: "fill".into() };
            12
        ];
    requests.push(Request::ReadState { process, slot: 1, query: Some("1".into()) });
    harness.start_requests(harness.list_members(process)[0], LaneId(0), requests);
    harness.run_until(10 * SECOND, |harness| harness.client_responses.contains_key(&12));
    assert!(harness.client_responses.values().all(Result::is_ok));
    assert!(harness.client_responses.len() <= 1 + 2, "{}", harness.client_responses.len());
}

/// A call may write all these 750 MiB, and its state then holds a copy. So two exceed 2.5 GiB.
pub const LARGE_PAGE_COUNT: u64 = 12_000;

#[test]
fn permits_of_a_lane_admit_no_more_memory_than_its_allowance() {
    assert_eq!(count_concurrent_fills(LARGE_PAGE_COUNT), 1);
}

#[test]
fn large_messages_of_one_owner_in_all_lanes_leave_memory_for_another_owner() {
    let mut harness = Harness::new();
    let receivers = [0, 0].map(|shard| harness.spawn_process("receiver", shard));
    let fillers = [0, 1, 0, 1, 0, 1]
        .map(|shard| spawn_owned_filler(&mut harness, "owner", shard, LARGE_PAGE_COUNT));
    let other = spawn_owned_filler(&mut harness, "other", 0, LARGE_PAGE_COUNT);
    fillers.iter().for_each(|filler| start_fill(&mut harness, *filler, receivers[0]));
    start_fill(&mut harness, other, receivers[1]);
    harness.run_until(SECOND, |harness| harness.get_head_slot(receivers[1]) == 2);
    // Each lane has its own committee, which may have finished one.
    assert!(harness.get_head_slot(receivers[0]) <= 1 + 2);
    harness.run_until(SECOND, |harness| harness.get_head_slot(receivers[0]) == 1 + 6);
}

#[test]
fn large_dry_runs_of_all_lanes_run_one_at_a_time() {
    let mut harness = Harness::new();
    let (unit, sender) = (harness.list_units()[0], derive_key("owner").public_key());
    let processes =
        [0, 1].map(|shard| spawn_owned_filler(&mut harness, "owner", shard, LARGE_PAGE_COUNT));
    processes.iter().for_each(|process| _ = harness.check_state_root(unit, *process, 1));
    for (lane, process) in (0..).zip(processes) {
        let request =
            Request::DryRun { process, slot: 1, min_timestamp: 0, sender, payload: "fill".into() };
        harness.start_requests(unit, LaneId(lane), vec![request]);
    }
    // Both responses have the same id, so two that end in the same step would appear as one.
    for _ in processes {
        harness.run_until(SECOND, |harness| !harness.client_responses.is_empty());
        harness.client_responses.remove(&0).unwrap().unwrap();
    }
}

#[test]
fn feed_pages_fill_memory_only_under_a_permit() {
    for (page_count, expected_count) in [(400, 2), (LARGE_PAGE_COUNT, 1)] {
        let mut harness = Harness::new();
        let (receiver, process) =
            (harness.spawn_process("receiver", 1), spawn_filler(&mut harness, page_count));
        start_fill(&mut harness, process, receiver);
        harness.run_for(5 * SECOND);
        // That empties the caches of results.
        harness.restart_all_units();
        harness.run_for(SECOND);
        let request = Request::ReadFeedPage(PageQuery {
            shard: ShardId(0),
            after: LanePosition::START,
            last_height: harness.backend.get_status(LaneId(0)).height,
            processes: ProcessFilter::default(),
            results: ResultFilter::default(),
            max_bytes: 1 << 20,
            nonce: 0,
        });
        assert_eq!(count_concurrent_reads(&mut harness, process, request), expected_count);
    }
}

#[test]
fn small_dry_run_does_not_wait_for_a_large_one_in_another_lane() {
    let mut harness = Harness::new();
    let (unit, sender) = (harness.list_units()[0], derive_key("owner").public_key());
    let requests =
        [("stranger", 0, LARGE_PAGE_COUNT), ("owner", 1, 400)].map(|(owner, shard, page_count)| {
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
    let [(_, large_request), (small_process, small_request)] = requests;
    // The small one starts at each phase of the large one, and first without it.
    let durations = [0, 1, 1, 1, 1, 1, 1].into_iter().zip(0..).map(|(large_count, delay)| {
        harness.start_requests(unit, LaneId(0), vec![large_request.clone(); large_count]);
        harness.run_for(delay * MILLISECOND);
        harness.client_responses.clear();
        harness.start_requests(unit, LaneId(1), vec![small_request.clone()]);
        let duration = harness.run_until(SECOND, |harness| {
            let Some(Ok(Response::DryRun(answer))) = harness.client_responses.get(&0) else {
                return false;
            };
            answer.statement.process == small_process
        });
        harness.run_for(200 * MILLISECOND);
        duration
    });
    let durations = Vec::from_iter(durations);
    assert_eq!(durations, [durations[0]; 7]);
}
