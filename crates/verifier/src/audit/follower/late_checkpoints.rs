//! Checkpoints of slots whose state roots the follower has not kept. Their states are replayed beside
//! the lanes: colluders can sign a true one for any old slot, and could otherwise delay their conviction.
//! They wait in the store, and the processes take turns.

use std::collections::BTreeMap;

use veract_protocol::{Checkpoint, CountedCheckpoint, ProcessId, Slot, encode, hash_object};

use super::{
    Follower, StoreError, Suspect,
    cache::is_retryable,
    store::{CHECKPOINT_TAG, decode_value},
};
use crate::{FalseCheckpoint, Level, Result, Verifier, parallel::map_parallel};

const MAX_BATCH_PROCESS_COUNT: usize = 32;
/// The checkpoints of one process in one batch.
const MAX_TURN_LENGTH: usize = 16;
/// The memory of an unsaved checkpoint with its signatures and its key.
const CHECKPOINT_BYTES: usize = 512;

/// A checkpoint, and whether replay agrees with it. `None` unless it has had its turn.
type Comparison = (CountedCheckpoint, Option<Result<bool>>);

/// The comparisons of each process.
pub struct CheckpointBatch(Vec<Vec<Comparison>>);

#[derive(Default)]
pub(super) struct LateCheckpoints {
    /// By their keys in the store.
    pub unsaved: BTreeMap<Vec<u8>, CountedCheckpoint>,
    /// Includes the saved ones.
    pub count: usize,
    /// The process that has had the last turn.
    last_process: Option<ProcessId>,
}

impl LateCheckpoints {
    pub fn count_resident_bytes(&self) -> usize {
        self.unsaved.len() * CHECKPOINT_BYTES
    }
}

fn build_key_prefix(process: ProcessId, slot: Slot) -> Vec<u8> {
    [&[CHECKPOINT_TAG][..], &process.0, &slot.to_be_bytes()].concat()
}

fn build_checkpoint_key(counted: &CountedCheckpoint) -> Vec<u8> {
    let prefix = build_key_prefix(counted.checkpoint.process, counted.checkpoint.slot);
    [&prefix[..], &hash_object(&encode(counted)).0].concat()
}

impl Follower {
    pub(super) fn count_saved_checkpoints(&self) -> Result<usize, StoreError> {
        let mut count = 0;
        self.store.scan_rows(&[CHECKPOINT_TAG], &mut |key, _| {
            count += usize::from(key[0] == CHECKPOINT_TAG);
            key[0] == CHECKPOINT_TAG
        })?;
        Ok(count)
    }

    fn is_checkpoint_queued(&self, key: &[u8]) -> Result<bool, StoreError> {
        Ok(self.late_checkpoints.unsaved.contains_key(key)
            || !self.is_row_removed(key) && self.store.get_value(key)?.is_some())
    }

    /// Queues the late checkpoints that the partitions have found.
    pub(super) fn collect_late_checkpoints(&mut self) -> Result<(), StoreError> {
        let found = self.partitions.iter_mut().map(|cached| &mut cached.late_checkpoints);
        for counted in Vec::from_iter(found.flat_map(std::mem::take)) {
            let key = build_checkpoint_key(&counted);
            if !self.is_checkpoint_queued(&key)? {
                self.delivered_keys.remove(&key);
                self.late_checkpoints.unsaved.insert(key, counted);
                self.late_checkpoints.count += 1;
            }
        }
        Ok(())
    }

    /// Returns the first checkpoints of the first process after `last_process` that has any.
    fn list_next_checkpoints(
        &self,
        last_process: Option<ProcessId>,
    ) -> Result<Vec<CountedCheckpoint>, StoreError> {
        let first_key = match last_process {
            Some(process) => [build_key_prefix(process, Slot::MAX), vec![u8::MAX; 33]].concat(),
            None => vec![CHECKPOINT_TAG],
        };
        let mut rows = BTreeMap::new();
        self.store.scan_rows(&first_key, &mut |key, value| {
            if key[0] == CHECKPOINT_TAG && !self.is_row_removed(key) {
                rows.insert(key.to_vec(), decode_value(value));
            }
            key[0] == CHECKPOINT_TAG && rows.len() < MAX_TURN_LENGTH
        })?;
        let unsaved = self.late_checkpoints.unsaved.range(first_key..).take(MAX_TURN_LENGTH);
        rows.extend(unsaved.map(|(key, counted)| (key.clone(), Ok(counted.clone()))));
        let mut checkpoints: Vec<CountedCheckpoint> =
            rows.into_values().take(MAX_TURN_LENGTH).collect::<Result<_, _>>()?;
        let process = checkpoints.first().map(|counted| counted.checkpoint.process);
        checkpoints.retain(|counted| Some(counted.checkpoint.process) == process);
        Ok(checkpoints)
    }

    /// Returns late checkpoints of the processes whose turn it is, if there are any.
    pub fn plan_checkpoint_batch(&mut self) -> Result<Option<CheckpointBatch>, StoreError> {
        let mut turns = Vec::new();
        while self.late_checkpoints.count > 0 && turns.len() < MAX_BATCH_PROCESS_COUNT {
            let last_process = self.late_checkpoints.last_process.take();
            let checkpoints = self.list_next_checkpoints(last_process)?;
            match checkpoints.first() {
                Some(first) => self.late_checkpoints.last_process = Some(first.checkpoint.process),
                None if turns.is_empty() && last_process.is_some() => continue,
                None => break,
            }
            turns.push(checkpoints.into_iter().map(|counted| (counted, None)).collect());
        }
        Ok((!turns.is_empty()).then_some(CheckpointBatch(turns)))
    }

    /// Suspects the checkpoints that [`Verifier::run_checkpoint_batch`] has not found to be true.
    pub fn apply_checkpoint_batch(&mut self, batch: CheckpointBatch) -> Result<(), StoreError> {
        for (counted, outcome) in batch.0.into_iter().flatten() {
            let key = build_checkpoint_key(&counted);
            match outcome {
                None => continue,
                Some(Err(error)) if is_retryable(&error) => continue,
                // This follower may have returned to its last save meanwhile.
                _ if !self.is_checkpoint_queued(&key)? => continue,
                Some(Ok(true)) => {}
                Some(_) => self.suspects.insert_suspect(Suspect::Checkpoint(counted)),
            }
            self.late_checkpoints.unsaved.remove(&key);
            self.late_checkpoints.count -= 1;
            self.delivered_keys.insert(key);
            self.is_dirty = true;
        }
        Ok(())
    }
}

impl Verifier<'_> {
    /// A process's turn ends at a false checkpoint, whose revocation covers its later ones.
    pub fn run_checkpoint_batch(&self, mut batch: CheckpointBatch) -> CheckpointBatch {
        map_parallel(self.thread_count, batch.0.iter_mut(), |comparisons| {
            comparisons.iter_mut().all(|(counted, outcome)| {
                !matches!(outcome.insert(self.is_true_or_revoked(counted)), Ok(false))
            })
        });
        batch
    }

    /// Agreement with the replay from an earlier checkpoint suffices, because the follower checks that too.
    fn is_true_or_revoked(&self, counted: &CountedCheckpoint) -> Result<bool> {
        let Checkpoint { process, slot, .. } = counted.checkpoint;
        let agrees_with_replay = |level| -> Result<bool> {
            let (mut state, _) = self.load_state(process, slot.saturating_sub(1), level)?;
            self.advance_state(&mut state, slot)?;
            Ok(FalseCheckpoint::detect(counted, state.log_hash(), state.get_state_root()).is_none())
        };
        Ok(self.get_registry().is_revoked(counted)
            || agrees_with_replay(Level::Segment)?
            || agrees_with_replay(Level::Full)?)
    }
}
