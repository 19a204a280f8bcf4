//! Modules of release `e4fe83b4`, which contain its engine and version 1 of the export.

use veract_javascript::{
    Error, Program, build_module, build_version_1_module, check_state_transfer, verify_source,
};
use veract_protocol::hash_object;

use crate::support::{ControlledProcess, build_evaluator, format_evaluator, get_sdk_directory};

fn build_old(declarations: &str, heritage: &str, members: &str) -> Vec<u8> {
    let text = format_evaluator(declarations, heritage, members);
    build_version_1_module(&Program::from_text("a.js", &text)).unwrap()
}

#[test]
fn module_of_the_release_is_reproduced_and_its_source_verified() {
    let program = Program::from_text("a.js", "export default class {}");
    let mut module = build_version_1_module(&program).unwrap();
    // The hash of what `veract build` of that release writes.
    assert_eq!(
        hash_object(&module).to_string(),
        "fcf9ad980dda9ac7447b53219ba9bca739b2fd2ae0a57b40c9a63cdd5bab5e27"
    );
    assert_eq!(verify_source(&module).unwrap(), program);
    module[100_000] ^= 1;
    assert!(matches!(verify_source(&module), Err(Error::Mismatch)));
}

#[test]
fn export_of_version_1_migrates_with_its_classes_and_constants() {
    let program = Program::read(&get_sdk_directory().join("tests/outside-state.js")).unwrap();
    let (old, new) = (build_version_1_module(&program).unwrap(), build_module(&program).unwrap());
    let mut process = ControlledProcess::spawn(&old);
    process.send("this.totals = new Map([[Side.SELL, 5], [STATES.closed, [new Legacy(), 'text']]]); this.#balance = 7");
    check_state_transfer(&old, &new).unwrap();
    process.upgrade(&new, "").unwrap();
    let checks = "[this.status === OPEN, this.totals.get(Side.SELL), this.#balance,
        this.totals.get(STATES.closed)[0] instanceof Legacy, this.entries.push(1) === this.countEntries()]";
    assert_eq!(process.query(checks), "true,5,7,true,true");
    // The old engine must not take the new export for bytes.
    assert!(process.upgrade(&old, "previous.takeBytes()").unwrap_err().contains("unknown tag"));

    let (declarations, members) =
        ("const Amount = veract.schema.list(veract.schema.u8);", "type = Amount;");
    process.respawn(&build_old(declarations, "", members));
    process.upgrade(&build_evaluator(declarations, members), "").unwrap();
    assert_eq!(process.query("this.type === Amount"), "true");
}

#[test]
fn upgrade_that_the_old_exporter_would_truncate_is_refused_until_the_new_class_accepts_that() {
    let (plain, accepting) =
        (build_evaluator("", ""), build_evaluator("", "static acceptsStateLoss = true;"));
    let mixin = "const withList = (Base) => class extends Base { static deposits = [] };";
    let counter = "const ids = ((last) => new (class { next() { return ++last } })())(0);";
    for (declarations, heritage, members, cause) in [
        (mixin, "extends withList(Object)", "", "the static field deposits, which Main reaches"),
        (counter, "", "", "the captured variable last, which ids reaches"),
        ("Math.SIDE = {};", "", "", "the identity of Math.SIDE"),
        ("", "extends Map", "", "extends a built-in class"),
        ("", "", "constructor() { return new Proxy(this, {}) }", "behind the proxy"),
    ] {
        let old = build_old(declarations, heritage, members);
        let error = check_state_transfer(&old, &plain).unwrap_err().to_string();
        assert!(error.contains(cause) && error.contains("acceptsStateLoss"), "{error}");
        // Without a client's check, as for a controlling process, the migration refuses.
        let mut process = ControlledProcess::spawn(&old);
        let same = build_module(&verify_source(&old).unwrap()).unwrap();
        assert!(process.upgrade(&same, "").unwrap_err().contains(cause));
        check_state_transfer(&old, &accepting).unwrap();
        process.upgrade(&accepting, "").unwrap();
    }
    let stateless = "const withName = (Base) => class extends Base { name = 'a'; #id = 1; getId() { return this.#id } };";
    check_state_transfer(&build_old(stateless, "extends withName(Object)", ""), &plain).unwrap();
    check_state_transfer(&build_old("", "extends Map", "exportState() { return '' }"), &plain)
        .unwrap();
}

#[test]
fn upgrade_that_no_client_has_checked_is_refused_if_the_old_source_could_hide_state() {
    let (plain, accepting) =
        (build_evaluator("", ""), build_evaluator("", "static acceptsStateLoss = true;"));
    let old_plain = build_old("", "", "");
    let mixin = "const withList = (Base) => class extends Base { static list = [] };";
    let mut process = ControlledProcess::spawn(&old_plain);
    for (declarations, heritage, members, change, cause) in [
        ("", "extends Map", "", "this.set(1, 5)", "base class"),
        ("const Store = Map;", "extends Store", "", "this.set(1, 5)", "base class"),
        (mixin, "extends withList(Object)", "", "Main.list.push(5)", "not declared at the top"),
        ("", "", "constructor() { return new Proxy(this, {}) }", "this.total = 5", "a proxy"),
        ("const getMeta = () => import.meta;", "", "", "getMeta().total = 5", "import.meta"),
    ] {
        let old = build_old(declarations, heritage, members);
        process.respawn(&old);
        process.send(change);
        let same = build_module(&verify_source(&old).unwrap()).unwrap();
        assert!(process.upgrade(&same, "").unwrap_err().contains("acceptsStateLoss"));
        for next in [&plain, &old_plain, &old] {
            let error = process.upgrade(next, "").expect_err(change);
            assert!(error.contains(cause) && error.contains("acceptsStateLoss"), "{error}");
        }
        process.upgrade(&accepting, "").unwrap();
    }
}

#[test]
fn old_module_without_hidden_state_is_upgraded_directly_or_through_its_own_source() {
    let plain = build_evaluator("", "");
    let mut process = ControlledProcess::spawn(&build_old("class Base {}", "extends Base", ""));
    process.send("this.total = 5");
    process.upgrade(&build_old("", "", ""), "").unwrap();
    process.upgrade(&plain, "").unwrap();
    assert_eq!(process.query("this.total"), "5");

    process.respawn(&build_old("", "extends Map", "exportState() { return 'all' }"));
    process.upgrade(&plain, "previous.takeBytes()").unwrap();

    let stateless = "const withName = (Base) => class extends Base { getName() { return 'a' } };";
    let old = build_old(stateless, "extends withName(Object)", "");
    process.respawn(&old);
    process.send("this.total = 5");
    assert!(process.upgrade(&plain, "").unwrap_err().contains("its own source"));
    process.upgrade(&build_module(&verify_source(&old).unwrap()).unwrap(), "").unwrap();
    process.upgrade(&plain, "").unwrap();
    assert_eq!(process.query("this.total"), "5");
}

#[test]
fn bundled_classes_of_an_old_export_need_their_names() {
    let format_classes = |sale: &str, refund: &str| {
        format!(
            "var {sale} = class {{ get sign() {{ return 1 }} }}; var {refund} = class {{ get sign() {{ return -1 }} }};"
        )
    };
    let old = build_old(&format_classes("Entry", "Entry2"), "", "");
    let mut process = ControlledProcess::spawn(&old);
    process.send("this.entries = [new Entry(), new Entry2()]");
    let exchanged = format_classes("Entry2", "Entry");
    assert!(check_state_transfer(&old, &build_old(&exchanged, "", "")).is_err());
    assert!(process.upgrade(&build_old(&exchanged, "", ""), "").unwrap_err().contains("bundler"));
    let error = process.upgrade(&build_evaluator(&exchanged, ""), "").unwrap_err();
    assert!(error.contains("previousNames = { \"version 1\": { \"Entry\": "), "{error}");
    let names = "static previousNames = { 'version 1': { Entry: Entry2, Entry2: Entry } };";
    process.upgrade(&build_evaluator(&exchanged, names), "").unwrap();
    assert_eq!(process.query("this.entries.map((entry) => entry.sign)"), "1,-1");
}

#[test]
fn upgrade_of_a_script_that_awaits_to_an_earlier_rust_sdk_is_refused() {
    let script = build_evaluator("", "async pay(context) { await context.request('') }");
    let earlier = include_bytes!("../../../harness/tests/fixtures/merged-keys.wasm");
    assert!(check_state_transfer(&script, earlier).unwrap_err().to_string().contains("Rust SDK"));
    check_state_transfer(&build_evaluator("", ""), earlier).unwrap();
    check_state_transfer(&script, veract_examples::LEDGER.bytes).unwrap();
}
