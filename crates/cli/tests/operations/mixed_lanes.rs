//! Lanes of different histories side by side, under a replication factor.

use std::fs;

use serde_json::Value;
use veract_cluster::{Cluster, Layout};
use veract_config::BackupRecord;
use veract_protocol::{LaneId, NodeRole, ProcessId};

use crate::rollbacks::{accept_data_loss, list_names, list_unready_reasons, run_script};
use crate::support::*;
use crate::user::User;

/// Returns a stress process in lane 0 and one in lane 1.
fn spawn_in_two_lanes(cluster: &Cluster, user: &User) -> [String; 2] {
    [LaneId(0), LaneId(1)].map(|lane| {
        let mut processes = std::iter::repeat_with(|| user.spawn_process("example:stress --wait"));
        let get_lane =
            |id: &str| cluster.registry().get_lane(id.parse::<ProcessId>().unwrap().shard());
        processes.find(|id| get_lane(id) == lane).unwrap()
    })
}

#[test]
fn restore_keeps_no_delivery_whose_source_slot_is_of_another_history() {
    let cluster = start_cluster(Layout { replication_factor: Some(3), ..SMALL_LAYOUT });
    let user = User::new(&cluster);
    let (path, [source, target]) = (user.directory, spawn_in_two_lanes(&cluster, &user));
    let settle_command = |command: &str| {
        user.run_lines(&format!(
            "send {source} --wait --timeout 90 --data-hex {}",
            hex::encode(command)
        ));
    };
    let back_up_lanes = |name: &str, has_lane: fn(&str) -> bool| {
        run_json(path, &format!("backup --config nodes/storage-0/node.toml --out {name}"));
        let mut record = BackupRecord::read(&path.join(name)).unwrap();
        record.heights.retain(|lane, _| has_lane(lane));
        BackupRecord::remove(&path.join(name)).unwrap();
        record.write(&path.join(name)).unwrap();
    };
    let restore_network = |backups: &str| {
        cluster.kill_all_nodes().unwrap();
        run_script(path, "rm -r data");
        for name in list_names(&cluster, &[NodeRole::Storage]) {
            let config = format!("--config nodes/{name}/node.toml");
            run_json(path, &format!("restore {backups} {config}"));
            run_json(path, &format!("network accept-data-loss {config} --yes"));
        }
        run_json(path, "cluster up --dir . --timeout 90");
    };
    back_up_lanes("monday", |_| true);
    (0..3).for_each(|_| settle_command("echo abandoned"));
    back_up_lanes("tuesday", |lane| lane == "0");
    restore_network("monday");
    settle_command(&format!("send {target} echo lost"));
    back_up_lanes("wednesday", |lane| lane != "0");
    restore_network("tuesday wednesday");
    assert_eq!(user.run_lines(&format!("log {target}")).len(), 1);
    settle_command(&format!("send {target} echo kept"));
    assert_eq!(user.run_lines(&format!("log {target}")).len(), 2);
    assert_eq!(run_json(path, "audit")["violations"], Value::Array(Vec::new()));
}

#[test]
fn old_disks_that_return_after_an_overridden_restore_supply_no_lane() {
    let cluster =
        start_cluster(Layout { storage_count: 5, replication_factor: Some(3), ..SMALL_LAYOUT });
    let (user, registry) = (User::new(&cluster), cluster.registry());
    let path = user.directory;
    let [source, target] = spawn_in_two_lanes(&cluster, &user);
    let storage_nodes = registry.nodes().iter().filter(|node| node.role == NodeRole::Storage);
    let (restored, absent): (Vec<_>, Vec<_>) =
        storage_nodes.clone().partition(|node| registry.get_replicas(LaneId(0)).contains(&node.id));
    assert!(absent.iter().all(|node| registry.get_replicas(LaneId(1)).contains(&node.id)));
    let back_up_lanes = |directory: &str, options: &str, is_control: bool| {
        Vec::from_iter(storage_nodes.clone().map(|node| {
            let backup = format!("{directory}/{}", node.name);
            run_json(
                path,
                &format!("backup --config nodes/{}/node.toml --out {backup}{options}", node.name),
            );
            let mut record = BackupRecord::read(&path.join(&backup)).unwrap();
            record.heights.retain(|lane, _| (lane == "control") == is_control);
            BackupRecord::remove(&path.join(&backup)).unwrap();
            record.write(&path.join(&backup)).unwrap();
            backup
        }))
    };
    let mut backups = back_up_lanes("early", "", false);
    let payload = hex::encode(format!("send {target} echo lost"));
    user.run_lines(&format!("send {source} --wait --data-hex {payload}"));
    cluster.kill_all_nodes().unwrap();
    // The control lane loses no block, which would make the absent nodes report an abandoned log.
    backups.extend(back_up_lanes("late", " --allow-incomplete", true));
    for node in &restored {
        fs::remove_dir_all(path.join("data").join(&node.name)).unwrap();
        run_json(
            path,
            &format!("restore {} --config nodes/{}/node.toml", backups.join(" "), node.name),
        );
        cluster.start_node(&node.name).unwrap();
    }
    for node in &restored {
        wait_until("the node reports all of its lanes", || {
            let report = veract_cluster::fetch_report(&node.http_url, registry.network_id());
            let lanes = report.map(|report| report.lanes).unwrap_or_default();
            [LaneId::CONTROL, LaneId(0)].iter().all(|lane| {
                lanes.iter().any(|report| {
                    report.lane == *lane
                        && report.condition.replica.is_some_and(|replica| replica.is_gated)
                })
            })
        });
    }
    for node in &restored {
        run_json(
            path,
            &format!("network accept-data-loss --config nodes/{}/node.toml --yes", node.name),
        );
    }
    user.run_lines(&format!("log {source} --timeout 90"));

    absent.iter().for_each(|node| cluster.start_node(&node.name).unwrap());
    for node in &absent {
        wait_until("the node names the restore", || {
            let reasons = list_unready_reasons(&cluster, &node.name).unwrap_or_default();
            reasons.iter().any(|reason| reason.contains("has missed a restore"))
        });
    }
    assert_failure(path, &format!("log {target} --timeout 5"), 3, "");
    absent.iter().for_each(|node| cluster.kill_node(&node.name).unwrap());
    for node in &absent {
        let config = format!("--config nodes/{}/node.toml", node.name);
        fs::remove_dir_all(path.join("data").join(&node.name)).unwrap();
        run_json(path, &format!("restore {} {config}", backups.join(" ")));
        cluster.start_node(&node.name).unwrap();
    }
    cluster.start_all_nodes().unwrap();
    accept_data_loss(&cluster);
    let count_slots = |process| user.run_lines(&format!("log {process}")).len();
    assert_eq!(count_slots(source), 1);
    assert_eq!(count_slots(target), 1, "it keeps a delivery of a lost slot");
}

#[test]
fn data_loss_override_beside_stopped_nodes_takes_no_earlier_recovery_for_its_own() {
    let cluster =
        start_cluster(Layout { storage_count: 5, replication_factor: Some(3), ..SMALL_LAYOUT });
    let (user, registry) = (User::new(&cluster), cluster.registry());
    let (path, [source, _]) = (user.directory, spawn_in_two_lanes(&cluster, &user));
    let mut names = list_names(&cluster, &[NodeRole::Storage]);
    let backups = Vec::from_iter(names.iter().map(|name| format!("saved/{name}"))).join(" ");
    for name in &names {
        run_json(path, &format!("backup --config nodes/{name}/node.toml --out saved/{name}"));
    }
    let restore_hosts = |names: &[String]| {
        cluster.kill_all_nodes().unwrap();
        for name in names {
            run_script(
                path,
                &format!("rm -rf data/{name} nodes/{name}/*.positions nodes/{name}/*.registry"),
            );
            let config = format!("--config nodes/{name}/node.toml");
            run_json(path, &format!("restore {backups} {config}"));
            run_json(path, &format!("network accept-data-loss {config} --yes"));
        }
        cluster.start_all_nodes().unwrap();
    };
    restore_hosts(&names);
    cluster.wait_until_ready(TEST_TIMEOUT).unwrap();
    // The data loss override allows for 10 s of clock skew.
    std::thread::sleep(std::time::Duration::from_secs(15));
    names.retain(|name| {
        registry.get_replicas(LaneId(0)).contains(&registry.find_node_by_name(name).unwrap().id)
    });
    restore_hosts(&names);
    assert_failure(path, &format!("log {source} --timeout 10"), 3, "");
}

#[test]
fn late_host_joins_a_restore_that_only_the_control_lane_has_finished() {
    let cluster =
        start_cluster(Layout { storage_count: 7, replication_factor: Some(5), ..SMALL_LAYOUT });
    let (path, registry) = (&cluster.directory().0, cluster.registry());
    let mut names = list_names(&cluster, &[NodeRole::Storage]);
    let backups = Vec::from_iter(names.iter().map(|name| format!("saved/{name}"))).join(" ");
    for name in &names {
        run_json(path, &format!("backup --config nodes/{name}/node.toml --out saved/{name}"));
    }
    cluster.kill_all_nodes().unwrap();
    run_script(path, "rm -r data");
    let restore_host = |name: &String| {
        let config = format!("--config nodes/{name}/node.toml");
        run_json(path, &format!("restore {backups} {config}"));
        run_json(path, &format!("network accept-data-loss {config} --yes"));
        cluster.start_node(name).unwrap();
    };
    names.sort_by_key(|name| {
        let id = registry.find_node_by_name(name).unwrap().id;
        registry.parameters().lanes().all(|lane| registry.get_replicas(lane).contains(&id))
    });
    names[..6].iter().for_each(restore_host);
    let url = cluster.find_node(&names[0]).unwrap().http_url.clone();
    wait_until("the control lane is ready", || {
        let report = veract_cluster::fetch_report(&url, registry.network_id());
        report.is_ok_and(|report| {
            report
                .lanes
                .iter()
                .any(|lane| lane.lane == LaneId::CONTROL && lane.unready_reason.is_none())
        })
    });
    // The data loss override allows for 10 s of clock skew.
    std::thread::sleep(std::time::Duration::from_secs(15));
    restore_host(&names[6]);
    cluster.start_all_nodes().unwrap();
    cluster.wait_until_ready(TEST_TIMEOUT).unwrap();
}
