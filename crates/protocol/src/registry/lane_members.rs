//! Places homes and committees in a network that has grown.
//!
//! Its lanes differ in size, and its oldest nodes have served all of the first lanes. So a node's
//! load counts over all lanes, and a node leaves a lane in which it has no shard.

use std::collections::{BTreeMap, BTreeSet};

use super::groups::{Groups, fill_group};
use crate::{CurrentParameters, LaneId, NodeId};

/// The nodes of one role that serve some lanes: all of them, or those of one site.
pub(super) struct LaneMembers<'a> {
    parameters: &'a CurrentParameters,
    groups: &'a mut Groups,
    lanes: BTreeMap<LaneId, BTreeSet<NodeId>>,
    /// The number of groups of each node.
    loads: BTreeMap<NodeId, usize>,
    /// The shards whose group has changed. Each loses at most one working member per version, so
    /// that a threshold of it keeps its states.
    changed_shards: BTreeSet<u16>,
}

impl<'a> LaneMembers<'a> {
    /// Removes all but `members` from the `groups` of `lanes`.
    pub fn new(
        parameters: &'a CurrentParameters,
        groups: &'a mut Groups,
        node_lanes: &BTreeMap<NodeId, Vec<LaneId>>,
        members: &[NodeId],
        lanes: &[LaneId],
    ) -> Self {
        let mut loads: BTreeMap<_, _> = members.iter().map(|id| (*id, 0)).collect();
        let mut changed_shards = BTreeSet::new();
        let list_lane_members = |lane: &LaneId| {
            let has_lane = |id: &NodeId| node_lanes.get(id).is_some_and(|own| own.contains(lane));
            let mut lane_members = BTreeSet::from_iter(members.iter().copied().filter(has_lane));
            for shard in parameters.get_shards(*lane) {
                let group = groups.entry(shard.0).or_default();
                if group.extract_if(.., |id| !loads.contains_key(id)).count() > 0 {
                    changed_shards.insert(shard.0);
                }
                group.iter().for_each(|id| *loads.entry(*id).or_default() += 1);
                lane_members.extend(&*group);
            }
            (*lane, lane_members)
        };
        let lanes = lanes.iter().map(list_lane_members).collect();
        Self { parameters, groups, lanes, loads, changed_shards }
    }

    /// Gives each lane at least `min_count` members and each of its shards `get_size(lane)`, as far
    /// as there are that many. Returns the lanes of each member.
    pub fn place_groups(
        mut self,
        min_count: usize,
        get_size: impl Fn(LaneId) -> usize,
    ) -> BTreeMap<NodeId, Vec<LaneId>> {
        let lanes = Vec::from_iter(self.lanes.keys().copied());
        self.join_lanes(&lanes, min_count);
        lanes.iter().for_each(|lane| self.fill_groups(*lane, get_size(*lane)));
        lanes.iter().for_each(|lane| self.balance_lane(*lane));
        self.leave_unserved_lanes(min_count)
    }

    fn add_member(&mut self, lane: LaneId, id: NodeId) {
        self.lanes.entry(lane).or_default().insert(id);
    }

    fn join_lanes(&mut self, lanes: &[LaneId], min_count: usize) {
        let mut members = Vec::from_iter(self.loads.keys().copied());
        members.sort_by_key(|id| self.loads[id]);
        let count_lanes = |total: usize| (min_count * total).div_ceil(members.len());
        let new_lanes = Vec::from_iter(lanes.iter().filter(|lane| self.lanes[lane].is_empty()));
        for id in &members {
            let mut ranking = new_lanes.clone();
            ranking.sort_by_key(|lane| self.lanes[lane].len());
            ranking.truncate(count_lanes(new_lanes.len()));
            ranking.into_iter().for_each(|lane| self.add_member(*lane, *id));
        }
        for id in &members {
            if self.lanes.values().all(|lane_members| !lane_members.contains(id)) {
                let mut ranking = lanes.to_vec();
                ranking.sort_by_cached_key(|lane| {
                    let total: usize = self.lanes[lane].iter().map(|id| self.loads[id]).sum();
                    std::cmp::Reverse(1_000 * total / self.lanes[lane].len())
                });
                ranking.truncate(count_lanes(lanes.len()));
                ranking.into_iter().for_each(|lane| self.add_member(lane, *id));
            }
        }
        for lane_members in self.lanes.values_mut() {
            let mut others = members.iter();
            while lane_members.len() < min_count
                && let Some(id) = others.next()
            {
                lane_members.insert(*id);
            }
        }
    }

    fn fill_groups(&mut self, lane: LaneId, size: usize) {
        let mut loads = self.lanes[&lane].iter().map(|id| (*id, self.loads[id])).collect();
        for shard in self.parameters.get_shards(lane) {
            fill_group(shard.0, self.groups.entry(shard.0).or_default(), size, &mut loads);
        }
        self.loads.extend(loads);
    }

    fn balance_lane(&mut self, lane: LaneId) {
        loop {
            let get_rank = |id: &NodeId| (self.loads[id], *id);
            let Some((low, receiver)) = self.lanes[&lane].iter().map(get_rank).min() else { break };
            let shards = self.parameters.get_shards(lane).map(|shard| shard.0).filter(|shard| {
                !self.changed_shards.contains(shard) && !self.groups[shard].contains(&receiver)
            });
            let donors = shards
                .filter_map(|shard| Some((self.groups[&shard].iter().map(get_rank).max()?, shard)));
            let Some(((high, donor), shard)) =
                donors.max().filter(|((high, _), _)| *high > low + 1)
            else {
                break;
            };
            let group = self.groups.entry(shard).or_default();
            group.retain(|id| *id != donor);
            group.push(receiver);
            self.changed_shards.insert(shard);
            self.loads.extend([(donor, high - 1), (receiver, low + 1)]);
        }
        for shard in self.parameters.get_shards(lane) {
            self.groups.entry(shard.0).or_default().sort_unstable();
        }
    }

    fn leave_unserved_lanes(self, min_count: usize) -> BTreeMap<NodeId, Vec<LaneId>> {
        let mut node_lanes: BTreeMap<_, _> =
            self.loads.keys().map(|id| (*id, Vec::new())).collect();
        for (lane, lane_members) in &self.lanes {
            lane_members.iter().for_each(|id| node_lanes.entry(*id).or_default().push(*lane));
        }
        for (lane, lane_members) in &self.lanes {
            let shards = self.parameters.get_shards(*lane);
            let serving = BTreeSet::from_iter(shards.flat_map(|shard| &self.groups[&shard.0]));
            let mut member_count = lane_members.len();
            for id in lane_members.iter().filter(|id| !serving.contains(id)) {
                let own_lanes = node_lanes.entry(*id).or_default();
                if member_count > min_count && own_lanes.len() > 1 {
                    own_lanes.retain(|other| other != lane);
                    member_count -= 1;
                }
            }
        }
        node_lanes
    }
}
