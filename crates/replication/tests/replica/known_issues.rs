//! Expected failures, for known issues of the README.

#[macro_use]
#[path = "../../../cli/tests/known_issues/expect_failure.rs"]
mod expect_failure;

use veract_protocol::SECOND;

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
