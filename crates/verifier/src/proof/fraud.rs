//! Fraud proofs, and the rules that keep them from naming an honest node.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;
use veract_protocol::{
    Assignment, BlockProof, CertifiedGrant, CountedCheckpoint, DenialQuorum, Hash, HashedEntry,
    NodeId, NodeStatus, ProcessId, ProposalSlice, Registry, Slot, ensure,
};

use super::{
    Compressed, ComputeStatement, Context,
    segment::SegmentBounds,
    statement::{Basis, Subject, list_checkpoint_signers, verify_checkpoint_signatures},
};
use crate::{LogDetail, Result, error::build_invalid_proof, execution::get_checkpoint_state};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum FraudProof {
    /// Two signatures under one grant that bind a slot differently.
    Equivocation { first: ProposalSlice, second: ProposalSlice },
    /// A signature under `grant` that contradicts an assignment which precedes that grant.
    Rebinding { assignment: Assignment, grant: CertifiedGrant, slice: ProposalSlice },
    /// Two certified assignments that bind a slot differently.
    ConflictingAssignments { first: Assignment, second: Assignment },
    /// A statement whose log hash differs from that of the certified entry at its slot.
    FalseLogHash { statement: ComputeStatement, assignment: Assignment },
    /// A statement that the replay of `segment` contradicts. A statement that names a parent or
    /// an origin is replayed from it. Any other is replayed from `checkpoint`, or else from the empty state.
    FalseExecution {
        statement: ComputeStatement,
        /// The premises of a message's attestations. An honest unit attests what a lost block sends.
        premises: Vec<BlockProof>,
        checkpoint: Option<CountedCheckpoint>,
        segment: Compressed,
    },
    /// A false statement whose origin its lane has not recorded. It is replayed like one that names
    /// no origin.
    FalseOrigin {
        denial: DenialQuorum,
        statement: ComputeStatement,
        premises: Vec<BlockProof>,
        checkpoint: Option<CountedCheckpoint>,
        segment: Compressed,
    },
    /// A statement about a slot that its lane lacked after the statement was signed and its premises
    /// were certified. An honest unit signs only for a slot that is certified or in a premise.
    FalseSlot { denial: DenialQuorum, statement: ComputeStatement, premises: Vec<BlockProof> },
}

/// What a valid fraud proof establishes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct FraudVerdict {
    /// The snake-case name of the [`FraudProof`] variant.
    pub fraud: &'static str,
    pub process: ProcessId,
    pub slot: Slot,
    /// The convicted schedulers or compute units, in ascending order.
    pub culprits: Vec<NodeId>,
    /// The storage nodes that voted for both of two conflicting assignments.
    pub storage_signers: Vec<NodeId>,
    /// Whether the statement is a counted checkpoint, which falls together with its descendants.
    pub revokes_checkpoint: bool,
    /// The slot of a checkpoint that a culprit did not sign, and on which the verdict depends.
    pub trusted_checkpoint: Option<Slot>,
    pub cause: String,
}

impl FraudVerdict {
    fn new(
        fraud: &'static str,
        process: ProcessId,
        slot: Slot,
        culprits: Vec<NodeId>,
        cause: String,
    ) -> Self {
        let (storage_signers, revokes_checkpoint, trusted_checkpoint) = Default::default();
        Self {
            fraud,
            process,
            slot,
            culprits,
            storage_signers,
            revokes_checkpoint,
            trusted_checkpoint,
            cause,
        }
    }
}

impl FraudProof {
    /// Returns the proof against two verified assignments, if they bind a slot differently.
    pub fn from_conflict(first: &Assignment, second: &Assignment) -> Option<Self> {
        find_conflict(&first.slice, &second.slice)?;
        Some(Self::ConflictingAssignments { first: first.clone(), second: second.clone() })
    }

    pub(crate) fn verify(&self, context: Context) -> Result<FraudVerdict> {
        let registry = context.registry;
        match self {
            Self::Equivocation { first, second } => verify_equivocation(registry, first, second),
            Self::Rebinding { assignment, grant, slice } => {
                verify_rebinding(registry, assignment, grant, slice)
            }
            Self::ConflictingAssignments { first, second } => {
                verify_conflicting_assignments(registry, first, second)
            }
            Self::FalseLogHash { statement, assignment } => {
                verify_false_log_hash(registry, statement, assignment)
            }
            Self::FalseExecution { statement, premises, checkpoint, segment } => {
                statement.verify_premises(registry, premises)?;
                verify_false_execution(
                    context,
                    statement,
                    statement.get_subject()?,
                    checkpoint.as_ref(),
                    segment,
                )
            }
            Self::FalseOrigin { denial, statement, premises, checkpoint, segment } => {
                let claim = statement.get_origin_claim()?;
                denial.verify(
                    registry,
                    claim.ok_or_else(|| build_invalid_proof("the statement names no origin"))?,
                )?;
                statement.verify_premises(registry, premises)?;
                let subject = Subject { basis: Basis::Unbound, ..statement.get_subject()? };
                let verdict = verify_false_execution(
                    context,
                    statement,
                    subject,
                    checkpoint.as_ref(),
                    segment,
                )?;
                Ok(FraudVerdict { fraud: "false_origin", ..verdict })
            }
            Self::FalseSlot { denial, statement, premises } => {
                statement.verify_signatures(registry)?;
                statement.verify_premises(registry, premises)?;
                let claim = statement.get_slot_claim(premises)?;
                denial.verify(registry, claim)?;
                let cause = format!("the log had no slot {} when it was signed", claim.slot);
                convict_signers(registry, "false_slot", statement, cause)
            }
        }
    }
}

/// Returns the first entry of `second` whose slot `first` binds differently, after that other entry.
fn find_conflict<'a>(
    first: &'a ProposalSlice,
    second: &'a ProposalSlice,
) -> Option<[&'a HashedEntry; 2]> {
    let bindings: BTreeMap<_, _> =
        first.entries.values().map(|entry| ((entry.process(), entry.slot), entry)).collect();
    second.entries.values().find_map(|entry| {
        let other = *bindings.get(&(entry.process(), entry.slot))?;
        (other.log_hash() != entry.log_hash()).then_some([other, entry])
    })
}

fn require_conflict(
    fraud: &'static str,
    first: &ProposalSlice,
    second: &ProposalSlice,
) -> Result<FraudVerdict> {
    let [left, right] = find_conflict(first, second)
        .ok_or_else(|| build_invalid_proof("no slot is bound differently"))?;
    let cause =
        format!("the slot is bound to log hashes {} and {}", left.log_hash(), right.log_hash());
    Ok(FraudVerdict::new(fraud, left.process(), left.slot, vec![second.header.scheduler], cause))
}

fn is_same_grant(first: &ProposalSlice, second: &ProposalSlice) -> bool {
    (first.header.scheduler, first.header.grant) == (second.header.scheduler, second.header.grant)
}

/// An honest scheduler takes a new grant before it signs a slot again, also after a restart.
fn verify_equivocation(
    registry: &Registry,
    first: &ProposalSlice,
    second: &ProposalSlice,
) -> Result<FraudVerdict> {
    ensure!(
        is_same_grant(first, second),
        InvalidProof,
        "the proposals have different schedulers or grants"
    );
    first.verify(registry)?;
    second.verify(registry)?;
    require_conflict("equivocation", first, second)
}

/// An honest scheduler loads every assignment that precedes its grant. It knows nothing of later
/// ones: a paused scheduler that signs under its old grant is refused, but commits no fraud.
fn verify_rebinding(
    registry: &Registry,
    assignment: &Assignment,
    grant: &CertifiedGrant,
    slice: &ProposalSlice,
) -> Result<FraudVerdict> {
    slice.verify(registry)?;
    ensure!(
        grant.verify(registry)? == slice.header.grant
            && grant.grant.scheduler == slice.header.scheduler,
        InvalidProof,
        "the proposal is not signed under this grant"
    );
    assignment.verify(registry)?;
    // A block header does not commit to its record count, so record indexes prove no order.
    let (assigned, granted) = (&assignment.proof.header.metadata, &grant.proof.header.metadata);
    ensure!(
        assigned.lane == granted.lane && assigned.height < granted.height,
        InvalidProof,
        "the assignment does not precede the grant with epoch {}",
        grant.grant.epoch
    );
    require_conflict("rebinding", &assignment.slice, slice)
}

/// Storage certified both entries, so it has forked or broken the admission rules. Under different
/// grants each scheduler may have followed the history that it was shown, so neither is convicted.
fn verify_conflicting_assignments(
    registry: &Registry,
    first: &Assignment,
    second: &Assignment,
) -> Result<FraudVerdict> {
    first.verify(registry)?;
    second.verify(registry)?;
    let mut verdict = require_conflict("conflicting_assignments", &first.slice, &second.slice)?;
    if !is_same_grant(&first.slice, &second.slice) {
        verdict.culprits.clear();
    }
    let [first_signers, second_signers] = [first, second].map(|assignment| {
        assignment
            .proof
            .lane_proof
            .certificate
            .certificate
            .signatures
            .iter()
            .map(|(signer, _)| *signer)
            .collect::<Vec<_>>()
    });
    verdict.storage_signers =
        first_signers.into_iter().filter(|signer| second_signers.contains(signer)).collect();
    Ok(verdict)
}

fn convict_signers(
    registry: &Registry,
    fraud: &'static str,
    statement: &ComputeStatement,
    cause: String,
) -> Result<FraudVerdict> {
    let Subject { process, slot, .. } = statement.get_subject()?;
    // One unit's signature never counted, so it must not revoke the committee's checkpoints.
    let revokes_checkpoint = matches!(statement, ComputeStatement::Checkpoint(counted) if counted.verify(registry).is_ok());
    Ok(FraudVerdict {
        revokes_checkpoint,
        ..FraudVerdict::new(fraud, process, slot, statement.list_signers(), cause)
    })
}

/// Refuses a `statement` from before a recovery unless the current log, with `log_hash`, has kept its slot.
fn check_history(registry: &Registry, statement: &ComputeStatement, log_hash: Hash) -> Result<()> {
    ensure!(
        !statement.precedes_recovery(registry)
            || statement.get_subject()?.log_hash == Some(log_hash),
        InvalidProof,
        "the statement precedes a recovery, and may be about a lost log"
    );
    Ok(())
}

/// An honest unit executes only certified entries, and those never change.
fn verify_false_log_hash(
    registry: &Registry,
    statement: &ComputeStatement,
    assignment: &Assignment,
) -> Result<FraudVerdict> {
    statement.verify_signatures(registry)?;
    assignment.verify(registry)?;
    let Subject { process, slot, log_hash, .. } = statement.get_subject()?;
    let signed = log_hash.ok_or_else(|| build_invalid_proof("the statement binds no log hash"))?;
    let entry = assignment.entries().find(|entry| (entry.process(), entry.slot) == (process, slot));
    let certified = entry
        .ok_or_else(|| {
            build_invalid_proof(format!("the assignment lacks slot {slot} of process {process}"))
        })?
        .log_hash();
    ensure!(signed != certified, InvalidProof, "the statement has the certified log hash");
    check_history(registry, statement, certified)?;
    let cause = format!("signed log hash is {signed}, and the certified one is {certified}");
    convict_signers(registry, "false_log_hash", statement, cause)
}

fn verify_false_execution(
    context: Context,
    statement: &ComputeStatement,
    subject: Subject,
    checkpoint: Option<&CountedCheckpoint>,
    segment: &Compressed,
) -> Result<FraudVerdict> {
    statement.verify_signatures(context.registry)?;
    let Subject { process, basis, .. } = subject;
    let (start, trusted_checkpoint) = match (basis, checkpoint) {
        (Basis::Parent(parent) | Basis::Origin(parent), None) => (parent, None),
        (Basis::Parent(_) | Basis::Origin(_), Some(_)) => {
            return Err(build_invalid_proof("the statement is replayed only from its own parent"));
        }
        (Basis::Unbound, None) => (None, None),
        (Basis::Unbound, Some(counted)) => (
            Some(get_checkpoint_state(counted)),
            check_start(context.registry, statement, counted)?,
        ),
    };
    let segment = segment.expand_fraud_segment(context.max_expanded_bytes)?;
    if let Some(counted) = checkpoint {
        segment.check_unrevoked(context, process, get_checkpoint_state(counted), checkpoint)?;
    }
    let end = segment.replay(
        context,
        SegmentBounds { process, start, last_slot: subject.get_last_slot() },
        LogDetail::Entries,
    )?;
    check_history(context.registry, statement, end.state.log_hash())?;
    let cause = statement.find_contradiction(context.vm, &end)?;
    let cause = cause.ok_or_else(|| build_invalid_proof("replay agrees with the statement"))?;
    Ok(FraudVerdict {
        trusted_checkpoint,
        ..convict_signers(context.registry, "false_execution", statement, cause)?
    })
}

/// Checks that `counted` may start the replay against a `statement` that binds no parent, and
/// returns its slot if the verdict has to trust it.
pub(crate) fn check_start(
    registry: &Registry,
    statement: &ComputeStatement,
    counted: &CountedCheckpoint,
) -> Result<Option<Slot>> {
    let (subject, process, slot) =
        (statement.get_subject()?, counted.checkpoint.process, counted.checkpoint.slot);
    ensure!(
        process == subject.process && slot < subject.slot,
        InvalidProof,
        "the checkpoint does not precede the statement"
    );
    let signers = list_checkpoint_signers(counted);
    // An honest unit may have signed a descendant of a false checkpoint before it was revoked.
    let mut revocations =
        registry.convictions().iter().filter_map(|(_, conviction)| conviction.revoked_checkpoint);
    let may_be_revoked = revocations.any(|revoked| revoked.0 == process && revoked.1 <= slot);
    if !may_be_revoked && statement.list_signers().iter().all(|accused| signers.contains(accused)) {
        verify_checkpoint_signatures(registry, counted)?;
        return Ok(None);
    }
    counted.verify(registry)?;
    ensure!(
        !registry.is_revoked(counted),
        InvalidProof,
        "the checkpoint at slot {slot} is revoked"
    );
    for signer in signers {
        let is_convicted = registry.get_node(signer)?.status == NodeStatus::Convicted;
        ensure!(
            !is_convicted,
            InvalidProof,
            "signer {signer} of the checkpoint at slot {slot} is convicted"
        );
    }
    Ok(Some(slot))
}
