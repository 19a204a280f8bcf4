//! Members whose disks a backup has filled.

use veract_protocol::{MILLISECOND, SECOND};
use veract_replication::{DiskOrigin, GateStatus};

use crate::cluster::Cluster;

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
fn restored_tier_elects_no_leader_without_consent() {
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
        let expected = GateStatus::AwaitingConsent { restored, waiting_for: Vec::new() };
        assert_eq!(cluster.get_replica(0).get_status().gate, expected);
    }
}

#[test]
fn restored_minority_catches_up_without_consent_after_a_restart_of_all() {
    let mut cluster = Cluster::start(5);
    restore_disks(&mut cluster, &[0, 1], DiskOrigin::Restored, |cluster| cluster.commit_blocks(5));
    (0..5).for_each(|index| cluster.start_node(index));
    cluster.wait_until_converged(SECOND);
}
