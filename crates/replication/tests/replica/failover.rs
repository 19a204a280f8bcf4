//! Start-up, latency, failure detection and block time.

use veract_protocol::{LaneId, MILLISECOND, SECOND, Term, testing::START_TIME};

use crate::cluster::Cluster;

const YEAR: i64 = 365 * 24 * 3_600 * SECOND as i64;

/// Returns the time until a node other than 0 leads and has certified a block of its term.
fn wait_for_successor(cluster: &mut Cluster, timeout: u64) -> u64 {
    cluster.wait_until(timeout, |cluster| {
        let successor = cluster
            .find_leader()
            .filter(|leader| *leader != 0)
            .map(|leader| cluster.get_replica(leader));
        successor.is_some_and(|replica| {
            replica.get_certificate().map(|latest| latest.vote.term) == replica.get_leading_term()
        })
    })
}

#[test]
fn new_cluster_is_ready_promptly_after_its_last_node() {
    for node_count in [1, 2, 3, 5, 7] {
        let mut cluster = Cluster::new(node_count, LaneId(1), 1);
        for index in (0..node_count).rev() {
            cluster.run_for(730 * MILLISECOND);
            cluster.start_node(index);
        }
        println!(
            "{node_count} nodes: ready after {} µs",
            cluster.wait_until_converged(300 * MILLISECOND)
        );
        cluster.commit_blocks(3);
        assert_eq!(cluster.get_count("malformed_messages"), 0);
    }
}

#[test]
fn commit_takes_one_round_trip_and_one_fsync() {
    let mut cluster = Cluster::start(5);
    cluster.nodes[0].sync_latency = SECOND;
    let start = cluster.now;
    cluster.commit_blocks(1);
    assert_eq!(cluster.now - start, 2 * cluster.latency + cluster.nodes[1].sync_latency);
    cluster.wait_until_converged(2 * MILLISECOND);
}

#[test]
fn blocks_are_pipelined() {
    let mut cluster = Cluster::start(5);
    cluster.latency = 5 * MILLISECOND;
    let start = cluster.now;
    cluster.commit_blocks(4);
    assert!(cluster.now - start < 3 * cluster.latency);
}

#[test]
fn idle_lane_writes_nothing_and_keeps_its_leader() {
    let mut cluster = Cluster::start(5);
    cluster.run_for(SECOND);
    cluster.counters.clear();
    cluster.run_for(60 * SECOND);
    assert_eq!((cluster.get_count("tasks"), cluster.get_count("replication_campaigns")), (0, 0));
}

#[test]
fn killed_leader_is_replaced_without_a_timeout() {
    let mut cluster = Cluster::start(5);
    cluster.submit_blocks(u64::MAX);
    cluster.run_for(20 * MILLISECOND);
    cluster.kill_node(0);
    println!("replaced after {} µs", wait_for_successor(&mut cluster, 100 * MILLISECOND));
}

#[test]
fn paused_leader_is_replaced_within_700_ms() {
    let mut cluster = Cluster::start(5);
    cluster.submit_blocks(100);
    cluster.run_for(5 * MILLISECOND);
    cluster.nodes[0].paused_until = cluster.now + 2 * SECOND;
    println!("replaced after {} µs", wait_for_successor(&mut cluster, 700 * MILLISECOND));
    cluster.wait_until_converged(2 * SECOND);
}

/// A majority that holds such a block does not keep a later leader from replacing it.
#[test]
fn block_of_an_earlier_term_gets_no_certificate_of_its_own() {
    let mut cluster = Cluster::start(5);
    let height = cluster.get_certified_height() + 1;
    cluster.connect_only(&[&[0, 1], &[1, 2, 3, 4]]);
    // It fills an append, so the followers acknowledge it before the first block of the next term.
    cluster.block_bytes = 1 << 20;
    cluster.submit_blocks(1);
    cluster.run_for(10 * MILLISECOND);
    cluster.kill_node(0);
    cluster.connect_only(&[&[1, 2], &[1, 3], &[1, 4]]);
    wait_for_successor(&mut cluster, 2 * SECOND);
    assert_eq!(cluster.get_certified_height(), height + 1);
    assert!(!cluster.certified_roots.contains_key(&height));
}

#[test]
fn leader_that_only_sends_is_replaced() {
    let mut cluster = Cluster::start(5);
    cluster.blocked_links = (1..5).map(|from| (from, 0)).collect();
    wait_for_successor(&mut cluster, 1_300 * MILLISECOND);
}

#[test]
fn stall_of_all_nodes_causes_no_election() {
    let mut cluster = Cluster::start(5);
    for (index, node) in cluster.nodes.iter_mut().enumerate() {
        node.paused_until = cluster.now + 3 * SECOND - index as u64 * 50 * MILLISECOND;
    }
    cluster.run_for(5 * SECOND);
    assert_eq!(cluster.get_replica(0).get_leading_term(), Some(Term(1)));
}

#[test]
fn follower_without_a_link_to_the_leader_causes_no_election() {
    let mut cluster = Cluster::start(5);
    cluster.connect_only(&[&[0, 1, 2, 3], &[1, 2, 3, 4]]);
    cluster.run_for(5 * SECOND);
    cluster.blocked_links.clear();
    cluster.run_for(SECOND);
    assert_eq!(cluster.get_replica(0).get_leading_term(), Some(Term(1)));
}

#[test]
fn large_block_on_a_slow_link_causes_no_election() {
    let mut cluster = Cluster::start(7);
    (cluster.bandwidth, cluster.block_bytes) = (Some(50), 8 << 20);
    cluster.commit_blocks(1);
    cluster.run_for(SECOND);
    assert_eq!(cluster.get_replica(0).get_leading_term(), Some(Term(1)));
}

#[test]
fn large_blocks_on_200_megabits_cause_no_election_and_a_later_pause_still_does() {
    let mut cluster = Cluster::start(7);
    (cluster.bandwidth, cluster.block_bytes) = (Some(25), 4 << 20);
    cluster.commit_blocks(2);
    cluster.run_for(5 * SECOND);
    assert_eq!(cluster.get_replica(0).get_leading_term(), Some(Term(1)));
    cluster.nodes[0].paused_until = cluster.now + 2 * SECOND;
    wait_for_successor(&mut cluster, 700 * MILLISECOND);
}

#[test]
fn clock_jump_of_a_minority_does_not_move_block_time() {
    for offset in [YEAR, -YEAR] {
        let mut cluster = Cluster::start(5);
        cluster.nodes[..2].iter_mut().for_each(|node| node.wall_clock_offset = offset);
        for _ in 0..3 {
            cluster.commit_blocks(1);
            let time = cluster.get_process(0).get_last_metadata().time;
            assert!(
                time.abs_diff(START_TIME + cluster.now) < 2 * MILLISECOND,
                "block time is {time}"
            );
            cluster.run_for(SECOND);
        }
    }
}

#[test]
fn block_time_never_decreases() {
    let mut cluster = Cluster::start(3);
    let previous_time = cluster.get_process(0).get_last_metadata().time;
    cluster.nodes.iter_mut().for_each(|node| node.wall_clock_offset = -YEAR);
    cluster.run_for(SECOND);
    cluster.commit_blocks(1);
    // It advances at half speed, so that timers and expiry work while the clocks are behind.
    let time = cluster.get_process(0).get_last_metadata().time;
    assert!(
        (previous_time + SECOND / 2..previous_time + 6 * SECOND / 10).contains(&time),
        "{time}"
    );
}

#[test]
fn hundred_replicas_use_under_two_messages_per_block_and_follower() {
    let mut cluster = Cluster::start(100);
    cluster.latency = 1_500;
    cluster.run_for(200 * MILLISECOND);
    cluster.counters.clear();
    let start = cluster.now;
    cluster.commit_blocks(50);
    println!("50 blocks in {} µs: {:?}", cluster.now - start, cluster.counters);
    assert!(
        (430..480).contains(&((cluster.now - start) / MILLISECOND)),
        "the rate is 110 blocks per second"
    );
    // About 30 followers are deferred, and each of the 10 relays adds two encodings of the append.
    assert!(cluster.get_count("messages") <= 51 * 2 * 80);
    assert!(cluster.get_count("encodings") <= 51 * (80 + 3 * 10));
}

#[test]
fn hundred_replicas_continue_with_a_majority_and_stop_on_an_even_split() {
    let mut cluster = Cluster::start(100);
    let indexes: Vec<_> = (0..100).collect();
    cluster.latency = 1_500;
    cluster.connect_only(&[&indexes[..40], &indexes[40..]]);
    println!("replaced after {} µs", wait_for_successor(&mut cluster, 700 * MILLISECOND));
    cluster.wait_until(SECOND, |cluster| cluster.get_replica(0).get_leading_term().is_none());
    cluster.commit_blocks(2);

    cluster.connect_only(&[&indexes[..50], &indexes[50..]]);
    let height = cluster.get_certified_height();
    cluster.submit_blocks(2);
    cluster.run_for(SECOND);
    assert_eq!((cluster.get_certified_height(), cluster.find_leader()), (height, None));
    cluster.blocked_links.clear();
    cluster.wait_until_converged(SECOND);
}
