//! Damaged, full and failing disks.

use veract_protocol::{MILLISECOND, SECOND};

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

fn start_with_sealed_blocks() -> Cluster {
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
