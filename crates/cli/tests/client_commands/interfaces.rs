//! JSON for the binary payloads of a module with an interface description.

use serde_json::{Value, json};

use crate::Fixture;

/// Returns a module that writes its payload as its output and as the event `seen`, and that can be upgraded.
pub fn build_echo_module(description: &Value) -> Vec<u8> {
    let section = description.to_string().replace('"', "\\\"");
    wat::parse_str(format!(
        r#"(module
          (import "veract" "read_payload" (func $read (param i32)))
          (import "veract" "write_output" (func $output (param i32 i32)))
          (import "veract" "emit_event" (func $emit (param i32 i32 i32 i32)))
          (import "veract" "write_state" (func $write_state (param i32 i32)))
          (import "veract" "read_state_size" (func $read_state_size (param i32)))
          (memory (export "memory") 1)
          (data (i32.const 0) "seen")
          (@custom "veract:interface" "{section}")
          (func (export "veract_lossless"))
          (func (export "veract_handle") (param i32 i32)
            (if (i32.eq (local.get 0) (i32.const 4))
              (then (call $write_state (i32.const 0) (i32.const 0)) return))
            (if (i32.eq (local.get 0) (i32.const 5))
              (then (call $read_state_size (i32.const 8))))
            (call $read (i32.const 4))
            (call $output (i32.const 4) (local.get 1))
            (call $emit (i32.const 0) (i32.const 4) (i32.const 4) (local.get 1))))"#
    ))
    .unwrap()
}

#[test]
fn market_processes_take_and_show_json() {
    let fixture = Fixture::start();
    let init = r#"{"subscriber": null}"#;
    let spawned = fixture.run_json(&["spawn", "example:price-bot", "--data-json", init, "--wait"]);
    let bot = spawned["process"].as_str().unwrap();
    let answer = fixture.run_json(&["query", bot, "--data-json", r#""Status""#]);
    assert_eq!(answer["output_json"]["quote_count"], "0");
    fixture.write_file("query.json", "\u{feff}\"Status\"\r\n".as_bytes());
    assert_eq!(
        fixture.run_json(&["query", bot, "--data-json", "@query.json"])["output_json"],
        answer["output_json"]
    );
    assert!(
        fixture.run_text(&["query", bot, "--data-json", r#""Status""#]).contains(r#""index":"0""#)
    );
    assert_eq!(fixture.run_json(&["log", bot])["payload_json"], json!({ "subscriber": null }));
    assert!(
        fixture
            .run_text(&["interface", bot])
            .contains(r#"message  {"QuoteRequest": {"request_id": u32}}"#)
    );

    let negative = r#"{"QuoteRequest": {"request_id": -1}}"#;
    fixture.assert_failure(
        &["send", bot, "--data-json", negative],
        2,
        "message.QuoteRequest.request_id",
    );
    fixture.assert_failure(&["send", bot, "--data-json", "{"], 2, "--data-json is not JSON");
    fixture.assert_failure(
        &["spawn", "example:counter", "--data-json", "1"],
        2,
        "no interface description",
    );
    assert_eq!(fixture.run_json(&["state", bot])["slot"], 1);
}

#[test]
fn each_slot_uses_the_interface_of_its_module_and_a_bad_one_is_refused() {
    let fixture = Fixture::start();
    for (name, value_type) in [("old", "u16"), ("new", "i16"), ("bad", "u17")] {
        let description = json!({ "version": 1, "message": value_type, "output": value_type, "events": { "seen": value_type } });
        fixture.write_file(name, &build_echo_module(&description));
    }
    fixture.assert_failure(&["spawn", "bad"], 2, "veract:interface: unknown variant `u17`");
    let spawned = fixture.run_json(&["spawn", "old", "--controller", "self", "--wait"]);
    let process = spawned["process"].as_str().unwrap();
    let sent = fixture.run_json(&["send", process, "--data-json", "301", "--wait"]);
    assert_eq!(json!([sent["output_json"], sent["events"][0]["data_json"]]), json!([301, 301]));
    fixture.assert_failure(&["upgrade", process, "bad"], 2, "u17");
    fixture.run_json(&["upgrade", process, "new", "--allow-incompatible", "--data-hex", "03"]);
    assert!(
        fixture.run_text(&["dry-run", process, "--data-json", "-151"]).contains("output: -151")
    );
    fixture.run_json(&["send", process, "--data-json", "-151", "--wait"]);

    // Both messages have the same bytes.
    for (command, pointer, migration_value) in [
        (&["log"][..], "/payload_json", None),
        (&["results", "--decode"], "/output_json", None),
        (&["results", "--decode"], "/events/0/data_json", Some(-2)),
    ] {
        let text = fixture.run_text(&[command, &[process, "--json"]].concat());
        let lines = text.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
        let values: Value = lines.map(|line| json!(line.pointer(pointer))).collect();
        assert_eq!(values, json!([null, 301, migration_value, -151]), "{pointer}");
    }
}

#[tokio::test]
async fn incompatible_upgrade_is_refused_by_default_and_names_the_difference() {
    let fixture = Fixture::start();
    let build_module = |names: &[&str]| {
        let variants: Value = names.iter().map(|name| json!([name, "u64"])).collect();
        build_echo_module(&json!({ "version": 1, "message": { "enum": variants } }))
    };
    let swapped = build_module(&["Withdraw", "Deposit"]);
    fixture.write_file("old", &build_module(&["Deposit", "Withdraw"]));
    fixture.write_file("swapped", &swapped);
    fixture.write_file("appended", &build_module(&["Deposit", "Withdraw", "Lock"]));
    let spawned = fixture.run_json(&["spawn", "old", "--controller", "self", "--wait"]);
    let process = spawned["process"].as_str().unwrap();
    let difference = r#"message: variant 0 was "Deposit", and is "Withdraw""#;

    fixture.assert_failure(&["upgrade", process, "swapped"], 2, difference);
    let (client, id) = (&fixture.client, process.parse().unwrap());
    let module = client.upload_module(swapped).await.unwrap();
    let error = client.upgrade_process(&fixture.key, id, module, "").await.unwrap_err();
    assert!(error.to_string().contains(difference), "{error}");
    let repeated = r#"{"Deposit":1,"Deposit":1000}"#;
    fixture.assert_failure(&["send", process, "--data-json", repeated], 2, "expected one of");
    assert_eq!(fixture.run_json(&["upgrade", process, "appended"])["slot"], 2);
    // The comparison is with the current module, not with that of the spawn.
    fixture.assert_failure(&["upgrade", process, "old"], 2, r#"variant 2 was "Lock""#);
    let list_processes = |module| fixture.run_text(&["processes", "--module", module]);
    assert!(list_processes("old").is_empty() && list_processes("appended").contains(process));

    let scenario = "modules = { old = 'old', new = 'swapped' }
        steps = [{ spawn = 'a', module = 'old', controller = 'default' }, { upgrade = 'a', module = 'new' }]";
    fixture.write_file("scenario.toml", scenario.as_bytes());
    fixture.assert_failure(&["test"], 2, difference);
    let allowed = scenario.replace("{ upgrade", "{ allow_incompatible = true, upgrade");
    fixture.write_file("scenario.toml", allowed.as_bytes());
    assert_eq!(fixture.run_json(&["test"])["passed"], true);
}

#[test]
fn output_is_decoded_with_the_module_of_its_slot_during_upgrades() {
    const NAMES: [&str; 2] = ["cents", "euros"];
    let fixture = Fixture::start();
    for name in NAMES {
        let value = json!({ "struct": [[name, "u8"]] });
        let description = json!({ "version": 2, "message": "u8", "output": value });
        fixture.write_file(name, &build_echo_module(&description));
    }
    let spawned = fixture.run_json(&["spawn", NAMES[0], "--controller", "self", "--wait"]);
    let process = spawned["process"].as_str().unwrap();
    let upgrade_process = |index: usize| {
        let command = ["upgrade", process, NAMES[index % 2], "--allow-incompatible"];
        fixture.run_json(&command)["slot"].as_u64()
    };
    std::thread::scope(|scope| {
        let upgrades = scope.spawn(|| Vec::from_iter((1..=30).map(upgrade_process)));
        let mut answers = Vec::new();
        while answers.is_empty() || !upgrades.is_finished() {
            answers.push(fixture.run_json(&["send", process, "--data-json", "1", "--wait"]));
            answers.push(fixture.run_json(&["dry-run", process, "--data-json", "1"]));
        }
        let upgrade_slots = upgrades.join().unwrap();
        for answer in answers {
            let upgrade_count =
                upgrade_slots.partition_point(|slot| *slot <= answer["slot"].as_u64());
            assert_eq!(answer["output_json"], json!({ NAMES[upgrade_count % 2]: 1 }));
        }
    });
}
