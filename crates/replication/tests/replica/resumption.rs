//! Restarts of processes whose hosts keep running, and so keep their witnesses.

use std::sync::Arc;

use veract_protocol::{LaneId, SECOND};

use crate::cluster::Cluster;
use crate::membership::{add_node, remove_node};

fn start_cluster(node_count: usize) -> Cluster {
    let mut cluster = Cluster::new(node_count, LaneId(0), 1);
    for index in 0..node_count {
        cluster.nodes[index].witness_store = Some(Arc::default());
        cluster.start_node(index);
    }
    cluster.wait_until_converged(SECOND);
    cluster.commit_blocks(3);
    cluster
}

/// Restarts `indexes`, and returns whether all pass their gates.
fn is_ready_after_restart(cluster: &mut Cluster, indexes: &[usize]) -> bool {
    indexes.iter().for_each(|index| cluster.kill_node(*index));
    indexes.iter().for_each(|index| cluster.start_node(*index));
    cluster.run_for(12 * SECOND);
    indexes.iter().all(|index| cluster.get_replica(*index).is_ready())
}

#[test]
fn majority_continues_after_restarts_beside_two_lost_nodes() {
    let mut cluster = start_cluster(5);
    (3..5).for_each(|index| cluster.cut_power(index));
    for indexes in [&[0][..], &[1], &[0, 1, 2], &[0, 1, 2]] {
        assert!(is_ready_after_restart(&mut cluster, indexes));
        cluster.commit_blocks(1);
    }
}

#[test]
fn resumed_majority_opens_the_gate_of_a_rebooted_node() {
    let mut cluster = start_cluster(5);
    (3..5).for_each(|index| cluster.cut_power(index));
    assert!(is_ready_after_restart(&mut cluster, &[0, 1, 2, 3]));
}

#[test]
fn tier_restarts_before_it_has_left_the_set_of_a_removed_node() {
    let mut cluster = start_cluster(3);
    remove_node(&mut cluster, 1);
    cluster.kill_node(1);
    assert!(is_ready_after_restart(&mut cluster, &[0, 2]));
}

#[test]
fn tier_restarts_without_added_nodes_that_never_started() {
    for (node_count, added_count) in [(1, 1), (1, 2), (3, 2)] {
        let mut cluster = start_cluster(node_count);
        (0..added_count).for_each(|_| _ = add_node(&mut cluster));
        assert!(is_ready_after_restart(&mut cluster, &Vec::from_iter(0..node_count)));
    }
}

/// Certifies a block on nodes 0 and 1 of three, and stops both.
fn certify_without_last_node(cluster: &mut Cluster) {
    cluster.connect_only(&[&[0, 1], &[2]]);
    cluster.commit_blocks(1);
    (0..2).for_each(|index| cluster.kill_node(index));
    cluster.connect_only(&[&[0, 1, 2]]);
}

#[test]
fn disk_that_lacks_a_block_of_its_witness_does_not_resume() {
    let mut cluster = start_cluster(3);
    let snapshot = cluster.nodes[1].disk.take_snapshot();
    certify_without_last_node(&mut cluster);
    cluster.nodes[1].disk.restore_snapshot(&snapshot);
    // The first start must not make the old disk look intact to the second.
    for _ in 0..2 {
        assert!(!is_ready_after_restart(&mut cluster, &[1]));
    }
    assert_eq!(cluster.find_leader(), None);
}

#[test]
fn node_that_has_voted_on_another_host_does_not_resume_on_the_first() {
    let mut cluster = start_cluster(3);
    cluster.kill_node(1);
    let snapshot = cluster.nodes[1].disk.take_snapshot();
    let first_host = cluster.nodes[1].witness_store.replace(Arc::default());
    assert!(is_ready_after_restart(&mut cluster, &[1]));
    certify_without_last_node(&mut cluster);
    cluster.nodes[1].disk.restore_snapshot(&snapshot);
    cluster.nodes[1].witness_store = first_host;
    assert!(!is_ready_after_restart(&mut cluster, &[1]));
    assert_eq!(cluster.find_leader(), None);
}

#[test]
fn disk_that_lacks_a_recorded_incarnation_does_not_resume() {
    let mut cluster = start_cluster(5);
    cluster.wait_until_converged(SECOND);
    let snapshot = cluster.nodes[1].disk.take_snapshot();
    assert!(is_ready_after_restart(&mut cluster, &[4]));
    [1, 3, 4].into_iter().for_each(|index| cluster.kill_node(index));
    cluster.nodes[1].disk.restore_snapshot(&snapshot);
    assert!(!is_ready_after_restart(&mut cluster, &[1]));
}
