//! Which nodes vote in a lane, which only receive its blocks, and which should lead it.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
};

use veract_protocol::{LaneId, NodeId, RecoveryEpoch, Registry, RegistryVersion, SiteId};

use crate::compute_short_hash;

/// Returns the indexes of the replica sets that must each supply a quorum.
///
/// A set takes effect with its first block. Until one of its blocks is certified, the previous set
/// must agree too, so that a poll of the previous set cannot miss the change.
pub(crate) fn get_active_range(
    certified_membership: u32,
    last_membership: u32,
) -> RangeInclusive<usize> {
    let first = certified_membership.clamp(last_membership.saturating_sub(1), last_membership);
    first as usize..=last_membership as usize
}

/// Replicas of one site, of which one passes packets on to the others.
pub type RelayGroup = (Option<SiteId>, usize);

/// Divides `replicas` into groups whose size is about the square root of their number, or into groups
/// of one if they are at most `max_fan_out`. A group does not depend on which nodes respond, since a
/// change of path can reorder packets.
fn assign_relay_groups(
    registry: &Registry,
    replicas: &BTreeSet<NodeId>,
    max_fan_out: usize,
) -> BTreeMap<NodeId, RelayGroup> {
    let group_size = if replicas.len() <= max_fan_out { 1 } else { replicas.len().isqrt() };
    let mut sites = BTreeMap::<_, Vec<NodeId>>::new();
    replicas.iter().for_each(|node| sites.entry(registry.get_site(*node)).or_default().push(*node));
    let assign_site = |(site, nodes): (_, Vec<NodeId>)| {
        let group_count = (nodes.len() / group_size).max(1);
        nodes.into_iter().enumerate().map(move |(index, node)| (node, (site, index % group_count)))
    };
    sites.into_iter().flat_map(assign_site).collect()
}

/// A replica's view of the registry's replica sets, as of the end of its log.
#[derive(Default)]
pub(crate) struct Membership {
    /// The arguments from which this view was derived.
    source: Option<(RangeInclusive<usize>, u32, RegistryVersion, RecoveryEpoch)>,
    /// One set, or two during a change. Empty while the registry is behind the log.
    active_sets: Vec<Vec<NodeId>>,
    /// The next step towards the registry's latest set.
    pub next_set: Option<Vec<NodeId>>,
    /// The nodes of the active sets and the next set.
    pub replicas: BTreeSet<NodeId>,
    /// The nodes of the last certified set and all later sets.
    pub members: BTreeSet<NodeId>,
    /// The latest set, most preferred leader first.
    pub ranking: Vec<NodeId>,
    /// The nodes of the latest set that are no log's preferred leader, in ascending order.
    pub relay_candidates: Vec<NodeId>,
    pub relay_groups: BTreeMap<NodeId, RelayGroup>,
    /// Whether the log serves all lanes, as those of the cuts and of the control lane do.
    pub is_shared_log: bool,
}

impl Membership {
    /// `announced` is a certified set that a peer reported. It may be ahead of the log.
    pub fn new(
        registry: &Registry,
        lane: LaneId,
        active: RangeInclusive<usize>,
        announced: u32,
        max_fan_out: usize,
    ) -> Self {
        let sets = registry.get_replica_sets(lane);
        let active_sets = sets.get(active.clone()).unwrap_or_default().to_vec();
        let next_set = sets.get(active.end() + 1).cloned();
        let first_known =
            sets.len().saturating_sub(1).min((announced as usize).max(*active.start()));
        let is_shared_log = lane.0 >= registry.parameters().lane_count;
        let leaders = select_preferred_leaders(registry, is_shared_log);
        let mut ranking = registry.get_replicas(lane).to_vec();
        let is_candidate = |node: &NodeId| leaders.values().all(|leader| leader != node);
        let relay_candidates = ranking.iter().copied().filter(is_candidate).collect();
        // The other replicas follow in hash order, so that the lanes of a failed node spread out.
        // Those that lead another lane come last.
        ranking.sort_by_cached_key(|node| {
            (
                Some(node) != leaders.get(&lane),
                !is_candidate(node),
                compute_short_hash(&(lane, *node)),
            )
        });
        let replicas = active_sets.iter().chain(&next_set).flatten().copied().collect();
        Self {
            source: Some((active, announced, registry.version(), registry.recovery_epoch())),
            relay_groups: assign_relay_groups(registry, &replicas, max_fan_out),
            is_shared_log,
            replicas,
            members: sets[first_known..].iter().flatten().copied().collect(),
            ranking,
            relay_candidates,
            active_sets,
            next_set,
        }
    }

    pub fn is_current(
        &self,
        registry: &Registry,
        active: RangeInclusive<usize>,
        announced: u32,
    ) -> bool {
        self.source == Some((active, announced, registry.version(), registry.recovery_epoch()))
    }

    /// Returns the set that the last block names.
    pub fn get_voters(&self) -> &[NodeId] {
        self.active_sets.last().map_or(&[], Vec::as_slice)
    }

    pub fn is_changing(&self) -> bool {
        self.active_sets.len() != 1
    }

    pub fn is_voter(&self, node: NodeId) -> bool {
        self.active_sets.iter().any(|set| set.contains(&node))
    }

    /// Returns whether the nodes that satisfy `is_counted` are a majority of every active set.
    pub fn has_quorum(&self, is_counted: impl Fn(NodeId) -> bool) -> bool {
        !self.active_sets.is_empty()
            && self.active_sets.iter().all(|set| has_majority(set, &is_counted))
    }
}

pub(crate) fn has_majority(set: &[NodeId], is_counted: impl Fn(NodeId) -> bool) -> bool {
    set.iter().filter(|node| is_counted(**node)).count() >= raft::majority(set.len())
}

/// Gives each Raft log in turn to its replica with the fewest logs so far.
fn select_preferred_leaders(registry: &Registry, is_shared_log: bool) -> BTreeMap<LaneId, NodeId> {
    let mut lane_counts = BTreeMap::<NodeId, usize>::new();
    let select_leader = |lane| {
        let replicas = registry.get_replicas(lane).iter().copied();
        let leader = replicas.min_by_key(|node| lane_counts.get(node).copied())?;
        *lane_counts.entry(leader).or_default() += 1;
        Some((lane, leader))
    };
    let parameters = registry.parameters();
    let data_lanes = parameters.lanes().filter(|_| !is_shared_log || !parameters.has_cuts());
    data_lanes.chain([LaneId::CUTS, LaneId::CONTROL]).filter_map(select_leader).collect()
}
