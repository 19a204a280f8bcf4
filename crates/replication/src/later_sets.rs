//! Decides whether a log can have reached a replica set that a registry lists, but that no answer
//! to a poll reports. Every disk that held such a change may be rolled back or unreachable.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use veract_protocol::{LaneId, NodeId, RecoveryEpoch, Registry};

use crate::{
    gate::{count_minority, get_rollback_tolerance, intersects_quorums},
    membership::has_majority,
};

/// Orders registries by what they know of one lane's replica sets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct SetsVersion {
    epoch: RecoveryEpoch,
    set_count: u32,
}

impl SetsVersion {
    pub fn new(registry: &Registry, lane: LaneId) -> Self {
        let set_count = registry.get_replica_sets(lane).len() as u32;
        Self { epoch: registry.recovery_epoch(), set_count }
    }
}

/// A lane's replica sets in one registry. A member sends them to a poller whose registry is older,
/// because a node behind its gate serves no registry.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct KnownSets {
    pub version: SetsVersion,
    pub sets: Vec<Vec<NodeId>>,
    removed_nodes: BTreeSet<NodeId>,
}

impl KnownSets {
    pub fn new(registry: &Registry, lane: LaneId) -> Self {
        let removed = registry.nodes().iter().filter(|node| !node.can_connect());
        Self {
            version: SetsVersion::new(registry, lane),
            sets: registry.get_replica_sets(lane).to_vec(),
            removed_nodes: removed.map(|node| node.id).collect(),
        }
    }

    /// Returns whether the members that answered `poller` show that no set after the first of
    /// `reported` has certified a block, other than those of `reported`, which their logs name.
    pub fn excludes_unreported_sets(
        &self,
        poller: NodeId,
        reported: &BTreeSet<usize>,
        has_answered: impl Fn(NodeId) -> bool,
    ) -> bool {
        let (Some(&first), Some(&last)) = (reported.first(), reported.last()) else { return false };
        let can_connect = |node| !self.removed_nodes.contains(&node);
        (first..self.sets.len()).filter(|index| !reported.contains(index)).all(|index| {
            let later = &self.sets[index];
            // A majority of a set has stored the block that ended it. The tolerance of the later set
            // bounds the rolled-back disks only among its own members.
            let has_intact_observer = |earlier_index: usize| {
                let earlier = &self.sets[earlier_index];
                let answered =
                    earlier.iter().filter(|node| later.contains(node) && has_answered(**node));
                answered.count() > count_minority(earlier) + get_rollback_tolerance(later.len())
            };
            // A key is removed only while the active set has a quorum of others that know that set.
            !has_majority(later, can_connect)
                || later.iter().all(|node| has_answered(*node) || !can_connect(*node))
                || intersects_quorums(poller, later, &has_answered)
                || reported.range(..index).all(|earlier| has_intact_observer(*earlier))
                || (last..index)
                    .any(|earlier| has_intact_observer(earlier) && self.is_unavoidable(earlier))
        })
    }

    /// Returns whether the nodes that satisfy `has_data_loss_override` may abandon the sets from index `first`
    /// on: they are a majority of the latest set, or none of those sets has a majority without them.
    pub fn can_abandon_sets(
        &self,
        first: usize,
        has_data_loss_override: impl Fn(NodeId) -> bool,
    ) -> bool {
        let may_serve = |node| !self.removed_nodes.contains(&node) && !has_data_loss_override(node);
        self.sets.last().is_some_and(|latest| has_majority(latest, &has_data_loss_override))
            || self.sets.iter().skip(first).all(|set| !has_majority(set, may_serve))
    }

    /// Returns whether no leader skips set `index`, whichever version of the registry it has.
    fn is_unavoidable(&self, index: usize) -> bool {
        let set = &self.sets[index];
        self.sets[index..].iter().all(|later| set.iter().all(|node| later.contains(node)))
    }
}

/// Returns whether the members that answered `poller`, none of which holds a block of a set after
/// `last_membership`, show that no such set of `lane` has certified a block.
pub fn excludes_later_sets(
    poller: NodeId,
    registry: &Registry,
    lane: LaneId,
    last_membership: usize,
    has_answered: impl Fn(NodeId) -> bool,
) -> bool {
    let reported = BTreeSet::from([last_membership]);
    KnownSets::new(registry, lane).excludes_unreported_sets(poller, &reported, has_answered)
}
