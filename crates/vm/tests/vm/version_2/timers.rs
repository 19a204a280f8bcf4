//! Started timers and events.

use veract_protocol::{Bytes, ExecutionResult, Message, Status};
use veract_vm::HostError;

use super::script::{OUT_OF_BOUNDS, Operation::*, SCRATCH, Script};
use super::{PEER, assert_outcome, spawn_controlled};
use crate::harness::{SHARED_VM, TestProcess};

fn wake_process(process: &mut TestProcess) -> ExecutionResult {
    process.apply_message(Message::Timer(process.process.timer().unwrap())).result
}

fn build_output(text: &str) -> Script {
    Script::with_data(text).add_call(Output, &[Script::DATA, text.len() as u32])
}

fn build_cancellation(id_address: u32) -> Script {
    Script::default().add_call(CancelTimer, &[id_address, 8]).add_call(Output, &[8, 1])
}

#[test]
fn failing_timer_is_reported_and_cancels_no_other() {
    let mut process = spawn_controlled();
    let effects = Script::with_data([&PEER.0[..], b"tag"].concat())
        .add_call(Send, &[Script::DATA, 0, 0])
        .add_call(EmitEvent, &[Script::DATA + 24, 3, Script::DATA, 2]);
    process.run_calls(&effects.defer_until(2_003, SCRATCH));
    process.run_calls(&build_output("cancelled").defer_until(2_002, SCRATCH + 16));
    // Its cancellation is rolled back with it.
    let failing =
        effects.add_call(CancelTimer, &[SCRATCH, 8]).add_call(Abort, &[Script::DATA + 24, 3]);
    process.run_calls(&failing.defer_until(2_000, 16));
    process.run_calls(&build_cancellation(SCRATCH + 16).defer_until(2_000, 16));
    process.run_calls(&build_output("next slot").defer_until(0, 16).defer_until(2_004, 16));
    process.run_calls(&Script::default().add_call(SetTimer, &[2_001]));
    assert_eq!(process.process.timer().map(|timer| timer.wake_time), Some(2_000));

    process.timestamp = 3_000;
    let result = process.run_calls(&build_cancellation(SCRATCH));
    let timers = result.timers.iter().map(|timer| {
        (
            timer.wake_time,
            timer.outcome.status,
            &timer.outcome.output[..],
            timer.message_count,
            timer.event_count,
        )
    });
    assert_eq!(
        timers.collect::<Vec<_>>(),
        [
            (2_000, Status::Aborted, &b"tag"[..], 0, 0),
            (2_000, Status::Success, &[1], 0, 0),
            (2_001, Status::Success, &[], 0, 0),
            (2_003, Status::Success, &[], 1, 1),
            (2_004, Status::Success, &[], 0, 0),
        ]
    );
    assert_outcome(&result.outcome, Status::Success, [0]);
    assert_eq!((&*result.events[0].tag, &result.events[0].data[..]), ("tag", &PEER.0[..2]));
    assert_outcome(&wake_process(&mut process).outcome, Status::Success, "next slot");
    assert_eq!(process.process.timer(), None);

    // The rollback of the trap makes a host with a redo log repeat the cancellations.
    let start = Script::default().add_call(StartTimer, &[0, 0, 0, SCRATCH, 9_000]);
    process.run_calls(&start);
    assert_outcome(&process.run_calls(&build_cancellation(SCRATCH)).outcome, Status::Success, [1]);
    process.run_calls(&Script::default().add_call(Abort, &[]));
    let twice = start.add_call(CancelTimer, &[SCRATCH, 9]).add_call(CancelTimer, &[SCRATCH, 10]);
    assert_outcome(
        &process.run_calls(&twice.add_call(Output, &[8, 3])).outcome,
        Status::Success,
        [1, 1, 0],
    );
    process.check_golden_log_v2("timer-failures", 7);
}

#[test]
fn thousands_of_timers_fire_once_in_order_after_any_cancellations() {
    let mut process = spawn_controlled();
    let start_timers = |count, stride| {
        Script::default()
            .add_call(StartTimer, &[0, 0, 0, SCRATCH, 10_000])
            .repeat_call(count, stride)
    };
    process.run_calls(&start_timers(400, 7_919));
    process.run_calls(&start_timers(3_000, 40_503));
    for (first, count, step) in [(0, 1_000, 3), (1, 500, 3), (0, 700, 1)] {
        let cancel = Script::default().add_call(CancelTimer, &[SCRATCH + 16 * first, 8]);
        process.run_calls(&cancel.repeat_call(count, 16 * step));
    }
    let is_pending =
        |index: &u64| *index >= 700 && (index % 3 == 2 || (index % 3 == 1 && *index > 1_500));
    let offsets = (0..400)
        .map(|index| index * 7_919)
        .chain((0..3_000).filter(is_pending).map(|index| index * 40_503));
    let mut expected: Vec<_> = offsets.map(|offset| 10_000 + offset % 65_536).collect();
    expected.sort_unstable();

    process.timestamp = 100_000;
    let entry = process.build_entry(Message::Timer(process.process.timer().unwrap()));
    let budgeted = SHARED_VM.apply_with_budget(&mut process.process, &entry, 500_000);
    assert_eq!(budgeted.err(), Some(HostError::BudgetExceeded));
    let [first, second] = [(); 2].map(|()| wake_process(&mut process).timers);
    assert_eq!((first.len(), process.process.timer()), (1_024, None));
    assert!(first.iter().chain(&second).map(|timer| timer.wake_time).eq(expected));
    process.check_golden_log_v2("many-timers", 2);
}

#[test]
fn slot_stops_firing_after_the_work_of_one_message() {
    let mut process = spawn_controlled();
    let build_script = |operation, arguments: &[u32], count| {
        Script::with_data([&PEER.0[..], b"t"].concat())
            .add_call(operation, arguments)
            .repeat_call(count, 0)
    };
    for script in [
        build_script(SetTimer, &[0], 60_000),
        build_script(Send, &[Script::DATA], 2_048),
        build_script(EmitEvent, &[Script::DATA + 24, 1], 512),
        build_script(Output, &[0, 65_536], 8),
    ] {
        let wake_time = process.timestamp as u32 + 100;
        process.run_calls(&script.defer_until(wake_time, SCRATCH).repeat_call(3, 0));
        process.timestamp += 100;
        assert_eq!([(); 2].map(|()| wake_process(&mut process).timers.len()), [2, 1]);
    }
    process.check_golden_log_v2("timer-batches", 3);
}

#[test]
fn host_calls_name_the_limit_that_they_exceed() {
    const INVALID_TAG: &str = "event tag must be 1 to 64 visible ASCII characters";
    let mut process = spawn_controlled();
    let tag = Script::DATA;
    for (operation, arguments, count, expected) in [
        (StartTimer, &[0, 0, 1_025][..], 1, "timer payload too large"),
        (StartTimer, &[0, 0, 0, OUT_OF_BOUNDS], 1, ""),
        (CancelTimer, &[0, OUT_OF_BOUNDS], 1, ""),
        (EmitEvent, &[tag, 0], 1, INVALID_TAG),
        (EmitEvent, &[tag, 65], 1, INVALID_TAG),
        (EmitEvent, &[tag + 64, 2], 1, INVALID_TAG),
        (EmitEvent, &[tag, 64], 1_025, "too many events"),
        (EmitEvent, &[tag, 1, 0, 65_536], 16, "events too large"),
        (EmitEvent, &[tag, 1, OUT_OF_BOUNDS], 1, ""),
        (RequestReply, &[0, 0, 1_025], 1, "attachment too large"),
        (RequestReply, &[], 1, "no message to request a reply to"),
        (Control, &[32, 32, 5], 1, "invalid control message"),
        (Control, &[32, tag, 5], 1, "invalid control message"),
        (WriteState, &[], 1, "no state transfer in this call"),
        (ReadStateSize, &[], 1, "no state transfer in this call"),
        (ReadState, &[], 1, "no state transfer in this call"),
    ] {
        let script = Script::with_data("t".repeat(65) + " ").add_call(operation, arguments);
        let outcome = process.run_calls(&script.repeat_call(count, 0)).outcome;
        let status = if expected.is_empty() { Status::Trapped } else { Status::LimitExceeded };
        assert_outcome(&outcome, status, expected);
    }
    process.check_golden_log_v2("limits", 1);
}

#[test]
fn timer_count_is_limited_and_counts_as_memory() {
    let mut process = spawn_controlled();
    let start =
        Script::default().add_call(StartTimer, &[0, 0, 0, SCRATCH, 10_000]).repeat_call(2_048, 1);
    let failure =
        (0..200).map(|_| process.run_calls(&start)).find(ExecutionResult::has_failure).unwrap();
    assert_eq!((failure.slot, failure.outcome.output), (130, Bytes::from("too many timers")));
    assert!(process.process.resident_bytes() > 262_144 * 16);
    assert!(process.process.export_objects(None).all(|(_, bytes)| bytes.len() < 1 << 18));
}
