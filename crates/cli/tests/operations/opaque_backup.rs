//! The backup of a storage node that has stored a lane without decoding it.

use std::{fs, sync::Arc};

use veract_log_store::{DirectoryDisk, ObjectRepository, OfflineObjects};

use crate::accepted_losses::{get_lane, spawn_in_lane};
use crate::support::*;
use crate::user::{User, wait_for_checkpoint};

#[test]
fn backup_of_an_opaque_lane_has_its_checkpoints_and_restores_every_node() {
    check_backup_of_opaque_lane(false);
}

/// A standby's lane is opaque too, but has an index.
#[test]
fn backup_of_a_standby_has_its_checkpoints_and_restores_every_node() {
    check_backup_of_opaque_lane(true);
}

fn check_backup_of_opaque_lane(is_standby: bool) {
    let directory = ClusterDirectory::new();
    let path = directory.path();
    let (storage_count, standby_count) = if is_standby { (4, 1) } else { (6, 2) };
    let layout = "--schedulers 1 --compute 3 --validator-count 3 --checkpoint-slots 2";
    run_json(path, &format!("cluster up --dir . --storage {storage_count} {layout}"));
    let cluster = directory.open_cluster().unwrap();
    let user = User::new(&cluster);
    let process = wait_for_checkpoint(&user);
    let state = user.run_lines(&format!("state {process} --slot 2")).remove(0);
    let lane = get_lane(&cluster, &process);
    let mut nodes = cluster.nodes().into_iter().filter(|node| node.name.starts_with("storage"));
    let client = veract_client::Client::new(cluster.registry().clone());
    let registry =
        tokio::runtime::Runtime::new().unwrap().block_on(client.refresh_registry()).unwrap();
    let standbys = registry.get_standbys(lane).iter();
    let standby_names = Vec::from_iter(standbys.map(|id| &registry.get_node(*id).unwrap().name));
    assert_eq!(standby_names.len(), standby_count);
    let has_opaque_lane = |node: &veract_cluster::LocalNode| {
        let expected = format!("\"storing a lane without decoding it\",\"lane\":\"{lane}\"");
        fs::read_to_string(path.join(format!("nodes/{}/node.log", node.name)))
            .unwrap()
            .contains(&expected)
            && standby_names.contains(&&node.name) == is_standby
    };
    wait_until("a lane is opaque", || nodes.clone().any(|node| has_opaque_lane(&node)));
    let node = nodes.clone().find(has_opaque_lane).unwrap();
    let neighbor = spawn_in_lane(&cluster, &user, lane);
    fs::write(path.join("payload"), vec![0; 1 << 20]).unwrap();
    wait_until("the node has sealed a segment", || {
        user.run_lines(&format!("send {neighbor} --data-file payload --timeout 90"));
        node.data_directory.join(format!("manifests/{lane}.manifest")).exists()
    });
    let has_index = || node.data_directory.join(format!("lane-{lane}/index")).exists();
    match is_standby {
        true => wait_until("the standby has an index", has_index),
        false => assert!(!has_index()),
    }

    let backup =
        run_json(path, &format!("backup --config nodes/{}/node.toml --out saved", node.name));
    assert_eq!(backup["has_all_checkpoints"], true);
    let disk = Arc::new(DirectoryDisk::open(&path.join("saved"), &[]).unwrap());
    let objects = OfflineObjects::open(disk, cluster.registry().network_id()).unwrap();
    let state_root = state["state_root"].as_str().unwrap().parse().unwrap();
    assert!(objects.get_objects(&[state_root]).unwrap()[0].is_some());
    let slot_count = run_json(path, "audit")["slot_count"].clone();

    run_json(path, "cluster down --dir .");
    fs::remove_dir_all(path.join("data")).unwrap();
    for node in &mut nodes {
        let config = format!("--config nodes/{}/node.toml", node.name);
        run_json(path, &format!("restore saved {config}"));
        run_json(path, &format!("network accept-data-loss {config} --yes"));
    }
    run_json(path, "cluster up --dir .");
    assert_eq!(run_json(path, "audit")["slot_count"], slot_count);
    user.run_lines(&format!("send {process} --wait"));
}
