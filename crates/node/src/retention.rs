//! Which checkpoints of a process storage keeps. Collection and copying share this rule, so that
//! neither undoes the other.

use std::collections::BTreeSet;

use veract_client::Client;
use veract_log_store::Result;
use veract_protocol::{Bytes, Hash, ProcessId, Slot};
use veract_vm::{StateRestore, is_retired_root};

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
    let mut has_retired_state = false;
    while latest_count < LATEST_CHECKPOINT_COUNT
        && let Some(&(_, root)) = older.next_back()
    {
        let is_retired = read_objects(&[root])?.iter().flatten().any(|root| is_retired_root(root));
        if has_retired_state && !is_retired {
            break;
        }
        let objects = list_state_objects(root, &read_objects)?;
        visit(root, &objects)?;
        latest_count += usize::from(!objects.is_partial);
        has_retired_state |= is_retired;
    }
    // No later slot depends on the memory of a retired process.
    if has_retired_state {
        return Ok(());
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

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use veract_examples::COUNTER;
    use veract_protocol::testing::{TestNetwork, derive_key};
    use veract_protocol::{
        Action, Body, ClientMessage, Controller, Creator, Parameters, ShardId, Spawn,
    };
    use veract_vm::{Process, Vm};

    use super::*;

    #[test]
    fn retired_state_supersedes_every_state_with_memory() {
        let (mut network, key) = (TestNetwork::new(Parameters::default()), derive_key("owner"));
        let (vm, network_id) =
            (Vm::new(&Parameters::default()).unwrap(), network.registry.network_id());
        vm.load_module(COUNTER.bytes).unwrap();
        let controller = Some(Controller::Key(key.public_key()));
        let spawn = Spawn {
            controller,
            ..Spawn::new(network.upload_module(COUNTER.bytes), key.public_key())
        };
        let id = spawn.derive_process_id(
            ShardId(0),
            Creator::Key { key: key.public_key(), nonce: 0 },
            b"",
        );
        let mut process = Process::new(network_id, Parameters::default().shard_count, id);
        let (mut objects, mut counted) = (BTreeMap::new(), Vec::new());
        let message = || Body::from_payload("");
        let bodies = [
            Body::from_spawn(spawn, ""),
            message(),
            message(),
            Body::new(Action::Retire, ""),
            message(),
            message(),
        ];
        let expected_slots: [&[Slot]; _] = [&[1], &[2, 1], &[3, 2, 1], &[4], &[5, 4], &[6, 5]];
        for ((nonce, body), expected) in (0..).zip(bodies).zip(expected_slots) {
            let message = ClientMessage::sign(network_id, &key, id, nonce, network.time + 1, body);
            vm.apply(&mut process, &network.build_entry(message.into())).unwrap();
            objects.extend(process.export_objects(None));
            // The slots are so far apart that a running process keeps every state.
            counted.push((process.slot() << 20, process.get_state_root()));
            let read_objects = |hashes: &[Hash]| {
                Ok(hashes.iter().map(|hash| objects.get(hash).cloned()).collect())
            };
            let mut kept = Vec::new();
            visit_kept_states(&counted, read_objects, |root, _| {
                kept.extend(counted.iter().filter(|item| item.1 == root).map(|item| item.0 >> 20));
                Ok(())
            })
            .unwrap();
            assert_eq!(kept, expected);
        }
    }
}
