//! Payloads that a module's interface encodes, before and after an upgrade.

use std::fs;
use std::io::{BufRead, BufReader};
use std::process::Stdio;

use serde_json::json;

use crate::support::*;
use crate::user::{MINIMAL_LAYOUT, User};

/// Writes the upgradable modules `old.wasm` and `new.wasm`, whose two variants are swapped.
fn write_modules(user: &User) {
    for (name, variants) in [("old", ["Deposit", "Withdraw"]), ("new", ["Withdraw", "Deposit"])] {
        let message = json!({ "enum": variants.map(|variant| [variant, "u8"]) });
        let description = json!({ "version": 1, "message": message }).to_string();
        let module = format!(
            r#"(module
              (import "veract" "write_state" (func $write_state (param i32 i32)))
              (import "veract" "read_state_size" (func $read_state_size (param i32)))
              (memory (export "memory") 1)
              (func (export "veract_lossless"))
              (func (export "veract_handle") (param i32 i32)
                (if (i32.eq (local.get 0) (i32.const 4))
                  (then (call $write_state (i32.const 0) (i32.const 0))))
                (if (i32.eq (local.get 0) (i32.const 5))
                  (then (call $read_state_size (i32.const 0)))))
              (@custom "veract:interface" {description:?}))"#
        );
        let path = user.directory.join(format!("{name}.wasm"));
        fs::write(path, wat::parse_str(module).unwrap()).unwrap();
    }
}

#[test]
fn controlling_process_cannot_upgrade_to_an_incompatible_interface() {
    let cluster = start_cluster(MINIMAL_LAYOUT);
    let user = User::new(&cluster);
    write_modules(&user);
    let parent = user.spawn_process("example:stress --wait");
    let process = user.spawn_process(&format!("old.wasm --controller {parent} --wait"));
    // The spawn uploads the module.
    user.spawn_process("new.wasm --wait");
    let module = veract_protocol::hash_object(&fs::read(user.directory.join("new.wasm")).unwrap());
    let command = hex::encode(format!("upgrade {process} {module}"));
    user.run_lines(&format!("send {parent} --wait --data-hex {command}"));
    let results = user.run_lines(&format!("results {process}"));
    assert_eq!(results[1]["status"], "not_upgradable");
}

#[test]
fn follower_decodes_payloads_again_after_an_outage_of_the_units() {
    let cluster = start_cluster(MINIMAL_LAYOUT);
    let user = User::new(&cluster);
    write_modules(&user);
    let process = user.spawn_process("old.wasm --controller self --wait");
    let send = format!("send {process} --wait --data-hex 0005");
    let receipt = user.run_lines(&send).remove(0);
    let units = ["compute-0", "compute-1", "compute-2"];
    units.iter().for_each(|unit| cluster.kill_node(unit).unwrap());
    let trace = format!("trace {} --timeout 3", receipt["message_id"].as_str().unwrap());
    assert_eq!(user.build_command(&trace).output().unwrap().status.code(), Some(3));
    let mut command = user.build_command(&format!("log {process} --follow --timeout 3"));
    let mut follower = command.stdout(Stdio::piped()).spawn().unwrap();
    let lines = BufReader::new(follower.stdout.take().unwrap()).lines();
    let mut payloads = lines.map(|line| {
        serde_json::from_str::<serde_json::Value>(&line.unwrap()).unwrap()["payload_json"].clone()
    });
    let payload_in_outage = payloads.nth(1);
    // The follower's delay before another attempt.
    std::thread::sleep(std::time::Duration::from_secs(3));
    units.iter().for_each(|unit| cluster.start_node(unit).unwrap());
    cluster.wait_until_ready(TEST_TIMEOUT).unwrap();
    user.run_lines(&send);
    let later_payload = payloads.next();
    follower.kill().and_then(|()| follower.wait()).unwrap();
    assert_eq!(
        [payload_in_outage, later_payload],
        [json!(null), json!({ "Deposit": 5 })].map(Some)
    );
}

/// A page of results needs only its first and last entry, so only decoding reads the large one of slot 2.
#[test]
fn follower_of_decoded_results_outlasts_a_timeout_of_their_entries() {
    let cluster = start_cluster(MINIMAL_LAYOUT);
    let user = User::new(&cluster);
    write_modules(&user);
    let process = user.spawn_process("old.wasm --wait");
    fs::write(user.directory.join("payload"), vec![0; 1_000_000]).unwrap();
    let send = format!("send {process} --wait --data-hex 0005");
    user.run_lines(&format!("send {process} --wait --data-file payload"));
    user.run_lines(&send);

    let mut command =
        user.build_command(&format!("results {process} --follow --decode --to 4 --timeout 2"));
    inject_fault(&mut command, user.directory, "large_responses_lost");
    let error_path = user.directory.join("follower.log");
    command.stdout(Stdio::piped()).stderr(fs::File::create(&error_path).unwrap());
    let mut follower = command.spawn().unwrap();
    let read_errors = || fs::read_to_string(&error_path).unwrap();
    let count_timeouts = || read_errors().matches("retrying: no verified answer").count();
    let mut wait_while_following = |description, condition: &dyn Fn() -> bool| {
        wait_until(description, || {
            assert_eq!(follower.try_wait().unwrap(), None, "{}", read_errors());
            condition()
        })
    };
    wait_while_following("the entry is lost", &|| user.directory.join("link.reset").exists());
    let initial_count = count_timeouts();
    wait_while_following("its request times out", &|| count_timeouts() > initial_count);
    fs::write(user.directory.join("link.repaired"), "").unwrap();
    user.run_lines(&send);

    wait_until("the follower exits", || follower.try_wait().unwrap().is_some());
    let output = follower.wait_with_output().unwrap();
    assert!(output.status.success(), "{}", read_errors());
    let lines = serde_json::Deserializer::from_slice(&output.stdout).into_iter();
    let slots = lines.map(|line: Result<serde_json::Value, _>| line.unwrap()["slot"].clone());
    assert_eq!(Vec::from_iter(slots), [1, 2, 3, 4]);
}
