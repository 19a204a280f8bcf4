//! `network add-lanes`, and the clients, files and backups from before it.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use serde_json::Value;
use veract_client::{Client, ProcessFilter, ResultFilter};
use veract_protocol::{NodeRole, ProcessId, SecretKey, ShardId};

use crate::backup::{run_documented_commands, spawn_counter, start_network};
use crate::load::{Load, spawn_processes};
use crate::support::*;

fn find_problem(directory: &Path, kind: &str) -> Option<Value> {
    let status = wait_for_healthy_status(directory);
    status["problems"].as_array().unwrap().iter().find(|problem| problem["kind"] == kind).cloned()
}

fn get_counts(result: &Value) -> [u64; 2] {
    ["lane_count", "shard_count"].map(|key| result[key].as_u64().unwrap())
}

/// Spawns a counter in `shard`, and returns the command that sends to it.
fn spawn_counter_in(directory: &Path, shard: u16) -> String {
    let spawn = format!("spawn example:counter --key user.key --shard {shard} --wait");
    let process = run_json(directory, &spawn)["process"].take();
    format!("send {} --key user.key --wait", process.as_str().unwrap())
}

#[test]
fn idle_nodes_get_work_from_lanes_that_are_added_under_load() {
    let directory = ClusterDirectory::with_auditor();
    let path = directory.path();
    let group = |role, count| {
        let ports = veract_cluster::reserve_port_pairs(path, count).unwrap();
        let format_node =
            |port| format!("[[nodes]]\nrole='{role}'\nhosts=['127.0.0.1']\nport={port}\n");
        String::from_iter(ports.into_iter().map(format_node))
    };
    let nodes = [group("storage", 3), group("compute", 5), group("scheduler", 2)].concat();
    let inventory = format!("admission='open'\n[parameters]\nlane_count=1\nshard_count=2\n{nodes}");
    fs::write(path.join("inventory.toml"), inventory).unwrap();
    for command in
        ["network init inventory.toml --out .", "cluster up --dir .", "key generate --out user.key"]
    {
        run_json(path, command);
    }
    let cluster = directory.open_cluster().unwrap();
    let load = Load::start(&cluster);
    assert_eq!(find_problem(path, "idle_nodes"), None);
    let output = build_command(path, "network add-node --role scheduler --host 127.0.0.1").output();
    let notice = String::from_utf8(output.unwrap().stderr).unwrap();
    assert!(
        notice.contains("no work for scheduler-2") && notice.contains("add-lanes --count 2"),
        "{notice}"
    );
    run_json(path, "cluster up --dir .");
    assert_eq!(find_problem(path, "idle_nodes").unwrap()["nodes"][0], "scheduler-2");
    assert_failure(path, "spawn example:counter --key user.key --committee-size 5", 2, "add-lanes");
    assert_failure(path, "network add-lanes --count 1 --committee-size 7", 2, "needs at least 7");

    assert_eq!(get_counts(&run_json(path, "network add-lanes --count 2")), [3, 22]);
    assert_eq!(find_problem(path, "idle_nodes"), None);
    let larger = "network add-lanes --count 1 --shards-per-lane 1 --committee-size 5";
    assert_eq!(get_counts(&run_json(path, larger)), [4, 23]);
    load.finish_and_verify(&cluster);

    let spawn = "spawn example:counter --key user.key --committee-size 5 --wait";
    let process: ProcessId = run_json(path, spawn)["process"].as_str().unwrap().parse().unwrap();
    assert_eq!(process.shard(), ShardId(22));
    for level in ["full", "segment"] {
        run_json(path, &format!("dispute export {process} --level {level} --out {level}.bundle"));
        run_json(path, &format!("verify --offline --file {level}.bundle"));
    }
    let time = veract_client::get_wall_time();
    wait_until("the auditor has followed the added lanes", || {
        let audit = wait_for_healthy_status(path)["audit"].take();
        audit["unaudited_lane_count"] == 0 && audit["audited_time"].as_u64() > Some(time)
    });
}

#[test]
fn clients_and_cursors_from_before_reach_the_added_lanes() {
    let cluster = start_cluster(SMALL_LAYOUT);
    let path = &cluster.directory().0;
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let key = SecretKey::generate();
    let filter = ProcessFilter { owner: Some(key.public_key()), module: None };
    let create_client = || Client::new(cluster.registry().clone());
    let read_processes = |feed: &mut veract_client::ProcessFeed| {
        let mut processes = BTreeSet::new();
        while let Some(items) = runtime.block_on(feed.read_page()).unwrap() {
            assert!(items.iter().all(|item| processes.insert(item.row.result.process)));
        }
        processes
    };
    let open_feed = |client: Client, cursor| {
        client.open_process_feed(filter, ResultFilter::default(), cursor).unwrap()
    };
    let client = create_client();
    let old = runtime.block_on(spawn_processes(&client, &key));
    let mut running_feed = open_feed(create_client(), None);
    assert_eq!(read_processes(&mut running_feed), BTreeSet::from_iter(old.clone()));
    let old_cursor = running_feed.cursor().clone();

    run_json(path, "network add-lanes --count 2 --shards-per-lane 2");
    runtime.block_on(client.refresh_registry()).unwrap();
    let all = runtime.block_on(spawn_processes(&client, &key));
    let (added, expected) = (all[all.len() - 1], BTreeSet::from_iter(all.clone()));
    assert_eq!(all.len(), old.len() + 4);
    let mut resumed_feed = open_feed(create_client(), Some(old_cursor));
    assert_eq!(read_processes(&mut resumed_feed), expected);
    let mut later_feed = open_feed(create_client(), Some(resumed_feed.cursor().clone()));
    assert_eq!(read_processes(&mut later_feed), BTreeSet::new());
    runtime.block_on(async {
        let mut followed = BTreeSet::new();
        while followed != expected {
            let items = tokio::time::timeout(TEST_TIMEOUT, running_feed.wait_for_page()).await;
            followed.extend(items.unwrap().unwrap().iter().map(|item| item.row.result.process));
        }
        // Each of these clients has only the genesis.
        assert_eq!(create_client().get_head(added).await.unwrap().slot, 1);
        let relay = |client: &Client, first, second| {
            client.sign_message(&key, first, format!("send {second} echo"))
        };
        for (first, second) in [(added, old[0]), (old[0], added)] {
            let client = create_client();
            let (_, cascade) = client.settle(relay(&client, first, second)).await.unwrap();
            assert_eq!(cascade.messages().len(), 2);
        }
        let assigned = client.send(&key, added, "echo").await.unwrap();
        let found = create_client().find_message(assigned.entry().message_id(), None).await;
        assert_eq!(found.unwrap().slot(), assigned.slot());
    });
}

#[test]
fn repetition_after_a_timeout_adds_the_lanes_once() {
    let cluster = start_cluster(SMALL_LAYOUT);
    let path = &cluster.directory().0;
    let mut schedulers = cluster.nodes();
    schedulers.retain(|node| node.role == NodeRole::Scheduler);
    cluster.stop_nodes(&schedulers).unwrap();
    assert_failure(path, "network add-lanes --count 2 --timeout 1", 3, "only once");
    cluster.restart_all_nodes().unwrap();
    let remedy = find_problem(path, "lanes_closed").unwrap()["remedy"].take();
    assert!(remedy.as_str().unwrap().contains("add-lanes --count 2"), "{remedy}");
    run_json(path, "key generate --out user.key");
    assert_failure(path, "spawn example:counter --key user.key --shard 20", 2, "less than 20");

    // A command that opens the lanes and cannot report them leaves its pending file.
    let full_device = fs::OpenOptions::new().write(true).open("/dev/full").unwrap();
    let mut command = build_command(path, "network add-lanes --count 2");
    assert!(!command.stdout(full_device).status().unwrap().success());
    assert!(find_problem(path, "lanes_closed").is_none());
    assert_eq!(get_counts(&run_json(path, "network add-lanes --count 2")), [4, 40]);
    assert_eq!(get_counts(&run_json(path, "network add-lanes --count 2")), [6, 60]);
    assert_eq!(run_json(path, &spawn_counter_in(path, 59))["slot"], 2);
}

#[test]
fn addition_that_another_host_has_finished_is_not_reported_again() {
    let cluster = start_cluster(SMALL_LAYOUT);
    let path = &cluster.directory().0;
    fs::create_dir(path.join("other-host")).unwrap();
    for name in ["network.toml", "administrator.key"] {
        fs::copy(path.join(name), path.join("other-host").join(name)).unwrap();
    }
    let mut schedulers = cluster.nodes();
    schedulers.retain(|node| node.role == NodeRole::Scheduler);
    cluster.stop_nodes(&schedulers).unwrap();
    assert_failure(path, "network add-lanes --count 2 --timeout 1", 3, "only once");
    cluster.restart_all_nodes().unwrap();
    let other_command = "network add-lanes --count 2 --network other-host/network.toml";
    assert_eq!(get_counts(&run_json(path, other_command)), [4, 40]);
    assert_eq!(get_counts(&run_json(path, "network add-lanes --count 2")), [6, 60]);

    // A call that is killed just before it opens the lanes leaves this file.
    let pending = r#"{"request": {"count": 2}, "first_lane": 6, "nonce": 7}"#;
    fs::write(path.join("add-lanes.pending"), pending).unwrap();
    assert_eq!(get_counts(&run_json(path, other_command)), [8, 80]);
    assert_eq!(get_counts(&run_json(path, "network add-lanes --count 2")), [10, 100]);
}

#[test]
fn backups_from_before_and_after_are_restored() {
    let directory = start_network();
    let path = directory.path();
    let old_send = spawn_counter(path);
    run_documented_commands(path, "## Backups");
    let [_, shard_count] = get_counts(&run_json(path, "network add-lanes --count 1"));
    let last_shard = shard_count as u16 - 1;
    let lost_send = spawn_counter_in(path, last_shard);

    // The registry file keeps the lanes, which start empty.
    run_documented_commands(path, "### Restoring the whole network");
    wait_for_healthy_status(path);
    assert_failure(path, &lost_send, 2, "unknown process");
    assert_eq!(run_json(path, &old_send)["slot"], 2);
    let added_send = spawn_counter_in(path, last_shard);

    for name in ["backups", "data.old"] {
        fs::remove_dir_all(path.join(name)).unwrap();
    }
    run_documented_commands(path, "## Backups");
    // Hosts that were set up again know only the lanes of the genesis.
    run_json(path, "cluster down --dir .");
    for node in fs::read_dir(path.join("nodes")).unwrap() {
        let _ = fs::remove_file(node.unwrap().path().join("network.registry"));
    }
    fs::remove_file(path.join("network.registry")).unwrap();
    run_documented_commands(path, "### Restoring the whole network");
    assert_eq!(run_json(path, &added_send)["slot"], 2);
    run_json(path, "network add-lanes --count 1");
    assert_eq!(run_json(path, &spawn_counter_in(path, last_shard + 1))["slot"], 2);
    run_json(path, "audit");
}

#[test]
fn added_lanes_of_a_replication_factor_survive_a_restore() {
    let directory = ClusterDirectory::new();
    let path = directory.path();
    run_json(
        path,
        "cluster up --dir . --schedulers 2 --compute 3 --storage 4 --replication-factor 3",
    );
    run_json(path, "key generate --out user.key");
    let old_send = spawn_counter(path);
    run_documented_commands(path, "### Backing up every node");
    run_json(path, "network add-lanes --count 2");
    let lost_send = spawn_counter_in(path, 39);
    run_documented_commands(path, "### Restoring the whole network");
    wait_for_healthy_status(path);
    assert_failure(path, &lost_send, 2, "unknown process");
    assert_eq!(run_json(path, &old_send)["slot"], 2);
    assert_eq!(run_json(path, &spawn_counter_in(path, 39))["slot"], 2);
    run_json(path, "network add-lanes --count 1");
    assert_eq!(run_json(path, &spawn_counter_in(path, 49))["slot"], 2);
    run_json(path, "audit");
}

#[test]
fn lanes_with_their_own_logs_are_refused_beside_a_dead_node_and_added_after_its_refill() {
    let layout =
        veract_cluster::Layout { replication_factor: Some(3), storage_count: 3, ..SMALL_LAYOUT };
    let cluster = start_cluster(layout);
    let path = &cluster.directory().0;
    run_json(path, "key generate --out user.key");
    spawn_counter_in(path, 0);
    let node = cluster.find_node("storage-2").unwrap();
    cluster.stop_nodes(std::slice::from_ref(&node)).unwrap();
    let addition = "network add-lanes --count 1 --shards-per-lane 1";
    assert_failure(path, addition, 3, "not ready: storage-2");
    assert!(!path.join("add-lanes.pending").exists());

    fs::remove_dir_all(&node.data_directory).unwrap();
    cluster.start_node(&node.name).unwrap();
    wait_for_healthy_status(path);
    let parameters = cluster.registry().parameters();
    let expected =
        [parameters.lane_count, parameters.shard_count].map(|count| u64::from(count) + 1);
    assert_eq!(get_counts(&run_json(path, addition)), expected);
    assert_eq!(run_json(path, &spawn_counter_in(path, parameters.shard_count))["slot"], 2);
}
