//! Frees the objects of superseded checkpoints on a storage node. See journal/decisions/object-collection.md.
//!
//! A freed state can be recomputed from a kept one, so this costs only replay time. A holder need not
//! replicate the lane of a process, so it asks the network which checkpoints count, and which slots are lost.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Duration;

use tokio::runtime::Handle;
use tokio::sync::watch;
use veract_client::Client;
use veract_config::Settings;
use veract_log_store::{CollectionSummary, ObjectSet, Store};
use veract_protocol::{Hash, ProcessId, Registry, Slot};
use veract_vm::{is_retired_root, parse_root_position};

use crate::NodeError;
use crate::retention::{
    CheckpointListing, LATEST_CHECKPOINT_COUNT, Roots, fetch_listing, is_module_lost,
    visit_needed_states,
};

/// An object is kept for three to four periods after a put. A state of 1 GiB uploads in 26 s.
const DEFAULT_PERIOD_MS: u32 = 15_000;
/// A collection starts when the objects have grown by this much and by half.
const MIN_GROWTH_BYTES: u64 = 32 << 20;

type Result<T> = std::result::Result<T, Box<dyn std::error::Error>>;

pub(crate) fn get_collection_period(settings: &Settings) -> Duration {
    let period_ms = settings.collection_period_ms.map_or(DEFAULT_PERIOD_MS, NonZeroU32::get);
    Duration::from_millis(period_ms.into())
}

/// Starts a thread that collects objects until the process exits. Requires a runtime context.
pub(crate) fn start_object_collector(
    store: Arc<Store>,
    registries: watch::Receiver<Arc<Registry>>,
    settings: &Settings,
) -> std::result::Result<(), NodeError> {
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
            let list_checkpoints =
                |process, slots| runtime.block_on(fetch_listing(&client, process, slots));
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

fn collect_objects(
    store: &Store,
    list_checkpoints: impl Fn(ProcessId, (Slot, Slot)) -> veract_client::Result<CheckpointListing>,
) -> Result<CollectionSummary> {
    let mut roots_by_process = BTreeMap::<ProcessId, Roots>::new();
    let mut retired = BTreeSet::new();
    store.scan_objects(|hash, object| {
        if let Some((process, slot)) = parse_root_position(object) {
            roots_by_process.entry(process).or_default().insert((slot, hash));
            retired.extend(is_retired_root(object).then_some(process));
        }
    })?;
    let mut needed = ObjectSet::default();
    for (process, roots) in roots_by_process {
        let kept_count = if retired.contains(&process) { 1 } else { LATEST_CHECKPOINT_COUNT };
        let mut listing = match (roots.first(), roots.last()) {
            (Some(first), Some(last)) if roots.len() > kept_count => {
                list_checkpoints(process, (first.0, last.0))?
            }
            _ => CheckpointListing::default(),
        };
        let read_objects = |hashes: &[Hash]| store.get_objects(hashes);
        for (_, root) in &roots & &listing.counted {
            for object in read_objects(&[root])?.iter().flatten() {
                listing.add_lost_modules(object, |module| is_module_lost(store, module));
            }
        }
        visit_needed_states(&roots, listing, read_objects, |_, state| {
            state.hashes.iter().for_each(|hash| needed.insert(hash));
            Ok(())
        })?;
    }
    Ok(store.retain_objects(&needed)?)
}
