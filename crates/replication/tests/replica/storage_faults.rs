//! Damaged, full and failing disks.

use veract_log_store::{Disk, StoreOptions};
use veract_protocol::{LaneId, MILLISECOND, SECOND};
use veract_replication::GateStatus;

use crate::cluster::Cluster;

/// Returns the number of unreadable blocks on node `index`, and asserts that no other is wrong.
fn count_unreadable_blocks(cluster: &Cluster, index: usize, intact_index: usize) -> usize {
    let [log, intact_log] = [index, intact_index].map(|index| &cluster.get_process(index).log);
    let reads = (1..=log.get_committed_height()).map(|height| {
        log.read_block_bytes(height)
            .map(|bytes| assert_eq!(Ok(bytes), intact_log.read_block_bytes(height)))
    });
    reads.filter(Result::is_err).count()
}

pub fn start_with_sealed_blocks() -> Cluster {
    let mut cluster = Cluster::start(5);
    cluster.commit_blocks(300);
    cluster.wait_until_converged(SECOND);
    cluster.run_maintenance();
    cluster
}

#[test]
fn damaged_segments_are_repaired_and_never_spread() {
    let mut cluster = start_with_sealed_blocks();
    for _ in 0..8 {
        cluster.nodes[0].disk.flip_random_bit(".segment").unwrap();
    }
    cluster.nodes[1].disk.truncate_random_file(".segment").unwrap();
    cluster.restart_with_empty_disk(4);
    cluster.wait_until_converged(10 * SECOND);
    assert!(cluster.get_count("replication_repairs") > 0);
    for _ in 0..10 {
        cluster.run_maintenance();
        cluster.run_for(SECOND);
    }
    for index in [0, 1, 4] {
        assert_eq!(count_unreadable_blocks(&cluster, index, 2), 0);
    }
}

#[test]
fn damaged_write_ahead_logs_are_refilled() {
    let mut cluster = Cluster::start(5);
    cluster.commit_blocks(100);
    for index in [0, 1] {
        cluster.kill_node(index);
        for _ in 0..8 {
            cluster.nodes[index].disk.flip_random_bit("wal").unwrap();
        }
        cluster.start_node(index);
        assert!(cluster.get_process(index).log.get_last_height() < 100);
    }
    cluster.wait_until_converged(SECOND);
    assert_eq!(
        count_unreadable_blocks(&cluster, 0, 2) + count_unreadable_blocks(&cluster, 1, 2),
        0
    );
}

#[test]
fn failed_fsync_halts_the_node_before_it_votes() {
    let mut cluster = Cluster::start(5);
    (2..5).for_each(|index| cluster.nodes[index].disk.set_sync_failure(true));
    cluster.submit_blocks(1);
    cluster.run_for(100 * MILLISECOND);
    assert_eq!((cluster.halt_reasons.len(), cluster.get_certified_height()), (3, 1));
}

#[test]
fn leader_with_a_full_disk_resigns_and_catches_up_later() {
    let mut cluster = Cluster::start(5);
    cluster.run_for(SECOND);
    let disk = cluster.nodes[0].disk.clone();
    disk.set_capacity(disk.get_used_bytes());
    cluster.commit_blocks(300);
    assert!(cluster.get_replica(0).get_status().is_disk_full);
    assert_ne!(cluster.find_leader(), Some(0));
    disk.set_capacity(u64::MAX);
    cluster.wait_until_converged(SECOND);
    assert_eq!(cluster.halt_reasons, [""; 0]);
}

/// Removes the segments of node `index`, and returns their number.
fn remove_segments(cluster: &Cluster, index: usize) -> usize {
    let (disk, directory) = (&cluster.nodes[index].disk, format!("lane-{}/segments", cluster.lane));
    let names = disk.list_files(&directory).unwrap();
    names.iter().for_each(|name| disk.remove_file(&format!("{directory}/{name}")).unwrap());
    assert!(!names.is_empty());
    names.len()
}

#[test]
fn member_without_its_segments_is_ready_only_after_their_repair() {
    let mut cluster = start_with_sealed_blocks();
    for index in 0..5 {
        cluster.kill_node(index);
        let segment_count = remove_segments(&cluster, index);
        cluster.start_node(index);
        let status = cluster.get_replica(index).get_status().gate;
        assert_eq!(status, GateStatus::Repairing { segment_count });
        cluster.wait_until(5 * SECOND, |cluster| cluster.get_replica(index).is_ready());
        assert_eq!(cluster.get_process(index).log.count_lost_segments(), 0);
    }
    assert_eq!(count_unreadable_blocks(&cluster, 0, 4), 0);
}

#[test]
fn members_without_segments_form_no_quorum_until_an_operator_accepts_the_loss() {
    let mut cluster = start_with_sealed_blocks();
    for index in 0..5 {
        cluster.kill_node(index);
        let name = format!("lane-{}/segments/0000000000.segment", cluster.lane);
        cluster.nodes[index].disk.remove_file(&name).unwrap();
    }
    (0..5).for_each(|index| cluster.start_node(index));
    cluster.run_for(10 * SECOND);
    assert_eq!(cluster.find_leader(), None);
    accept_data_loss(&mut cluster);
    assert_eq!(cluster.get_replica(0).get_status().gate, GateStatus::Ready);

    // The data loss override outlasts a restart.
    (0..2).for_each(|_| cluster.run_maintenance());
    cluster.kill_node(0);
    cluster.start_node(0);
    cluster.wait_until(5 * SECOND, |cluster| {
        cluster.get_replica(0).get_status().gate == GateStatus::Ready
    });
}

#[test]
fn member_that_loses_its_segments_while_it_runs_is_not_reported_ready() {
    let mut cluster = start_with_sealed_blocks();
    let segment_count = remove_segments(&cluster, 4);
    cluster.connect_only(&[&[0, 1, 2, 3]]);
    (0..2).for_each(|_| cluster.run_maintenance());
    cluster.run_for(SECOND);
    assert_eq!(cluster.get_replica(4).get_status().gate, GateStatus::Repairing { segment_count });
    cluster.blocked_links.clear();
    cluster.wait_until(5 * SECOND, |cluster| {
        cluster.get_replica(4).get_status().gate == GateStatus::Ready
    });
    assert_eq!(count_unreadable_blocks(&cluster, 4, 0), 0);
}

pub fn accept_data_loss(cluster: &mut Cluster) {
    let processes = cluster.nodes.iter_mut().filter_map(|node| node.process.as_mut());
    processes.for_each(|process| process.replica.accept_data_loss());
    cluster.wait_until_converged(7 * SECOND);
}

#[test]
fn tier_stops_if_a_majority_knows_of_lost_records() {
    for (node_count, damaged_count) in [(1, 1), (3, 2), (3, 3), (5, 3)] {
        let mut cluster = Cluster::start(node_count);
        (0..10).for_each(|_| cluster.commit_blocks(1));
        (0..node_count).for_each(|index| cluster.kill_node(index));
        for node in &cluster.nodes[..damaged_count] {
            let file = node.disk.open_file("wal/0000000000000001.wal").unwrap();
            file.write_at(130, b"damage").unwrap();
        }
        // The second start finds a log without damage, and still knows of the loss.
        for _ in 0..2 {
            (0..node_count).for_each(|index| cluster.start_node(index));
            cluster.run_for(10 * SECOND + 500 * MILLISECOND);
            cluster.run_maintenance();
            assert_eq!(cluster.find_leader(), None);
        }
        let damaged = cluster.nodes[..damaged_count].iter().map(|node| node.id).collect();
        let expected = GateStatus::LostRecords { damaged, waiting_for: Vec::new() };
        assert_eq!(cluster.get_replica(0).get_status().gate, expected);
        accept_data_loss(&mut cluster);
    }
}

#[test]
fn member_that_hears_no_leader_is_not_reported_ready() {
    let mut cluster = Cluster::start(3);
    let index = (cluster.find_leader().unwrap() + 1) % 3;
    let is_ready = |cluster: &Cluster, index: usize| {
        let status =
            veract_state_machine::MachineStatus::from(cluster.get_replica(index).get_status());
        status.unready_reason.is_none()
    };
    cluster.run_for(10 * SECOND);
    assert!((0..3).all(|index| is_ready(&cluster, index)), "an idle lane stays ready");
    cluster.connect_only(&[&[(index + 1) % 3, (index + 2) % 3]]);
    cluster.commit_blocks(1);
    cluster.run_for(5 * SECOND);
    assert!(!is_ready(&cluster, index));
    cluster.blocked_links.clear();
    cluster.wait_until(2 * SECOND, |cluster| is_ready(cluster, index));
}

/// Fills the followers' disks, submits `block_count` blocks with records, fills the leader's disk,
/// and restarts all nodes.
fn restart_on_full_disks(block_count: u64) -> Cluster {
    let fill_disk = |cluster: &Cluster, index: usize| {
        // Half the reserve stays free, so that the writes of an election succeed.
        let disk = &cluster.nodes[index].disk;
        disk.set_capacity(disk.get_used_bytes() + StoreOptions::for_simulation().reserve_bytes / 2);
        cluster.run_maintenance();
        assert!(cluster.get_replica(index).get_status().is_disk_full);
    };
    let mut cluster = Cluster::new(3, LaneId::CUTS, 1);
    (0..3).for_each(|index| cluster.start_node(index));
    cluster.wait_until_converged(SECOND);
    assert_eq!(cluster.find_leader(), Some(0));
    cluster.commit_blocks(1);
    cluster.wait_until_converged(SECOND);
    (1..3).for_each(|index| fill_disk(&cluster, index));
    cluster.submit_blocks(block_count);
    cluster.run_for(100 * MILLISECOND);
    fill_disk(&cluster, 0);
    (0..3).for_each(|index| cluster.kill_node(index));
    (0..3).for_each(|index| cluster.start_node(index));
    cluster.run_for(20 * SECOND);
    assert_eq!(cluster.halt_reasons, [""; 0]);
    cluster
}

#[test]
fn tier_restarts_on_full_disks_with_a_block_that_only_the_leader_holds() {
    for block_count in [0, 1, 3] {
        let mut cluster = restart_on_full_disks(block_count);
        // A replica refuses reads until it is ready.
        assert!((0..3).all(|index| cluster.get_replica(index).is_ready()));
        assert!((0..3).all(|index| !cluster.get_replica(index).can_write_blocks(true)));
        assert_eq!(cluster.get_count("replication_full_disk_syncs"), 0);
        cluster.nodes.iter().for_each(|node| node.disk.set_capacity(u64::MAX));
        cluster.commit_blocks(1);
    }
}

#[test]
fn full_follower_that_no_commit_needs_keeps_its_reserve_at_a_start() {
    let mut cluster = Cluster::start(3);
    let index = (cluster.find_leader().unwrap() + 1) % 3;
    cluster.commit_blocks(1);
    cluster.wait_until_converged(SECOND);
    let disk = &cluster.nodes[index].disk;
    disk.set_capacity(disk.get_used_bytes() + StoreOptions::for_simulation().reserve_bytes / 2);
    cluster.run_maintenance();
    let height = cluster.get_process(index).log.get_last_height();
    cluster.commit_blocks(20);
    cluster.kill_node(index);
    cluster.start_node(index);
    cluster.run_for(5 * SECOND);
    assert_eq!(cluster.get_process(index).log.get_last_height(), height);
}
