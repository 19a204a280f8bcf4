//! Expected failures for the entries of `docs/known-issues.md`.

use veract_javascript::{Error, Program, build_version_1_module};
use veract_protocol::{Action, ProcessLimits, Status};

use crate::support::{ControlledProcess, build_text, format_evaluator};

#[test]
fn source_below_its_size_limit_fits_a_module() {
    let functions =
        String::from_iter((0..5_000).map(|index| format!("function f{index}() {{}}\n")));
    let result = build_text("a.js", &(functions + "export default class {}"));
    assert!(matches!(result, Ok(_) | Err(Error::TooLarge { subject: "the module", .. })));
    expect_failure!(assert!(result.is_ok()));
}

#[test]
fn module_of_the_first_engine_keeps_running_with_little_fuel() {
    let program = Program::from_text("a.js", &format_evaluator("", "", "orders = [];"));
    let limits = ProcessLimits { fuel_per_message: 5_000_000, ..ProcessLimits::default() };
    let module = build_version_1_module(&program).unwrap();
    let mut process = ControlledProcess::spawn_with_limits(&module, limits);
    let code = "for (let i = 0; i < 100; i++) this.orders.push({ fills: [] })";
    process.send(code);
    let has_stopped =
        (0..300).any(|_| process.send_action(Action::Message, code).status != Status::Success);
    expect_failure!(assert!(!has_stopped));
}

#[test]
fn full_process_whose_limit_is_its_initial_memory_can_be_upgraded() {
    let module = build_text("a.js", &format_evaluator("", "", "last = null;")).unwrap();
    let limits = ProcessLimits { memory_pages: 16, ..ProcessLimits::default() };
    let mut process = ControlledProcess::spawn_with_limits(&module, limits);
    let code = "for (let i = 0; i < 8; i++) this.last = { previous: this.last }";
    process.send(code);
    while process.send_action(Action::Message, code).status == Status::Success {}
    expect_failure!(assert!(process.upgrade(&module, "this.last = null").is_ok()));
}

#[test]
fn upgrade_from_the_first_engine_keeps_a_read_only_static_field_or_fails() {
    let text = format_evaluator("", "", "static limit = 1;");
    let old = build_version_1_module(&Program::from_text("a.js", &text)).unwrap();
    let mut process = ControlledProcess::spawn(&old);
    process.send("Object.defineProperty(Main, 'limit', { writable: false })");
    _ = process.upgrade(&build_text("a.js", &text).unwrap(), "");
    let is_writable = process.query("Object.getOwnPropertyDescriptor(Main, 'limit').writable");
    expect_failure!(assert_eq!(is_writable, "false"));
}
