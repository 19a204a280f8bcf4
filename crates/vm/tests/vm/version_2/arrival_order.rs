//! The order of messages and timers, and the time that a guest sees.

#[macro_use]
#[path = "../../../../cli/tests/known_issues/expect_failure.rs"]
mod expect_failure;

mod early_messages;
mod former_controllers;
mod older_copies;
mod past_timers;
mod sending_timers;
mod timeouts;
mod version_6;

use std::collections::VecDeque;

use rand::prelude::*;
use veract_protocol::testing::build_version_5_flags;
use veract_protocol::{
    Action, Body, Controller, Entry, EntryFlags, HashedEntry, Message, ProcessId, ReplyRequest,
    Status,
};

use super::script::{Operation::*, SCRATCH, Script};
use super::{PEER, create_process, remove_version_5, spawn_controlled};
use crate::harness::{OWNER, PARAMETERS, SHARED_VM, TestProcess};

/// Schedules a process's entries with the flags of a scheduler, and collects its events.
struct Scheduler {
    process: TestProcess,
    is_paused: bool,
    /// That of its entries, from 4 to 6.
    version: u8,
    /// The messages that the process has sent itself.
    outbox: VecDeque<Message>,
    /// The bodies of its messages to others.
    sent_bodies: Vec<Body>,
    events: Vec<u32>,
    fired_count: usize,
    statuses: Vec<Status>,
}

impl Scheduler {
    fn new(process: TestProcess) -> Self {
        Self {
            process,
            is_paused: false,
            version: 5,
            outbox: VecDeque::new(),
            sent_bodies: Vec::new(),
            events: Vec::new(),
            fired_count: 0,
            statuses: Vec::new(),
        }
    }

    fn with_version_4(process: TestProcess) -> Self {
        Self { version: 4, ..Self::new(process) }
    }

    /// Checks the golden log `name`, whose entries are those of this log without the flag `VERSION_5`.
    fn check_version_4_log(&self, name: &str, restored_slot: u64) {
        let mut process = create_process(0, self.process.spawn.controller);
        for entry in &self.process.entries {
            let (previous, flags) = (process.process.log_hash(), remove_version_5(entry.flags));
            process.apply_entry(HashedEntry::new(Entry {
                previous,
                flags,
                ..entry.clone().into_entry()
            }));
        }
        process.check_golden_log_v2(name, restored_slot);
    }

    /// Spawns a guest that emits and outputs the timestamp of each later call.
    fn with_clock_guest() -> Self {
        let module = wat::parse_str(
            r#"(module
              (import "veract" "read_context" (func $read_context (param i32)))
              (import "veract" "emit_event" (func $emit_event (param i32 i32 i32 i32)))
              (import "veract" "write_output" (func $write_output (param i32 i32)))
              (import "veract" "write_state" (func $write_state (param i32 i32)))
              (import "veract" "read_state_size" (func $read_state_size (param i32)))
              (memory (export "memory") 1)
              (data (i32.const 100) "t")
              (func (export "veract_handle") (param i32 i32)
                (br_if 0 (i32.eqz (local.get 0)))
                (call $read_context (i32.const 0))
                (call $emit_event (i32.const 100) (i32.const 1) (i32.const 8) (i32.const 4))
                (call $write_output (i32.const 8) (i32.const 4))
                (if (i32.eq (local.get 0) (i32.const 4)) (then (call $write_state (i32.const 0) (i32.const 0))))
                (if (i32.eq (local.get 0) (i32.const 5)) (then (call $read_state_size (i32.const 0))))))"#,
        );
        let mut process = create_process(0, Some(Controller::Key(OWNER)));
        process.spawn.module = SHARED_VM.load_module(&module.unwrap()).unwrap();
        process.send_spawn(&[]);
        Self::new(process)
    }

    fn schedule_message(&mut self, message: Message) {
        let entry = self.process.build_entry(message).into_entry();
        let flags = build_version_5_flags(&entry.message, false, self.is_paused);
        let flags = match self.version {
            4 => remove_version_5(flags),
            5 => flags,
            _ => EntryFlags::new(PARAMETERS.shard_count, false, self.is_paused),
        };
        let applied = self.process.apply_entry(HashedEntry::new(Entry { flags, ..entry }));
        self.fired_count += applied.result.timers.len();
        self.statuses.push(applied.result.outcome.status);
        let events = applied.result.events.iter();
        self.events
            .extend(events.map(|event| u32::from_le_bytes(event.data[..].try_into().unwrap())));
        for (_, delivery) in applied.deliveries {
            match delivery.target == delivery.source {
                true => self.outbox.push_back(Message::Delivery(delivery)),
                false => self.sent_bodies.push(delivery.body),
            }
        }
    }

    fn send_from_key(&mut self, script: Script) {
        self.schedule_message(self.process.build_message(Body::from_payload(script.encode())));
    }

    fn send_from_process(&mut self, source: ProcessId, script: Script) {
        self.schedule_message(
            self.process.build_delivery(source, Body::from_payload(script.encode())),
        );
    }

    fn send_action(&mut self, action: Action) {
        self.schedule_message(self.process.build_message(Body::new(action, "")));
    }

    fn send_upgrade(&mut self) {
        self.schedule_message(
            self.process.build_upgrade(Script::default().add_call(WriteState, &[0, 1])),
        );
    }

    fn deliver_body(&mut self, source: ProcessId, body: Body) {
        self.schedule_message(self.process.build_delivery(source, body));
    }

    fn deliver_upgrade(&mut self, source: ProcessId) {
        let upgrade = self.process.build_upgrade(Script::default().add_call(WriteState, &[0, 1]));
        self.deliver_body(source, upgrade.body().unwrap().clone());
    }

    fn count_upgrades(&self) -> usize {
        self.process.process.upgrades().len()
    }

    fn deliver_copy(&mut self) {
        let copy = self.outbox.pop_front().unwrap();
        self.schedule_message(copy);
    }

    /// Returns the number of copies and fillers that it took.
    fn deliver_until_event(&mut self, event: u32) -> usize {
        let has_event = |_: &usize| {
            self.deliver_copy();
            self.events.contains(&event)
        };
        (1..1_000).find(has_event).unwrap()
    }

    fn find_due_wakeup(&self) -> Option<Message> {
        let wakeup = self.process.process.timer()?;
        (wakeup.wake_time + u64::from(self.version == 6) <= self.process.timestamp)
            .then_some(Message::Timer(wakeup))
    }

    /// Ends a pause, runs every copy and due timer, and returns all events.
    fn run_until_idle(&mut self) -> &[u32] {
        self.is_paused = false;
        while let Some(message) = self.outbox.pop_front().or_else(|| self.find_due_wakeup()) {
            self.schedule_message(message);
        }
        assert_eq!(self.process.process.describe_code().deferred_count, 0);
        &self.events
    }
}

fn build_event(number: u32) -> Script {
    Script::with_data([&number.to_le_bytes()[..], b"t"].concat())
        .add_call(EmitEvent, &[Script::DATA + 4, 1, Script::DATA, 4])
}

/// Returns a paused process with a timer that emits 100, and a deferred message on each side of its wake time.
fn pause_across_timer() -> Scheduler {
    let mut scheduler = Scheduler::new(spawn_controlled());
    scheduler.send_from_key(build_event(100).defer_until(2_000, SCRATCH));
    scheduler.is_paused = true;
    scheduler.send_from_process(PEER, build_event(1));
    scheduler.process.timestamp = 3_000;
    scheduler.send_from_process(ProcessId([0; 24]), build_event(2));
    scheduler
}

#[test]
fn messages_of_a_key_keep_their_order_after_a_pause() {
    let mut scheduler = pause_across_timer();
    scheduler.is_paused = false;
    scheduler.send_from_key(build_event(3));
    scheduler.deliver_copy();
    scheduler.deliver_copy();
    scheduler.send_from_key(build_event(4));
    assert_eq!(scheduler.run_until_idle(), [1, 100, 2, 3, 4]);
    scheduler.check_version_4_log("arrival-order", 5);
}

#[test]
fn timer_does_not_overtake_a_copy_that_is_deferred_again() {
    let mut scheduler = pause_across_timer();
    scheduler.deliver_copy();
    assert_eq!(scheduler.run_until_idle(), [1, 100, 2]);
    scheduler.check_version_4_log("second-pause", 5);
}

#[test]
fn message_waits_for_more_timers_than_a_slot_fires() {
    let mut scheduler = Scheduler::new(spawn_controlled());
    for _ in 0..2 {
        scheduler
            .send_from_key(Script::default().defer_until(1_500, SCRATCH).repeat_call(1_100, 0));
    }
    scheduler.send_from_key(build_event(100).defer_until(2_000, SCRATCH));
    scheduler.process.timestamp = 3_000;
    scheduler.send_from_key(build_event(1));
    assert_eq!(scheduler.run_until_idle(), [100, 1]);
    scheduler.check_version_4_log("timer-backlog", 6);
}

#[test]
fn timer_that_a_timer_sets_fires_by_its_wake_time() {
    let mut scheduler = Scheduler::new(spawn_controlled());
    scheduler
        .send_from_key(build_event(100).defer_until(1_800, SCRATCH).defer_until(1_500, SCRATCH));
    scheduler.send_from_key(build_event(101).defer_until(2_000, SCRATCH));
    scheduler.process.timestamp = 3_000;
    scheduler.send_from_key(build_event(1));
    assert_eq!(scheduler.run_until_idle(), [100, 101, 1]);
    scheduler.check_version_4_log("timer-chain", 3);
}

#[test]
fn deferred_message_sees_the_time_of_its_arrival() {
    let mut scheduler = Scheduler::with_clock_guest();
    (scheduler.is_paused, scheduler.process.timestamp) = (true, 2_000);
    scheduler.send_from_process(PEER, Script::default());
    (scheduler.is_paused, scheduler.process.timestamp) = (false, 3_000);
    scheduler.send_from_key(Script::default());
    assert_eq!(scheduler.run_until_idle(), [2_000, 3_000]);
}

#[test]
fn time_does_not_decrease_after_a_migration_or_query_in_a_pause() {
    let mut scheduler = Scheduler::with_clock_guest();
    (scheduler.is_paused, scheduler.process.timestamp) = (true, 2_000);
    scheduler.send_from_process(PEER, Script::default());
    scheduler.process.timestamp = 3_000;
    scheduler.send_action(Action::Upgrade(scheduler.process.spawn.module));
    assert_eq!(scheduler.process.run_query(&[]).output[..], 2_000_u32.to_le_bytes());
    assert_eq!(scheduler.run_until_idle(), [2_000, 2_000]);
}

#[test]
fn timer_that_sets_a_past_time_for_ever_lets_messages_run() {
    let mut scheduler = Scheduler::with_version_4(spawn_controlled());
    // It starts a timer for time 1 with its own 36 bytes.
    let endless = Script::default().add_call(StartTimer, &[0, 1_024, 36, SCRATCH, 1]);
    scheduler.send_from_key(endless.defer_until(2_000, SCRATCH).repeat_call(1_100, 0));
    scheduler.process.timestamp = 3_000;
    scheduler.send_from_key(build_event(1));
    // Each loop fires four times, which takes five slots. The fifth is a filler, as is the sixth.
    assert_eq!(scheduler.deliver_until_event(1), 6);
    assert_eq!(scheduler.fired_count, 4 * 1_100);
    assert_eq!(scheduler.events, [1]);
    assert_eq!(scheduler.process.process.timer().unwrap().wake_time, 3_001);
    scheduler.check_version_4_log("timer-loop", 1);
}

#[test]
fn operations_of_a_key_keep_their_order_in_a_pause() {
    let mut scheduler = pause_across_timer();
    scheduler.send_from_key(build_event(3));
    scheduler.send_upgrade();
    assert_eq!(scheduler.process.process.upgrades().len(), 1);
    scheduler.send_action(Action::SetController(Some(Controller::Key(OWNER))));
    scheduler.send_upgrade();
    scheduler.send_from_key(build_event(4));
    scheduler.send_action(Action::Retire);
    scheduler.send_from_process(PEER, build_event(5));
    assert_eq!(scheduler.process.process.describe_code().deferred_count, 8);
    assert_eq!(scheduler.run_until_idle(), [1, 100, 2, 3, 4]);
    let state = &scheduler.process.process;
    assert_eq!((state.is_retired(), state.upgrades().len()), (true, 2));
    scheduler.check_version_4_log("ordered-control", 8);
}

#[test]
fn messages_that_an_older_log_deferred_run_first() {
    let mut scheduler = Scheduler::new(spawn_controlled());
    scheduler.process.run_calls(&build_event(100).defer_until(2_000, SCRATCH));
    let message =
        scheduler.process.build_delivery(PEER, Body::from_payload(build_event(1).encode()));
    let entry = scheduler.process.build_entry(message).into_entry();
    let mut applied = scheduler
        .process
        .apply_entry(HashedEntry::new(Entry { flags: EntryFlags::PAUSED, ..entry }));
    scheduler.outbox.push_back(Message::Delivery(applied.deliveries.remove(0).1));
    (scheduler.is_paused, scheduler.process.timestamp) = (true, 3_000);
    scheduler.send_from_key(build_event(2));
    scheduler.deliver_copy();
    assert_eq!(scheduler.run_until_idle(), [1, 100, 2]);
    scheduler.check_version_4_log("mixed-queues", 4);
}

#[test]
fn pauses_do_not_change_the_order_of_messages_and_timers() {
    for (seed, version) in (0..20).flat_map(|seed| [(seed, 5), (seed, 6)]) {
        let [expected, actual] = [false, true].map(|has_pauses| {
            let (mut random, mut scheduler) = (
                StdRng::seed_from_u64(seed),
                Scheduler { version, ..Scheduler::new(spawn_controlled()) },
            );
            for time in (2_000..32_000).step_by(100) {
                scheduler.process.timestamp = time.into();
                scheduler.is_paused ^= random.random_bool(0.1) && has_pauses;
                let mut script = build_event(time);
                if random.random_bool(0.3) {
                    let timer_count = if random.random_bool(0.03) { 1_100 } else { 1 };
                    script = script
                        .defer_until(time + random.random_range(0..2_000), SCRATCH)
                        .repeat_call(timer_count, 0);
                }
                match random.random_range(0..3) {
                    0 => scheduler.send_from_key(script),
                    index => scheduler.send_from_process(ProcessId([index; 24]), script),
                }
                for _ in 0..scheduler.outbox.len().min(random.random_range(0..8)) {
                    scheduler.deliver_copy();
                }
                if let (true, Some(wakeup)) = (random.random(), scheduler.find_due_wakeup()) {
                    scheduler.schedule_message(wakeup);
                }
            }
            scheduler.process.timestamp = 40_000;
            scheduler.run_until_idle().to_vec()
        });
        assert!(expected.len() >= 300 && actual == expected, "seed {seed}, version {version}");
    }
}

#[test]
fn slots_grow_linearly_with_messages_that_each_start_several_batches_of_timers() {
    // Its events end a slot.
    let timer = build_event(u32::MAX).repeat_call(1_024, 0);
    let cases =
        [(100_u32, 2), (100, 5), (3, 2)].into_iter().flat_map(|case| [(case, 5), (case, 6)]);
    for ((message_count, batch_count), version) in cases {
        let (mut scheduler, mut expected) =
            (Scheduler { version, ..Scheduler::new(spawn_controlled()) }, Vec::new());
        for number in 0..message_count {
            // Only a slot that knows the next message's arrival may fire these timers.
            scheduler.process.timestamp = (2_000 + 10 * number).into();
            let data = [&number.to_le_bytes()[..], b"t", &timer.encode()].concat();
            let length = data.len() as u32 - 5;
            let script = Script::with_data(data)
                .add_call(EmitEvent, &[Script::DATA + 4, 1, Script::DATA, 4])
                .add_call(StartTimer, &[0, Script::DATA + 5, length, SCRATCH, 2_005 + 10 * number])
                .repeat_call(batch_count, 0);
            scheduler.send_from_key(script);
            expected.push(number);
            expected.extend(vec![u32::MAX; 1_024 * batch_count as usize]);
        }
        scheduler.process.timestamp = 9_000;
        assert!(scheduler.run_until_idle() == expected);
        let slot_count = scheduler.process.process.slot();
        assert!(slot_count <= (4 * message_count * batch_count).into(), "{slot_count} slots");
        match (message_count, version) {
            (3, 5) => scheduler.check_version_4_log("fillers", 1),
            (3, _) => scheduler.process.check_golden_log_v2("v6-fillers", 1),
            _ => {}
        }
    }
}

#[test]
fn copies_of_a_message_grow_logarithmically_with_a_backlog_of_timers() {
    let mut scheduler = Scheduler::new(spawn_controlled());
    for _ in 0..60 {
        scheduler
            .send_from_key(Script::default().defer_until(1_500, SCRATCH).repeat_call(1_024, 0));
    }
    scheduler.process.timestamp = 3_000;
    scheduler.send_from_key(build_event(1));
    assert_eq!(scheduler.run_until_idle(), [1]);
    let bodies = scheduler.process.entries.iter().filter_map(|entry| entry.message.body());
    let copies = bodies.filter(|body| body.deferral().is_some() && !body.payload.is_empty());
    assert_eq!(copies.count(), 7);
}

#[test]
fn timeout_of_a_deferred_request_counts_from_the_slot_that_sends_it() {
    let mut scheduler = Scheduler::new(spawn_controlled());
    let timeout = build_event(100).encode();
    let build_request = |id_address, is_failure_only| {
        let length = timeout.len() as u32;
        Script::with_data([&PEER.0[..], &timeout].concat())
            .add_call(Send, &[Script::DATA, 0, 0])
            .add_call(StartTimer, &[0, Script::DATA + 24, length, id_address, 2_500])
            .add_call(RequestReply, &[is_failure_only, 0, 0])
    };
    // It emits 1 if the timer was pending, and otherwise 0.
    let build_cancellation = |id_address| {
        Script::with_data(*b"t")
            .add_call(CancelTimer, &[id_address, SCRATCH + 64])
            .add_call(EmitEvent, &[Script::DATA, 1, SCRATCH + 64, 4])
    };
    (scheduler.is_paused, scheduler.process.timestamp) = (true, 2_000);
    scheduler.send_from_key(build_request(SCRATCH, 0));
    scheduler.send_from_key(build_request(SCRATCH + 16, 0));
    scheduler.send_from_key(
        build_request(SCRATCH + 32, 0).add_call(CancelTimer, &[SCRATCH + 32, SCRATCH + 64]),
    );
    // A request for a failure reply has no timeout, so its timer is a deadline.
    scheduler.send_from_key(build_request(SCRATCH + 32, 1));
    scheduler.process.timestamp = 9_000;
    assert_eq!(scheduler.run_until_idle(), [100]);
    assert_eq!(scheduler.process.process.timer().unwrap().wake_time, 9_500);
    scheduler.send_from_key(build_cancellation(SCRATCH + 16));
    scheduler.send_from_key(build_cancellation(SCRATCH + 16));
    scheduler.process.timestamp = 10_000;
    scheduler.send_from_key(build_cancellation(SCRATCH));
    assert_eq!(scheduler.run_until_idle(), [100, 1, 0, 100, 0]);
    assert_eq!(scheduler.process.process.timer(), None);
    scheduler.check_version_4_log("postponed-timeout", 8);
}

/// Returns a script that starts a timer for 2,001 which emits 2, and then one for 2,000 which emits 1.
fn build_past_timers() -> Script {
    let [first, second] = [1, 2].map(|number| build_event(number).encode());
    let length = first.len() as u32;
    Script::with_data([first, second].concat())
        .add_call(StartTimer, &[0, Script::DATA + length, length, SCRATCH, 2_001])
        .add_call(StartTimer, &[0, Script::DATA, length, SCRATCH, 2_000])
}

#[test]
fn timers_that_a_timer_sets_for_past_times_fire_by_those_times() {
    let mut scheduler = Scheduler::new(spawn_controlled());
    let parent = build_past_timers();
    scheduler.send_from_key(parent.defer_until(2_000, SCRATCH).repeat_call(2, 0));
    scheduler.process.timestamp = 3_000;
    assert_eq!(scheduler.run_until_idle(), [1, 1, 2, 2]);
    scheduler.check_version_4_log("past-wake-times", 2);
}

#[test]
fn timer_loop_whose_every_call_ends_a_slot_lets_messages_run() {
    let mut scheduler = Scheduler::with_version_4(spawn_controlled());
    let script = build_event(100).repeat_call(1_024, 0);
    let length = script.encode().len() as u32;
    let endless = script.add_call(StartTimer, &[0, 1_024, length, SCRATCH, 1]);
    scheduler.send_from_key(endless.defer_until(2_000, SCRATCH));
    scheduler.process.timestamp = 3_000;
    scheduler.send_from_key(build_event(1));
    while !scheduler.events.contains(&1) {
        scheduler.deliver_copy();
        assert!(scheduler.process.process.slot() < 40);
    }
    scheduler.check_version_4_log("stalled-queue", 10);
}

#[test]
fn dry_run_fires_no_timer_while_messages_are_deferred() {
    let scheduler = pause_across_timer();
    let dry_run = SHARED_VM.dry_run(&scheduler.process.process, OWNER, &[]).unwrap();
    assert_eq!((dry_run.outcome.status, dry_run.timers.len()), (Status::Deferred, 0));
}

#[test]
fn time_does_not_decrease_for_a_message_that_an_older_log_deferred() {
    let mut scheduler = Scheduler::with_clock_guest();
    let message = scheduler.process.build_delivery(PEER, Body::from_payload(""));
    let entry = scheduler.process.build_entry(message).into_entry();
    let mut applied = scheduler
        .process
        .apply_entry(HashedEntry::new(Entry { flags: EntryFlags::PAUSED, ..entry }));
    scheduler.outbox.push_back(Message::Delivery(applied.deliveries.remove(0).1));
    (scheduler.is_paused, scheduler.process.timestamp) = (true, 3_000);
    scheduler.send_action(Action::Upgrade(scheduler.process.spawn.module));
    scheduler.process.timestamp = 4_000;
    assert_eq!(scheduler.run_until_idle(), [3_000, 4_000]);
}

#[test]
fn deferred_request_gets_one_reply_after_the_upgrade() {
    let mut scheduler = pause_across_timer();
    let mut request = Body::from_payload(build_event(3).encode());
    request.set_reply_request(ReplyRequest { is_failure_only: false, attachment: "a".into() });
    scheduler.deliver_body(PEER, request);
    let wakeup = scheduler.find_due_wakeup().unwrap();
    scheduler.schedule_message(wakeup.clone());
    assert_ne!(scheduler.find_due_wakeup().unwrap(), wakeup);
    scheduler.send_upgrade();
    assert_eq!(scheduler.count_upgrades(), 1);
    assert!(scheduler.events.is_empty() && scheduler.sent_bodies.is_empty());
    assert_eq!(scheduler.run_until_idle(), [1, 100, 2, 3]);
    let reply = Action::Reply { status: Status::Success, attachment: "a".into() };
    assert_eq!(scheduler.sent_bodies, [Body::new(reply, "")]);
}

#[test]
fn retirement_in_a_pause_fails_a_deferred_request() {
    let mut scheduler = pause_across_timer();
    let mut request = Body::from_payload("");
    request.set_reply_request(ReplyRequest { is_failure_only: true, attachment: "a".into() });
    scheduler.deliver_body(PEER, request);
    scheduler.send_action(Action::Retire);
    assert!(scheduler.run_until_idle().is_empty());
    let reply = Action::Reply { status: Status::Retired, attachment: "a".into() };
    assert_eq!(scheduler.sent_bodies, [Body::new(reply, "")]);
}

#[test]
fn control_action_in_a_pause_waits_only_behind_the_messages_of_its_sender() {
    let mut scheduler = pause_across_timer();
    // It has the last byte of `PEER`.
    let successor = ProcessId([PEER.0[23]; 24]);
    let build_transfer = |target| Action::SetController(Some(Controller::Process(target)));
    scheduler.send_action(build_transfer(successor));
    scheduler.deliver_upgrade(successor);
    assert_eq!(scheduler.count_upgrades(), 1);
    scheduler.deliver_body(successor, Body::new(build_transfer(PEER), ""));
    // The first message preceded its sender's control of the process.
    scheduler.deliver_upgrade(PEER);
    scheduler.send_from_process(PEER, build_event(3));
    scheduler.deliver_body(PEER, Body::new(Action::Retire, ""));
    assert_eq!(scheduler.count_upgrades(), 1);
    assert_eq!(scheduler.run_until_idle(), [1, 100, 2, 3]);
    assert_eq!((scheduler.process.process.is_retired(), scheduler.count_upgrades()), (true, 2));
    scheduler.check_version_4_log("new-controller", 4);
}

#[test]
fn new_controller_keeps_its_order_behind_more_senders_than_the_queue_lists() {
    let mut scheduler = pause_across_timer();
    for index in 0..1_024_u16 {
        let mut source = ProcessId([0; 24]);
        source.0[22..].copy_from_slice(&index.to_le_bytes());
        scheduler.send_from_process(source, Script::default());
    }
    scheduler.send_action(Action::SetController(Some(Controller::Process(PEER))));
    scheduler.deliver_body(PEER, Body::new(Action::Retire, ""));
    assert_eq!(scheduler.run_until_idle(), [1, 100, 2]);
    assert!(scheduler.process.process.is_retired());
}
