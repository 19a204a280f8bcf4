//! Expected failures, for issues in `docs/known-issues.md` or the README.

#[macro_use]
#[path = "../../../cli/tests/known_issues/expect_failure.rs"]
mod expect_failure;

use veract_protocol::SECOND;

use crate::cluster::Cluster;
use crate::membership::{add_node, remove_node};
use crate::rollbacks::{restart_with_observed_certificates, run_certificate_queries};

/// Restarts `indexes` with intact disks, and returns whether all pass their gates.
fn is_ready_after_restart(mut cluster: Cluster, indexes: &[usize]) -> bool {
    (0..cluster.nodes.len()).for_each(|index| cluster.kill_node(index));
    indexes.iter().for_each(|index| cluster.start_node(*index));
    cluster.run_for(20 * SECOND);
    indexes.iter().all(|index| cluster.get_replica(*index).is_ready())
}

#[test]
fn tier_restarts_before_it_has_left_the_set_of_a_removed_node() {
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
fn only_node_restarts_without_an_added_node_that_never_started() {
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
