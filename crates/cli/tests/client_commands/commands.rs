//! Each command on valid input.

use std::io::{BufRead, BufReader};
use std::os::unix::fs::PermissionsExt;
use std::process::{Command, Stdio};

use serde_json::{Value, json};

use crate::{EXECUTABLE, Fixture, get_stdout};

#[test]
fn demo_settles_and_verifies_a_bid_of_ten_hops() {
    let output = Command::new(EXECUTABLE).args(["demo", "--json"]).output().unwrap();
    let report: Value = serde_json::from_str(&get_stdout(output)).unwrap();
    assert_eq!(
        json!([report["valid"], report["level"], report["settled"], report["depth"]]),
        json!([true, "full", true, 10])
    );
}

#[test]
fn counter_is_spawned_written_and_read() {
    let fixture = Fixture::start();
    let spawned = fixture.run_json(&["spawn", "example:counter", "--scheduler", "scheduler-1"]);
    let process = spawned["process"].as_str().unwrap();
    let registry = fixture.cluster.registry();
    let home = registry.get_home(process.parse::<veract_protocol::ProcessId>().unwrap().shard());
    assert_eq!(home, registry.find_node_by_name("scheduler-1").map(|node| node.id));
    let key_metadata = fixture.home_directory.path().join(".veract/client.key").metadata().unwrap();
    assert_eq!(key_metadata.permissions().mode() & 0o777, 0o600);

    let first =
        fixture.run_json(&["send", process, "--data", "one\x1b[2J", "--out", "one.assignment"]);
    let second = fixture.run_json(&["send", process, "--data-hex", "00ff", "--wait"]);
    assert_eq!(
        json!([first["slot"], second["slot"], second["settled"], second["status"]]),
        json!([2, 3, true, "success"])
    );
    assert_eq!(fixture.run_json(&["verify", "--file", "one.assignment"])["valid"], true);

    let line = fixture.run_json(&["log", process, "--from", "2", "--to", "2"]);
    assert_eq!(
        json!([line["slot"], line["message_id"], line["last_slot"]]),
        json!([2, first["message_id"], 3])
    );
    let log = fixture.run_text(&["log", process]);
    assert!(log.lines().count() == 3 && log.contains("0x00ff") && !log.contains('\x1b'), "{log}");

    assert_eq!(fixture.run_json(&["dry-run", process, "--data", "three"])["status"], "success");
    assert_eq!(fixture.run_text(&["query", process]), "2\n");
    assert_eq!(
        fixture.run_json(&["query", process, "--data", "count", "--slot", "2"])["output"],
        "1"
    );
    for slot in ["1", "3"] {
        let replayed = fixture.run_json(&["verify", process, "--slot", slot]);
        assert_eq!(
            fixture.run_json(&["state", process, "--slot", slot])["state_root"],
            replayed["state_root"]
        );
    }
}

#[test]
fn repeated_command_with_the_same_nonce_takes_no_new_slot() {
    let fixture = Fixture::start();
    let expires_at =
        (veract_client::get_wall_time() + veract_protocol::limits::DEFAULT_TTL).to_string();
    let run_twice = |arguments: &[&str]| {
        let arguments = [arguments, &["--nonce", "7", "--expires-at", &expires_at]].concat();
        let first = fixture.run_json(&arguments);
        assert_eq!(fixture.run_json(&arguments), first);
        first
    };
    let spawned = run_twice(&["spawn", "example:counter"]);
    assert_eq!(run_twice(&["send", spawned["process"].as_str().unwrap()])["slot"], 2);
}

#[test]
fn trace_and_dry_run_show_branches_and_traps() {
    let fixture = Fixture::start();
    let process = fixture.run_text(&["spawn", "example:stress"]);
    let arguments = [process.trim(), "--data", "send self trap boom; relay 2"];
    assert_eq!(
        fixture.run_json(&[&["dry-run"], &arguments[..]].concat())["outbox"][0]["payload"],
        "trap boom"
    );
    let sent = fixture.run_json(&[&["send"], &arguments[..]].concat());
    let message_id = sent["message_id"].as_str().unwrap();
    let traced = fixture.run_json(&["trace", message_id, "--wait"]);
    assert_eq!(
        json!([traced["message_count"], traced["depth"], traced["messages"][1]["parent"]]),
        json!([4, 3, message_id])
    );
    let tree = fixture.run_text(&["trace", message_id]);
    let branch = tree.lines().find(|line| line.starts_with("├─ 2 "));
    assert!(branch.is_some_and(|line| line.contains("aborted") && line.contains("boom")), "{tree}");
    fixture.assert_failure(
        &["spawn", "example:stress", "--data", "trap early", "--wait"],
        1,
        "early",
    );
}

#[test]
fn followed_log_prints_later_entries() {
    let fixture = Fixture::start();
    let process = fixture.run_text(&["spawn", "example:counter"]);
    let mut command = fixture.build_command(&["log", process.trim(), "--follow", "--to", "2"]);
    let mut follower = command.stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(follower.stdout.take().unwrap()).lines().map(Result::unwrap);
    assert!(lines.next().unwrap().starts_with("1/1"));
    fixture.run_text(&["send", process.trim(), "--data", "later"]);
    assert!(lines.next().unwrap().ends_with("later"));
    assert!(follower.wait().unwrap().success());
}
