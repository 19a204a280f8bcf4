//! Chains and loops of timers for past times, in entries with the flag `VERSION_5`.

use super::*;

/// Returns a script that starts a timer for `wake_time` with its own 36 bytes.
pub fn build_loop(wake_time: u32) -> Script {
    Script::default().add_call(StartTimer, &[0, 1_024, 36, SCRATCH, wake_time])
}

#[test]
fn second_generation_of_timers_for_past_times_fires_by_those_times() {
    let mut scheduler = Scheduler::new(spawn_controlled());
    let parent = build_past_timers().defer_until(2_000, SCRATCH);
    scheduler.send_from_key(parent.defer_until(2_000, SCRATCH));
    scheduler.process.timestamp = 3_000;
    assert_eq!(scheduler.run_until_idle(), [1, 2]);
    scheduler.process.check_golden_log_v2("past-generations", 2);
}

#[test]
fn long_backlog_of_short_chains_is_no_loop() {
    const CHAIN_COUNT: usize = 20_000;
    let mut scheduler = Scheduler::new(spawn_controlled());
    let parent = build_event(100).defer_until(1_500, SCRATCH);
    for _ in 0..CHAIN_COUNT / 1_000 {
        scheduler.send_from_key(parent.defer_until(2_000, SCRATCH).repeat_call(1_000, 0));
    }
    scheduler.send_from_key(build_event(101).defer_until(2_500, SCRATCH));
    scheduler.process.timestamp = 3_000;
    scheduler.send_from_key(build_event(102));
    let events = scheduler.run_until_idle();
    assert!(events.len() == CHAIN_COUNT + 2 && events.is_sorted());
}

#[test]
fn endless_loops_delay_only_the_first_message_by_their_detection() {
    let mut scheduler = Scheduler::new(spawn_controlled());
    scheduler.send_from_key(build_loop(1).defer_until(2_000, SCRATCH).repeat_call(100, 0));
    scheduler.process.timestamp = 3_000;
    scheduler.send_from_key(build_event(1));
    // One slot has progress, 16 have none, and one moves all loops. Two fillers follow it.
    assert_eq!(scheduler.deliver_until_event(1), 20);
    assert_eq!(scheduler.process.process.timer().unwrap().wake_time, 3_001);
    scheduler.fired_count = 0;
    scheduler.send_from_key(build_event(2));
    // Each fires at 3,001, at 1 and at the current time. The first needs one call more.
    assert_eq!((&scheduler.events[..], scheduler.fired_count), (&[1, 2][..], 3 * 100 + 1));
    scheduler.process.check_golden_log_v2("timer-progress", 10);
}

#[test]
fn more_loops_than_a_slot_fires_let_a_later_timer_fire() {
    let mut scheduler = Scheduler::new(spawn_controlled());
    scheduler.send_from_key(build_loop(2_000).defer_until(2_000, SCRATCH).repeat_call(1_100, 0));
    scheduler.send_from_key(build_event(100).defer_until(2_500, SCRATCH));
    scheduler.process.timestamp = 3_000;
    // Two slots have progress, 16 have none, and two move the loops.
    for _ in 0..20 {
        assert!(scheduler.events.is_empty());
        scheduler.schedule_message(scheduler.find_due_wakeup().unwrap());
    }
    assert_eq!(scheduler.events, [100]);
}

#[test]
fn loop_whose_every_call_ends_a_slot_is_detected() {
    let mut scheduler = Scheduler::new(spawn_controlled());
    let script = build_event(100).repeat_call(1_024, 0);
    let length = script.encode().len() as u32;
    let endless = script.add_call(StartTimer, &[0, 1_024, length, SCRATCH, 1]);
    scheduler.send_from_key(endless.defer_until(2_000, SCRATCH));
    scheduler.process.timestamp = 3_000;
    scheduler.send_from_key(build_event(1));
    assert_eq!((scheduler.deliver_until_event(1), scheduler.fired_count), (20, 19));
}

/// Returns a process whose loop, which sends a message in each call, has let a message through.
fn run_sending_loop(payload_bytes: u32) -> Scheduler {
    let mut scheduler = Scheduler::new(spawn_controlled());
    let endless = Script::default()
        .add_call(Send, &[2 * SCRATCH, 0, payload_bytes])
        .add_call(StartTimer, &[0, 1_024, 72, SCRATCH, 1]);
    scheduler.send_from_key(endless.defer_until(2_000, SCRATCH));
    scheduler.process.timestamp = 3_000;
    scheduler.send_from_key(build_event(0));
    scheduler.deliver_until_event(0);
    scheduler
}

#[test]
fn loop_that_sends_messages_is_detected_after_16_slots() {
    // 32 calls of the second fill a slot. For 16 slots, both look like a chain for a deadline.
    let counts = [0, 32 << 10].map(|length| run_sending_loop(length).sent_bodies.len());
    assert_eq!(counts, [17 * 1_024 + 2, 17 * 32 + 2]);
}

#[test]
fn cancelled_loop_does_not_reorder_a_later_chain() {
    let mut scheduler = run_sending_loop(256);
    scheduler.send_from_key(Script::default().add_call(CancelTimer, &[SCRATCH, SCRATCH + 64]));
    let parent = build_past_timers().defer_until(2_000, SCRATCH);
    scheduler.send_from_key(parent.defer_until(5_000, SCRATCH));
    scheduler.process.timestamp = 6_000;
    assert_eq!(scheduler.run_until_idle(), [0, 1, 2]);
    scheduler.process.check_golden_log_v2("cancelled-loop", 4);
}

#[test]
fn dry_run_fires_the_same_timers_as_the_next_slot() {
    let chain = build_event(1).defer_until(1, SCRATCH).defer_until(1, SCRATCH);
    let backlog = Script::default().defer_until(1, SCRATCH).repeat_call(1_100, 0);
    for (script, expected) in [(chain, (Status::Success, 2)), (backlog, (Status::Deferred, 1_024))]
    {
        let mut scheduler = Scheduler { version: 6, ..Scheduler::new(spawn_controlled()) };
        scheduler.send_from_key(script);
        let message = build_event(2);
        let dry_run =
            SHARED_VM.dry_run(&scheduler.process.process, OWNER, &message.encode()).unwrap();
        scheduler.send_from_key(message);
        assert_eq!((scheduler.statuses[1], scheduler.fired_count), expected);
        assert_eq!((dry_run.outcome.status, dry_run.timers.len()), expected);
    }
}
