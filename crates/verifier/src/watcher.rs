//! A watcher: replays one process as it grows, and refutes what its committee signs wrongly.

use std::collections::BTreeSet;

use serde::Serialize;
use veract_protocol::{CountedCheckpoint, ExecutionResult, Hash, ProcessId, Slot, Statement};
use veract_vm::Process;

use crate::{
    ComputeStatement, Cursor, Error, FalseCheckpoint, HistoryChange, Level, LogDetail,
    LogDivergence, Refutation, ReplayOptions, Result, Verifier, error::build_invalid_proof,
    process::CheckpointRoots,
};

/// The state of one watched process. It descends from the empty state and trusts no checkpoint.
pub struct Watcher {
    state: Process,
    /// The result of the last slot, once this watcher has executed one.
    last_result: Option<ExecutionResult>,
    /// The last slot for which the committee's answers were compared.
    sampled_slot: Slot,
    roots: CheckpointRoots,
    /// The digests of the false checkpoints that have been reported.
    false_digests: BTreeSet<Hash>,
}

#[derive(Clone, Debug, Serialize)]
pub struct WatcherUpdate {
    pub process: ProcessId,
    pub slot: Slot,
    pub state_root: Hash,
    pub fraud_proofs: Vec<Refutation>,
    /// Statements that differ from replay but yield no proof, such as a false checkpoint's descendants.
    pub warnings: Vec<String>,
}

impl Watcher {
    /// Replays the whole log of `process`, in parallel.
    pub fn start(verifier: &Verifier, process: ProcessId) -> Result<Self> {
        let slot = verifier.resolve_slot(process, None)?;
        let (report, state) = verifier
            .replay_process(process, &ReplayOptions { slot: Some(slot), ..Default::default() })?;
        let roots = report.checkpoint_roots;
        Ok(Self {
            state,
            last_result: None,
            sampled_slot: 0,
            roots,
            false_digests: BTreeSet::new(),
        })
    }

    /// Replays the new entries, then checks the checkpoints and the committee's answers for the last
    /// slot. After an error, the next call continues from the state reached.
    pub fn poll(&mut self, verifier: &Verifier) -> Result<WatcherUpdate> {
        // A restored network's registry fails to refresh, so that error must not hide this one.
        let refresh = verifier.refresh_registry();
        self.check_history(verifier)?;
        refresh?;
        self.replay_new_entries(verifier)?;
        let false_checkpoints = self.find_false_checkpoints(verifier)?;
        let mut statements: Vec<_> =
            false_checkpoints.iter().cloned().map(ComputeStatement::Checkpoint).collect();
        if self.sampled_slot < self.state.slot() {
            // An honest unit that restored a false checkpoint signs wrong results.
            let checks_results = false_checkpoints.is_empty() && self.false_digests.is_empty();
            statements.extend(self.sample_committee(verifier, checks_results));
        }
        let (process, slot, state_root) =
            (self.state.id(), self.state.slot(), self.state.get_state_root());
        let mut update = WatcherUpdate {
            process,
            slot,
            state_root,
            fraud_proofs: Vec::new(),
            warnings: Vec::new(),
        };
        for statement in statements {
            // Checkpoints are in ascending order, and one proof revokes all the later ones.
            let has_revocation =
                update.fraud_proofs.iter().any(|proof| proof.verdict.revokes_checkpoint);
            if has_revocation && matches!(statement, ComputeStatement::Checkpoint(_)) {
                continue;
            }
            let (slot, signers) = (statement.get_subject()?.slot, statement.list_signers());
            match verifier.refute_statement(statement) {
                Ok(refutation) => update.fraud_proofs.push(refutation),
                Err(Error::Source(error)) if error.is_retryable() => {
                    return Err(Error::Source(error));
                }
                Err(error) => update.warnings.push(format!(
                    "no proof against the statement of {signers:?} at slot {slot}: {error}"
                )),
            }
        }
        self.sampled_slot = slot;
        self.false_digests
            .extend(false_checkpoints.iter().map(|counted| counted.checkpoint.compute_digest()));
        Ok(update)
    }

    /// Fails if the certified log no longer contains the replayed entries.
    fn check_history(&self, verifier: &Verifier) -> Result<()> {
        let (process, slot, log_hash) = (self.state.id(), self.state.slot(), self.state.log_hash());
        let divergence = match verifier.resolve_slot(process, Some(slot)) {
            Err(Error::Source(error)) => {
                LogDivergence::from_refusal(&error).ok_or(Error::Source(error))?
            }
            resolved => {
                let entries =
                    verifier.read_entries(process, resolved?..slot + 1, LogDetail::Entries)?;
                match entries.first().filter(|entry| entry.log_hash() != log_hash) {
                    Some(entry) => LogDivergence::LogHash(entry.log_hash()),
                    None => return Ok(()),
                }
            }
        };
        let change = HistoryChange { process, cursor: Cursor { slot, log_hash }, divergence };
        Err(build_invalid_proof(change.to_string()))
    }

    fn replay_new_entries(&mut self, verifier: &Verifier) -> Result<()> {
        let last_slot = verifier.get_last_slot(self.state.id())?;
        let (detail, thread_count) = (LogDetail::Provenance, verifier.thread_count);
        verifier.read_until(&mut self.state, last_slot, detail, thread_count, |state, entries| {
            for entry in entries {
                let applied = verifier.apply_entry(state, entry)?;
                if applied.is_checkpoint_slot {
                    self.roots.insert(entry.slot, (entry.log_hash(), state.get_state_root()));
                }
                self.last_result = Some(applied.result);
            }
            Ok(())
        })
    }

    fn find_false_checkpoints(&mut self, verifier: &Verifier) -> Result<Vec<CountedCheckpoint>> {
        let mut false_checkpoints = Vec::new();
        for counted in verifier.list_checkpoints(self.state.id(), 1..self.state.slot() + 1)? {
            let slot = counted.checkpoint.slot;
            if !self.roots.contains_key(&slot) {
                verifier.verify_checkpoint(&counted)?;
                let (state, _) = verifier.load_state(self.state.id(), slot, Level::Full)?;
                self.roots.extend([(slot, (state.log_hash(), state.get_state_root()))]);
            }
            let (log_hash, state_root) = self.roots[&slot];
            if FalseCheckpoint::detect(&counted, log_hash, state_root).is_some()
                && !self.false_digests.contains(&counted.checkpoint.compute_digest())
            {
                false_checkpoints.push(counted);
            }
        }
        Ok(false_checkpoints)
    }

    fn sample_committee(&self, verifier: &Verifier, checks_results: bool) -> Vec<ComputeStatement> {
        let find_false_result = |unit| {
            let replayed = self.last_result.as_ref().filter(|_| checks_results)?;
            let signed = verifier.read_result(unit, replayed.process, replayed.slot).ok()?;
            (signed.value != *replayed).then_some(ComputeStatement::Result(signed))
        };
        let find_false_statement =
            |unit| match verifier.find_false_answer(unit, &self.state).ok()? {
                Some(answer) => Some(answer.into()),
                None => find_false_result(unit),
            };
        verifier
            .get_registry()
            .get_committee(self.state.id().shard())
            .iter()
            .copied()
            .filter_map(find_false_statement)
            .collect()
    }
}
