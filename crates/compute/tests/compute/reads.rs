pub mod feed;

use veract_packets::{Packet, Request, Response};
use veract_protocol::{testing::derive_key, *};

use crate::harness::Harness;

#[test]
fn every_unit_answers_for_every_slot() {
    let mut harness = Harness::new();
    let process = harness.spawn_process("owner", 0);
    harness.send_command(process, "relay 4");
    harness.run_for(SECOND);
    for unit in harness.list_units() {
        for slot in [6, 0, 3, 1] {
            harness.check_state_root(unit, process, slot);
        }
        let response = harness.send_read(
            unit,
            process,
            Request::GetResults(vec![(process, 5), (process, 2), (process, 5)]),
        );
        let Ok(Response::Results(results)) = response else {
            panic!("unexpected response {response:?}")
        };
        results.verify(harness.registry()).unwrap();
        let (_, applied) = harness.replay_log(process, 6);
        assert!(results.batch.values().eq([&applied[1].result, &applied[4].result]));
    }
}

#[test]
fn recent_slot_of_a_hot_process_is_read_from_memory() {
    let mut harness = Harness::new();
    let process = harness.spawn_process("owner", 0);
    for _ in 0..100 {
        harness.send_commands(process, "echo", 30);
        harness.run_for(10 * MILLISECOND);
    }
    harness.is_lost = Box::new(|_, _, packet| matches!(packet, Packet::Request { .. }));
    harness.check_state_root(harness.list_members(process)[0], process, 2_700);
    assert!(harness.get_counter("compute_replayed_slots") <= 150);
}

#[test]
fn queries_and_dry_runs_leave_no_trace() {
    let mut harness = Harness::new();
    let process = harness.spawn_process("owner", 0);
    let (sender, payload) = (
        derive_key("client").public_key(),
        Bytes::from_static(b"echo text; grow 8; send self echo"),
    );
    for unit in harness.list_units() {
        let response = harness.send_read(
            unit,
            process,
            Request::DryRun {
                process,
                slot: 1,
                min_timestamp: 0,
                sender,
                payload: payload.clone(),
            },
        );
        let Ok(Response::DryRun(answer)) = response else {
            panic!("unexpected response {response:?}")
        };
        assert_eq!(
            (&answer.statement.outcome.output[..], answer.statement.outbox.len()),
            (&b"text"[..], 1)
        );
        let response = harness.send_read(
            unit,
            process,
            Request::ReadState { process, slot: 1, query: Some(Bytes::new()) },
        );
        let Ok(Response::State(answer)) = response else {
            panic!("unexpected response {response:?}")
        };
        let StateValue::Query { outcome, .. } = answer.statement.value else {
            panic!("expected a query's outcome")
        };
        assert!(outcome.output.starts_with(br#"{"message_count":0,"#));
        harness.check_state_root(unit, process, 1);
    }
    assert_eq!(harness.get_head_slot(process), 1);
}

#[test]
fn invalid_reads_are_refused_with_their_cause() {
    let mut harness = Harness::new();
    let (process, other_lane) =
        (harness.spawn_process("owner", 0), harness.spawn_process("owner", 1));
    let read_state = |process, slot, query| Request::ReadState { process, slot, query };
    let (requests, causes): (Vec<_>, Vec<_>) = [
        (read_state(process, 2, None), "slot 2 is beyond the last slot, 1"),
        (read_state(process, Slot::MAX, None), "is beyond the last slot, 1"),
        (
            read_state(process, 1, Some(vec![0; limits::MAX_PAYLOAD_BYTES + 1].into())),
            "payload size",
        ),
        (read_state(other_lane, 1, None), "is not in lane 0"),
        (read_state(ProcessId::new(ShardId(40), Hash::ZERO), 1, None), "unknown process"),
        (Request::GetResults(vec![]), "no results are requested"),
        (Request::GetResults(vec![(process, 0)]), "slot 0"),
        (Request::GetResults(vec![(process, Slot::MAX)]), "is beyond the last slot, 1"),
        (
            Request::GetResults(vec![(process, 1); limits::MAX_BATCH_ITEMS + 1]),
            "requested result count",
        ),
        (Request::GetStatus, "serves only"),
    ]
    .into_iter()
    .unzip();
    let responses = harness.send_requests(harness.list_members(process)[0], LaneId(0), requests);
    for (response, cause) in responses.into_iter().zip(causes) {
        let error = response.unwrap_err().to_string();
        assert!(error.contains(cause), "{error:?} does not contain {cause:?}");
    }
}

#[test]
fn reads_beyond_the_queue_limit_get_a_retryable_refusal() {
    let mut harness = Harness::new();
    let process = harness.spawn_process("owner", 0);
    let request = Request::ReadState { process, slot: 1, query: Some(vec![b' '; 1 << 19].into()) };
    let responses =
        harness.send_requests(harness.list_members(process)[0], LaneId(0), vec![request; 20]);
    assert!(responses[..8].iter().all(Result::is_ok));
    assert!(responses[8..].iter().all(|response| matches!(response, Err(Error::Overloaded(_)))));
}

#[test]
fn read_ahead_of_execution_waits_and_then_uses_storage() {
    let mut harness = Harness::new();
    let process = harness.spawn_process("owner", 0);
    harness.run_for(SECOND);
    harness.is_feed_pushed = false;
    harness.is_lost = Box::new(|_, _, packet| matches!(packet, Packet::Subscribe { .. }));
    harness.send_command(process, "echo");
    harness.check_state_root(harness.list_members(process)[0], process, 2);
    assert_eq!(harness.get_counter("compute_postponed_reads"), 1);
    assert_eq!(harness.get_counter("compute_expensive_reads"), 1);
}

/// Returns a unit that has nothing in memory, and a process whose `command` has run `count` times.
fn create_cold_log(harness: &mut Harness, command: &str, count: usize) -> (NodeId, ProcessId) {
    let process = harness.spawn_process("owner", 0);
    harness.send_commands(process, command, count);
    harness.run_for(3 * SECOND);
    (harness.list_non_members(process)[0], process)
}

#[test]
fn requests_for_old_results_and_states_share_one_replay() {
    let mut harness = Harness::new();
    let (unit, process) = create_cold_log(&mut harness, "echo", 400);
    let (lane, (_, applied)) = (LaneId(0), harness.replay_log(process, 401));
    let slots = || (1..=400).rev().step_by(3);
    let requests = slots().map(|slot| Request::GetResults(vec![(process, slot)])).collect();
    for (slot, response) in slots().zip(harness.send_requests(unit, lane, requests)) {
        let Ok(Response::Results(results)) = response else { panic!("got {response:?}") };
        assert!(results.batch.values().eq([&applied[slot as usize - 1].result]));
    }
    assert_eq!(harness.get_counter("compute_replayed_slots"), 400);

    harness.restart_unit(unit);
    let requests = vec![Request::ReadState { process, slot: 300, query: None }; 50];
    assert!(harness.send_requests(unit, lane, requests).iter().all(Result::is_ok));
    assert_eq!(harness.get_counter("compute_replayed_slots"), 700);
}

#[test]
fn replay_stops_when_its_reader_disconnects() {
    let mut harness = Harness::new();
    let (unit, process) = create_cold_log(&mut harness, "spin 100000", 100);
    let requests = (91..=100).map(|slot| Request::ReadState { process, slot, query: None });
    harness.start_requests(unit, LaneId(0), requests.collect());
    harness.run_until(SECOND, |harness| harness.get_counter("compute_replayed_slots") > 0);
    harness.disconnect_peer(veract_state_machine::Peer::Client(0));
    harness.run_for(SECOND);
    assert!(harness.get_counter("compute_replayed_slots") < 20);
    assert_eq!(harness.get_peak_gauge("compute_active_reads"), 0);
}

#[test]
fn queued_read_is_refused_after_its_deadline() {
    let mut harness = Harness::new();
    let processes: Vec<_> = (0..24).map(|_| harness.spawn_process("owner", 0)).collect();
    harness.is_lost = Box::new(|_, _, packet| matches!(packet, Packet::Request { .. }));
    let unit = harness.list_non_members(processes[0])[0];
    let requests =
        processes.iter().map(|&process| Request::ReadState { process, slot: 1, query: None });
    harness.start_requests(unit, LaneId(0), requests.collect());
    harness.run_until(20 * SECOND, |harness| harness.get_counter("compute_refused_reads") == 16);
    assert_eq!(harness.get_counter("compute_expensive_reads"), 8);
}

#[test]
fn equal_queries_of_one_slot_share_their_execution() {
    let mut harness = Harness::new();
    let process = harness.spawn_process("owner", 0);
    harness.send_command(process, "echo");
    harness.run_for(20 * MILLISECOND);
    let (unit, lane) = (harness.list_members(process)[0], LaneId(0));
    let cases = [(1, "a"), (2, "a"), (2, "b")];
    let requests = (0..300).map(|index| cases[index % 3]).map(|(slot, query)| Request::ReadState {
        process,
        slot,
        query: Some(query.into()),
    });
    for (index, response) in
        harness.send_requests(unit, lane, requests.collect()).iter().enumerate()
    {
        let Ok(Response::State(signed)) = response else { panic!("response is {response:?}") };
        signed.verify(harness.registry()).unwrap();
        let (slot, query) = cases[index % 3];
        let outcome = harness.vm.query(&harness.replay_log(process, slot).0, query.as_bytes());
        let expected =
            StateValue::Query { query: hash_object(query.as_bytes()), outcome: outcome.unwrap() };
        assert_eq!((signed.statement.slot, &signed.statement.value), (slot, &expected));
    }
    assert!(harness.get_counter("compute_cached_answers") >= 280);
}

#[test]
fn dry_run_whose_answer_exceeds_a_frame_is_refused() {
    let mut harness = Harness::new();
    let process = harness.spawn_process("owner", 0);
    let command = format!("fanout 4096 {process} {:x<1$}", "ignore ", 4_096);
    harness.drop_deliveries(true);
    harness.send_command(process, &format!("timer 0 {command}"));
    harness.run_for(100 * MILLISECOND);
    // A paused wake-up moves the state's time past the timer, and does not fire it.
    let wakeup = Message::Timer(harness.replay_log(process, 2).0.timer().unwrap());
    let flags = EntryFlags::new(harness.registry().parameters().shard_count, false, true);
    harness.backend.schedule_with_flags(wakeup, flags);
    harness.run_for(100 * MILLISECOND);
    let unit = harness.list_members(process)[0];
    let sender = derive_key("owner").public_key();
    let request =
        Request::DryRun { process, slot: 3, min_timestamp: 0, sender, payload: command.into() };
    let error = harness.send_read(unit, process, request).err();
    assert!(matches!(error, Some(Error::LimitExceeded { .. })), "{error:?}");
}
