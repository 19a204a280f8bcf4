//! Nodes that answer, but hold up the messages.

use std::fs;
use std::process::{Command, Stdio};
use std::time::Duration;

use veract_client::Client;
use veract_cluster::Cluster;
use veract_packets::{Request, Response};
use veract_protocol::LaneId;

use crate::health::*;
use crate::load::Load;
use crate::support::*;

/// Restarts `name` with `delay_syncs.c` preloaded.
fn restart_with_sync_delays(cluster: &Cluster, name: &str) -> ChildGuard {
    cluster.kill_node(name).unwrap();
    let node = start_with_sync_delays(cluster, name);
    wait_until_healthy(cluster, "scheduler-0");
    node
}

fn start_with_sync_delays(cluster: &Cluster, name: &str) -> ChildGuard {
    let (directory, library) = (&cluster.directory().0, format!("{name}.so"));
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/operations/delay_syncs.c");
    let mut compiler = Command::new("cc");
    compiler.args(["-shared", "-fPIC", "-o", &library, source]).current_dir(directory);
    assert!(compiler.status().unwrap().success());
    let mut command = build_command(directory, &format!("node --config nodes/{name}/node.toml"));
    command
        .env("LD_PRELOAD", directory.join(library))
        .env("SYNC_DELAY_FILE", format!("{name}.delay"));
    ChildGuard(command.stderr(Stdio::null()).spawn().unwrap())
}

fn set_sync_delay(cluster: &Cluster, name: &str, delay_ms: u32) {
    fs::write(cluster.directory().0.join(format!("{name}.delay")), delay_ms.to_string()).unwrap();
}

#[test]
fn blocked_fsync_is_named_and_counts_against_the_quorum() {
    let cluster = start_cluster(SMALL_LAYOUT);
    let _node = restart_with_sync_delays(&cluster, "storage-0");
    let _load = Load::start(&cluster);
    set_sync_delay(&cluster, "storage-0", 600_000);
    wait_for_problem(&cluster, "scheduler-0", "disk_stalled", "storage-0");
    wait_until_unready(&cluster, "storage-0", "storage-0 has a stalled disk");
    cluster.kill_node("storage-1").unwrap();
    wait_until_unready(&cluster, "scheduler-0", "storage-0 (stalled disk), storage-1 (down)");
    set_sync_delay(&cluster, "storage-0", 0);
    cluster.start_node("storage-1").unwrap();
    wait_until_healthy(&cluster, "scheduler-0");
}

#[test]
fn slow_commits_name_the_disks_of_the_quorum() {
    let cluster = start_cluster(SMALL_LAYOUT);
    let names = ["storage-0", "storage-2"];
    let _nodes = names.map(|name| restart_with_sync_delays(&cluster, name));
    let load = Load::start(&cluster);
    wait_until("commits have had their usual latency for a while", || {
        load.wait_for_progress();
        let observed = fetch_from(&cluster, "scheduler-0", "/metrics").1;
        observed.lines().any(|line| line.starts_with("veract_commit_usual_seconds"))
    });
    names.iter().for_each(|name| set_sync_delay(&cluster, name, 400));
    let status = wait_for_problem(&cluster, "compute-0", "slow_commits", "storage-2");
    let problem = find_problem(&status, "slow_commits", "storage-2").unwrap();
    assert!(
        problem["remedy"].as_str().unwrap().contains("fsyncs of storage-0, storage-2"),
        "{problem}"
    );
    names.iter().for_each(|name| set_sync_delay(&cluster, name, 0));
    wait_until_healthy(&cluster, "compute-0");
}

#[test]
fn node_that_runs_a_sixth_of_the_time_is_named() {
    let cluster = start_cluster(SMALL_LAYOUT);
    std::thread::scope(|scope| {
        let observer =
            scope.spawn(|| wait_for_problem(&cluster, "compute-0", "node_slow", "scheduler-1"));
        while !observer.is_finished() {
            cluster.pause_node("scheduler-1").unwrap();
            std::thread::sleep(Duration::from_millis(250));
            cluster.resume_node("scheduler-1").unwrap();
            std::thread::sleep(Duration::from_millis(50));
        }
    });
    wait_until_healthy(&cluster, "compute-0");
}

#[test]
fn status_counts_generations_and_times_the_stages() {
    let cluster = start_cluster(SMALL_LAYOUT);
    let load = Load::start(&cluster);
    load.wait_for_progress();
    let status = wait_for_healthy_status(&cluster.directory().0);
    assert!(status["stage_mean_microseconds"]["proposal_to_receipt"].as_u64().unwrap() > 0);
    // A new leader of the cuts starts a generation, and so does the old one without its lane leader.
    let leader = status["lanes"][0]["leader"].as_str().unwrap();
    let count_generations = || {
        let counts = &wait_for_healthy_status(&cluster.directory().0)["disturbances"];
        ["storage_generations", "storage_planned_generations"]
            .map(|name| counts[name].as_u64().unwrap())
            .iter()
            .sum::<u64>()
    };
    let earlier_count = count_generations();
    cluster.pause_node(leader).unwrap();
    wait_for_problem(&cluster, "scheduler-0", "node_down", leader);
    load.wait_for_progress();
    cluster.resume_node(leader).unwrap();
    assert!(count_generations() > earlier_count);
}

#[test]
fn new_network_has_no_disk_forecast() {
    let cluster = start_cluster(SMALL_LAYOUT);
    Load::start(&cluster).wait_for_progress();
    let metrics = fetch_from(&cluster, "storage-0", "/metrics").1;
    assert!(metrics.contains(r#"veract_disk_until_full_seconds{volume="0"} +Inf"#), "{metrics}");
}

/// Slow fsyncs lengthen the time between the first certificate and the recovery's record.
#[tokio::test]
async fn restored_node_serves_no_registry_without_its_recovery() {
    let cluster = start_cluster(crate::user::MINIMAL_LAYOUT);
    let (path, config) = (&cluster.directory().0, "--config nodes/storage-0/node.toml");
    run_json(path, &format!("backup {config} --out saved"));
    cluster.kill_all_nodes().unwrap();
    fs::remove_dir_all(path.join("data")).unwrap();
    run_json(path, &format!("restore saved {config}"));
    run_json(path, &format!("network accept-data-loss {config} --yes"));
    set_sync_delay(&cluster, "storage-0", 300);
    let _node = start_with_sync_delays(&cluster, "storage-0");
    let client = Client::new(cluster.registry().clone());
    let node = cluster.registry().get_replicas(LaneId::CONTROL)[0];
    let fetch_first_response = async {
        loop {
            let request = Request::GetRegistry { after_version: 0 };
            match client.request_node(node, LaneId::CONTROL, request).await {
                Ok(response) => break response,
                Err(_) => tokio::time::sleep(Duration::from_millis(10)).await,
            }
        }
    };
    let response = tokio::time::timeout(TEST_TIMEOUT, fetch_first_response).await.unwrap();
    assert!(
        matches!(&response, Response::Registry(Some(update))
            if update.records.iter().any(|record| record.change.as_recovery().is_some())),
        "{response:?}"
    );
}
