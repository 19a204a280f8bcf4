//! Checkpoints of slots whose state roots the follower has not kept. Their states are replayed beside
//! the lanes: colluders can sign a true one for any old slot, and could otherwise delay their conviction.

use veract_protocol::{Checkpoint, CountedCheckpoint};

use super::{Follower, Suspect, cache::is_retryable};
use crate::{FalseCheckpoint, Level, Result, Verifier, parallel::map_parallel};

/// The checkpoints of one partition in one batch.
const MAX_BATCH_LENGTH: usize = 16;

/// A checkpoint, and whether replay agrees with it. `None` unless it has had its turn.
type Comparison = (CountedCheckpoint, Option<Result<bool>>);

/// The comparisons of each partition.
pub struct CheckpointBatch(Vec<Vec<Comparison>>);

impl Follower {
    /// Returns the late checkpoints that have waited longest, if there are any.
    pub fn plan_checkpoint_batch(&self) -> Option<CheckpointBatch> {
        let queues = self.partitions.iter().map(|cached| &cached.late_checkpoints);
        let batches = Vec::from_iter(queues.filter(|queue| !queue.is_empty()).map(|queue| {
            queue.iter().take(MAX_BATCH_LENGTH).map(|counted| (counted.clone(), None)).collect()
        }));
        (!batches.is_empty()).then_some(CheckpointBatch(batches))
    }

    /// Suspects the checkpoints that [`Verifier::run_checkpoint_batch`] has not found to be true.
    pub fn apply_checkpoint_batch(&mut self, batch: CheckpointBatch) {
        for (counted, outcome) in batch.0.into_iter().flatten() {
            let queue = &mut self.get_partition(counted.checkpoint.process).late_checkpoints;
            // This follower may have returned to its last save meanwhile.
            let index = queue.iter().position(|other| *other == counted);
            let (Some(outcome), Some(index)) = (outcome, index) else { continue };
            queue.remove(index);
            match outcome {
                Ok(true) => {}
                Err(error) if is_retryable(&error) => queue.push_back(counted),
                _ => self.suspects.insert_suspect(Suspect::Checkpoint(counted)),
            }
            self.is_dirty = true;
        }
    }
}

impl Verifier<'_> {
    /// A partition's turn ends at a false checkpoint, whose revocation covers the later ones of its process.
    pub fn run_checkpoint_batch(&self, mut batch: CheckpointBatch) -> CheckpointBatch {
        map_parallel(self.thread_count, batch.0.iter_mut(), |comparisons| {
            comparisons.iter_mut().all(|(counted, outcome)| {
                matches!(outcome.insert(self.is_true_or_revoked(counted)), Ok(true))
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
