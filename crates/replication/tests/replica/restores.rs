//! Members whose disks a backup has filled.

use veract_log_store::DiskSnapshot;
use veract_protocol::testing::{START_TIME, build_genesis};
use veract_protocol::{LaneId, MILLISECOND, Parameters, Registry, SECOND, get_term_epoch};
use veract_replication::{DiskOrigin, GateStatus};

use crate::{
    cluster::Cluster,
    membership::{add_node, drain_node, wait_for_latest_set},
};

/// Stops the nodes with `indexes` and returns their disks to the state before `run_later_steps`.
fn restore_disks(
    cluster: &mut Cluster,
    indexes: &[usize],
    origin: DiskOrigin,
    run_later_steps: impl FnOnce(&mut Cluster),
) {
    cluster.run_for(10 * MILLISECOND);
    let snapshots = Vec::from_iter(cluster.nodes.iter().map(|node| node.disk.take_snapshot()));
    run_later_steps(cluster);
    for &index in indexes {
        cluster.kill_node(index);
        cluster.nodes[index].disk.restore_snapshot(&snapshots[index]);
        cluster.nodes[index].disk_origin = origin;
    }
}

#[test]
fn two_restored_members_of_four_wait_for_the_holder_of_later_blocks() {
    let mut cluster = Cluster::start(4);
    restore_disks(&mut cluster, &[1, 2], DiskOrigin::Restored, |cluster| {
        cluster.connect_only(&[&[0, 1, 2]]);
        cluster.commit_blocks(5);
    });
    let height = cluster.get_certified_height();
    cluster.connect_only(&[&[1, 2, 3]]);
    (1..=2).for_each(|index| cluster.start_node(index));
    cluster.run_for(20 * SECOND);
    assert_eq!(cluster.find_leader(), None);

    cluster.blocked_links.clear();
    cluster.wait_until_converged(7 * SECOND);
    assert_eq!(cluster.get_process(1).log.get_root(height), Ok(cluster.certified_roots[&height]));
}

#[test]
fn restored_tier_elects_no_leader_without_data_loss_override() {
    for (node_count, empty_count) in [(1, 0), (3, 0), (3, 2), (5, 0)] {
        let mut cluster = Cluster::start(node_count);
        let indexes = Vec::from_iter(0..node_count);
        restore_disks(&mut cluster, &indexes, DiskOrigin::Restored, |cluster| {
            cluster.commit_blocks(5)
        });
        for index in 0..empty_count {
            cluster.nodes[index].disk_origin = DiskOrigin::Live;
            cluster.restart_with_empty_disk(index);
        }
        (empty_count..node_count).for_each(|index| cluster.start_node(index));
        cluster.run_for(20 * SECOND + 500 * MILLISECOND);
        assert_eq!(cluster.find_leader(), None);
        let restored = cluster.nodes[empty_count..].iter().map(|node| node.id).collect();
        let expected = GateStatus::AwaitingDataLossOverride { restored, waiting_for: Vec::new() };
        assert_eq!(cluster.get_replica(0).get_status().gate, expected);
    }
}

#[test]
fn restored_minority_catches_up_without_data_loss_override_after_a_restart_of_all() {
    let mut cluster = Cluster::start(5);
    restore_disks(&mut cluster, &[0, 1], DiskOrigin::Restored, |cluster| cluster.commit_blocks(5));
    (0..5).for_each(|index| cluster.start_node(index));
    cluster.wait_until_converged(SECOND);
}

fn start_log(node_count: usize, lane: LaneId) -> Cluster {
    let mut cluster = Cluster::new(node_count, lane, 1);
    (0..node_count).for_each(|index| cluster.start_node(index));
    cluster.commit_blocks(3);
    cluster.run_for(10 * MILLISECOND);
    cluster
}

/// Stops all nodes, and starts those with `indexes` from `backup` with a data loss override.
fn restore_tier(cluster: &mut Cluster, backup: &DiskSnapshot, indexes: &[usize]) {
    (0..cluster.nodes.len()).for_each(|index| cluster.kill_node(index));
    cluster.certified_roots.clear();
    cluster.run_for(2 * SECOND);
    for &index in indexes {
        cluster.nodes[index].disk.restore_snapshot(backup);
        cluster.nodes[index].disk_origin =
            DiskOrigin::RestoredWithDataLossOverride { known_epoch: 0 };
        cluster.start_node(index);
    }
}

#[test]
fn control_lane_keeps_a_drained_voter_until_the_log_of_cuts_has_recovered() {
    let mut cluster = start_log(3, LaneId::CONTROL);
    let backup = cluster.nodes[0].disk.take_snapshot();
    restore_tier(&mut cluster, &backup, &[0, 1, 2]);
    cluster.wait_until_converged(2 * SECOND);
    let set_cuts_epoch = |cluster: &mut Cluster, epoch| {
        let processes = cluster.nodes.iter_mut().filter_map(|node| node.process.as_mut());
        processes.for_each(|process| process.replica.set_cuts_epoch(Some(epoch)));
    };
    let epoch = cluster.get_replica(0).get_active_epoch().unwrap();
    set_cuts_epoch(&mut cluster, epoch - 1);
    drain_node(&mut cluster, 2);
    cluster.run_for(10 * SECOND);
    assert_eq!(cluster.get_count("replication_membership_changes"), 0);
    set_cuts_epoch(&mut cluster, epoch);
    wait_for_latest_set(&mut cluster, 2 * SECOND);
}

/// Raises the term and the incarnations, and commits a block in each term.
fn restart_leaders(cluster: &mut Cluster, restart_count: usize, delay: u64) {
    for _ in 0..restart_count {
        let leader = cluster.find_leader().unwrap();
        cluster.kill_node(leader);
        cluster.nodes[leader].disk_origin = DiskOrigin::Live;
        cluster.start_node(leader);
        cluster.wait_until_converged(2 * SECOND);
        cluster.commit_blocks(1);
        cluster.run_for(delay);
    }
}

#[test]
fn host_of_an_abandoned_history_neither_leads_nor_closes_a_gate() {
    for (lane, earlier_restore_count, restart_delay) in
        [(LaneId::CONTROL, 0, 0), (LaneId(0), 0, 0), (LaneId::CONTROL, 1, SECOND)]
    {
        assert_eq!(start_abandoned_host(lane, earlier_restore_count, restart_delay), 1);
    }
}

/// A restored incarnation is the time in seconds. A member that started more than once per second
/// between two restores is thus superseded by what the host knows, and must poll again.
#[test]
fn host_of_an_abandoned_history_that_knows_higher_incarnations_costs_one_poll_per_member() {
    let poll_count = start_abandoned_host(LaneId::CONTROL, 1, 0);
    assert!((2..=5).contains(&poll_count), "{poll_count} polls");
}

/// Starts a host that has missed a restore, and returns the number of polls from then on.
fn start_abandoned_host(lane: LaneId, earlier_restore_count: usize, restart_delay: u64) -> u64 {
    let mut cluster = start_log(5, lane);
    let backup = cluster.nodes[0].disk.take_snapshot();
    for _ in 0..earlier_restore_count {
        restore_tier(&mut cluster, &backup, &[0, 1, 2, 3, 4]);
        cluster.wait_until_converged(2 * SECOND);
    }
    restart_leaders(&mut cluster, 6, restart_delay);
    restore_tier(&mut cluster, &backup, &[0, 1, 2, 3]);
    cluster.run_for(10 * SECOND);
    assert_eq!(cluster.find_leader(), None);
    let processes = cluster.nodes.iter_mut().filter_map(|node| node.process.as_mut());
    processes.for_each(|process| process.replica.accept_data_loss());
    cluster.wait_until_converged(3 * SECOND);
    cluster.commit_blocks(2);

    let poll_count = cluster.get_count("replication_polls");
    cluster.nodes[4].disk_origin = DiskOrigin::Live;
    cluster.start_node(4);
    cluster.run_for(5 * SECOND);
    cluster.commit_blocks(2);
    assert!((0..4).all(|index| cluster.get_replica(index).is_ready()));
    let gate = cluster.get_replica(4).get_status().gate;
    assert!(matches!(gate, GateStatus::Abandoned { .. }), "{gate}");
    cluster.get_count("replication_polls") - poll_count
}

#[test]
fn needless_data_loss_override_starts_no_recovery() {
    let mut cluster = start_log(3, LaneId::CONTROL);
    restore_disks(
        &mut cluster,
        &[1],
        DiskOrigin::RestoredWithDataLossOverride { known_epoch: 0 },
        |cluster| cluster.commit_blocks(5),
    );
    cluster.start_node(1);
    cluster.wait_until_converged(2 * SECOND);
    assert_eq!(get_term_epoch(cluster.get_replica(1).get_term()), 0);
}

/// A leader records a whole-network restore if the backups' epoch is the registry's. A second such record
/// would stop every data lane that has continued after the first.
#[test]
fn blocks_of_the_first_recovery_do_not_count_as_a_later_backup() {
    let mut cluster = Cluster::new(7, LaneId::CONTROL, 1);
    let parameters = Parameters { replication_factor: Some(3), ..Parameters::default() };
    cluster.registry = Registry::new(build_genesis(parameters, 4, 5, 7)).unwrap().into();
    (0..7).for_each(|index| cluster.start_node(index));
    cluster.commit_blocks(3);
    cluster.run_for(10 * MILLISECOND);
    let backup = cluster.nodes[0].disk.take_snapshot();
    cluster.nodes.iter_mut().for_each(|node| node.sync_latency = 100 * MILLISECOND);
    restore_tier(&mut cluster, &backup, &[0, 1, 2, 3, 4, 5, 6]);
    cluster.kill_node(6);
    let get_epoch = |cluster: &Cluster, index| {
        get_term_epoch(cluster.get_process(index).get_last_metadata().term)
    };
    cluster.wait_until(5 * SECOND, |cluster| (0..6).all(|index| get_epoch(cluster, index) > 0));
    let first_epoch = get_epoch(&cluster, 0);

    // Every log has the first block of that epoch, and no member has passed its gate.
    cluster.start_node(6);
    cluster.wait_until_converged(10 * SECOND);
    assert!(get_epoch(&cluster, 6) > first_epoch, "the late member has started no recovery");
    assert_eq!(cluster.get_replica(6).get_restored_epoch(), Some(0));
}

#[test]
fn one_wrong_clock_does_not_set_the_epoch() {
    let mut cluster = start_log(3, LaneId::CONTROL);
    let backup = cluster.nodes[0].disk.take_snapshot();
    cluster.nodes[0].wall_clock_offset = (1_000_000 * SECOND) as i64;
    restore_tier(&mut cluster, &backup, &[0, 1, 2]);
    cluster.wait_until_converged(2 * SECOND);
    let epoch = get_term_epoch(cluster.get_replica(0).get_term());
    assert_eq!(epoch, (START_TIME + cluster.now) / SECOND);
}

#[test]
fn backup_continues_on_the_nodes_that_have_replaced_its_replica_set() {
    for lane in [LaneId::CONTROL, LaneId(0)] {
        let mut cluster = start_log(3, lane);
        let backup = cluster.nodes[0].disk.take_snapshot();
        for index in 0..3 {
            let added = add_node(&mut cluster);
            cluster.start_node(added);
            wait_for_latest_set(&mut cluster, 5 * SECOND);
            drain_node(&mut cluster, index);
            wait_for_latest_set(&mut cluster, 5 * SECOND);
        }
        restore_tier(&mut cluster, &backup, &[3, 4, 5]);
        wait_for_latest_set(&mut cluster, 2 * SECOND);
        cluster.wait_until_converged(SECOND);
        cluster.commit_blocks(1);
    }
}
