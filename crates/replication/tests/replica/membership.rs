//! Changes of the replica set.

use std::sync::Arc;

use veract_protocol::{
    AdministratorCommand, MembershipChange, NodeRole, RegistryChange, SECOND,
    testing::{build_descriptor, derive_key},
};
use veract_replication::{DiskOrigin, GateStatus};

use crate::{cluster::Cluster, node::Node};

fn change_registry(cluster: &mut Cluster, change: MembershipChange) {
    let registry = &cluster.registry;
    let command = AdministratorCommand::sign(
        registry.network_id(),
        &derive_key("administrator"),
        registry.command_count(),
        change,
    );
    let record = registry.build_record(RegistryChange::Membership(command));
    cluster.registry = Arc::new(registry.apply_record(&record).unwrap());
    cluster.flush_all();
}

/// Registers a node without starting it, and returns its index.
pub fn add_node(cluster: &mut Cluster) -> usize {
    let index = cluster.nodes.len();
    change_registry(cluster, MembershipChange::Add(build_descriptor(NodeRole::Storage, index)));
    cluster.nodes.push(Node::new(cluster.registry.nodes().last().unwrap().id, cluster.now));
    index
}

pub fn drain_node(cluster: &mut Cluster, index: usize) {
    change_registry(cluster, MembershipChange::Drain(cluster.nodes[index].id));
}

pub fn remove_node(cluster: &mut Cluster, index: usize) {
    change_registry(cluster, MembershipChange::Remove(cluster.nodes[index].id));
}

#[track_caller]
pub fn wait_for_latest_set(cluster: &mut Cluster, timeout: u64) {
    let expected = cluster.registry.get_replica_sets(cluster.lane).len() as u32 - 1;
    cluster.wait_until(timeout, |cluster| {
        let certificate =
            cluster.find_leader().and_then(|leader| cluster.get_replica(leader).get_certificate());
        certificate.is_some_and(|certificate| certificate.vote.membership == expected)
    });
}

#[test]
fn new_node_votes_only_after_it_has_caught_up() {
    let mut cluster = Cluster::start(3);
    let index = add_node(&mut cluster);
    cluster.commit_blocks(200);
    cluster.run_for(SECOND);
    assert_eq!(cluster.get_replica(0).get_status().membership, 0);
    cluster.start_node(index);
    cluster.wait_until(SECOND, |cluster| cluster.get_replica(0).get_status().membership == 1);
    assert!(cluster.get_replica(index).is_ready());
    assert_eq!(cluster.get_process(index).log.get_last_height(), 201);
}

#[test]
fn whole_replica_set_is_replaced_under_load() {
    for node_count in [1, 3, 5] {
        let mut cluster = Cluster::start(node_count);
        cluster.latency = 2_000;
        cluster.submit_blocks(u64::MAX);
        for old_index in 0..node_count {
            let new_index = add_node(&mut cluster);
            cluster.start_node(new_index);
            drain_node(&mut cluster, old_index);
        }
        wait_for_latest_set(&mut cluster, 3 * SECOND);
        cluster.backlog = 0;
        cluster.wait_until_converged(SECOND);
        for old_index in 0..node_count {
            assert_eq!(cluster.get_replica(old_index).get_status().gate, GateStatus::NotMember);
            cluster.kill_node(old_index);
        }
        if node_count > 1 {
            cluster.restart_with_empty_disk(node_count);
        }
        cluster.commit_blocks(5);
        cluster.wait_until_converged(2 * SECOND);
    }
}

#[test]
fn poll_of_the_previous_set_cannot_miss_a_certified_change() {
    let mut cluster = Cluster::start(4);
    cluster.run_for(SECOND);
    // Nodes 0 and 1 are a majority of the next set, and nodes 2 and 3 complete a poll of this one.
    cluster.connect_only(&[&[0, 1]]);
    drain_node(&mut cluster, 3);
    cluster.run_for(SECOND);
    assert_eq!(
        (cluster.get_replica(1).get_status().membership, cluster.get_certified_height()),
        (1, 1)
    );
    cluster.connect_only(&[&[1, 2, 3]]);
    cluster.restart_with_empty_disk(1);
    wait_for_latest_set(&mut cluster, 2 * SECOND);
    cluster.blocked_links.clear();
    cluster.wait_until_converged(SECOND);
}

#[test]
fn node_that_never_started_can_be_removed_again() {
    let mut cluster = Cluster::start(3);
    let index = add_node(&mut cluster);
    drain_node(&mut cluster, index);
    wait_for_latest_set(&mut cluster, SECOND);
}

#[test]
fn removal_waits_until_the_remaining_nodes_have_a_quorum() {
    let mut cluster = Cluster::start(3);
    cluster.kill_node(1);
    cluster.run_for(SECOND);
    drain_node(&mut cluster, 2);
    cluster.run_for(SECOND);
    cluster.commit_blocks(1);
    assert_eq!(cluster.get_replica(0).get_status().membership, 0);
    cluster.start_node(1);
    wait_for_latest_set(&mut cluster, SECOND);
}

/// Nodes 1 to 3 are a majority of the next set, and need the election vote of node 4 for the previous one.
#[test]
fn candidate_asks_a_leaving_node_that_missed_the_change() {
    let mut cluster = Cluster::start(6);
    cluster.kill_node(5);
    cluster.run_for(SECOND);
    cluster.blocked_links.extend([(0, 4), (1, 0), (2, 0), (3, 0)]);
    drain_node(&mut cluster, 4);
    cluster.wait_until(SECOND, |cluster| {
        (1..4).all(|index| cluster.get_replica(index).get_status().membership == 1)
    });
    assert_eq!(cluster.get_replica(4).get_status().membership, 0);
    assert_eq!(cluster.get_certified_height(), 1);
    cluster.kill_node(0);
    wait_for_latest_set(&mut cluster, 2 * SECOND);
    cluster.commit_blocks(1);
}

/// Adds and starts nodes until there are `node_count`, and commits blocks in the last set.
pub fn grow_cluster(cluster: &mut Cluster, node_count: usize) {
    while cluster.nodes.len() < node_count {
        let index = add_node(cluster);
        cluster.start_node(index);
        wait_for_latest_set(cluster, 2 * SECOND);
    }
    cluster.commit_blocks(5);
}

/// Restarts `early_indexes` before the other nodes, and empties the disks of `lost_indexes`.
fn assert_first_set_waits(mut cluster: Cluster, early_indexes: &[usize], lost_indexes: &[usize]) {
    let indexes = 0..cluster.nodes.len();
    indexes.clone().for_each(|index| cluster.kill_node(index));
    for &index in early_indexes {
        match lost_indexes.contains(&index) {
            true => cluster.restart_with_empty_disk(index),
            false => cluster.start_node(index),
        }
    }
    cluster.run_for(10 * SECOND);
    for &index in early_indexes {
        let gate = cluster.get_replica(index).get_status().gate;
        assert!(matches!(gate, GateStatus::Polling { .. }), "node {index}: {gate}");
    }
    // The added nodes offer their registry to those that refuse their keys.
    cluster.nodes.iter_mut().for_each(|node| node.stale_registry = None);
    indexes
        .filter(|index| !early_indexes.contains(index))
        .for_each(|index| cluster.start_node(index));
    cluster.commit_blocks(1);
    cluster.wait_until_converged(2 * SECOND);
}

#[test]
fn only_original_node_with_an_empty_disk_waits_for_the_added_nodes() {
    let mut cluster = Cluster::start(1);
    grow_cluster(&mut cluster, 5);
    assert_first_set_waits(cluster, &[0], &[0]);
}

#[test]
fn original_nodes_with_empty_or_stale_disks_wait_for_the_added_nodes() {
    let mut cluster = Cluster::start(3);
    cluster.kill_node(2);
    grow_cluster(&mut cluster, 5);
    assert_first_set_waits(cluster, &[0, 1, 2], &[0, 1]);
}

#[test]
fn original_nodes_wait_for_added_nodes_that_only_one_registry_lists() {
    for informed_index in 0..3 {
        let mut cluster = Cluster::start(3);
        let genesis = cluster.registry.clone();
        cluster.kill_node(2);
        grow_cluster(&mut cluster, 5);
        for index in (0..3).filter(|index| *index != informed_index) {
            cluster.nodes[index].stale_registry = Some(genesis.clone());
        }
        assert_first_set_waits(cluster, &[0, 1, 2], &[0, 1]);
    }
}

#[test]
fn tier_restarts_if_only_one_registry_lists_a_node_that_never_started() {
    let mut cluster = Cluster::start(3);
    (1..3).for_each(|index| cluster.nodes[index].stale_registry = Some(cluster.registry.clone()));
    add_node(&mut cluster);
    (0..3).for_each(|index| cluster.kill_node(index));
    (0..3).for_each(|index| cluster.start_node(index));
    cluster.commit_blocks(1);
}

#[test]
fn stored_data_loss_override_does_not_start_a_replica_set_that_was_replaced() {
    let mut cluster = Cluster::start(1);
    let backup = cluster.nodes[0].disk.take_snapshot();
    grow_cluster(&mut cluster, 4);
    drain_node(&mut cluster, 0);
    wait_for_latest_set(&mut cluster, 2 * SECOND);
    cluster.cut_power(0);
    cluster.nodes[0].disk.restore_snapshot(&backup);
    cluster.nodes[0].disk_origin = DiskOrigin::RestoredWithDataLossOverride { known_epoch: 0 };
    assert_first_set_waits(cluster, &[0], &[]);
}

#[test]
fn tier_restarts_without_added_nodes_whose_sets_cannot_have_started() {
    for (node_count, added_count) in [(3, 1), (5, 1), (5, 2)] {
        let mut cluster = Cluster::start(node_count);
        (0..added_count).for_each(|_| _ = add_node(&mut cluster));
        (0..node_count).for_each(|index| cluster.kill_node(index));
        (0..node_count).for_each(|index| cluster.start_node(index));
        cluster.commit_blocks(1);
    }
}

#[test]
fn node_of_a_running_tier_restarts_without_the_added_nodes() {
    let mut cluster = Cluster::start(3);
    (0..4).for_each(|_| _ = add_node(&mut cluster));
    cluster.kill_node(1);
    cluster.start_node(1);
    cluster.wait_until_converged(2 * SECOND);
}

/// Two of five disks are rolled back, which the gate tolerates.
#[test]
fn poll_includes_the_set_of_a_log_that_lacks_the_previous_certificate() {
    let mut cluster = Cluster::start(3);
    cluster.commit_blocks(2);
    cluster.run_for(SECOND);
    let first_snapshot = cluster.nodes[2].disk.take_snapshot();
    let first_added = add_node(&mut cluster);
    cluster.connect_only(&[&[0, 1, first_added]]);
    cluster.start_node(first_added);
    wait_for_latest_set(&mut cluster, 5 * SECOND);
    cluster.commit_blocks(1);
    cluster.run_for(SECOND);
    let snapshots = [0, 1].map(|index| cluster.nodes[index].disk.take_snapshot());

    // Node 2 gets both changes at once, and is needed for the second.
    let second_added = add_node(&mut cluster);
    cluster.connect_only(&[&[0, 1, first_added, second_added]]);
    cluster.start_node(second_added);
    cluster.wait_until(5 * SECOND, |cluster| cluster.get_replica(0).get_status().membership == 2);
    cluster.cut_power(first_added);
    cluster.blocked_links.clear();
    wait_for_latest_set(&mut cluster, 5 * SECOND);
    let log = cluster.get_process(2).log.clone();
    let blocks =
        Vec::from_iter((1..=log.get_last_height()).map(|height| log.read_block(height).unwrap()));
    cluster.kill_node(2);
    cluster.commit_blocks(5);

    // A leader that lacks the certificate of the first change leaves it with this log.
    cluster.nodes[2].disk.restore_snapshot(&first_snapshot);
    cluster.start_node(2);
    let process = cluster.get_process(2);
    let new_blocks = blocks.into_iter().skip(process.log.get_last_height() as usize);
    new_blocks.for_each(|block| process.log.append(block));
    process.store.sync().unwrap();
    cluster.kill_node(2);

    cluster.cut_power(second_added);
    for (index, snapshot) in snapshots.iter().enumerate() {
        cluster.kill_node(index);
        cluster.nodes[index].disk.restore_snapshot(snapshot);
    }
    (0..=first_added).for_each(|index| cluster.start_node(index));
    let log = &cluster.get_process(2).log;
    assert_eq!(log.get_certificate().unwrap().vote.membership, 0);
    assert_eq!(log.read_block(log.get_last_height()).unwrap().metadata.membership, 2);
    cluster.run_for(20 * SECOND);
    assert_eq!(cluster.find_leader(), None);
    cluster.start_node(second_added);
    cluster.commit_blocks(1);
}
