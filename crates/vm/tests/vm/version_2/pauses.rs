//! Entries of a paused process without the flag `ARRIVAL_ORDER`, and the limits of an upgrade.

use rand::prelude::*;
use veract_protocol::testing::build_version_5_flags;
use veract_protocol::{
    Action, Body, CascadeId, Controller, Delivery, Entry, EntryFlags, HashedEntry, Message,
    ProcessId, ReplyRequest, Status, decode, encode,
};
use veract_vm::{Applied, HostError};

use super::script::{EXPORT_ONLY, MIGRATE_ONLY, Operation::*, SCRATCH, Script};
use super::{PEER, assert_outcome, load_module, spawn_controlled};
use crate::harness::{SHARED_VM, TestProcess};

impl TestProcess {
    /// Applies `message` with the flags that a scheduler sets, except `VERSION_5`, `CHECKED_INTERFACE` and
    /// `ARRIVAL_ORDER`, which are newer than the golden logs.
    fn schedule_message(&mut self, message: impl Into<Message>, is_paused: bool) -> Applied {
        let entry = self.build_entry(message.into()).into_entry();
        let flags =
            super::remove_version_5(build_version_5_flags(&entry.message, false, is_paused));
        let newer_bits = encode(&[EntryFlags::CHECKED_INTERFACE, EntryFlags::ARRIVAL_ORDER]);
        let flags = decode(&[encode(&flags)[0] & !(newer_bits[0] | newer_bits[1])]).unwrap();
        self.apply_entry(HashedEntry::new(Entry { flags, ..entry }))
    }

    pub(super) fn build_delivery(&self, source: ProcessId, body: Body) -> Message {
        let (target, sequence, cascade) =
            (self.process.id(), self.process.slot(), CascadeId([1; 16]));
        Message::Delivery(Delivery {
            source,
            source_slot: 1,
            outbox_index: 0,
            target,
            sequence,
            cascade,
            body,
        })
    }

    pub(super) fn build_upgrade(&self, export: Script) -> Message {
        let script = export
            .restrict_kinds(EXPORT_ONLY)
            .add_call(ReadStateSize, &[SCRATCH])
            .restrict_kinds(MIGRATE_ONLY);
        self.build_message(Body::new(Action::Upgrade(load_module(1)), script.encode()))
    }
}

fn build_echo(number: u32) -> Body {
    let script = Script::with_data(number.to_le_bytes()).add_call(Output, &[Script::DATA, 4]);
    Body::from_payload(script.encode())
}

/// Returns the copy of a message that `applied` deferred.
#[track_caller]
fn take_copy(mut applied: Applied) -> Message {
    assert_outcome(&applied.result.outcome, Status::Deferred, "");
    assert_eq!((applied.total_fuel, applied.deliveries.len()), (0, 1));
    let (_, copy) = applied.deliveries.remove(0);
    assert_eq!((copy.target, copy.cascade), (copy.source, applied.result.cascade));
    Message::Delivery(copy)
}

#[test]
fn paused_slots_run_no_code_until_after_the_upgrade() {
    let mut process = spawn_controlled();
    process.run_calls(&Script::default().add_call(Output, &[0, 0]).defer_until(1_002, SCRATCH));
    let mut request = build_echo(1);
    request.set_reply_request(ReplyRequest { is_failure_only: false, attachment: "a".into() });
    let first = take_copy(process.schedule_message(process.build_delivery(PEER, request), true));
    let from_client =
        take_copy(process.schedule_message(process.build_message(build_echo(2)), true));
    let wakeup = process.process.timer().unwrap();
    assert!(process.schedule_message(Message::Timer(wakeup), true).result.timers.is_empty());
    assert!(process.process.timer().unwrap().source_slot > wakeup.source_slot);
    let upgrade = process.build_upgrade(Script::default().add_call(WriteState, &[0, 1]));
    let upgrade = process.schedule_message(upgrade, true).result;
    assert_eq!((upgrade.outcome.status, upgrade.timers.len()), (Status::Success, 0));
    assert_eq!(process.process.describe_code().deferred_count, 2);

    // After the pause, the peer's message waits behind its first.
    let second =
        take_copy(process.schedule_message(process.build_delivery(PEER, build_echo(4)), false));
    let applied = process.schedule_message(first, false);
    assert_outcome(&applied.result.outcome, Status::Success, 1_u32.to_le_bytes());
    assert_eq!(applied.result.timers.len(), 1);
    let (_, reply) = &applied.deliveries[0];
    let expected = Action::Reply { status: Status::Success, attachment: "a".into() };
    assert_eq!((reply.target, reply.body.action()), (PEER, &expected));
    let outcome = process.schedule_message(from_client, false).result.outcome;
    assert_outcome(&outcome, Status::Success, 2_u32.to_le_bytes());

    // A client's message does not wait.
    let outcome =
        process.schedule_message(process.build_message(build_echo(3)), false).result.outcome;
    assert_outcome(&outcome, Status::Success, 3_u32.to_le_bytes());

    // A second pause defers the copy again, and a retirement makes it fail.
    let second = take_copy(process.schedule_message(second, true));
    process.schedule_message(process.build_message(Body::new(Action::Retire, "")), true);
    assert_outcome(&process.schedule_message(second, false).result.outcome, Status::Retired, "");
    process.check_golden_log_v2("pause", 6);
}

#[test]
fn each_sender_is_handled_once_and_in_order_through_any_pauses() {
    for seed in 0..20 {
        let (mut random, mut process) = (StdRng::seed_from_u64(seed), spawn_controlled());
        // Two of the senders share a queue.
        let senders = [PEER, ProcessId([PEER.0[23]; 24]), ProcessId([0; 24])];
        let (mut copies, mut handled) = (std::collections::VecDeque::new(), Vec::new());
        let (mut sent_count, mut is_paused) = (0, false);
        while sent_count < 300 || !copies.is_empty() {
            is_paused = sent_count < 300 && is_paused ^ random.random_bool(0.05);
            let message = match copies.pop_front_if(|_| sent_count == 300 || random.random()) {
                Some(copy) => copy,
                None => {
                    sent_count += 1;
                    process.build_delivery(senders[sent_count as usize % 3], build_echo(sent_count))
                }
            };
            let applied = process.schedule_message(message, is_paused);
            match applied.result.outcome.output[..].try_into() {
                Ok(number) if !is_paused => handled.push(u32::from_le_bytes(number)),
                _ => copies.push_back(take_copy(applied)),
            }
        }
        for sender in 0..3 {
            let is_of_sender = |number: &u32| number % 3 == sender;
            assert!(
                handled.iter().copied().filter(is_of_sender).eq((1..=300).filter(is_of_sender))
            );
        }
        assert_eq!(process.process.describe_code().deferred_count, 0);
    }
}

#[test]
fn control_action_waits_only_behind_the_messages_of_its_sender() {
    let mut process = super::create_process(0, Some(Controller::Process(PEER)));
    process.send_spawn(&[]);
    // It shares the queue of `PEER`.
    let successor = ProcessId([PEER.0[23]; 24]);
    let build_transfer =
        |target| Body::new(Action::SetController(Some(Controller::Process(target))), "");
    let upgrade = process.build_upgrade(Script::default().add_call(WriteState, &[0, 1]));
    let upgrade = upgrade.body().unwrap();
    let deliver_body = |process: &mut TestProcess, source, body, is_paused| {
        process.schedule_message(process.build_delivery(source, body), is_paused)
    };
    let mut copies = vec![take_copy(deliver_body(&mut process, successor, build_echo(1), true))];
    for body in [upgrade.clone(), build_transfer(successor)] {
        let outcome = deliver_body(&mut process, PEER, body, true).result.outcome;
        assert_outcome(&outcome, Status::Success, "");
    }
    // The first message preceded its sender's control of the process.
    copies.push(take_copy(deliver_body(&mut process, successor, build_transfer(PEER), true)));
    copies.push(take_copy(deliver_body(&mut process, PEER, upgrade.clone(), true)));
    for copy in copies {
        assert_eq!(process.schedule_message(copy, false).result.outcome.status, Status::Success);
    }
    assert_eq!(process.process.upgrades().len(), 2);

    let copies = [
        (build_echo(2), true),
        (upgrade.clone(), true),
        (build_echo(3), false),
        (Body::new(Action::Retire, ""), false),
    ]
    .map(|(body, is_paused)| take_copy(deliver_body(&mut process, PEER, body, is_paused)));
    for (copy, output) in copies.into_iter().zip([&[2, 0, 0, 0][..], &[], &[3, 0, 0, 0], &[]]) {
        let outcome = process.schedule_message(copy, false).result.outcome;
        assert_outcome(&outcome, Status::Success, output);
    }
    assert_eq!((process.process.is_retired(), process.process.upgrades().len()), (true, 3));
    process.check_golden_log_v2("deferred-control", 6);
}

#[test]
fn timer_fires_between_the_messages_that_arrived_before_and_after_its_wake_time() {
    let mut process = spawn_controlled();
    process.run_calls(&Script::default().add_call(Output, &[0, 0]).defer_until(2_000, SCRATCH));
    let defer_echo = |process: &mut TestProcess, is_paused| {
        take_copy(process.schedule_message(process.build_delivery(PEER, build_echo(1)), is_paused))
    };
    let early_copies = [defer_echo(&mut process, true), defer_echo(&mut process, true)];
    process.timestamp = 3_000;

    // After the pause, the wake-up and a late client message both wait.
    let wakeup = process.process.timer().unwrap();
    assert!(process.schedule_message(Message::Timer(wakeup), false).result.timers.is_empty());
    assert!(process.process.timer().unwrap().source_slot > wakeup.source_slot);
    let late_copy =
        take_copy(process.schedule_message(process.build_message(build_echo(2)), false));
    // The peer's queue never empties, and that does not postpone the timer.
    for (copy, timer_count) in early_copies.into_iter().chain([late_copy]).zip([0, 0, 1]) {
        defer_echo(&mut process, false);
        let result = process.schedule_message(copy, false).result;
        assert_eq!((result.outcome.status, result.timers.len()), (Status::Success, timer_count));
    }
    process.check_golden_log_v2("deferred-timer", 6);
}

#[test]
fn guest_cannot_forge_a_deferral() {
    let mut body = Body::new(Action::Retire, "");
    body.set_deferral(veract_protocol::Deferral {
        sender: Controller::Process(PEER),
        sequence: 0,
        timestamp: 0,
    });
    let body = veract_protocol::encode(&body);
    let script = Script::with_data([&PEER.0[..], &body].concat())
        .add_call(Control, &[Script::DATA, Script::DATA + 24, body.len() as u32]);
    let outcome = spawn_controlled().run_calls(&script).outcome;
    assert_outcome(&outcome, Status::LimitExceeded, "invalid control message");
}

#[test]
fn flagged_upgrade_may_export_more_than_the_memory_limit() {
    let mut process = spawn_controlled();
    let build_export = |page_count| {
        Script::default().add_call(WriteState, &[0, 65_536]).repeat_call(page_count, 0)
    };
    let too_large = "export: exported state too large";
    let unflagged = process.apply_message(process.build_upgrade(build_export(5))).result;
    assert_outcome(&unflagged.outcome, Status::LimitExceeded, too_large);
    for (page_count, status, text) in
        [(65, Status::LimitExceeded, too_large), (64, Status::Success, "")]
    {
        let applied =
            process.schedule_message(process.build_upgrade(build_export(page_count)), false);
        assert_outcome(&applied.result.outcome, status, text);
    }
    process.check_golden_log_v2("scaled-limits", 1);
}

#[test]
fn flagged_upgrade_has_fuel_in_proportion_to_the_memory() {
    // Unused locals cost fuel and no time. Each call spends about 2.05 × 10^10.
    let module = wat::parse_str(
        r#"(module
          (import "veract" "write_state" (func $write (param i32 i32)))
          (import "veract" "read_state_size" (func $read (param i32)))
          (memory (export "memory") 16)
          (func $spend (local $round i32)
            (loop (call $frame)
              (br_if 0 (i32.ne (local.tee $round (i32.add (local.get $round) (i32.const 1))) (i32.const 2270000)))))
          (func $frame (local LOCALS))
          (func (export "veract_handle") (param i32 i32)
            (if (i32.eq (local.get 0) (i32.const 4)) (then (call $spend) (call $write (i32.const 0) (i32.const 0))))
            (if (i32.eq (local.get 0) (i32.const 5)) (then (call $spend) (call $read (i32.const 0))))))"#
            .replace("LOCALS", &"i32 ".repeat(9_000)),
    );
    let module = SHARED_VM.load_module(&module.unwrap()).unwrap();
    let mut process = super::create_process(0, Some(Controller::Key(crate::harness::OWNER)));
    (process.spawn.module, process.spawn.limits.memory_pages) = (module, 16);
    process.send_spawn(&[]);
    let upgrade = process.build_message(Body::new(Action::Upgrade(module), ""));
    assert_outcome(
        &process.apply_message(upgrade.clone()).result.outcome,
        Status::OutOfFuel,
        "export: ",
    );
    let outcome = process.schedule_message(upgrade, false).result.outcome;
    assert_eq!((outcome.status, outcome.fuel_used > 40_000_000_000), (Status::Success, true));
}

#[test]
fn exported_state_counts_against_the_node_local_growth_limit() {
    let mut process = spawn_controlled();
    let export = Script::default().add_call(WriteState, &[0, 65_536]).repeat_call(64, 0);
    let entry = process.build_entry(process.build_upgrade(export)).into_entry();
    let entry = HashedEntry::new(Entry { flags: EntryFlags::SCALED_LIMITS, ..entry });
    let mut fork = process.process.fork();
    let result = SHARED_VM.apply_with_limits(&mut fork, &entry, u64::MAX, (4 << 20) - 1);
    assert_eq!(result.map(drop), Err(HostError::GrowthExceeded));
    let (applied, _) = SHARED_VM.apply_with_limits(&mut fork, &entry, u64::MAX, 4 << 20).unwrap();
    assert_outcome(&applied.result.outcome, Status::Success, "");
    assert_eq!(applied, process.apply_entry(entry));
}
