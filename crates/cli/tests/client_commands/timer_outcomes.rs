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
    fixture.run_json(&["dispute", "export", process, "--slot", &fired_slot, "--out", "bundle"]);
    for arguments in [
        &["trace", message, "--wait"][..],
        &["verify", "--message", message],
        &["verify", "--file", "bundle"],
        &["dry-run", process, "--slot", &set_slot, "--data", "echo"],
    ] {
        let (text, json) = (fixture.run_text(arguments), fixture.run_json(arguments).to_string());
        assert!(text.contains("aborted: panicked"), "{arguments:?}: {text}");
        assert!(json.contains("expiry failed"), "{arguments:?}: {json}");
    }
}
