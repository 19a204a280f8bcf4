//! Storage nodes that are added, replaced, restored or drained.

use std::fs;

use veract_client::Client;
use veract_cluster::Layout;
use veract_protocol::ProcessId;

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
