//! Stores, submits and restores checkpoints.

mod publish;
mod restore;
mod upload;
mod upload_queue;

use std::sync::Arc;

use futures::{channel::oneshot, future::Shared};
pub use publish::{CheckpointCounted, publish_checkpoint};
pub use restore::{find_start_after_loss, restore_latest};
use veract_packets::{Request, Response};
use veract_protocol::{CountedCheckpoint, NodeId, Parent, ProcessId, Result, SECOND};
use veract_state_machine::TaskKind;
use veract_vm::PatchBase;

use self::{upload::StoredState, upload_queue::UploadQueue};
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
    /// The size of the objects of `checkpoint` that its parent lacks.
    pub changed_bytes: u64,
    /// That of the state of `checkpoint`.
    base: Arc<PatchBase>,
    uploads: UploadQueue,
    /// Resolves when the submission of `checkpoint` ends. Storage counts no child before its parent.
    submission: Option<Shared<oneshot::Receiver<()>>>,
    /// The checkpoint from which this chain was restored. Its revocation ends all submissions.
    origin: Option<Arc<CountedCheckpoint>>,
}

impl ChainLink {
    /// Starts a chain at `counted`, whose state has `base`, and whose objects `holders` have.
    pub fn from_restored(
        counted: CountedCheckpoint,
        base: PatchBase,
        holders: Vec<NodeId>,
    ) -> Self {
        let (parent, base) = (publish::to_parent(&counted.checkpoint), Arc::new(base));
        let stored = StoredState { base: base.clone(), root: Some(parent.state_root), holders };
        Self {
            checkpoint: Some(parent),
            changed_bytes: 0,
            base,
            uploads: UploadQueue::new(stored),
            submission: None,
            origin: Some(counted.into()),
        }
    }

    /// Whether this chain keeps states in memory for their upload.
    pub fn is_uploading(&self) -> bool {
        self.uploads.is_uploading()
    }

    /// Returns the link of the counted `checkpoint`, of whose objects nothing is known.
    pub fn from_counted(
        checkpoint: Option<Parent>,
        origin: Option<Arc<CountedCheckpoint>>,
    ) -> Self {
        Self { checkpoint, origin, ..Self::default() }
    }

    pub fn get_origin(&self) -> Option<Arc<CountedCheckpoint>> {
        self.origin.clone()
    }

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
