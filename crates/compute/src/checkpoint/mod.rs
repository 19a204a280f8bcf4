//! Stores, submits and restores checkpoints.

mod publish;
mod restore;

use std::sync::Arc;

use futures::{channel::oneshot, future::Shared};
pub use publish::{CheckpointCounted, Waiter, publish_checkpoint, publish_without_objects};
pub use restore::restore_latest;
use veract_packets::{Request, Response};
use veract_protocol::{CountedCheckpoint, Hash, NodeId, Parent, ProcessId, Result, SECOND};
use veract_state_machine::TaskKind;
use veract_vm::StateManifest;

use crate::{
    replay::{Replay, Snapshot},
    storage::{self, unpack_response},
    tasks::Io,
};

/// The timeout of one batch of objects.
const OBJECT_TIMEOUT: u64 = 3 * SECOND;
/// Batches of objects in flight to or from one holder.
const MAX_CONCURRENT_BATCHES: usize = 4;

/// What a process's next checkpoint needs from its last one. The default precedes the first.
#[derive(Clone, Default)]
pub struct ChainLink {
    pub checkpoint: Option<Parent>,
    /// The size of the objects that this unit has sent to one holder for `checkpoint`.
    pub stored_bytes: u64,
    /// The objects of the last stored checkpoint, and the storage nodes that have them all.
    manifest: StateManifest,
    holders: Vec<NodeId>,
    /// The root of `manifest`.
    stored_root: Option<Hash>,
    /// Resolves when the submission of `checkpoint` ends. Storage counts no child before its parent.
    submission: Option<Shared<oneshot::Receiver<()>>>,
    /// The checkpoint from which this chain was restored. Its revocation ends all submissions.
    origin: Option<Arc<CountedCheckpoint>>,
}

impl ChainLink {
    /// Returns the checkpoint at which this chain starts. Chains with equal starts have equal states.
    pub fn get_restored(&self) -> Option<Parent> {
        self.origin.as_ref().map(|counted| publish::to_parent(&counted.checkpoint))
    }
}

/// Replays `process` from its last valid checkpoint to its head and publishes the checkpoints in
/// between. It retries for as long as this unit is in the committee.
pub async fn rebuild_checkpoints(io: Io, process: ProcessId) {
    let mut replay = Replay::new(Snapshot::new(&io.registry(), process), TaskKind::Background);
    replay.rebuilds_checkpoints = true;
    while is_committee_member(&io, process)
        && let Err(error) = replay_to_head(&io, &mut replay).await
    {
        tracing::debug!(%process, %error, "checkpoint rebuild was interrupted");
        io.sleep(SECOND).await;
    }
}

async fn replay_to_head(io: &Io, replay: &mut Replay) -> Result<()> {
    let request = Request::GetHeads(vec![replay.snapshot.state.id()]);
    let heads = unpack_response!(storage::request_from_leader(io, request).await?, Response::Heads(heads) => heads)?;
    let head_slot = heads.first().map_or(0, |head| head.slot);
    replay.advance_to(io, head_slot, head_slot).await
}

pub fn is_committee_member(io: &Io, process: ProcessId) -> bool {
    io.registry().get_committee(process.shard()).contains(&io.identity.node_id)
}
