//! Chains and loops of timers that send messages.

use super::*;

const DEADLINE: &str = "(i64.const 2000)";
const CURRENT_TIME: &str = "(i64.load (i32.const 8))";
const SET_TIMER: &str = "(call $set_timer (local.get $time))";
const START_TIMER: &str =
    "(call $start_timer (local.get $time) (i32.const 0) (i32.const 0) (i32.const 200))";

/// The steps of a guest's timers, of which the first is due at 2,000.
struct Chain {
    step_count: u32,
    /// Of each step.
    message_count: u32,
    payload_bytes: u32,
    /// The expression for the next step's wake time.
    wake_time: &'static str,
    timer_call: &'static str,
    /// That of the entries.
    version: u8,
}

impl Chain {
    /// For each message, the guest emits the number of steps that have run.
    fn build_module(&self) -> Vec<u8> {
        let Self { step_count, message_count, payload_bytes, wake_time, timer_call, .. } = self;
        let module = wat::parse_str(format!(
            r#"(module
              (import "veract" "read_context" (func $read_context (param i32)))
              (import "veract" "emit_event" (func $emit_event (param i32 i32 i32 i32)))
              (import "veract" "send" (func $send (param i32 i32 i32)))
              (import "veract" "set_timer" (func $set_timer (param i64)))
              (import "veract" "start_timer" (func $start_timer (param i64 i32 i32 i32)))
              (memory (export "memory") 1)
              (data (i32.const 100) "t")
              (func (export "veract_handle") (param $kind i32) (param i32) (local $time i64) (local $index i32)
                (if (i32.eqz (local.get $kind)) (then (return (call $set_timer {DEADLINE}))))
                (if (i32.eq (local.get $kind) (i32.const 1))
                  (then (return (call $emit_event (i32.const 100) (i32.const 1) (i32.const 104) (i32.const 4)))))
                (loop
                  (call $send (i32.const 300) (i32.const 0) (i32.const {payload_bytes}))
                  (local.set $index (i32.add (local.get $index) (i32.const 1)))
                  (br_if 0 (i32.lt_u (local.get $index) (i32.const {message_count}))))
                (i32.store (i32.const 104) (i32.add (i32.load (i32.const 104)) (i32.const 1)))
                (br_if 0 (i32.eq (i32.load (i32.const 104)) (i32.const {step_count})))
                (call $read_context (i32.const 0))
                (local.set $time {wake_time})
                {timer_call}))"#
        ));
        module.unwrap()
    }

    /// Runs a wake-up at `wakeup_time` and a message at `arrival_time`.
    fn run_until_message(&self, wakeup_time: Option<u64>, arrival_time: u64) -> Scheduler {
        let mut process = create_process(0, Some(Controller::Key(OWNER)));
        process.spawn.module = SHARED_VM.load_module(&self.build_module()).unwrap();
        process.send_spawn(&[]);
        let mut scheduler = Scheduler { version: self.version, ..Scheduler::new(process) };
        if let Some(time) = wakeup_time {
            scheduler.process.timestamp = time;
            scheduler.schedule_message(Message::Timer(scheduler.process.process.timer().unwrap()));
        }
        scheduler.process.timestamp = arrival_time;
        scheduler.send_from_key(Script::default());
        while scheduler.events.is_empty() {
            assert!(scheduler.statuses.len() < 1_000);
            scheduler.deliver_copy();
        }
        scheduler
    }
}

const DEADLINE_CHAIN: Chain = Chain {
    step_count: 6,
    message_count: 4_096,
    payload_bytes: 0,
    wake_time: DEADLINE,
    timer_call: START_TIMER,
    version: 5,
};
const POLLING_LOOP: Chain =
    Chain { step_count: u32::MAX, message_count: 1, wake_time: CURRENT_TIME, ..DEADLINE_CHAIN };

#[test]
fn chain_for_a_deadline_precedes_a_late_message_whatever_it_sends() {
    for (step_count, message_count, payload_bytes) in
        [(6, 4_096, 0), (5_000, 1, 0), (100, 1, 32 << 10)]
    {
        let chain = Chain { step_count, message_count, payload_bytes, ..DEADLINE_CHAIN };
        for wakeup_time in [None, Some(2_000), Some(2_500)] {
            assert_eq!(chain.run_until_message(wakeup_time, 3_000).events, [step_count]);
        }
    }
    let chain = Chain { step_count: 600, message_count: 1, ..DEADLINE_CHAIN };
    let process = chain.run_until_message(Some(2_000), 3_000).process;
    process.check_golden_log_with_modules("punctual-chain", 2, &[chain.build_module()]);
}

#[test]
fn short_chain_for_the_current_time_precedes_a_message_whatever_it_sends() {
    for message_count in [100, 4_096] {
        let chain = Chain { step_count: 16, message_count, ..POLLING_LOOP };
        assert_eq!(chain.run_until_message(None, 3_000).events, [16]);
    }
}

#[test]
fn polling_loop_that_sends_messages_is_detected_within_its_first_slot() {
    let cases = [(0, SET_TIMER, 512), (1 << 10, START_TIMER, 128), (32 << 10, START_TIMER, 16)];
    for (payload_bytes, timer_call, repeated_count) in cases {
        let chain = Chain { payload_bytes, timer_call, ..POLLING_LOOP };
        // The first call for each time is not repeated, and one more is moved.
        assert_eq!(chain.run_until_message(None, 2_000).events, [repeated_count + 2]);
        assert_eq!(chain.run_until_message(None, 3_000).events, [repeated_count + 3]);
        let scheduler = chain.run_until_message(Some(2_500), 3_000);
        assert_eq!(scheduler.events, [repeated_count + 3 + 3]);
        let name = format!("polling-loop-{payload_bytes}");
        scheduler.process.check_golden_log_with_modules(&name, 2, &[chain.build_module()]);
    }
}

#[test]
fn version_6_chain_for_a_deadline_precedes_a_late_message_for_255_slots() {
    for (step_count, message_count, expected_count) in
        [(40_000, 1, 40_000), (256, 4_096, 256), (257, 4_096, 256)]
    {
        let chain = Chain { step_count, message_count, version: 6, ..DEADLINE_CHAIN };
        for wakeup_time in [None, Some(2_000), Some(2_001)] {
            assert_eq!(chain.run_until_message(wakeup_time, 3_000).events, [expected_count]);
        }
    }
}

#[test]
fn version_6_timer_for_the_current_time_yields_after_each_call() {
    for (message_count, payload_bytes, timer_call) in
        [(1, 0, SET_TIMER), (300, 0, START_TIMER), (1, 60_000, START_TIMER)]
    {
        let chain = Chain { message_count, payload_bytes, timer_call, version: 6, ..POLLING_LOOP };
        assert_eq!(chain.run_until_message(None, 2_000).events, [0]);
        assert_eq!(chain.run_until_message(None, 3_000).events, [1]);
        let scheduler = chain.run_until_message(Some(2_500), 3_000);
        assert_eq!(scheduler.events, [2]);
        if timer_call == SET_TIMER {
            let modules = [chain.build_module()];
            scheduler.process.check_golden_log_with_modules("v6-polling-loop", 2, &modules);
        }
    }
}
