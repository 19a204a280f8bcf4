//! Which checkpoints of a process storage keeps. Collection and copying share this rule, so that
//! neither undoes the other.

use std::collections::{BTreeMap, BTreeSet};

use veract_log_store::{CollectionSummary, ObjectSet, Result, Store, StoreError};
use veract_protocol::{
    Bytes, CountedCheckpoint, Hash, LaneId, ProcessId, RecordKey, Registry, Slot,
};
use veract_vm::{StateRestore, is_retired_root, parse_root_position, parse_root_upgrades};

/// A restart begins at the last checkpoint, and a dispute about that one at its parent.
pub const LATEST_CHECKPOINT_COUNT: usize = 2;
/// An older checkpoint is kept if it adds at most one object, of up to 16 KiB, per this many slots.
const SLOTS_PER_KEPT_OBJECT: u64 = 64;
/// Bounds the memory of a copy.
const ROOTS_PER_READ: usize = 64;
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

/// Frees the objects of `store` that no kept state needs. Blocking.
pub fn collect_objects<E: From<StoreError>>(
    store: &Store,
    list_checkpoints: impl Fn(ProcessId, (Slot, Slot)) -> Result<CheckpointListing, E>,
) -> Result<CollectionSummary, E> {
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
        for (_, root) in Vec::from_iter(roots.intersection(&listing.counted).copied()) {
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

/// Copies the kept states of `listing`. `read_objects` supplies objects from any node, and `copy_objects`
/// returns whether the destination has all of them afterwards.
///
/// Returns whether the destination now has those of the last [`LATEST_CHECKPOINT_COUNT`] checkpoints
/// that no retirement supersedes, and each that no replay can recompute.
pub fn copy_kept_states(
    mut listing: CheckpointListing,
    is_module_lost: impl Fn(Hash) -> bool,
    read_objects: impl Fn(&[Hash]) -> Vec<Option<Bytes>>,
    copy_objects: impl Fn(&[Hash]) -> Result<bool>,
) -> Result<bool> {
    let counted = Vec::from_iter(std::mem::take(&mut listing.counted));
    let mut latest = &counted[counted.len().saturating_sub(LATEST_CHECKPOINT_COUNT)..];
    for batch in counted.chunks(ROOTS_PER_READ) {
        let roots = read_objects(&Vec::from_iter(batch.iter().map(|(_, root)| *root)));
        for (item, root) in batch.iter().zip(roots) {
            let Some(root) = root else { continue };
            listing.counted.insert(*item);
            listing.add_lost_modules(&root, &is_module_lost);
            if latest.last() == Some(item) && is_retired_root(&root) {
                latest = std::slice::from_ref(item);
            }
        }
    }
    let mut missing_roots = BTreeSet::from_iter(latest.iter().map(|(_, root)| *root));
    let all = CheckpointListing { counted: counted.iter().copied().collect(), ..listing };
    missing_roots.extend(all.list_irreplaceable_roots());
    // The objects of the last state that the destination is known to have.
    let mut stored = BTreeSet::new();
    let copy_state = |root, state: &StateObjects| {
        let descendants = state.hashes.difference(&stored).filter(|hash| **hash != root);
        // Compute units take a root as the sign that a holder has its whole state.
        if !state.is_partial
            && copy_objects(&Vec::from_iter(descendants.copied()))?
            && copy_objects(&[root])?
        {
            stored = state.hashes.clone();
            missing_roots.remove(&root);
        }
        Ok(())
    };
    visit_kept_states(&listing, |hashes| Ok(read_objects(hashes)), copy_state)?;
    Ok(missing_roots.is_empty())
}
