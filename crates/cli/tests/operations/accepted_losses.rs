//! A network goes on after an operator has accepted the loss of every copy of a segment.

use std::fs;

use veract_cluster::Layout;
use veract_protocol::ProcessId;

use crate::support::*;
use crate::user::{MINIMAL_LAYOUT, User, wait_for_checkpoint};

#[test]
fn units_become_ready_after_an_accepted_loss_of_segments() {
    continue_after_segment_loss(MINIMAL_LAYOUT, |user| {
        user.spawn_process("example:counter --wait")
    });
}

#[test]
fn storage_node_becomes_ready_after_an_accepted_loss_of_a_checkpoint_record() {
    let layout = Layout { checkpoint_slots: Some(2), ..MINIMAL_LAYOUT };
    continue_after_segment_loss(layout, wait_for_checkpoint);
}

fn continue_after_segment_loss(layout: Layout, create_process: fn(&User) -> String) {
    let cluster = start_cluster(layout);
    let user = User::new(&cluster);
    let (path, process) = (user.directory, create_process(&user));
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

    run_json(path, "cluster up --dir . --timeout 90");
    let mut processes = std::iter::repeat_with(|| user.spawn_process("example:counter --wait"));
    let is_in_lane =
        |id: &String| cluster.registry().get_lane(id.parse::<ProcessId>().unwrap().shard()) == lane;
    let neighbor = processes.find(is_in_lane).unwrap();

    run_json(path, "backup --config nodes/storage-0/node.toml --out saved");
    run_json(path, "cluster down --dir .");
    fs::remove_dir_all(path.join("data/storage-0")).unwrap();
    run_json(path, "restore saved --config nodes/storage-0/node.toml");
    run_json(path, consent);
    run_json(path, "cluster up --dir . --timeout 90");
    let marker = path.join("data/storage-0").join(veract_node::REFILL_MARKER_NAME);
    wait_until("the node has checked all its objects", || marker.exists());
    assert_eq!(user.run_lines(&format!("send {neighbor} --wait --timeout 90"))[0]["slot"], 2);
    run_json(path, "cluster down --dir .");
}
