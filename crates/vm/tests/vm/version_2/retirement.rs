//! A process that retires itself.

use veract_protocol::testing::build_version_5_flags;
use veract_protocol::{
    Action, Body, Controller, Creator, Entry, EntryFlags, HashedEntry, Message, ShardId, Spawn,
    Status,
};
use veract_vm::{Applied, Process};

use super::{PEER, assert_outcome, create_process};
use crate::harness::{NETWORK_ID, OWNER, PARAMETERS, SHARED_VM, TestProcess};

const REFUSAL: &str = "no retirement in this call";
const WAKE_TIME: u64 = 2_000;

/// The payload `t` starts two timers with the payload `r`. Any other retires the process, and then
/// writes an output and sends a message. `a` then aborts.
const MODULE_TEXT: &str = r#"(module
  (import "veract" "read_payload" (func $read_payload (param i32)))
  (import "veract" "start_timer" (func $start_timer (param i64 i32 i32 i32)))
  (import "veract" "write_output" (func $write_output (param i32 i32)))
  (import "veract" "send" (func $send (param i32 i32 i32)))
  (import "veract" "abort" (func $abort (param i32 i32)))
  (import "veract" "retire" (func $retire))
  (memory (export "memory") 1)
  (func (export "veract_lossless"))
  (data (i32.const 100) "rbye")
  (func (export "veract_handle") (param $kind i32) (param $length i32)
    (if (i32.eqz (local.get $length)) (then (return)))
    (call $read_payload (i32.const 0))
    (if (i32.eq (i32.load8_u (i32.const 0)) (i32.const 116)) (then
      (call $start_timer (i64.const 2000) (i32.const 100) (i32.const 1) (i32.const 16))
      (call $start_timer (i64.const 2000) (i32.const 100) (i32.const 1) (i32.const 16))
      (return)))
    (call $retire)
    (call $write_output (i32.const 101) (i32.const 3))
    (call $send (i32.const 200) (i32.const 101) (i32.const 3))
    (if (i32.eq (i32.load8_u (i32.const 0)) (i32.const 97))
      (then (call $abort (i32.const 0) (i32.const 1))))))"#;

fn build_module() -> Vec<u8> {
    wat::parse_str(MODULE_TEXT).unwrap()
}

fn create_retiring(controller: Option<Controller>) -> TestProcess {
    let mut process = create_process(0, controller);
    process.spawn =
        Spawn { module: SHARED_VM.load_module(&build_module()).unwrap(), ..process.spawn };
    let id =
        process.spawn.derive_process_id(ShardId(3), Creator::Key { key: OWNER, nonce: 0 }, &[]);
    process.process = Process::new(NETWORK_ID, PARAMETERS.shard_count, id);
    process
}

impl TestProcess {
    fn apply_with_flags(&mut self, message: Message, flags: EntryFlags) -> Applied {
        self.apply_entry(HashedEntry::new(Entry {
            flags,
            ..self.build_entry(message).into_entry()
        }))
    }

    fn send_current(&mut self, body: Body, is_paused: bool) -> Applied {
        let flags = EntryFlags::new(PARAMETERS.shard_count, false, is_paused);
        self.apply_with_flags(self.build_message(body), flags)
    }

    fn spawn_current(&mut self, payload: &'static str) -> Applied {
        self.send_current(Body::from_spawn(self.spawn.clone(), payload), false)
    }

    fn check_retirement_log(&self, name: &str) {
        assert!(self.process.is_retired() && self.process.timer().is_none());
        self.check_golden_log_with_modules(name, 1, &[build_module()]);
    }
}

#[test]
fn handler_retires_its_process_only_if_it_succeeds_in_a_current_slot() {
    let mut process = create_retiring(Some(Controller::Key(OWNER)));
    process.spawn_current("");
    let outcome = process.send_current(Body::from_payload("a"), false).result.outcome;
    assert_outcome(&outcome, Status::Aborted, "a");
    assert_outcome(&process.run_query(b"r"), Status::LimitExceeded, REFUSAL);
    let upgrade = Body::new(Action::Upgrade(process.spawn.module), "r");
    let outcome = process.send_current(upgrade, false).result.outcome;
    assert_outcome(&outcome, Status::LimitExceeded, format!("export: {REFUSAL}"));
    let message = process.build_message(Body::from_payload("r"));
    let flags = build_version_5_flags(&message, false, false);
    let outcome = process.apply_with_flags(message, flags).result.outcome;
    assert_outcome(&outcome, Status::LimitExceeded, REFUSAL);
    while !process.send_current(Body::from_payload(""), false).is_checkpoint_slot {}

    process.send_current(Body::from_payload("t"), false);
    let applied = process.send_current(Body::from_payload("r"), false);
    assert_outcome(&applied.result.outcome, Status::Success, "bye");
    assert!(applied.is_checkpoint_slot && applied.deliveries.len() == 1);
    assert_eq!(process.process.controller(), None);
    process.timestamp = 2 * WAKE_TIME;
    let applied = process.send_current(Body::from_payload(""), false);
    assert_outcome(&applied.result.outcome, Status::Retired, "");
    assert!(applied.result.timers.is_empty() && !applied.is_checkpoint_slot);
    process.check_retirement_log("v6-self-retirement");
}

#[test]
fn timer_that_retires_its_process_precedes_the_other_timers_and_the_deferred_messages() {
    let mut process = create_retiring(None);
    process.spawn_current("t");
    process.timestamp = 2 * WAKE_TIME;
    let copies =
        [(); 2].map(|()| process.send_current(Body::from_payload(""), true).deliveries.remove(0).1);
    for (copy, timer_count) in copies.into_iter().zip([1, 0]) {
        let applied = process.apply_with_flags(
            Message::Delivery(copy),
            EntryFlags::new(PARAMETERS.shard_count, false, false),
        );
        assert_outcome(&applied.result.outcome, Status::Retired, "");
        assert_eq!(
            (applied.result.timers.len(), applied.deliveries.len()),
            (timer_count, timer_count)
        );
    }
    process.check_retirement_log("v6-timer-retirement");
}

#[test]
fn init_that_retires_its_process_discards_the_early_messages_and_takes_no_checkpoint() {
    let mut process = create_retiring(None);
    let early = process.build_delivery(PEER, Body::from_payload(""));
    let flags = build_version_5_flags(&early, false, false);
    assert_eq!(process.apply_with_flags(early, flags).result.outcome.status, Status::NotSpawnedYet);
    let spawn = process.build_delivery(PEER, Body::from_spawn(process.spawn.clone(), "r"));
    let applied =
        process.apply_with_flags(spawn, EntryFlags::new(PARAMETERS.shard_count, false, false));
    assert_outcome(&applied.result.outcome, Status::Success, "bye");
    assert!(!applied.is_checkpoint_slot && applied.deliveries.len() == 1);
    process.check_retirement_log("v6-init-retirement");
}
