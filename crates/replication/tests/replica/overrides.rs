//! Override for data loss on nodes that cannot reach the others.

use veract_protocol::{
    LaneId, MILLISECOND, Parameters, Registry, SECOND, get_term_epoch,
    testing::{START_TIME, build_genesis},
};
use veract_replication::DiskOrigin;

use crate::{
    cluster::Cluster,
    membership::{add_node, grow_cluster},
};

fn start_tier(lane: LaneId, original_count: usize, node_count: usize) -> Cluster {
    let mut cluster = Cluster::new(original_count, lane, 1);
    (0..original_count).for_each(|index| cluster.start_node(index));
    cluster.commit_blocks(1);
    grow_cluster(&mut cluster, node_count);
    cluster.wait_until_converged(SECOND);
    cluster
}

fn accept_data_loss(cluster: &mut Cluster, indexes: &[usize]) {
    cluster.run_for(10 * MILLISECOND);
    for &index in indexes {
        cluster.nodes[index].process.as_mut().unwrap().replica.accept_data_loss();
    }
}

#[test]
fn data_loss_override_of_a_minority_neither_replaces_nor_ends_the_history_of_the_majority() {
    let indexes = [0, 1, 2, 3, 4];
    for lane in [LaneId::CONTROL, LaneId(0)] {
        for (original_count, lost_count) in [(1, 1), (1, 2), (3, 2), (5, 1), (5, 2)] {
            let mut cluster = start_tier(lane, original_count, 5);
            let (lost, intact) = indexes.split_at(lost_count);
            cluster.connect_only(&[lost, intact]);
            lost.iter().for_each(|index| cluster.restart_with_empty_disk(*index));
            accept_data_loss(&mut cluster, lost);
            cluster.run_for(13 * SECOND);
            cluster.commit_blocks(2);

            cluster.blocked_links.clear();
            cluster.wait_until_converged(7 * SECOND);
            let epochs = indexes.map(|index| get_term_epoch(cluster.get_replica(index).get_term()));
            assert_eq!(epochs, [0; 5], "{lost_count} of {original_count} original nodes");
        }
    }
}

#[test]
fn answer_of_a_stale_node_does_not_complete_the_data_loss_override_of_a_minority() {
    let mut cluster = start_tier(LaneId::CONTROL, 3, 3);
    cluster.kill_node(2);
    grow_cluster(&mut cluster, 5);
    cluster.connect_only(&[&[0, 1, 2], &[3, 4]]);
    (0..2).for_each(|index| cluster.restart_with_empty_disk(index));
    cluster.start_node(2);
    accept_data_loss(&mut cluster, &[0, 1]);
    cluster.run_for(13 * SECOND);
    assert_eq!(cluster.get_count("replication_gate_overrides"), 0);
}

#[test]
fn data_loss_override_of_a_majority_of_the_latest_set_starts_a_grown_tier_with_empty_disks() {
    for (original_count, survivors) in [(1, [0, 3, 4]), (3, [0, 1, 2]), (3, [0, 1, 4])] {
        let mut cluster = start_tier(LaneId::CONTROL, original_count, 5);
        (0..5).for_each(|index| cluster.kill_node(index));
        cluster.run_for(SECOND);
        cluster.certified_roots.clear();
        survivors.iter().for_each(|index| cluster.restart_with_empty_disk(*index));
        accept_data_loss(&mut cluster, &survivors);
        cluster.commit_blocks(2);
    }
}

#[test]
fn data_loss_override_starts_a_tier_whose_absent_nodes_are_no_majority() {
    for (node_count, survivors) in [(1, &[0][..]), (3, &[0, 1])] {
        let mut cluster = start_tier(LaneId::CONTROL, node_count, node_count);
        add_node(&mut cluster);
        (0..node_count).for_each(|index| cluster.kill_node(index));
        survivors.iter().for_each(|index| cluster.start_node(*index));
        accept_data_loss(&mut cluster, survivors);
        cluster.commit_blocks(2);
    }
}

#[test]
fn wrong_clock_of_the_first_node_with_data_loss_override_does_not_set_the_epoch() {
    // With one original node, the empty log names that node as the only voter.
    for original_count in [3, 1] {
        let mut cluster = start_tier(LaneId::CONTROL, original_count, 3);
        (0..3).for_each(|index| cluster.kill_node(index));
        cluster.run_for(SECOND);
        cluster.nodes[0].wall_clock_offset = (1_000_000 * SECOND) as i64;
        cluster.restart_with_empty_disk(0);
        accept_data_loss(&mut cluster, &[0]);
        cluster.run_for(3 * SECOND);
        cluster.start_node(1);
        let get_epoch = |cluster: &Cluster| get_term_epoch(cluster.get_replica(0).get_term());
        cluster.wait_until(7 * SECOND, |cluster| get_epoch(cluster) > 0);
        assert!(get_epoch(&cluster) <= (START_TIME + cluster.now) / SECOND);
    }
}

#[test]
fn data_loss_override_of_one_node_starts_no_recovery_beside_a_serving_majority() {
    let mut cluster = Cluster::start(5);
    cluster.kill_node(4);
    cluster.connect_only(&[&[0, 1, 2, 3], &[2, 3, 4]]);
    cluster.start_node(4);
    cluster.run_for(SECOND);
    cluster.nodes[4].process.as_mut().unwrap().replica.accept_data_loss();
    cluster.run_for(20 * SECOND);
    assert_eq!(cluster.registry.recovery_epoch(), 0);
    cluster.blocked_links.clear();
    cluster.wait_until_converged(10 * SECOND);
    assert_eq!(cluster.registry.recovery_epoch(), 0);
}

/// The other member votes only for the longer log, whose own node cannot start the epoch that it needs.
#[test]
fn member_that_has_left_the_control_lane_gets_its_epoch_from_a_peer() {
    let mut cluster = start_tier(LaneId(0), 3, 3);
    cluster.kill_node(1);
    cluster.commit_blocks(3);
    [0, 2].into_iter().for_each(|index| cluster.kill_node(index));
    [0, 1].into_iter().for_each(|index| cluster.start_node(index));
    cluster.nodes[0].process.as_mut().unwrap().replica.set_delegating(true);
    accept_data_loss(&mut cluster, &[1]);
    cluster.run_for(5 * SECOND);
    assert_eq!(cluster.find_leader(), None);
    let first_epoch = cluster.registry.recovery_epoch();
    accept_data_loss(&mut cluster, &[0]);
    cluster.wait_until(5 * SECOND, |cluster| cluster.get_replica(0).is_ready());
    cluster.commit_blocks(1);
    assert!(cluster.registry.recovery_epoch() > first_epoch);
}

#[test]
fn survivor_forgets_the_certified_height_of_the_abandoned_history() {
    for lane in [LaneId::CONTROL, LaneId(0)] {
        let mut cluster = start_tier(lane, 3, 3);
        let disk = cluster.nodes[2].disk.clone();
        disk.set_capacity(disk.get_used_bytes());
        cluster.commit_blocks(300);
        cluster.run_for(2 * SECOND);
        assert!(cluster.get_replica(2).get_status().lag > 100);
        [0, 1].into_iter().for_each(|index| cluster.kill_node(index));
        disk.set_capacity(u64::MAX);
        cluster.certified_roots.clear();
        for index in [0, 1] {
            cluster.nodes[index].disk_origin = DiskOrigin::Damaged;
            cluster.restart_with_empty_disk(index);
        }
        accept_data_loss(&mut cluster, &[0, 1]);
        cluster.run_for(10 * SECOND);
        let status = cluster.get_replica(2).get_status();
        assert!(status.lag == 0 && !status.is_behind, "{status:?}");
        cluster.kill_node(0);
        cluster.commit_blocks(1);
    }
}

#[test]
fn data_loss_override_of_a_separate_lane_waits_while_a_stopped_member_may_have_the_only_copy() {
    for has_empty_disk in [false, true] {
        let mut cluster = Cluster::new(3, LaneId(0), 1);
        let parameters =
            Parameters { lane_count: 2, replication_factor: Some(3), ..Parameters::default() };
        cluster.registry = Registry::new(build_genesis(parameters, 4, 5, 3)).unwrap().into();
        (0..3).for_each(|index| cluster.start_node(index));
        cluster.commit_blocks(1);
        cluster.wait_until_converged(SECOND);
        (0..3).for_each(|index| cluster.kill_node(index));
        cluster.start_node(0);
        accept_data_loss(&mut cluster, &[0]);
        match has_empty_disk {
            true => cluster.restart_with_empty_disk(1),
            false => cluster.start_node(1),
        }
        cluster.run_for(7 * SECOND);
        assert_eq!(cluster.get_count("replication_gate_overrides") > 0, !has_empty_disk);
    }
}
