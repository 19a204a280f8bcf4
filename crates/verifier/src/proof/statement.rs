//! The signed statements of compute units that a fraud proof can refute.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use veract_protocol::{
    Attestable, Attested, BlockId, BlockProof, Bytes, CountedCheckpoint, ExecutionResult,
    ExecutionResultV1, FiredTimer, Hash, Message, NetworkId, NodeId, NodeRole, OriginClaim,
    Outcome, Parent, ProcessId, Registry, Signed, Slot, SlotClaim, StateAnswer, StateValue,
    Statement, encode, ensure, hash_object, limits::check_limit,
};
use veract_vm::Vm;

use super::{LoggedEvidence, segment::SegmentEnd};
use crate::{Result, error::build_invalid_proof};

/// More than a committee can have. It bounds the signature checks on anonymous input.
const MAX_SIGNER_COUNT: usize = 16;

/// One value, and the attestations of batches that contain it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Cosigned<T> {
    pub value: T,
    /// In ascending signer order. Each has one item: the position of `value` in its batch.
    pub attestations: Vec<Attested<()>>,
}

impl<T: Attestable + Clone> Cosigned<T> {
    /// Extracts the first item of the verified `batch` that matches.
    pub fn from_batch(batch: &Attested<T>, is_match: impl Fn(&T) -> bool) -> Option<Self> {
        let value = batch.batch.values().find(|value| is_match(value))?;
        let attestation =
            batch.filter_map(T::compute_leaf, |item| std::ptr::eq(item, value).then_some(()))?;
        Some(Self { value: value.clone(), attestations: vec![attestation] })
    }

    fn list_signers(&self) -> Vec<NodeId> {
        self.attestations.iter().map(|attestation| attestation.signer).collect()
    }

    fn verify(&self, registry: &Registry) -> Result<()> {
        self.verify_in_history(registry, registry.history_id())
    }

    fn verify_in_history(&self, registry: &Registry, history_id: NetworkId) -> Result<()> {
        let leaf = self.value.compute_leaf();
        for attestation in &self.attestations {
            ensure!(
                attestation.batch.items.len() == 1,
                InvalidProof,
                "an attestation must prove exactly one item"
            );
            let digest = attestation.compute_digest(&[leaf])?;
            let key = registry.get_key(attestation.signer, NodeRole::Compute)?;
            key.verify(history_id, digest, &attestation.signature)?;
        }
        Ok(())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ComputeStatement {
    ResultV1(Cosigned<ExecutionResultV1>),
    /// A delivery or timer: its source sent or set it in `source_slot`.
    Message(Cosigned<Message>),
    /// `query` is the payload of the query that `answer` answers; empty for a state root.
    State {
        answer: Signed<StateAnswer>,
        query: Bytes,
    },
    /// It may have fewer signatures than the threshold.
    Checkpoint(CountedCheckpoint),
    Result(Cosigned<ExecutionResult>),
    /// Like `Message`, with attestations that may precede a recovery.
    LoggedMessage(Cosigned<Message>, Box<LoggedEvidence>),
}

/// What a statement commits its signers to, besides its content.
pub(crate) struct Subject {
    pub process: ProcessId,
    pub slot: Slot,
    pub log_hash: Option<Hash>,
    pub basis: Basis,
}

impl Subject {
    /// Returns the slot at which a replay ends. A timer can be older than its origin.
    pub fn get_last_slot(&self) -> Slot {
        match self.basis {
            Basis::Origin(Some(origin)) => origin.slot.max(self.slot),
            _ => self.slot,
        }
    }
}

/// The state on which a statement says that it builds.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Basis {
    /// `None` is the empty state.
    Parent(Option<Parent>),
    /// The same, in the attestations of a result or message.
    Origin(Option<Parent>),
    Unbound,
}

impl ComputeStatement {
    pub fn list_signers(&self) -> Vec<NodeId> {
        match self {
            Self::ResultV1(cosigned) => cosigned.list_signers(),
            Self::Result(cosigned) => cosigned.list_signers(),
            Self::Message(cosigned) | Self::LoggedMessage(cosigned, _) => cosigned.list_signers(),
            Self::State { answer, .. } => vec![answer.signer],
            Self::Checkpoint(counted) => list_checkpoint_signers(counted),
        }
    }

    fn get_message(&self) -> Option<&Cosigned<Message>> {
        match self {
            Self::Message(cosigned) | Self::LoggedMessage(cosigned, _) => Some(cosigned),
            _ => None,
        }
    }

    /// Returns the blocks on whose certification a message statement depends.
    pub(crate) fn list_premises(&self) -> BTreeSet<BlockId> {
        let Some(cosigned) = self.get_message() else { return BTreeSet::new() };
        cosigned
            .attestations
            .iter()
            .filter_map(|attestation| Some(attestation.premise?.block))
            .collect()
    }

    /// Checks that `proofs` prove exactly the premises, in ascending order.
    pub(crate) fn verify_premises(&self, registry: &Registry, proofs: &[BlockProof]) -> Result<()> {
        check_limit("premise count", proofs.len(), MAX_SIGNER_COUNT)?;
        let proven =
            proofs.iter().map(|proof| Ok(proof.verify(registry)?)).collect::<Result<Vec<_>>>()?;
        ensure!(
            self.list_premises().into_iter().eq(proven),
            InvalidProof,
            "the proven blocks are not the premises of the statement"
        );
        Ok(())
    }

    /// Checks every signature. Any compute unit answers for its own, in a committee or not.
    pub(crate) fn verify_signatures(&self, registry: &Registry) -> Result<()> {
        check_signers(&self.list_signers())?;
        match self {
            Self::ResultV1(cosigned) => cosigned.verify(registry),
            Self::Result(cosigned) => cosigned.verify(registry),
            Self::Message(cosigned) => cosigned.verify(registry),
            Self::LoggedMessage(cosigned, logged) => cosigned
                .verify_in_history(registry, logged.verify(registry, &cosigned.attestations)?),
            Self::State { answer, .. } => Ok(answer.verify(registry)?),
            Self::Checkpoint(counted) => verify_checkpoint_signatures(registry, counted),
        }
    }

    /// Whether it may be about a log that a recovery has replaced. Of all statements from before a
    /// recovery, only those that the log keeps stay valid, and a logged message is about a kept slot.
    pub(crate) fn precedes_recovery(&self, registry: &Registry) -> bool {
        matches!(self, Self::Checkpoint(counted) if counted.registry_version < registry.recovery_version())
    }

    fn get_attestations(&self) -> &[Attested<()>] {
        match self {
            Self::ResultV1(cosigned) => &cosigned.attestations,
            Self::Result(cosigned) => &cosigned.attestations,
            Self::Message(cosigned) | Self::LoggedMessage(cosigned, _) => &cosigned.attestations,
            Self::State { .. } | Self::Checkpoint(_) => &[],
        }
    }

    /// Returns the origin that the attestations name, or an answer's parent, unless that is the empty state.
    pub(crate) fn get_origin_claim(&self) -> Result<Option<OriginClaim>> {
        let Subject { process, basis, .. } = self.get_subject()?;
        let (origin, signatures) = match (self, basis) {
            (Self::State { answer, .. }, Basis::Parent(Some(parent))) => {
                (parent, vec![answer.signature])
            }
            (_, Basis::Origin(Some(origin))) => (
                origin,
                self.get_attestations().iter().map(|attested| attested.signature).collect(),
            ),
            _ => return Ok(None),
        };
        Ok(Some(OriginClaim {
            process,
            origin,
            signatures_hash: hash_object(&encode(&signatures)),
        }))
    }

    /// Returns the slot that this statement names, bound to it and to the proofs of its `premises`.
    pub(crate) fn get_slot_claim(&self, premises: &[BlockProof]) -> Result<SlotClaim> {
        let Subject { process, slot, .. } = self.get_subject()?;
        let needs_slot = match self {
            // No lane admits a checkpoint beyond the head, and a recovery does not void its signatures.
            Self::Checkpoint(_) => false,
            Self::State { .. } => slot > 0,
            _ => true,
        };
        ensure!(needs_slot, InvalidProof, "a denial of slot {slot} does not refute the statement");
        Ok(SlotClaim { process, slot, evidence_hash: hash_object(&encode(&(self, premises))) })
    }

    /// Returns one statement for each origin among the attestations of a message.
    pub(crate) fn split_by_origin(
        cosigned: Cosigned<Message>,
        logged: Option<LoggedEvidence>,
    ) -> Vec<Self> {
        let mut groups: Vec<Cosigned<Message>> = Vec::new();
        for attestation in cosigned.attestations {
            let basis = get_basis(&attestation);
            match groups.iter_mut().find(|group| get_basis(&group.attestations[0]) == basis) {
                Some(group) => group.attestations.push(attestation),
                None => groups.push(Cosigned {
                    value: cosigned.value.clone(),
                    attestations: vec![attestation],
                }),
            }
        }
        let build_statement = |group| match &logged {
            Some(logged) => Self::LoggedMessage(group, logged.clone().into()),
            None => Self::Message(group),
        };
        groups.into_iter().map(build_statement).collect()
    }

    /// Returns the basis that all attestations share, for a value that was produced in `slot`.
    fn get_common_basis(&self, slot: Slot) -> Result<Basis> {
        let mut bases = self.get_attestations().iter().map(get_basis);
        let basis = bases.next().unwrap_or(Basis::Unbound);
        ensure!(
            bases.all(|other| other == basis),
            InvalidProof,
            "the attestations have different origins"
        );
        let is_timer =
            matches!(self.get_message(), Some(Cosigned { value: Message::Timer(_), .. }));
        Ok(match basis {
            // No honest unit names such an origin, so it must not protect its signer.
            Basis::Origin(Some(origin)) if origin.slot >= slot && !is_timer => Basis::Unbound,
            basis => basis,
        })
    }

    pub(crate) fn get_subject(&self) -> Result<Subject> {
        let (process, slot, log_hash, basis) = match self {
            Self::ResultV1(Cosigned { value, .. }) => {
                (value.process, value.slot, Some(value.log_hash), Basis::Unbound)
            }
            Self::Result(Cosigned { value, .. }) => {
                (value.process, value.slot, Some(value.log_hash), Basis::Unbound)
            }
            Self::Message(Cosigned { value, .. })
            | Self::LoggedMessage(Cosigned { value, .. }, _) => match value {
                Message::Delivery(delivery) => {
                    (delivery.source, delivery.source_slot, None, Basis::Unbound)
                }
                Message::Timer(timer) => (timer.process, timer.source_slot, None, Basis::Unbound),
                Message::Client(_) => {
                    return Err(build_invalid_proof("a client message is not a compute statement"));
                }
            },
            Self::State { answer: Signed { statement, .. }, .. } => (
                statement.process,
                statement.slot,
                Some(statement.log_hash),
                match statement.parent {
                    // No honest unit names such a parent, so it must not protect its signer.
                    Some(parent) if parent.slot > statement.slot => Basis::Unbound,
                    parent => Basis::Parent(parent),
                },
            ),
            Self::Checkpoint(CountedCheckpoint { checkpoint, .. }) => (
                checkpoint.process,
                checkpoint.slot,
                Some(checkpoint.log_hash),
                Basis::Parent(checkpoint.parent),
            ),
        };
        let basis = if basis == Basis::Unbound { self.get_common_basis(slot)? } else { basis };
        Ok(Subject { process, slot, log_hash, basis })
    }

    /// Describes how this statement differs from the replay up to its slot, if it does.
    pub(crate) fn find_contradiction(&self, vm: &Vm, end: &SegmentEnd) -> Result<Option<String>> {
        let log_hash = end.state.log_hash();
        if let Some(cause) = self
            .get_subject()?
            .log_hash
            .and_then(|signed| compare_values("log hash", signed, log_hash))
        {
            return Ok(Some(cause));
        }
        let result = end
            .last_result
            .as_ref()
            .ok_or_else(|| build_invalid_proof("the segment lacks the statement's slot"));
        let compare_root =
            |signed| compare_values("state root", signed, end.state.get_state_root());
        Ok(match self {
            Self::ResultV1(Cosigned { value, .. }) => {
                compare_results_v1(value, &result?.to_version_1())
            }
            Self::Result(Cosigned { value, .. }) => compare_results(value, result?),
            Self::Message(Cosigned { value: Message::Timer(timer), .. })
            | Self::LoggedMessage(Cosigned { value: Message::Timer(timer), .. }, _) => {
                compare_values("timer", Some(*timer), end.state.timer())
            }
            Self::Message(Cosigned { value, .. })
            | Self::LoggedMessage(Cosigned { value, .. }, _) => {
                let message_id = value.compute_id();
                let is_sent = result?.outbox.iter().any(|(_, sent)| *sent == message_id);
                (!is_sent).then(|| {
                    format!("signed message {message_id} is not in the outbox that replay gives")
                })
            }
            Self::State { answer, query: payload } => match &answer.statement.value {
                StateValue::Root(root) => compare_root(*root),
                StateValue::Code(code) => compare_values("code", *code, end.state.describe_code()),
                StateValue::Query { query, outcome } => {
                    ensure!(
                        hash_object(payload) == *query,
                        InvalidProof,
                        "the query payload does not have hash {query}"
                    );
                    compare_outcomes(outcome, &vm.query(&end.state, payload)?)
                }
            },
            Self::Checkpoint(counted) => compare_root(counted.checkpoint.state_root),
        })
    }
}

fn get_basis(attestation: &Attested<()>) -> Basis {
    match &attestation.origins {
        Some(origins) => Basis::Origin(origins.0.first().map(|(_, origin)| *origin)),
        None => Basis::Unbound,
    }
}

pub(crate) fn list_checkpoint_signers(counted: &CountedCheckpoint) -> Vec<NodeId> {
    counted.signatures.iter().map(|(signer, _)| *signer).collect()
}

/// Checks each signature of `counted`, but neither the committee nor the threshold.
pub(super) fn verify_checkpoint_signatures(
    registry: &Registry,
    counted: &CountedCheckpoint,
) -> Result<()> {
    check_signers(&list_checkpoint_signers(counted))?;
    let digest = counted.checkpoint.compute_digest();
    for (signer, signature) in &counted.signatures {
        registry.get_key(*signer, NodeRole::Compute)?.verify(
            registry.get_history_id_at(counted.registry_version),
            digest,
            signature,
        )?;
    }
    Ok(())
}

fn check_signers(signers: &[NodeId]) -> Result<()> {
    check_limit("signer count", signers.len(), MAX_SIGNER_COUNT)?;
    let is_valid = !signers.is_empty() && signers.is_sorted_by(|left, right| left < right);
    ensure!(is_valid, InvalidProof, "signers are missing, repeated or not in ascending order");
    Ok(())
}

pub(crate) fn compare_results(
    signed: &ExecutionResult,
    replayed: &ExecutionResult,
) -> Option<String> {
    let mut event_pairs = signed.events.iter().zip(&replayed.events);
    let mut timer_pairs = signed.timers.iter().zip(&replayed.timers);
    compare_results_v1(&signed.to_version_1(), &replayed.to_version_1())
        .or_else(|| compare_values("timer count", signed.timers.len(), replayed.timers.len()))
        .or_else(|| timer_pairs.find_map(|(signed, replayed)| compare_timers(signed, replayed)))
        .or_else(|| compare_values("event count", signed.events.len(), replayed.events.len()))
        .or_else(|| {
            let index = event_pairs.position(|(signed, replayed)| signed != replayed)?;
            Some(format!("signed event {index} differs from the one that replay gives"))
        })
}

fn compare_timers(signed: &FiredTimer, replayed: &FiredTimer) -> Option<String> {
    let difference = (signed != replayed).then(|| {
        compare_outcomes(&signed.outcome, &replayed.outcome)
            .unwrap_or_else(|| "its signed wake time, payload or counts differ from replay".into())
    })?;
    Some(format!("timer with wake time {}: {difference}", replayed.wake_time))
}

fn compare_results_v1(signed: &ExecutionResultV1, replayed: &ExecutionResultV1) -> Option<String> {
    let mut outbox_pairs = signed.outbox.iter().zip(&replayed.outbox);
    compare_outcomes(&signed.outcome, &replayed.outcome)
        .or_else(|| compare_values("outbox length", signed.outbox.len(), replayed.outbox.len()))
        .or_else(|| {
            outbox_pairs
                .find_map(|(signed, replayed)| compare_values("outbox message", signed, replayed))
        })
        .or_else(|| compare_values("message id", signed.message_id, replayed.message_id))
        .or_else(|| compare_values("cascade", signed.cascade, replayed.cascade))
}

fn compare_outcomes(signed: &Outcome, replayed: &Outcome) -> Option<String> {
    const EXCERPT_BYTES: usize = 128;

    let common_length = signed
        .output
        .iter()
        .zip(&replayed.output)
        .take_while(|(left, right)| left == right)
        .count();
    let offset = common_length / EXCERPT_BYTES * EXCERPT_BYTES;
    let get_excerpt =
        |output: &Bytes| output.slice(offset..output.len().min(offset + EXCERPT_BYTES));
    compare_values("status", signed.status, replayed.status)
        .or_else(|| {
            compare_values(
                &format!("output from byte {offset}"),
                get_excerpt(&signed.output),
                get_excerpt(&replayed.output),
            )
        })
        .or_else(|| compare_values("fuel", signed.fuel_used, replayed.fuel_used))
}

fn compare_values<T: PartialEq + std::fmt::Debug>(
    name: &str,
    signed: T,
    replayed: T,
) -> Option<String> {
    (signed != replayed)
        .then(|| format!("signed {name} is {signed:?}, and replay gives {replayed:?}"))
}
