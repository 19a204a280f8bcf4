//! Adds lanes to a running network, in two commands.
//!
//! The first creates the lanes, and raises the shard count of new entries, which bounds `send`. The
//! second opens them to new processes. The administrator signs it once every lane requires the
//! first, so no process learns of an id to which it cannot send.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use super::Registry;
use crate::{
    EntryFlags, LaneId, LaneRange, NodeId, NodeRole, NodeStatus, Parameters, RegistryVersion,
    Result, ShardId, ensure,
    limits::{MAX_LANE_COUNT, check_limit},
};

/// The lanes that one command appends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LaneAddition {
    pub lane_count: u16,
    pub shards_per_lane: u16,
    /// Neither may be below that of the genesis.
    pub committee_size: u8,
    pub committee_threshold: u8,
}

impl From<&LaneRange> for LaneAddition {
    fn from(range: &LaneRange) -> Self {
        let LaneRange { lane_count, shard_count, committee_size, committee_threshold, .. } = *range;
        let shards_per_lane = shard_count / lane_count;
        Self { lane_count, shards_per_lane, committee_size, committee_threshold }
    }
}

impl Registry {
    /// Returns the flags that every entry of `shard` has at `version`.
    pub fn get_entry_flags(&self, shard: ShardId, version: RegistryVersion) -> EntryFlags {
        let range = self.parameters.get_last_range_at(version);
        // The children of a process with a higher threshold keep that.
        let spreads_spawns = range.first_lane > 0
            && range.opened_version.is_some_and(|opened| opened <= version)
            && self.get_threshold(shard) == self.min_threshold();
        EntryFlags::new(range.end_shard(), false, false)
            .with_flag(EntryFlags::SPREAD_SPAWNS, spreads_spawns)
    }

    /// Returns the active schedulers that are no shard's home, and the active compute units that are
    /// in no committee.
    pub fn list_idle_nodes(&self) -> Vec<NodeId> {
        let mut has_work = vec![false; self.nodes.len()];
        for shard in (0..self.parameters.shard_count).map(ShardId) {
            for id in self.get_committee(shard).iter().copied().chain(self.get_home(shard)) {
                has_work[usize::from(id.0)] = true;
            }
        }
        let idle = self.nodes.iter().zip(has_work).filter(|(node, has_work)| {
            !has_work && node.role != NodeRole::Storage && node.status == NodeStatus::Active
        });
        idle.map(|(node, _)| node.id).collect()
    }

    pub(super) fn add_lanes(&mut self, addition: LaneAddition) -> Result<()> {
        let LaneAddition { lane_count, shards_per_lane, committee_size, committee_threshold } =
            addition;
        let current = *self.parameters;
        ensure!(
            self.parameters.get_closed_range().is_none(),
            Malformed,
            "the lanes that were added last are not open yet"
        );
        let shard_count = u32::from(lane_count) * u32::from(shards_per_lane);
        let lane_total = u32::from(current.lane_count) + u32::from(lane_count);
        check_limit("lane count", lane_total, MAX_LANE_COUNT.into())?;
        check_limit("shard count", u32::from(current.shard_count) + shard_count, u16::MAX.into())?;
        let shard_count = shard_count as u16;
        Parameters { lane_count, shard_count, committee_size, committee_threshold, ..current }
            .validate()?;
        ensure!(
            committee_size >= current.committee_size
                && committee_threshold >= current.committee_threshold,
            Malformed,
            "a committee of {committee_threshold} of {committee_size} is below that of the genesis, {} of {}",
            current.committee_threshold,
            current.committee_size
        );
        let range = LaneRange {
            version: self.version,
            opened_version: None,
            first_lane: current.lane_count,
            lane_count,
            first_shard: current.shard_count,
            shard_count,
            committee_size,
            committee_threshold,
        };
        self.parameters.append_range(range);
        if current.has_cuts() {
            // The blocks and reports of every lane name the replica sets of the cuts.
            let replica_sets = &mut Arc::make_mut(&mut self.placement).replica_sets;
            let sets = replica_sets[&LaneId(0)].clone();
            replica_sets.extend(range.lanes().map(|lane| (lane, sets.clone())));
        }
        self.check_member_count(NodeRole::Compute)
    }

    pub(super) fn open_lanes(&mut self) -> Result<()> {
        ensure!(self.parameters.get_closed_range().is_some(), Malformed, "all lanes are open");
        self.parameters.open_last_range(self.version);
        Ok(())
    }
}
