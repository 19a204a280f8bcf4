//! The size of a new cluster.

use std::iter::repeat_n;
use std::num::NonZeroU16;
use std::ops::RangeInclusive;
use std::path::Path;

use veract_config::{Admission, Inventory, NodeGroup, ParameterOverrides};
use veract_protocol::{NodeRole, Parameters};

use crate::Result;
use crate::ports::reserve_port_pairs;

/// Nodes on one machine share its cores and its disk, and packets grow with the square of the lane
/// count. So a small cluster gets fewer lanes than schedulers (journal/decisions/batch-overhead.md).
const SMALL_CLUSTER_LANE_COUNT: NonZeroU16 = NonZeroU16::new(2).unwrap();
const SMALL_CLUSTER_SCHEDULER_COUNTS: RangeInclusive<usize> = 3..=4;

/// Node counts and genesis parameters. The default is the standard cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Layout {
    pub scheduler_count: usize,
    pub compute_count: usize,
    pub storage_count: usize,
    /// `None` replicates every lane on every storage node.
    pub replication_factor: Option<u16>,
    /// `None` selects the default of [`Parameters::checkpoint_slots`].
    pub checkpoint_slots: Option<u64>,
}

impl Default for Layout {
    fn default() -> Self {
        Self {
            scheduler_count: 4,
            compute_count: 5,
            storage_count: 5,
            replication_factor: None,
            checkpoint_slots: None,
        }
    }
}

impl Layout {
    /// Reserves ports for the cluster in `directory`, and returns its inventory.
    pub(crate) fn build_inventory(&self, directory: &Path) -> Result<Inventory> {
        let roles: Vec<_> = repeat_n(NodeRole::Storage, self.storage_count)
            .chain(repeat_n(NodeRole::Scheduler, self.scheduler_count))
            .chain(repeat_n(NodeRole::Compute, self.compute_count))
            .collect();
        let is_small = SMALL_CLUSTER_SCHEDULER_COUNTS.contains(&self.scheduler_count);
        let parameters = ParameterOverrides {
            replication_factor: self.replication_factor,
            checkpoint_slots: self.checkpoint_slots,
            lane_count: is_small.then_some(SMALL_CLUSTER_LANE_COUNT),
            shard_count: is_small.then(|| Parameters::default().shard_count),
            ..Default::default()
        };
        let nodes = build_loopback_groups(directory, &roles)?;
        Ok(Inventory { nodes, parameters, admission: Admission::Open, ..Inventory::default() })
    }
}

/// Returns one group of one node per entry of `roles`, on newly reserved loopback ports.
pub(crate) fn build_loopback_groups(
    directory: &Path,
    roles: &[NodeRole],
) -> Result<Vec<NodeGroup>> {
    let ports = reserve_port_pairs(directory, roles.len())?;
    let build_group =
        |(&role, port)| NodeGroup { port: Some(port), ..NodeGroup::new(role, "127.0.0.1") };
    Ok(roles.iter().zip(ports).map(build_group).collect())
}
