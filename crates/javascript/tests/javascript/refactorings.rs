//! Upgrades to refactored source, which could no longer reach a value that the state still has.

use veract_javascript::{Program, build_version_1_module};

use crate::support::{ControlledProcess, build_evaluator, build_text, format_evaluator};

fn build_released_evaluator(declarations: &str, members: &str) -> Vec<u8> {
    let text = format_evaluator(declarations, "", members);
    build_version_1_module(&Program::from_text("a.js", &text)).unwrap()
}

#[test]
fn variable_cannot_newly_share_the_initial_value_of_an_old_field() {
    let mut process = ControlledProcess::spawn(&build_evaluator("", ""));
    for (template, path) in [
        ("state = VALUE;", "this.state"),
        ("#state = VALUE;", "this.#state"),
        ("state = { side: SIDE, bank: { balances: VALUE } };", "this.state.bank.balances"),
        ("state = [new Map(), VALUE];", "this.state[1]"),
        ("state = new Map([['usd', VALUE]]);", "[...this.state][0][1]"),
    ] {
        let members = template.replace("VALUE", "new Map()");
        process.respawn(&build_evaluator("const SIDE = {};", &members));
        process.send(&format!("{path}.set('alice', 100)"));
        let members = template.replace("VALUE", "balances");
        let module = build_evaluator("const SIDE = {}, balances = new Map();", &members);
        let error = process.upgrade(&module, "").expect_err(template);
        assert!(error.contains("separate from the variable balances"), "{error}");
        assert_eq!(process.query(&format!("{path}.get('alice')")), "100");

        let store = if path.starts_with('[') {
            "this.state.set('usd', balances)".to_owned()
        } else {
            format!("{path} = balances")
        };
        let migration = format!("for (const entry of {path}) balances.set(...entry); {store}");
        process.upgrade(&module, &migration).unwrap();
        assert_eq!(process.query("balances.get('alice')"), "100");
    }
}

#[test]
fn equal_object_does_not_become_the_variable_that_is_its_fields_initial_value() {
    let constants = "const DEFAULTS = { max: 1 };";
    let mut process = ControlledProcess::spawn(&build_evaluator("", ""));
    let module = build_evaluator(constants, "limits = DEFAULTS;");
    for old in ["null", "{ max: 1 }"] {
        process.respawn(&build_evaluator(constants, &format!("limits = {old};")));
        process.send("this.limits ??= { ...DEFAULTS }");
        let error = process.upgrade(&module, "").expect_err(old);
        assert!(error.contains("this.limits was separate from the variable DEFAULTS"), "{error}");

        process.upgrade(&module, "this.limits = { ...this.limits }").unwrap();
        process.send("this.limits.max = 99");
        assert_eq!(process.query("DEFAULTS.max"), "1");
    }
}

#[test]
fn field_keeps_a_value_that_has_replaced_its_initial_constant() {
    let constants =
        "const BASE = { fee: 1 }, FROZEN = Object.freeze({ fee: 1 }), OTHER = { fee: 7 };";
    let mut process = ControlledProcess::spawn(&build_evaluator("", ""));
    for (old, message, new) in [
        ("BASE", "this.state = { fee: 7 }", "BASE"),
        ("{ fee: 1 }", "this.state.fee = 7", "FROZEN"),
        ("{ fee: 1 }", "this.state = OTHER", "BASE"),
        ("[]", "this.state.push({}, {}); this.state.fee = 7", "[BASE]"),
    ] {
        process.respawn(&build_evaluator(constants, &format!("state = {old};")));
        process.send(message);
        let module = build_evaluator(constants, &format!("state = {new}; added = BASE;"));
        process.upgrade(&module, "").expect(new);
        assert_eq!(process.query("this.state.fee"), "7");
    }
}

#[test]
fn new_field_cannot_inherit_from_the_initial_value_of_an_old_field() {
    let mut process = ControlledProcess::spawn(&build_evaluator("", "limits = { daily: 1 };"));
    process.send("this.limits.daily = 100");
    let members = "limits = { daily: 1 }; overrides = Object.create(this.limits);";
    let module = build_evaluator("", members);
    let error = process.upgrade(&module, "").unwrap_err();
    assert!(error.contains("this.overrides.__proto__ was the initial value"), "{error}");
    process.upgrade(&module, "Object.setPrototypeOf(this.overrides, this.limits)").unwrap();
    assert_eq!(process.query("this.overrides.daily"), "100");
}

#[test]
fn stored_object_does_not_get_a_class_that_needs_other_internal_state() {
    let mut process = ControlledProcess::spawn(&build_evaluator("", ""));
    for (old, new, cause) in [
        ("extends Map {}", "{}", "built-in base"),
        ("extends Map {}", "extends Set {}", "built-in base"),
        ("{}", "extends Array {}", "built-in base"),
        ("{}", "extends WeakMap {}", "built-in base"),
        ("{}", "{ #getFee() {} }", "private members"),
        ("{}", "{ get #fee() {} }", "private members"),
        ("{}", "{ #fee; }", "private members"),
        ("{}", "extends (class { #fee = 0; constructor() {} }) {}", "private members"),
    ] {
        let module = build_evaluator(&format!("class Book {new}"), "");
        for build in [build_evaluator, build_released_evaluator] {
            process.respawn(&build(&format!("class Book {old}"), ""));
            process.send("this.book = new Book(); this.book.total = 100");
            let error = process.upgrade(&module, "").expect_err(new);
            assert!(error.contains("this.book was") && error.contains(cause), "{error}");
            process.upgrade(&module, "this.book = Object.assign(new Book(), this.book)").unwrap();
            assert_eq!(process.query("this.book.total"), "100");
        }
    }
}

#[test]
fn stored_object_gets_a_class_that_needs_no_other_internal_state() {
    let legacy = "function Book() {} Book.prototype = Object.create(Array.prototype);";
    let statics =
        "class Book { static #count = 0; static #add() {} id = Book.#count; tag = '#a'; }";
    let mut process = ControlledProcess::spawn(&build_evaluator("", ""));
    for (old, new) in [
        ("class Book {}", statics),
        ("class Book {}", "class Book { Inner = class { #fee = 0 }; }"),
        ("class Book {}", "class Book extends Error {}"),
        ("class Book extends Map {}", "class Base extends Map {} class Book extends Base {}"),
        (legacy, legacy),
    ] {
        let module = build_evaluator(new, "added = 1;");
        for build in [build_evaluator, build_released_evaluator] {
            process.respawn(&build(old, ""));
            process.send("this.book = new Book(); this.book.total = 100");
            process.upgrade(&module, "").expect(new);
            assert_eq!(process.query("this.book instanceof Book && this.book.total"), "100");
        }
    }
}

#[test]
fn undeclared_field_that_becomes_private_is_not_reset() {
    let mut process = ControlledProcess::spawn(&build_evaluator("", ""));
    process.send("this.balance = 100");
    let module = build_evaluator("", "#balance = 0;");
    let error = process.upgrade(&module, "").unwrap_err();
    assert!(error.contains("the new field #balance"), "{error}");
    process.upgrade(&module, "this.#balance = this.balance").unwrap();
    process.upgrade(&module, "").unwrap();
    assert_eq!(process.query("this.#balance"), "100");
}

/// An expected failure: version 1 of the export does not say what a field's initial value shared.
#[test]
fn variable_cannot_newly_share_a_field_of_the_first_engine() {
    let module = build_released_evaluator("", "balances = new Map();");
    let mut process = ControlledProcess::spawn(&module);
    process.send("this.balances.set('alice', 100)");
    let module = build_evaluator("const balances = new Map();", "balances = balances;");
    let is_refused = process.upgrade(&module, "").is_err();
    expect_failure!(assert!(is_refused || process.query("balances.get('alice')") == "100"));
}

/// An expected failure: a private field is identified by its name, whichever class declares it.
#[test]
fn private_field_of_another_base_class_does_not_get_the_old_value() {
    let bases = "class Sales { #total = 0; add() { this.#total = 100 } }
        class Refunds { #total = 0; getRefunds() { return this.#total } }";
    let build = |heritage| build_text("a.js", &format_evaluator(bases, heritage, "")).unwrap();
    let mut process = ControlledProcess::spawn(&build("extends Sales"));
    process.send("this.add()");
    let is_refused = process.upgrade(&build("extends Refunds"), "").is_err();
    expect_failure!(assert!(is_refused || process.query("this.getRefunds()") == "0"));
}
