//! The feed of an owner, and the example indexer that reads it.

use std::path::Path;
use std::process::{Command, Output};

use crate::support::*;
use crate::user::{MINIMAL_LAYOUT, User};

fn run_indexer(user: &User, selection: &str) -> Output {
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/indexer/index_ledger.py");
    let binary_directory = Path::new(EXECUTABLE).parent().unwrap().display();
    let mut indexer = Command::new("python3");
    indexer.args([script, "index.sqlite"]).args(selection.split(' ')).current_dir(user.directory);
    indexer.env("PATH", format!("{binary_directory}:{}", std::env::var("PATH").unwrap()));
    indexer.env("VERACT_NETWORK", "network.toml").output().unwrap()
}

fn send_text(user: &User, process: &str, payload: &str) {
    user.run_lines(&format!("send {process} --wait --data-hex {}", hex::encode(payload)));
}

#[test]
fn indexer_counts_only_the_ledgers_of_an_owner() {
    let cluster = start_cluster(MINIMAL_LAYOUT);
    let user = User::new(&cluster);
    let [ledger, other] = ["example:ledger", "example:stress"].map(|name| user.spawn_process(name));
    send_text(&user, &ledger, "mint alice 5");
    send_text(&user, &other, "event credit alice 1000");
    let output = run_indexer(&user, &format!("--owner {}", user.public_key));
    assert!(output.status.success(), "{output:?}");
    let balances = String::from_utf8(output.stdout).unwrap();
    expect_failure!(assert_eq!(balances, format!("{ledger} alice 5\n")));
}

#[test]
fn indexer_of_a_module_prints_no_outdated_balance_of_an_upgraded_ledger() {
    let cluster = start_cluster(MINIMAL_LAYOUT);
    let user = User::new(&cluster);
    let ledger = user.spawn_process("example:ledger --controller self");
    send_text(&user, &ledger, "mint alice 5");
    // An empty custom section changes only the module's hash.
    let module = [veract_examples::LEDGER.bytes, b"\0\x02\x01x"].concat();
    std::fs::write(user.directory.join("new.wasm"), module).unwrap();
    user.run_lines(&format!("upgrade {ledger} new.wasm"));
    send_text(&user, &ledger, "mint alice 2");
    let output =
        run_indexer(&user, &format!("--owner {} --module example:ledger", user.public_key));
    assert!(output.status.success(), "{output:?}");
    let balances = String::from_utf8(output.stdout).unwrap();
    expect_failure!(assert!(!balances.contains("alice 5"), "{balances}"));
}

#[test]
fn indexer_adds_the_feed_of_an_owner_to_that_of_one_ledger() {
    let cluster = start_cluster(MINIMAL_LAYOUT);
    let user = User::new(&cluster);
    let ledger = user.spawn_process("example:ledger");
    send_text(&user, &ledger, "mint alice 5");
    assert_eq!(run_indexer(&user, &ledger).stdout, b"alice 5\n");
    let output = run_indexer(&user, &format!("--owner {}", user.public_key));
    let [balances, errors] =
        [&output.stdout, &output.stderr].map(|text| String::from_utf8_lossy(text));
    assert!(output.status.success() || errors.contains("IntegrityError"), "{output:?}");
    expect_failure!(assert_eq!(balances, format!("{ledger} alice 5\n")));
}
