//! A repeated command sends the same bytes, whatever has changed in the network.

use std::collections::BTreeSet;
use std::fs::File;
use std::time::Duration;

use serde_json::json;
use veract_client::{ClientError, get_wall_time};
use veract_examples::COUNTER;
use veract_protocol::{Action, Body, ClientMessage, ProcessId, SECOND, hash_object};

use crate::Fixture;
use crate::interfaces::build_echo_module;

/// Runs a command whose standard output is full, and returns it with the retry options that it prints.
fn run_with_printed_options(fixture: &Fixture, command: &[&str]) -> Vec<String> {
    let stdout = File::create("/dev/full").unwrap();
    let output = fixture.build_command(command).stdout(stdout).output().unwrap();
    let stderr = String::from_utf8(output.stderr).unwrap();
    assert_eq!(output.status.code(), Some(3), "{stderr}");
    let (_, options) = stderr.split_once("repeat the command with ").expect(&stderr);
    command.iter().copied().chain(options.split_whitespace()).map(str::to_owned).collect()
}

/// Runs a command with a nonce of the caller's choice, and returns it with those options.
fn run_with_own_options(fixture: &Fixture, command: &[&str]) -> Vec<String> {
    let (nonce, expires_at) =
        (rand::random::<u64>().to_string(), (get_wall_time() + 500 * SECOND).to_string());
    let mut command = [command, &["--nonce", &nonce, "--expires-at", &expires_at]].concat();
    let output = fixture.build_command(&command).output().unwrap();
    let stderr = String::from_utf8(output.stderr).unwrap();
    let needs_option = command.contains(&"--data-json") || command.contains(&"--scheduler");
    assert_eq!(output.status.code(), Some(if needs_option { 2 } else { 0 }), "{stderr}");
    // The refusal names the option that the network would otherwise decide.
    if needs_option {
        let (_, option) = stderr.split_once("For a new message, add ").expect(&stderr);
        command.extend(option.split(' ').take(2));
        fixture.run_text(&command);
    }
    command.into_iter().map(str::to_owned).collect()
}

type FirstAttempt = fn(&Fixture, &[&str]) -> Vec<String>;

const FIRST_ATTEMPTS: [FirstAttempt; 2] = [run_with_printed_options, run_with_own_options];

fn repeat_command(fixture: &Fixture, command: &[String]) -> serde_json::Value {
    fixture.run_json(&Vec::from_iter(command.iter().map(String::as_str)))
}

fn spawn_controlled(fixture: &Fixture, module: &str) -> String {
    let spawned = fixture.run_json(&["spawn", module, "--controller", "self", "--wait"]);
    spawned["process"].as_str().unwrap().to_owned()
}

fn write_modules(fixture: &Fixture) {
    for (name, variants) in [
        ("original", ["Deposit", "Withdraw"]),
        ("swapped", ["Withdraw", "Deposit"]),
        ("renamed", ["Credit", "Debit"]),
    ] {
        let message = json!({ "enum": variants.map(|variant| json!([variant, "u32"])) });
        fixture.write_file(name, &build_echo_module(&json!({ "version": 2, "message": message })));
    }
}

#[test]
fn spawn_keeps_its_shard_when_its_scheduler_loses_shards() {
    let fixture = Fixture::start();
    let command = ["spawn", "example:counter", "--scheduler", "scheduler-0", "--wait"];
    let commands =
        Vec::from_iter(FIRST_ATTEMPTS.repeat(4).iter().map(|run| run(&fixture, &command)));
    let list_processes = || {
        let lines = fixture.run_text(&[
            "processes",
            "--module",
            &hash_object(COUNTER.bytes).to_string(),
            "--json",
        ]);
        let rows =
            lines.lines().map(|line| serde_json::from_str::<serde_json::Value>(line).unwrap());
        BTreeSet::from_iter(rows.map(|row| row["process"].to_string()))
    };
    let expected = list_processes();
    assert_eq!(expected.len(), commands.len());
    for change in ["add-node --role scheduler --host 127.0.0.1", "drain-node scheduler-0 --no-wait"]
    {
        fixture.run_text(&Vec::from_iter(["network"].into_iter().chain(change.split(' '))));
        let processes =
            commands.iter().map(|command| repeat_command(&fixture, command)["process"].to_string());
        assert_eq!(BTreeSet::from_iter(processes), expected, "after {change}");
    }
}

#[test]
fn json_payload_keeps_its_encoding_after_upgrades_and_a_rollback() {
    let fixture = Fixture::start();
    write_modules(&fixture);
    for run_first_attempt in FIRST_ATTEMPTS {
        let process = spawn_controlled(&fixture, "original");
        fixture.run_text(&["upgrade", &process, "swapped", "--allow-incompatible"]);
        let command =
            run_first_attempt(&fixture, &["send", &process, "--data-json", r#"{"Deposit":50}"#]);
        for module in ["original", "renamed"] {
            fixture.run_text(&["upgrade", &process, module, "--allow-incompatible"]);
            assert_eq!(repeat_command(&fixture, &command)["slot"], 3, "under module {module}");
        }
        fixture.run_text(&["retire", &process]);
        assert_eq!(repeat_command(&fixture, &command)["slot"], 3);
    }
}

#[test]
fn stored_operation_is_not_refused_by_a_check_that_fails_now() {
    let fixture = Fixture::start();
    write_modules(&fixture);
    for run_first_attempt in FIRST_ATTEMPTS {
        let [controller, process] = [(); 2].map(|()| spawn_controlled(&fixture, "original"));
        let spawn =
            run_first_attempt(&fixture, &["spawn", "original", "--controller", &controller]);
        let upgrade = run_first_attempt(&fixture, &["upgrade", &process, "original"]);
        fixture.run_text(&["upgrade", &process, "swapped", "--allow-incompatible"]);
        let change = run_first_attempt(&fixture, &["set-controller", &process, &controller]);
        fixture.run_text(&["retire", &controller]);
        for (command, expected_slot) in [(spawn, 1), (upgrade, 2), (change, 4)] {
            assert_eq!(repeat_command(&fixture, &command)["slot"], expected_slot, "{command:?}");
        }
    }
}

#[test]
fn printed_options_skip_no_check_of_another_command() {
    let fixture = Fixture::start();
    write_modules(&fixture);
    let process = spawn_controlled(&fixture, "original");
    let mut command = run_with_printed_options(&fixture, &["upgrade", &process, "original"]);
    command[2] = "swapped".to_owned();
    let command = Vec::from_iter(command.iter().map(String::as_str));
    fixture.assert_failure(&command, 2, "--allow-incompatible");
}

#[tokio::test]
async fn error_of_a_call_that_signs_carries_its_message() {
    let fixture = Fixture::start();
    let process = fixture.spawn_example(&COUNTER, 0).await;
    let units = Vec::from_iter((0..4).map(|index| format!("compute-{index}")));
    units.iter().for_each(|unit| fixture.cluster.pause_node(unit).unwrap());
    let client = fixture.client.with_timeout(Duration::from_secs(2));
    let error: ClientError = client.retire_process(&fixture.key, process).await.unwrap_err();
    units.iter().for_each(|unit| fixture.cluster.resume_node(unit).unwrap());
    let message = error.get_signed_message().expect("the error has the message").clone();
    assert_eq!(message.body, veract_protocol::Body::new(Action::Retire, ""));
    assert_eq!(fixture.client.submit(message).await.unwrap().slot(), 2);
}

#[test]
fn printed_nonce_names_the_encoding_of_a_message_with_an_own_expiry_and_no_slot() {
    let fixture = Fixture::start();
    write_modules(&fixture);
    let process = spawn_controlled(&fixture, "original");
    let expires_at = (get_wall_time() + 500 * SECOND).to_string();
    let send = ["send", &process, "--data-json", r#"{"Deposit":50}"#];
    let schedulers = ["scheduler-0", "scheduler-1"];
    schedulers.into_iter().for_each(|name| fixture.cluster.kill_node(name).unwrap());
    let mut command = fixture.build_command(&send);
    let output = command.args(["--expires-at", &expires_at, "--timeout", "3"]).output().unwrap();
    let stderr = String::from_utf8(output.stderr).unwrap();
    let (_, options) = stderr.split_once("--nonce ").expect(&stderr);
    let nonce = options.split(' ').next().unwrap();
    // The restart drops the escalated copy.
    fixture.cluster.restart_all_nodes().unwrap();
    fixture.run_text(&["upgrade", &process, "renamed", "--allow-incompatible"]);
    let options = ["--nonce", nonce, "--expires-at", &expires_at];
    assert_eq!(fixture.run_json(&[send, options].concat())["slot"], 3);
}

/// The test signs the first copy and submits it after the retry, as if the network had delayed it.
#[tokio::test]
async fn retry_with_an_own_nonce_takes_the_slot_of_a_first_copy_in_flight_across_an_upgrade() {
    const NONCE: u64 = 7;
    let fixture = Fixture::start();
    write_modules(&fixture);
    let key_file = fixture.home_directory.path().join("sender.key");
    veract_config::create_key_file(&key_file, &fixture.key).unwrap();
    let get_slots_after_upgrade = async |module| {
        let process = spawn_controlled(&fixture, "original");
        let expires_at = get_wall_time() + 500 * SECOND;
        // `{"Deposit":50}` under the interface of "original".
        let body = Body::from_payload(vec![0, 50]);
        let (network_id, target) =
            (fixture.client.registry().network_id(), process.parse().unwrap());
        let first_copy =
            ClientMessage::sign(network_id, &fixture.key, target, NONCE, expires_at, body);
        fixture.run_text(&["upgrade", &process, module, "--allow-incompatible"]);
        let send = ["send", &process, "--data-json", r#"{"Deposit":50}"#, "--key", "sender.key"];
        let options = ["--nonce", &NONCE.to_string(), "--expires-at", &expires_at.to_string()];
        let command = [&send[..], &options].concat();
        fixture.assert_failure(&command, 2, "add --interface");
        let retry = fixture.run_json(&[&command[..], &["--interface", "original"]].concat());
        [retry["slot"].as_u64().unwrap(), fixture.client.submit(first_copy).await.unwrap().slot()]
    };
    assert_eq!(get_slots_after_upgrade("original").await, [3, 3]);
    assert_eq!(get_slots_after_upgrade("swapped").await, [3, 3]);
}

#[test]
fn spawn_with_an_own_nonce_and_a_scheduler_needs_a_shard_of_that_scheduler() {
    let fixture = Fixture::start();
    let expires_at = (get_wall_time() + 500 * SECOND).to_string();
    let spawn = ["spawn", "example:counter", "--nonce", "7", "--expires-at", &expires_at];
    let registry = fixture.cluster.registry();
    let shard = registry.get_home_shards(registry.find_node_by_name("scheduler-1").unwrap().id)[0];
    let shard_text = shard.to_string();
    for (options, expected) in [
        (&["--scheduler", "scheduler-1"][..], "add --shard"),
        (&["--scheduler", "scheduler-0", "--shard", &shard_text], "is not the home of"),
        (&["--shard", "60000"], "--shard is 60000"),
    ] {
        fixture.assert_failure(&[&spawn, options].concat(), 2, expected);
    }
    let options = ["--scheduler", "scheduler-1", "--shard", &shard_text];
    let spawned = fixture.run_json(&[&spawn[..], &options].concat());
    assert_eq!(spawned["process"].as_str().unwrap().parse::<ProcessId>().unwrap().shard(), shard);
}
