//! Upgrades from and to modules without the export `veract_lossless`.

use veract_protocol::testing::build_version_5_flags;
use veract_protocol::{Action, Body, Controller, Entry, EntryFlags, HashedEntry, Spawn, Status};

use super::{PEER, create_process};
use crate::harness::{OWNER, PARAMETERS, SHARED_VM, TestProcess};

const UNMARKED: usize = 0;
const MARKED: usize = 1;

/// Returns a module with an empty state. It accepts an unmarked export in each call that has a
/// payload, except for an export, and reads no state if that payload has two bytes.
fn build_module(mark: &str) -> Vec<u8> {
    let text = format!(
        r#"(module
          (import "veract" "write_state" (func $write_state (param i32 i32)))
          (import "veract" "read_state_size" (func $read_state_size (param i32)))
          (import "veract" "accept_unmarked_export" (func $accept))
          (memory (export "memory") 1)
          {mark}
          (func (export "veract_handle") (param $kind i32) (param $length i32)
            (if (i32.eq (local.get $kind) (i32.const 4))
              (then (return (call $write_state (i32.const 0) (i32.const 0)))))
            (if (local.get $length) (then (call $accept)))
            (if (i32.and (i32.eq (local.get $kind) (i32.const 5)) (i32.ne (local.get $length) (i32.const 2)))
              (then (call $read_state_size (i32.const 0))))))"#
    );
    wat::parse_str(text).unwrap()
}

#[test]
fn upgrade_needs_a_marked_module_and_the_acceptance_of_an_unmarked_export() {
    let modules =
        ["", r#"(global (export "veract_lossless") i32 (i32.const 0))"#].map(build_module);
    let hashes = modules.each_ref().map(|module| SHARED_VM.load_module(module).unwrap());
    for controller in [Controller::Key(OWNER), Controller::Process(PEER)] {
        let mut process = create_process(0, Some(controller));
        process.spawn = Spawn { module: hashes[UNMARKED], ..process.spawn };
        process.send_spawn(&[]);
        let send_body = |process: &mut TestProcess, version, body| {
            let message = match controller {
                Controller::Key(_) => process.build_message(body),
                Controller::Process(sender) => process.build_delivery(sender, body),
            };
            let flags = match version {
                5 => build_version_5_flags(&message, false, false),
                _ => EntryFlags::new(PARAMETERS.shard_count, false, false),
            };
            let entry = Entry { flags, ..process.build_entry(message).into_entry() };
            process.apply_entry(HashedEntry::new(entry)).result.outcome
        };
        let (module_text, export_text) =
            ("the new module lacks", "migration: the current module lacks");
        for (version, index, payload, refusal, current_index) in [
            (5, UNMARKED, "", None, UNMARKED),
            (6, UNMARKED, "a", Some(module_text), UNMARKED),
            (6, MARKED, "", Some(export_text), UNMARKED),
            (6, MARKED, "ab", Some("migration: the module does not import"), UNMARKED),
            (6, MARKED, "a", None, MARKED),
            (6, MARKED, "", None, MARKED),
            (6, UNMARKED, "", Some(module_text), MARKED),
            (5, UNMARKED, "", None, UNMARKED),
            (5, MARKED, "", None, MARKED),
        ] {
            let body = Body::new(Action::Upgrade(hashes[index]), payload);
            let outcome = send_body(&mut process, version, body);
            let status = refusal.map_or(Status::Success, |_| Status::NotUpgradable);
            assert_eq!(outcome.status, status, "slot {}", process.process.slot());
            assert!(outcome.output.starts_with(refusal.unwrap_or("").as_bytes()), "{outcome:?}");
            assert_eq!(process.process.module(), Some(hashes[current_index]));
        }
        let outcome = send_body(&mut process, 6, Body::from_payload("a"));
        assert_eq!(outcome.output, "no state transfer in this call");
        if controller == Controller::Process(PEER) {
            process.check_golden_log_with_modules("marks", 4, &modules);
        }
    }
}
