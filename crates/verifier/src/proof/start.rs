//! The state from which a bundle's replay starts.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;
use veract_protocol::{
    self as protocol, CountedCheckpoint, Hash, NodeId, NodeStatus, Parent, ProcessId, Registry,
    RegistryVersion, Signed, Slot, StateAnswer, StateValue, ensure, limits::check_limit,
    limits::deserialize_list,
};
use veract_vm::Process;

use super::{Context, Segment, are_all_convicted, list_checkpoint_signers};
use crate::{
    Error, LogDetail, Result, Verifier,
    error::{build_inconclusive, build_invalid_proof},
    execution::get_checkpoint_state,
    parallel::map_parallel,
};

/// The size of the largest committee.
pub(super) const MAX_ANSWER_COUNT: usize = 7;
/// An export replays this many times the log that it may put into a file, to reach an attested start.
const SKIPPED_LOG_FACTOR: u64 = 128;

/// The first two variants have the encoding of an `Option<CountedCheckpoint>`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum BundleStart {
    Empty,
    Checkpoint(CountedCheckpoint),
    /// For a log that is too large since its last checkpoint.
    Attested {
        registry_version: RegistryVersion,
        /// Equal state roots from the threshold of the committee, in ascending signer order.
        #[borsh(deserialize_with = "deserialize_list::<MAX_ANSWER_COUNT, _>")]
        answers: Vec<Signed<StateAnswer>>,
    },
}

/// A state that a verdict takes on the word of `signers`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct TrustedState {
    pub process: ProcessId,
    pub slot: Slot,
    pub state_root: Hash,
    pub signers: Vec<NodeId>,
}

impl From<&CountedCheckpoint> for TrustedState {
    fn from(counted: &CountedCheckpoint) -> Self {
        let protocol::Checkpoint { process, slot, state_root, .. } = counted.checkpoint;
        Self { process, slot, state_root, signers: list_checkpoint_signers(counted) }
    }
}

impl BundleStart {
    pub fn into_checkpoint(self) -> Option<CountedCheckpoint> {
        if let Self::Checkpoint(counted) = self { Some(counted) } else { None }
    }

    /// Returns `None` for the empty state.
    pub(super) fn verify(
        &self,
        registry: &Registry,
        process: ProcessId,
    ) -> Result<Option<TrustedState>> {
        let state = match self {
            Self::Empty => return Ok(None),
            Self::Checkpoint(counted) => counted.verify(registry).map(|()| counted.into())?,
            Self::Attested { registry_version, answers } => {
                verify_answers(registry, *registry_version, answers)?
            }
        };
        ensure!(
            state.process == process,
            InvalidProof,
            "the checkpoint is for process {}",
            state.process
        );
        ensure!(
            state.slot > 0,
            InvalidProof,
            "a signed start has slot 0, which only the empty state has"
        );
        Ok(Some(state))
    }

    /// Returns the checkpoints from which this start follows, according to its signers.
    pub(super) fn list_checkpoints(&self) -> Vec<Parent> {
        match self {
            Self::Empty => Vec::new(),
            Self::Checkpoint(counted) => vec![get_checkpoint_state(counted)],
            Self::Attested { answers, .. } => {
                answers.iter().filter_map(|answer| answer.statement.parent).collect()
            }
        }
    }

    /// Checks that no conviction discredits this start, which has been verified as `state`.
    pub(super) fn check_convictions(
        &self,
        context: Context,
        state: &TrustedState,
        segment: &Segment,
    ) -> Result<()> {
        let counted = if let Self::Checkpoint(counted) = self { Some(counted) } else { None };
        for parent in self.list_checkpoints() {
            segment.check_unrevoked(context, state.process, parent, counted)?;
        }
        if are_all_convicted(context.known_registry, &state.signers) {
            return Err(build_inconclusive(format!(
                "every signer of the state at slot {} is convicted; export the file again",
                state.slot
            )));
        }
        Ok(())
    }
}

fn verify_answers(
    registry: &Registry,
    version: RegistryVersion,
    answers: &[Signed<StateAnswer>],
) -> Result<TrustedState> {
    let Some(&StateAnswer { process, slot, value: StateValue::Root(state_root), .. }) =
        answers.first().map(|answer| &answer.statement)
    else {
        return Err(build_invalid_proof("the start state has no signed state root"));
    };
    let signers = verify_quorum(registry, version, answers, "start state")?;
    Ok(TrustedState { process, slot, state_root, signers })
}

/// Returns the signers of `answers`, which are not empty, if they agree and are the threshold of the
/// committee at `version`. `subject` names their value in errors.
pub(super) fn verify_quorum(
    registry: &Registry,
    version: RegistryVersion,
    answers: &[Signed<StateAnswer>],
    subject: &str,
) -> Result<Vec<NodeId>> {
    let StateAnswer { process, slot, ref value, .. } = answers[0].statement;
    let signers = Vec::from_iter(answers.iter().map(|answer| answer.signer));
    ensure!(
        signers.len() >= registry.get_threshold(process.shard())
            && signers.is_sorted_by(|first, second| first < second),
        InvalidProof,
        "the {subject} needs {} signers in ascending order",
        registry.get_threshold(process.shard())
    );
    let members = &registry.get_committee_at(process.shard(), version)?.members;
    for answer @ Signed { statement, signer, .. } in answers {
        ensure!(
            (statement.process, statement.slot, &statement.value) == (process, slot, value),
            InvalidProof,
            "the signers of the {subject} disagree"
        );
        ensure!(
            members.contains(signer) && registry.get_node(*signer)?.status != NodeStatus::Convicted,
            InvalidProof,
            "signer {signer} of the {subject} is convicted or not in the committee"
        );
        answer.verify(registry)?;
    }
    Ok(signers)
}

impl Verifier<'_> {
    /// Replays `state` to `slot` without keeping the log, and has the committee sign the result.
    pub(super) fn attest_start(&self, state: &mut Process, slot: Slot) -> Result<BundleStart> {
        let (limits, process) = (self.export_limits, state.id());
        let (mut fuel, mut log_bytes) = (0_u64, 0_u64);
        self.read_until(
            state,
            slot,
            LogDetail::Entries,
            self.thread_count.min(4),
            |state, entries| {
                for entry in entries {
                    fuel = fuel.saturating_add(self.apply_entry(state, entry)?.total_fuel);
                    log_bytes += entry.message.estimate_size() as u64;
                    let max_log_bytes = limits.max_log_bytes.saturating_mul(SKIPPED_LOG_FACTOR);
                    check_limit("fuel used by the replay", fuel, limits.max_fuel)
                        .and(check_limit("replayed log size in bytes", log_bytes, max_log_bytes))
                        .map_err(Error::Source)?;
                }
                Ok(())
            },
        )?;
        let registry = self.refresh_registry()?;
        let (members, expected) =
            (registry.get_committee(process.shard()), StateValue::Root(state.get_state_root()));
        let ask_unit = |&unit: &NodeId| {
            let answer = self.source.read_state_root(unit, process, slot).ok()?;
            let statement = &answer.statement;
            let is_match = (answer.signer, statement.process, statement.slot, &statement.value)
                == (unit, process, slot, &expected);
            let is_unrevoked = || {
                statement.parent.is_none_or(|parent| self.prove_unrevoked(process, parent).is_ok())
            };
            (is_match && answer.verify(&registry).is_ok() && is_unrevoked()).then_some(answer)
        };
        let answers = map_parallel(self.thread_count, members.iter(), ask_unit);
        let answers = Vec::from_iter(answers.into_iter().flatten());
        if answers.len() < registry.get_threshold(process.shard()) {
            let cause = format!(
                "too few compute units confirm the state of process {process} at slot {slot}"
            );
            return Err(Error::Source(protocol::Error::Unavailable(cause)));
        }
        Ok(BundleStart::Attested { registry_version: registry.version(), answers })
    }
}
