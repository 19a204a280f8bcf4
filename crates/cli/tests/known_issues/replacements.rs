//! Storage nodes that are added, replaced, restored or drained.

use std::fs;
use std::time::Duration;

use veract_client::Client;
use veract_cluster::Layout;
use veract_config::BackupRecord;
use veract_protocol::{LaneId, NodeRole, ProcessId};

use crate::support::*;
use crate::user::{MINIMAL_LAYOUT, User, wait_for_checkpoint};

#[tokio::test]
async fn checkpoint_survives_the_replacement_of_each_disk_in_turn() {
    let cluster = start_cluster(Layout { checkpoint_slots: Some(2), ..SMALL_LAYOUT });
    let user = User::new(&cluster);
    let process = wait_for_checkpoint(&user).parse().unwrap();
    let state = user.run_lines(&format!("state {process} --slot 2")).remove(0);
    let state_root = state["state_root"].as_str().unwrap().parse().unwrap();
    let has_root_object = async || {
        let client = Client::new(cluster.registry().clone());
        client.get_objects(process, &[state_root]).await.is_ok()
    };
    assert!(has_root_object().await);
    // A slow member could still be uploading the checkpoint.
    (0..3).for_each(|index| cluster.kill_node(&format!("compute-{index}")).unwrap());
    for name in ["storage-0", "storage-1", "storage-2"] {
        cluster.kill_node(name).unwrap();
        fs::remove_dir_all(user.directory.join("data").join(name)).unwrap();
        cluster.start_node(name).unwrap();
        wait_for_storage_nodes(&user, 3);
    }
    expect_failure!(assert!(has_root_object().await));
}

/// Waits until `count` storage nodes have caught up in every lane.
fn wait_for_storage_nodes(user: &User, count: u64) {
    wait_until("the storage nodes have caught up", || {
        let output = user.build_command("network status").output().unwrap();
        let status: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
        let is_complete = |lane: &serde_json::Value| lane["ready_replica_count"] == count;
        status["lanes"].as_array().is_some_and(|lanes| lanes.iter().all(is_complete))
    });
}

#[test]
fn backup_of_one_node_of_five_keeps_every_checkpoint() {
    let layout = Layout { storage_count: 5, checkpoint_slots: Some(2), ..SMALL_LAYOUT };
    let cluster = start_cluster(layout);
    let (user, registry) = (User::new(&cluster), cluster.registry());
    let process = wait_for_checkpoint(&user);
    let holders = &registry.get_object_holders(process.parse().unwrap())[..3];
    let names = Vec::from_iter((0..5).map(|index| format!("storage-{index}")));
    let is_holder = |name: &str| holders.contains(&registry.find_node_by_name(name).unwrap().id);
    let source = names.iter().find(|name| !is_holder(name)).unwrap();
    run_json(user.directory, &format!("backup --config nodes/{source}/node.toml --out saved"));
    // On a loaded machine, the node may have got a copy in place of a slow holder.
    if user.directory.join("data").join(source).join("objects/packs").exists() {
        _ = fs::remove_dir_all(user.directory.join("saved/objects"));
    }
    let state = user.run_lines(&format!("state {process} --slot 2")).remove(0);
    let state_root = state["state_root"].as_str().unwrap().parse().unwrap();
    cluster.kill_all_nodes().unwrap();
    fs::remove_dir_all(user.directory.join("data")).unwrap();
    for name in &names {
        let config = format!("--config nodes/{name}/node.toml");
        run_json(user.directory, &format!("restore saved {config}"));
        run_json(user.directory, &format!("network accept-data-loss {config} --yes"));
        cluster.start_node(name).unwrap();
    }
    wait_for_storage_nodes(&user, 5);
    let has_root_object = tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = Client::new(registry.clone());
        client.get_objects(process.parse().unwrap(), &[state_root]).await.is_ok()
    });
    expect_failure!(assert!(has_root_object));
}

#[test]
fn units_become_ready_after_an_accepted_loss_of_segments() {
    let cluster = start_cluster(MINIMAL_LAYOUT);
    let user = User::new(&cluster);
    let (path, process) = (user.directory, user.spawn_process("example:counter --wait"));
    // No cursor covers the blocks that are lost.
    let units = [0, 1, 2].map(|index| format!("compute-{index}"));
    units.iter().for_each(|name| cluster.kill_node(name).unwrap());
    let shard = process.parse::<ProcessId>().unwrap().shard();
    let lane = cluster.registry().get_lane(shard);
    let segment = path.join(format!("data/storage-0/lane-{lane}/segments/0000000000.segment"));
    fs::write(path.join("payload"), vec![0; 1 << 20]).unwrap();
    (0..40).for_each(|_| drop(user.run_lines(&format!("send {process} --data-file payload"))));
    let snapshot = path.join(format!("data/storage-0/lane-{lane}/snapshot"));
    wait_until("a segment and a snapshot exist", || segment.exists() && snapshot.exists());
    cluster.kill_node("storage-0").unwrap();
    fs::remove_file(segment).unwrap();
    cluster.start_node("storage-0").unwrap();
    let consent = "network accept-data-loss --config nodes/storage-0/node.toml --yes";
    wait_until("the node has saved the consent", || {
        user.build_command(consent).output().unwrap();
        snapshot.with_file_name("accepted-losses").exists()
    });
    cluster.kill_node("storage-0").unwrap();
    cluster.start_node("storage-0").unwrap();
    user.run_lines(&format!("send {process} --timeout 90"));

    let output = user.build_command("cluster up --dir . --timeout 15").output().unwrap();
    assert!(matches!(output.status.code(), Some(0 | 3)), "{output:?}");
    expect_failure!(assert!(output.status.success(), "{output:?}"));
    let backup = "backup --config nodes/storage-0/node.toml --out saved --allow-incomplete";
    let output = user.build_command(backup).output().unwrap();
    assert!(matches!(output.status.code(), Some(0 | 1)), "{output:?}");
    expect_failure!(assert!(output.status.success(), "{output:?}"));
}

#[tokio::test]
async fn lane_is_reachable_while_all_hosts_of_its_next_replicas_are_down() {
    let directory = ClusterDirectory::new();
    let path = directory.path();
    let roles = [["storage"; 3], ["compute"; 3]].concat().into_iter().chain(["scheduler"; 4]);
    let ports = veract_cluster::reserve_port_pairs(path, 10).unwrap();
    let format_node = |(role, port)| {
        format!("[[nodes]]\nrole = '{role}'\nhosts = ['127.0.0.1']\nport = {port}\n")
    };
    let nodes: String = roles.zip(ports).map(format_node).collect();
    let parameters = "[parameters]\nlane_count = 4\nshard_count = 4\nreplication_factor = 3\n";
    fs::write(path.join("inventory.toml"), format!("{parameters}{nodes}")).unwrap();
    run_json(path, "network init inventory.toml --out .");
    run_json(path, "cluster up --dir .");
    let original = directory.open_cluster().unwrap();
    (0..3).for_each(|_| drop(run_json(path, "network add-node --role storage --host 127.0.0.1")));
    let registry = directory.open_cluster().unwrap().registry().clone();
    let has_only_added_nodes = |lane: &LaneId| {
        let active = original.registry().get_replicas(*lane);
        registry.get_replicas(*lane).iter().all(|node| !active.contains(node))
    };
    let lane = registry.parameters().lanes().find(has_only_added_nodes).unwrap();
    let client = Client::new(registry).with_timeout(Duration::from_secs(10));
    let status = client.get_lane_status(lane).await;
    expect_failure!(assert!(status.is_ok(), "{status:?}"));
}

#[test]
fn old_disks_that_return_after_an_overridden_restore_supply_no_lane() {
    let cluster =
        start_cluster(Layout { storage_count: 5, replication_factor: Some(3), ..SMALL_LAYOUT });
    let (user, registry) = (User::new(&cluster), cluster.registry());
    let path = user.directory;
    let [source, target] = [LaneId(0), LaneId(1)].map(|lane| {
        let mut processes = std::iter::repeat_with(|| user.spawn_process("example:stress --wait"));
        processes
            .find(|id| registry.get_lane(id.parse::<ProcessId>().unwrap().shard()) == lane)
            .unwrap()
    });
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
                    report.lane == *lane && report.get_gauge("replication_is_gated") == 1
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

    run_json(path, "cluster up --dir . --timeout 90");
    let count_slots = |process| user.run_lines(&format!("log {process}")).len();
    assert_eq!(count_slots(source), 1);
    expect_failure!(assert_eq!(count_slots(target), 1, "it keeps a delivery of a lost slot"));
}
