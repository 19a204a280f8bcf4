//! Storage hosts that have lost certified blocks or registry records which other nodes still know of.

use std::fs;
use std::path::Path;
use std::process::Command;

use serde_json::Value;
use veract_cluster::{Cluster, Layout};
use veract_protocol::{Certificate, Hash, LaneId, NodeRole, decode};

use crate::support::*;
use crate::user::{MINIMAL_LAYOUT, User};

const LOSS_TEXT: &str = "which the replicas have lost";

pub fn list_names(cluster: &Cluster, roles: &[NodeRole]) -> Vec<String> {
    let nodes = cluster.nodes().into_iter().filter(|node| roles.contains(&node.role));
    nodes.map(|node| node.name.clone()).collect()
}

pub fn run_script(directory: &Path, script: &str) {
    assert!(
        Command::new("sh").args(["-ec", script]).current_dir(directory).status().unwrap().success()
    );
}

fn restart_storage_after(cluster: &Cluster, script: &str) {
    let names = list_names(cluster, &[NodeRole::Storage]);
    names.iter().for_each(|name| cluster.kill_node(name).unwrap());
    run_script(&cluster.directory().0, script);
    names.iter().for_each(|name| cluster.start_node(name).unwrap());
}

/// Returns a process whose slot 2 follows a snapshot of the storage hosts, key directories included.
fn assign_after_snapshot(cluster: &Cluster, user: &User, lost_command: Option<&str>) -> String {
    let process = user.spawn_process("example:counter --wait");
    restart_storage_after(cluster, "tar -cSf snapshot.tar data/storage-* nodes/storage-*");
    cluster.wait_until_ready(TEST_TIMEOUT).unwrap();
    if let Some(command) = lost_command {
        run_json(user.directory, command);
        fs::remove_file(user.directory.join("network.registry")).unwrap();
    }
    assert_eq!(user.run_lines(&format!("send {process} --wait"))[0]["slot"], 2);
    process
}

fn roll_back_storage(cluster: &Cluster) {
    restart_storage_after(cluster, "rm -r data/storage-* nodes/storage-*; tar -xf snapshot.tar");
}

/// Returns why each unready lane of the node `name` is unready, or `None` if it reports no lane.
pub fn list_unready_reasons(cluster: &Cluster, name: &str) -> Option<Vec<String>> {
    let url = cluster.find_node(name).unwrap().http_url.clone();
    let lanes = veract_cluster::fetch_report(&url, cluster.registry().network_id()).ok()?.lanes;
    (!lanes.is_empty()).then(|| lanes.into_iter().filter_map(|lane| lane.unready_reason).collect())
}

fn assert_no_slot_is_bound(cluster: &Cluster, user: &User, process: &str) {
    let output = user.build_command(&format!("send {process} --timeout 3")).output().unwrap();
    assert_eq!(output.status.code(), Some(3), "{output:?}");
    wait_until("a storage node names the lost block", || {
        let names = list_names(cluster, &[NodeRole::Storage]);
        let mut reasons =
            names.iter().filter_map(|name| list_unready_reasons(cluster, name)).flatten();
        reasons.any(|reason| reason.contains(LOSS_TEXT))
    });
}

/// Gives an override to each storage node that asks for it, until all are ready.
pub fn accept_data_loss(cluster: &Cluster) {
    wait_until("the storage nodes are ready", || {
        let mut is_ready = true;
        for name in list_names(cluster, &[NodeRole::Storage]) {
            let reasons = list_unready_reasons(cluster, &name);
            is_ready &= reasons.as_ref().is_some_and(Vec::is_empty);
            if reasons.iter().flatten().any(|reason| reason.contains("accept data loss")) {
                let command =
                    format!("network accept-data-loss --config nodes/{name}/node.toml --yes");
                build_command(&cluster.directory().0, &command).output().unwrap();
            }
        }
        is_ready
    });
    cluster.wait_until_ready(TEST_TIMEOUT).unwrap();
}

fn assert_data_loss_override_starts_a_history(cluster: &Cluster, user: &User, process: &str) {
    accept_data_loss(cluster);
    assert_eq!(user.run_lines(&format!("send {process} --wait --timeout 90"))[0]["slot"], 2);
    assert_eq!(run_json(user.directory, "audit")["violations"], Value::Array(Vec::new()));
}

#[test]
fn tier_that_returns_to_snapshots_of_all_its_hosts_binds_no_slot_again() {
    for layout in [MINIMAL_LAYOUT, SMALL_LAYOUT] {
        let cluster = start_cluster(layout);
        let user = User::new(&cluster);
        let process = assign_after_snapshot(&cluster, &user, None);
        // Only the compute units know of the slot.
        let schedulers = list_names(&cluster, &[NodeRole::Scheduler]);
        schedulers.iter().for_each(|name| cluster.kill_node(name).unwrap());
        run_script(user.directory, "rm -r data/scheduler-*");
        roll_back_storage(&cluster);
        schedulers.iter().for_each(|name| cluster.start_node(name).unwrap());
        assert_no_slot_is_bound(&cluster, &user, &process);
        assert_data_loss_override_starts_a_history(&cluster, &user, &process);
    }
}

#[test]
fn rolled_back_lane_gets_no_data_loss_override_beside_other_lanes() {
    let cluster = start_cluster(Layout { replication_factor: Some(3), ..SMALL_LAYOUT });
    let user = User::new(&cluster);
    let process = assign_after_snapshot(&cluster, &user, None);
    roll_back_storage(&cluster);
    assert_no_slot_is_bound(&cluster, &user, &process);
    let command = "network accept-data-loss --config nodes/storage-0/node.toml";
    wait_until("the command asks for a restore", || {
        user.build_command(command).output().unwrap().status.code() == Some(1)
    });
    assert_failure(user.directory, &format!("{command} --yes"), 1, "restore the whole network");
}

#[tokio::test(flavor = "multi_thread")]
async fn scheduler_that_starts_after_the_rollback_stops_the_tier_only_until_its_recovery() {
    check_late_scheduler(None).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn late_certificate_of_a_replica_set_that_the_rollback_has_lost_stops_the_tier() {
    check_late_scheduler(Some("network drain-node storage-2")).await;
}

async fn check_late_scheduler(lost_command: Option<&str>) {
    let cluster = start_cluster(Layout { scheduler_count: 1, ..SMALL_LAYOUT });
    let user = User::new(&cluster);
    let process = assign_after_snapshot(&cluster, &user, lost_command);
    let client = veract_client::Client::new(cluster.registry().clone());
    client.read_log(process.parse().unwrap(), 2..=2, false).await.unwrap();
    let latest = client.registry().list_latest_certificates();
    let cut = latest.iter().find(|held| held.vote.lane == LaneId::CUTS).unwrap().vote;
    user.run_lines(&format!("send {process}"));
    let path = user.directory.join("data/scheduler-0/latest.certificates");
    let mut saved_bytes = Vec::new();
    wait_until("the scheduler saves the certificate", || {
        saved_bytes = fs::read(&path).unwrap_or_default();
        decode::<(u8, Vec<Certificate>, Hash)>(&saved_bytes).is_ok_and(|(_, saved, _)| {
            saved.iter().any(|held| held.vote.lane == cut.lane && held.vote.height >= cut.height)
        })
    });
    cluster.kill_all_nodes().unwrap();
    roll_back_storage(&cluster);
    for name in list_names(&cluster, &[NodeRole::Storage]) {
        wait_until("the node is ready", || {
            list_unready_reasons(&cluster, &name) == Some(Vec::new())
        });
    }
    cluster.start_node("scheduler-0").unwrap();
    assert_no_slot_is_bound(&cluster, &user, &process);
    cluster.start_all_nodes().unwrap();
    assert_data_loss_override_starts_a_history(&cluster, &user, &process);

    cluster.kill_all_nodes().unwrap();
    fs::write(path, saved_bytes).unwrap();
    cluster.start_all_nodes().unwrap();
    cluster.wait_until_ready(TEST_TIMEOUT).unwrap();
    assert_eq!(user.run_lines(&format!("send {process} --wait"))[0]["slot"], 3);
}

/// Follows "Disk snapshots" in docs/operations.md.
#[test]
fn later_disks_return_without_data_loss_override_after_their_snapshots_have_run() {
    let cluster = start_cluster(MINIMAL_LAYOUT);
    let user = User::new(&cluster);
    let process = assign_after_snapshot(&cluster, &user, None);
    cluster.kill_all_nodes().unwrap();
    run_script(user.directory, "tar -cSf later.tar data/storage-* nodes/storage-*");
    // The workers have no evidence, so the snapshots run and certify elections of later terms.
    run_script(user.directory, "rm -f data/*/latest.certificates");
    roll_back_storage(&cluster);
    cluster.start_all_nodes().unwrap();
    cluster.wait_until_ready(TEST_TIMEOUT).unwrap();
    restart_storage_after(&cluster, "true");
    cluster.wait_until_ready(TEST_TIMEOUT).unwrap();

    cluster.kill_all_nodes().unwrap();
    run_script(user.directory, "rm -r data/storage-* nodes/storage-*; tar -xf later.tar");
    run_script(user.directory, "rm -f data/*/latest.certificates");
    cluster.start_all_nodes().unwrap();
    cluster.wait_until_ready(TEST_TIMEOUT).unwrap();
    assert_eq!(user.run_lines(&format!("send {process} --wait --timeout 90"))[0]["slot"], 3);
}

/// The longest log, which wins the election, is that of a node which missed the rotation.
#[test]
fn recovery_keeps_a_rotation_that_only_another_running_node_knows() {
    for forgetful_hosts in ["data/compute-* data/scheduler-*", "nodes/storage-* data/storage-2"] {
        let cluster = start_cluster(SMALL_LAYOUT);
        let user = User::new(&cluster);
        let path = user.directory;
        user.spawn_process("example:counter --wait");
        run_json(path, "cluster restart --dir . storage-2");
        cluster.kill_node("storage-2").unwrap();
        run_json(path, "key generate --out new.key");
        run_json(path, "network rotate-administrator new.key");
        for host in ["nodes/storage-0", "data/compute-0"] {
            wait_until("the node saves the rotation", || {
                let file = path.join(host).join("network.registry");
                let saved = veract_config::apply_registry_file(cluster.registry().clone(), &file);
                saved.is_ok_and(|registry| registry.command_count() == 1)
            });
        }
        cluster.kill_all_nodes().unwrap();
        run_script(path, "rm -r data/storage-0 data/storage-1");
        run_script(
            path,
            &format!("for host in . {forgetful_hosts}; do rm -f $host/network.registry; done"),
        );
        cluster.start_all_nodes().unwrap();
        wait_until("the unit runs", || list_unready_reasons(&cluster, "compute-0").is_some());
        accept_data_loss(&cluster);
        run_json(path, "network drain-node scheduler-1 --administrator-key new.key");
    }
}

/// Runs `commands`, stops the network, and rolls back the data directories, but not those of the keys.
fn shorten_logs(cluster: &Cluster, commands: &[&str]) {
    let path = &cluster.directory().0;
    cluster.kill_all_nodes().unwrap();
    run_script(path, "tar -cSf snapshot.tar data");
    cluster.start_all_nodes().unwrap();
    cluster.wait_until_ready(TEST_TIMEOUT).unwrap();
    commands.iter().for_each(|command| drop(run_json(path, command)));
    let (network_id, node) =
        (cluster.registry().network_id(), cluster.find_node("storage-0").unwrap());
    let report = veract_cluster::fetch_report(&node.http_url, network_id).unwrap();
    let control = report.lanes.iter().find(|lane| lane.lane == LaneId::CONTROL).unwrap();
    wait_until("the node saves its log positions", || {
        let saved =
            veract_node::read_log_positions(network_id, &path.join("nodes/storage-0/node.key"))
                .unwrap();
        saved.get(&LaneId::CONTROL).is_some_and(|(_, height)| {
            *height >= control.condition.replica.unwrap().certified_height
        })
    });
    cluster.kill_all_nodes().unwrap();
    run_script(path, "rm -r data; tar -xf snapshot.tar");
}

#[test]
fn backup_of_a_stopped_network_refuses_a_shortened_log() {
    let cluster = start_cluster(MINIMAL_LAYOUT);
    shorten_logs(&cluster, &[]);
    let command = "backup --config nodes/storage-0/node.toml --out saved";
    assert_failure(&cluster.directory().0, command, 3, "which the node has stored");
}

#[test]
fn draining_node_notices_a_rollback_of_its_data_directory() {
    let cluster = start_cluster(SMALL_LAYOUT);
    // The lanes wait for the added node, so the drained one stays a voter.
    let addition = "network add-node --role storage --host 127.0.0.1";
    shorten_logs(&cluster, &[addition, "network drain-node storage-0 --no-wait"]);
    cluster.start_node("storage-0").unwrap();
    wait_until("the node names its disk", || {
        let reasons = list_unready_reasons(&cluster, "storage-0").unwrap_or_default();
        reasons.iter().any(|reason| reason.contains("have lost records"))
    });
}

/// A restore by an earlier release records no recovery, and does not know the file beside the key.
#[test]
fn registry_file_does_not_outrank_other_records_of_the_control_lane() {
    let cluster = start_cluster(MINIMAL_LAYOUT);
    let user = User::new(&cluster);
    let path = user.directory;
    let restart_after = |script: &str| {
        cluster.kill_all_nodes().unwrap();
        run_script(path, script);
        cluster.start_all_nodes().unwrap();
        cluster.wait_until_ready(TEST_TIMEOUT).unwrap();
    };
    restart_after("tar -cSf snapshot.tar data nodes");
    for site in 0..6 {
        run_json(path, &format!("network set-site site-{site}=storage-0"));
    }
    restart_after("mv network.registry abandoned; rm -r data nodes; tar -xf snapshot.tar");
    user.spawn_process("example:counter --wait");
    user.spawn_process("example:stress --wait");
    restart_after("cp abandoned nodes/storage-0/network.registry");
    user.spawn_process("example:counter --wait");
}

#[test]
fn emptied_added_node_offers_the_registry_beside_its_key() {
    let cluster = start_cluster(SMALL_LAYOUT);
    let path = &cluster.directory().0;
    cluster.kill_node("storage-2").unwrap();
    run_json(path, "network add-node --role storage --host 127.0.0.1 --name storage-3");
    let grown = Cluster::open(Path::new(EXECUTABLE), path).unwrap();
    cluster.kill_all_nodes().unwrap();
    fs::remove_file(path.join("network.registry")).unwrap();
    ["storage-2", "storage-3"].iter().for_each(|name| grown.start_node(name).unwrap());
    let (url, registry) =
        (grown.find_node("storage-2").unwrap().http_url.clone(), grown.registry());
    wait_until("the stale node has the registry", || {
        let report = veract_cluster::fetch_report(&url, registry.network_id());
        report.is_ok_and(|report| report.registry_version >= registry.version())
    });
    grown.kill_all_nodes().unwrap();
}
