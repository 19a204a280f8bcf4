//! The relay tree of a wide lane.

use veract_protocol::{MILLISECOND, SECOND, Term};

use crate::cluster::Cluster;

const REPLICA_COUNT: usize = 49;

fn start_wide_cluster() -> Cluster {
    let mut cluster = Cluster::start(REPLICA_COUNT);
    cluster.latency = 1_000;
    cluster.run_for(200 * MILLISECOND);
    cluster.counters.clear();
    cluster
}

#[test]
fn healthy_followers_receive_every_block_through_a_relay() {
    let mut cluster = start_wide_cluster();
    cluster.commit_blocks(40);
    assert_eq!(cluster.get_count("replication_relayed_appends"), 40 * (REPLICA_COUNT as u64 - 1));
    assert_eq!(cluster.get_count("replication_direct_appends"), 0);
    cluster.wait_until_converged(100 * MILLISECOND);
}

#[test]
fn blocks_are_certified_while_followers_reach_only_the_leader() {
    let mut cluster = start_wide_cluster();
    let followers = || 1..REPLICA_COUNT;
    cluster.blocked_links =
        followers().flat_map(|from| followers().map(move |to| (from, to))).collect();
    cluster.commit_blocks(20);
    cluster.wait_until_converged(SECOND);
    assert_eq!(cluster.get_replica(0).get_leading_term(), Some(Term(1)));
}

#[test]
fn paused_and_killed_relays_cause_no_election() {
    let mut cluster = start_wide_cluster();
    let expected_height = cluster.get_certified_height() + 200;
    cluster.submit_blocks(200);
    cluster.run_for(30 * MILLISECOND);
    (1..12).for_each(|index| cluster.nodes[index].paused_until = cluster.now + 5 * SECOND);
    (12..24).for_each(|index| cluster.kill_node(index));
    cluster.wait_until(2 * SECOND, |cluster| cluster.get_certified_height() >= expected_height);
    assert_eq!(cluster.get_replica(0).get_leading_term(), Some(Term(1)));
}

#[test]
fn logs_converge_after_loss_reordering_and_a_leader_failure() {
    let mut cluster = start_wide_cluster();
    (cluster.loss_probability, cluster.jitter) = (0.05, 8 * MILLISECOND);
    cluster.commit_blocks(50);
    cluster.submit_blocks(50);
    cluster.run_for(20 * MILLISECOND);
    cluster.restart_with_empty_disk(0);
    cluster.run_for(SECOND);
    (cluster.loss_probability, cluster.jitter) = (0.0, 0);
    cluster.wait_until_converged(10 * SECOND);
}

#[test]
fn slow_followers_are_deferred_and_delay_no_commit() {
    let mut cluster = start_wide_cluster();
    (30..40).for_each(|index| cluster.nodes[index].sync_latency = 15 * MILLISECOND);
    cluster.commit_blocks(200);
    cluster.counters.clear();
    cluster.commit_blocks(100);
    assert!(cluster.get_count("replication_deferred_appends") >= 10 * 100);
    assert_eq!(cluster.get_count("replication_direct_appends"), 0);
    assert!(cluster.get_count("replication_commit_microseconds") < 100 * 5 * MILLISECOND);
    cluster.wait_until_converged(100 * MILLISECOND);
}
