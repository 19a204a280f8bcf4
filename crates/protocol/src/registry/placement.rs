//! Deterministic placement of shards on schedulers and committees, and of lanes on storage nodes.

use std::{collections::BTreeMap, sync::Arc};

use super::{Node, NodeStatus};
use crate::{LaneId, NodeId, NodeRole, Parameters, RegistryVersion, ShardId};

/// A compute unit joins as many lanes as it takes to give each lane this many units.
const MIN_UNITS_PER_LANE: usize = 8;

/// The compute units of one shard, from registry `version` until the next committee.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Committee {
    pub version: RegistryVersion,
    /// In ascending order.
    pub members: Vec<NodeId>,
}

/// The nodes that serve each shard or lane number.
type Groups = BTreeMap<u16, Vec<NodeId>>;

#[derive(Clone, Debug, Default)]
pub(super) struct Placement {
    /// The lanes that each scheduler and compute unit received when it joined.
    pub node_lanes: BTreeMap<NodeId, Vec<LaneId>>,
    pub homes: Groups,
    /// Each shard's committee while no unit is suspended.
    base_committees: Groups,
    pub committees: Vec<Arc<Vec<Committee>>>,
    target_replicas: Groups,
    pub replica_sets: BTreeMap<LaneId, Vec<Vec<NodeId>>>,
}

impl Placement {
    /// Returns the active and suspended nodes of `role`.
    pub fn list_members(nodes: &[Node], role: NodeRole) -> Vec<NodeId> {
        let is_member = |node: &&Node| node.role == role && node.status <= NodeStatus::Suspended;
        nodes.iter().filter(is_member).map(|node| node.id).collect()
    }

    /// Ranks the active nodes of `role` for `shard`: those of `lane` first, then by rendezvous score.
    pub fn rank_substitutes(
        &self,
        nodes: &[Node],
        role: NodeRole,
        lane: LaneId,
        shard: ShardId,
    ) -> Vec<NodeId> {
        let active =
            nodes.iter().filter(|node| node.role == role && node.status == NodeStatus::Active);
        let mut ranking: Vec<_> = active.map(|node| node.id).collect();
        ranking.sort_by_cached_key(|id| (!self.is_in_lane(*id, lane), compute_score(shard.0, *id)));
        ranking
    }

    /// Adapts the placement to `nodes`, moving as little work as possible.
    pub fn update(&mut self, parameters: &Parameters, nodes: &[Node], version: RegistryVersion) {
        let schedulers = Self::list_members(nodes, NodeRole::Scheduler);
        let units = Self::list_members(nodes, NodeRole::Compute);
        let lanes_per_unit =
            (MIN_UNITS_PER_LANE * usize::from(parameters.lane_count)).div_ceil(units.len().max(1));
        self.assign_lanes(parameters, &schedulers, 1);
        self.assign_lanes(parameters, &units, lanes_per_unit);
        for lane in parameters.lanes() {
            let shards: Vec<_> = parameters.get_shards(lane).map(|shard| shard.0).collect();
            let [lane_schedulers, lane_units] = [&schedulers, &units].map(|ids| {
                ids.iter().copied().filter(|id| self.is_in_lane(*id, lane)).collect::<Vec<_>>()
            });
            rebalance(&mut self.homes, &shards, 1, &lane_schedulers);
            rebalance(
                &mut self.base_committees,
                &shards,
                parameters.committee_size.into(),
                &lane_units,
            );
        }
        self.update_committees(parameters, nodes, version);
        self.update_replica_sets(parameters, &Self::list_members(nodes, NodeRole::Storage));
    }

    fn is_in_lane(&self, id: NodeId, lane: LaneId) -> bool {
        self.node_lanes.get(&id).is_some_and(|lanes| lanes.contains(&lane))
    }

    /// Gives each new one of `members` the `lanes_per_node` lanes that have the fewest members.
    fn assign_lanes(&mut self, parameters: &Parameters, members: &[NodeId], lanes_per_node: usize) {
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
        parameters: &Parameters,
        nodes: &[Node],
        version: RegistryVersion,
    ) {
        let size = usize::from(parameters.committee_size);
        self.committees.resize(parameters.shard_count.into(), Arc::default());
        for shard in (0..parameters.shard_count).map(ShardId) {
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
    fn update_replica_sets(&mut self, parameters: &Parameters, members: &[NodeId]) {
        let lanes: Vec<_> = (0..parameters.lane_count).collect();
        let replica_count = parameters.replication_factor.map_or(members.len(), usize::from);
        rebalance(&mut self.target_replicas, &lanes, replica_count, members);
        self.target_replicas.insert(LaneId::CONTROL.0, members.to_vec());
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

/// The rendezvous score: the SplitMix64 finalizer of `key << 16 | node`. Lower scores rank first.
fn compute_score(key: u16, node: NodeId) -> u64 {
    let mut value =
        ((u64::from(key) << 16) | u64::from(node.0)).wrapping_add(0x9e37_79b9_7f4a_7c15);
    value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

/// Gives the group of each of `keys` up to `size` of `members`, in ascending order, so that the
/// members' group counts differ by at most one.
fn rebalance(groups: &mut Groups, keys: &[u16], size: usize, members: &[NodeId]) {
    let mut loads: BTreeMap<NodeId, usize> = members.iter().map(|id| (*id, 0)).collect();
    let mut selected: Vec<_> =
        keys.iter().map(|key| (*key, groups.remove(key).unwrap_or_default())).collect();
    for (_, group) in &mut selected {
        group.retain(|id| loads.get_mut(id).map(|load| *load += 1).is_some());
    }
    for (key, group) in selected.iter_mut().filter(|(_, group)| group.len() < size) {
        let mut candidates: Vec<_> =
            members.iter().copied().filter(|id| !group.contains(id)).collect();
        candidates.sort_by_cached_key(|id| (loads[id], compute_score(*key, *id)));
        for id in candidates.into_iter().take(size - group.len()) {
            *loads.entry(id).or_default() += 1;
            group.push(id);
        }
    }
    loop {
        let by_load = loads.iter().map(|(id, load)| (*load, *id));
        let Some(((low, receiver), (high, donor))) = by_load.clone().min().zip(by_load.max())
        else {
            break;
        };
        if high <= low + 1 {
            break;
        }
        let (_, group) = (selected.iter_mut())
            .find(|(_, group)| group.contains(&donor) && !group.contains(&receiver))
            .expect("the donor is in more groups than the receiver");
        group.retain(|id| *id != donor);
        group.push(receiver);
        loads.extend([(donor, high - 1), (receiver, low + 1)]);
    }
    selected.iter_mut().for_each(|(_, group)| group.sort_unstable());
    groups.extend(selected);
}
