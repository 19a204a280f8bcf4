//! Expected failures, for known issues of the README.

#[macro_use]
#[path = "../../../cli/tests/known_issues/expect_failure.rs"]
mod expect_failure;

use veract_protocol::{SECOND, testing::START_TIME};

use crate::cluster::Cluster;
use crate::membership::{add_node, drain_node};

#[test]
fn node_joins_after_the_removal_of_nodes_that_never_started() {
    let is_joined_after = |absent_count: usize| {
        let mut cluster = Cluster::start(3);
        let absent_nodes = Vec::from_iter((0..absent_count).map(|_| add_node(&mut cluster)));
        absent_nodes.into_iter().for_each(|index| drain_node(&mut cluster, index));
        let index = add_node(&mut cluster);
        cluster.start_node(index);
        cluster.run_for(60 * SECOND);
        let set_count = cluster.registry.get_replica_sets(cluster.lane).len();
        cluster.get_replica(0).get_status().membership as usize == set_count - 1
    };
    assert!(is_joined_after(1));
    expect_failure!(assert!(is_joined_after(3)));
}

#[test]
fn block_time_is_current_after_a_long_loss_of_the_quorum() {
    let mut cluster = Cluster::start(3);
    cluster.connect_only(&[]);
    cluster.run_for(300 * SECOND);
    cluster.blocked_links.clear();
    cluster.wait_until_converged(5 * SECOND);
    cluster.commit_blocks(1);
    let skew = cluster.get_process(0).get_last_metadata().time.abs_diff(START_TIME + cluster.now);
    expect_failure!(assert!(skew < SECOND, "block time is wrong by {skew} us"));
}
