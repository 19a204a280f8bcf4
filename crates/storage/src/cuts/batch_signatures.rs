//! The validators' signatures for the uncertified blocks of one lane.
//!
//! They are independent of the lane's log: a header lists roots, so it fits only the blocks that its
//! signers have admitted, and it outlasts a rollback of the blocks after a cut.

use std::{collections::BTreeMap, sync::Arc};

use veract_protocol::{BatchSigners, GenerationNumber, Hash, Height, NodeId, ValidatedBatch};

/// Above the pushes that a replica buffers while it catches up. It then drops the oldest.
const MAX_BATCH_COUNT: usize = 4_096;
/// Besides those of stored cuts. The requester verifies them all.
const MAX_SERVED_COUNT: usize = 64;

/// The generation, the last height, the root there, and the signers.
type BatchKey = (GenerationNumber, Height, Option<Hash>, Option<BatchSigners>);

#[derive(Default)]
pub struct BatchSignatures(BTreeMap<BatchKey, Arc<ValidatedBatch>>);

impl BatchSignatures {
    /// The signatures of `batch` must be verified.
    pub fn add_batch(&mut self, batch: Arc<ValidatedBatch>) {
        let header = &batch.header;
        let last_root = header.roots.last().copied();
        self.0.insert(
            (header.generation, header.last_height(), last_root, Some(batch.signers)),
            batch,
        );
        if self.0.len() > MAX_BATCH_COUNT {
            self.0.pop_first();
        }
    }

    /// Returns the batches of `generation` that have a block at `height`, and two signatures of `validators`.
    pub fn list_batches(
        &self,
        generation: GenerationNumber,
        validators: &[NodeId],
        height: Height,
    ) -> impl Iterator<Item = &Arc<ValidatedBatch>> {
        let later = self.0.range((generation, height, None, None)..).map(|(_, batch)| batch);
        later.take_while(move |batch| batch.header.generation == generation).filter(move |batch| {
            batch.header.first_height <= height && batch.signers.are_among(validators)
        })
    }

    /// Returns the oldest batches that start at or below `height`.
    pub fn list_oldest(&self, height: Height) -> impl Iterator<Item = &Arc<ValidatedBatch>> {
        let oldest = self.0.values().take(MAX_SERVED_COUNT);
        oldest.filter(move |batch| batch.header.first_height <= height)
    }

    /// Drops the batches that end at or before the block of `generation` at `height`.
    pub fn remove_up_to(&mut self, generation: GenerationNumber, height: Height) {
        while let Some(first) = self.0.first_entry()
            && (first.key().0, first.key().1) <= (generation, height)
        {
            first.remove();
        }
    }
}
