//! A watcher: replays one process as it grows, and refutes what its committee signs wrongly.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;
use veract_protocol::{Attestable, CountedCheckpoint, Hash, NodeId, ProcessId, Slot, Statement};
use veract_vm::Process;

use crate::{
    ComputeStatement, Cursor, Error, FalseCheckpoint, HistoryChange, Level, LogDetail,
    LogDivergence, Refutation, ReplayOptions, Result, Verifier, error::build_invalid_proof,
    execution::create_empty_state, process::CheckpointRoots,
};

/// Bounds the results that one poll compares for a unit, so that a long log delays no other check.
const MAX_PAGES_PER_POLL: usize = 16;

/// The state of one watched process. It descends from the empty state and trusts no checkpoint.
pub struct Watcher {
    state: Process,
    /// The hash of the last slot's result, once this watcher has executed one.
    last_leaf: Option<Hash>,
    /// For each unit, the state up to which its statements have been compared with replay.
    compared_states: BTreeMap<NodeId, Process>,
    roots: CheckpointRoots,
    /// The digests of the false checkpoints that have been reported.
    false_digests: BTreeSet<Hash>,
}

#[derive(Clone, Debug, Serialize)]
pub struct WatcherUpdate {
    pub process: ProcessId,
    pub slot: Slot,
    pub state_root: Hash,
    /// In the order of submission. The conviction of a checkpoint's signer voids a proof that trusts it.
    pub fraud_proofs: Vec<Refutation>,
    /// Statements that differ from replay but yield no proof, such as a false checkpoint's descendants.
    pub warnings: Vec<String>,
}

/// What one poll has found out about a committee. It counts only once its statements are refuted.
#[derive(Default)]
struct Comparison {
    false_statements: Vec<ComputeStatement>,
    /// The new values of [`Watcher::compared_states`].
    states: BTreeMap<NodeId, Process>,
}

impl Watcher {
    /// Replays the whole log of `process`, in parallel.
    pub fn start(verifier: &Verifier, process: ProcessId) -> Result<Self> {
        let slot = verifier.resolve_slot(process, None)?;
        let (report, state) = verifier
            .replay_process(process, &ReplayOptions { slot: Some(slot), ..Default::default() })?;
        let roots = report.checkpoint_roots;
        let registry = verifier.get_registry();
        let members = registry.get_committee(process.shard()).iter();
        let compared_states =
            members.map(|unit| (*unit, create_empty_state(&registry, process))).collect();
        Ok(Self { state, last_leaf: None, compared_states, roots, false_digests: BTreeSet::new() })
    }

    /// Replays the new entries, then checks the checkpoints, the committee's last state and its further
    /// results. After an error, the next call continues from the state reached.
    pub fn poll(&mut self, verifier: &Verifier) -> Result<WatcherUpdate> {
        // A restored network's registry fails to refresh, so that error must not hide this one.
        let refresh = verifier.refresh_registry();
        self.check_history(verifier)?;
        refresh?;
        let registry = verifier.get_registry();
        let members = registry.get_committee(self.state.id().shard());
        for unit in members {
            // A new member has signed nothing about the earlier slots.
            self.compared_states.entry(*unit).or_insert_with(|| self.state.fork());
        }
        self.replay_new_entries(verifier)?;
        let mut false_checkpoints = self.find_false_checkpoints(verifier)?;
        // An honest unit that restored a false checkpoint signs wrong results.
        let checks_results = false_checkpoints.is_empty();
        false_checkpoints
            .retain(|counted| !self.false_digests.contains(&counted.checkpoint.compute_digest()));
        let mut statements: Vec<_> =
            false_checkpoints.iter().cloned().map(ComputeStatement::Checkpoint).collect();
        let comparison = self.compare_units(verifier, members, checks_results)?;
        statements.extend(comparison.false_statements);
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
        update.fraud_proofs.sort_by_key(|proof| proof.verdict.trusted_checkpoint.is_none());
        self.compared_states.extend(comparison.states);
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
                self.last_leaf = Some(applied.result.compute_leaf());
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
            if FalseCheckpoint::detect(&counted, log_hash, state_root).is_some() {
                false_checkpoints.push(counted);
            }
        }
        Ok(false_checkpoints)
    }

    /// A unit that gives no valid answer keeps its position, and is asked again by the next poll.
    fn compare_units(
        &self,
        verifier: &Verifier,
        units: &[NodeId],
        checks_results: bool,
    ) -> Result<Comparison> {
        let (mut comparison, mut groups) =
            (Comparison::default(), BTreeMap::<Slot, Vec<NodeId>>::new());
        for unit in units {
            let slot = self.compared_states[unit].slot();
            if slot == self.state.slot() {
                continue;
            }
            match verifier.find_false_answer(*unit, &self.state) {
                Ok(Some(answer)) => self.add_finding(&mut comparison, *unit, answer.into()),
                Ok(None) if checks_results => groups.entry(slot).or_default().push(*unit),
                _ => {}
            }
        }
        for units in groups.into_values() {
            self.compare_results(verifier, units, &mut comparison)?;
        }
        Ok(comparison)
    }

    /// Compares the next results of `units`, which have the same position.
    fn compare_results(
        &self,
        verifier: &Verifier,
        mut units: Vec<NodeId>,
        comparison: &mut Comparison,
    ) -> Result<()> {
        let (mut state, last_slot) = (self.compared_states[&units[0]].fork(), self.state.slot());
        for _ in 0..MAX_PAGES_PER_POLL {
            let findings = verifier.compare_result_page(&mut state, last_slot, &units)?;
            for (unit, finding) in std::mem::take(&mut units).into_iter().zip(findings) {
                match finding {
                    Ok(Some(result)) => {
                        self.add_finding(comparison, unit, ComputeStatement::Result(result))
                    }
                    Ok(None) => {
                        comparison.states.insert(unit, state.fork());
                        units.push(unit);
                    }
                    Err(_) => {}
                }
            }
            if units.is_empty() || state.slot() == last_slot {
                return Ok(());
            }
        }
        // The last result does not wait for a long log.
        let leaves = BTreeMap::from_iter(self.last_leaf.map(|leaf| (last_slot, leaf)));
        for unit in units {
            if let Ok(Some(result)) = verifier.find_false_result(unit, state.id(), leaves.clone()) {
                self.add_finding(comparison, unit, ComputeStatement::Result(result));
            }
        }
        Ok(())
    }

    /// One proof convicts `unit`, so its other statements so far need no comparison.
    fn add_finding(&self, comparison: &mut Comparison, unit: NodeId, statement: ComputeStatement) {
        comparison.false_statements.push(statement);
        comparison.states.insert(unit, self.state.fork());
    }
}
