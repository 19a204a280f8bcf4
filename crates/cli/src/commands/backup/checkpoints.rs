//! Adds to a backup the checkpoints that only other storage nodes hold.

use std::sync::Arc;

use veract_client::Client;
use veract_log_store::{Disk, OfflineObjects, StoreImage};
use veract_node::{CheckpointCopier, CopyError, CopySources};
use veract_protocol::{Height, LaneId, ProcessId, Registry, Slot};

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
    let copy_lanes = |client: &Client| {
        let (mut copier, mut is_complete) = (CheckpointCopier::new(client, &objects), true);
        for lane in lanes {
            let log = image.store().open_lane(lane);
            let has_index = log.is_index_complete();
            let has_slot = |process, slot| {
                // The image would index all blocks of an opaque lane in memory.
                if !has_index {
                    return Ok(
                        fetch_slot_height(client, process, slot) <= Some(log.get_last_height())
                    );
                }
                match image.find_slot_height(lane, process, slot) {
                    // A slot in a lost segment precedes the end of the log.
                    Err(error) if log.is_accepted_loss(&error) => Ok(true),
                    height => Ok(height?.is_some()),
                }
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
        tokio::task::block_in_place(|| copy_lanes(&client))
    })?;
    Ok(FetchedCheckpoints {
        written_bytes: objects.count_stored_bytes() - initial_bytes,
        is_complete,
    })
}

/// Returns the height of the block with `slot` of `process`, or `None` if the network cannot tell.
fn fetch_slot_height(client: &Client, process: ProcessId, slot: Slot) -> Option<Height> {
    let entries =
        tokio::runtime::Handle::current().block_on(client.read_log(process, slot..=slot, false));
    Some(entries.ok()?.into_page().anchor?.proof.header.metadata.height)
}
