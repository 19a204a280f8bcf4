//! Upgrades from a module with version 1 of JavaScript's export.

use veract_protocol::{Action, Body, Controller, Entry, EntryFlags, HashedEntry, Spawn, Status};

use super::{PEER, create_process};
use crate::harness::{PARAMETERS, SHARED_VM};

const OLD: usize = 0;
const NEW: usize = 1;
const ACCEPTING: usize = 2;

/// Returns a module whose export is the mark of a script, less one byte for each of the payload. Its
/// migration outputs the previous memory: initial bytes, changed bytes across a chunk's end, and absent ones.
fn build_module(version: u32, source: &str) -> Vec<u8> {
    let section = format!(r#"{{"version":{version},"files":{{"a.js":"{source}"}}}}"#);
    let text = format!(
        r#"(module
          (import "veract" "write_state" (func $write_state (param i32 i32)))
          (import "veract" "write_output" (func $write_output (param i32 i32)))
          (import "veract" "read_state_size" (func $read_state_size (param i32)))
          (import "veract" "read_previous_memory" (func $read (param i32 i32 i32 i32)))
          (memory (export "memory") 1)
          (data (i32.const 8) "veract-javascript\01")
          (data (i32.const 100) "------------")
          (data (i32.const 1022) "abc{version}")
          (global (export "veract_lossless") i32 (i32.const 0))
          (func (export "veract_handle") (param $kind i32) (param $length i32)
            (i32.store8 (i32.const 1024) (i32.add (i32.const 48) (local.get $kind)))
            (if (i32.eq (local.get $kind) (i32.const 4))
              (then (call $write_state (i32.const 8) (i32.sub (i32.const 18) (local.get $length)))))
            (if (i32.eq (local.get $kind) (i32.const 5))
              (then (call $read_state_size (i32.const 0))))
            (if (i32.and (local.get $kind) (i32.const 1))
              (then
                (call $read (i32.const 1) (i32.const 1022) (i32.const 100) (i32.const 4))
                (call $read (i32.const 0) (i32.const 1022) (i32.const 104) (i32.const 4))
                (call $read (i32.const 0) (i32.const 65535) (i32.const 108) (i32.const 2))
                (call $read (i32.const 2) (i32.const -1) (i32.const 110) (i32.const 2))
                (call $write_output (i32.const 100) (i32.const 12)))))
          (@custom "veract:source" {section:?}))"#
    );
    wat::parse_str(text).unwrap()
}

#[test]
fn migration_reads_the_previous_memory_and_the_first_engine_gets_no_fields_except_in_an_older_log()
{
    let modules = [
        build_module(1, ""),
        build_module(2, ""),
        build_module(1, "static acceptsStateLoss = true"),
    ];
    let hashes = modules.each_ref().map(|module| SHARED_VM.load_module(module).unwrap());
    let mut process = create_process(0, Some(Controller::Process(PEER)));
    process.spawn = Spawn { module: hashes[OLD], ..process.spawn };
    process.send_spawn(&[]);
    for (is_checked, index, payload, expected) in [
        (true, OLD, "", None),
        (false, OLD, "", Some("abc1ab01")),
        (true, OLD, "a", Some("abc1ab51")),
        (true, NEW, "", Some("abc1ab51")),
        (true, OLD, "", None),
        (true, NEW, "", Some("abc2ab52")),
        (true, ACCEPTING, "", Some("abc2ab52")),
    ] {
        let body = Body::new(Action::Upgrade(hashes[index]), payload);
        let message = process.build_delivery(PEER, body);
        let flags = EntryFlags::new(PARAMETERS.shard_count, false, false)
            .with_flag(EntryFlags::CHECKED_EXPORT, is_checked);
        let entry = Entry { flags, ..process.build_entry(message).into_entry() };
        let outcome = process.apply_entry(HashedEntry::new(entry)).result.outcome;
        match expected {
            Some(text) => assert_eq!(*outcome.output, *format!("{text}\0\0\0\0").as_bytes()),
            None => assert_eq!(outcome.status, Status::NotUpgradable),
        }
    }
    let message = process.build_delivery(PEER, Body::from_payload(""));
    let outcome = process.apply_entry(process.build_entry(message)).result.outcome;
    assert_eq!(*outcome.output, *b"no state transfer in this call");
    process.check_golden_log_with_modules("script-exports", 4, &modules);
}
