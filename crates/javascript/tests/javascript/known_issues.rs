//! Expected failures for the entries of `docs/known-issues.md`.

use veract_javascript::{Error, Program, build_version_1_module};
use veract_protocol::{Action, ProcessLimits, Status};

use crate::{
    first_engine::{MIXIN, WITH_LIST, build_old},
    support::{ControlledProcess, build_evaluator, build_text, format_evaluator},
};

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

#[test]
fn well_filled_old_process_of_16_pages_is_upgraded_to_the_current_engine() {
    let (old, new) = (build_old("", "", "items = [];"), build_evaluator("", "items = [];"));
    let upgrade_process = |memory_pages| {
        let limits = ProcessLimits { memory_pages, ..ProcessLimits::default() };
        let mut process = ControlledProcess::spawn_with_limits(&old, limits);
        process.send("for (let id = 0; id < 900; id++) this.items.push({ id, name: 'item' + id })");
        let result = process.upgrade(&new, "");
        if result.is_err() {
            let members = "items = []; static acceptsStateLoss = true;";
            process.upgrade(&build_old("", "", members), "").unwrap();
        }
        assert_eq!(process.query("this.items.length"), "900");
        result
    };
    upgrade_process(32).unwrap();
    let result = upgrade_process(16);
    assert!(result.as_ref().err().is_none_or(|error| error.contains("out of memory")));
    expect_failure!(assert!(result.is_ok(), "{result:?}"));
}

#[test]
fn old_process_whose_pending_await_holds_unchanged_data_of_a_mixin_is_upgraded() {
    let (old, new) = (build_old(MIXIN, WITH_LIST, ""), build_evaluator("", ""));
    let mut process = ControlledProcess::spawn(&old);
    let mut upgrade_process = |value: &str| {
        process.respawn(&old);
        process.send(&format!(
            "void (async (list) => list.push(await context.request(context.process, '0')))({value})"
        ));
        process.upgrade(&new, "previous.abandonAwaits()")
    };
    upgrade_process("[]").unwrap();
    let result = upgrade_process("Main.list");
    assert!(result.as_ref().err().is_none_or(|error| error.contains("the object in list")));
    expect_failure!(assert!(result.is_ok(), "{result:?}"));
}
