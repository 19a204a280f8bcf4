//! Frees the objects of superseded checkpoints on a storage node. See journal/object-collection.md.
//!
//! A state can be recomputed from any earlier one, so this costs only replay time. A holder need
//! not replicate the lane of a process, so it asks the network which checkpoints count.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Duration;

use tokio::runtime::Handle;
use tokio::sync::watch;
use veract_client::Client;
use veract_config::Settings;
use veract_protocol::{Hash, ProcessId, Registry, Slot};
use veract_store::{CollectionSummary, ObjectSet, Store};
use veract_vm::{StateRestore, parse_root_position};

use crate::NodeError;

/// An object is kept for three to four periods after a put. A state of 1 GiB uploads in 26 s.
const DEFAULT_PERIOD_MS: u32 = 15_000;
/// A restart begins at the last checkpoint, and a dispute about that one at its parent.
const LATEST_CHECKPOINT_COUNT: usize = 2;
/// An older checkpoint is kept if it adds at most one object, of up to 16 KiB, per this many slots.
const SLOTS_PER_KEPT_OBJECT: u64 = 64;
/// The root and its children.
const INNER_LEVEL_COUNT: usize = 2;
/// A collection starts when the objects have grown by this much and by half.
const MIN_GROWTH_BYTES: u64 = 32 << 20;

type Result<T> = std::result::Result<T, Box<dyn std::error::Error>>;

/// The slots and state roots of one process.
type Roots = BTreeSet<(Slot, Hash)>;

/// Starts a thread that collects objects until the process exits. Requires a runtime context.
pub(crate) fn start_object_collector(
    store: Arc<Store>,
    registries: watch::Receiver<Arc<Registry>>,
    settings: &Settings,
) -> std::result::Result<(), NodeError> {
    let period_ms = settings.collection_period_ms.map_or(DEFAULT_PERIOD_MS, NonZeroU32::get);
    let (period, runtime) = (Duration::from_millis(period_ms.into()), Handle::current());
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
            let list_counted =
                |process, slots| runtime.block_on(list_counted_roots(&client, process, slots));
            match collect_objects(&store, list_counted) {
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
    list_counted: impl Fn(ProcessId, (Slot, Slot)) -> Result<Roots>,
) -> Result<CollectionSummary> {
    let mut roots_by_process = BTreeMap::<ProcessId, Roots>::new();
    store.scan_objects(|hash, object| {
        if let Some((process, slot)) = parse_root_position(object) {
            roots_by_process.entry(process).or_default().insert((slot, hash));
        }
    })?;
    let mut needed = ObjectSet::default();
    for (process, roots) in roots_by_process {
        let counted = match (roots.first(), roots.last()) {
            (Some(first), Some(last)) if roots.len() > LATEST_CHECKPOINT_COUNT => {
                Vec::from_iter(&roots & &list_counted(process, (first.0, last.0))?)
            }
            _ => Vec::new(),
        };
        let (older, latest) =
            counted.split_at(counted.len().saturating_sub(LATEST_CHECKPOINT_COUNT));
        let (mut kept_slot, mut kept_objects) = (0, BTreeSet::new());
        for &(slot, root) in older {
            let objects = list_state_objects(store, root)?;
            let new_object_count = objects.difference(&kept_objects).count() as u64;
            if new_object_count * SLOTS_PER_KEPT_OBJECT <= slot - kept_slot {
                objects.iter().for_each(|hash| needed.insert(hash));
                (kept_slot, kept_objects) = (slot, objects);
            }
        }
        // Checkpoints above the last counted one may yet count.
        let last_counted_slot = counted.last().map(|(slot, _)| *slot);
        let pending = roots.iter().filter(|(slot, _)| Some(*slot) > last_counted_slot);
        for (_, root) in latest.iter().chain(pending) {
            list_state_objects(store, *root)?.iter().for_each(|hash| needed.insert(hash));
        }
    }
    Ok(store.retain_objects(&needed)?)
}

async fn list_counted_roots(
    client: &Client,
    process: ProcessId,
    (mut first_slot, last_slot): (Slot, Slot),
) -> Result<Roots> {
    let mut roots = Roots::new();
    loop {
        let page = client.list_checkpoints(process, first_slot..=last_slot).await?;
        let registry = client.registry();
        let unrevoked = page.iter().filter(|counted| !registry.is_revoked(counted));
        roots.extend(
            unrevoked.map(|counted| (counted.checkpoint.slot, counted.checkpoint.state_root)),
        );
        match page.last().map(|counted| counted.checkpoint.slot) {
            Some(slot) if (first_slot..last_slot).contains(&slot) => first_slot = slot + 1,
            _ => return Ok(roots),
        }
    }
}

/// Returns the hashes of a state's objects. It lacks the leaves if the store lacks an object above
/// them, which makes the state unusable.
fn list_state_objects(store: &Store, root: Hash) -> Result<BTreeSet<Hash>> {
    let (mut restore, mut all_hashes) = (StateRestore::new(root), BTreeSet::new());
    for _ in 0..INNER_LEVEL_COUNT {
        let hashes = restore.list_missing_hashes();
        all_hashes.extend(&hashes);
        for object in store.read_objects(&hashes) {
            if object?.is_none_or(|object| restore.insert_object(&object).is_err()) {
                return Ok(all_hashes);
            }
        }
    }
    all_hashes.extend(restore.list_missing_hashes());
    Ok(all_hashes)
}
