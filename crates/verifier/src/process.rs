//! Verification of one process by replay.

use std::collections::BTreeMap;

use serde::Serialize;
use veract_protocol::{CountedCheckpoint, Error::SlotBeyondHead, Hash, NodeId, ProcessId, Slot};
use veract_vm::Process;

use crate::{
    CodeHistory, Error, ProgressCallback, RefutedMessages, Result, TrustedState, Verifier,
    parallel::map_parallel, parallel_replay::ParallelReplay, proof::list_checkpoint_signers,
};

/// What the result of a replay depends on, besides the storage certificates.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Level {
    /// The replay starts from a counted checkpoint, and trusts it.
    Segment,
    /// The replay starts from the empty state, and trusts no compute unit.
    #[default]
    Full,
}

impl Level {
    pub(crate) fn from_start_slot(start_slot: Slot) -> Self {
        if start_slot == 0 { Self::Full } else { Self::Segment }
    }
}

impl std::fmt::Display for Level {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(formatter)
    }
}

#[derive(Clone, Copy, Default)]
pub struct ReplayOptions<'a> {
    pub level: Level,
    /// The last slot to replay; by default, the last of the log.
    pub slot: Option<Slot>,
    /// Start from the last checkpoint before this slot, so that machines can share a long log.
    pub first_slot: Option<Slot>,
    pub on_progress: Option<ProgressCallback<'a>>,
}

#[derive(Clone, Debug, Serialize)]
pub struct ProcessReport {
    /// Whether every checkpoint agrees with the replay. `state_root` is correct in either case.
    pub valid: bool,
    /// The level reached: `Full` exactly if `start_slot` is 0.
    pub level: Level,
    pub process: ProcessId,
    pub slot: Slot,
    pub log_hash: Hash,
    pub state_root: Hash,
    /// The slot of the trusted checkpoint; 0 for the empty state.
    pub start_slot: Slot,
    /// The signers of that checkpoint.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub trusted_signers: Vec<NodeId>,
    pub checkpoint_count: usize,
    pub false_checkpoints: Vec<FalseCheckpoint>,
    #[serde(flatten)]
    pub code: CodeHistory,
    /// From `first_slot` of the options, or else from slot 1. Only [`Verifier::verify_process`] sets it.
    #[serde(flatten)]
    pub refuted: Option<RefutedMessages>,
    #[serde(skip)]
    pub(crate) checkpoint_roots: CheckpointRoots,
}

/// The log hash and state root that replay gives at the slots of checkpoints.
pub(crate) type CheckpointRoots = BTreeMap<Slot, (Hash, Hash)>;

/// A counted checkpoint whose state root or log hash replay contradicts.
#[derive(Clone, Debug, Serialize)]
pub struct FalseCheckpoint {
    pub slot: Slot,
    pub signers: Vec<NodeId>,
    pub signed_state_root: Hash,
    pub replayed_state_root: Hash,
    #[serde(skip)]
    pub counted: CountedCheckpoint,
}

impl FalseCheckpoint {
    /// Compares `counted` with the `log_hash` and `state_root` that replay gives at its slot.
    pub(crate) fn detect(
        counted: &CountedCheckpoint,
        log_hash: Hash,
        state_root: Hash,
    ) -> Option<Self> {
        let checkpoint = &counted.checkpoint;
        ((checkpoint.log_hash, checkpoint.state_root) != (log_hash, state_root)).then(|| Self {
            slot: checkpoint.slot,
            signers: list_checkpoint_signers(counted),
            signed_state_root: checkpoint.state_root,
            replayed_state_root: state_root,
            counted: counted.clone(),
        })
    }
}

impl Verifier<'_> {
    /// Replays `process`, checks every signature and checkpoint in the replayed slots, and finds its
    /// refuted messages.
    pub fn verify_process(
        &self,
        process: ProcessId,
        options: &ReplayOptions,
    ) -> Result<ProcessReport> {
        let (report, _) = self.replay_process(process, options)?;
        let slots = options.first_slot.unwrap_or(1).max(1)..=report.slot;
        let refuted = Some(self.find_refuted_messages(process, slots, options.level)?);
        Ok(ProcessReport { refuted, ..report })
    }

    /// Like [`Verifier::verify_process`] without the refuted messages, and also returns the final state.
    pub fn replay_process(
        &self,
        process: ProcessId,
        options: &ReplayOptions,
    ) -> Result<(ProcessReport, Process)> {
        let mut slot = self.resolve_slot(process, options.slot)?;
        if options.slot.is_none() && options.first_slot > Some(slot) {
            slot = self.resolve_slot(process, options.first_slot)?;
        }
        let default_first_slot = if options.level == Level::Full { 1 } else { slot };
        let first_slot = options.first_slot.unwrap_or(default_first_slot);
        if first_slot > slot {
            return Err(Error::Source(SlotBeyondHead { slot: first_slot, last_slot: slot }));
        }
        self.replay_range(process, first_slot, slot, options.on_progress)
    }

    /// Returns the state after `slot`, which the log has reached, and the checkpoint that it trusts.
    pub(crate) fn load_state(
        &self,
        process: ProcessId,
        slot: Slot,
        level: Level,
    ) -> Result<(Process, Option<TrustedState>)> {
        if level == Level::Full {
            return Ok((self.replay_range(process, 1, slot, None)?.1, None));
        }
        let checkpoints = self.list_checkpoints(process, 1..slot + 1)?;
        let (mut state, trusted) = self.restore_latest(process, &checkpoints)?;
        self.advance_state(&mut state, slot)?;
        Ok((state, trusted.map(TrustedState::from)))
    }

    fn replay_range(
        &self,
        process: ProcessId,
        first_slot: Slot,
        slot: Slot,
        on_progress: Option<ProgressCallback>,
    ) -> Result<(ProcessReport, Process)> {
        let checkpoints = self.list_checkpoints(process, 1..slot + 1)?;
        let (earlier, checkpoints) = checkpoints
            .split_at(checkpoints.partition_point(|counted| counted.checkpoint.slot < first_slot));
        let (start, trusted) = self.restore_latest(process, earlier)?;
        let start_slot = start.slot();
        let signature_checks = map_parallel(self.thread_count, checkpoints.iter(), |counted| {
            self.verify_checkpoint(counted)
        });
        signature_checks.into_iter().collect::<Result<()>>()?;
        let (state, checkpoint_roots) =
            ParallelReplay::new(self, start, slot, checkpoints, on_progress).run()?;
        let false_checkpoints: Vec<_> = checkpoints
            .iter()
            .filter_map(|counted| {
                let (log_hash, state_root) = checkpoint_roots[&counted.checkpoint.slot];
                FalseCheckpoint::detect(counted, log_hash, state_root)
            })
            .collect();
        let report = ProcessReport {
            valid: false_checkpoints.is_empty(),
            level: Level::from_start_slot(start_slot),
            process,
            slot,
            log_hash: state.log_hash(),
            state_root: state.get_state_root(),
            start_slot,
            trusted_signers: trusted.map(list_checkpoint_signers).unwrap_or_default(),
            checkpoint_count: checkpoints.len(),
            false_checkpoints,
            code: (&state).into(),
            refuted: None,
            checkpoint_roots,
        };
        Ok((report, state))
    }
}
