//! Finds the lanes that a storage node does not replicate, although it may keep their old blocks.

use std::sync::Arc;

use veract_config::NodeConfig;
use veract_log_store::Disk;
use veract_protocol::{LaneId, Registry};

use super::node_files::find_node_key;
use super::open_image;
use crate::failure::CommandResult;

/// Returns the lanes whose latest and active replica sets both lack the node of `config`. The active
/// set is the later one of `get_certified_membership` and that of the last block on `disk`.
pub(super) fn list_unreplicated_lanes(
    config: &NodeConfig,
    disk: &Arc<dyn Disk>,
    registry: &Registry,
    get_certified_membership: impl Fn(LaneId) -> Option<u32>,
) -> CommandResult<Vec<LaneId>> {
    let key = find_node_key(config)?.filter(|_| !registry.parameters().has_cuts());
    let Some(node) = key.and_then(|key| registry.find_node_by_key(&key)) else {
        return Ok(Vec::new());
    };
    let image = open_image(disk.clone(), &config.data_directory, registry.network_id())?;
    let is_replica = |lane: LaneId| {
        let log = image.store().open_lane(lane);
        let stored = match log.read_block(log.get_last_height()) {
            Ok(block) => Some(block.metadata.membership),
            Err(_) => log.get_certificate().map(|certificate| certificate.vote.membership),
        };
        let active = stored.max(get_certified_membership(lane)).unwrap_or(0) as usize;
        registry.get_replicas(lane).contains(&node.id)
            || registry.get_replica_sets(lane).get(active).is_none_or(|set| set.contains(&node.id))
    };
    Ok(registry.parameters().lanes().filter(|lane| !is_replica(*lane)).collect())
}
