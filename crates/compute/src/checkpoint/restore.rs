//! Finds a usable checkpoint and rebuilds its state from untrusted objects.

use std::{collections::VecDeque, ops::RangeInclusive};

use futures::{StreamExt, stream::FuturesUnordered};
use veract_packets::{Request, Response};
use veract_protocol::{
    Bytes, Checkpoint, CountedCheckpoint, Error, Hash, HashedEntry, LaneId, NodeId, ProcessId,
    Result, Slot, ensure,
};
use veract_state_machine::TaskKind;
use veract_vm::{PatchBase, Process, RestoreError, StateRestore};

use super::{ChainLink, MAX_CONCURRENT_BATCHES, OBJECT_TIMEOUT};
use crate::{
    replay_permit::ReplayPermit,
    storage::{self, unpack_response},
    tasks::Io,
};

/// The memory in a full leaf object.
const LEAF_BYTES: usize = 16 << 10;
const OBJECTS_PER_REQUEST: usize = (1 << 20) / LEAF_BYTES;
/// Failed requests that one restore repeats. A step back would add a replay and uploads to the load
/// of holders that are only busy. An object that most holders lack was freed, and gets no retry.
const MAX_RETRY_COUNT: usize = 3;

#[derive(Default)]
pub struct CheckpointSearch {
    pub restored: Option<(Process, ChainLink)>,
    /// Verified entries from the slot of `restored` on.
    pub entries: Vec<HashedEntry>,
    /// Whether a later checkpoint than `restored` was unusable.
    pub has_found_damage: bool,
}

/// Restores the last checkpoint of `process` in `slots`, or an earlier one if that is unusable.
/// `later_head` is a slot at or after `slots` with its certified log hash, which saves a proof.
pub async fn restore_latest(
    io: &Io,
    kind: TaskKind,
    process: ProcessId,
    slots: RangeInclusive<Slot>,
    later_head: Option<(Slot, Hash)>,
    permit: &mut ReplayPermit,
) -> Result<CheckpointSearch> {
    let (first_slot, mut slot) = slots.into_inner();
    let (mut search, mut skipped_slots) = (CheckpointSearch::default(), 0_u64);
    let mut failed_holders = Vec::new();
    while first_slot <= slot {
        let response =
            storage::request_from_replicas(io, io.lane, Request::FindCheckpoint { process, slot })
                .await?;
        let found = unpack_response!(response, Response::Checkpoints(found) => found)?;
        let is_requested = |checkpoint: &Checkpoint| {
            checkpoint.process == process && (first_slot..=slot).contains(&checkpoint.slot)
        };
        let Some(counted) = found.into_iter().find(|counted| is_requested(&counted.checkpoint))
        else {
            break;
        };
        let Checkpoint { slot: checkpoint_slot, parent, .. } = counted.checkpoint;
        let (last_slot, last_hash) = later_head.unzip();
        let read_slots = checkpoint_slot..=last_slot.unwrap_or(checkpoint_slot);
        let entries =
            storage::read_entries_to_hash(io, kind, process, read_slots, last_hash).await?;
        let log_hash = entries[0].log_hash();
        match restore_state(io, kind, counted.clone(), log_hash, &mut failed_holders, permit).await
        {
            Ok((state, base, mut holders)) => {
                io.count("compute_checkpoint_restores", 1);
                if search.has_found_damage {
                    holders.clear();
                }
                let link = ChainLink::from_restored(counted, base, holders);
                (search.restored, search.entries) = (Some((state, link)), entries);
                break;
            }
            Err(error) if permit.is_refused => return Err(error),
            Err(error) => {
                tracing::warn!(%process, checkpoint_slot, %error, "checkpoint is unusable");
                io.count("compute_checkpoint_fallbacks", 1);
                search.has_found_damage = true;
                // Many consecutive checkpoints can share one lost object, so the step back doubles.
                slot = (checkpoint_slot - 1).saturating_sub(skipped_slots);
                // Fuel can put checkpoints much closer together than `checkpoint_slots`.
                let interval =
                    checkpoint_slot.saturating_sub(parent.map_or(0, |parent| parent.slot));
                skipped_slots = skipped_slots.saturating_mul(2).max(interval);
            }
        }
    }
    Ok(search)
}

/// If storage has lost an entry of `process` from the first of `slots` on, returns the last of `slots` up
/// to which holders keep every checkpoint. A false answer costs one search, which verifies what it finds.
pub async fn find_start_after_loss(
    io: &Io,
    process: ProcessId,
    slots: RangeInclusive<Slot>,
) -> Result<Option<Slot>> {
    // One attempt, because an outage of storage also leads here.
    let (replica, request) =
        (storage::select_replica(io, io.lane)?, Request::FindLostSlot(process));
    let response =
        storage::request_from_node(io, io.lane, replica, request, storage::REQUEST_TIMEOUT).await?;
    let lost_slot = unpack_response!(response, Response::Slots(slots) => slots)?.pop().flatten();
    let last_slot = *slots.end();
    let Some(lost_slot) = lost_slot.filter(|slot| slot >= slots.start()) else { return Ok(None) };
    if lost_slot >= last_slot {
        return Ok(Some(last_slot));
    }
    let request = Request::ListCheckpoints { process, first_slot: lost_slot + 1, last_slot };
    let response = storage::request_from_replicas(io, io.lane, request).await?;
    let found = unpack_response!(response, Response::Checkpoints(found) => found)?;
    let registry = io.registry();
    let first = found.iter().find(|counted| !registry.is_revoked(counted));
    Ok(Some(first.map_or(last_slot, |counted| counted.checkpoint.slot.min(last_slot))))
}

/// Returns the state of `counted` and the holders that were not found to lack any of its objects.
/// `log_hash` is that of the certified log at the checkpoint's slot. It asks none of `failed_holders`,
/// and adds those that it gives up, so that one search waits for an unreachable holder only once.
async fn restore_state(
    io: &Io,
    kind: TaskKind,
    counted: CountedCheckpoint,
    log_hash: Hash,
    failed_holders: &mut Vec<NodeId>,
    permit: &mut ReplayPermit,
) -> Result<(Process, PatchBase, Vec<NodeId>)> {
    let (registry, now, checkpoint) = (io.registry(), io.now(), counted.checkpoint);
    let mut holders = io.replicas.lock().rank_holders(&registry, checkpoint.process, now);
    let holder_count = holders.len();
    holders.retain(|holder| !failed_holders.contains(holder));
    ensure!(!registry.is_revoked(&counted), InvalidProof, "checkpoint is revoked");
    io.run_on_worker(kind, move |_| counted.verify(&registry)).await?;
    let mut restore = StateRestore::new(checkpoint.state_root);
    // A holder can lack a parent and have its children, so rounds continue while any makes progress.
    let mut candidates = VecDeque::from(holders.clone());
    let (mut exhausted, mut retry_count) = (Vec::new(), 0);
    while !restore.is_complete()
        && let Some(holder) = candidates.pop_front()
    {
        let is_freed = 2 * exhausted.len() > holder_count;
        if is_freed && io.replicas.lock().get_penalty(LaneId::CONTROL, holder, io.now()) > 0 {
            continue;
        }
        permit.reserve_memory(io, kind, restore.list_missing_hashes().len() * LEAF_BYTES).await?;
        let level;
        (restore, level) = fetch_level(io, kind, holder, restore).await?;
        if level.has_progressed {
            candidates.extend(exhausted.drain(..));
        }
        if level.is_complete {
            candidates.push_front(holder);
            continue;
        }
        holders.retain(|other| *other != holder);
        if level.is_reachable {
            exhausted.push(holder);
        } else if retry_count < MAX_RETRY_COUNT && !is_freed {
            retry_count += 1;
            candidates.push_back(holder);
        } else {
            failed_holders.push(holder);
        }
    }
    let finish_restore = move |_: &Io| {
        restore.finish().map(|state| (PatchBase::new(&state, &PatchBase::default()), state))
    };
    let (base, state) = io.run_on_worker(kind, finish_restore).await.map_err(convert_error)?;
    ensure!(
        (state.id(), state.slot(), state.log_hash())
            == (checkpoint.process, checkpoint.slot, log_hash),
        InvalidProof,
        "state {} does not belong to the certified log",
        checkpoint.state_root
    );
    Ok((state, base, holders))
}

/// What one holder contributed to one level of the state DAG.
struct LevelOutcome {
    has_progressed: bool,
    is_complete: bool,
    is_reachable: bool,
}

/// Asks `holder` once for each object that the current level of `restore` lacks.
async fn fetch_level(
    io: &Io,
    kind: TaskKind,
    holder: NodeId,
    mut restore: StateRestore,
) -> Result<(StateRestore, LevelOutcome)> {
    let mut unrequested = restore.list_missing_hashes();
    let (missing_count, mut inserted_count) = (unrequested.len(), 0);
    let mut requests = FuturesUnordered::new();
    let is_reachable = loop {
        while requests.len() < MAX_CONCURRENT_BATCHES && !unrequested.is_empty() {
            let hashes =
                unrequested.split_off(unrequested.len().saturating_sub(OBJECTS_PER_REQUEST));
            requests.push(fetch_objects(io, holder, hashes));
        }
        let Some(response) = requests.next().await else { break true };
        let Ok((objects, unanswered)) = response else { break false };
        unrequested.extend(unanswered);
        let insert_objects = move |_: &Io| {
            let insertions =
                objects.iter().map(|bytes| restore.insert_object(bytes).map(usize::from));
            let count: usize = insertions.sum::<Result<_, _>>()?;
            Ok((restore, inserted_count + count))
        };
        (restore, inserted_count) =
            io.run_on_worker(kind, insert_objects).await.map_err(convert_error)?;
    };
    let (has_progressed, is_complete) = (inserted_count > 0, inserted_count >= missing_count);
    Ok((restore, LevelOutcome { has_progressed, is_complete, is_reachable }))
}

/// Returns the objects that `holder` has of a prefix of `hashes`, and the hashes after that prefix.
async fn fetch_objects(
    io: &Io,
    holder: NodeId,
    mut hashes: Vec<Hash>,
) -> Result<(Vec<Bytes>, Vec<Hash>)> {
    let request = Request::GetObjects(hashes.clone());
    let response =
        storage::request_from_node(io, LaneId::CONTROL, holder, request, OBJECT_TIMEOUT).await?;
    let objects = unpack_response!(response, Response::Objects(objects) => objects)?;
    ensure!(
        (1..=hashes.len()).contains(&objects.len()),
        Malformed,
        "storage returned {} objects for {} hashes",
        objects.len(),
        hashes.len()
    );
    let unanswered = hashes.split_off(objects.len());
    Ok((objects.into_iter().flatten().collect(), unanswered))
}

fn convert_error(error: RestoreError) -> Error {
    match error {
        RestoreError::MissingObject(_) => Error::NotFound(error.to_string()),
        RestoreError::MalformedObject { .. } => Error::Malformed(error.to_string()),
    }
}
