//! The example indexer counts every slot of each ledger, and no other process.

use std::process::Command;

use veract_examples::{LEDGER, STRESS};

use crate::cursors::restore_network;
use crate::results::build_indexer;
use crate::{Fixture, get_stdout};

fn read_index(fixture: &Fixture, arguments: &[&str]) -> String {
    get_stdout(build_indexer(fixture, arguments).output().unwrap())
}

fn spawn_process(fixture: &Fixture, module: &str) -> String {
    let spawned = fixture.run_json(&["spawn", module, "--controller", "self", "--wait"]);
    spawned["process"].as_str().unwrap().to_owned()
}

fn send_text(fixture: &Fixture, process: &str, text: &str) {
    fixture.run_text(&["send", process, "--data", text, "--wait"]);
}

/// Returns a cluster, its only ledger, in which alice has 5, and the owner of that.
fn start_ledger() -> (Fixture, String, String) {
    let fixture = Fixture::start();
    let ledger = spawn_process(&fixture, "example:ledger");
    send_text(&fixture, &ledger, "mint alice 5");
    let owner = fixture.run_json(&["processes"])["owner"].as_str().unwrap().to_owned();
    (fixture, ledger, owner)
}

#[test]
fn indexer_counts_only_the_ledgers_of_an_owner() {
    let (fixture, ledger, owner) = start_ledger();
    let other = spawn_process(&fixture, "example:stress");
    send_text(&fixture, &other, "event credit alice 1000");
    send_text(&fixture, &other, "event credit thanks");
    let expected = format!("{ledger} alice 5\n");
    let output = build_indexer(&fixture, &["--owner", &owner]).output().unwrap();
    let warnings = String::from_utf8(output.stderr.clone()).unwrap();
    assert_eq!(get_stdout(output), expected);
    let hint = format!("--module {}", STRESS.hash());
    assert!(warnings.contains(&other) && warnings.matches(&hint).count() == 1, "{warnings}");

    // A database of version 1 loses the balance that it has invented.
    let run_python = |statement: &str| {
        let program =
            format!("import sqlite3; database = sqlite3.connect('index.sqlite'); {statement}");
        let mut python = Command::new("python3");
        get_stdout(
            python.args(["-c", &program]).current_dir(&fixture.home_directory).output().unwrap(),
        )
    };
    run_python(&format!(
        "database.executescript(\"DROP TABLE ledgers; PRAGMA user_version = 1; \
         INSERT INTO balances VALUES ('{other}', 'alice', 1000)\")"
    ));
    assert_eq!(read_index(&fixture, &["--owner", &owner]), expected);
    assert_eq!(run_python("print(*database.execute('SELECT balance FROM balances'))"), "(5,)\n");
}

#[test]
fn indexer_counts_the_slots_before_and_after_an_upgrade() {
    let (fixture, first, owner) = start_ledger();
    // An empty custom section changes only the module's hash.
    fixture.write_file("other.wasm", &[LEDGER.bytes, b"\0\x02\x01x"].concat());
    let second = spawn_process(&fixture, "other.wasm");
    send_text(&fixture, &second, "mint alice 5");
    let mut expected =
        [(first, "other.wasm"), (second, "example:ledger")].map(|(ledger, module)| {
            fixture.run_text(&["upgrade", &ledger, module]);
            send_text(&fixture, &ledger, "mint alice 2");
            format!("{ledger} alice 7\n")
        });
    expected.sort();
    for module in ["example:ledger", "other.wasm"] {
        assert_eq!(
            read_index(&fixture, &["--owner", &owner, "--module", module]),
            expected.concat()
        );
    }
}

#[test]
fn feeds_share_a_database_and_print_only_their_own_ledgers() {
    let (fixture, ledger, owner) = start_ledger();
    assert_eq!(read_index(&fixture, &["--timeout", "60", &ledger]), "alice 5\n");
    send_text(&fixture, &ledger, "mint alice 1");
    assert_eq!(read_index(&fixture, &["--owner", &owner]), format!("{ledger} alice 6\n"));
    assert_eq!(read_index(&fixture, &[&ledger]), "alice 6\n");
    assert_eq!(read_index(&fixture, &["--owner", &fixture.key.public_key().to_string()]), "");
    let partial = build_indexer(&fixture, &[&ledger, "--failed"]).output().unwrap();
    assert_eq!((partial.status.code(), partial.stdout), (Some(2), Vec::new()));
}

#[test]
fn feed_fails_if_a_restore_lost_a_slot_of_another_feed_in_its_database() {
    for is_owner_first in [false, true] {
        let (fixture, ledger, owner) = start_ledger();
        let owner_option = format!("--owner={owner}");
        let [first, second] =
            if is_owner_first { [&owner_option, &ledger] } else { [&ledger, &owner_option] };
        let config = fixture.cluster.find_node("storage-0").unwrap().config;
        fixture.run_text(&["backup", "--config", config.to_str().unwrap(), "--out", "backup"]);
        send_text(&fixture, &ledger, "mint alice 1000");
        assert!(read_index(&fixture, &[first]).ends_with("alice 1005\n"));
        restore_network(&fixture);
        // In the second iteration, the lost slot has another message.
        for _ in 0..2 {
            let output = build_indexer(&fixture, &[second, "--timeout", "90"]).output().unwrap();
            let has_cause = String::from_utf8_lossy(&output.stderr).contains("from a backup");
            assert!(has_cause && output.stdout.is_empty(), "{output:?}");
            assert_eq!(output.status.code(), Some(1));
            send_text(&fixture, &ledger, "mint bob 2");
        }
    }
}
