//! Upgrades to changed source, in which a name or an initial value could come to mean something else.

use veract_javascript::{Program, build_module};

use crate::support::{ControlledProcess, build_evaluator, format_evaluator};

const SALE: &str = "class { getValue() { return 100 } }";
const REFUND: &str = "class { getValue() { return -30 } }";
const TOTAL: &str = "this.entries.map((entry) => entry.getValue())";

fn build_bundle(names: [&str; 2], classes: [&str; 2], members: &str) -> Vec<u8> {
    let declarations =
        format!("var {} = {}; var {} = {};", names[0], classes[0], names[1], classes[1]);
    build_evaluator(&declarations, &format!("entries = []; {members}"))
}

fn build_files(files: &[(&str, &str)]) -> Vec<u8> {
    let files = files.iter().map(|(path, text)| (path.to_string(), text.to_string())).collect();
    build_module(&Program { entry: "a.js".to_owned(), files }).unwrap()
}

/// Returns the id in the entry of `previousNames` that `error` proposes.
fn parse_program_id(error: &str) -> &str {
    error.split_once("previousNames = { \"").expect(error).1.split_once('"').unwrap().0
}

#[test]
fn objects_keep_their_classes_when_a_bundler_exchanges_the_names() {
    for [first, second] in
        [["Entry", "Entry2"], ["Entry", "Entry$1"], ["EntryV1", "EntryV12"], ["e", "t"]]
    {
        let mut process =
            ControlledProcess::spawn(&build_bundle([first, second], [SALE, REFUND], ""));
        process.send(&format!("this.entries.push(new {first}(), new {second}())"));
        process.upgrade(&build_bundle([second, first], [SALE, REFUND], ""), "").unwrap();
        assert_eq!(process.query(TOTAL), "100,-30");

        let fixed_sale = &SALE.replace("100", "101");
        process.upgrade(&build_bundle([second, first], [fixed_sale, REFUND], ""), "").unwrap();
        assert_eq!(process.query(TOTAL), "101,-30");

        // Nothing tells apart two classes that both have changed.
        let classes = [SALE, &REFUND.replace("30", "31")];
        let error = process.upgrade(&build_bundle([first, second], classes, ""), "").unwrap_err();
        let id = parse_program_id(&error);
        let names = format!(
            "static previousNames = {{ '{id}': {{ {second}: {first}, {first}: {second} }} }};"
        );
        process.upgrade(&build_bundle([first, second], classes, &names), "").unwrap();
        assert_eq!(process.query(TOTAL), "100,-31");
    }
}

#[test]
fn private_fields_do_not_exchange_their_values_with_their_names_or_classes() {
    let build_minified = |[balance, fee]: [&str; 2]| {
        let text = format!(
            "var e=class{{#{balance}=5;#{fee}=1;handleQuery(n){{n.writeOutput(`${{this.#{balance}}}`)}}\
            migrate(n,r,o){{if(o.length)this.#{balance}=r.take('#e'),this.#{fee}=r.take('#t')}}}};export{{e as default}}"
        );
        build_files(&[("a.js", &text)])
    };
    let mut process = ControlledProcess::spawn(&build_minified(["e", "t"]));
    process.upgrade(&build_minified(["e", "t"]), "").unwrap();
    let error = process.upgrade(&build_minified(["t", "e"]), "").unwrap_err();
    assert!(error.contains("#e may be another field"), "{error}");
    process.upgrade(&build_minified(["t", "e"]), "take").unwrap();
    assert_eq!(process.query(""), "5");

    let mixins = "const withSales = (Base) => class extends Base { #total = 1; getSales() {} };
        const withRefunds = (Base) => class extends Base { #total = 2; getRefunds() {} };";
    let build =
        |heritage, members| build_files(&[("a.js", &format_evaluator(mixins, heritage, members))]);
    process.respawn(&build("extends withSales(withRefunds(Object))", ""));
    process.upgrade(&build("extends withSales(withRefunds(Object))", "fee = 1;"), "").unwrap();
    let error = process.upgrade(&build("extends withRefunds(withSales(Object))", "fee = 1;"), "");
    assert!(error.unwrap_err().contains("#total (1 of 2) may be another field"));
}

#[test]
fn class_is_found_beside_a_variable_of_its_name_and_not_by_an_alias() {
    let orders = format!("export const Sale = {SALE}; export const Refund = {REFUND};");
    let format_main = |declarations: &str| {
        let imports = "import { Sale, Refund } from './orders.js';";
        format_evaluator(&format!("{imports} {declarations}"), "", "entries = [];")
    };
    let first = [("a.js", &*format_main("const Current = Sale;")), ("orders.js", &orders)];
    let mut process = ControlledProcess::spawn(&build_files(&first));
    process.send("this.entries.push(new Current())");
    let main = format_main("import './types.js'; const Current = Refund;");
    let second = [("a.js", &*main), ("orders.js", &orders), ("types.js", "const Sale = {};")];
    process.upgrade(&build_files(&second), "").unwrap();
    assert_eq!(process.query(TOTAL), "100");
}

#[test]
fn new_field_or_closure_cannot_keep_the_initial_value_of_an_old_field() {
    let mut process = ControlledProcess::spawn(&build_evaluator("", "balances = new Map();"));
    process.send("this.balances.set('alice', 5)");
    let closure = "balances = new Map(); count = ((map) => () => map.size)(this.balances);";
    let error = process.upgrade(&build_evaluator("", closure), "").unwrap_err();
    assert!(error.contains("this.count refers to the initial value of this.balances"), "{error}");

    let field = build_evaluator("", "balances = new Map(); teller = { source: this.balances };");
    let error = process.upgrade(&field, "").unwrap_err();
    assert!(error.contains("this.teller.source was the initial value of this.balances"), "{error}");
    process.upgrade(&field, "this.teller.source = this.balances").unwrap();
    assert_eq!(process.query("this.teller.source.get('alice')"), "5");
}

#[test]
fn taken_value_is_checked_wherever_migrate_stores_it() {
    let module = build_evaluator("class Deposit { #amount = 5 } let deposits = [];", "");
    let mut process = ControlledProcess::spawn(&module);
    process.send("deposits.push(new Deposit())");
    let error = process.upgrade(&module, "deposits = previous.take('deposits')").unwrap_err();
    assert!(error.contains("deposits[...] was an object with the private field"), "{error}");
}

#[test]
fn constants_that_differ_only_in_their_closures_cannot_be_reordered_unnoticed() {
    let build = |plans: &str, members: &str| {
        let factory = "const createPlan = (percent) => ({ getFee: () => percent });";
        build_evaluator(&format!("{factory} const PLANS = {plans};"), members)
    };
    let mut process = ControlledProcess::spawn(&build("[createPlan(2), createPlan(9)]", ""));
    process.send("this.plan = PLANS[0]");
    process.upgrade(&build("[createPlan(2), createPlan(9)]", "fee = 1;"), "").unwrap();
    let error =
        process.upgrade(&build("[createPlan(9), createPlan(2)]", "fee = 1;"), "").unwrap_err();
    let names = format!(
        "fee = 1; static previousNames = {{ '{}': {{ PLANS }} }};",
        parse_program_id(&error)
    );
    process.upgrade(&build("[createPlan(3), createPlan(9)]", &names), "").unwrap();
    assert_eq!(process.query("this.plan.getFee()"), "3");

    // A property's name identifies its object.
    process.respawn(&build("{ basic: createPlan(2), full: createPlan(9) }", ""));
    process.send("this.plan = PLANS.basic");
    process.upgrade(&build("{ basic: createPlan(3), full: createPlan(9) }", ""), "").unwrap();
    assert_eq!(process.query("this.plan.getFee()"), "3");
}

#[test]
fn field_that_holds_a_method_does_not_get_another_one_unnoticed() {
    let build = |name: &str, body: &str| {
        build_evaluator("", &format!("phase = this.{name}; announced() {{}} open() {{ {body} }}"))
    };
    let mut process = ControlledProcess::spawn(&build("open", "return 1"));
    process.upgrade(&build("open", "return 2"), "").unwrap();
    let error = process.upgrade(&build("announced", "return 2"), "").unwrap_err();
    assert!(error.contains("this.phase was the function open"), "{error}");
    let migration = "this.phase = this[previous.take('this.phase')]";
    process.upgrade(&build("announced", "return 2"), migration).unwrap();
    assert_eq!(process.query("this.phase()"), "2");
}

#[test]
fn contents_of_an_instance_must_be_taken_if_the_new_class_cannot_hold_them() {
    let build = |heritage| build_files(&[("a.js", &format_evaluator("", heritage, ""))]);
    let mut process = ControlledProcess::spawn(&build("extends Map"));
    process.send("this.set('total', 10)");
    assert!(process.upgrade(&build(""), "").unwrap_err().contains("previous.take(\"this\")"));
    process.upgrade(&build(""), "this.totals = previous.take('this')").unwrap();
    assert_eq!(process.query("this.totals.get('total')"), "10");

    let module = build("extends WeakMap");
    process.respawn(&module);
    assert!(process.upgrade(&module, "").unwrap_err().contains("built-in base class"));
}

#[test]
fn accessor_that_a_handler_has_replaced_fails_the_upgrade() {
    let members = "constructor() { Object.defineProperty(this, 'total', { get: () => 0, configurable: true }) }";
    let module = build_evaluator("", members);
    let mut process = ControlledProcess::spawn(&module);
    process.upgrade(&module, "").unwrap();
    process.send("void Object.defineProperty(this, 'total', { get: () => 100 })");
    assert!(process.upgrade(&module, "").unwrap_err().contains("the getter or setter total"));
    assert_eq!(process.query("this.total"), "100");
}

#[test]
fn reference_to_one_of_two_equal_templates_is_kept_only_by_the_same_program() {
    let (first, second) = ("const getBuy = () => tag`a`;", "const getSell = () => tag`a`;");
    let build_module = |left: &str, right: &str| {
        build_evaluator(&format!("const tag = (strings) => strings; {left} {right}"), "")
    };
    let module = build_module(first, second);
    let mut process = ControlledProcess::spawn(&module);
    process.send("this.side = getBuy()");
    process.upgrade(&module, "").unwrap();
    assert!(
        process.upgrade(&build_module(second, first), "").unwrap_err().contains("equal tagged")
    );
    assert_eq!(process.query("this.side === getBuy()"), "true");
}
