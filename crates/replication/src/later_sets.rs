//! Decides whether a log can have reached a replica set that the registry lists, but that no answer
//! to a poll reports. Every disk that held such a change may be rolled back or unreachable.

use veract_protocol::{LaneId, NodeId, Registry};

use crate::{
    gate::{count_minority, get_rollback_tolerance, intersects_quorums},
    membership::has_majority,
};

/// Returns whether the members that answered `poller`, none of which holds a block of a set after
/// `last_membership`, show that no such set of `lane` has certified a block.
pub fn excludes_later_sets(
    poller: NodeId,
    registry: &Registry,
    lane: LaneId,
    last_membership: usize,
    has_answered: impl Fn(NodeId) -> bool,
) -> bool {
    let sets = registry.get_replica_sets(lane).get(last_membership..).unwrap_or_default();
    let can_connect = |node| registry.get_node(node).is_ok_and(|node| node.can_connect());
    sets.iter().enumerate().skip(1).all(|(index, later)| {
        // A majority of each earlier set has stored the block that ended it. The tolerance of the
        // later set bounds the rolled-back disks only among its own members.
        let has_intact_witness = |earlier: &Vec<NodeId>| {
            let answered =
                earlier.iter().filter(|node| later.contains(node) && has_answered(**node));
            answered.count() > count_minority(earlier) + get_rollback_tolerance(later.len())
        };
        // Without a majority of admitted keys, a set can neither start nor answer.
        !has_majority(later, can_connect)
            || intersects_quorums(poller, later, &has_answered)
            || sets[..index].iter().any(has_intact_witness)
    })
}
