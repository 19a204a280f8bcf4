//! Upgrades from a module with version 1 of JavaScript's export.

use veract_protocol::{Action, Body, Controller, Entry, EntryFlags, HashedEntry, Spawn, Status};

use super::{PEER, create_process};
use crate::harness::{PARAMETERS, SHARED_VM};

const OLD: usize = 0;
const PLAIN: usize = 1;
const SAME: usize = 2;
const ACCEPTING: usize = 3;

/// Returns a module whose export is the mark of version 1, less one byte for each of the payload.
fn build_module(header: &str, source: &str) -> Vec<u8> {
    let section = format!(r#"{{{header},"entry":"a.js","files":{{"a.js":"{source}"}}}}"#);
    let text = format!(
        r#"(module
          (import "veract" "write_state" (func $write_state (param i32 i32)))
          (import "veract" "read_state_size" (func $read_state_size (param i32)))
          (memory (export "memory") 1)
          (data (i32.const 8) "veract-javascript\01")
          (global (export "veract_lossless") i32 (i32.const 0))
          (func (export "veract_handle") (param $kind i32) (param $length i32)
            (if (i32.eq (local.get $kind) (i32.const 4))
              (then (call $write_state (i32.const 8) (i32.sub (i32.const 18) (local.get $length)))))
            (if (i32.eq (local.get $kind) (i32.const 5))
              (then (call $read_state_size (i32.const 0)))))
          (@custom "veract:source" {section:?}))"#
    );
    wat::parse_str(text).unwrap()
}

#[test]
fn export_that_could_be_incomplete_is_refused_except_in_an_older_log() {
    let source = "export default class extends Map {}";
    let modules = [
        build_module(r#""version":1"#, source),
        build_module(r#""version":2"#, "export default class {}"),
        build_module(r#""version":2"#, source),
        build_module(r#""version":2,"accepts_state_loss":true"#, "export default class {}"),
    ];
    let hashes = modules.each_ref().map(|module| SHARED_VM.load_module(module).unwrap());
    let mut process = create_process(0, Some(Controller::Process(PEER)));
    process.spawn = Spawn { module: hashes[OLD], ..process.spawn };
    process.send_spawn(&[]);
    for (is_checked, index, payload, expected) in [
        (true, PLAIN, "", Status::NotUpgradable),
        (true, OLD, "", Status::NotUpgradable),
        (false, PLAIN, "", Status::Success),
        (true, OLD, "", Status::Success),
        (true, PLAIN, "a", Status::Success),
        (true, OLD, "", Status::Success),
        (true, SAME, "", Status::Success),
        (true, OLD, "", Status::Success),
        (true, ACCEPTING, "", Status::Success),
    ] {
        let body = Body::new(Action::Upgrade(hashes[index]), payload);
        let message = process.build_delivery(PEER, body);
        let flags = EntryFlags::new(PARAMETERS.shard_count, false, false)
            .with_flag(EntryFlags::CHECKED_EXPORT, is_checked);
        let entry = Entry { flags, ..process.build_entry(message).into_entry() };
        let outcome = process.apply_entry(HashedEntry::new(entry)).result.outcome;
        assert_eq!(outcome.status, expected, "slot {}: {outcome:?}", process.process.slot());
    }
    process.check_golden_log_with_modules("script-exports", 4, &modules);
}
