//! Frees the objects of superseded checkpoints on a storage node. See journal/decisions/object-collection.md.
//!
//! A freed state can be recomputed from a kept one, so this costs only replay time. A holder need not
//! replicate the lane of a process, so it asks the network which checkpoints count, and which slots are lost.

use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Duration;

use tokio::runtime::Handle;
use tokio::sync::watch;
use veract_client::Client;
use veract_config::Settings;
use veract_log_store::{CollectionSummary, Store};
use veract_protocol::Registry;

use crate::NodeError;
use crate::retention::{collect_objects, fetch_listing};

/// An object is kept for three to four periods after a put. A state of 1 GiB uploads in 26 s.
const DEFAULT_PERIOD_MS: u32 = 15_000;
/// A collection starts when the objects have grown by this much and by half.
const MIN_GROWTH_BYTES: u64 = 32 << 20;

pub(crate) fn get_collection_period(settings: &Settings) -> Duration {
    let period_ms = settings.collection_period_ms.map_or(DEFAULT_PERIOD_MS, NonZeroU32::get);
    Duration::from_millis(period_ms.into())
}

/// Starts a thread that collects objects until the process exits. Requires a runtime context.
pub(crate) fn start_object_collector(
    store: Arc<Store>,
    registries: watch::Receiver<Arc<Registry>>,
    settings: &Settings,
) -> Result<(), NodeError> {
    let (period, runtime) = (get_collection_period(settings), Handle::current());
    let run = move || {
        let (_runtime_guard, mut retained_bytes) = (runtime.enter(), 0);
        loop {
            store.start_object_period();
            std::thread::sleep(period);
            let stored_bytes = store.get_statistics().object_bytes;
            if stored_bytes < retained_bytes + MIN_GROWTH_BYTES.max(retained_bytes / 2) {
                continue;
            }
            let client = Client::new(registries.borrow().clone());
            let list_checkpoints = |process, slots| {
                runtime
                    .block_on(fetch_listing(&client, process, slots))
                    .map_err(Box::<dyn std::error::Error>::from)
            };
            match collect_objects(&store, list_checkpoints) {
                Ok(CollectionSummary { freed_bytes, deferred_bytes }) => {
                    retained_bytes = stored_bytes.saturating_sub(freed_bytes + deferred_bytes);
                    if freed_bytes > 0 {
                        tracing::info!(freed_bytes, "freed the objects of superseded checkpoints");
                    }
                }
                Err(error) => tracing::warn!(%error, "cannot free checkpoint objects yet"),
            }
        }
    };
    std::thread::Builder::new()
        .name("collector".to_owned())
        .spawn(run)
        .map(drop)
        .map_err(NodeError::Runtime)
}
