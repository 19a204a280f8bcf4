//! A traced VM gives the same results, and explains them.

use rand::prelude::*;
use veract_protocol::{Outcome, ProcessLimits};
use veract_vm::{Process, Trace, Vm, validate_module};

use crate::generator::generate_module;
use crate::harness::{NETWORK_ID, PARAMETERS, TEST_LIMITS, TestProcess};
use crate::script::{Command, SCRIPT_MODULE};
use crate::validation::build_module;

fn create_traced_vm() -> Vm {
    Vm::new(&PARAMETERS).unwrap().with_tracing().unwrap()
}

/// Replays the spawn of `module` with a trace, and checks it against the untraced engines.
fn trace_spawn(module: &[u8], limits: ProcessLimits) -> (Outcome, Trace) {
    let mut source = TestProcess::new(module, limits, &[]);
    let expected = source.send_spawn(&[]);
    let vm = create_traced_vm();
    vm.load_module(module).unwrap();
    let mut process = Process::new(NETWORK_ID, PARAMETERS.shard_count, source.process.id());
    assert_eq!(vm.apply(&mut process, &source.entries[0]).unwrap(), expected);
    assert_eq!(process.get_state_root(), source.process.get_state_root());
    (expected.result.outcome, vm.take_trace())
}

fn trace_code(fields: &str, body: &str) -> Trace {
    trace_spawn(&build_module(fields, body), TEST_LIMITS).1
}

#[test]
fn tracing_changes_no_result_and_accounts_for_all_fuel() {
    for seed in 0..100 {
        let module = generate_module(&mut StdRng::seed_from_u64(seed), build_module("", ""));
        if validate_module(&module).is_err() {
            continue;
        }
        let limits = ProcessLimits { memory_pages: 8, fuel_per_message: 300_000 };
        let (outcome, trace) = trace_spawn(&module, limits);
        let fuel: u64 = trace.functions.iter().map(|row| row.own_fuel).sum();
        assert_eq!(fuel.min(limits.fuel_per_message), outcome.fuel_used, "seed {seed}");
        let is_consistent =
            |row: &veract_vm::FunctionFuel| (row.own_fuel..=fuel).contains(&row.total_fuel);
        assert!(trace.functions.iter().all(is_consistent), "seed {seed}: {trace:#?}");
    }
}

#[test]
fn failure_has_its_cause_and_backtrace() {
    let abort = r#"(import "veract" "abort" (func $abort (param i32 i32)))"#;
    let imports = format!(r#"{abort} (data (i32.const 0) "time not implemented")"#);
    for (code, expected) in [
        ("(drop (i32.div_u (i32.const 1) (i32.const 0)))", "divide by zero"),
        ("(drop (i32.load (i32.const -4)))", "out of bounds memory access"),
        (
            "(memory.fill (i32.const -4) (i32.const 0) (i32.const 1))",
            "out of bounds memory.copy or",
        ),
        ("(loop (br 0))", "out of fuel: the limit is 2000000"),
        ("(call $inner)", "stack overflow"),
        ("(call $abort (i32.const 0) (i32.const 20))", "time not implemented"),
        ("(call $abort (i32.const -1) (i32.const 2))", "range outside the memory"),
        (
            "(drop (memory.grow (i32.const 40))) unreachable",
            "out of memory: 2560 KiB more were refused at 64 KiB, with a limit of 2560 KiB",
        ),
    ] {
        let functions = format!(
            "{imports} (func $inner {code}) (func $_ZN5guest5outer17h0123456789abcdefE (call $inner))"
        );
        let trace = trace_code(&functions, "(call 2)");
        let failure = trace.calls[0].failure.as_ref().unwrap();
        assert!(failure.cause.contains(expected), "{failure:?}");
        let names: Vec<_> = failure.backtrace.iter().map(|frame| &frame.function[..]).collect();
        assert_eq!(names, ["inner", "guest::outer", "handle"], "{code}");
        assert_eq!(failure.backtrace[0].repeat_count > 1, expected == "stack overflow");
        let names_the_clock = failure.hint.is_some_and(|hint| hint.contains("timestamp_us"));
        assert_eq!(names_the_clock, expected.starts_with("time"));
    }
}

#[test]
fn fuel_is_attributed_to_functions_and_their_callers() {
    let functions = "(func $leaf nop nop)
        (func $recurse (param i32)
          (call $leaf)
          (if (local.get 0) (then (call $recurse (i32.sub (local.get 0) (i32.const 1))))))";
    let body =
        "(call $recurse (i32.const 2)) (memory.fill (i32.const 0) (i32.const 0) (i32.const 800))";
    let trace = trace_code(functions, body);
    let rows = trace
        .functions
        .iter()
        .map(|row| (&row.function[..], row.call_count, row.own_fuel, row.total_fuel));
    let expected = [
        ("(memory.copy, memory.fill and memory.grow)", 0, 100, 100),
        ("recurse", 3, 25, 34),
        ("leaf", 3, 9, 9),
        ("handle", 1, 9, 143),
    ];
    assert_eq!(rows.collect::<Vec<_>>(), expected);
    assert!(trace.calls.is_empty());
}

const LOG_FUNCTION: &str =
    r#"(func $log (export "veract_log") (param i32 i32)) (data (i32.const 0) "one\ff")"#;

#[test]
fn log_lines_survive_a_trap_and_invalid_arguments() {
    let body = "(call $log (i32.const 0) (i32.const 3)) (call $log (i32.const -1) (i32.const -1))
        (call $log (i32.const 2) (i32.const 2)) unreachable";
    assert_eq!(trace_code(LOG_FUNCTION, body).calls[0].log_lines, ["one", "", "e\u{fffd}"]);
}

#[test]
fn endless_log_is_cut_and_keeps_the_failure() {
    let trace =
        trace_code(LOG_FUNCTION, "(loop (call $log (i32.const 4) (i32.const 60000)) (br 0))");
    assert!(trace.is_truncated && trace.calls[0].failure.is_some());
    assert_eq!(trace.calls[0].log_lines.len(), (1 << 20) / 60_001);
}

#[test]
fn state_with_a_resident_instance_of_another_vm_is_traced() {
    let mut source = TestProcess::spawn_large_script();
    source.run_script(&[
        Command::Grow(64),
        Command::Fill { address: 1 << 16, value: 1, length: 4 << 20 },
    ]);
    source.run_script(&[]);
    let vm = create_traced_vm();
    vm.load_module(&SCRIPT_MODULE).unwrap();
    let entry = source.build_script_entry(&[Command::Trap]);
    vm.apply(&mut source.process, &entry).unwrap();
    assert!(vm.take_trace().calls[0].failure.is_some());
}

#[test]
fn refused_import_names_its_likely_source() {
    let bindgen = r#"(import "__wbindgen_placeholder__" "__wbindgen_describe" (func))"#;
    let import = |module, name| format!(r#"(import "{module}" "{name}" (func))"#);
    let add_binding = |name| bindgen.repeat(100) + &import("__wbindgen_placeholder__", name);
    for (imports, expected) in [
        (add_binding("__wbg_getRandomValues_38097e921c2494c3"), "`uuid`"),
        (add_binding("__wbg_getTime_46267b1c24877e30"), "`chrono` with default-features"),
        (bindgen.to_owned(), "cargo tree --invert wasm-bindgen"),
        (import("wasi_snapshot_preview1", "fd_write"), "--target wasm32-unknown-unknown"),
        (import("env", "malloc"), "undefined symbol"),
        (import("veract", "future_call"), "not older than the guest SDK"),
        (import("other", "name"), "remove the dependency"),
    ] {
        let error = validate_module(&build_module(&imports, "")).unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    }
}
