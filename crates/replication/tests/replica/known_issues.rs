//! Expected failures, for issues in `docs/known-issues.md` or the README.

#[macro_use]
#[path = "../../../cli/tests/known_issues/expect_failure.rs"]
mod expect_failure;

use veract_log_store::StoreOptions;
use veract_protocol::{LaneId, MILLISECOND, SECOND};

use crate::cluster::Cluster;
use crate::membership::{add_node, remove_node};
use crate::rollbacks::{restart_with_observed_certificates, run_certificate_queries};

/// Restarts `indexes` with intact disks and no witnesses, as after a reboot, and returns whether all pass their gates.
fn is_ready_after_restart(mut cluster: Cluster, indexes: &[usize]) -> bool {
    (0..cluster.nodes.len()).for_each(|index| cluster.kill_node(index));
    indexes.iter().for_each(|index| cluster.start_node(*index));
    cluster.run_for(20 * SECOND);
    indexes.iter().all(|index| cluster.get_replica(*index).is_ready())
}

#[test]
fn tier_reboots_before_it_has_left_the_set_of_a_removed_node() {
    let is_ready_after = |delay: u64| {
        let mut cluster = Cluster::start(3);
        remove_node(&mut cluster, 1);
        cluster.run_for(delay);
        is_ready_after_restart(cluster, &[0, 2])
    };
    assert!(is_ready_after(SECOND));
    expect_failure!(assert!(is_ready_after(0)));
}

#[test]
fn only_node_reboots_without_an_added_node_that_never_started() {
    let mut cluster = Cluster::start(1);
    add_node(&mut cluster);
    let is_ready = is_ready_after_restart(cluster, &[0]);
    expect_failure!(assert!(is_ready));
}

#[test]
fn later_disk_returns_after_its_snapshot_has_certified_only_an_election() {
    let mut cluster = Cluster::start(1);
    let earlier = cluster.nodes[0].disk.take_snapshot();
    cluster.commit_blocks(5);
    let later = cluster.nodes[0].disk.take_snapshot();
    let mut certificate = None;
    for snapshot in [earlier, later] {
        assert!(cluster.get_replica(0).is_ready());
        cluster.kill_node(0);
        cluster.nodes[0].disk.restore_snapshot(&snapshot);
        cluster.certified_roots.clear();
        restart_with_observed_certificates(&mut cluster, &[0]);
        run_certificate_queries(&mut cluster, 10, certificate.as_ref());
        certificate = cluster.get_replica(0).get_certificate().cloned();
    }
    expect_failure!(assert!(cluster.get_replica(0).is_ready()));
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
    // A replica refuses reads until it is ready.
    let is_ready = |cluster: &Cluster| (0..3).all(|index| cluster.get_replica(index).is_ready());
    assert!(is_ready(&restart_on_full_disks(0)));

    let mut cluster = restart_on_full_disks(1);
    expect_failure!(assert!(is_ready(&cluster)));
    // The cause: the followers lack the block with records, and the election block after it.
    let height = cluster.get_certified_height();
    let last_heights = [0, 1, 2].map(|index| cluster.get_process(index).log.get_last_height());
    assert_eq!((cluster.find_leader(), last_heights), (Some(0), [height + 2, height, height]));
    assert_eq!(cluster.get_count("replication_full_disk_syncs"), 0);

    cluster.nodes.iter().for_each(|node| node.disk.set_capacity(u64::MAX));
    cluster.wait_until_converged(5 * SECOND);
    assert!(is_ready(&cluster));
}
