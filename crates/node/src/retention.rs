//! Which checkpoints of a process storage keeps. Collection and copying share this rule, so that
//! neither undoes the other.

use std::collections::BTreeSet;

use veract_client::Client;
use veract_log_store::{Result, Store};
use veract_protocol::{
    Bytes, CountedCheckpoint, Hash, LaneId, ProcessId, RecordKey, Registry, Slot,
};
use veract_vm::{StateRestore, is_retired_root, parse_root_upgrades};

/// A restart begins at the last checkpoint, and a dispute about that one at its parent.
pub const LATEST_CHECKPOINT_COUNT: usize = 2;
/// An older checkpoint is kept if it adds at most one object, of up to 16 KiB, per this many slots.
const SLOTS_PER_KEPT_OBJECT: u64 = 64;
/// The root and its children.
pub const INNER_LEVEL_COUNT: usize = 2;

/// The slots and state roots of one process.
pub type Roots = BTreeSet<(Slot, Hash)>;

/// The objects of one state.
pub struct StateObjects {
    pub hashes: BTreeSet<Hash>,
    /// Whether an inner object is missing or malformed, so that `hashes` lacks its descendants.
    pub is_partial: bool,
}

/// What the network says about the checkpoints of one process.
#[derive(Default)]
pub struct CheckpointListing {
    /// Those that are not revoked.
    pub counted: Roots,
    /// No replay from a state before this slot is known to pass it. It is 0 for an intact log.
    pub lost_slot: Slot,
}

impl CheckpointListing {
    pub fn add_page(&mut self, registry: &Registry, page: &[CountedCheckpoint]) {
        let unrevoked = page.iter().filter(|counted| !registry.is_revoked(counted));
        self.counted.extend(
            unrevoked.map(|counted| (counted.checkpoint.slot, counted.checkpoint.state_root)),
        );
    }

    /// Raises `lost_slot` to each upgrade from a lost module that the checkpoint's `root_object` lists.
    pub fn add_lost_modules(&mut self, root_object: &[u8], is_module_lost: impl Fn(Hash) -> bool) {
        for upgrade in parse_root_upgrades(root_object) {
            if upgrade.slot > self.lost_slot && is_module_lost(upgrade.previous_module) {
                self.lost_slot = upgrade.slot;
            }
        }
    }

    /// Iterates over the roots that no replay can recompute: those up to the first at or after `lost_slot`.
    pub fn list_irreplaceable_roots(&self) -> impl Iterator<Item = Hash> {
        let previous_slots = [0].into_iter().chain(self.counted.iter().map(|(slot, _)| *slot));
        let roots = previous_slots.zip(&self.counted);
        roots.take_while(|(slot, _)| *slot < self.lost_slot).map(|(_, (_, root))| *root)
    }
}

/// Whether the control lane of `store` lacks blocks, and no other block is known to have `module`. Blocking.
pub fn is_module_lost(store: &Store, module: Hash) -> bool {
    let (log, key) = (store.open_lane(LaneId::CONTROL), RecordKey::for_blob(module));
    let missing = [log.get_damaged_ranges(), log.list_lost_ranges()].concat();
    let is_readable = |height: &_| missing.iter().all(|heights| !heights.contains(height));
    !missing.is_empty()
        && !(log.find_records(key..=key, usize::MAX).as_ref())
            .is_ok_and(|records| records.iter().any(|(_, height)| is_readable(height)))
}

/// Like [`visit_kept_states`] for a holder that stores `roots`, which any compute unit can upload.
pub fn visit_needed_states(
    roots: &Roots,
    mut listing: CheckpointListing,
    read_objects: impl Fn(&[Hash]) -> Result<Vec<Option<Bytes>>>,
    mut visit: impl FnMut(Hash, &StateObjects) -> Result<()>,
) -> Result<()> {
    listing.counted = roots & &listing.counted;
    visit_kept_states(&listing, &read_objects, &mut visit)?;
    // Checkpoints above the last counted one may yet count.
    let last_counted_slot = listing.counted.last().map(|(slot, _)| *slot);
    let mut pending = roots.iter().filter(|(slot, _)| Some(*slot) > last_counted_slot);
    pending.try_for_each(|(_, root)| visit(*root, &list_state_objects(*root, &read_objects)?))
}

/// Passes the root and objects of each kept state of `listing` to `visit`, the latest first.
/// `read_objects` supplies their inner objects. `crates/models/src/retention.rs` models this rule.
pub fn visit_kept_states(
    listing: &CheckpointListing,
    read_objects: impl Fn(&[Hash]) -> Result<Vec<Option<Bytes>>>,
    mut visit: impl FnMut(Hash, &StateObjects) -> Result<()>,
) -> Result<()> {
    // A partial state may yet be repaired, but it supersedes no other.
    let (mut older, mut latest_count) = (Vec::from_iter(listing.counted.iter().copied()), 0);
    let mut has_retired_state = false;
    while latest_count < LATEST_CHECKPOINT_COUNT
        && let Some(&(_, root)) = older.last()
    {
        let is_retired = read_objects(&[root])?.iter().flatten().any(|root| is_retired_root(root));
        if has_retired_state && !is_retired {
            break;
        }
        older.pop();
        let objects = list_state_objects(root, &read_objects)?;
        visit(root, &objects)?;
        latest_count += usize::from(!objects.is_partial);
        has_retired_state |= is_retired;
    }
    let (mut kept_slot, mut kept_hashes) = (0, BTreeSet::new());
    for (slot, root) in older {
        let is_recomputable = kept_slot >= listing.lost_slot;
        // No later slot depends on the memory of a retired process.
        if is_recomputable && has_retired_state {
            break;
        }
        let objects = list_state_objects(root, &read_objects)?;
        let new_object_count = objects.hashes.difference(&kept_hashes).count() as u64;
        if !is_recomputable || new_object_count * SLOTS_PER_KEPT_OBJECT <= slot - kept_slot {
            visit(root, &objects)?;
            if !objects.is_partial {
                (kept_slot, kept_hashes) = (slot, objects.hashes);
            }
        }
    }
    Ok(())
}

pub fn list_state_objects(
    root: Hash,
    read_objects: impl Fn(&[Hash]) -> Result<Vec<Option<Bytes>>>,
) -> Result<StateObjects> {
    let (mut restore, mut hashes, mut is_partial) =
        (StateRestore::new(root), BTreeSet::new(), false);
    for _ in 0..INNER_LEVEL_COUNT {
        let level = restore.list_missing_hashes();
        for object in read_objects(&level)? {
            is_partial |= object.is_none_or(|object| restore.insert_object(&object).is_err());
        }
        hashes.extend(level);
    }
    hashes.extend(restore.list_missing_hashes());
    Ok(StateObjects { hashes, is_partial })
}

/// Lists the checkpoints of `process` between two slots.
pub async fn fetch_listing(
    client: &Client,
    process: ProcessId,
    (mut first_slot, last_slot): (Slot, Slot),
) -> veract_client::Result<CheckpointListing> {
    let mut listing = CheckpointListing::default();
    loop {
        let page = client.list_checkpoints(process, first_slot..=last_slot).await?;
        listing.add_page(&client.registry(), &page);
        match page.last().map(|counted| counted.checkpoint.slot) {
            Some(slot) if (first_slot..last_slot).contains(&slot) => first_slot = slot + 1,
            _ => break,
        }
    }
    // The last checkpoint is kept in any case.
    if listing.counted.len() > 1 {
        listing.lost_slot = client.find_lost_slot(process).await?.unwrap_or(0);
    }
    Ok(listing)
}
