//! Deterministic placement of shards on schedulers and committees, and of lanes on storage nodes.

use std::{collections::BTreeMap, sync::Arc};

use super::{
    Node, NodeStatus, Registry,
    groups::{Groups, compute_score, fill_group, rebalance},
    lane_members::LaneMembers,
    sites::{
        LaneSites, Site, assign_lane_sites, count_lanes_by_site, count_replicas_by_site,
        group_members,
    },
    validators::ValidatorPlacement,
};
use crate::{CurrentParameters, LaneId, NodeId, NodeRole, RegistryVersion, ShardId};

/// A compute unit joins as many lanes as it takes to give each lane this many units.
const MIN_UNITS_PER_LANE: usize = 8;

/// The compute units of one shard, from registry `version` until the next committee.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Committee {
    pub version: RegistryVersion,
    /// In ascending order.
    pub members: Vec<NodeId>,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Placement {
    /// Indexed by lane. It is empty unless the lanes have sites.
    pub lane_sites: Vec<LaneSites>,
    /// The lanes of each scheduler and compute unit.
    pub node_lanes: BTreeMap<NodeId, Vec<LaneId>>,
    pub homes: Groups,
    /// Each shard's committee while no unit is suspended.
    base_committees: Groups,
    pub committees: Vec<Arc<Vec<Committee>>>,
    /// Whether the registry has a `SetSitesV2` command.
    pub avoids_minority_sites: bool,
    target_replicas: Groups,
    pub replica_sets: BTreeMap<LaneId, Vec<Vec<NodeId>>>,
    pub validators: ValidatorPlacement,
}

impl Registry {
    /// Returns the index of the replica set to which `lane` moves from set `membership`.
    ///
    /// The nodes that the latest set lacks may be down for good. So a lane skips each set that would
    /// add one of them, and each that drops a member while it needs one of them for a quorum.
    pub fn find_next_membership(&self, lane: LaneId, membership: usize) -> Option<usize> {
        let sets = self.get_replica_sets(lane);
        let (current, latest) = (sets.get(membership)?, sets.last()?);
        (membership + 1..sets.len()).find(|index| {
            let set = &sets[*index];
            set.iter().all(|id| current.contains(id) || latest.contains(id))
                && (current.iter().all(|id| set.contains(id))
                    || 2 * set.iter().filter(|id| latest.contains(id)).count() > set.len())
        })
    }
}

impl Placement {
    /// Returns the active and suspended nodes of `role`.
    pub fn list_members(nodes: &[Node], role: NodeRole) -> Vec<NodeId> {
        let members = nodes.iter().filter(|node| node.role == role && node.is_member());
        members.map(|node| node.id).collect()
    }

    /// Ranks the active nodes of `role` for `shard`: those of `lane` first, then by site, and then
    /// by rendezvous score.
    pub fn rank_substitutes(
        &self,
        nodes: &[Node],
        role: NodeRole,
        lane: LaneId,
        shard: ShardId,
    ) -> Vec<NodeId> {
        // A storage node is suspended only as a validator, and keeps its objects.
        let max_status =
            if role == NodeRole::Storage { NodeStatus::Suspended } else { NodeStatus::Active };
        let active = nodes.iter().filter(|node| node.role == role && node.status <= max_status);
        let mut ranking: Vec<_> = active.map(|node| node.id).collect();
        // The registry does not know which schedulers are down. If all those of a lane are, their
        // site is probably lost, and each offer to its other schedulers would cost a timeout.
        let avoids_home = role == NodeRole::Scheduler
            && ranking.iter().filter(|id| self.is_in_lane(**id, lane)).count() > 1;
        let sites = self.lane_sites.get(usize::from(lane.0)).filter(|_| role != NodeRole::Storage);
        ranking.sort_by_cached_key(|id| {
            let site = nodes[usize::from(id.0)].site_id;
            let tier = match sites {
                _ if self.is_in_lane(*id, lane) => 0,
                Some(sites) if site == sites.home && avoids_home => 4,
                Some(sites) if site == sites.home => 1,
                Some(sites) if site == sites.fallback => 2,
                _ => 3,
            };
            (tier, compute_score(shard.0, id.0))
        });
        ranking
    }

    /// Adapts the placement to `nodes`, moving as little work as possible. A network that has grown
    /// balances it in steps, and takes one only if this version `may_move_work`.
    pub fn update(
        &mut self,
        parameters: &CurrentParameters,
        nodes: &[Node],
        version: RegistryVersion,
        may_move_work: bool,
    ) {
        self.update_replica_sets(parameters, nodes);
        let lane_counts = count_lanes_by_site(parameters, nodes);
        if lane_counts.is_empty() {
            if !std::mem::take(&mut self.lane_sites).is_empty() {
                self.node_lanes.clear();
            }
        } else {
            let has_replica = |lane: LaneId, site: Site| {
                let replicas = &self.target_replicas[&lane.0];
                replicas.iter().any(|id| nodes[usize::from(id.0)].site_id == site)
            };
            self.lane_sites =
                assign_lane_sites(parameters, nodes, &lane_counts, &self.lane_sites, has_replica);
        }
        if !parameters.has_grown() {
            self.place_genesis_groups(parameters, nodes);
        } else if may_move_work {
            self.place_grown_groups(parameters, nodes, NodeRole::Scheduler);
            self.place_grown_groups(parameters, nodes, NodeRole::Compute);
        }
        if !self.lane_sites.is_empty() {
            self.add_remote_members(parameters, &Self::list_members(nodes, NodeRole::Compute));
        }
        self.update_committees(parameters, nodes, version);
        self.validators.update(parameters, nodes, &self.lane_sites);
    }

    /// Places the homes and base committees of a network that has only the lanes of its genesis.
    fn place_genesis_groups(&mut self, parameters: &CurrentParameters, nodes: &[Node]) {
        let schedulers = Self::list_members(nodes, NodeRole::Scheduler);
        let units = Self::list_members(nodes, NodeRole::Compute);
        if self.lane_sites.is_empty() {
            let lanes_per_unit = (MIN_UNITS_PER_LANE * usize::from(parameters.lane_count))
                .div_ceil(units.len().max(1));
            self.assign_lanes(parameters, &schedulers, 1);
            self.assign_lanes(parameters, &units, lanes_per_unit);
        } else {
            self.assign_site_lanes(parameters, nodes, NodeRole::Scheduler, 1);
            self.assign_site_lanes(parameters, nodes, NodeRole::Compute, MIN_UNITS_PER_LANE);
        }
        let committee_size = usize::from(parameters.committee_size);
        for lane in parameters.lanes() {
            let shards: Vec<_> = parameters.get_shards(lane).map(|shard| shard.0).collect();
            let [lane_schedulers, lane_units] = [&schedulers, &units].map(|ids| {
                ids.iter().copied().filter(|id| self.is_in_lane(*id, lane)).collect::<Vec<_>>()
            });
            rebalance(&mut self.homes, &shards, |_| 1, &lane_schedulers);
            rebalance(&mut self.base_committees, &shards, |_| committee_size, &lane_units);
        }
    }

    /// Places the homes or the base committees, by `role`, of a network with added lanes.
    fn place_grown_groups(
        &mut self,
        parameters: &CurrentParameters,
        nodes: &[Node],
        role: NodeRole,
    ) {
        let pools = match self.lane_sites.is_empty() {
            true => BTreeMap::from([(None, Self::list_members(nodes, role))]),
            false => group_members(nodes, role),
        };
        let (groups, min_count) = match role {
            NodeRole::Scheduler => (&mut self.homes, 1),
            _ => (&mut self.base_committees, MIN_UNITS_PER_LANE),
        };
        let get_size = |lane| match role {
            NodeRole::Scheduler => 1,
            _ => parameters.get_lane_range(lane).committee_size.into(),
        };
        for (site, members) in pools {
            let is_local = |lane: &LaneId| {
                self.lane_sites.get(usize::from(lane.0)).is_none_or(|sites| sites.home == site)
            };
            let lanes = Vec::from_iter(parameters.lanes().filter(is_local));
            let pool = LaneMembers::new(parameters, groups, &self.node_lanes, &members, &lanes);
            self.node_lanes.extend(pool.place_groups(min_count, get_size));
        }
    }

    /// Spreads the lanes of each site over its members of `role`, at least `min_node_count` of them
    /// per lane if it has that many.
    fn assign_site_lanes(
        &mut self,
        parameters: &CurrentParameters,
        nodes: &[Node],
        role: NodeRole,
        min_node_count: usize,
    ) {
        for (site, members) in group_members(nodes, role) {
            let is_local = |lane: &LaneId| self.lane_sites[usize::from(lane.0)].home == site;
            let lanes: Vec<_> = parameters.lanes().filter(is_local).collect();
            let lanes_per_node = (min_node_count * lanes.len()).div_ceil(members.len());
            rebalance(&mut self.node_lanes, &members, |_| lanes_per_node, &lanes);
        }
    }

    /// Completes the committees of sites that have too few units with the least loaded `units`.
    fn add_remote_members(&mut self, parameters: &CurrentParameters, units: &[NodeId]) {
        let mut loads: BTreeMap<NodeId, usize> = units.iter().map(|id| (*id, 0)).collect();
        self.base_committees.values().flatten().for_each(|id| *loads.entry(*id).or_default() += 1);
        for (shard, group) in &mut self.base_committees {
            let size = parameters.get_shard_range(ShardId(*shard)).committee_size;
            fill_group(*shard, group, size.into(), &mut loads);
            group.sort_unstable();
        }
    }

    fn is_in_lane(&self, id: NodeId, lane: LaneId) -> bool {
        self.node_lanes.get(&id).is_some_and(|lanes| lanes.contains(&lane))
    }

    /// Gives each new one of `members` the `lanes_per_node` lanes that have the fewest members.
    fn assign_lanes(
        &mut self,
        parameters: &CurrentParameters,
        members: &[NodeId],
        lanes_per_node: usize,
    ) {
        let mut counts = vec![0_usize; parameters.lane_count.into()];
        for lane in members.iter().filter_map(|id| self.node_lanes.get(id)).flatten() {
            counts[usize::from(lane.0)] += 1;
        }
        for id in members {
            self.node_lanes.entry(*id).or_insert_with(|| {
                let mut lanes: Vec<_> = parameters.lanes().collect();
                lanes.sort_by_key(|lane| counts[usize::from(lane.0)]);
                lanes.truncate(lanes_per_node);
                lanes.iter().for_each(|lane| counts[usize::from(lane.0)] += 1);
                lanes
            });
        }
    }

    fn update_committees(
        &mut self,
        parameters: &CurrentParameters,
        nodes: &[Node],
        version: RegistryVersion,
    ) {
        self.committees.resize(parameters.shard_count.into(), Arc::default());
        for shard in (0..parameters.shard_count).map(ShardId) {
            let size = usize::from(parameters.get_shard_range(shard).committee_size);
            let (mut members, suspended): (Vec<NodeId>, Vec<NodeId>) = self.base_committees
                [&shard.0]
                .iter()
                .partition(|id| nodes[usize::from(id.0)].status == NodeStatus::Active);
            if members.len() < size {
                let mut substitutes = self.rank_substitutes(
                    nodes,
                    NodeRole::Compute,
                    parameters.get_lane(shard),
                    shard,
                );
                substitutes.retain(|id| !members.contains(id));
                members.extend(substitutes.into_iter().chain(suspended));
                members.truncate(size);
            }
            members.sort_unstable();
            let history = &mut self.committees[usize::from(shard.0)];
            if history.last().is_none_or(|committee| committee.members != members) {
                Arc::make_mut(history).push(Committee { version, members });
            }
        }
    }

    /// Appends replica sets that reach each lane's target one node at a time, additions first.
    fn update_replica_sets(&mut self, parameters: &CurrentParameters, nodes: &[Node]) {
        let members = Self::list_members(nodes, NodeRole::Storage);
        let lanes: Vec<_> = (0..parameters.lane_count).collect();
        let members_by_site = group_members(nodes, NodeRole::Storage);
        match parameters.replication_factor.map(usize::from) {
            Some(replica_count) if !members_by_site.contains_key(&None) => {
                let counts = count_replicas_by_site(
                    &members_by_site,
                    parameters.lane_count,
                    replica_count,
                    self.avoids_minority_sites,
                );
                let previous = std::mem::take(&mut self.target_replicas);
                for (site, site_members) in &members_by_site {
                    let mut groups = previous.clone();
                    let get_size = |lane: u16| counts[usize::from(lane)][site];
                    rebalance(&mut groups, &lanes, get_size, site_members);
                    for lane in &lanes {
                        self.target_replicas.entry(*lane).or_default().extend(&groups[lane]);
                    }
                }
                self.target_replicas.values_mut().for_each(|target| target.sort_unstable());
            }
            replica_count => {
                let get_size = |_| replica_count.unwrap_or(members.len());
                rebalance(&mut self.target_replicas, &lanes, get_size, &members);
            }
        }
        self.target_replicas.insert(LaneId::CONTROL.0, members);
        for (lane, target) in &self.target_replicas {
            let sets =
                self.replica_sets.entry(LaneId(*lane)).or_insert_with(|| vec![target.clone()]);
            let mut current = sets[sets.len() - 1].clone();
            for id in target {
                if let Err(index) = current.binary_search(id) {
                    current.insert(index, *id);
                    sets.push(current.clone());
                }
            }
            while let Some(index) = current.iter().position(|id| target.binary_search(id).is_err())
            {
                current.remove(index);
                sets.push(current.clone());
            }
        }
    }
}
