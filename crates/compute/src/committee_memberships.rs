//! The committee memberships that the registry gives a unit.

use veract_protocol::{LaneId, NodeId, Registry, ShardId};

/// Returns the shards of `lane` whose current committee includes `unit`, in ascending order.
pub fn list_served_shards(registry: &Registry, unit: NodeId, lane: LaneId) -> Vec<ShardId> {
    let shards = registry.parameters().get_shards(lane);
    shards.filter(|shard| registry.get_committee(*shard).contains(&unit)).collect()
}

/// Returns the lanes in which `unit` is a committee member.
pub fn list_served_lanes(registry: &Registry, unit: NodeId) -> Vec<LaneId> {
    let lanes = registry.parameters().lanes();
    lanes.filter(|lane| !list_served_shards(registry, unit, *lane).is_empty()).collect()
}
