//! Restarts of one node, of every node, and of a tier that has lost a member.

use std::process::{Child, Stdio};
use std::time::Duration;

use veract_client::Client;
use veract_cluster::{Cluster, Layout};
use veract_protocol::SecretKey;

use crate::load::{Load, spawn_processes};
use crate::support::*;
use crate::user::User;

#[test]
fn killing_every_node_under_load_keeps_assignments_and_finishes_cascades() {
    let directory = ClusterDirectory::new();
    run_json(directory.path(), "cluster up --dir .");
    let cluster = directory.open_cluster().unwrap();
    let load = Load::start(&cluster);
    for lost_disks in [[].as_slice(), &["storage-0", "compute-0"], &["storage-1", "storage-4"]] {
        cluster.kill_all_nodes().unwrap();
        for name in lost_disks {
            std::fs::remove_dir_all(cluster.find_node(name).unwrap().data_directory).unwrap();
        }
        run_json(directory.path(), "cluster up --dir .");
        load.wait_for_progress();
    }
    load.finish_and_verify(&cluster);
}

#[tokio::test]
async fn interrupted_cascade_finishes_without_any_reader() {
    const LAST_SLOT: u64 = 502;
    let cluster = start_cluster(SMALL_LAYOUT);
    let (client, key) = (Client::new(cluster.registry().clone()), SecretKey::generate());
    let process = spawn_processes(&client, &key).await[0];
    client.send(&key, process, format!("relay {}", LAST_SLOT - 2)).await.unwrap();
    // Heads come from storage, so polling them prompts no compute unit.
    let wait_for_slot = async |slot| loop {
        match client.get_head(process).await.unwrap().slot {
            last_slot if last_slot >= slot => break last_slot,
            _ => tokio::time::sleep(Duration::from_millis(5)).await,
        }
    };
    assert!(wait_for_slot(10).await < LAST_SLOT);
    cluster.restart_all_nodes().unwrap();
    assert_eq!(tokio::time::timeout(TEST_TIMEOUT, wait_for_slot(LAST_SLOT)).await, Ok(LAST_SLOT));
}

#[test]
fn rolling_restart_under_load_replaces_every_process() {
    let directory = ClusterDirectory::new();
    run_json(directory.path(), "cluster up --dir . --schedulers 2 --compute 3 --storage 3");
    let cluster = directory.open_cluster().unwrap();
    let list_pids = || Vec::from_iter(cluster.nodes().iter().map(|node| node.find_pid().unwrap()));
    let (old_pids, load) = (list_pids(), Load::start(&cluster));
    let mut command = build_command(directory.path(), "network restart --timeout 90 --command");
    command.arg(r#""$VERACT" cluster restart --dir . "$VERACT_NODE""#).env("VERACT", EXECUTABLE);
    let output = command.output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    assert!(list_pids().iter().zip(old_pids).all(|(&new_pid, old_pid)| new_pid != old_pid));
    load.finish_and_verify(&cluster);

    let arguments = "network restart storage-0 --timeout 1 --command true";
    assert_failure(directory.path(), arguments, 3, "the old process still runs");
}

#[test]
fn five_node_tier_waits_for_its_last_member_or_for_the_operator() {
    let cluster = start_cluster(Layout { storage_count: 5, ..SMALL_LAYOUT });
    let directory = &cluster.directory().0;
    let load = Load::start(&cluster);
    cluster.kill_all_nodes().unwrap();
    for node in cluster.nodes().iter().filter(|node| node.name != "storage-4") {
        cluster.start_node(&node.name).unwrap();
    }
    assert!(cluster.wait_until_ready(Duration::from_secs(3)).is_err());
    let output = build_command(directory, "network status --json").output().unwrap();
    assert_eq!(output.status.code(), Some(1));
    let status: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(status["lanes"][0]["gated_members"].as_array().unwrap().len(), 4, "{status}");
    assert!(status["nodes"][0]["unready_reason"].as_str().unwrap().contains("accept data loss"));

    let format_command =
        |index| format!("network accept-data-loss --config nodes/storage-{index}/node.toml");
    assert_failure(directory, &format_command(0), 2, "--yes");
    // Three members are a majority. The fourth then passes its gate by the usual rule.
    for index in 0..3 {
        run_json(directory, &(format_command(index) + " --yes"));
    }
    cluster.wait_until_ready(TEST_TIMEOUT).unwrap();
    load.finish_and_verify(&cluster);
}

#[test]
fn restarted_node_waits_for_its_predecessor_to_release_the_data_directory() {
    let cluster = start_cluster(SMALL_LAYOUT);
    let node = cluster.find_node("storage-0").unwrap();
    cluster.kill_node(&node.name).unwrap();
    let lock_file = std::fs::File::open(node.data_directory.join("store.lock")).unwrap();
    lock_file.lock().unwrap();
    cluster.start_node(&node.name).unwrap();
    wait_until("the node starts", || node.find_pid().is_some());
    std::thread::sleep(Duration::from_millis(300));
    drop(lock_file);
    cluster.wait_until_ready(TEST_TIMEOUT).unwrap();
}

/// Causes a recovery while compute-0 runs with `fault`. Returns that node, which exits when it is
/// dropped, once it has exited or started again.
fn recover_with_worker_fault(cluster: &Cluster, fault: &str) -> Child {
    let directory = &cluster.directory().0;
    cluster.kill_node("compute-0").unwrap();
    let arguments = "node --config nodes/compute-0/node.toml --exit-on-stdin-close";
    let mut command = build_command(directory, arguments);
    inject_fault(&mut command, directory, fault);
    let log_path = directory.join("worker.log");
    let log_file = std::fs::File::create(&log_path).unwrap();
    let mut worker = command.stdin(Stdio::piped()).stderr(log_file).spawn().unwrap();
    wait_for_healthy_status(directory);
    User::new(cluster).spawn_process("example:counter");

    let names = ["storage-0", "storage-1", "storage-2"];
    names.iter().for_each(|name| cluster.kill_node(name).unwrap());
    for name in &names[..2] {
        cluster.start_node(name).unwrap();
        wait_for_report(cluster, name);
    }
    for name in &names[..2] {
        run_json(
            directory,
            &format!("network accept-data-loss --config nodes/{name}/node.toml --yes"),
        );
    }
    wait_until("compute-0 exits or starts again", || {
        worker.try_wait().unwrap().is_some()
            || std::fs::read_to_string(&log_path).unwrap().matches("node started").count() > 1
    });
    worker
}

#[test]
fn worker_on_a_full_disk_serves_after_a_recovery() {
    let cluster = start_cluster(SMALL_LAYOUT);
    let mut worker = recover_with_worker_fault(&cluster, "full_data_directory");
    assert_eq!(worker.try_wait().unwrap(), None);
    cluster.wait_until_ready(TEST_TIMEOUT).unwrap();
    // The committee now needs the attestation of compute-0.
    cluster.kill_node("compute-1").unwrap();
    run_json(&cluster.directory().0, "spawn example:counter --key user.key --wait");
    let data_directory = cluster.find_node("compute-0").unwrap().data_directory;
    assert!(!data_directory.join("network.registry").exists());
    worker.wait().unwrap();
}

#[test]
fn worker_exits_on_a_sigterm_during_its_restart() {
    let cluster = start_cluster(SMALL_LAYOUT);
    let mut worker = recover_with_worker_fault(&cluster, "sigterm_before_exec");
    let exit_status = worker.try_wait().unwrap();
    worker.wait().unwrap();
    assert_eq!(exit_status.and_then(|status| status.code()), Some(0));
}

#[test]
fn worker_exits_on_a_sigterm_that_another_thread_could_accept_during_its_restart() {
    let cluster = start_cluster(SMALL_LAYOUT);
    let mut worker = recover_with_worker_fault(&cluster, "sigterm_in_other_thread");
    let exit_status = worker.try_wait().unwrap();
    worker.wait().unwrap();
    assert_eq!(exit_status.and_then(|status| status.code()), Some(0));
}
