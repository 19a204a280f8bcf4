//! Modules of release `e4fe83b4`, which contain its engine and version 1 of the export.

use veract_javascript::{
    Error, Program, build_module, build_version_1_module, check_state_transfer, verify_source,
};
use veract_protocol::hash_object;

use crate::support::{ControlledProcess, build_evaluator, format_evaluator, get_sdk_directory};

pub fn build_old(declarations: &str, heritage: &str, members: &str) -> Vec<u8> {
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
    process.upgrade(&new, "").unwrap();
    let checks = "[this.status === OPEN, this.totals.get(Side.SELL), this.#balance,
        this.totals.get(STATES.closed)[0] instanceof Legacy, this.entries.push(1) === this.countEntries()]";
    assert_eq!(process.query(checks), "true,5,7,true,true");
    // The old engine must not take the new export for bytes.
    assert!(
        process
            .upgrade(&old, "previous.takeBytes()")
            .unwrap_err()
            .contains("build its source again")
    );

    let (declarations, members) =
        ("const Amount = veract.schema.list(veract.schema.u8);", "type = Amount;");
    process.respawn(&build_old(declarations, "", members));
    process.upgrade(&build_evaluator(declarations, members), "").unwrap();
    assert_eq!(process.query("this.type === Amount"), "true");
}

pub const MIXIN: &str =
    "const withList = (Base) => class extends Base { static list = []; static text = 'a' + 1 };";
const COUNTER: &str = "const ids = ((last) => new (class { next() { return ++last } })())(0);";
pub const WITH_LIST: &str = "extends withList(Object)";
const HIDDEN: &str =
    "const hidden = Object.create({ bytes: new Uint8Array(5), big: 2n ** 70n, date: new Date(0),
    long: 'a'.repeat(9000) + 'b'.repeat(9000), weak: new WeakMap(), set: new Set([1]) });";

/// The declarations, heritage and members of a program, a change that the old exporter omits, and its cause.
#[rustfmt::skip]
const OMISSIONS: &[[&str; 5]] = &[
    ["", "extends Map", "", "this.set(1, 5)", "the contents of this"],
    ["", "extends Map", "constructor() { super([[1, 5]]) }", "", "the contents of this"],
    ["const create = [() => (x) => x, () => (x) => x / 2], hidden = Object.create({ rule: create[0]() });", "", "",
        "hidden.__proto__.rule = null; void (hidden.__proto__.rule = create[1]())", "a change of"],
    ["", "extends Array", "", "this.push(5)", "the contents of this"],
    ["", "extends eval('Ma' + 'p')", "", "this.set(1, 5)", "the contents of this"],
    ["", "", "constructor() { return Object.assign(new Map(), { handleMessage: this.handleMessage,
        handleQuery: this.handleQuery }) }", "this.set(1, 5)", "the contents of this"],
    ["", "", "total = 0; constructor() { return new globalThis['Pro' + 'xy'](this, {}) }", "", "the contents of this"],
    [MIXIN, WITH_LIST, "", "Main.list.push(5)", "of the object in list"],
    [MIXIN, WITH_LIST, "", "Object.getPrototypeOf(Main).text = 0; Object.getPrototypeOf(Main).text = 'a' + 2", "property text"],
    [MIXIN, WITH_LIST, "", "this.list = Main.list", "a reference to the object in list"],
    [MIXIN, WITH_LIST, "list = Main.list;", "this.list.push(5)", "a reference to the object in list"],
    [COUNTER, "", "", "ids.next()", "the variable last"],
    [HIDDEN, "", "", "hidden.bytes[4] = 1", "the contents of"],
    [HIDDEN, "", "", "hidden.__proto__.big += 1n", "property big"],
    [HIDDEN, "", "", "hidden.date.setTime(1)", "the object in date"],
    [HIDDEN, "", "", "hidden.__proto__.long = hidden.long.slice(0, -1) + 'c'", "property long"],
    [HIDDEN, "", "", "hidden.weak.set(this, 1)", "the object in weak"],
    [HIDDEN, "", "", "hidden.set.clear()", "the object in set"],
    [HIDDEN, "", "", "Object.preventExtensions(hidden.set)", "the object in set"],
    ["const hidden = Object.create({ ids: (function* () {})() });", "", "", "", "unknown contents of the object in ids"],
    ["Math.SIDE = {};", "", "", "this.side = Math.SIDE", "a reference to the object in SIDE"],
    ["Math.SIDE = {};", "", "side = Math.SIDE;", "", "a reference to the object in SIDE"],
    ["const getMeta = () => import.meta;", "", "", "getMeta().total = 5", "import.meta"],
    ["const getMeta = () => import.meta;", "", "", "Object.setPrototypeOf(getMeta(), { total: 5 })", "import.meta"],
    ["const [first, second] = [Symbol(), Symbol()];", "", "[first] = false; [second] = true;", "this[first] = true", "of this"],
    ["const [first, second] = [Symbol(), Symbol()];", "", "[first] = true; [second] = true;", "delete this[first]", "of this"],
    ["const hidden = Object.create({ Money: function () {} });", "", "", "hidden.Money.prototype.total = 5", "property prototype"],
    ["", "", "static limit;", "delete Main.limit", "property limit of Main"],
    ["globalThis.limit = undefined;", "", "", "delete globalThis.limit", "property limit of globalThis"],
    ["", "", "static limit = 1;", "Object.defineProperty(Main, 'limit', { writable: false })", "property limit of Main"],
    ["", "", "", "Object.preventExtensions(globalThis)", "a change of globalThis"],
    ["const items = (function () { return arguments })(1);", "", "", "items[0] = 2", "the contents of items"],
    ["const items = new Function('a', 'return arguments')(1);", "", "", "items[0] = 2", "the contents of items"],
    ["const buffer = new ArrayBuffer(0);", "", "", "buffer.transfer()", "the contents of buffer"],
    ["const getTemplate = () => ((strings) => strings)`a`;", "", "", "this.key = getTemplate()", "tagged template"],
    ["const pattern = /a/;", "", "", "pattern.compile('b')", "the contents of pattern"],
    ["const hidden = Object.create(Proxy.revocable({}, {}));", "", "", "hidden.revoke()", "the contents of"],
    ["const gate = new Promise(() => {});", "", "", "void gate.then(() => {})", "the contents of gate"],
    ["const [first, second] = [Symbol(), Symbol()];", "", "static [first] = 0; static [second] = 0;", "Main[first] = 5", "of Main"],
    ["", "", "run = () => {};", "Object.defineProperty(this, 'run', { writable: false })", "property run of this"],
];

#[test]
fn upgrade_that_the_old_exporter_would_truncate_is_refused_until_the_new_class_accepts_that() {
    let plain = build_evaluator("", "");
    let accepting = build_evaluator("", "static acceptsStateLoss = true;");
    let takes =
        "for (const name of ['length', 'limit', 'list', 'side', 'handleMessage', 'handleQuery'])
        if (previous.has(name)) previous.take(name)";
    let check_omissions = |omissions: &[[&str; 5]]| {
        let mut process = ControlledProcess::spawn(&plain);
        for [declarations, heritage, members, change, cause] in omissions {
            let old = build_old(declarations, heritage, members);
            process.respawn(&old);
            process.send(change);
            let error = process.upgrade(&plain, takes).expect_err(change);
            assert!(
                error.contains(cause) && error.contains("acceptsStateLoss"),
                "{change}: {error}"
            );
            assert!(process.upgrade(&old, "").unwrap_err().contains("build its source again"));
            process.upgrade(&accepting, takes).expect(change);
        }
    };
    std::thread::scope(|scope| {
        for omissions in OMISSIONS.chunks(12) {
            scope.spawn(move || check_omissions(omissions));
        }
    });
}

#[test]
fn old_module_whose_hidden_state_is_unchanged_is_upgraded_directly() {
    let (declarations, members) = (
        format!(
            "{MIXIN} {COUNTER} {HIDDEN} await 0; let count = 0; const library = Object.create({{ Money: function () {{}} }});
             const terms = 'x'.repeat(50000), products = Array.from({{ length: 1000 }}, (_, id) => [terms, terms + id, terms.slice(id)]);
             const generator = [1].values();
             const Amounts = veract.schema.list(veract.schema.u64);"
        ),
        "static sum = 1; static #calls = 0; static interface = { message: Amounts };
         book = { bids: [{ price: 1 }], bytes: new Uint8Array(4), names: new Map([['a', {}]]) };
         last = this.book.bids[0]; run = () => this.last;",
    );
    let mut process = ControlledProcess::spawn(&build_old(&declarations, WITH_LIST, members));
    process.send(
        "this.total = 5; this.book.bids.pop(); this.book.names.clear(); this.book.bytes[0] = 1;
         Main.list.push(1); Main.list.pop(); Main.sum += 0.5; Main.sum -= 0.5;
         hidden.set.add(2).delete(2); hidden.long.at(-1); Amounts.decode(Amounts.encode([1n]));
         console.log(new Date(0), /a/.test('a'), JSON.stringify(Math.max(1)), veract.decodeJson(veract.encodeText('1')));
         try { atob('?') } catch (error) { String(error) }
         void (async () => { for await (const item of [1]); for await (const item of (async function* () { yield 1 })()); })();
         void (async () => veract.schema.u64.decode(await context.request(context.process, '0')))().catch(() => {});
         new library.Money(); count++; Main.#calls++; globalThis.added = 1",
    );
    // The export has the changes of the variables, so `migrate` can take them.
    let takes = "previous.abandonAwaits(); this.taken = ['count', 'Main.#calls', 'globalThis.added'].map((name) => previous.take(name))";
    process.upgrade(&build_evaluator("", "book; last;"), takes).unwrap();
    assert_eq!(process.query("[this.total, this.last.price, this.taken]"), "5,1,1,1,1");

    process.respawn(&build_old("", "extends Map", "exportState() { return 'all' }"));
    process.send("this.set(1, 5)");
    process.upgrade(&build_old("", "", ""), "previous.takeBytes()").unwrap();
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
    let error = process.upgrade(&build_old(&exchanged, "", ""), "").unwrap_err();
    assert!(error.contains("build its source again"), "{error}");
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

#[test]
fn old_field_with_another_initial_function_fails_the_upgrade_and_an_old_module_can_accept_losses() {
    let declarations = "function open() { return 1 } function closed() { return 0 }";
    let mut process = ControlledProcess::spawn(&build_old(declarations, "", "state = closed;"));
    let accepting = build_old(declarations, "", "state = closed; static acceptsStateLoss = true;");
    process.upgrade(&accepting, "").unwrap();
    let error = process.upgrade(&build_evaluator(declarations, "state = open;"), "").unwrap_err();
    assert!(error.contains("this.state was the function closed"), "{error}");
    process.upgrade(&build_evaluator(declarations, "state = closed;"), "").unwrap();
}
