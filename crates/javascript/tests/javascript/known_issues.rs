//! Expected failures for the entries of `docs/known-issues.md`.

use veract_javascript::{Error, Program, build_version_1_module};
use veract_protocol::{Action, ProcessLimits, Status};

use crate::support::{ControlledProcess, build_text, format_evaluator};

#[test]
fn source_below_its_size_limit_fits_a_module() {
    let table = "const table = new Uint32Array(1 << 21); let bits = 1;
        for (let i = 0; i < table.length; i++) table[i] = bits = Math.imul(bits ^ (bits >>> 15), 0x2c1b3c6d) + i;";
    let result = build_text("a.js", &format!("{table} export default class {{}}"));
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
