//! Validators: the storage nodes that decode, check, index and serve a data lane. The other nodes
//! only hash and store its blocks, and vote (docs/validators.md).

use std::{collections::BTreeMap, sync::Arc};

use super::{
    Node, NodeStatus, Registry,
    groups::{Groups, compute_score, rebalance},
    sites::{LaneSites, Site, group_members},
};
use crate::{LaneId, NodeId, NodeRole, Parameters, Result, ensure};

/// Validators per lane until the administrator sets another count.
const DEFAULT_VALIDATOR_COUNT: u16 = 5;
/// Without a set count, every node of a smaller tier validates. Few would save the work, and a tier
/// of five that replaces a node would pay for second signatures meanwhile.
const MIN_DEFAULT_TIER_SIZE: usize = 10;
/// A block needs two validators, so with fewer than three a restart would stop its lane.
pub const MIN_VALIDATOR_COUNT: u16 = 3;
/// The validators of a lane in its home site, and again in its fallback site.
const VALIDATORS_PER_LANE_SITE: usize = 2;
/// As many as a block needs signatures.
const STANDBY_COUNT: usize = 2;

#[derive(Clone, Debug, Default)]
pub(super) struct ValidatorPlacement {
    count: Option<u16>,
    /// Each lane's validators while no node is suspended. It is empty if every node validates.
    base: Groups,
    /// The active nodes of `base`, and a substitute for each suspended one.
    current: Groups,
    /// See [`Registry::get_standbys`].
    standbys: Groups,
    had_subsets: bool,
}

impl Registry {
    /// The number of validators per lane, if the administrator has set one. It may exceed the number of storage nodes.
    pub fn validator_count(&self) -> Option<u16> {
        self.placement.validators.count
    }

    /// Whether only some replicas of each data lane are its validators.
    pub fn has_validator_subsets(&self) -> bool {
        !self.placement.validators.base.is_empty()
    }

    /// Whether a replica of one data lane can be relied on to serve all others. After a time with
    /// subsets it cannot: the registry does not know when the nodes have decoded their lanes.
    pub fn has_shared_validators(&self) -> bool {
        self.parameters().has_cuts() && !self.placement.validators.had_subsets
    }

    /// Returns the nodes that should validate `lane` now, in ascending order. A generation names the
    /// ones whose signatures count, and follows this list as its nodes become ready.
    pub fn get_validators(&self, lane: LaneId) -> &[NodeId] {
        let validators = self.placement.validators.current.get(&lane.0);
        validators.map_or_else(|| self.get_replicas(lane), Vec::as_slice)
    }

    /// Whether `node` must hold the state of `lane`. A suspended validator keeps it for its return.
    pub fn is_assigned_validator(&self, lane: LaneId, node: NodeId) -> bool {
        let base = self.placement.validators.base.get(&lane.0);
        self.get_validators(lane).contains(&node) || base.is_some_and(|base| base.contains(&node))
    }

    /// Returns the nodes that keep a snapshot and the index of `lane` without validating it. They are its
    /// substitutes once fewer than two of its validators are left.
    pub fn get_standbys(&self, lane: LaneId) -> &[NodeId] {
        self.placement.validators.standbys.get(&lane.0).map_or(&[], Vec::as_slice)
    }

    pub(super) fn set_validator_count(&mut self, count: u16) -> Result<()> {
        ensure!(
            self.parameters().has_cuts(),
            Malformed,
            "a network with a replication_factor has no validator count: every replica validates"
        );
        ensure!(
            count >= MIN_VALIDATOR_COUNT,
            Malformed,
            "validator count is {count}, below the minimum of {MIN_VALIDATOR_COUNT}"
        );
        Arc::make_mut(&mut self.placement).validators.count = Some(count);
        Ok(())
    }
}

impl ValidatorPlacement {
    /// Adapts the placement to `nodes`. A new validator reads its lane's whole history, so few move.
    pub fn update(&mut self, parameters: &Parameters, nodes: &[Node], lane_sites: &[LaneSites]) {
        let members = group_members(nodes, NodeRole::Storage);
        let node_count: usize = members.values().map(Vec::len).sum();
        let default_count =
            (node_count >= MIN_DEFAULT_TIER_SIZE).then_some(DEFAULT_VALIDATOR_COUNT);
        let count = self.count.or(default_count).map_or(node_count, usize::from);
        let previous = std::mem::take(&mut self.base);
        self.standbys.clear();
        if !parameters.has_cuts() || node_count <= count {
            return self.current.clear();
        }
        self.had_subsets = true;
        let lanes = Vec::from_iter(0..parameters.lane_count);
        let counts = count_validators_by_site(&members, &lanes, count, lane_sites, &previous);
        for (site, site_members) in &members {
            let mut groups = previous.clone();
            let get_size = |lane: u16| counts[usize::from(lane)][site];
            rebalance(&mut groups, &lanes, get_size, site_members);
            for lane in &lanes {
                self.base.entry(*lane).or_default().extend(&groups[lane]);
            }
        }
        self.select_standbys(&members);
        self.replace_suspended(nodes);
    }

    /// Gives each lane standbys in the sites where it has the fewest validators and standbys. A node
    /// with twice its share of the lanes is not preferred for its site.
    fn select_standbys(&mut self, members: &BTreeMap<Site, Vec<NodeId>>) {
        let node_count: usize = members.values().map(Vec::len).sum();
        let max_load = (2 * STANDBY_COUNT * self.base.len()).div_ceil(node_count);
        let mut loads = BTreeMap::<NodeId, usize>::new();
        for (lane, base) in &self.base {
            let mut group = base.clone();
            for _ in 0..STANDBY_COUNT {
                let (group_ref, loads_ref) = (&group, &loads);
                let ranks = members.values().flat_map(|ids| {
                    let site_count = group_ref.iter().filter(|id| ids.contains(id)).count();
                    ids.iter().filter(|id| !group_ref.contains(id)).map(move |id| {
                        let is_overloaded =
                            members.len() > 1 && loads_ref.get(id) >= Some(&max_load);
                        (is_overloaded, site_count, compute_score(*lane, id.0), *id)
                    })
                });
                let Some((.., standby)) = ranks.min() else { break };
                *loads.entry(standby).or_default() += 1;
                group.push(standby);
            }
            self.standbys.insert(*lane, group.split_off(base.len()));
        }
    }

    /// Derives `current` from `base`. A substitute keeps its lane for as long as that needs one.
    fn replace_suspended(&mut self, nodes: &[Node]) {
        let get_node = |id: &NodeId| &nodes[usize::from(id.0)];
        let is_active = |id: &NodeId| get_node(id).status == NodeStatus::Active;
        let storage = nodes.iter().filter(|node| node.role == NodeRole::Storage);
        let mut loads: BTreeMap<NodeId, usize> =
            storage.map(|node| node.id).filter(is_active).map(|id| (id, 0)).collect();
        let previous = std::mem::take(&mut self.current);
        for (lane, base) in &self.base {
            let substitutes =
                previous.get(lane).into_iter().flatten().filter(|id| !base.contains(id));
            let kept = base.iter().chain(substitutes).copied().filter(is_active);
            let group = Vec::from_iter(kept.take(base.len()));
            group.iter().for_each(|id| *loads.entry(*id).or_default() += 1);
            self.current.insert(*lane, group);
        }
        for (lane, group) in &mut self.current {
            let base = &self.base[lane];
            let needs_standbys = base.iter().filter(|id| is_active(id)).count() < STANDBY_COUNT;
            while group.len() < base.len() {
                let count_in_site = |ids: &[NodeId], site: Site| {
                    ids.iter().filter(|id| get_node(id).site_id == site).count()
                };
                let get_rank = |id: &NodeId| {
                    let site = get_node(id).site_id;
                    let is_site_full = count_in_site(group, site) >= count_in_site(base, site);
                    let is_preferred = needs_standbys && self.standbys[lane].contains(id);
                    (!is_preferred, is_site_full, loads[id], compute_score(*lane, id.0))
                };
                let candidates = loads.keys().copied().filter(|id| !group.contains(id));
                let Some(substitute) = candidates.min_by_key(get_rank) else { break };
                *loads.entry(substitute).or_default() += 1;
                group.push(substitute);
            }
            group.sort_unstable();
        }
    }
}

/// Returns how many of each lane's `count` validators each site of `members` has: two in the lane's
/// home site, two in its fallback site, and the rest where the lane has the fewest.
fn count_validators_by_site(
    members: &BTreeMap<Site, Vec<NodeId>>,
    lanes: &[u16],
    count: usize,
    lane_sites: &[LaneSites],
    previous: &Groups,
) -> Vec<BTreeMap<Site, usize>> {
    let zeros: BTreeMap<Site, usize> = members.keys().map(|site| (*site, 0)).collect();
    let (mut counts, mut totals) = (vec![zeros.clone(); lanes.len()], zeros);
    for (lane_counts, sites) in counts.iter_mut().zip(lane_sites) {
        for site in [sites.home, sites.fallback] {
            let remaining_count = count - lane_counts.values().sum::<usize>();
            let target = VALIDATORS_PER_LANE_SITE.min(members[&site].len());
            let added_count = (target - lane_counts[&site]).min(remaining_count);
            *lane_counts.entry(site).or_default() += added_count;
            *totals.entry(site).or_default() += added_count;
        }
    }
    let node_count: usize = members.values().map(Vec::len).sum();
    for (lane, lane_counts) in lanes.iter().zip(&mut counts) {
        while lane_counts.values().sum::<usize>() < count {
            let get_rank = |(site, ids): &(&Site, &Vec<NodeId>)| {
                let (held_count, total) = (lane_counts[*site], totals[*site]);
                let previous_ids = previous.get(lane).into_iter().flatten();
                let previous_count = previous_ids.filter(|id| ids.contains(id)).count();
                // The loss of the site would leave fewer than two.
                let is_critical = held_count + 2 >= count;
                // A small site must not validate every lane.
                let is_overloaded = total * node_count >= 2 * count * lanes.len() * ids.len();
                let relative_load = (total + 1) * node_count / ids.len();
                (
                    is_critical,
                    is_overloaded,
                    held_count,
                    held_count >= previous_count,
                    relative_load,
                )
            };
            let candidates = members.iter().filter(|(site, ids)| lane_counts[*site] < ids.len());
            let (site, _) = candidates.min_by_key(get_rank).expect("the tier exceeds the count");
            *lane_counts.entry(*site).or_default() += 1;
            *totals.entry(*site).or_default() += 1;
        }
    }
    counts
}
