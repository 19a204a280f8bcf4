//! A tier whose nodes have deleted their full copies of old blocks.

use std::fs;

use veract_cluster::{Cluster, LocalNode};
use veract_protocol::NodeRole;

use crate::support::*;

fn has_deleted_first_segment(node: &LocalNode) -> bool {
    node.data_directory.join("lane-0/deleted-segments").exists()
}

/// Returns ten storage nodes that have deleted the first slots of the returned process.
fn start_tier_after_deletion(directory: &ClusterDirectory) -> (Cluster, Vec<LocalNode>, String) {
    let path = directory.path();
    run_json(path, "cluster up --dir . --schedulers 1 --compute 3 --storage 10 --archive-delay 1");
    run_json(path, "key generate --out client.key");
    let spawned = run_json(path, "spawn example:counter --key client.key --wait");
    let process = spawned["process"].as_str().unwrap();
    fs::write(path.join("payload"), vec![0; 1_000_000]).unwrap();
    let cluster = directory.open_cluster().unwrap();
    let mut nodes = cluster.nodes();
    nodes.retain(|node| node.role == NodeRole::Storage);
    wait_until("every node has deleted a segment", || {
        run_json(path, &format!("send {process} --key client.key --data-file payload"));
        nodes.iter().all(has_deleted_first_segment)
    });

    (cluster, nodes, process.to_owned())
}

#[test]
fn disks_of_drained_nodes_can_be_erased() {
    let directory = ClusterDirectory::new();
    let (path, (cluster, nodes, process)) =
        (directory.path(), start_tier_after_deletion(&directory));
    // Each file needs four fragments, and three nodes stay.
    for node in &nodes[3..9] {
        run_json(path, &format!("network drain-node {} --no-wait", node.name));
    }
    run_json(path, &format!("network drain-node {}", nodes[9].name));
    for node in &nodes[3..] {
        cluster.kill_node(&node.name).unwrap();
        fs::remove_dir_all(&node.data_directory).unwrap();
    }
    // A restart empties the read caches.
    cluster.stop_nodes(&nodes[..3]).unwrap();
    nodes[..3].iter().for_each(|node| cluster.start_node(&node.name).unwrap());
    run_json(path, &format!("verify {process} --level full"));
    assert_eq!(wait_for_healthy_status(path)["archive"]["spare_fragment_count"], 2);
}

#[test]
fn accepted_loss_of_a_majority_gives_up_the_deleted_blocks() {
    let directory = ClusterDirectory::new();
    let (path, (cluster, nodes, process)) =
        (directory.path(), start_tier_after_deletion(&directory));
    let sent = run_json(path, &format!("send {process} --key client.key"));
    cluster.stop_nodes(&nodes).unwrap();
    nodes[3..].iter().for_each(|node| fs::remove_dir_all(&node.data_directory).unwrap());
    cluster.start_all_nodes().unwrap();
    nodes.iter().for_each(|node| wait_for_report(&cluster, &node.name));
    for node in &nodes[..6] {
        run_json(
            path,
            &format!("network accept-data-loss --config nodes/{}/node.toml --yes", node.name),
        );
    }
    let next = run_json(path, &format!("send {process} --key client.key --timeout 55"));
    assert_eq!(next["slot"], sent["slot"].as_u64().unwrap() + 1);
    run_json(path, "spawn example:counter --key client.key --wait");
    // The files that are given up need no disk.
    run_json(path, &format!("network remove-node {} --timeout 90", nodes[9].name));
}

#[test]
fn loss_of_fragments_beside_intact_logs_can_be_accepted() {
    let directory = ClusterDirectory::new();
    let (path, (cluster, nodes, _)) = (directory.path(), start_tier_after_deletion(&directory));
    let get_command = |node: &LocalNode| {
        format!("network accept-data-loss --config nodes/{}/node.toml", node.name)
    };
    let get_report = |node: &LocalNode| {
        veract_cluster::fetch_report(&node.http_url, cluster.registry().network_id()).ok()
    };
    cluster.stop_nodes(&nodes).unwrap();
    for node in &nodes[3..] {
        fs::remove_file(node.data_directory.join("archive/lane-0/00000000-0.pack")).unwrap();
    }
    cluster.start_all_nodes().unwrap();
    // The nodes that have their fragments come last, when the others have given up.
    for group in [&nodes[3..], &nodes[..3]] {
        for node in group {
            wait_until("the node knows of the loss", || {
                get_report(node).is_some_and(|report| {
                    report.get_lane_unready_reason().is_none()
                        && report.archive.is_some_and(|archive| archive.has_lost_file())
                })
            });
            assert_failure(path, &get_command(node), 2, "--yes");
            run_json(path, &format!("{} --yes", get_command(node)));
        }
        wait_until("the nodes give up", || !group.iter().any(has_deleted_first_segment));
    }
    // A rolling restart waits for this.
    wait_until("no node waits for a fragment", || {
        nodes.iter().all(|node| {
            get_report(node).is_some_and(|report| {
                report.ready
                    && report
                        .archive
                        .is_some_and(|archive| archive.is_ready && !archive.has_lost_file())
            })
        })
    });
    run_json(path, "spawn example:counter --key client.key --wait");
}
