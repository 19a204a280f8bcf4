//! `upgrade`, `set-controller` and `retire`, and the same calls of the Rust client.

use serde_json::json;
use veract_examples::COUNTER;
use veract_protocol::{Controller, Status};

use crate::Fixture;

#[tokio::test]
async fn only_the_controller_changes_a_process_and_failures_change_nothing() {
    let fixture = Fixture::start();
    let immutable = fixture.run_text(&["spawn", "example:counter"]);
    fixture.assert_failure(
        &["upgrade", immutable.trim(), "example:counter"],
        1,
        "the process is immutable",
    );
    fixture.assert_failure(
        &["spawn", "example:counter", "--controller", "me"],
        2,
        "expected self, none",
    );

    let process = fixture.run_text(&["spawn", "example:counter", "--controller", "self"]);
    let process = process.trim();
    fixture.run_text(&["send", process, "--data", "one"]);
    fixture.assert_failure(
        &["upgrade", process, "example:chain"],
        1,
        "migration: this process does not implement migrate",
    );
    assert_eq!(fixture.run_json(&["upgrade", process, "example:counter"])["slot"], 4);
    assert_eq!(fixture.run_text(&["query", process]), "1\n");

    let (client, key, id) = (&fixture.client, &fixture.key, process.parse().unwrap());
    assert_eq!(client.retire_process(key, id).await.unwrap().outcome.status, Status::Unauthorized);
    fixture.run_text(&["set-controller", process, &key.public_key().to_string()]);
    fixture.assert_failure(&["retire", process], 1, "the sender is not the controller");
    let unknown =
        client.upgrade_process(key, id, veract_protocol::Hash::ZERO, "").await.unwrap_err();
    assert!(unknown.to_string().contains("module"), "{unknown}");
    assert_eq!(client.upgrade_process(key, id, COUNTER.hash(), "").await.unwrap().slot, 8);
    let report = fixture.run_json(&["verify", process]);
    assert_eq!(
        json!([report["upgrades"][0]["slot"], report["upgrades"][1]["slot"], report["controller"]]),
        json!([4, 8, key.public_key()])
    );
    assert!(fixture.run_text(&["log", process]).contains("upgrade to module"));

    let owner = fixture.run_json(&["log", process, "--to", "1"])["controller"]
        .as_str()
        .unwrap()
        .parse::<Controller>();
    assert!(!client.set_controller(key, id, owner.ok()).await.unwrap().has_failure());
    fixture.run_text(&["retire", process]);
    assert_eq!(
        fixture.run_json(&["send", process, "--data", "two", "--wait"])["status"],
        "retired"
    );
    assert_eq!(fixture.run_text(&["query", process, "--slot", "4"]), "1\n");
    assert_eq!(fixture.run_json(&["verify", process])["retired"], true);
}

#[tokio::test]
async fn control_is_not_lost_silently() {
    let fixture = Fixture::start();
    let spawn_process = |arguments: &[&str]| {
        let arguments = [&["spawn", "--controller", "self", "--wait"], arguments].concat();
        fixture.run_json(&arguments)["process"].as_str().unwrap().to_owned()
    };
    let process = spawn_process(&["example:counter"]);
    // The first lacks the import. The second has the guest SDK's default `export_state`.
    for module in ["example:key-value", "example:chain"] {
        fixture.assert_failure(&["spawn", module, "--controller", "self"], 2, "never be upgraded");
    }
    let final_module = r#"(module
      (import "veract" "read_state_size" (func (param i32)))
      (memory (export "memory") 1)
      (func (export "veract_handle") (param i32 i32)))"#;
    fixture.write_file("final", &wat::parse_str(final_module).unwrap());
    fixture.assert_failure(&["upgrade", &process, "final"], 2, "never be upgraded");
    let other = spawn_process(&["example:key-value", "--allow-final"]);

    let missing = "0".repeat(48);
    let spawn = ["spawn", "example:counter", "--controller", &missing];
    fixture.assert_failure(&spawn, 2, "does not exist");
    fixture.run_text(&[&spawn[..], &["--allow-missing"]].concat());
    fixture.assert_failure(&["set-controller", &process, &missing], 2, "does not exist");
    let id = process.parse().unwrap();
    let error = fixture.client.set_controller(&fixture.key, id, missing.parse().ok()).await;
    assert!(error.unwrap_err().to_string().contains("control would be lost"));
    fixture.run_text(&["retire", &other]);
    fixture.assert_failure(&["set-controller", &process, &other], 2, "is retired");
    assert_eq!(
        fixture.run_json(&["set-controller", &process, &missing, "--allow-missing"])["slot"],
        2
    );
    let code = fixture.client.read_code(id, None).await.unwrap().value;
    assert_eq!((code.module, code.controller), (Some(COUNTER.hash()), missing.parse().ok()));
}

#[test]
fn refusal_of_a_module_of_an_earlier_sdk_names_the_remedy() {
    let fixture = Fixture::start();
    fixture.write_file("old", include_bytes!("../../../harness/tests/fixtures/merged-keys.wasm"));
    let new_module = r#"(module
      (import "veract" "read_state_size" (func $read_state_size (param i32)))
      (memory (export "memory") 1)
      (func (export "veract_lossless"))
      (func (export "veract_handle") (param i32 i32) (call $read_state_size (i32.const 0))))"#;
    fixture.write_file("new", &wat::parse_str(new_module).unwrap());
    let process = fixture.run_text(&["spawn", "old", "--controller", "self"]);
    let process = process.trim();
    fixture.run_text(&["send", process, "--data-hex", "6407"]);
    fixture.assert_failure(
        &["upgrade", process, "old"],
        1,
        "rebuild it with the current guest SDK",
    );
    let upgrade = ["upgrade", process, "new", "--allow-final"];
    fixture.assert_failure(
        &upgrade,
        1,
        "call `accept_unmarked_export` in the new module's `migrate`",
    );
    let balance = fixture.run_json(&["send", process, "--data", "", "--wait"]);
    assert_eq!(balance["output"], char::from(107).to_string());
    assert_eq!(fixture.run_json(&["verify", process])["valid"], true);
}

#[test]
fn indexer_keeps_balances_above_64_bits() {
    let fixture = Fixture::start();
    let ledger = fixture.run_text(&["spawn", "example:ledger"]);
    for _ in 0..2 {
        fixture.run_text(&["send", ledger.trim(), "--data", "mint alice 10000000000000000001"]);
    }
    let output = crate::results::run_indexer(&fixture, ledger.trim());
    assert_eq!(crate::get_stdout(output), "alice 20000000000000000002\n");
}
