//! Adds to a backup the checkpoints that only other storage nodes hold.

use std::sync::Arc;

use veract_log_store::{Disk, OfflineObjects, StoreImage};
use veract_node::{CheckpointCopier, CopyError, CopySources};
use veract_protocol::{LaneId, Registry};

use super::create_client;
use crate::commands::block_on;
use crate::failure::{Classify, CommandResult};

#[derive(Default)]
pub struct FetchedCheckpoints {
    pub written_bytes: u64,
    /// Whether the backup has every checkpoint of its lanes that the network keeps.
    pub is_complete: bool,
}

/// Fetches the checkpoints of `lanes` that `destination`, whose logs are `image`, lacks. They can be
/// recomputed, so a failure of the network is no error.
pub fn fetch_checkpoints(
    destination: Arc<dyn Disk>,
    image: &StoreImage,
    registry: &Registry,
    lanes: impl Iterator<Item = LaneId>,
) -> CommandResult<FetchedCheckpoints> {
    let objects = OfflineObjects::open(destination, registry.network_id()).or_unavailable()?;
    let initial_bytes = objects.count_stored_bytes();
    let copy_lanes = |copier: &mut CheckpointCopier| {
        let mut is_complete = true;
        for lane in lanes {
            let has_slot = |process, slot| match image.find_slot_height(lane, process, slot) {
                // A slot in a lost segment precedes the end of the log.
                Err(error) if image.store().open_lane(lane).is_accepted_loss(&error) => Ok(true),
                height => Ok(height?.is_some()),
            };
            for shard in registry.parameters().get_shards(lane) {
                match copier.copy_shard(shard, CopySources::AllNodes, has_slot) {
                    Ok(outcome) => is_complete &= !outcome.is_uncertain,
                    Err(CopyError::Network(_)) => return Ok(false),
                    Err(CopyError::Store(error)) => return Err(error).or_unavailable(),
                }
            }
        }
        Ok(is_complete)
    };
    let is_complete = block_on(async {
        let client = create_client(registry.clone());
        if client.refresh_registry().await.is_err() {
            return Ok(false);
        }
        tokio::task::block_in_place(|| copy_lanes(&mut CheckpointCopier::new(&client, &objects)))
    })?;
    Ok(FetchedCheckpoints {
        written_bytes: objects.count_stored_bytes() - initial_bytes,
        is_complete,
    })
}
