//! Genesis parameters that suit a network's node counts.

use std::{collections::BTreeSet, num::NonZeroU16};

use serde::Deserialize;
use veract_protocol::{NodeRole, Parameters};

use crate::PlannedNode;

/// Lanes of a small network: enough to spread validation over several leaders and cores.
const MIN_LANE_COUNT: usize = 4;
/// Under full replication each lane adds packets to every storage node, so lanes stay few.
const STORAGE_NODES_PER_FULL_LANE: usize = 5;
const MIN_SHARDS_PER_LANE: usize = 5;
/// Room for this many schedulers, however few a network starts with.
const MIN_SHARD_COUNT: usize = 20;
/// A failed scheduler's load spreads over this many others, and the role can grow by this factor.
const SHARDS_PER_SCHEDULER: usize = 2;
/// Any unit with a shard sends to any scheduler with one, so their packets grow with the product of
/// their counts. From this many of them on, those that share hosts cost more packets than they add
/// capacity, and the others stand by (journal/decisions/forwarders.md).
const MIN_CROWDED_WORKER_COUNT: usize = 100;
const ACTIVE_WORKERS_PER_HOST: usize = 2;
/// A hot process then shares its scheduler and committee with at most half of a lane.
const MIN_CROWDED_SHARDS_PER_LANE: usize = 2;

/// The `[parameters]` table of an inventory. Absent values are derived from the node counts.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ParameterOverrides {
    pub lane_count: Option<NonZeroU16>,
    pub shard_count: Option<u16>,
    pub replication_factor: Option<u16>,
    pub committee_size: Option<u8>,
    pub committee_threshold: Option<u8>,
    pub checkpoint_slots: Option<u64>,
    pub checkpoint_fuel: Option<u64>,
}

impl ParameterOverrides {
    pub(crate) fn size_parameters(&self, nodes: &[PlannedNode]) -> Parameters {
        self.size_for_hosts(&Vec::from_iter(
            nodes.iter().map(|node| (node.descriptor.role, &*node.host)),
        ))
    }

    /// Returns the parameters for `nodes`, each of which is a role and a host.
    pub(crate) fn size_for_hosts(&self, nodes: &[(NodeRole, &str)]) -> Parameters {
        let [scheduler_count, compute_count, storage_count] =
            [NodeRole::Scheduler, NodeRole::Compute, NodeRole::Storage]
                .map(|role| nodes.iter().filter(|node| node.0 == role).count());
        let is_partial =
            self.replication_factor.is_some_and(|factor| storage_count > factor.into());
        let leader_count =
            if is_partial { storage_count } else { storage_count / STORAGE_NODES_PER_FULL_LANE };
        // A scheduler is home to one lane, so more lanes than schedulers would leave some without.
        let sized_lane_count = leader_count.max(MIN_LANE_COUNT).min(scheduler_count).max(1);
        let lane_count = self.lane_count.map_or(sized_lane_count, |count| count.get().into());
        let saturate = |count: usize| u16::try_from(count).unwrap_or(u16::MAX);
        let defaults = Parameters::default();
        let committee_size = self.committee_size.unwrap_or(defaults.committee_size);
        let workers = nodes.iter().filter(|(role, _)| *role != NodeRole::Storage);
        let active_count =
            ACTIVE_WORKERS_PER_HOST * BTreeSet::from_iter(workers.map(|(_, host)| host)).len();
        let worker_count = scheduler_count + compute_count;
        let shards_per_lane =
            if worker_count >= MIN_CROWDED_WORKER_COUNT && worker_count > 2 * active_count {
                let workers_per_shard = 1 + usize::from(committee_size);
                MIN_CROWDED_SHARDS_PER_LANE.max(active_count / workers_per_shard / lane_count)
            } else {
                MIN_SHARDS_PER_LANE
                    .max(MIN_SHARD_COUNT.div_ceil(lane_count))
                    .max(SHARDS_PER_SCHEDULER * scheduler_count.div_ceil(lane_count))
                    .max(compute_count.div_ceil(lane_count))
            };
        Parameters {
            lane_count: saturate(lane_count),
            shard_count: self.shard_count.unwrap_or(saturate(lane_count * shards_per_lane)),
            replication_factor: self.replication_factor,
            committee_size,
            committee_threshold: self.committee_threshold.unwrap_or(committee_size / 2 + 1),
            checkpoint_slots: self.checkpoint_slots.unwrap_or(defaults.checkpoint_slots),
            checkpoint_fuel: self.checkpoint_fuel.unwrap_or(defaults.checkpoint_fuel),
        }
    }
}
