//! Investigation of a disputed state: who signed another one, from which slot, and what differs.

use serde::Serialize;
use veract_protocol::{HashedEntry, Message, MessageId, NodeId, ProcessId, Slot, Timestamp};
use veract_vm::{Process, StateDiff};

use crate::{
    ComputeStatement, FalseCheckpoint, Level, ProcessReport, Refutation, ReplayOptions, Result,
    Verifier, compare_results,
    execution::{create_empty_state, get_checkpoint_state},
};

#[derive(Clone, Debug, Serialize)]
pub struct Investigation {
    #[serde(flatten)]
    pub report: ProcessReport,
    /// The units whose state at the disputed slot, and whose results up to it, equal replay.
    pub agreeing_units: Vec<NodeId>,
    /// The units that gave no valid answer, for that state or for a result.
    pub unchecked_units: Vec<NodeId>,
    /// The first false checkpoint, then each unit whose state or result is wrong.
    pub divergences: Vec<Divergence>,
}

/// Where the signed states or results of some compute units depart from replay.
#[derive(Clone, Debug, Serialize)]
pub struct Divergence {
    pub units: Vec<NodeId>,
    /// It directly precedes `first_wrong_slot`, unless the units stopped answering.
    pub last_correct_slot: Slot,
    pub first_wrong_slot: Slot,
    /// The message at `first_wrong_slot`.
    pub message: MessageSummary,
    pub differences: Vec<String>,
    /// `None` if no proof exists, for example against a unit that built on a false checkpoint.
    pub fraud_proof: Option<Refutation>,
}

#[derive(Clone, Debug, Serialize)]
pub struct MessageSummary {
    pub message_id: MessageId,
    pub timestamp: Timestamp,
    pub sender: String,
    /// With all but printable ASCII escaped.
    pub payload: String,
}

impl From<&HashedEntry> for MessageSummary {
    fn from(entry: &HashedEntry) -> Self {
        let sender = match &entry.message {
            Message::Client(message) => format!("key {}", message.sender),
            Message::Delivery(delivery) => format!("process {}", delivery.source),
            Message::Timer(_) => "timer".to_owned(),
        };
        let payload = entry.message.payload().escape_ascii().to_string();
        Self { message_id: entry.message_id(), timestamp: entry.timestamp, sender, payload }
    }
}

/// The bounds of a binary search: a state that the unit confirms, and a statement that is wrong.
struct Bisection {
    correct_state: Process,
    wrong_slot: Slot,
    wrong_statement: ComputeStatement,
}

impl Verifier<'_> {
    /// Replays `process`, and compares the result with its checkpoints, and with the state and the
    /// results that `units` sign, or its committee if `units` is empty.
    pub fn investigate_state(
        &self,
        process: ProcessId,
        options: &ReplayOptions,
        units: &[NodeId],
    ) -> Result<Investigation> {
        let (report, state) = self.replay_process(process, options)?;
        let (mut agreeing_units, mut unchecked_units, mut divergences) =
            (Vec::new(), Vec::new(), Vec::new());
        if let Some(false_checkpoint) = report.false_checkpoints.first() {
            divergences.push(self.investigate_checkpoint(&report, false_checkpoint)?);
        }
        let registry = self.get_registry();
        for unit in if units.is_empty() { registry.get_committee(process.shard()) } else { units } {
            match self.find_false_answer(*unit, &state) {
                Ok(None) => agreeing_units.push(*unit),
                Ok(Some(answer)) => {
                    let bisection =
                        self.bisect_answers(&report, *unit, state.slot(), answer.into())?;
                    divergences.push(self.describe_divergence(bisection)?);
                }
                Err(_) => unchecked_units.push(*unit),
            }
        }
        let mut investigation =
            Investigation { report, agreeing_units, unchecked_units, divergences };
        self.investigate_results(&mut investigation, options)?;
        let Investigation { report, agreeing_units, divergences, .. } = &mut investigation;
        agreeing_units.retain(|unit| !divergences.iter().any(|found| found.units.contains(unit)));
        report.valid = divergences.is_empty();
        Ok(investigation)
    }

    /// Keeps only those agreeing units whose results equal replay too.
    fn investigate_results(
        &self,
        Investigation { report, agreeing_units, unchecked_units, divergences }: &mut Investigation,
        options: &ReplayOptions,
    ) -> Result<()> {
        // An honest unit that restored a false checkpoint signs wrong results after it.
        let last_slot = report.false_checkpoints.first().map_or(report.slot, |first| first.slot);
        let start_slot = options.first_slot.unwrap_or(1).saturating_sub(1).min(last_slot);
        let (mut state, _) = self.load_state(report.process, start_slot, Level::Segment)?;
        while state.slot() < last_slot && !agreeing_units.is_empty() {
            let page_start = state.fork();
            let findings = self.compare_result_page(&mut state, last_slot, agreeing_units)?;
            for (unit, finding) in std::mem::take(agreeing_units).into_iter().zip(findings) {
                match finding {
                    Ok(None) => agreeing_units.push(unit),
                    Ok(Some(result)) => {
                        let (mut correct_state, wrong_slot) =
                            (page_start.fork(), result.value.slot);
                        self.advance_state(&mut correct_state, wrong_slot - 1)?;
                        let wrong_statement = ComputeStatement::Result(result);
                        let bounds = Bisection { correct_state, wrong_slot, wrong_statement };
                        divergences.push(self.describe_divergence(bounds)?);
                    }
                    Err(_) => unchecked_units.push(unit),
                }
            }
            options.on_progress.inspect(|report_progress| report_progress(state.slot(), last_slot));
        }
        Ok(())
    }

    fn investigate_checkpoint(
        &self,
        report: &ProcessReport,
        false_checkpoint: &FalseCheckpoint,
    ) -> Result<Divergence> {
        let FalseCheckpoint { slot, signers, counted, .. } = false_checkpoint;
        let statement = ComputeStatement::Checkpoint(counted.clone());
        let bisection = self.bisect_answers(report, signers[0], *slot, statement.clone())?;
        let mut replayed = bisection.correct_state.fork();
        // The proof refutes the checkpoint itself, since only that revokes it.
        let mut divergence =
            self.describe_divergence(Bisection { wrong_statement: statement, ..bisection })?;
        if let Ok(signed) = self.restore_state(report.process, get_checkpoint_state(counted)) {
            self.advance_state(&mut replayed, *slot)?;
            if let Ok(diff) = self.with_modules(|vm| vm.diff_states(&signed, &replayed)) {
                divergence.differences.extend(format_state_diff(&diff));
            }
        }
        Ok(divergence)
    }

    fn bisect_answers(
        &self,
        report: &ProcessReport,
        unit: NodeId,
        wrong_slot: Slot,
        wrong_statement: ComputeStatement,
    ) -> Result<Bisection> {
        let registry = self.get_registry();
        let first_false_slot =
            report.false_checkpoints.first().map_or(Slot::MAX, |checkpoint| checkpoint.slot);
        let mut bounds = Bisection {
            correct_state: create_empty_state(&registry, report.process),
            wrong_slot,
            wrong_statement,
        };
        while let distance @ 1.. = (bounds.wrong_slot - bounds.correct_state.slot()) / 2 {
            let mut state = bounds.correct_state.fork();
            let slot = state.slot() + distance;
            // `report` has confirmed every checkpoint before the first false one.
            if distance > registry.parameters().checkpoint_slots && slot < first_false_slot {
                (state, _) = self.load_state(report.process, slot, Level::Segment)?;
            }
            self.advance_state(&mut state, slot)?;
            match self.find_false_answer(unit, &state) {
                Ok(None) => bounds.correct_state = state,
                Ok(Some(answer)) => {
                    (bounds.wrong_slot, bounds.wrong_statement) = (slot, answer.into())
                }
                Err(_) => break,
            }
        }
        Ok(bounds)
    }

    fn describe_divergence(
        &self,
        Bisection { correct_state: mut state, wrong_slot, wrong_statement }: Bisection,
    ) -> Result<Divergence> {
        let (units, last_correct_slot) = (wrong_statement.list_signers(), state.slot());
        let entry = self.read_entry(state.id(), wrong_slot)?;
        let refutation = self.refute_statement(wrong_statement);
        let mut differences = vec![match &refutation {
            Ok(refutation) => refutation.verdict.cause.clone(),
            Err(error) => {
                format!("the statement differs from replay, but yields no fraud proof: {error}")
            }
        }];
        if last_correct_slot + 1 == wrong_slot
            && let Ok(signed) = self.read_result(units[0], state.id(), wrong_slot)
        {
            differences.extend(compare_results(
                &signed.value,
                &self.apply_entry(&mut state, &entry)?.result,
            ));
        }
        differences.dedup();
        let (message, fraud_proof) = ((&entry).into(), refutation.ok());
        Ok(Divergence {
            units,
            last_correct_slot,
            first_wrong_slot: wrong_slot,
            message,
            differences,
            fraud_proof,
        })
    }
}

fn format_state_diff(diff: &StateDiff) -> impl Iterator<Item = String> {
    let fields = diff.fields.iter().map(|field| {
        format!("signed {} is {}, and replay gives {}", field.name, field.left, field.right)
    });
    let memory = diff.memory.iter().map(|range| {
        let (signed, replayed) = (hex::encode(&range.left), hex::encode(&range.right));
        format!("signed memory at {:#x} is {signed}, and replay gives {replayed}", range.address)
    });
    fields.chain(memory).chain([format!("{} bytes of memory differ", diff.differing_byte_count)])
}
