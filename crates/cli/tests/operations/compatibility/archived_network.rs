//! A network whose first blocks are only fragments, with files of rows, an added lane, transferred
//! owners and a JavaScript process.

use std::process::Command;
use std::sync::Arc;

use veract_config::read_registry;
use veract_log_store::{DirectoryDisk, Store, StoreOptions};
use veract_protocol::{LaneId, NodeId};
use veract_storage::LaneStateMachine;

use super::*;

fn unpack_fixture() -> (ClusterDirectory, Expected) {
    let (fixture, expected) = read_fixture("v7-archive");
    let directory = ClusterDirectory::new();
    copy_directory(&fixture, directory.path());
    let mut command = Command::new("tar");
    command.args(["--extract", "--no-same-owner", "--file", "data.tar.xz"]);
    assert!(command.current_dir(directory.path()).status().unwrap().success());
    (directory, expected)
}

#[test]
fn bundles_of_an_added_lane_and_of_a_javascript_process_verify_offline() {
    let (fixture, expected) = read_fixture("v7-archive");
    assert_state(&fixture, "verify --offline --file process.bundle", &expected.states[0]);
    assert_state(&fixture, "verify --offline --file javascript.bundle", &expected.states[1]);
    assert_eq!(run_json(&fixture, "verify --offline --file message.assignment")["valid"], true);
}

#[test]
fn released_snapshot_with_files_of_rows_is_read() {
    let (directory, expected) = unpack_fixture();
    let registry = read_registry(&directory.path().join("network.toml")).unwrap();
    let disk = DirectoryDisk::open(&directory.path().join("data/storage-1"), &[]).unwrap();
    let store =
        Store::open(Arc::new(disk), registry.network_id(), StoreOptions::default()).unwrap();
    let log = store.open_lane(LaneId(0));
    assert!(log.get_deleted_height() > 0);
    let (height, _) = log.read_snapshot().unwrap().unwrap();
    let state = LaneStateMachine::open(log, &registry, LaneId(0), NodeId(1)).unwrap().state;
    assert_eq!(state.metadata().height, height);
    let State { process, slot, .. } = expected.states[4];
    assert_eq!(state.get_shard(process.shard()).unwrap().get_head(process).unwrap().slot, slot);
}

#[test]
fn stored_archive_replays_to_its_state_roots_and_continues() {
    let _port_lock = lock_ports();
    let (cluster_directory, expected) = unpack_fixture();
    let directory = cluster_directory.path();
    run_json(directory, "cluster up --dir .");
    for state @ State { process, .. } in &expected.states {
        for level in ["full", "attested"] {
            assert_state(directory, &format!("verify {process} --level {level}"), state);
        }
    }
    let [_, javascript, _, first_owned, second_owned, _] = &expected.states[..] else {
        panic!("the fixture has six processes")
    };
    let answer =
        build_command(directory, &format!("query {}", javascript.process)).output().unwrap();
    assert_eq!(answer.stdout.trim_ascii(), b"ada,14;bob,7;eve,7");

    run_json(directory, "key generate --out client.key");
    let options = build_send_options(&expected);
    for State { process, slot, .. } in &expected.states {
        assert_eq!(run_json(directory, &format!("send {process} {options}"))["slot"], slot + 1);
    }
    for (State { process, .. }, name) in [(first_owned, "first"), (second_owned, "second")] {
        let output =
            build_command(directory, &format!("pause {process} --key {name}-owner.key")).output();
        assert!(String::from_utf8_lossy(&output.unwrap().stderr).contains("was replaced"));
        run_json(directory, &format!("pause {process} --key {name}-successor.key"));
        run_json(directory, &format!("resume {process} --key {name}-successor.key"));
    }
    run_json(directory, "audit");
}
