//! A tier of eleven storage nodes, of which five validate each lane.

use std::path::Path;

use serde_json::Value;

use crate::backup::spawn_counter;
use crate::load::Load;
use crate::support::*;

/// Waits until each lane has exactly `count` validators, all ready, and returns those of lane 0.
fn wait_for_validators(directory: &Path, count: usize) -> Vec<String> {
    let mut names = Vec::new();
    wait_until("the validators are ready", || {
        let output = build_command(directory, "network status --json").output().unwrap();
        let status: Value = serde_json::from_slice(&output.stdout).unwrap();
        let (_, data_lanes) = status["lanes"].as_array().unwrap().split_last().unwrap();
        let list_validators = |lane: &Value| lane["validators"].as_array().unwrap().clone();
        let get_name = |validator: &Value| validator["name"].as_str().unwrap().to_owned();
        names = list_validators(&data_lanes[0]).iter().map(get_name).collect();
        data_lanes.iter().map(list_validators).all(|validators| {
            validators.len() == count && validators.iter().all(|item| item["readiness"] == "ready")
        })
    });
    names
}

#[test]
fn lane_keeps_every_message_when_all_its_validators_are_erased() {
    let directory = ClusterDirectory::new();
    let path = directory.path();
    run_json(
        path,
        "cluster up --dir . --schedulers 2 --compute 3 --storage 11 --validator-count 5",
    );
    run_json(path, "key generate --out user.key");
    let cluster = directory.open_cluster().unwrap();
    let load = Load::start(&cluster);
    let original = wait_for_validators(path, 5);
    load.wait_for_progress();
    cluster
        .stop_nodes(&Vec::from_iter(original.iter().map(|name| cluster.find_node(name).unwrap())))
        .unwrap();
    for name in &original {
        std::fs::remove_dir_all(path.join("data").join(name)).unwrap();
    }
    let substitutes = wait_for_validators(path, 5);
    assert!(substitutes.iter().all(|name| !original.contains(name)), "{substitutes:?}");
    load.wait_for_progress();
    let unknown = format!("send 0000{} --key user.key", "ab".repeat(22));
    assert_failure(path, &unknown, 2, "unknown process");
    run_json(path, "cluster up --dir .");
    wait_for_healthy_status(path);
    assert_eq!(wait_for_validators(path, 5), original);
    run_json(path, "network set-validator-count 3");
    wait_for_validators(path, 3);
    load.finish_and_verify(&cluster);
    assert_eq!(run_json(path, &spawn_counter(path))["slot"], 2);
    assert!(run_json(path, "audit")["slot_count"].as_u64().unwrap() > 20);
}
