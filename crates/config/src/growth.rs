//! The lanes to add for a network's current nodes.

use veract_protocol::{LaneAddition, NodeStatus, Parameters, Registry};

use crate::ParameterOverrides;

/// The first leaves room for nodes that are added later. The second is a lane of 1,000 nodes.
const MIN_SHARDS_PER_LANE: u16 = 10;
const MAX_SHARDS_PER_LANE: u16 = 40;

/// Returns the parameters of a new network with the members of `registry`.
pub fn size_current_members(registry: &Registry) -> Parameters {
    let members = registry.nodes().iter().filter(|node| node.status <= NodeStatus::Suspended);
    let nodes = Vec::from_iter(members.map(|node| {
        (node.role, node.address.rsplit_once(':').map_or(&*node.address, |(host, _)| host))
    }));
    let replication_factor = registry.parameters().replication_factor;
    ParameterOverrides { replication_factor, ..ParameterOverrides::default() }
        .size_for_hosts(&nodes)
}

/// Returns the addition of `lane_count` lanes, or by default of as many as it takes, that comes closest
/// to the lanes and shards of a new network with the members of `registry`.
pub fn plan_lane_addition(registry: &Registry, lane_count: Option<u16>) -> LaneAddition {
    let (current, sized) = (registry.parameters(), size_current_members(registry));
    let missing_shard_count = sized.shard_count.saturating_sub(current.shard_count);
    let lane_count = lane_count.unwrap_or_else(|| {
        let missing_lane_count = sized.lane_count.saturating_sub(current.lane_count);
        missing_lane_count.max(missing_shard_count.div_ceil(MAX_SHARDS_PER_LANE)).max(1)
    });
    let shards_per_lane = missing_shard_count.div_ceil(lane_count.max(1));
    // Crowded hosts have far fewer.
    let min_count = MIN_SHARDS_PER_LANE.min(2 * (sized.shard_count / sized.lane_count));
    LaneAddition {
        lane_count,
        shards_per_lane: shards_per_lane.clamp(min_count, MAX_SHARDS_PER_LANE),
        committee_size: current.committee_size,
        committee_threshold: current.committee_threshold,
    }
}
