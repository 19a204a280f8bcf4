//! Hashes a state, stores its new objects and submits the signed checkpoint.

use futures::{
    FutureExt, StreamExt, TryStreamExt,
    channel::oneshot,
    future,
    stream::{self, FuturesUnordered},
};
use veract_packets::{Request, Response};
use veract_protocol::{
    Bytes, Checkpoint, LaneId, MILLISECOND, NodeId, Parent, ProcessId, Result, SECOND, Signed,
};
use veract_state_machine::TaskKind;
use veract_vm::{Process, StateManifest};

use super::{ChainLink, OBJECT_TIMEOUT, is_committee_member};
use crate::{storage, tasks::Io};

const MIN_SUBMISSION_DELAY: u64 = 20 * MILLISECOND;
const MAX_SUBMISSION_DELAY: u64 = 5 * SECOND;
const MAX_STORE_ATTEMPTS: usize = 3;
/// 256 KiB of full leaves, which occupy a connection and a disk for a fraction of a millisecond.
const OBJECTS_PER_UPLOAD: usize = 16;
const MAX_CONCURRENT_UPLOADS: usize = 16;
/// The time between two uploads to a holder while no later checkpoint waits: about 40 MB/s.
const UPLOAD_INTERVAL: u64 = 6 * MILLISECOND;

/// What waits for a checkpoint to be stored.
#[derive(Clone, Copy)]
pub enum Waiter {
    /// This many later checkpoints. The upload rate doubles with each.
    Checkpoints(u32),
    /// A replay. It does not wait for a holder that takes twice as long as the first.
    Replay,
}

/// The event that storage has counted the checkpoint `parent` of `process`.
pub struct CheckpointCounted {
    pub process: ProcessId,
    pub parent: Parent,
    /// The checkpoint at which its chain starts.
    pub restored: Option<Parent>,
}

/// Stores the checkpoint `state`, which follows `link`, and starts its submission.
pub async fn publish_checkpoint(
    io: &Io,
    state: Process,
    mut link: ChainLink,
    waiter: Waiter,
) -> ChainLink {
    let (checkpoint, manifest) = hash_state(io, &state, link.checkpoint).await;
    for _ in 0..MAX_STORE_ATTEMPTS {
        let (holders, byte_count) = store_objects(io, &state, &link, waiter).await;
        link.stored_bytes = byte_count;
        if !holders.is_empty() {
            io.count("compute_checkpoints_stored", 1);
            (link.manifest, link.holders) = (manifest, holders);
            link.stored_root = Some(checkpoint.state_root);
            return start_submission(io, checkpoint, link);
        }
        io.sleep(SECOND).await;
    }
    publish_without_objects(io, state, link).await
}

/// Submits the checkpoint `state` without storing it. A reader falls back to an earlier checkpoint
/// and stores this one, whereas omitting it would keep all its descendants from counting.
pub async fn publish_without_objects(io: &Io, state: Process, link: ChainLink) -> ChainLink {
    let (checkpoint, _) = hash_state(io, &state, link.checkpoint).await;
    io.count("compute_checkpoints_unstored", 1);
    start_submission(io, checkpoint, ChainLink { stored_bytes: 0, ..link })
}

/// Submits `checkpoint` after that of `link`, and returns the link for the next one.
fn start_submission(io: &Io, checkpoint: Checkpoint, mut link: ChainLink) -> ChainLink {
    let (sender, receiver) = oneshot::channel();
    let previous = link.submission.replace(receiver.shared());
    let (process, origin) = (checkpoint.process, link.origin.clone());
    let restored = link.get_restored();
    let revocation_count = count_revocations(io, process);
    // A new committee, or the rebuild after a revocation, takes over.
    let is_current = move |io: &Io| {
        is_committee_member(io, process)
            && count_revocations(io, process) == revocation_count
            && origin.as_ref().is_none_or(|origin| !io.registry().is_revoked(origin))
    };
    io.start_task(async move |io| {
        if let Some(previous) = previous {
            _ = previous.await;
        }
        // The members may fail before it counts, and no later checkpoint counts without it.
        while io.standby_shards.lock().contains(&process.shard()) {
            io.sleep(SECOND).await;
        }
        submit_checkpoint(&io, checkpoint, restored, is_current).await;
        _ = sender.send(());
    });
    ChainLink { checkpoint: Some(to_parent(&checkpoint)), ..link }
}

fn count_revocations(io: &Io, process: ProcessId) -> usize {
    let registry = io.registry();
    let revoked =
        registry.convictions().iter().filter_map(|(_, conviction)| conviction.revoked_checkpoint);
    revoked.filter(|(other, _)| *other == process).count()
}

pub(super) fn to_parent(checkpoint: &Checkpoint) -> Parent {
    Parent { slot: checkpoint.slot, state_root: checkpoint.state_root }
}

async fn hash_state(
    io: &Io,
    state: &Process,
    parent: Option<Parent>,
) -> (Checkpoint, StateManifest) {
    let state = state.fork();
    let work = move |_: &Io| {
        let (process, slot, log_hash) = (state.id(), state.slot(), state.log_hash());
        (
            Checkpoint { process, slot, log_hash, state_root: state.get_state_root(), parent },
            state.get_manifest(),
        )
    };
    io.run_on_worker(TaskKind::Background, work).await
}

/// Returns the object holders that have not failed recently, or all if every one has.
fn list_available_holders(io: &Io, state: &Process) -> Vec<NodeId> {
    let (holders, now) = (io.registry().get_object_holders(state.id()), io.now());
    let selector = io.replicas.lock();
    let is_available = |holder: &NodeId| selector.get_penalty(LaneId::CONTROL, *holder, now) == 0;
    let (available, failed): (Vec<_>, _) = holders.into_iter().partition(is_available);
    if available.is_empty() { failed } else { available }
}

/// Sends each available holder the objects of `state` that it lacks according to `link`. Returns the
/// holders that took them all, and the fewest bytes that one of them got.
async fn store_objects(
    io: &Io,
    state: &Process,
    link: &ChainLink,
    waiter: Waiter,
) -> (Vec<NodeId>, u64) {
    let interval = match waiter {
        Waiter::Checkpoints(count) => UPLOAD_INTERVAL.unbounded_shr(count),
        Waiter::Replay => UPLOAD_INTERVAL,
    };
    let uploads = list_available_holders(io, state).into_iter().map(|holder| async move {
        let stored = has_last_state(io, holder, link).await.ok()?.then_some(&link.manifest);
        Some((holder, upload_objects(io, holder, state, stored, interval).await.ok()?))
    });
    let (started_at, mut finished) = (io.now(), Vec::new());
    let mut uploads = FuturesUnordered::from_iter(uploads).filter_map(future::ready);
    finished.extend(uploads.next().await);
    let timeout = match waiter {
        Waiter::Checkpoints(_) => future::pending().left_future(),
        Waiter::Replay => io.sleep(io.now() - started_at + storage::RETRY_DELAY).right_future(),
    };
    finished.extend(uploads.take_until(timeout).collect::<Vec<_>>().await);
    let byte_count = finished.iter().map(|(_, byte_count)| *byte_count).min().unwrap_or(0);
    io.count("compute_checkpoint_bytes", byte_count);
    (finished.into_iter().map(|(holder, _)| holder).collect(), byte_count)
}

/// Whether `holder` still has the last stored state of `link`. It may have lost its disk or have freed
/// that state, and a restore does not ask every holder. A root is stored after its descendants.
async fn has_last_state(io: &Io, holder: NodeId, link: &ChainLink) -> Result<bool> {
    let Some(root) = link.stored_root.filter(|_| link.holders.contains(&holder)) else {
        return Ok(false);
    };
    let request = Request::GetObjects(vec![root]);
    let response =
        storage::request_from_node(io, LaneId::CONTROL, holder, request, OBJECT_TIMEOUT).await?;
    Ok(matches!(response, Response::Objects(objects) if matches!(objects[..], [Some(_)])))
}

/// Encodes each batch when it is due, so the upload holds no second copy of `state`. The hashes of
/// `state` are already computed. Returns the number of bytes uploaded.
async fn upload_objects(
    io: &Io,
    holder: NodeId,
    state: &Process,
    stored: Option<&StateManifest>,
    interval: u64,
) -> Result<u64> {
    let mut byte_count = 0;
    let build_delayed_request = |(index, batch): (usize, Vec<Bytes>)| async move {
        if index > 0 && interval > 0 {
            io.sleep(interval).await;
        }
        Request::PutObjects(batch)
    };
    let responses = stream::iter(state.export_objects(stored).map(|(_, bytes)| bytes))
        .inspect(|bytes| byte_count += bytes.len() as u64)
        .chunks(OBJECTS_PER_UPLOAD)
        .enumerate()
        .then(build_delayed_request)
        .map(|request| {
            storage::request_from_node(io, LaneId::CONTROL, holder, request, OBJECT_TIMEOUT)
        })
        .buffered(MAX_CONCURRENT_UPLOADS)
        .map_ok(drop)
        .boxed();
    responses.try_collect::<()>().await?;
    Ok(byte_count)
}

/// Submits `checkpoint`, whose chain starts at `restored`, until it is counted, or `is_current` is false.
async fn submit_checkpoint(
    io: &Io,
    checkpoint: Checkpoint,
    restored: Option<Parent>,
    is_current: impl Fn(&Io) -> bool,
) {
    let request = Request::SubmitCheckpoint(Signed::new(&io.identity, checkpoint));
    let mut delay = MIN_SUBMISSION_DELAY;
    while is_current(io) {
        if let Ok(Response::IsCounted(true)) =
            storage::request_from_leader(io, request.clone()).await
            && is_unrevoked(io, checkpoint).await
        {
            io.count("compute_checkpoints_counted", 1);
            let (process, parent) = (checkpoint.process, to_parent(&checkpoint));
            return io.emit_event(CheckpointCounted { process, parent, restored });
        }
        io.sleep(delay).await;
        delay = MAX_SUBMISSION_DELAY.min(2 * delay);
    }
}

/// Whether the counted `checkpoint` is valid in this unit's registry. A leader that has not yet
/// learned of a revocation reports a revoked checkpoint as counted.
async fn is_unrevoked(io: &Io, checkpoint: Checkpoint) -> bool {
    let Checkpoint { process, slot, .. } = checkpoint;
    if count_revocations(io, process) == 0 {
        return true;
    }
    let response =
        storage::request_from_leader(io, Request::FindCheckpoint { process, slot }).await;
    let Ok(Response::Checkpoints(found)) = response else { return false };
    found
        .iter()
        .any(|counted| counted.checkpoint.slot == slot && !io.registry().is_revoked(counted))
}
