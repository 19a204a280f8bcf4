//! Timeouts that meet a pause.

use veract_vm::limits::MAX_TIMER_COUNT;

use super::*;

/// Returns a request whose timeout at 2,500 emits 100.
fn build_request() -> Script {
    let timeout = build_event(100).encode();
    Script::with_data([&PEER.0[..], &timeout].concat())
        .add_call(Send, &[Script::DATA, 0, 0])
        .add_call(StartTimer, &[0, Script::DATA + 24, timeout.len() as u32, SCRATCH, 2_500])
        .add_call(RequestReply, &[0, 0, 0])
}

#[test]
fn timeout_of_a_deferred_request_is_postponed_at_the_timer_limit() {
    let mut scheduler = Scheduler::new(spawn_controlled());
    for count in std::iter::repeat_n(2_048, MAX_TIMER_COUNT / 2_048 - 1).chain([2_047]) {
        scheduler
            .send_from_key(Script::default().defer_until(99_000, SCRATCH).repeat_call(count, 0));
    }
    (scheduler.is_paused, scheduler.process.timestamp) = (true, 2_000);
    scheduler.send_from_key(build_request());
    scheduler.process.timestamp = 9_000;
    assert!(scheduler.run_until_idle().is_empty());
    let state = &scheduler.process.process;
    let objects = std::collections::BTreeMap::from_iter(state.export_objects(None));
    let restored = veract_vm::restore_process(state.get_state_root(), |hash| objects.get(&hash));
    assert_eq!(restored.unwrap().timer().unwrap().wake_time, 9_500);
    scheduler.send_from_key(build_request());
    assert_eq!(scheduler.statuses.last(), Some(&Status::LimitExceeded));
}

#[test]
fn timely_reply_that_is_deferred_twice_precedes_its_timeout() {
    let mut scheduler = Scheduler::new(spawn_controlled());
    scheduler.send_from_key(build_request());
    (scheduler.is_paused, scheduler.process.timestamp) = (true, 2_000);
    let reply = Action::Reply { status: Status::Success, attachment: "".into() };
    scheduler.deliver_body(PEER, Body::new(reply, ""));
    scheduler.process.timestamp = 3_000;
    scheduler.send_from_process(ProcessId([0; 24]), Script::default());
    scheduler.deliver_copy();
    scheduler.is_paused = false;
    (0..2).for_each(|_| scheduler.deliver_copy());
    let last_body = scheduler.process.entries.last().unwrap().message.body().unwrap();
    assert!(matches!(last_body.action(), Action::Reply { .. }));
    assert_ne!(scheduler.statuses.last(), Some(&Status::Deferred));
    assert_eq!(scheduler.fired_count, 0);
}

#[test]
fn deferred_handler_reads_how_long_it_has_waited() {
    let mut process = create_process(8, Some(Controller::Key(OWNER)));
    process.send_spawn(&[]);
    let mut scheduler = Scheduler::new(process);
    scheduler.send_from_key(Script::default());
    (scheduler.is_paused, scheduler.process.timestamp) = (true, 2_000);
    scheduler.send_from_key(Script::default());
    scheduler.process.timestamp = 9_000;
    assert_eq!(scheduler.run_until_idle(), [0, 7_000]);
    scheduler.process.check_golden_log_v2("delay", 3);
}
