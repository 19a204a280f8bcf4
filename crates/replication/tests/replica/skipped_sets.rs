//! Replica sets that a log skips, because they need nodes that have been drained since.

use veract_protocol::SECOND;
use veract_replication::GateStatus;

use crate::{
    cluster::Cluster,
    membership::{add_node, drain_node, remove_node, wait_for_latest_set},
};

/// Registers `count` nodes without starting them.
fn add_absent_nodes(cluster: &mut Cluster, count: usize) -> Vec<usize> {
    (0..count).map(|_| add_node(cluster)).collect()
}

fn add_running_node(cluster: &mut Cluster) -> usize {
    let index = add_node(cluster);
    cluster.start_node(index);
    index
}

/// Drains `indexes`, and lets the leader act on each change.
fn drain_in_turn(cluster: &mut Cluster, indexes: &[usize]) {
    for index in indexes {
        drain_node(cluster, *index);
        cluster.run_for(SECOND);
    }
}

fn assert_restart_commits(cluster: &mut Cluster, indexes: &[usize]) {
    cluster.run_for(SECOND);
    indexes.iter().for_each(|index| cluster.cut_power(*index));
    indexes.iter().for_each(|index| cluster.start_node(*index));
    cluster.commit_blocks(1);
}

#[test]
fn tier_restarts_and_grows_after_the_removal_of_nodes_that_never_started() {
    for (node_count, absent_count) in [(1, 1), (3, 1), (3, 2), (3, 3), (5, 6)] {
        let mut cluster = Cluster::start(node_count);
        let absent_nodes = add_absent_nodes(&mut cluster, absent_count);
        drain_in_turn(&mut cluster, &absent_nodes);
        assert_restart_commits(&mut cluster, &Vec::from_iter(0..node_count));
        add_running_node(&mut cluster);
        wait_for_latest_set(&mut cluster, 2 * SECOND);
    }
}

#[test]
fn changes_behind_nodes_that_never_started_finish_after_their_removal() {
    for node_count in [1, 3] {
        let mut cluster = Cluster::start(node_count);
        let absent_nodes = add_absent_nodes(&mut cluster, node_count);
        let added_index = add_running_node(&mut cluster);
        drain_in_turn(&mut cluster, &[vec![0], absent_nodes].concat());
        wait_for_latest_set(&mut cluster, 2 * SECOND);
        cluster.kill_node(0);
        assert_restart_commits(&mut cluster, &Vec::from_iter((1..node_count).chain([added_index])));
    }
}

#[test]
fn removal_that_needed_a_dead_node_finishes_after_its_replacement() {
    let mut cluster = Cluster::start(3);
    cluster.kill_node(1);
    cluster.run_for(SECOND);
    drain_in_turn(&mut cluster, &[2]);
    add_running_node(&mut cluster);
    drain_in_turn(&mut cluster, &[1]);
    wait_for_latest_set(&mut cluster, 2 * SECOND);
}

#[test]
fn tier_restarts_with_the_last_added_node_after_the_removal_of_the_others() {
    let mut cluster = Cluster::start(3);
    add_absent_nodes(&mut cluster, 3);
    for index in [3, 4] {
        remove_node(&mut cluster, index);
    }
    assert_restart_commits(&mut cluster, &[0, 1, 2, 5]);
    wait_for_latest_set(&mut cluster, 2 * SECOND);
}

#[test]
fn learner_of_a_skipped_set_learns_that_it_is_no_member() {
    let mut cluster = Cluster::start(3);
    cluster.run_for(SECOND);
    let index = add_running_node(&mut cluster);
    cluster.wait_until(SECOND, |cluster| cluster.get_replica(index).is_ready());
    assert_eq!(cluster.get_replica(0).get_status().membership, 0);
    drain_node(&mut cluster, index);
    cluster.run_for(3 * SECOND);
    assert_eq!(cluster.get_replica(index).get_status().gate, GateStatus::NotMember);
}

/// Returns a cluster whose next set has only node 4, and so none of the voters 0 to 2.
fn start_disjoint_change() -> Cluster {
    let mut cluster = Cluster::start(3);
    cluster.run_for(SECOND);
    add_absent_nodes(&mut cluster, 1);
    (0..3).for_each(|index| drain_node(&mut cluster, index));
    add_running_node(&mut cluster);
    drain_node(&mut cluster, 3);
    cluster.wait_until(SECOND, |cluster| cluster.get_replica(4).is_ready());
    cluster
}

#[test]
fn skip_needs_a_quorum_of_the_previous_set_also_after_a_restart() {
    let mut cluster = start_disjoint_change();
    cluster.connect_only(&[&[0, 4], &[1, 2]]);
    cluster.run_for(2 * SECOND);
    cluster.commit_blocks(3);
    for _ in 0..2 {
        let replica = cluster.get_replica(4);
        let status = replica.get_status();
        assert_eq!((status.membership, status.certified_height), (6, 1));
        assert_eq!(replica.get_reportable_membership(), None);
        cluster.kill_node(4);
        cluster.start_node(4);
        cluster.run_for(2 * SECOND);
    }
    cluster.blocked_links.clear();
    wait_for_latest_set(&mut cluster, 3 * SECOND);
    cluster.wait_until_converged(3 * SECOND);
    assert_eq!(cluster.get_replica(4).get_reportable_membership(), Some(6));
}

#[test]
fn new_set_elects_if_only_former_members_hold_its_certificate() {
    let mut cluster = start_disjoint_change();
    cluster.wait_until(SECOND, |cluster| cluster.get_replica(4).get_status().membership == 6);
    cluster.blocked_links.insert((0, 4));
    cluster.run_for(SECOND / 10);
    assert!(!cluster.get_replica(0).is_member());
    cluster.cut_power(4);
    cluster.blocked_links.clear();
    assert_restart_commits(&mut cluster, &[0, 1, 2, 4]);
}
