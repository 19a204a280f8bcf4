//! Hashes a state, queues its upload and submits the signed checkpoint.

use std::sync::Arc;

use futures::{FutureExt, channel::oneshot};
use veract_packets::{Request, Response};
use veract_protocol::{Backoff, Checkpoint, MILLISECOND, Parent, ProcessId, SECOND, Signed};
use veract_state_machine::TaskKind;
use veract_vm::{PatchBase, Process};

use super::{ChainLink, is_committee_member, upload_queue::HashedState};
use crate::{local_states::count_revocations, memory_pool::Reservation, storage, tasks::Io};

const SUBMISSION_BACKOFF: Backoff = Backoff::new(20 * MILLISECOND, 5 * SECOND);

/// The event that storage has counted the checkpoint `parent` of `process`.
pub struct CheckpointCounted {
    pub process: ProcessId,
    pub parent: Parent,
    /// The checkpoint at which its chain starts.
    pub restored: Option<Parent>,
}

/// Hashes the checkpoint `state`, which follows `link`, and returns the link for the next one. Its
/// upload and submission continue in the background, and the upload keeps `memory`.
pub async fn publish_checkpoint(
    io: &Io,
    kind: TaskKind,
    state: Process,
    memory: Option<Arc<Reservation>>,
    link: ChainLink,
) -> ChainLink {
    let (process, slot, log_hash) = (state.id(), state.slot(), state.log_hash());
    let previous = link.base.clone();
    let hashed = io.run_on_worker(kind, move |_| hash_state(state, &previous)).await;
    let checkpoint =
        Checkpoint { process, slot, log_hash, state_root: hashed.root, parent: link.checkpoint };
    io.count("compute_checkpoint_bytes", hashed.changed_bytes);
    let link = ChainLink { changed_bytes: hashed.changed_bytes, base: hashed.base.clone(), ..link };
    let upload = link.uploads.add_state(io, hashed, memory);
    start_submission(io, checkpoint, upload, link)
}

/// Submits `checkpoint` after `upload` and after that of `link`, even if it is not stored. A reader
/// then falls back to an earlier one, whereas omitting it would keep its descendants from counting.
fn start_submission(
    io: &Io,
    checkpoint: Checkpoint,
    upload: oneshot::Receiver<()>,
    mut link: ChainLink,
) -> ChainLink {
    let (sender, receiver) = oneshot::channel();
    let previous = link.submission.replace(receiver.shared());
    let (process, origin) = (checkpoint.process, link.origin.clone());
    let restored = link.get_restored();
    let revocation_count = count_revocations(&io.registry(), process);
    // A new committee, or the rebuild after a revocation, takes over.
    let is_current = move |io: &Io| {
        is_committee_member(io, process)
            && count_revocations(&io.registry(), process) == revocation_count
            && origin.as_ref().is_none_or(|origin| !io.registry().is_revoked(origin))
    };
    io.start_task(async move |io| {
        _ = upload.await;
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

pub(super) fn to_parent(checkpoint: &Checkpoint) -> Parent {
    Parent { slot: checkpoint.slot, state_root: checkpoint.state_root }
}

fn hash_state(state: Process, previous: &PatchBase) -> HashedState {
    let (root, base) = (state.get_state_root(), Arc::new(PatchBase::new(&state, previous)));
    let changed_objects = state.iterate_objects(Some(&previous.manifest));
    let changed_bytes = changed_objects.map(|object| object.count_bytes() as u64).sum();
    HashedState { state, root, base, changed_bytes }
}

/// Submits `checkpoint`, whose chain starts at `restored`, until it is counted, or `is_current` is false.
async fn submit_checkpoint(
    io: &Io,
    checkpoint: Checkpoint,
    restored: Option<Parent>,
    is_current: impl Fn(&Io) -> bool,
) {
    let request = Request::SubmitCheckpoint(Signed::new(&io.identity, checkpoint));
    let mut retry_count = 0;
    while is_current(io) {
        if let Ok(Response::IsCounted(true)) =
            storage::request_from_leader(io, request.clone()).await
            && is_unrevoked(io, checkpoint).await
        {
            io.count("compute_checkpoints_counted", 1);
            let (process, parent) = (checkpoint.process, to_parent(&checkpoint));
            return io.emit_event(CheckpointCounted { process, parent, restored });
        }
        io.sleep(SUBMISSION_BACKOFF.get_delay(retry_count)).await;
        retry_count += 1;
    }
}

/// Whether the counted `checkpoint` is valid in this unit's registry. A leader that has not yet
/// learned of a revocation reports a revoked checkpoint as counted.
async fn is_unrevoked(io: &Io, checkpoint: Checkpoint) -> bool {
    let Checkpoint { process, slot, .. } = checkpoint;
    if count_revocations(&io.registry(), process) == 0 {
        return true;
    }
    let response =
        storage::request_from_leader(io, Request::FindCheckpoint { process, slot }).await;
    let Ok(Response::Checkpoints(found)) = response else { return false };
    found
        .iter()
        .any(|counted| counted.checkpoint.slot == slot && !io.registry().is_revoked(counted))
}
