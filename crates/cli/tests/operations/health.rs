//! `/ready`, `network status`, the metrics, the HTTP API and clients' errors name the same cause.

use std::net::TcpListener;
use std::process::{Child, Stdio};

use serde_json::Value;
use veract_cluster::{Cluster, Layout};

use crate::monitoring::fetch_path;
use crate::support::*;

/// Returns the exit code and the JSON of `network status`.
fn run_status(cluster: &Cluster) -> (i32, Value) {
    let output = build_command(&cluster.directory().0, "network status --json").output().unwrap();
    (output.status.code().unwrap(), serde_json::from_slice(&output.stdout).unwrap())
}

pub fn find_problem(status: &Value, kind: &str, node: &str) -> Option<Value> {
    let mut problems = status["problems"].as_array().unwrap().iter();
    let is_match = |problem: &&Value| {
        problem["kind"] == kind && problem["nodes"].as_array().unwrap().contains(&node.into())
    };
    problems.find(is_match).cloned()
}

pub fn fetch_from(cluster: &Cluster, node: &str, path: &str) -> (u16, String) {
    fetch_path(&cluster.find_node(node).unwrap(), path)
}

/// Waits until the command and the HTTP API and metrics of `observer` name the problem of `node`.
pub fn wait_for_problem(cluster: &Cluster, observer: &str, kind: &str, node: &str) -> Value {
    let description = format!("{node} has the problem {kind}");
    let mut status = Value::Null;
    wait_until(&description, || {
        let exit_code;
        (exit_code, status) = run_status(cluster);
        exit_code == 1 && find_problem(&status, kind, node).is_some()
    });
    wait_until(&description, || {
        let network: Value =
            serde_json::from_str(&fetch_from(cluster, observer, "/v1/network").1).unwrap();
        network["healthy"] == false && find_problem(&network, kind, node).is_some()
    });
    wait_until(&description, || {
        let (kind, node) =
            (format!(r#"veract_problem{{kind="{kind}""#), format!(r#"node="{node}""#));
        let metrics = fetch_from(cluster, observer, "/metrics").1;
        metrics.lines().any(|line| line.starts_with(&kind) && line.contains(&node))
    });
    status
}

pub fn wait_until_unready(cluster: &Cluster, node: &str, expected_text: &str) {
    wait_until(&format!("/ready of {node} says {expected_text}"), || {
        let (status, text) = fetch_from(cluster, node, "/ready");
        status == 503 && text.contains(expected_text)
    });
}

pub fn wait_until_healthy(cluster: &Cluster, observer: &str) {
    wait_for_healthy_status(&cluster.directory().0);
    wait_until("the metrics are healthy", || {
        fetch_from(cluster, observer, "/metrics").1.contains("veract_network_healthy 1")
    });
    wait_until("/ready succeeds", || fetch_from(cluster, observer, "/ready").0 == 200);
}

fn wait_for_log(cluster: &Cluster, node: &str, expected_text: &str) {
    let path = cluster.find_node(node).unwrap().log_file;
    wait_until(&format!("{node} logs {expected_text}"), || {
        std::fs::read_to_string(&path).unwrap().contains(expected_text)
    });
}

fn get_public_key(cluster: &Cluster, node: &str) -> String {
    cluster.registry().find_node_by_name(node).unwrap().public_key.to_string()
}

fn spawn_counter(cluster: &Cluster) -> String {
    run_json(&cluster.directory().0, "key generate --out user.key");
    let spawned = run_json(&cluster.directory().0, "spawn example:counter --key user.key");
    spawned["process"].as_str().unwrap().to_owned()
}

#[test]
fn full_disks_are_named_everywhere() {
    let cluster = start_cluster(SMALL_LAYOUT);
    let process = spawn_counter(&cluster);
    let restart_storage = |edit_config: fn(String) -> String| {
        for name in ["storage-0", "storage-1"] {
            let path = cluster.find_node(name).unwrap().config;
            std::fs::write(&path, edit_config(std::fs::read_to_string(&path).unwrap())).unwrap();
            cluster.kill_node(name).unwrap();
            cluster.start_node(name).unwrap();
        }
    };
    const RESERVE_SETTING: &str = "disk_reserve_mib = 4000000000";
    restart_storage(|config| config + RESERVE_SETTING);
    wait_for_problem(&cluster, "scheduler-0", "disk_full", "storage-0");
    wait_until_unready(&cluster, "storage-1", "storage-1 has a full disk");
    wait_until_unready(&cluster, "scheduler-0", "storage-0, storage-1 (full disk)");
    assert_eq!(run_status(&cluster).1["can_settle"], false);
    wait_for_log(&cluster, "storage-0", "has a full disk");
    assert!(
        fetch_from(&cluster, "storage-0", "/metrics").1.contains(r#"disk_is_full{volume="0"} 1"#)
    );
    let command = format!("send {process} --data x --key user.key --timeout 1");
    assert_failure(&cluster.directory().0, &command, 3, "(full disk)");

    restart_storage(|config| config.replace(RESERVE_SETTING, ""));
    wait_until_healthy(&cluster, "scheduler-0");
}

#[test]
fn loss_of_a_role_is_an_outage_that_ends_when_it_returns() {
    let cluster = start_cluster(SMALL_LAYOUT);
    let process = spawn_counter(&cluster);
    wait_for_healthy_status(&cluster.directory().0);
    for (kind, names) in [
        ("no_scheduler", ["scheduler-0", "scheduler-1"]),
        ("no_committee", ["compute-0", "compute-1"]),
    ] {
        names.iter().for_each(|name| cluster.kill_node(name).unwrap());
        assert_eq!(wait_for_problem(&cluster, "compute-2", kind, names[0])["can_settle"], false);
        let cause = format!("{} (down)", names.join(", "));
        wait_until_unready(&cluster, "storage-0", &cause);
        let command = format!("send {process} --data x --key user.key --timeout 1 --wait");
        assert_failure(&cluster.directory().0, &command, 3, &cause);
        names.iter().for_each(|name| cluster.start_node(name).unwrap());
        wait_until_healthy(&cluster, "compute-2");
    }
}

#[test]
fn paused_node_degrades_the_network_and_leaves_the_others_ready() {
    let cluster = start_cluster(SMALL_LAYOUT);
    cluster.pause_node("storage-0").unwrap();
    wait_for_problem(&cluster, "scheduler-0", "node_down", "storage-0");
    wait_until("messages can settle", || run_status(&cluster).1["can_settle"] == true);
    wait_until("/ready succeeds", || fetch_from(&cluster, "scheduler-0", "/ready").0 == 200);
    cluster.resume_node("storage-0").unwrap();
    wait_until_healthy(&cluster, "scheduler-0");
}

#[test]
fn drained_node_is_not_ready() {
    let cluster = start_cluster(Layout { compute_count: 4, ..SMALL_LAYOUT });
    for name in ["storage-2", "compute-3"] {
        run_json(&cluster.directory().0, &format!("network drain-node {name} --timeout 90"));
        wait_until_unready(&cluster, name, &format!("{name} is drained"));
    }
    wait_until_healthy(&cluster, "scheduler-0");
}

#[test]
fn removed_node_that_still_runs_names_its_key() {
    let cluster = start_cluster(Layout { compute_count: 4, ..SMALL_LAYOUT });
    run_json(&cluster.directory().0, "network remove-node compute-3 --no-wait");
    let key = get_public_key(&cluster, "compute-3");
    let cause = format!("compute-3 was removed, so the network refuses its key {key}");
    wait_until_unready(&cluster, "compute-3", &cause);
    wait_for_log(&cluster, "compute-3", &cause);
    wait_until_healthy(&cluster, "scheduler-0");
}

#[test]
fn paused_owner_is_a_notice() {
    let cluster = start_cluster(SMALL_LAYOUT);
    let directory = &cluster.directory().0;
    let key = run_json(directory, "key generate --out owner.key")["public_key"].clone();
    let key = key.as_str().unwrap();
    run_json(directory, &format!("pause --owner {key} --key administrator.key"));
    let status = wait_for_healthy_status(directory);
    let problem = status["problems"].as_array().unwrap().last().unwrap();
    assert_eq!(problem["kind"], "paused");
    assert!(problem["cause"].as_str().unwrap().contains(key), "{problem}");
}

pub struct ChildGuard(pub Child);

impl Drop for ChildGuard {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

#[test]
fn second_process_with_a_nodes_key_is_named() {
    let cluster = start_cluster(SMALL_LAYOUT);
    let directory = &cluster.directory().0;
    let listeners = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let [address, http_address] = listeners.map(|listener| listener.local_addr().unwrap());
    let config = format!(
        "version = 1\nnetwork_file = 'network.toml'\nkey_file = 'nodes/compute-0/node.key'\n\
         data_directory = 'duplicate'\nlisten_address = '{address}'\nhttp_listen_address = '{http_address}'"
    );
    std::fs::write(directory.join("duplicate.toml"), config).unwrap();
    let log_file = std::fs::File::create(directory.join("duplicate.log")).unwrap();
    let mut command = build_command(directory, "node --config duplicate.toml");
    let duplicate = ChildGuard(command.stdout(Stdio::null()).stderr(log_file).spawn().unwrap());

    let key = get_public_key(&cluster, "compute-0");
    let status = wait_for_problem(&cluster, "scheduler-0", "duplicate_key", "compute-0");
    assert!(
        find_problem(&status, "duplicate_key", "compute-0").unwrap().to_string().contains(&key)
    );
    wait_until("the duplicate logs the key", || {
        std::fs::read_to_string(directory.join("duplicate.log")).unwrap().contains(&key)
    });
    drop(duplicate);
    wait_until_healthy(&cluster, "scheduler-0");
}

#[test]
fn proof_file_without_a_genesis_file_asks_for_one() {
    let directory = ClusterDirectory::new();
    let mut command = build_command(directory.path(), "verify --file bid.bundle");
    let output = command.env_remove("VERACT_NETWORK").output().unwrap();
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert!(
        stderr.contains("genesis file of its network") && !stderr.contains("cluster up"),
        "{stderr}"
    );
    assert_eq!(output.status.code(), Some(2));
}

#[test]
fn workers_that_the_storage_node_cannot_dial_are_ready() {
    let cluster = start_cluster(crate::user::MINIMAL_LAYOUT);
    let (path, mut workers) = (&cluster.directory().0, cluster.nodes());
    workers.retain(|node| node.name != "storage-0");
    let ports =
        workers.iter().map(|node| format!(":{} ", node.address.rsplit_once(':').unwrap().1));
    std::fs::write(path.join("workers.ports"), String::from_iter(ports)).unwrap();
    cluster.kill_node("storage-0").unwrap();
    let mut command =
        build_command(path, "node --config nodes/storage-0/node.toml --exit-on-stdin-close");
    inject_fault(&mut command, path, "partition");
    command.env("HOST_FAULT_PATH", "workers.ports").stdin(Stdio::piped()).stderr(Stdio::null());
    let mut storage = command.spawn().unwrap();
    for worker in &workers {
        wait_until("the worker is ready although it is reported as unreachable", || {
            let network = serde_json::from_str(&fetch_from(&cluster, &worker.name, "/v1/health").1);
            let is_reported = network
                .is_ok_and(|network| find_problem(&network, "node_down", &worker.name).is_some());
            is_reported && fetch_from(&cluster, &worker.name, "/ready").0 == 200
        });
    }
    storage.kill().and_then(|()| storage.wait()).unwrap();
}
