//! A slot that fires a timer before its message has two outcomes.

use serde_json::json;

use crate::Fixture;

#[test]
fn failure_of_a_timer_is_reported_beside_the_outcome_of_the_message() {
    let fixture = Fixture::start();
    let spawned = fixture.run_json(&["spawn", "example:stress", "--wait"]);
    let process = spawned["process"].as_str().unwrap();
    // The timer is due at once, so it races with the message to itself for the next slot.
    let data = "timer 0 trap expiry failed; send self echo handled";
    let cascade = (0..50)
        .map(|_| fixture.run_json(&["send", process, "--data", data, "--wait"]))
        .find(|cascade| cascade["messages"][1]["result"]["timer"].is_object())
        .expect("a message takes the first slot after the wake time");
    let result = &cascade["messages"][1]["result"];
    assert_eq!(
        json!([result["status"], result["output"], result["timer"]["status"]]),
        json!(["success", "handled", "aborted"])
    );
    assert_ne!(cascade["failure_count"], 0);

    let message = cascade["message_id"].as_str().unwrap();
    let (set_slot, fired_slot) = (cascade["slot"].to_string(), result["slot"].to_string());
    let due_time = (result["timer"]["wake_time"].as_u64().unwrap() + 1).to_string();
    fixture.run_json(&["dispute", "export", process, "--slot", &fired_slot, "--out", "bundle"]);
    for arguments in [
        &["trace", message, "--wait"][..],
        &["verify", "--message", message],
        &["verify", "--file", "bundle"],
        &["dry-run", process, "--slot", &set_slot, "--timestamp", &due_time, "--data", "echo"],
    ] {
        let (text, json) = (fixture.run_text(arguments), fixture.run_json(arguments).to_string());
        assert!(text.contains("aborted: panicked"), "{arguments:?}: {text}");
        assert!(json.contains("expiry failed"), "{arguments:?}: {json}");
    }
}

#[tokio::test]
async fn dry_run_uses_the_current_time_unless_it_names_a_slot_or_time() {
    let fixture = Fixture::start();
    let data = "timer 3600000000 echo expired";
    let spawned = fixture.run_json(&["spawn", "example:stress", "--data", data, "--wait"]);
    let process = spawned["process"].as_str().unwrap();
    let spawned_at = fixture.run_json(&["log", process])["timestamp"].as_u64().unwrap();
    let run_dry = |options: &[&str]| fixture.run_json(&[&["dry-run", process], options].concat());

    let started_at = fixture.client.get_network_time();
    let (id, sender) = (process.parse().unwrap(), fixture.key.public_key());
    let answer = fixture.client.dry_run(id, None, sender, "").await.unwrap();
    for timestamp in [answer.value.timestamp, run_dry(&[])["timestamp"].as_u64().unwrap()] {
        assert!(spawned_at < timestamp);
        assert!((started_at..=fixture.client.get_network_time()).contains(&timestamp));
    }
    for options in [["--slot", "1"], ["--timestamp", "1"]] {
        assert_eq!(run_dry(&options)["timestamp"], spawned_at);
    }
    assert!(run_dry(&[])["timer"].is_null());
    for timestamp in [spawned_at + 3_600_000_001, u64::MAX] {
        let answer = run_dry(&["--timestamp", &timestamp.to_string()]);
        assert_eq!(
            json!([answer["timestamp"], answer["timer"]["output"]]),
            json!([timestamp, "expired"])
        );
    }
    assert!(fixture.run_text(&["dry-run", process]).contains(" UTC: success"));
}
