//! Restarts and removals in a storage tier whose members have changed since genesis.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use veract_cluster::{Cluster, Layout};
use veract_config::{apply_registry_file, read_genesis_registry};
use veract_protocol::LaneId;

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

#[test]
fn removal_does_not_count_a_replica_that_waits_at_its_gate() {
    let cluster =
        start_cluster(Layout { storage_count: 5, replication_factor: Some(3), ..SMALL_LAYOUT });
    let (path, registry) = (&cluster.directory().0, cluster.registry());
    let [stopped, gated] = [0, 1]
        .map(|index| &registry.get_node(registry.get_replicas(LaneId(0))[index]).unwrap().name);
    cluster.kill_node(stopped).unwrap();
    cluster.kill_node(gated).unwrap();
    cluster.start_node(gated).unwrap();
    wait_for_problem(path, &format!("{gated} is not ready"));
    let removal = format!("network remove-node {stopped} --no-wait");
    assert_failure(path, &format!("{removal} --timeout 1"), 3, "was not removed: lane 0 needs");

    cluster.start_node(stopped).unwrap();
    assert_eq!(run_json(path, &removal)["status"], "removed");
    cluster.kill_node(stopped).unwrap();
    wait_for_healthy_status(path);
}

fn wait_for_problem(path: &Path, expected_text: &str) {
    wait_until(&format!("the status has {expected_text:?}"), || {
        let output = build_command(path, "network status --json").output().unwrap();
        String::from_utf8_lossy(&output.stdout).contains(expected_text)
    });
}

#[test]
fn only_storage_node_restarts_after_the_removal_of_one_that_never_started() {
    let (directory, cluster) = start_grown_cluster(1, 0);
    let path = directory.path();
    let process = spawn_counter(path);
    run_json(path, "network add-node --role storage --host 127.0.0.1");
    assert_eq!(run_json(path, "network remove-node storage-1 --timeout 60")["status"], "removed");
    run_json(path, "network add-node --role storage --host 127.0.0.1");
    let removal = "network remove-node storage-2 --no-wait --timeout 60";
    assert_eq!(run_json(path, removal)["status"], "removed");
    cluster.kill_node("storage-0").unwrap();
    cluster.start_node("storage-0").unwrap();
    assert_next_slot(path, &process, 2);
}

#[test]
fn only_storage_node_is_replaced_after_its_first_successor_never_started() {
    let (directory, cluster) = start_grown_cluster(1, 0);
    let path = directory.path();
    let process = spawn_counter(path);
    run_json(path, "network add-node --role storage --host 127.0.0.1");
    run_json(path, "network add-node --role storage --host 127.0.0.1");
    directory.open_cluster().unwrap().start_node("storage-2").unwrap();
    for name in ["storage-1", "storage-0"] {
        run_json(path, &format!("network remove-node {name} --timeout 60"));
    }
    cluster.kill_node("storage-0").unwrap();
    assert_next_slot(path, &process, 2);
}

#[test]
fn added_node_starts_from_a_backup_that_precedes_its_addition() {
    let (directory, _) = start_grown_cluster(3, 0);
    let path = directory.path();
    run_json(path, "backup --config nodes/storage-0/node.toml --out saved");
    run_json(path, "network add-node --role storage --host 127.0.0.1");
    run_json(path, "cluster up --dir .");
    let cluster = directory.open_cluster().unwrap();
    fs::remove_file(path.join("network.registry")).unwrap();
    let registry_file = path.join("nodes/storage-3/network.registry");
    for has_registry_file in [true, false] {
        cluster.kill_node("storage-3").unwrap();
        fs::remove_dir_all(path.join("data/storage-3")).unwrap();
        if !has_registry_file {
            fs::remove_file(&registry_file).unwrap();
            // `restore` may have written it again.
            let _ = fs::remove_file(path.join("network.registry"));
        }
        run_json(path, "restore saved --config nodes/storage-3/node.toml");
        assert_eq!(registry_file.exists(), has_registry_file);
        cluster.start_node("storage-3").unwrap();
        cluster.wait_until_ready(TEST_TIMEOUT).unwrap();
    }
}

#[test]
fn status_names_a_node_that_cannot_save_the_registry_beside_its_key() {
    let (directory, _) = start_grown_cluster(1, 0);
    let path = directory.path();
    // Permissions would not stop a node that runs as root.
    fs::create_dir(path.join("nodes/storage-0/network.registry")).unwrap();
    run_json(path, "network add-node --role compute --host 127.0.0.1");
    wait_for_problem(path, "registry_unsaved");
}

#[test]
fn restored_network_settles_beside_an_emptied_node_with_a_later_registry() {
    let (directory, cluster) = start_grown_cluster(3, 0);
    let path = directory.path();
    let process = spawn_counter(path);
    run_json(path, "backup --config nodes/storage-0/node.toml --out saved");
    run_json(path, "network add-node --role scheduler --host 127.0.0.1");
    wait_until_saved(&directory.open_cluster().unwrap(), "nodes/storage-0/network.registry");
    cluster.kill_all_nodes().unwrap();
    fs::remove_dir_all(path.join("data")).unwrap();
    let files = list_registry_files(path).into_iter();
    let files = files.filter(|file| !file.ends_with("storage-0/network.registry"));
    files.for_each(|file| fs::remove_file(file).unwrap());
    for config in ["nodes/storage-1/node.toml", "nodes/storage-2/node.toml"] {
        run_json(path, &format!("restore saved --config {config}"));
        run_json(path, &format!("network accept-data-loss --config {config} --yes"));
    }
    for node in cluster.registry().nodes() {
        cluster.start_node(&node.name).unwrap();
    }
    assert_next_slot(path, &process, 2);
}
