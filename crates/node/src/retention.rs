//! Which checkpoints of a process storage keeps. Collection and copying share this rule, so that
//! neither undoes the other.

use std::collections::BTreeSet;

use veract_client::Client;
use veract_log_store::Result;
use veract_protocol::{Bytes, Hash, ProcessId, Slot};
use veract_vm::StateRestore;

/// A restart begins at the last checkpoint, and a dispute about that one at its parent.
pub const LATEST_CHECKPOINT_COUNT: usize = 2;
/// An older checkpoint is kept if it adds at most one object, of up to 16 KiB, per this many slots.
const SLOTS_PER_KEPT_OBJECT: u64 = 64;
/// The root and its children.
const INNER_LEVEL_COUNT: usize = 2;

/// The slots and state roots of one process.
pub type Roots = BTreeSet<(Slot, Hash)>;

/// The objects of one state.
pub struct StateObjects {
    pub hashes: BTreeSet<Hash>,
    /// Whether an inner object is missing or malformed, so that `hashes` lacks its descendants.
    pub is_partial: bool,
}

/// Passes the root and objects of each kept state among the ascending `counted` to `visit`, the latest
/// first. `read_objects` supplies their inner objects.
pub fn visit_kept_states(
    counted: &[(Slot, Hash)],
    read_objects: impl Fn(&[Hash]) -> Result<Vec<Option<Bytes>>>,
    mut visit: impl FnMut(Hash, &StateObjects) -> Result<()>,
) -> Result<()> {
    // A partial state may yet be repaired, but it supersedes no other.
    let (mut older, mut latest_count) = (counted.iter(), 0);
    while latest_count < LATEST_CHECKPOINT_COUNT
        && let Some(&(_, root)) = older.next_back()
    {
        let objects = list_state_objects(root, &read_objects)?;
        visit(root, &objects)?;
        latest_count += usize::from(!objects.is_partial);
    }
    let (mut kept_slot, mut kept_hashes) = (0, BTreeSet::new());
    for &(slot, root) in older {
        let objects = list_state_objects(root, &read_objects)?;
        let new_object_count = objects.hashes.difference(&kept_hashes).count() as u64;
        if new_object_count * SLOTS_PER_KEPT_OBJECT <= slot - kept_slot {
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

/// Returns the counted checkpoints of `process` between two slots that are not revoked.
pub async fn list_counted_roots(
    client: &Client,
    process: ProcessId,
    (mut first_slot, last_slot): (Slot, Slot),
) -> veract_client::Result<Roots> {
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
