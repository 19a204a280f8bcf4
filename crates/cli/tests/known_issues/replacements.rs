//! Storage nodes that are added, replaced, restored or drained.

use std::fs;

use veract_client::Client;
use veract_cluster::Layout;
use veract_protocol::ProcessId;

use crate::support::*;
use crate::user::{MINIMAL_LAYOUT, User};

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
