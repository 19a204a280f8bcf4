//! Placement of leaders.

use veract_protocol::{
    LaneId, MILLISECOND, Parameters, Registry, SECOND, Term, testing::build_genesis,
};

use crate::cluster::Cluster;

/// Commits a block every 20 ms for `duration`, and returns the longest commit latency.
fn run_steady_load(cluster: &mut Cluster, duration: u64) -> u64 {
    let (end, mut max_latency) = (cluster.now + duration, 0);
    while cluster.now < end {
        let start = cluster.now;
        cluster.commit_blocks(1);
        max_latency = max_latency.max(cluster.now - start);
        cluster.run_for(20 * MILLISECOND);
    }
    max_latency
}

#[test]
fn lanes_prefer_different_leaders() {
    let leaders = [LaneId(0), LaneId(1), LaneId(2), LaneId(3), LaneId::CONTROL].map(|lane| {
        let mut cluster = Cluster::new(5, lane, 1);
        // Under cuts, no data lane has a Raft log.
        let parameters = Parameters { replication_factor: Some(5), ..Parameters::default() };
        cluster.registry = Registry::new(build_genesis(parameters, 4, 5, 5)).unwrap().into();
        (0..5).for_each(|index| cluster.start_node(index));
        cluster.wait_until_converged(SECOND);
        cluster.find_leader().unwrap()
    });
    assert_eq!(leaders, [0, 1, 2, 3, 4]);
}

#[test]
fn preferred_leader_returns_with_a_short_pause() {
    let mut cluster = Cluster::start(5);
    cluster.kill_node(0);
    cluster.run_for(SECOND);
    cluster.start_node(0);
    cluster.run_for(2_900 * MILLISECOND);
    cluster.submit_blocks(u64::MAX);
    let (end, mut max_gap) = (cluster.now + 400 * MILLISECOND, 0);
    assert_ne!(cluster.find_leader(), Some(0));
    while cluster.now < end {
        let height = cluster.get_certified_height();
        max_gap =
            max_gap
                .max(cluster.wait_until(3 * MILLISECOND, |cluster| {
                    cluster.get_certified_height() > height
                }));
    }
    println!("longest gap between certificates: {max_gap} µs");
    assert_eq!(cluster.find_leader(), Some(0));
}

#[test]
fn leadership_moves_off_a_slow_node_and_stays_off() {
    let mut cluster = Cluster::start(5);
    cluster.nodes[0].sync_latency = 30 * MILLISECOND;
    assert!(run_steady_load(&mut cluster, 20 * SECOND) < 5 * MILLISECOND);
    assert_ne!(cluster.find_leader(), Some(0));
    assert_eq!(cluster.get_count("replication_leader_transfers"), 1);
}

#[test]
fn equally_slow_nodes_keep_their_leader() {
    let mut cluster = Cluster::start(5);
    cluster.nodes.iter_mut().for_each(|node| node.sync_latency = SECOND);
    run_steady_load(&mut cluster, 20 * SECOND);
    assert_eq!(cluster.get_replica(0).get_leading_term(), Some(Term(1)));
    cluster.kill_node(0);
    cluster.commit_blocks(1);
}
