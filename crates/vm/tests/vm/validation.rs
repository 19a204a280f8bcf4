//! Which modules are accepted, and what a refusal says.

use rand::prelude::*;
use veract_protocol::ProcessLimits;
use veract_vm::{LoadError, ModuleError, rewrite_module, validate_module};

use crate::harness::{SHARED_VM, TEST_LIMITS, TestProcess};
use crate::script::{Command, SCRIPT_MODULE, encode_script};

/// Returns a module with the text `fields`, one page of memory and a handler that runs `body`.
pub fn build_module(fields: &str, body: &str) -> Vec<u8> {
    let handler = format!(r#"(func $handle (export "veract_handle") (param i32 i32) {body})"#);
    wat::parse_str(format!(r#"(module {fields} (memory (export "memory") 1) {handler})"#)).unwrap()
}

#[track_caller]
fn assert_refused(module: &[u8], expected: &str) {
    let error = validate_module(module).expect_err(expected);
    assert!(
        error.to_string().contains(expected),
        "expected {expected:?} in {:?}",
        error.to_string()
    );
    assert_eq!(SHARED_VM.load_module(module), Err(LoadError::Invalid(error)));
}

#[test]
fn features_outside_the_allow_list_are_refused() {
    for (fields, body, expected) in [
        (
            r#"(data "a")"#,
            "(memory.init 0 (i32.const 0) (i32.const 0) (i32.const 1)) (data.drop 0)",
            "bulk memory",
        ),
        (r#"(data (i32.const 0) "a")"#, "(data.drop 0)", "bulk memory"),
        (r#"(data "a")"#, "", "passive data segments"),
        (
            "(table 1 funcref)",
            "(table.copy (i32.const 0) (i32.const 0) (i32.const 0))",
            "bulk memory",
        ),
        ("(table 1 funcref)", "(table.set (i32.const 0) (ref.null func))", "reference types"),
        ("(global (mut externref) (ref.null extern))", "", "reference types"),
        ("", "(drop (v128.const i64x2 0 0))", "SIMD"),
        ("", "(drop (i32.atomic.load (i32.const 0)))", "threads"),
        ("", "(return_call $handle (i32.const 0) (i32.const 0))", "tail calls"),
        ("(func (result i32 i32) unreachable)", "", "multi-value"),
        ("(memory 1)", "", "multiple memories"),
        ("(tag)", "", "exceptions"),
    ] {
        assert_refused(&build_module(fields, body), expected);
    }
}

#[test]
fn guest_cannot_name_what_the_rewrite_appends() {
    for body in [
        "(global.set 0 (i64.const 0))",
        "(local.set 2 (i32.const 0))",
        "(drop (call 1 (i32.const 0)))",
        "(i32.store8 1 (i32.const 0) (i32.const 0))",
        "(drop (call_indirect (param i32) (result i32) (i32.const 0) (i32.const 0)))",
    ] {
        assert_refused(&build_module("", body), "invalid or unsupported WebAssembly");
    }
}

#[test]
fn abi_violations_are_refused() {
    for (fields, expected) in [
        (r#"(import "wasi_snapshot_preview1" "random_get" (func))"#, "random_get"),
        (r#"(import "veract" "\1b[2J" (func))"#, r#""\u{1b}[2J""#),
        (r#"(import "veract" "send" (global i32))"#, "not a host function"),
        (r#"(import "veract" "send" (func (param i32)))"#, "expected (func (param i32 i32 i32))"),
        (r#"(data (i32.const 65535) "ab")"#, "data segment 0 ends at 65537"),
        ("(table 1 funcref) (elem (i32.const -1) $handle)", "element segment 0 ends at 4294967296"),
    ] {
        assert_refused(&build_module(fields, ""), expected);
    }
    for (text, expected) in [
        ("(module)", "function named \"veract_handle\""),
        (r#"(module (func (export "veract_handle") (param i32 i32)))"#, "memory named"),
        (
            r#"(module (memory (export "memory") 1) (func (export "veract_handle")))"#,
            "has type (func)",
        ),
        ("(module (memory 16385))", "initial memory size in pages is 16385"),
    ] {
        assert_refused(&wat::parse_str(text).unwrap(), expected);
    }
    for bytes in [&b""[..], b"(module)", b"\0asm\x0d\0\x01\0"] {
        assert_eq!(validate_module(bytes), Err(ModuleError::NotWebAssembly));
    }
}

#[test]
fn modules_that_are_expensive_to_compile_are_refused() {
    let locals = |count| format!("(local {})", "i32 ".repeat(count));
    let branches = |count| "(br_if 0 (local.get 0))".repeat(count);
    let costly_function = format!("(func {} {})", locals(2_000), branches(500));
    for (fields, body, expected) in [
        (String::new(), locals(10_000), "local count"),
        (String::new(), "nop ".repeat(300_000), "function size"),
        (String::new(), "(i32.const 0)".repeat(1_001) + "return", "operand stack depth"),
        (String::new(), "loop ".repeat(65) + &"end ".repeat(65), "loop nesting depth is 65"),
        (costly_function.repeat(200), String::new(), "module compile cost"),
        ("(func)".repeat(50_000), String::new(), "function count"),
        ("(table 10000000 funcref)".to_owned(), String::new(), "table size"),
    ] {
        assert_refused(&build_module(&fields, &body), expected);
    }
    let module = build_module("", &(locals(5_000) + &branches(5_000)));
    for (error, limit) in [
        (validate_module(&module).unwrap_err().to_string(), "524288"),
        (SHARED_VM.load_module(&module).unwrap_err().to_string(), "2097152"),
    ] {
        assert!(error.contains("function compile cost") && error.contains(limit), "{error}");
    }
}

#[test]
fn module_of_eight_mebibytes_runs_and_a_larger_one_is_refused() {
    let build_data_module = |length| {
        let handler = r#"(func (export "veract_handle") (param i32 i32))"#;
        let data = "x".repeat(length);
        wat::parse_str(format!(
            r#"(module (memory (export "memory") 128) {handler} (data (i32.const 0) "{data}"))"#
        ))
        .unwrap()
    };
    let data_length = (16 << 20) - build_data_module(8 << 20).len();
    let module = build_data_module(data_length);
    assert_eq!(module.len(), 8 << 20);
    let process = TestProcess::spawn_module(&module, ProcessLimits::default()).process;
    assert_eq!(SHARED_VM.export_memory(&process).unwrap()[data_length - 1..][..2], *b"x\0");
    assert_refused(&build_data_module(data_length + 1), "module size in bytes is 8388609");
}

#[test]
fn example_modules_are_accepted() {
    for example in veract_examples::EXAMPLE_MODULES {
        assert_eq!(SHARED_VM.load_module(example.bytes), Ok(example.hash()));
    }
}

#[test]
fn corrupted_module_is_refused_or_runs_identically_on_both_engines() {
    let mut random = StdRng::seed_from_u64(2);
    let mut accepted_count = 0;
    for _ in 0..1_500 {
        let mut module = SCRIPT_MODULE.clone();
        *module.choose_mut(&mut random).unwrap() = random.random();
        if random.random_bool(0.2) {
            module.truncate(random.random_range(0..module.len()));
        }
        if rewrite_module(&module).is_ok() {
            accepted_count += 1;
            let payload =
                encode_script(&[Command::Grow(1), Command::Recurse(3), Command::OutputCounters]);
            TestProcess::new(&module, TEST_LIMITS, &payload).send_spawn(&payload);
        }
    }
    assert!(accepted_count > 50);
}
