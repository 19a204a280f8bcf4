//! Golden logs, which pin results across versions and implementations. `docs/spec/vm.md` describes
//! the format. Set `VERACT_UPDATE_GOLDEN=1` to rewrite them for a new VM version.

use std::path::Path;

use serde_json::{Value, json};
use veract_protocol::{HashedEntry, Outcome, encode};
use veract_vm::{Process, rewrite_module};

use crate::harness::{NETWORK_ID, PARAMETERS, SHARED_VM, TestProcess};

/// Replays the log of `source`, with a query after each slot, and compares it with golden log `name`.
pub fn check_golden_log(name: &str, module: &[u8], source: &TestProcess, query_payload: &[u8]) {
    let mut process = Process::new(NETWORK_ID, PARAMETERS.shard_count, source.process.id());
    let actual = json!({
        "vm_version": 1,
        "network_id": NETWORK_ID,
        "shard_count": PARAMETERS.shard_count,
        "checkpoint_slots": PARAMETERS.checkpoint_slots,
        "checkpoint_fuel": PARAMETERS.checkpoint_fuel,
        "module": hex::encode(module),
        "rewritten_module": hex::encode(rewrite_module(module).unwrap()),
        "process": process.id(),
        "initial_state_root": process.get_state_root(),
        "query_payload": hex::encode(query_payload),
        "slots": source.entries.iter().map(|entry| record_slot(&mut process, entry, query_payload)).collect::<Value>(),
    });
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/golden/{name}.json"));
    if std::env::var_os("VERACT_UPDATE_GOLDEN").is_some() {
        std::fs::write(&path, format!("{actual:#}\n")).unwrap();
    }
    let expected: Value = serde_json::from_slice(&std::fs::read(&path).unwrap()).unwrap();
    for index in 0..source.entries.len() {
        assert_eq!(
            actual["slots"][index],
            expected["slots"][index],
            "slot {} of {path:?}",
            index + 1
        );
    }
    assert_eq!(actual, expected, "{path:?}");
}

fn record_slot(process: &mut Process, entry: &HashedEntry, query_payload: &[u8]) -> Value {
    let applied = SHARED_VM.apply(process, entry).unwrap();
    json!({
        "entry": hex::encode(encode(entry)),
        "result": hex::encode(encode(&applied.result.to_version_1())),
        "outcome": describe_outcome(&applied.result.outcome),
        "state_root": process.get_state_root(),
        "is_checkpoint_slot": applied.is_checkpoint_slot,
        "query_outcome": describe_outcome(&SHARED_VM.query(process, query_payload).unwrap()),
    })
}

pub fn describe_outcome(outcome: &Outcome) -> Value {
    json!({ "status": outcome.status, "fuel_used": outcome.fuel_used, "output": hex::encode(&outcome.output) })
}
