//! Restarts and removals in a storage tier whose members have changed since genesis.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use veract_cluster::Cluster;
use veract_config::{apply_registry_file, read_genesis_registry};

use crate::support::*;

/// Starts a cluster with `storage_count` storage nodes, and adds `added_count` more.
fn start_grown_cluster(storage_count: usize, added_count: usize) -> (ClusterDirectory, Cluster) {
    let directory = ClusterDirectory::new();
    let path = directory.path();
    run_json(
        path,
        &format!("cluster up --dir . --schedulers 1 --compute 3 --storage {storage_count}"),
    );
    run_json(path, "key generate --out client.key");
    for _ in 0..added_count {
        run_json(path, "network add-node --role storage --host 127.0.0.1");
        run_json(path, "cluster up --dir .");
    }
    let cluster = directory.open_cluster().unwrap();
    (directory, cluster)
}

fn spawn_counter(path: &Path) -> String {
    let spawned = run_json(path, "spawn example:counter --key client.key --wait");
    spawned["process"].as_str().unwrap().to_owned()
}

fn assert_next_slot(path: &Path, process: &str, expected_slot: u64) {
    let sent = run_json(path, &format!("send {process} --key client.key --wait --timeout 90"));
    assert_eq!(sent["slot"], expected_slot);
}

fn wait_until_saved(cluster: &Cluster, registry_file: &str) {
    let path = cluster.directory().0.join(registry_file);
    wait_until(&format!("{registry_file} has every change"), || {
        let genesis = read_genesis_registry(&cluster.network_file()).unwrap();
        let saved = apply_registry_file(genesis, &path).unwrap();
        saved.command_count() == cluster.registry().command_count()
    });
}

fn list_registry_files(directory: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    let list_files = |path: PathBuf| match path.is_dir() {
        true => list_registry_files(&path),
        false => Vec::from_iter(path.ends_with("network.registry").then_some(path)),
    };
    paths.flat_map(list_files).collect()
}

#[test]
fn original_node_that_loses_its_disk_and_registry_file_waits_for_the_added_nodes() {
    let (directory, cluster) = start_grown_cluster(1, 2);
    let path = directory.path();
    let process = spawn_counter(path);
    wait_until_saved(&cluster, "nodes/storage-0/network.registry");
    cluster.kill_all_nodes().unwrap();
    fs::remove_dir_all(path.join("data/storage-0")).unwrap();
    fs::remove_file(path.join("network.registry")).unwrap();
    cluster.start_node("storage-0").unwrap();
    assert!(cluster.wait_until_ready(Duration::from_secs(3)).is_err());

    cluster.start_all_nodes().unwrap();
    cluster.wait_until_ready(TEST_TIMEOUT).unwrap();
    assert_next_slot(path, &process, 2);
}

#[test]
fn storage_nodes_start_from_their_own_logs_without_any_registry_file() {
    let (directory, cluster) = start_grown_cluster(3, 2);
    let path = directory.path();
    let process = spawn_counter(path);
    cluster.kill_all_nodes().unwrap();
    list_registry_files(path).into_iter().for_each(|file| fs::remove_file(file).unwrap());
    cluster.start_all_nodes().unwrap();
    cluster.wait_until_ready(TEST_TIMEOUT).unwrap();
    assert_next_slot(path, &process, 2);
}

#[test]
fn added_node_saves_the_registry_that_it_started_with() {
    let (directory, _) = start_grown_cluster(3, 0);
    run_json(directory.path(), "network add-node --role storage --host 127.0.0.1");
    let cluster = directory.open_cluster().unwrap();
    for file in ["network.registry", "nodes/storage-3/network.registry"] {
        fs::remove_file(directory.path().join(file)).unwrap();
    }
    cluster.start_node("storage-3").unwrap();
    wait_until_saved(&cluster, "data/storage-3/network.registry");
    wait_until_saved(&cluster, "nodes/storage-3/network.registry");
}

#[test]
fn added_node_starts_for_the_first_time_while_the_tier_is_down() {
    let (directory, _) = start_grown_cluster(1, 0);
    let path = directory.path();
    let process = spawn_counter(path);
    run_json(path, "network add-node --role storage --host 127.0.0.1");
    let cluster = directory.open_cluster().unwrap();
    wait_until_saved(&cluster, "data/storage-0/network.registry");
    cluster.kill_all_nodes().unwrap();
    fs::remove_file(path.join("network.registry")).unwrap();
    cluster.start_all_nodes().unwrap();
    cluster.wait_until_ready(TEST_TIMEOUT).unwrap();
    assert_next_slot(path, &process, 2);
}

/// The lanes cannot leave the first replica set, because the added node has not started.
#[test]
fn removal_without_waiting_is_refused_while_a_lane_needs_the_node_for_a_quorum() {
    let (directory, cluster) = start_grown_cluster(5, 0);
    let path = directory.path();
    let process = spawn_counter(path);
    run_json(path, "network add-node --role storage --host 127.0.0.1");
    run_json(path, "network remove-node storage-0 --no-wait");
    cluster.kill_node("storage-0").unwrap();
    let removal = "network remove-node storage-1 --no-wait";
    assert_failure(path, &format!("{removal} --timeout 1"), 3, "was not removed: lane 0 needs");
    assert_next_slot(path, &process, 2);

    run_json(path, "cluster up --dir .");
    assert_eq!(run_json(path, removal)["status"], "removed");
    assert_next_slot(path, &process, 3);
}
