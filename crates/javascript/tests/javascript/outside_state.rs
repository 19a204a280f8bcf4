//! Upgrades of a process whose state or constants are outside its fields.

use veract_harness::{Harness, derive_public_key};
use veract_protocol::{Action, Controller, Hash, ProcessId, Spawn, Status};

use crate::support::build_text;

const SOURCE: &str = include_str!("../../../../sdk/javascript-guest/tests/outside-state.js");

struct Fixture {
    harness: Harness,
    module: Hash,
}

impl Fixture {
    fn new() -> Self {
        let harness = Harness::with_tracing().unwrap();
        let module = harness.load_module(&build_text("a.js", SOURCE).unwrap()).unwrap();
        Self { harness, module }
    }

    /// Spawns a process, and evaluates `code` in it.
    fn spawn(&mut self, code: &'static str) -> ProcessId {
        let key = derive_public_key("owner");
        let spawn =
            Spawn { controller: Some(Controller::Key(key)), ..Spawn::new(self.module, key) };
        let process = self.harness.spawn_with_parameters(spawn, "").unwrap().process;
        let outcome = self.harness.send_message(key, process, code).unwrap().outcome;
        assert_eq!(outcome.status, Status::Success, "{outcome:?}");
        process
    }

    /// Returns the value of `migration`, or the error.
    fn upgrade(
        &mut self,
        process: ProcessId,
        module: Hash,
        migration: &str,
    ) -> Result<String, String> {
        let (key, payload) = (derive_public_key("owner"), migration.to_owned());
        let result = self.harness.send_action(key, process, Action::Upgrade(module), payload);
        let outcome = result.unwrap().outcome;
        let output = String::from_utf8_lossy(&outcome.output).into_owned();
        if outcome.status == Status::Success { Ok(output) } else { Err(output) }
    }
}

#[test]
fn change_outside_the_fields_fails_the_upgrade_until_it_is_taken() {
    let mut fixture = Fixture::new();
    for (code, name) in [
        ("nextId()", "nextId"),
        ("this.nextOrderId()", "this.nextOrderId"),
        ("this.limit = 5", "this.limit"),
        ("this.entries.push(1)", "this.countEntries"),
        ("secrets.set(this, 5)", "secrets"),
        ("ids.next()", "ids"),
        ("letters.next()", "letters"),
        ("defaults.alice = 5", "defaults"),
        ("increment(1)", "increment"),
        ("bytes[0] = 5", "bytes"),
        ("models.Order.count++", "models"),
        ("ready.resolve(5)", "ready"),
        ("ready.promise.then(() => this.limit++)", "ready"),
        ("start.setTime(5)", "start"),
        ("symbol = SYMBOLS[1]", "symbol"),
        ("strategy = generateIds", "strategy"),
        ("Side.prototype.count = 5", "Side"),
        ("delete Side.SELL", "Side.SELL"),
        ("Object.setPrototypeOf(this, Object.create(Main.prototype))", "this.__proto__"),
    ] {
        let process = fixture.spawn(code);
        let error = fixture.upgrade(process, fixture.module, "").expect_err(code);
        assert!(error.contains(&format!("previous.take(\"{name}\")")), "{code}: {error}");
        let result =
            fixture.upgrade(process, fixture.module, &format!("void previous.take('{name}')"));
        assert!(result.is_ok(), "{code}: {result:?}");
    }
}

#[test]
fn change_of_an_attribute_or_a_hidden_item_fails_the_upgrade_until_it_is_taken() {
    let mut fixture = Fixture::new();
    let mut undetected = Vec::new();
    for (code, name) in [
        ("delete Account.lastOwner", "Account.lastOwner"),
        ("delete globalThis.lastSender", "globalThis.lastSender"),
        ("Object.defineProperty(Account, 'count', { writable: false })", "Account.count"),
        ("Object.defineProperty(globalThis, 'Math', { writable: false })", "globalThis.Math"),
        ("Object.defineProperty(globalThis, 'lastSender', { get() {} })", "globalThis.lastSender"),
        ("Object.preventExtensions(globalThis)", "globalThis"),
        ("argumentList[0] = 2", "argumentList"),
        ("mappedArguments[0] = 2", "mappedArguments"),
        ("emptyBuffer.transfer()", "emptyBuffer"),
    ] {
        let process = fixture.spawn(code);
        let Err(error) = fixture.upgrade(process, fixture.module, "") else {
            undetected.push(code);
            continue;
        };
        assert!(error.contains(&format!("previous.take(\"{name}\")")), "{code}: {error}");
        let migration = format!("previous.take('{name}'), 1");
        assert_eq!(fixture.upgrade(process, fixture.module, &migration), Ok("1".into()), "{code}");
    }
    assert_eq!(undetected, [""; 0]);
}

#[test]
fn field_still_refers_to_the_strings_of_a_tagged_template_or_the_upgrade_fails() {
    let mut fixture = Fixture::new();
    let process = fixture.spawn("this.totals = new Map([[getTemplate(), 5]])");
    let check = "this.totals.get(getTemplate())";
    assert_eq!(fixture.upgrade(process, fixture.module, check), Ok("5".to_owned()));
    let module = build_text("a.js", &format!("const other = String.raw`other`; {SOURCE}")).unwrap();
    let module = fixture.harness.load_module(&module).unwrap();
    assert_eq!(fixture.upgrade(process, module, check), Ok("5".to_owned()));
    let module = build_text("a.js", &SOURCE.replace("`total`", "`sum`")).unwrap();
    let module = fixture.harness.load_module(&module).unwrap();
    let error = fixture.upgrade(process, module, "").unwrap_err();
    assert!(error.contains("of the tagged template") && error.contains("code lacks"), "{error}");
}

#[test]
fn reading_or_restoring_a_value_outside_the_fields_is_no_change() {
    let mut fixture = Fixture::new();
    let process = fixture.spawn(
        "new Legacy(); nextId(); nextId(-1); secrets.get(this); this.countEntries(); createCounter()();
         OPEN.name = ['op', 'en'].join(''); generateIds().next()",
    );
    assert_eq!(fixture.upgrade(process, fixture.module, "1"), Ok("1".to_owned()));
}

#[test]
fn field_still_refers_to_its_constant_after_an_upgrade() {
    let mut fixture = Fixture::new();
    let process = fixture.spawn("this.totals = new Map([[Side.SELL, 5], [STATES.closed, 6]])");
    let checks =
        "[this.status === OPEN, this.totals.get(Side.SELL), this.totals.get(STATES.closed),
        this.entries.push(1) === this.countEntries()]";
    assert_eq!(fixture.upgrade(process, fixture.module, checks), Ok("true,5,6,true".to_owned()));
}

#[test]
fn field_that_refers_to_a_changed_or_removed_constant_fails_the_upgrade() {
    let mut fixture = Fixture::new();
    for (old, new, cause) in [("rate: 1", "rate: 2", "changes"), ("FEE", "CHARGE", "lacks")] {
        let module = build_text("a.js", &SOURCE.replace(old, new)).unwrap();
        let module = fixture.harness.load_module(&module).unwrap();
        let process = fixture.spawn("this.fee = FEE");
        let error = fixture.upgrade(process, module, "").unwrap_err();
        let expected = format!("this.fee was an object of FEE, which the new code {cause}");
        assert!(error.contains(&expected), "{error}");
        let migration = "(this.fee = { ...this.fee }).rate";
        assert_eq!(fixture.upgrade(process, module, migration), Ok("1".to_owned()));
    }
}

#[test]
fn private_fields_of_one_name_and_a_sealed_instance_are_kept() {
    let mut fixture = Fixture::new();
    let process = fixture.spawn("this.addToBase(5); this.#balance = 7; Object.seal(this)");
    let checks = "[this.addToBase(0), this.#balance, Object.isExtensible(this)]";
    assert_eq!(fixture.upgrade(process, fixture.module, checks), Ok("5,7,false".to_owned()));
}

#[test]
fn change_to_a_builtin_object_fails_the_upgrade() {
    let mut fixture = Fixture::new();
    for (code, name) in [
        ("Math.total = 5", "globalThis.Math"),
        ("Math.max = Math.min", "globalThis.Math"),
        ("Array.prototype.map.total = 5", "globalThis.Array"),
        ("Error.stackTraceLimit = 3", "Error.stackTraceLimit"),
        ("Object.setPrototypeOf(globalThis, {})", "globalThis.__proto__"),
        ("delete globalThis.escape", "globalThis.escape"),
        ("Object.getPrototypeOf(new Set().keys()).total = 5", "built-in prototypes"),
    ] {
        let process = fixture.spawn(code);
        let error = fixture.upgrade(process, fixture.module, "").unwrap_err();
        assert!(error.contains(&format!("{name} has changed")), "{code}: {error}");
        let migration = format!("previous.take('{name}'), 1");
        assert_eq!(fixture.upgrade(process, fixture.module, &migration), Ok("1".to_owned()));
    }
}

#[test]
fn read_of_a_lazy_property_is_no_change() {
    let mut fixture = Fixture::new();
    let process = fixture.spawn("Object.prototype.toString.call(globalThis)");
    assert_eq!(fixture.upgrade(process, fixture.module, "1"), Ok("1".to_owned()));
}
