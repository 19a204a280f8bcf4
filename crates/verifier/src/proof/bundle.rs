//! Dispute bundles: all that an offline verifier needs to reproduce one state.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;
use veract_protocol::{
    CountedCheckpoint, ExecutionResult, Hash, MessageId, ProcessId, Slot, Status, ensure,
};

use super::{Compressed, Context, MAX_EXPANDED_BYTES, segment::SegmentBounds};
use crate::{
    CodeHistory, Level, LogDetail, Result, SlotEffects, Verifier, error::build_invalid_proof,
    execution::get_checkpoint_state,
};

/// Claims that `process` has `state_root` after `slot`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Bundle {
    pub process: ProcessId,
    pub slot: Slot,
    pub state_root: Hash,
    /// The state from which `segment` starts. `None` is the empty state.
    pub checkpoint: Option<CountedCheckpoint>,
    pub segment: Compressed,
}

/// The state that a bundle reproduces, and the result of its last slot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct BundleVerdict {
    pub level: Level,
    pub process: ProcessId,
    pub slot: Slot,
    pub log_hash: Hash,
    pub state_root: Hash,
    /// The slot of the trusted checkpoint; 0 for the empty state.
    pub start_slot: Slot,
    pub message_id: MessageId,
    pub status: Status,
    /// The guest's output, with invalid UTF-8 replaced.
    pub output: String,
    #[serde(flatten)]
    pub effects: SlotEffects,
    #[serde(flatten)]
    pub code: CodeHistory,
}

/// Bounds of one export, besides the memory limit of the verifier's VM.
#[derive(Clone, Copy, Debug)]
pub struct ExportLimits {
    pub max_log_bytes: u64,
    pub max_fuel: u64,
}

impl Default for ExportLimits {
    fn default() -> Self {
        Self { max_log_bytes: MAX_EXPANDED_BYTES, max_fuel: u64::MAX }
    }
}

impl Bundle {
    pub(super) fn verify(&self, context: Context) -> Result<BundleVerdict> {
        let verdict = self.replay(context)?;
        let (claimed, replayed) = (self.state_root, verdict.state_root);
        ensure!(
            claimed == replayed,
            InvalidProof,
            "the bundle claims state root {claimed}, and replay gives {replayed}"
        );
        Ok(verdict)
    }

    fn replay(&self, context: Context) -> Result<BundleVerdict> {
        let Self { process, slot, .. } = *self;
        let mut start = None;
        if let Some(counted @ CountedCheckpoint { checkpoint, .. }) = &self.checkpoint {
            ensure!(
                checkpoint.process == process,
                InvalidProof,
                "the checkpoint is for process {}",
                checkpoint.process
            );
            counted.verify(context.registry)?;
            ensure!(
                !context.registry.is_revoked(counted),
                InvalidProof,
                "the checkpoint at slot {} is revoked",
                checkpoint.slot
            );
            start = Some(get_checkpoint_state(counted));
        }
        let segment = self.segment.expand(context.max_expanded_bytes)?;
        let end = segment.replay(
            context,
            SegmentBounds { process, start, last_slot: slot },
            LogDetail::Provenance,
        )?;
        let result =
            end.last_result.ok_or_else(|| build_invalid_proof("the bundle has no entries"))?;
        let effects = SlotEffects::new(&result, usize::MAX);
        let ExecutionResult { log_hash, message_id, outcome, .. } = result;
        let start_slot = start.map_or(0, |start| start.slot);
        Ok(BundleVerdict {
            level: Level::from_start_slot(start_slot),
            process,
            slot,
            log_hash,
            state_root: end.state.get_state_root(),
            start_slot,
            message_id,
            status: outcome.status,
            output: String::from_utf8_lossy(&outcome.output).into_owned(),
            effects,
            code: (&end.state).into(),
        })
    }
}

impl Verifier<'_> {
    /// Builds and verifies the bundle for `slot` of `process`; by default, for its last slot.
    pub fn export_bundle(
        &self,
        process: ProcessId,
        slot: Option<Slot>,
        level: Level,
    ) -> Result<(Bundle, BundleVerdict)> {
        let slot = self.resolve_slot(process, slot)?;
        let checkpoints = match level {
            Level::Segment => self.list_checkpoints(process, 1..slot)?,
            Level::Full => Vec::new(),
        };
        let (start, checkpoint) = self.restore_latest(process, &checkpoints)?;
        let segment = self.build_segment(&start, slot, LogDetail::Provenance)?;
        let bundle = Bundle {
            process,
            slot,
            state_root: Hash::ZERO,
            checkpoint: checkpoint.cloned(),
            segment,
        };
        let verdict = self.with_proof_context(|context| bundle.replay(context))?;
        Ok((Bundle { state_root: verdict.state_root, ..bundle }, verdict))
    }
}
