//! Behaviour that WebAssembly leaves to the engine, and that the rewrite fixes.

use veract_protocol::{ProcessLimits, Status};

use crate::golden::check_golden_log;
use crate::harness::{TEST_LIMITS, TestProcess};
use crate::script::Command::*;
use crate::script::SCRIPT_MODULE;
use crate::validation::build_module;

#[test]
fn nan_results_are_canonical_and_globals_keep_nan_payloads() {
    let module = wat::parse_str(include_str!("../guests/floats.wat")).unwrap();
    let mut process = TestProcess::spawn_module(&module, TEST_LIMITS);
    let signalling = (0xfff0_0000_0000_1234, 0xff80_1234);
    let quiet = (0x7ff8_0000_dead_beef, 0x7fc0_beef);
    let [zero, infinity, negative] =
        [0.0, f64::INFINITY, -1.5].map(|value| (value.to_bits(), (value as f32).to_bits()));
    let mut previous = zero;
    for (left, right) in [
        (signalling, quiet),
        (quiet, negative),
        (zero, zero),
        (infinity, infinity),
        (negative, signalling),
    ] {
        let outcome = process
            .send_payload(veract_protocol::encode(&(left.0, right.0, left.1, right.1)))
            .result
            .outcome;
        let (doubles, previous_double, singles, previous_single): ([u64; 12], u64, [u32; 12], u32) =
            veract_protocol::decode(&outcome.output).unwrap();
        let mut double_nans: Vec<_> =
            doubles.into_iter().filter(|bits| f64::from_bits(*bits).is_nan()).collect();
        let mut single_nans: Vec<_> =
            singles.into_iter().filter(|bits| f32::from_bits(*bits).is_nan()).collect();
        double_nans.dedup();
        single_nans.dedup();
        assert_eq!((double_nans, single_nans), (vec![0x7ff8 << 48], vec![0x7fc0 << 16]));
        assert_eq!((previous_double, previous_single), previous);
        previous = left;
    }
    check_golden_log("floats", &module, &process, &[]);
}

#[test]
fn stack_overflow_and_fuel_exhaustion_occur_at_fixed_points() {
    let mut process = TestProcess::spawn_script();
    // The two outer frames take 32 stack units, and each of `depth + 1` recursive frames takes 9.
    assert_eq!(process.run_script(&[Recurse(7_277)]).status, Status::Success);
    assert_eq!(process.run_script(&[Recurse(7_278)]).status, Status::StackOverflow);
    assert_eq!(process.run_script(&[Recurse(u32::MAX)]).status, Status::StackOverflow);

    let fuel_per_iteration = 5;
    let spare_fuel = TEST_LIMITS.fuel_per_message - process.run_script(&[Spin(1)]).fuel_used;
    let max_count = 1 + (spare_fuel / fuel_per_iteration) as u32;
    assert_eq!(process.run_script(&[Spin(max_count)]).status, Status::Success);
    for commands in
        [[Spin(max_count + 1)], [Spin(0)], [Fill { address: 0, value: 1, length: u32::MAX }]]
    {
        let outcome = process.run_script(&commands);
        assert_eq!(
            (outcome.status, outcome.fuel_used),
            (Status::OutOfFuel, TEST_LIMITS.fuel_per_message)
        );
    }
    check_golden_log("exhaustion", &SCRIPT_MODULE, &process, &[]);
}

#[test]
fn fuel_limit_is_inclusive() {
    // Two parameters, two `nop` and `end`.
    let module = build_module("", "nop nop");
    for (fuel_per_message, expected) in
        [(5, Status::Success), (4, Status::OutOfFuel), (0, Status::OutOfFuel)]
    {
        let mut process =
            TestProcess::new(&module, ProcessLimits { fuel_per_message, ..TEST_LIMITS }, &[]);
        let outcome = process.send_spawn(&[]).result.outcome;
        assert_eq!((outcome.status, outcome.fuel_used), (expected, fuel_per_message));
    }
}

#[test]
fn every_kind_of_engine_trap_has_the_same_status() {
    let traps = [
        "unreachable",
        "(drop (i32.div_u (i32.const 1) (i32.const 0)))",
        "(drop (i32.div_s (i32.const 0x80000000) (i32.const -1)))",
        "(drop (i32.trunc_f32_s (f32.const nan)))",
        "(drop (i32.load offset=0xffffffff (i32.const 1)))",
        "(i64.store (i32.const 65532) (i64.const -1))",
        "(call_indirect (i32.const 0))",
        "(call_indirect (i32.const 1))",
        "(call_indirect (i32.const 2))",
    ];
    let cases = (1..).zip(traps).map(|(length, trap)| {
        format!("(if (i32.eq (local.get 1) (i32.const {length})) (then {trap}))")
    });
    let module =
        build_module("(table 2 funcref) (elem (i32.const 0) $handle)", &cases.collect::<String>());
    let mut process = TestProcess::spawn_module(&module, TEST_LIMITS);
    for (length, trap) in (1..).zip(traps) {
        assert_eq!(
            process.send_payload(vec![0; length]).result.outcome.status,
            Status::Trapped,
            "{trap}"
        );
    }
    check_golden_log("traps", &module, &process, &[]);
}

#[test]
fn injected_depth_limit_precedes_the_native_one_on_a_small_thread_stack() {
    // Every frame keeps 900 values alive across its recursive call, without any local.
    let operands = "(call $produce)".repeat(900);
    let functions = format!(
        "(func $produce (result f64) (f64.load (i32.const 0)))
         (func $recurse (result f64) {operands} (call $recurse) {})",
        "f64.copysign ".repeat(900)
    );
    let mut process = TestProcess::new(
        &build_module(&functions, "(drop (call $recurse))"),
        ProcessLimits::default(),
        &[],
    );
    let thread =
        std::thread::Builder::new().stack_size(256 << 10).spawn(move || process.send_spawn(&[]));
    assert_eq!(thread.unwrap().join().unwrap().result.outcome.status, Status::StackOverflow);
}

#[test]
fn every_function_exit_releases_its_stack_units() {
    let function = "(func $exit (param i32) (result i32)
        (if (i32.eq (local.get 0) (i32.const 3)) (then (return (i32.const 1))))
        (drop (br_if 0 (i32.const 2) (i32.eq (local.get 0) (i32.const 2))))
        (block (result i32) (br_table 0 1 (i32.const 3) (local.get 0))))";
    let body = "(local.set 0 (i32.const 40000))
        (loop (drop (call $exit (i32.and (local.get 0) (i32.const 3))))
              (br_if 0 (local.tee 0 (i32.sub (local.get 0) (i32.const 1)))))";
    let mut process = TestProcess::new(&build_module(function, body), TEST_LIMITS, &[]);
    assert_eq!(process.send_spawn(&[]).result.outcome.status, Status::Success);
}

#[test]
fn engines_agree_on_a_module_from_rustc() {
    let mut process = TestProcess::spawn_module(veract_examples::STRESS.bytes, TEST_LIMITS);
    for (commands, expected) in [
        ("grow 300; dirty 20; fanout 3 self echo a", Status::Success),
        ("grow 500; trap rolled back", Status::Aborted),
        ("timer 1 dirty 5; recurse 200", Status::Success),
        ("spin 100000000", Status::OutOfFuel),
        ("grow 100000", Status::Aborted),
        ("dirty 100; echo done", Status::Success),
    ] {
        assert_eq!(process.send_payload(commands).result.outcome.status, expected, "{commands}");
        assert_eq!(process.run_query(b"status").status, Status::Success);
    }
}
