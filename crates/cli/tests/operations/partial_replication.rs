//! Backups and restores of nodes that hold only some lanes.

use std::fs;
use std::path::Path;

use veract_cluster::{Cluster, Layout};
use veract_config::NodeReport;
use veract_protocol::{LaneId, NodeRole, ProcessId, SecretKey, Term};

use crate::backup::run_documented_commands;
use crate::load::spawn_processes;
use crate::restore_inputs::*;
use crate::support::*;

const LANE: LaneId = LaneId(0);
const ADD_NODE: &str = "network add-node --role storage --host 127.0.0.1";

/// Returns a network with settled messages between the processes of all lanes.
async fn start_network(storage_count: usize) -> (ClusterDirectory, Cluster, Vec<ProcessId>) {
    let (directory, cluster) = start_layout(Layout { storage_count, ..PARTIAL_LAYOUT });
    let processes = spawn_processes(&create_client(&cluster), &SecretKey::generate()).await;
    settle_relay(&cluster, &processes).await;
    (directory, cluster, processes)
}

fn list_replica_names(cluster: &Cluster, lane: LaneId) -> Vec<String> {
    let registry = cluster.registry();
    let get_name = |id| registry.get_node(id).unwrap().name.clone();
    registry.get_replicas(lane).iter().copied().map(get_name).collect()
}

fn erase_node(cluster: &Cluster, name: &str) {
    cluster.kill_node(name).unwrap();
    fs::remove_dir_all(cluster.find_node(name).unwrap().data_directory).unwrap();
}

/// Returns the command that restores node `name` from all backups.
fn format_restore(directory: &Path, name: &str) -> String {
    let entries = fs::read_dir(directory.join("backups/tuesday")).unwrap();
    let paths =
        entries.map(|entry| format!("backups/tuesday/{}", entry.unwrap().file_name().display()));
    let backups = Vec::from_iter(paths).join(" ");
    format!("restore {backups} --config nodes/{name}/node.toml")
}

fn format_data_loss_override(name: &str) -> String {
    format!("network accept-data-loss --config nodes/{name}/node.toml --yes")
}

fn restore_node(cluster: &Cluster, name: &str) {
    let path = &cluster.directory().0;
    erase_node(cluster, name);
    run_json(path, &format_restore(path, name));
}

fn fetch_report(cluster: &Cluster, name: &str) -> Option<NodeReport> {
    let url = cluster.find_node(name).unwrap().http_url;
    veract_cluster::fetch_report(&url, cluster.registry().network_id()).ok()
}

/// Waits until the `unready_reason` of `lane` at node `name` satisfies `condition`.
fn wait_for_lane(
    cluster: &Cluster,
    name: &str,
    lane: LaneId,
    condition: impl Fn(Option<&str>) -> bool,
) {
    wait_until(&format!("lane {lane} of {name} has the expected state"), || {
        let mut lanes = fetch_report(cluster, name).into_iter().flat_map(|report| report.lanes);
        lanes.any(|report| report.lane == lane && condition(report.unready_reason.as_deref()))
    });
}

/// Restores the whole network, and waits until each storage host has recorded that recovery.
fn run_recovery(cluster: &Cluster) {
    let (path, network_id) = (&cluster.directory().0, cluster.registry().network_id());
    run_documented_commands(path, RESTORE_ALL);
    fs::remove_dir_all(path.join("data.old")).unwrap();
    for name in list_replica_names(cluster, LANE) {
        let key_file = path.join(format!("nodes/{name}/node.key"));
        wait_until("the positions file has the recovery's term", || {
            let positions = veract_node::read_log_positions(network_id, &key_file);
            positions
                .unwrap()
                .get(&LANE)
                .is_some_and(|(term, _)| veract_protocol::get_term_epoch(Term(term.0)) > 0)
        });
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn backup_during_a_pending_addition_has_every_lane_that_the_node_serves() {
    let (directory, cluster, _) = start_network(3).await;
    let path = directory.path();
    let slot_count = count_audited_slots(path);
    run_json(path, ADD_NODE);
    for name in list_replica_names(&cluster, LANE) {
        back_up_node(path, &name);
        let record = veract_config::BackupRecord::read(&path.join("backups/tuesday").join(&name));
        let (record, mut lanes) = (record.unwrap(), cluster.registry().parameters().lanes());
        assert!(lanes.all(|lane| record.get_height(lane) > Some(0)), "{name}: {record:?}");
    }
    run_documented_commands(path, RESTORE_ALL);
    assert_eq!(count_audited_slots(path), slot_count);
}

#[tokio::test(flavor = "multi_thread")]
async fn backup_needs_no_segment_of_a_lane_that_the_node_has_left() {
    use std::sync::Arc;

    use veract_log_store::{DirectoryDisk, Store, StoreOptions};

    let (directory, original, _) = start_network(3).await;
    let path = directory.path();
    run_json(path, ADD_NODE);
    run_json(path, "cluster up --dir .");
    let cluster = directory.open_cluster().unwrap();
    let (registry, client) = (cluster.registry(), create_client(&cluster));
    let find_former_replica = |lane| {
        let current = list_replica_names(&cluster, lane);
        let mut names = list_replica_names(&original, lane).into_iter();
        Some((lane, names.find(|name| !current.contains(name))?))
    };
    let (lane, name) = registry.parameters().lanes().find_map(find_former_replica).unwrap();
    let latest = Some(registry.get_replica_sets(lane).len() as u32 - 1);
    let wait_for_move = async {
        while client.get_certified_membership(lane).await.unwrap() != latest {
            tokio::time::sleep(std::time::Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(TEST_TIMEOUT, wait_for_move).await.unwrap();

    cluster.kill_node(&name).unwrap();
    let data_directory = path.join("data").join(&name);
    let mut disk = None;
    wait_until("the killed node has released its lock", || {
        disk = DirectoryDisk::open(&data_directory, &[]).ok();
        disk.is_some()
    });
    // A process that another test starts meanwhile holds this lock until its `exec`.
    fs::remove_file(data_directory.join("store.lock")).unwrap();
    let disk = Arc::new(disk.unwrap());
    let options = StoreOptions { segment_bytes: 1024, ..StoreOptions::for_simulation() };
    Store::open(disk, registry.network_id(), options).unwrap().run_maintenance().unwrap();
    fs::remove_file(data_directory.join(format!("lane-{lane}/segments/0000000000.segment")))
        .unwrap();
    run_json(path, "cluster up --dir .");
    for options in ["current", "incomplete --allow-incomplete"] {
        let backup =
            run_json(path, &format!("backup --config nodes/{name}/node.toml --out {options}"));
        assert!(backup["heights"].get(lane.to_string()).is_none(), "{backup}");
    }
    erase_node(&cluster, &name);
    run_json(path, &format!("restore current --config nodes/{name}/node.toml"));
    run_json(path, "cluster up --dir .");
}

#[tokio::test(flavor = "multi_thread")]
async fn backup_of_an_emptied_node_neither_holds_a_lane_nor_displaces_its_earlier_backup() {
    let (directory, cluster, processes) = start_network(5).await;
    let (path, names) = (directory.path(), list_replica_names(&cluster, LANE));
    let slot_count = count_audited_slots(path);
    run_documented_commands(path, BACK_UP_ALL);
    fs::rename(path.join("backups/tuesday"), path.join("monday")).unwrap();
    names.iter().for_each(|name| erase_node(&cluster, name));
    cluster.start_node(&names[0]).unwrap();
    wait_for_lane(&cluster, &names[0], LANE, |reason| reason.is_some());
    run_documented_commands(path, "### After a loss");
    // The node lists the empty lane only once it has stored its metadata, which depends on timing.
    let backup = path.join("backups/tuesday").join(&names[0]);
    let mut record = veract_config::BackupRecord::read(&backup).unwrap();
    assert_eq!(*record.heights.entry(LANE.to_string()).or_default(), 0);
    veract_config::BackupRecord::remove(&backup).and_then(|()| record.write(&backup)).unwrap();

    let restore = format_restore(path, &names[1]);
    assert_failure(path, &restore, 2, "no backup holds lanes 0");
    for name in &names {
        let earlier = path.join(format!("backups/tuesday/{name}-monday"));
        fs::rename(path.join("monday").join(name), earlier).unwrap();
    }
    run_documented_commands(path, RESTORE_ALL);
    assert_eq!(count_audited_slots(path), slot_count);
    settle_relay(&cluster, &processes).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn earlier_recovery_lets_no_restored_lane_continue_beside_running_ones() {
    let (directory, cluster, processes) = start_network(7).await;
    let (path, names) = (directory.path(), list_replica_names(&cluster, LANE));
    run_documented_commands(path, BACK_UP_ALL);
    run_recovery(&cluster);
    settle_relay(&cluster, &processes).await;
    names.iter().for_each(|name| restore_node(&cluster, name));
    assert_failure(path, &format_data_loss_override(&names[0]), 1, "too few running replicas");
}

#[tokio::test(flavor = "multi_thread")]
async fn data_loss_override_beside_stopped_nodes_lets_no_restored_lane_continue_beside_their_disks()
{
    for (storage_count, has_earlier_recovery) in [(5, false), (7, true)] {
        let (directory, cluster, processes) = start_network(storage_count).await;
        let (path, names) = (directory.path(), list_replica_names(&cluster, LANE));
        run_documented_commands(path, BACK_UP_ALL);
        if has_earlier_recovery {
            run_recovery(&cluster);
        }
        let slot_count = count_audited_slots(path);
        settle_relay(&cluster, &processes).await;
        cluster.kill_all_nodes().unwrap();
        for name in &names {
            restore_node(&cluster, name);
            run_json(path, &format_data_loss_override(name));
        }
        let all_names = list_replica_names(&cluster, LaneId::CONTROL);
        all_names.iter().for_each(|name| cluster.start_node(name).unwrap());
        let is_decided = |reason: Option<&str>| {
            reason.is_none_or(|reason| reason.contains("is waiting for an operator"))
        };
        all_names
            .iter()
            .for_each(|name| wait_for_lane(&cluster, name, LaneId::CONTROL, is_decided));
        names.iter().for_each(|name| wait_for_lane(&cluster, name, LANE, is_decided));
        for name in &all_names {
            assert!(
                !build_command(path, &format_data_loss_override(name))
                    .output()
                    .unwrap()
                    .status
                    .success()
            );
        }
        for name in &names {
            let lanes = fetch_report(&cluster, name).unwrap().lanes;
            assert!(
                lanes.iter().any(|report| report.lane == LANE && report.unready_reason.is_some())
            );
        }

        fs::remove_dir_all(path.join("backups")).unwrap();
        run_documented_commands(path, "### After a loss");
        run_documented_commands(path, RESTORE_ALL);
        settle_relay(&cluster, &processes).await;
        assert!(count_audited_slots(path) > slot_count + 2 * processes.len() as u64);
    }
}

/// Returns a restored network in which only `LANE` waits, and the name of its missing replica.
async fn restore_all_but_one_node() -> (ClusterDirectory, Cluster, Vec<ProcessId>, String) {
    let (directory, cluster, processes) = start_network(7).await;
    let (path, last_name) = (directory.path(), list_replica_names(&cluster, LANE).remove(0));
    run_documented_commands(path, BACK_UP_ALL);
    cluster.kill_all_nodes().unwrap();
    for node in cluster.nodes().iter().filter(|node| node.name != last_name) {
        if node.role == NodeRole::Storage {
            restore_node(&cluster, &node.name);
            run_json(path, &format_data_loss_override(&node.name));
            cluster.start_node(&node.name).unwrap();
        }
    }
    let mut lanes = cluster.registry().parameters().lanes();
    let lane =
        lanes.find(|lane| !list_replica_names(&cluster, *lane).contains(&last_name)).unwrap();
    for name in list_replica_names(&cluster, lane) {
        wait_for_lane(&cluster, &name, lane, |reason| reason.is_none());
    }
    (directory, cluster, processes, last_name)
}

#[tokio::test(flavor = "multi_thread")]
async fn last_host_of_a_whole_restore_gets_data_loss_override_after_other_lanes_have_continued() {
    let (directory, cluster, processes, last_name) = restore_all_but_one_node().await;
    let path = directory.path();
    restore_node(&cluster, &last_name);
    run_json(path, &format_data_loss_override(&last_name));
    run_json(path, "cluster up --dir .");
    settle_relay(&cluster, &processes).await;
    assert!(count_audited_slots(path) > 4 * processes.len() as u64);
}

#[tokio::test(flavor = "multi_thread")]
async fn host_that_missed_a_restore_supplies_no_lane_to_its_waiting_replicas() {
    let (directory, cluster, processes, last_name) = restore_all_but_one_node().await;
    let (path, names) = (directory.path(), list_replica_names(&cluster, LANE).split_off(1));
    cluster.start_node(&last_name).unwrap();
    for name in &names {
        wait_for_lane(&cluster, name, LANE, |reason| {
            reason.expect("the gate stays closed").contains("is waiting for an operator")
        });
    }
    erase_node(&cluster, &last_name);
    names.iter().for_each(|name| drop(run_json(path, &format_data_loss_override(name))));
    run_json(path, "cluster up --dir .");
    settle_relay(&cluster, &processes).await;
    assert!(count_audited_slots(path) > 4 * processes.len() as u64);
}
