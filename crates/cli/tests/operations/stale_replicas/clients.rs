//! The calls of the Rust and Python clients. Each runs in a process of its own, which can be partitioned.

use std::process::Command;
use std::sync::LazyLock;

use serde_json::{Value, json};
use veract_client::{Client, ErrorKind, ProcessFilter, Result};
use veract_protocol::policy::Scope;
use veract_protocol::{Controller, ExecutionResult};

use super::table::Claim::{self, *};

/// Names the directory of the built Python package. Without it, only the Rust client is called.
const PYTHON_PACKAGE_VARIABLE: &str = "VERACT_PYTHON_PACKAGE";
const CALL_VARIABLE: &str = "VERACT_TEST_CALL";

/// `python3` may be a shell script, which does not run with the library that partitions a process.
static PYTHON_EXECUTABLE: LazyLock<String> = LazyLock::new(|| {
    let program = "import sys; print(sys.executable, end='')";
    let output = Command::new("python3").args(["-c", program]).output().unwrap();
    String::from_utf8(output.stdout).unwrap()
});

/// The arms of [`run_call`], each with an argument and the slot at which a range ends.
const RUST_CALLS: &[(&str, Claim)] = &[
    ("send {written}", Stored),
    ("check_controller {retired}", Refused),
    ("check_upgrade {upgraded}", Refused),
    ("get_head {process}", Prefix("slot")),
    ("confirm_last_slot {process}", Complete("slot")),
    ("read_log {process}", Prefix("last_slot")),
    ("open_log {process} {slot}", Entries("message_id")),
    ("open_results {process} {slot}", Complete("message_id")),
    ("open_process_feed {owner}", Complete("message_id")),
    ("open_process_search {owner}", Complete("process")),
    ("list_processes all", Complete("process")),
    ("read_state {process}", Prefix("slot")),
    ("read_code {upgraded}", Complete("module")),
    ("query {process}", Prefix("slot")),
    ("dry_run {process}", Prefix("slot")),
    ("trace {message}", Complete("slot")),
    ("compute_usage {owner}", Complete("slot_count")),
    ("get_current_registry all", NeedsMajority),
    ("upload_module all", NeedsMajority),
    ("pause {process}", NeedsMajority),
];

/// Expressions of `client`, `key` and `writer`.
const PYTHON_CALLS: &[(&str, Claim)] = &[
    ("client.send(writer, '{written}')", Stored),
    ("client.set_controller(key, '{upgraded}', '{retired}')", Refused),
    ("client.upgrade_process(key, '{upgraded}', 'incompatible.js')", Refused),
    ("client.read_log('{process}')", Prefix("slot")),
    ("client.read_log('{process}', last_slot={slot})", Entries("message_id")),
    ("client.read_log('{process}', first_slot=2)", Entries("message_id")),
    ("client.read_results('{process}')", Prefix("slot")),
    ("client.read_results('{process}', last_slot={slot})", Complete("message_id")),
    ("client.read_results('{process}', failed=True)", Complete("message_id")),
    ("client.read_process_feed(owner='{owner}')", Complete("message_id")),
    ("client.find_processes(owner='{owner}')", Complete("process")),
    ("client.find_processes(owner='{owner}', module='{module}')", Complete("process")),
    ("client.read_state('{process}')", Prefix("slot")),
    ("client.read_state('{process}', slot={slot})", Complete("state_root")),
    ("client.query('{process}')", Prefix("slot")),
    ("client.dry_run('{owner}', '{process}')", Prefix("slot")),
    ("client.read_interface('{upgraded}').description", Immutable),
    ("client.find_message('{message}')", Complete("slot")),
    ("client.trace('{message}')", Complete("slot")),
    ("client.compute_usage(owner='{owner}')", Complete("slot_count")),
    ("client.verify_process('{process}')", Prefix("slot")),
    ("client.verify_cascade('{message}')", Complete("state_root")),
    ("client.upload_module(writer, 'counter.wasm')", NeedsMajority),
    ("client.pause(key, '{process}')", NeedsMajority),
];

const PYTHON_PROGRAM: &str = r#"
import dataclasses, json, os, sys, veract

def convert_value(value):
    if dataclasses.is_dataclass(value):
        return dataclasses.asdict(value)
    return value.hex() if isinstance(value, bytes) else list(value)

try:
    client = veract.Client.connect("network.toml", timeout=15)
    key, writer = map(veract.SecretKey.read, ["user.key", "writer.key"])
    print(json.dumps(eval(os.environ["VERACT_TEST_CALL"]), default=convert_value), file=sys.stderr)
except veract.VeractError as error:
    print(error, file=sys.stderr)
    sys.exit(2 if isinstance(error, veract.InvalidInputError) else 3 if isinstance(error, veract.UnavailableError) else 1)
"#;

pub fn list_calls() -> Vec<(&'static str, Claim)> {
    let has_python = std::env::var_os(PYTHON_PACKAGE_VARIABLE).is_some();
    [RUST_CALLS, if has_python { PYTHON_CALLS } else { &[] }].concat()
}

/// Builds a process that writes its answer to standard error, and has the command line's exit codes.
pub fn build_call(text: &str) -> Command {
    let mut command;
    if text.starts_with("client.") {
        command = Command::new(&*PYTHON_EXECUTABLE);
        command.args(["-B", "-S", "-c", PYTHON_PROGRAM]);
        command.env("PYTHONPATH", std::env::var_os(PYTHON_PACKAGE_VARIABLE).unwrap());
    } else {
        command = Command::new(std::env::current_exe().unwrap());
        command.args(["--exact", "stale_replicas::clients::call_rust_client"]);
        command.args(["--ignored", "--nocapture"]);
    }
    command.env(CALL_VARIABLE, text);
    command
}

#[tokio::test]
#[ignore = "the entry point of a process that `build_call` starts"]
async fn call_rust_client() {
    let Ok(text) = std::env::var(CALL_VARIABLE) else { return };
    let answer = Box::pin(run_call(&text)).await;
    eprintln!("{}", answer.unwrap_or_else(|error| exit_with_error(error.kind(), error)));
    std::process::exit(0);
}

fn exit_with_error(kind: ErrorKind, error: impl std::fmt::Display) -> ! {
    eprintln!("{error}");
    std::process::exit(match kind {
        ErrorKind::CheckFailed => 1,
        ErrorKind::InvalidInput => 2,
        ErrorKind::Unavailable => 3,
    })
}

fn describe_result(result: &ExecutionResult) -> Value {
    json!({ "slot": result.slot, "message_id": result.message_id })
}

async fn run_call(text: &str) -> Result<Value> {
    let words = Vec::from_iter(text.split(' '));
    let registry = veract_config::read_registry("network.toml".as_ref()).unwrap();
    let client = Client::new(registry).with_timeout(std::time::Duration::from_secs(15));
    client.load_latest_state().await?;
    let [key, writer] =
        ["user.key", "writer.key"].map(|path| veract_config::read_key_file(path.as_ref()).unwrap());
    let (process, get_slots) = (|| words[1].parse().unwrap(), || 1..=words[2].parse().unwrap());
    let get_filter = || ProcessFilter { owner: Some(words[1].parse().unwrap()), module: None };
    let mut items = Vec::new();
    match words[0] {
        "send" => {
            let assigned = client.send(&writer, process(), "").await?;
            items.push(json!({ "message_id": assigned.entry().message_id() }));
        }
        "check_controller" => client.check_controller(Some(Controller::Process(process()))).await?,
        "check_upgrade" => {
            let program = veract_javascript::Program::read("incompatible.js".as_ref()).unwrap();
            let module = veract_javascript::build_module(&program).unwrap();
            client.check_upgrade(process(), &module).await?;
        }
        "get_head" => items.push(json!({ "slot": client.get_head(process()).await?.slot })),
        "confirm_last_slot" => {
            items.push(json!({ "slot": client.confirm_last_slot(process()).await? }));
        }
        "read_log" => {
            let page = client.read_log(process(), 1..=u64::MAX, false).await?;
            items.push(json!({ "last_slot": page.last_slot }));
        }
        "open_log" => {
            let mut reader = client.open_log(process(), get_slots());
            while let Some(page) = reader.read_page().await? {
                let ids = page.entries.iter().map(|entry| entry.message_id());
                items.extend(ids.map(|id| json!({ "message_id": id })));
            }
        }
        "open_results" => {
            let mut reader = client.open_results(process(), get_slots())?;
            while let Some(page) = reader.read_page().await? {
                items.extend(page.results.iter().map(|result| describe_result(result)));
            }
        }
        "open_process_feed" => {
            let mut feed = client.open_process_feed(get_filter(), Default::default(), None)?;
            while let Some(page) = feed.read_page().await? {
                items.extend(page.iter().map(|item| describe_result(&item.row.result)));
            }
        }
        "open_process_search" => {
            let mut search = client.open_process_search(get_filter(), None);
            while let Some(page) = search.read_page().await? {
                items.extend(page.processes.iter().map(|(id, _)| json!({ "process": id })));
            }
        }
        "list_processes" => {
            let processes = client.list_processes(100).await?;
            items.extend(processes.iter().map(|(id, _)| json!({ "process": id })));
        }
        "read_state" => {
            items.push(json!({ "slot": client.read_state(process(), None).await?.slot }))
        }
        "read_code" => {
            items.push(json!({ "module": client.read_code(process(), None).await?.value.module }));
        }
        "query" => items.push(json!({ "slot": client.query(process(), None, "").await?.slot })),
        "dry_run" => {
            let answer = client.dry_run(process(), None, key.public_key(), "").await?;
            items.push(json!({ "slot": answer.slot }));
        }
        "trace" => {
            let assigned = client.find_message(words[1].parse().unwrap(), None).await?;
            items.extend(client.trace(&assigned).await?.root().result().map(describe_result));
        }
        "compute_usage" => {
            let usage = client.compute_usage(get_filter().owner, None, |_, _| {}).await;
            items
                .push(json!(usage.unwrap_or_else(|error| exit_with_error((&error).into(), error))));
        }
        "get_current_registry" => drop(client.get_current_registry().await?),
        "upload_module" => {
            _ = client.upload_module_as(&writer, veract_examples::COUNTER.bytes).await?
        }
        "pause" => _ = client.pause(&key, Scope::Process(process())).await?,
        name => panic!("the call {name} has no arm"),
    }
    Ok(items.into())
}
