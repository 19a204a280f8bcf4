//! `pause`, `upgrade` and `resume` as the way to fix a running process.

use serde_json::{Value, json};

use crate::Fixture;

/// Returns a module that emits its payload as an event with `tag`, and messages itself in a migration.
fn build_module(tag: &str) -> Vec<u8> {
    wat::parse_str(format!(
        r#"(module
          (import "veract" "read_context" (func $read_context (param i32)))
          (import "veract" "read_payload" (func $read (param i32)))
          (import "veract" "send" (func $send (param i32 i32 i32)))
          (import "veract" "emit_event" (func $emit (param i32 i32 i32 i32)))
          (import "veract" "write_state" (func $write_state (param i32 i32)))
          (import "veract" "read_state_size" (func $read_state_size (param i32)))
          (memory (export "memory") 1)
          (data (i32.const 0) "{tag}")
          (func (export "veract_lossless"))
          (func (export "veract_handle") (param i32 i32)
            (if (i32.eq (local.get 0) (i32.const 4))
              (then (call $write_state (i32.const 0) (i32.const 0))))
            (if (i32.eq (local.get 0) (i32.const 5))
              (then (call $read_state_size (i32.const 4)) (call $read_context (i32.const 8))
                (call $send (i32.const 24) (i32.const 0) (i32.const 0))))
            (if (i32.and (i32.eq (local.get 0) (i32.const 1)) (i32.ne (local.get 1) (i32.const 0)))
              (then (call $read (i32.const 4))
                (call $emit (i32.const 0) (i32.const 3) (i32.const 4) (local.get 1))))))"#
    ))
    .unwrap()
}

fn read_results(fixture: &Fixture, process: &str) -> Vec<Value> {
    let text = fixture.run_text(&["results", process, "--json"]);
    text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

/// Returns `TAG DATA` of each event.
fn list_events(fixture: &Fixture, process: &str) -> Vec<String> {
    let results = read_results(fixture, process);
    let events = results.iter().flat_map(|result| result["events"].as_array().unwrap());
    events.map(|event| format!("{} {}", event["tag"], event["data"]).replace('"', "")).collect()
}

#[tokio::test]
async fn messages_that_arrive_in_a_pause_run_the_code_of_its_upgrade() {
    let fixture = Fixture::start();
    fixture.write_file("old", &build_module("old"));
    fixture.write_file("new", &build_module("new"));
    let sender = fixture.spawn_example(&veract_examples::STRESS, 1).await;
    for is_owner_paused in [false, true] {
        let spawned = fixture.run_json(&["spawn", "old", "--controller", "self", "--wait"]);
        let process = spawned["process"].as_str().unwrap();
        let id = process.parse().unwrap();
        let owner = fixture.client.get_owner(id).await.unwrap().to_string();
        let scope: &[&str] = if is_owner_paused { &["--owner", &owner] } else { &[process] };
        let send_number = async |number| {
            let payload = format!("send {process} {number}");
            fixture.client.send(&fixture.key, sender, payload).await.unwrap()
        };
        fixture.client.wait_for_settlement(&send_number(0).await).await.unwrap();

        fixture.run_text(&[&["pause"], scope].concat());
        let mut waiting = Vec::new();
        for number in 1..=5 {
            waiting.push(send_number(number).await);
        }
        fixture.client.open_results(id, 7..=7).unwrap().wait_for_page().await.unwrap();
        fixture.assert_failure(&["send", process, "--data", "refused"], 2, "paused");
        assert_eq!(fixture.run_json(&["upgrade", process, "new"])["status"], "success");
        fixture.run_text(&["set-controller", process, "self"]);
        assert_eq!(list_events(&fixture, process), ["old 0"]);
        assert_eq!(read_results(&fixture, process)[2]["status"], "deferred");
        assert_eq!(fixture.run_text(&["results", process, "--failed"]), "");
        assert!(!fixture.client.trace(&waiting[0]).await.unwrap().is_settled());
        assert_eq!(fixture.run_json(&["audit"])["violations"], json!([]));

        fixture.run_text(&[&["resume"], scope].concat());
        waiting.push(send_number(6).await);
        for assigned in &waiting {
            let cascade = fixture.client.wait_for_settlement(assigned).await.unwrap();
            assert_eq!(cascade.count_failures(), 0);
        }
        let expected = ["old 0", "new 1", "new 2", "new 3", "new 4", "new 5", "new 6"];
        assert_eq!(list_events(&fixture, process), expected);
        assert_eq!(fixture.run_json(&["verify", process])["valid"], true);
        let message_id = waiting[0].entry().message_id().to_string();
        assert_eq!(fixture.run_json(&["verify", "--message", &message_id])["valid"], true);

        fixture.run_text(&[&["pause"], scope].concat());
        fixture.run_text(&["retire", process]);
        fixture.run_text(&[&["resume"], scope].concat());
    }
    assert_eq!(fixture.run_json(&["audit"])["violations"], json!([]));
}

#[test]
fn deferred_message_is_reported_with_the_outcome_of_its_copy() {
    let fixture = Fixture::start();
    let spawned = fixture.run_json(&["spawn", "example:stress", "--wait"]);
    let process = spawned["process"].as_str().unwrap();
    // Without compute units, no wake-up takes a slot between the two messages.
    let units = Vec::from_iter(
        fixture
            .cluster
            .nodes()
            .into_iter()
            .map(|node| node.name)
            .filter(|name| name.starts_with("compute")),
    );
    units.iter().for_each(|name| fixture.cluster.pause_node(name).unwrap());
    fixture.run_text(&["send", process, "--data", &"start-timers 1 0 ignore;".repeat(2_100)]);
    let expires_at =
        (fixture.client.get_network_time() + 500 * veract_protocol::SECOND).to_string();
    let send = ["send", process, "--data", "echo bid", "--nonce", "1", "--expires-at", &expires_at];
    fixture.run_text(&send);
    units.iter().for_each(|name| fixture.cluster.resume_node(name).unwrap());
    let receipt = fixture.run_json(&[&send[..], &["--wait"]].concat());
    assert_eq!(receipt["messages"][0]["result"]["status"], "deferred");
    assert_eq!([&receipt["status"], &receipt["output"]], ["success", "bid"]);
}

#[test]
fn report_names_the_failure_of_a_message_to_an_id_without_a_process() {
    let fixture = Fixture::start();
    let spawned = fixture.run_json(&["spawn", "example:stress", "--wait"]);
    let (process, command) = (spawned["process"].as_str().unwrap(), format!("send {:048}", 0));
    let receipt = fixture.run_json(&["send", process, "--data", &command, "--wait"]);
    let report =
        fixture.run_text(&["verify", "--message", receipt["message_id"].as_str().unwrap()]);
    assert!(
        report.contains("failed in slot 1 (not_spawned)") && !report.contains("kept"),
        "{report}"
    );
}

#[test]
fn early_message_fails_in_its_own_cascade_and_not_in_that_of_the_spawn() {
    let fixture = Fixture::start();
    let [parent, sender] = [(); 2].map(|()| {
        let spawned = fixture.run_json(&["spawn", "example:stress", "--wait"]);
        spawned["process"].as_str().unwrap().to_owned()
    });
    let spawn = format!("spawn {} inherit send self trap own", veract_examples::STRESS.hash());
    let dry_run = fixture.run_json(&["dry-run", &parent, "--data", &spawn]);
    let child = dry_run["output"].as_str().unwrap().trim();
    let command = format!("send {child} trap early; send {child} send self trap early");
    let receipt = fixture.run_json(&["send", &sender, "--data", &command, "--wait"]);
    assert_eq!([&receipt["failure_count"], &receipt["early_message_count"]], [2, 0]);

    let receipt = fixture.run_json(&["send", &parent, "--data", &spawn, "--wait"]);
    assert_eq!([&receipt["message_count"], &receipt["failure_count"]], [3, 1]);
    let command = format!("send {child} echo; request-reply");
    let receipt = fixture.run_json(&["send", &sender, "--data", &command, "--wait"]);
    assert_eq!(receipt["failure_count"], 0);
}

#[tokio::test]
async fn timeouts_of_a_deferred_message_count_from_the_slot_that_runs_it() {
    let fixture = Fixture::start();
    let sender = fixture.spawn_example(&veract_examples::STRESS, 1).await;
    let (client, key) = (&fixture.client, &fixture.key);
    for command in ["timer 1000 ignore", "start-timers 1 1000 ignore"] {
        let spawned = fixture.run_json(&["spawn", "example:stress", "--wait"]);
        let process = spawned["process"].as_str().unwrap();
        let id = process.parse().unwrap();
        fixture.run_text(&["pause", process]);
        client.send(key, sender, format!("send {process} {command}")).await.unwrap();
        let mut reader = client.open_results(id, 2..=u64::MAX).unwrap();
        reader.wait_for_page().await.unwrap();
        fixture.run_text(&["resume", process]);
        let (results, wake_time) = loop {
            let results = read_results(&fixture, process);
            match results.iter().find_map(|result| result["timer"]["wake_time"].as_u64()) {
                Some(wake_time) => break (results, wake_time),
                None => _ = reader.wait_for_page().await.unwrap(),
            }
        };

        assert_eq!(results[1]["status"], "deferred");
        let copy = results[2..].iter().find(|result| result["status"] == "success").unwrap();
        let slot = copy["slot"].to_string();
        let entry = fixture.run_json(&["log", process, "--from", &slot, "--to", &slot]);
        assert_eq!(entry["timestamp"], wake_time - 1_000);
    }
}
