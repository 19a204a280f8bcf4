//! A restore gives one consistent prefix of all lanes, on today's nodes, or is refused.

use std::fs;
use std::path::Path;

use serde_json::Value;
use veract_client::Client;
use veract_cluster::{Cluster, Layout};
use veract_config::BackupRecord;
use veract_protocol::{NodeRole, ProcessId, SecretKey};

use crate::backup::{run_documented_commands, spawn_counter, start_network};
use crate::load::spawn_processes;
use crate::support::*;

pub const BACK_UP_ALL: &str = "### Backing up every node";
pub const RESTORE_ALL: &str = "### Restoring the whole network";
pub const PARTIAL_LAYOUT: Layout =
    Layout { storage_count: 5, replication_factor: Some(3), ..SMALL_LAYOUT };

pub fn start_layout(layout: Layout) -> (ClusterDirectory, Cluster) {
    let directory = ClusterDirectory::new();
    let cluster = Cluster::open_or_create(EXECUTABLE.as_ref(), directory.path(), &layout).unwrap();
    run_json(directory.path(), "cluster up --dir .");
    run_json(directory.path(), "key generate --out user.key");
    (directory, cluster)
}

pub fn create_client(cluster: &Cluster) -> Client {
    Client::new(cluster.registry().clone()).with_timeout(TEST_TIMEOUT)
}

pub fn back_up_node(directory: &Path, name: &str) {
    let config = format!("nodes/{name}/node.toml");
    run_json(directory, &format!("backup --config {config} --out backups/tuesday/{name}"));
}

/// Makes the backup of node `name` cover only the lanes whose names `is_kept` accepts.
fn retain_lanes(directory: &Path, name: &str, is_kept: impl Fn(&str) -> bool) {
    let backup = directory.join("backups/tuesday").join(name);
    let mut record = BackupRecord::read(&backup).unwrap();
    record.heights.retain(|lane, _| is_kept(lane));
    BackupRecord::remove(&backup).and_then(|()| record.write(&backup)).unwrap();
}

/// Settles one cascade that visits each of `processes` twice.
pub async fn settle_relay(cluster: &Cluster, processes: &[ProcessId]) {
    let (client, hop_count) = (create_client(cluster), 2 * processes.len());
    let route = Vec::from_iter(processes.iter().map(ProcessId::to_string)).join(" ");
    let payload = format!("relay {hop_count} {route}");
    let assigned = client.send(&SecretKey::generate(), processes[0], payload).await.unwrap();
    let cascade = client.wait_for_settlement(&assigned).await.unwrap();
    assert_eq!(cascade.messages().len(), 1 + hop_count);
}

pub fn count_audited_slots(directory: &Path) -> u64 {
    let audit = run_json(directory, "audit");
    assert_eq!(audit["violations"], Value::Array(Vec::new()));
    audit["slot_count"].as_u64().unwrap()
}

/// Leaves each host with only the genesis file and its keys.
pub fn remove_registry_files(directory: &Path) {
    let nodes = fs::read_dir(directory.join("nodes")).unwrap().map(|entry| entry.unwrap().path());
    for parent in nodes.chain([directory.to_owned()]) {
        _ = fs::remove_file(parent.join("network.registry"));
    }
}

fn move_storage_nodes(directory: &Path, cluster: &Cluster) {
    let ports = veract_cluster::reserve_port_pairs(directory, 3).unwrap();
    for (index, port) in ports.into_iter().enumerate() {
        let name = format!("storage-{index}");
        run_json(directory, &format!("network set-address {name} --host 127.0.0.1 --port {port}"));
        cluster.kill_node(&name).unwrap();
        run_json(directory, "cluster up --dir .");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn backups_of_different_times_give_one_consistent_prefix() {
    let (directory, cluster) = start_layout(Layout { storage_count: 3, ..PARTIAL_LAYOUT });
    let path = directory.path();
    let processes = spawn_processes(&create_client(&cluster), &SecretKey::generate()).await;
    settle_relay(&cluster, &processes).await;
    let slot_count = count_audited_slots(path);
    // Lane 0 is in the first backup, and the other lanes are in a later one.
    for (name, has_first_lane) in [("storage-0", true), ("storage-1", false)] {
        settle_relay(&cluster, &processes).await;
        back_up_node(path, name);
        retain_lanes(path, name, |lane| (lane == "0") == has_first_lane);
    }

    run_documented_commands(path, RESTORE_ALL);
    assert!(count_audited_slots(path) >= slot_count);
    settle_relay(&cluster, &processes).await;
    assert!(count_audited_slots(path) > slot_count + 2 * processes.len() as u64);
    // After exit 0 the base could be deleted, and with it the blocks that the restore has excluded.
    let backup =
        "backup --config nodes/storage-1/node.toml --out later --base backups/tuesday/storage-1";
    assert_failure(path, backup, 1, "the base may have their only copy");
}

#[test]
fn backups_that_lack_a_lane_are_refused() {
    let (directory, cluster) = start_layout(PARTIAL_LAYOUT);
    let (path, registry) = (directory.path(), cluster.registry());
    let lane = registry.parameters().lanes().next().unwrap();
    let mut nodes = registry.nodes().iter().filter(|node| node.role == NodeRole::Storage);
    let name = &nodes.find(|node| !registry.get_replicas(lane).contains(&node.id)).unwrap().name;
    back_up_node(path, name);
    cluster.kill_node(name).unwrap();
    let (config, data_directory) =
        (format!("nodes/{name}/node.toml"), path.join("data").join(name));
    let restore = format!("restore backups/tuesday/{name} --config {config}");

    // Its own backup lets a node rejoin a running tier, but not start a new history.
    fs::remove_dir_all(&data_directory).unwrap();
    run_json(path, "audit");
    run_json(path, &restore);
    cluster.kill_all_nodes().unwrap();
    let data_loss_override = format!("network accept-data-loss --config {config} --yes");
    assert_failure(path, &data_loss_override, 1, "without a backup of lanes 0");
    fs::remove_dir_all(&data_directory).unwrap();
    assert_failure(path, &restore, 2, "no backup holds lanes 0");
}

#[tokio::test(flavor = "multi_thread")]
async fn loss_in_one_lane_is_refused_and_the_survivors_are_restored_together() {
    let (directory, cluster) = start_layout(PARTIAL_LAYOUT);
    let (path, registry) = (directory.path(), cluster.registry());
    let processes = spawn_processes(&create_client(&cluster), &SecretKey::generate()).await;
    settle_relay(&cluster, &processes).await;
    let slot_count = count_audited_slots(path);
    settle_relay(&cluster, &processes).await;
    run_documented_commands(path, BACK_UP_ALL);
    let replicas = registry.get_replicas(registry.parameters().lanes().next().unwrap());
    let nodes = registry.nodes().iter().filter(|node| replicas.contains(&node.id));
    let names = Vec::from_iter(nodes.map(|node| node.name.as_str()));
    cluster.kill_node(names[0]).unwrap();
    settle_relay(&cluster, &processes).await;
    for name in &names[1..] {
        cluster.kill_node(name).unwrap();
        fs::remove_dir_all(path.join("data").join(name)).unwrap();
    }

    // Neither the lagging survivor nor a restored disk may shorten this lane alone.
    let backups = Vec::from_iter((0..5).map(|index| format!("backups/tuesday/storage-{index}")));
    run_json(path, &format!("restore {} --config nodes/{}/node.toml", backups.join(" "), names[1]));
    cluster.start_node(names[0]).unwrap();
    wait_for_report(&cluster, names[0]);
    for name in &names[..2] {
        let data_loss_override =
            format!("network accept-data-loss --config nodes/{name}/node.toml --yes");
        assert_failure(path, &data_loss_override, 1, "too few running replicas");
    }
    fs::remove_dir_all(path.join("data").join(names[1])).unwrap();
    fs::rename(path.join("backups"), path.join("earlier")).unwrap();

    run_documented_commands(path, "### After a loss");
    run_documented_commands(path, RESTORE_ALL);
    settle_relay(&cluster, &processes).await;
    assert!(count_audited_slots(path) > slot_count + 2 * processes.len() as u64);
}

/// Returns a stopped network, and the command that sends to its older process. The backup of
/// storage-0 has only the control lane, and that of storage-1 has data lanes that need a later one.
fn back_up_with_lagging_control_lane() -> (ClusterDirectory, String) {
    let directory = start_network();
    let path = directory.path();
    let send = spawn_counter(path);
    back_up_node(path, "storage-0");
    run_json(path, "spawn example:stress --key user.key --wait");
    back_up_node(path, "storage-1");
    for (name, has_control_lane) in [("storage-0", true), ("storage-1", false)] {
        retain_lanes(path, name, |lane| (lane == "control") == has_control_lane);
    }
    run_json(path, "cluster down --dir .");
    (directory, send)
}

#[test]
fn blocks_that_need_a_later_control_lane_are_left_out() {
    let (directory, send) = back_up_with_lagging_control_lane();
    let path = directory.path();
    run_documented_commands(path, RESTORE_ALL);
    assert_eq!(run_json(path, &send)["slot"], 2);
    assert_eq!(count_audited_slots(path), 2);
}

#[test]
fn loss_of_registry_records_that_a_lane_needs_is_refused() {
    use std::sync::Arc;

    use veract_log_store::{
        DirectoryDisk, RESTORE_MARKER_NAME, ReadOnlyDisk, StoreImage, copy_lanes,
    };
    use veract_protocol::LaneId;

    let (directory, send) = back_up_with_lagging_control_lane();
    let (path, cluster) = (directory.path(), directory.open_cluster().unwrap());
    let [old, new] = ["storage-0", "storage-1"].map(|name| {
        let disk = ReadOnlyDisk::open(&path.join("backups/tuesday").join(name), &[]).unwrap();
        StoreImage::open(Arc::new(disk), cluster.registry().network_id()).unwrap()
    });
    let lanes = Vec::from_iter(new.list_heights().into_keys().map(|lane| {
        let image = if lane == LaneId::CONTROL { &old } else { &new };
        (image, lane, image.list_heights()[&lane])
    }));
    fs::remove_dir_all(path.join("data")).unwrap();
    let survivor = path.join("data/storage-0");
    copy_lanes(&lanes, &new, Arc::new(DirectoryDisk::open(&survivor, &[]).unwrap())).unwrap();
    fs::remove_file(survivor.join(RESTORE_MARKER_NAME)).unwrap();
    fs::remove_dir_all(path.join("backups")).unwrap();

    cluster.start_node("storage-0").unwrap();
    wait_until("the node has replayed its lanes, and refuses", || {
        let data_loss_override = "network accept-data-loss --config nodes/storage-0/node.toml";
        let output = build_command(path, data_loss_override).output().unwrap();
        String::from_utf8_lossy(&output.stderr).contains("needs registry version")
    });
    run_documented_commands(path, "### After a loss");
    run_documented_commands(path, RESTORE_ALL);
    assert_eq!(run_json(path, &send)["slot"], 2);
}

#[test]
fn backup_after_a_replacement_supplies_the_members() {
    let directory = start_network();
    let path = directory.path();
    let send = spawn_counter(path);
    run_json(path, "network add-node --role storage --host 127.0.0.1");
    run_json(path, "cluster up --dir .");
    run_json(path, "network remove-node storage-0");
    back_up_node(path, "storage-1");
    run_json(path, "cluster down --dir .");
    fs::remove_dir_all(path.join("nodes/storage-0")).unwrap();
    remove_registry_files(path);
    run_documented_commands(path, RESTORE_ALL);
    assert_eq!(run_json(path, &send)["slot"], 2);
}

#[test]
fn backup_before_address_changes_is_restored_at_the_new_addresses() {
    let directory = start_network();
    let path = directory.path();
    let send = spawn_counter(path);
    back_up_node(path, "storage-0");
    move_storage_nodes(path, &directory.open_cluster().unwrap());
    run_documented_commands(path, RESTORE_ALL);
    assert_eq!(run_json(path, &send)["slot"], 2);
}

#[test]
fn restored_node_finds_moved_peers_through_the_registry_in_its_backup() {
    let directory = start_network();
    let (path, cluster) = (directory.path(), directory.open_cluster().unwrap());
    move_storage_nodes(path, &cluster);
    let moved = directory.open_cluster().unwrap();
    back_up_node(path, "storage-0");
    moved.kill_node("storage-0").unwrap();
    fs::remove_dir_all(path.join("data/storage-0")).unwrap();
    remove_registry_files(path);
    run_json(path, "restore backups/tuesday/storage-0 --config nodes/storage-0/node.toml");
    // The genesis file's directory may be read-only.
    remove_registry_files(path);
    moved.start_node("storage-0").unwrap();
    moved.wait_until_ready(TEST_TIMEOUT).unwrap();
}

#[test]
fn each_node_gets_the_checkpoints_of_its_own_backup() {
    let (directory, _) = start_layout(Layout { checkpoint_slots: Some(2), ..SMALL_LAYOUT });
    let path = directory.path();
    let send = spawn_counter(path);
    let process = send.split(' ').nth(1).unwrap();
    (0..2).for_each(|_| drop(run_json(path, &send)));
    let verify = format!("verify {process} --level segment");
    wait_until("the checkpoint counts", || run_json(path, &verify)["start_slot"] == 2);
    let pack = "storage-1/objects/packs/0000000000.pack";
    wait_until("storage-1 holds the checkpoint", || path.join("data").join(pack).exists());
    run_documented_commands(path, BACK_UP_ALL);
    // In a larger tier, the first backup is of a node that does not hold this checkpoint.
    _ = fs::remove_dir_all(path.join("backups/tuesday/storage-0/objects"));
    run_json(path, "cluster down --dir .");
    fs::remove_dir_all(path.join("data/storage-1")).unwrap();
    let backups = "backups/tuesday/storage-0 backups/tuesday/storage-1";
    run_json(path, &format!("restore {backups} --config nodes/storage-1/node.toml"));
    let [restored, saved] =
        ["data", "backups/tuesday"].map(|root| fs::read(path.join(root).join(pack)).unwrap());
    assert_eq!(restored, saved);
}

#[test]
fn key_that_was_removed_before_a_restore_is_not_added_again() {
    let directory = start_network();
    let path = directory.path();
    let add_node = "network add-node --role scheduler --host 127.0.0.1";
    back_up_node(path, "storage-0");
    let leaked_key = run_json(path, add_node)["public_key"].take();
    // What a command leaves behind if its change applies after it has timed out.
    fs::write(path.join("nodes/scheduler-2/add-node.pending"), "").unwrap();
    run_json(path, "network remove-node scheduler-2 --no-wait");
    run_json(path, "cluster down --dir .");
    remove_registry_files(path);
    run_documented_commands(path, RESTORE_ALL);
    assert_failure(path, add_node, 2, "is not reused");
    assert_ne!(run_json(path, &format!("{add_node} --name other"))["public_key"], leaked_key);
}
