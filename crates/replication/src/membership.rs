//! Which nodes vote in a lane, which only receive its blocks, and which should lead it.

use std::collections::{BTreeMap, BTreeSet};

use veract_protocol::{LaneId, NodeId, RecoveryEpoch, Registry, RegistryVersion, SiteId};

use crate::compute_short_hash;

/// The indexes of the replica sets that must each supply a quorum. They differ during a change.
///
/// A set takes effect with its first block. Until one of its blocks is certified, the previous set
/// must agree too, so that neither an election nor a poll of the previous set can miss the change.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct ActiveMemberships {
    pub certified: u32,
    pub last: u32,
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
    source: Option<(ActiveMemberships, u32, RegistryVersion, RecoveryEpoch)>,
    /// One set, or two during a change. Empty while the registry is behind the log.
    active_sets: Vec<Vec<NodeId>>,
    /// The next step towards the registry's latest set.
    pub next_set: Option<Vec<NodeId>>,
    /// The index of `next_set`.
    pub next_membership: u32,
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
        active: ActiveMemberships,
        announced: u32,
        max_fan_out: usize,
    ) -> Self {
        let sets = registry.get_replica_sets(lane);
        let certified = if announced == active.last { announced } else { active.certified };
        let indexes = BTreeSet::from([certified as usize, active.last as usize]);
        let active_sets: Option<Vec<_>> =
            indexes.into_iter().map(|index| sets.get(index).cloned()).collect();
        let active_sets = active_sets.unwrap_or_default();
        let next_index = registry.find_next_membership(lane, active.last as usize);
        let next_set = next_index.map(|index| sets[index].clone());
        let first_known =
            sets.len().saturating_sub(1).min(announced.max(active.certified) as usize);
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
            next_membership: next_index.unwrap_or_default() as u32,
        }
    }

    pub fn is_current(
        &self,
        registry: &Registry,
        active: ActiveMemberships,
        announced: u32,
    ) -> bool {
        self.source == Some((active, announced, registry.version(), registry.recovery_epoch()))
    }

    /// Returns the set that the last block names.
    pub fn get_voters(&self) -> &[NodeId] {
        self.active_sets.last().map_or(&[], Vec::as_slice)
    }

    /// Returns the voters of the `raft` crate, of which every quorum of the active sets is a majority.
    /// It elects a sole voter without election votes, so during a change that one gets the previous set too.
    pub fn list_library_voters(&self) -> BTreeSet<NodeId> {
        match self.get_voters() {
            [_] => self.active_sets.iter().flatten().copied().collect(),
            voters => voters.iter().copied().collect(),
        }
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
