//! The states of one chain of checkpoints that wait for their upload. Nothing else waits for it.

use std::{collections::VecDeque, sync::Arc};

use futures::channel::oneshot;
use parking_lot::Mutex;
use veract_protocol::{Hash, SECOND};
use veract_vm::{PatchBase, Process};

use super::upload::{StoredState, Upload};
use crate::{memory_pool::Reservation, tasks::Io};

const MAX_STORE_ATTEMPTS: usize = 3;
/// Beyond this many waiting states, or this much difference between them, the first is not stored.
const MAX_WAITING_COUNT: usize = 32;
const MAX_WAITING_BYTES: u64 = 64 << 20;

/// A state whose hashes are computed.
pub(super) struct HashedState {
    pub state: Process,
    pub root: Hash,
    pub base: Arc<PatchBase>,
    /// The size of the objects that the previous checkpoint lacks.
    pub changed_bytes: u64,
}

struct WaitingState {
    hashed: HashedState,
    _memory: Option<Arc<Reservation>>,
    /// That of its checkpoint, and those of the unstored ones before it.
    completions: Vec<oneshot::Sender<()>>,
}

#[derive(Default)]
struct Backlog {
    waiting: VecDeque<WaitingState>,
    stored: StoredState,
    is_uploading: bool,
}

impl Backlog {
    fn count_checkpoints(&self) -> u32 {
        self.waiting.iter().map(|state| state.completions.len() as u32).sum()
    }

    fn is_above_limit(&self) -> bool {
        let later_states = self.waiting.iter().skip(1);
        self.waiting.len() > MAX_WAITING_COUNT
            || later_states.map(|state| state.hashed.changed_bytes).sum::<u64>() > MAX_WAITING_BYTES
    }
}

#[derive(Clone, Default)]
pub(super) struct UploadQueue(Arc<Mutex<Backlog>>);

impl UploadQueue {
    pub fn new(stored: StoredState) -> Self {
        Self(Arc::new(Mutex::new(Backlog { stored, ..Backlog::default() })))
    }

    pub fn is_uploading(&self) -> bool {
        self.0.lock().is_uploading
    }

    /// The result resolves when the upload of `hashed`, or of a later state in its stead, has ended.
    pub fn add_state(
        &self,
        io: &Io,
        hashed: HashedState,
        memory: Option<Arc<Reservation>>,
    ) -> oneshot::Receiver<()> {
        let (mut backlog, (sender, receiver)) = (self.0.lock(), oneshot::channel());
        backlog.waiting.push_back(WaitingState {
            hashed,
            _memory: memory,
            completions: vec![sender],
        });
        while backlog.is_above_limit()
            && let Some(mut skipped) = backlog.waiting.pop_front()
        {
            io.count("compute_checkpoints_unstored", 1);
            let next = &mut backlog.waiting[0];
            skipped.completions.append(&mut next.completions);
            next.completions = skipped.completions;
        }
        if !std::mem::replace(&mut backlog.is_uploading, true) {
            let queue = self.clone();
            io.start_task(async move |io| queue.upload_states(&io).await);
        }
        receiver
    }

    fn take_state(&self) -> Option<(WaitingState, StoredState)> {
        let mut backlog = self.0.lock();
        backlog.is_uploading = !backlog.waiting.is_empty();
        Some((backlog.waiting.pop_front()?, backlog.stored.clone()))
    }

    async fn upload_states(&self, io: &Io) {
        while let Some((WaitingState { hashed, _memory, completions }, previous)) =
            self.take_state()
        {
            let is_stored = self.upload_state(io, hashed, &previous).await;
            io.count("compute_checkpoints_stored", is_stored.into());
            io.count("compute_checkpoints_unstored", (!is_stored).into());
            completions.into_iter().for_each(|completion| _ = completion.send(()));
        }
    }

    async fn upload_state(&self, io: &Io, hashed: HashedState, previous: &StoredState) -> bool {
        let HashedState { state, root, base, .. } = hashed;
        let count_waiting = &|| self.0.lock().count_checkpoints();
        for _ in 0..MAX_STORE_ATTEMPTS {
            let holders =
                Upload { io, state: &state, previous, count_waiting }.store_objects().await;
            if !holders.is_empty() {
                self.0.lock().stored = StoredState { base, root: Some(root), holders };
                return true;
            }
            io.sleep(SECOND).await;
        }
        false
    }
}
