//! The files that earlier releases wrote. Every release must pass these tests with the fixtures
//! unchanged; see docs/formats.md.

mod archived_network;
mod stored_files;

use std::fs::{self, File, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use serde::Deserialize;
use serde_json::{Value, json};
use veract_protocol::{Hash, MessageId, ProcessId, PublicKey, SECOND, Slot, limits::DEFAULT_TTL};

use crate::support::{ClusterDirectory, assert_failure, build_command, run_json};

/// The `checkpoint_slots` of every fixture.
const CHECKPOINT_SLOTS: Slot = 16;

/// A fixture's `expected.json`.
#[derive(Deserialize)]
struct Expected {
    /// Seconds since the Unix epoch.
    created_at: u64,
    /// The first is also the state in `process.bundle`.
    states: Vec<State>,
    /// A process that the administrator paused.
    paused_process: Option<ProcessId>,
    /// The first message of a cascade during which the storage nodes were killed.
    open_cascade: Option<MessageId>,
    /// Processes whose checkpoints hold deferred messages, or messages that precede a spawn.
    #[serde(default)]
    waiting_states: Vec<State>,
    snapshot: Option<ControlledProcess>,
}

/// A process whose lane has an admission snapshot from after a change of its controller.
#[derive(Deserialize)]
struct ControlledProcess {
    process: ProcessId,
    controller: PublicKey,
}

#[derive(Debug, PartialEq, Deserialize)]
struct State {
    process: ProcessId,
    slot: Slot,
    state_root: Hash,
}

fn get_fixture_path(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures").join(name)
}

fn read_fixture(name: &str) -> (PathBuf, Expected) {
    let directory = get_fixture_path(name);
    let expected = serde_json::from_slice(&fs::read(directory.join("expected.json")).unwrap());
    (directory, expected.unwrap())
}

fn list_fixtures() -> [(PathBuf, Expected); 7] {
    ["v1", "v2", "v3", "v4", "v5", "v6", "v7"].map(read_fixture)
}

/// Git does not keep the mode that key files need, so every copy is private.
fn copy_directory(source: &Path, destination: &Path) {
    for entry in fs::read_dir(source).unwrap().map(Result::unwrap) {
        let target = destination.join(entry.file_name());
        if entry.path().is_dir() {
            fs::create_dir(&target).unwrap();
            copy_directory(&entry.path(), &target);
        } else {
            fs::copy(entry.path(), &target).unwrap();
            fs::set_permissions(target, Permissions::from_mode(0o600)).unwrap();
        }
    }
}

/// A genesis file fixes the ports, so concurrent tests on one machine take turns.
fn lock_ports() -> File {
    let file = File::create(std::env::temp_dir().join("veract-fixture-ports.lock")).unwrap();
    file.lock().unwrap();
    file
}

/// Returns the options of a `send` that waits. Block time never decreases, even if this machine's
/// clock is behind the fixture's.
fn build_send_options(expected: &Expected) -> String {
    let block_time = UNIX_EPOCH.elapsed().unwrap().as_secs().max(expected.created_at) * SECOND;
    format!("--key client.key --wait --nonce 0 --expires-at {}", block_time + DEFAULT_TTL)
}

/// Runs a command that must print `expected`, and returns its whole result.
fn assert_state(directory: &Path, arguments: &str, expected: &State) -> Value {
    let result = run_json(directory, arguments);
    assert_eq!(State::deserialize(&result).unwrap(), *expected, "veract {arguments}");
    result
}

/// Every slot of `unspawned` has the status `not_spawned_yet`, which only earlier releases assign.
fn assert_kept_messages_are_no_failures(directory: &Path, unspawned: &State) {
    let State { process, slot, .. } = unspawned;
    let read_text = |arguments: &str| {
        let output = build_command(directory, arguments).output().unwrap();
        assert!(output.status.success(), "veract {arguments}: {output:?}");
        String::from_utf8(output.stdout).unwrap()
    };
    let result = run_json(directory, &format!("results {process} --to 1"));
    assert_eq!(result["status"], "not_spawned_yet");
    let results = read_text(&format!("results {process}"));
    assert_eq!(results.matches("not_spawned_yet").count() as Slot, *slot, "{results}");
    assert!(!read_text(&format!("results {process} --failed")).contains("not_spawned_yet"));

    let message_id = result["message_id"].as_str().unwrap();
    let trace = run_json(directory, &format!("trace {message_id} --wait"));
    assert_eq!([&trace["failure_count"], &trace["early_message_count"]], [0, 1], "{trace}");
    let trace = read_text(&format!("trace {message_id} --wait"));
    assert!(trace.contains("early message count 1 ") && !trace.contains("failure"), "{trace}");
    let report = read_text(&format!("verify --message {message_id}"));
    assert!(report.contains("the message is kept") && !report.contains("failed"), "{report}");
}

#[test]
fn stored_proof_files_verify_offline() {
    for (fixture, expected) in list_fixtures() {
        assert_state(&fixture, "verify --offline --file process.bundle", &expected.states[0]);
        let evidence = &run_json(&fixture, "verify --offline --file process.bundle")["evidence"];
        // Only the current build of an example has its name.
        let registry = veract_config::read_registry(&fixture.join("network.toml")).unwrap();
        let is_current = registry.has_module(veract_examples::STRESS.hash());
        assert_eq!(evidence.get("module_name"), Some(&json!(is_current.then_some("stress"))));
        assert_eq!(run_json(&fixture, "verify --offline --file message.assignment")["valid"], true);
    }
}

#[test]
fn stored_cascade_bundle_and_fraud_proof_verify_offline() {
    for (fixture, _) in &list_fixtures()[1..] {
        let cascade = run_json(fixture, "verify --offline --file cascade.bundle");
        assert_eq!(cascade["messages"].as_array().unwrap().len(), 5);
        assert_eq!(
            run_json(fixture, "verify --offline --file fraud.proof")["culprits"],
            json!([5])
        );
    }
}

#[test]
fn stored_network_starts_replays_to_its_state_roots_and_continues() {
    let _port_lock = lock_ports();
    for (fixture, expected) in list_fixtures() {
        let cluster_directory = ClusterDirectory::new();
        let directory = cluster_directory.path();
        copy_directory(&fixture, directory);
        run_json(directory, "cluster up --dir .");
        for state @ State { process, .. } in expected.states.iter().chain(&expected.waiting_states)
        {
            // Without readable checkpoint objects, `segment` would fall back to `full`.
            for level in ["full", "segment", "attested"] {
                let result =
                    assert_state(directory, &format!("verify {process} --level {level}"), state);
                let has_checkpoint = state.slot > CHECKPOINT_SLOTS;
                let expected = if level == "segment" && !has_checkpoint { "full" } else { level };
                assert_eq!(result["level"], expected);
            }
        }
        if let [_, unspawned] = &expected.waiting_states[..]
            && fixture.ends_with("v6")
        {
            assert_kept_messages_are_no_failures(directory, unspawned);
        }
        run_json(directory, "key generate --out client.key");
        let options = build_send_options(&expected);
        for State { process, slot, .. } in &expected.states {
            assert_eq!(run_json(directory, &format!("send {process} {options}"))["slot"], slot + 1);
        }
        if let Some(process) = expected.paused_process {
            assert_failure(directory, &format!("send {process} {options}"), 2, "paused");
        }
        if let Some(message) = expected.open_cascade {
            let trace = run_json(directory, &format!("trace {message} --wait"));
            assert_eq!((&trace["settled"], &trace["depth"]), (&json!(true), &json!(201)));
        }
        run_json(directory, "audit");
    }
}
