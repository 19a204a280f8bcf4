//! Compile time of function shapes that are expensive for Cranelift, each at the largest size that
//! validation accepts.

use veract_vm::{Vm, validate_module};

use crate::{measure_time, print_row};

/// Returns a function body whose size is proportional to its argument.
type Shape = fn(usize) -> String;

const SHAPES: [(&str, Shape); 16] = [
    ("arithmetic", |count| {
        "(local.set 0 (i32.mul (i32.add (local.get 0) (i32.const 3)) (local.get 1)))".repeat(count)
    }),
    ("floats", |count| {
        format!("i32.const 0 (f64.load (local.get 0)) {} f64.store", "f64.sqrt ".repeat(count))
    }),
    ("conversions", |count| {
        format!("local.get 0 {} local.set 0", "f32.convert_i32_u i32.trunc_f32_u ".repeat(count))
    }),
    ("loads", |count| format!("local.get 0 {} local.set 0", "i32.load ".repeat(count))),
    ("stores", |count| {
        join_parts(count, |index| format!("(i32.store offset={index} (local.get 0) (local.get 1))"))
    }),
    ("repeated stores", |count| {
        join_parts(count, |index| format!("(i32.store offset={index} (local.get 0) (local.get 1))"))
            .repeat(2)
    }),
    ("calls", |count| "call $callee ".repeat(count)),
    ("indirect calls", |count| "(call_indirect (local.get 0))".repeat(count)),
    ("growths", |count| format!("local.get 0 {} local.set 0", "memory.grow ".repeat(count))),
    ("branches", |count| "(br_if 0 (i32.load (local.get 0)))".repeat(count)),
    ("conditionals", |count| {
        "(if (local.get 0) (then (local.set 0 (i32.load (local.get 0)))))".repeat(count)
    }),
    ("loops", |count| "(loop (br_if 0 (local.get 0)))".repeat(count)),
    ("nested loops", |count| "loop ".repeat(count) + &"(br_if 0 (local.get 0)) end ".repeat(count)),
    ("switch", |count| {
        let targets = join_parts(count, |index| format!("{index} "));
        format!(
            "{} (br_table {targets} (local.get 0)) {}",
            "block ".repeat(count),
            "end call $callee ".repeat(count)
        )
    }),
    ("live locals", |count| {
        let updates = join_parts(count, |index| {
            format!("(br_if 0 (local.tee {index} (i32.load (local.get {index}))))")
        });
        format!("(local {}) (loop {updates})", "i32 ".repeat(count))
    }),
    ("live expressions", |count| {
        let store =
            |index| format!("(br_if 0 (i32.load (i32.mul (local.get 0) (i32.const {index}))))");
        join_parts(count, store).repeat(2)
    }),
];

pub fn measure_compilation(vm: &Vm) {
    for (name, shape) in SHAPES {
        measure_largest_module(vm, &format!("{name} in one function"), |count| {
            build_module("", &shape(count))
        });
    }
    let body =
        "(if (local.get 0) (then (i32.store (local.get 0) (i32.load (local.get 1)))))".repeat(50);
    let function = format!("(func (param i32 i32) {body})");
    measure_largest_module(vm, "functions of conditional stores", |count| {
        build_module(&function.repeat(count), "")
    });
}

fn measure_largest_module(vm: &Vm, label: &str, build: impl Fn(usize) -> Vec<u8>) {
    let is_accepted = |count: &usize| validate_module(&build(*count)).is_ok();
    let bound = (0..).map(|exponent| 1 << exponent).find(|count| !is_accepted(count)).unwrap();
    let count = (1..bound).collect::<Vec<_>>().partition_point(is_accepted);
    let module = build(count);
    let (_, duration) = measure_time(|| vm.load_module(&module).unwrap());
    print_row(&format!("{count} {label}, {} bytes", module.len()), duration);
}

fn join_parts(count: usize, build_part: impl Fn(usize) -> String) -> String {
    (0..count).map(build_part).collect()
}

fn build_module(fields: &str, body: &str) -> Vec<u8> {
    wat::parse_str(format!(
        r#"(module (memory (export "memory") 1) (table 9 funcref) (func $callee) {fields}
             (func (export "veract_handle") (param i32 i32)
               {body} (i32.store (local.get 1) (local.get 0))))"#
    ))
    .unwrap()
}
