//! Adds to a backup the checkpoints that only other storage nodes hold.

use std::sync::{Arc, Mutex};

use tokio::runtime::Handle;
use veract_client::Client;
use veract_log_store::{Disk, OfflineObjects, StoreImage};
use veract_node::{CheckpointCopier, CopyError, CopySources};
use veract_protocol::{Height, LaneId, ProcessId, Registry, ShardId, Slot};

use super::create_client;
use crate::commands::block_on;
use crate::failure::{Classify, CommandResult};

/// Each shard takes several round trips per 64 processes.
const MAX_CONCURRENT_SHARDS: usize = 16;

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
    let shards =
        Vec::from_iter(lanes.flat_map(|lane| {
            registry.parameters().get_shards(lane).map(move |shard| (lane, shard))
        }));
    let is_complete = block_on(async {
        let client = create_client(registry.clone());
        if client.refresh_registry().await.is_err() {
            return Ok(false);
        }
        tokio::task::block_in_place(|| copy_shards(&client, &objects, image, shards))
    })?;
    Ok(FetchedCheckpoints {
        written_bytes: objects.count_stored_bytes() - initial_bytes,
        is_complete,
    })
}

/// Returns whether `objects` now has every checkpoint of `shards`.
fn copy_shards(
    client: &Client,
    objects: &OfflineObjects,
    image: &StoreImage,
    shards: Vec<(LaneId, ShardId)>,
) -> CommandResult<bool> {
    let (runtime, pending) = (Handle::current(), Mutex::new(shards));
    // A lookup may build the index, and fails while another thread does that.
    let image = &Mutex::new(image);
    let take_shard = || pending.lock().expect("a pop does not panic").pop();
    let copy_pending = || {
        let (_runtime_guard, mut copier) =
            (runtime.enter(), CheckpointCopier::new(client, objects));
        let mut incomplete = Vec::new();
        while let Some(shard) = take_shard() {
            let result = copy_shard(&mut copier, (client, image), shard);
            incomplete.extend((!matches!(result, Ok(true))).then_some(shard));
            if result.is_err() {
                break;
            }
        }
        incomplete
    };
    let incomplete = std::thread::scope(|scope| {
        let threads = [(); MAX_CONCURRENT_SHARDS].map(|()| scope.spawn(copy_pending));
        threads.map(|thread| thread.join().expect("a copy has panicked")).concat()
    });

    // Concurrent requests can time out on a slow link, so the rest is copied in turn.
    let (mut copier, mut is_complete) = (CheckpointCopier::new(client, objects), true);
    for shard in incomplete.into_iter().chain(std::iter::from_fn(take_shard)) {
        match copy_shard(&mut copier, (client, image), shard) {
            Ok(has_all) => is_complete &= has_all,
            Err(CopyError::Network(_)) => return Ok(false),
            Err(CopyError::Store(error)) => return Err(error).or_unavailable(),
        }
    }
    Ok(is_complete)
}

/// Copies the checkpoints of `shard` whose slots `image` has, and returns whether none is missing.
fn copy_shard(
    copier: &mut CheckpointCopier,
    (client, image): (&Client, &Mutex<&StoreImage>),
    (lane, shard): (LaneId, ShardId),
) -> Result<bool, CopyError> {
    let lock_image = || image.lock().expect("a lookup does not panic");
    let log = lock_image().store().open_lane(lane);
    let has_index = log.is_index_complete();
    let has_slot = |process, slot| {
        // The image would index all blocks of an opaque lane in memory.
        if !has_index {
            return Ok(fetch_slot_height(client, process, slot) <= Some(log.get_last_height()));
        }
        match lock_image().find_slot_height(lane, process, slot) {
            // A slot in a lost segment precedes the end of the log.
            Err(error) if log.is_accepted_loss(&error) => Ok(true),
            height => Ok(height?.is_some()),
        }
    };
    Ok(!copier.copy_shard(shard, CopySources::AllNodes, has_slot)?.is_uncertain)
}

/// Returns the height of the block with `slot` of `process`, or `None` if the network cannot tell.
fn fetch_slot_height(client: &Client, process: ProcessId, slot: Slot) -> Option<Height> {
    let entries = Handle::current().block_on(client.read_log(process, slot..=slot, false));
    Some(entries.ok()?.into_page().anchor?.proof.header.metadata.height)
}
