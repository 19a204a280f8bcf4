//! Awaited requests: their failures, and their replies across an upgrade.

use veract_examples::LEDGER;
use veract_harness::Execution;
use veract_protocol::{ProcessId, ProcessLimits, Status};

use crate::support::{ControlledProcess, build_evaluator, build_text, spawn_controlled};

const WALLET: &str = "balance = 100; outputs = [];
    async pay(context, target, payload, wrapError = (error) => error) {
        this.balance -= 10;
        try { await context.request(target, payload) } catch (error) { this.balance += 10; throw wrapError(error) }
    }
    handleTimerMessage(context, payload) { return this.handleMessage(context, payload) }";

/// Returns a wallet, and a process that fails for the payload "fail" and otherwise outputs its payload.
fn spawn_wallet(module: &[u8]) -> (ControlledProcess, ProcessId) {
    let text = "export default class { handleMessage(context, payload) {
        if (String.fromCharCode(...payload) === 'fail') throw new Error('refused');
        context.writeOutput(payload) } }";
    let mut wallet = ControlledProcess::spawn(module);
    let bank = build_text("a.js", text).unwrap();
    let bank = spawn_controlled(&mut wallet.harness, &bank, ProcessLimits::default());
    (wallet, bank)
}

/// Returns the first line of each event with `tag`.
fn list_events(executions: &[Execution], tag: &str) -> Vec<String> {
    let events = executions.iter().flat_map(|execution| &execution.result.events);
    let get_line = |data: &[u8]| String::from_utf8_lossy(data).lines().next().unwrap().to_owned();
    events.filter(|event| event.tag == tag).map(|event| get_line(&event.data)).collect()
}

#[test]
fn refund_stands_and_is_reported_if_no_await_reads_its_error() {
    let (mut wallet, bank) = spawn_wallet(&build_evaluator("", WALLET));
    for (wrap_error, expected) in [
        ("undefined", "RequestError: the request failed as aborted: Error: refused"),
        ("() => new Error('replaced')", "Error: replaced"),
    ] {
        wallet.send(&format!(
            "(async () => {{ const [a, b] = [1, 2].map(() => this.pay(context, '{bank}', 'fail', {wrap_error}));
                try {{ await a; await b }} catch {{}} }})()"
        ));
        let executions = wallet.harness.deliver_all().unwrap();
        assert_eq!(wallet.query("this.balance"), "100");
        assert_eq!(list_events(&executions, "unhandled_rejection"), [expected]);
    }
}

#[test]
fn error_in_the_slot_of_a_reply_is_reported_once_no_handler_can_await_it() {
    let (mut wallet, bank) = spawn_wallet(&build_evaluator("", WALLET));
    let start = format!(
        "const failing = context.request('{bank}', '').then(() => {{ throw new Error('bug') }});"
    );
    for (rest, expected) in [("try { await failing } catch {}", &[][..]), ("", &["Error: bug"])] {
        wallet.send(&format!(
            "(async () => {{ {start} await context.request('{bank}', ''); {rest} }})()"
        ));
        assert_eq!(
            list_events(&wallet.harness.deliver_all().unwrap(), "unhandled_rejection"),
            expected
        );
    }
    // Nothing refers to this promise, so an unrelated handler does not keep its slot from failing.
    wallet.send("new Promise(() => {})");
    wallet.send(&format!("void context.request('{bank}', '').then(() => {{ this.balance = 0; throw new Error('bug') }})"));
    let executions = wallet.harness.deliver_all().unwrap();
    assert_eq!(executions.last().unwrap().result.outcome.status, Status::Aborted);
    assert_eq!(wallet.query("this.balance"), "100");
}

#[test]
fn type_error_that_no_handler_can_await_rolls_back_the_slot_of_a_failure() {
    let (mut wallet, bank) = spawn_wallet(&build_evaluator("", WALLET));
    wallet.send(&format!("void this.pay(context, '{bank}', 'fail', () => null.balance)"));
    let executions = wallet.harness.deliver_all().unwrap();
    assert_eq!(executions.last().unwrap().result.outcome.status, Status::Aborted);
}

#[test]
fn late_failure_without_a_handler_is_reported() {
    let (mut wallet, bank) = spawn_wallet(&build_evaluator("", WALLET));
    wallet
        .send(&format!("context.request('{bank}', 'fail', {{ timeoutUs: 10 }}).catch(() => {{}})"));
    wallet.harness.fire_timers(100).unwrap();
    assert_eq!(list_events(&wallet.harness.deliver_all().unwrap(), "unhandled_rejection").len(), 1);
}

#[test]
fn request_of_a_migration_does_not_get_the_reply_to_a_timer_of_its_slot() {
    let module = build_evaluator("", &format!("{WALLET} handleReply() {{}}"));
    let (mut wallet, bank) = spawn_wallet(&module);
    wallet.send(&format!(
        "context.startTimer({{ timeoutUs: 10 }}, `context.request('{bank}', 'price')`)"
    ));
    wallet.harness.skip_time(100);
    let request = format!(
        "context.request('{bank}', 'loan').then((output) => this.outputs.push(veract.decodeText(output)))"
    );
    wallet.upgrade(&module, &format!("previous.abandonAwaits(); {request}")).unwrap();
    assert_eq!(wallet.harness.deliver_all().unwrap().len(), 4);
    assert_eq!(wallet.query("this.outputs"), "loan");
}

#[test]
fn pending_await_beside_export_state_can_be_abandoned() {
    let module =
        build_evaluator("", &format!("{WALLET} exportState() {{ return `${{this.balance}}` }}"));
    let (mut wallet, bank) = spawn_wallet(&module);
    wallet.send(&format!("this.pay(context, '{bank}', 'fail')"));
    wallet.harness.deliver_all().unwrap();
    let take = "this.balance = Number(veract.decodeText(previous.takeBytes()))";
    assert!(wallet.upgrade(&module, take).unwrap_err().contains("an await is pending"));
    assert!(wallet.upgrade(LEDGER.bytes, "").unwrap_err().contains("has a pending await"));
    wallet.upgrade(&module, &format!("previous.abandonAwaits(); {take}")).unwrap();
    assert_eq!(wallet.query("this.balance"), "90");
}

#[test]
fn rust_module_gets_the_timeout_and_the_reply_of_an_awaited_request() {
    // The script passes on the ledger's own export.
    let script = build_evaluator("", "exportState() { return this.bytes }");
    let (mut wallet, bank) = spawn_wallet(LEDGER.bytes);
    wallet.send("mint alice 5");
    let take = "this.bytes = previous.takeBytes()";
    wallet.upgrade(&script, take).unwrap();
    for timeout_us in [10, 1_000_000] {
        let options = format!("{{ timeoutUs: {timeout_us}, attachment: 'alice 0' }}");
        wallet.send(&format!("context.request('{bank}', 'fail', {options}).catch(() => {{}})"));
    }
    wallet.harness.fire_timers(100).unwrap();
    wallet.upgrade(&script, &format!("previous.abandonAwaits(); {take}")).unwrap();
    wallet.upgrade(LEDGER.bytes, "").unwrap();
    assert_eq!(
        list_events(&wallet.harness.fire_timers(2_000_000).unwrap(), "delayed"),
        ["alice 0"]
    );
    wallet.harness.deliver_all().unwrap();
    assert!(wallet.query("").ends_with(r#""timeout_count":1,"late_reply_count":2}"#));
}
