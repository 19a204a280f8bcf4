//! Construction of fraud proofs.

use std::collections::BTreeMap;

use serde::Serialize;
use veract_protocol::{
    self as protocol, BlockId, BlockProof, Claim, CountedCheckpoint, Denial, DenialQuorum,
    ExecutionResult, Hash, MessageId, NodeId, Parent, ProcessId, ProposalSlice, Signed, Slot,
    StateAnswer, StateValue,
};
use veract_vm::Process;

use crate::{
    Basis, ComputeStatement, Cosigned, Error, FraudProof, FraudVerdict, Level, LogDetail, Proof,
    ReplayOptions, Result, Subject, Verifier, are_all_convicted, check_start,
    error::build_invalid_proof,
    execution::{create_empty_state, get_checkpoint_state},
};

/// A fraud proof that has been verified.
#[derive(Clone, Debug, Serialize)]
pub struct Refutation {
    #[serde(flatten)]
    pub verdict: FraudVerdict,
    /// The proof file.
    #[serde(skip)]
    pub file: Vec<u8>,
}

impl Verifier<'_> {
    /// Builds the fraud proof against `statement`. It fails if the statement is true.
    ///
    /// After a false checkpoint even an honest result or message is false. The proof is then against
    /// that checkpoint instead.
    pub fn refute_statement(&self, statement: ComputeStatement) -> Result<Refutation> {
        let mut subject @ Subject { process, slot, log_hash, .. } = statement.get_subject()?;
        if let Err(error) = self.resolve_slot(process, Some(slot)) {
            return self.refute_slot(statement).ok_or(error);
        }
        let entry = self.read_entry(process, slot)?;
        // Only a segment can hold the record of a checkpoint.
        if log_hash.is_some_and(|signed| signed != entry.log_hash())
            && self.prove_accused(&statement).is_none()
        {
            let assignment = self.require_message(entry.message_id(), Some(process))?;
            return self.finish_proof(FraudProof::FalseLogHash { statement, assignment });
        }
        let mut refutation = self.refute_execution(statement.clone(), &subject, None);
        if refutation.is_err()
            && let Some(claim) = statement.get_origin_claim()?
            && let Some(denial) =
                self.collect_denials(claim, |replica| self.source.read_denial(replica, claim))
        {
            subject.basis = Basis::Unbound;
            refutation = self.refute_execution(statement, &subject, Some(denial));
        }
        let last_trusted_slot = match subject.basis {
            Basis::Unbound if refutation.is_ok() => Some(slot),
            Basis::Origin(Some(origin)) if refutation.is_err() => Some(origin.slot),
            _ => None,
        };
        if last_trusted_slot.is_some() {
            let options = ReplayOptions { slot: last_trusted_slot, ..Default::default() };
            if let Some(first) = self.replay_process(process, &options)?.0.false_checkpoints.first()
            {
                return self.refute_statement(ComputeStatement::Checkpoint(first.counted.clone()));
            }
        }
        refutation
    }

    /// Returns the proof against `statement`, if a majority of its lane denies its slot.
    fn refute_slot(&self, statement: ComputeStatement) -> Option<Refutation> {
        let premises = self.prove_premises(&statement).ok()?;
        let claim = statement.get_slot_claim(&premises).ok()?;
        let denial =
            self.collect_denials(claim, |replica| self.source.read_slot_denial(replica, claim))?;
        self.finish_proof(FraudProof::FalseSlot { denial, statement, premises }).ok()
    }

    /// Returns the denials of a majority, if the lane has not recorded what `claim` names.
    fn collect_denials<C: Claim>(
        &self,
        claim: C,
        read_denial: impl Fn(NodeId) -> protocol::Result<Signed<Denial<C>>>,
    ) -> Option<DenialQuorum> {
        let registry = self.get_registry();
        let replicas = registry.get_replicas(registry.get_lane(claim.process().shard()));
        let mut quorums = BTreeMap::new();
        replicas.iter().find_map(|replica| {
            let denial = read_denial(*replica).ok()?;
            let is_valid = (denial.signer, denial.statement.claim) == (*replica, claim)
                && denial.verify(&registry).is_ok();
            let membership = is_valid.then_some(denial.statement.membership)?;
            let quorum = quorums
                .entry(membership)
                .or_insert(DenialQuorum { membership, signatures: Vec::new() });
            quorum.signatures.push((denial.signer, denial.signature));
            quorum.verify(&registry, claim).ok().map(|()| quorum.clone())
        })
    }

    fn refute_execution(
        &self,
        statement: ComputeStatement,
        subject: &Subject,
        denial: Option<DenialQuorum>,
    ) -> Result<Refutation> {
        let Subject { process, slot, basis, .. } = *subject;
        let (start, checkpoint) = match basis {
            Basis::Parent(parent) | Basis::Origin(parent) => {
                (self.load_parent(process, parent)?, None)
            }
            Basis::Unbound => self.choose_start(&statement, process, slot)?,
        };
        let prove_start = |counted| self.prove_unrevoked(process, get_checkpoint_state(counted));
        let start_record = checkpoint.as_ref().map(prove_start).transpose()?.flatten();
        let records = Vec::from_iter(start_record.or_else(|| self.prove_accused(&statement)));
        let segment =
            self.build_segment(&start, records, subject.get_last_slot(), LogDetail::Entries)?;
        let premises = self.prove_premises(&statement)?;
        self.finish_proof(match denial {
            None => FraudProof::FalseExecution { statement, premises, checkpoint, segment },
            Some(denial) => {
                FraudProof::FalseOrigin { denial, statement, premises, checkpoint, segment }
            }
        })
    }

    /// Builds the fraud proof against the scheduler of `slice`, which contradicts the certified log.
    /// It fails if the log agrees with `slice`, or if a later grant replaced the proposal.
    pub fn refute_slice(&self, slice: &ProposalSlice) -> Result<Refutation> {
        self.with_registry(|registry| Ok(slice.verify(registry)?))?;
        for signed in slice.entries.values() {
            let process = signed.process();
            if !(1..=self.get_last_slot(process)?).contains(&signed.slot) {
                continue;
            }
            let certified = self.read_entry(process, signed.slot)?;
            if certified.log_hash() != signed.log_hash() {
                let (assignment, slice) =
                    (self.require_message(certified.message_id(), Some(process))?, slice.clone());
                return self.finish_proof(if assignment.slice.header.grant == slice.header.grant {
                    FraudProof::Equivocation { first: assignment.slice, second: slice }
                } else {
                    let grant = self
                        .source
                        .get_grant(assignment.proof.header.metadata.lane, slice.header.grant);
                    FraudProof::Rebinding {
                        assignment,
                        grant: grant.map_err(Error::Source)?,
                        slice,
                    }
                });
            }
        }
        Err(build_invalid_proof("no certified entry contradicts the proposal"))
    }

    fn prove_premises(&self, statement: &ComputeStatement) -> Result<Vec<BlockProof>> {
        statement.list_premises().into_iter().map(|id| self.prove_block(id)).collect()
    }

    /// Returns the proof of the certified block at the lane and height of `id`.
    fn prove_block(&self, id: BlockId) -> Result<BlockProof> {
        let range =
            self.source.read_blocks(id.lane, id.height, id.height).map_err(Error::Source)?;
        let blocks = self
            .with_registry(|registry| Ok(range.clone().verify(registry, id.lane, id.height)?))?;
        Ok(BlockProof { header: blocks[0].header().clone(), lane_proof: range.proof })
    }

    fn finish_proof(&self, proof: FraudProof) -> Result<Refutation> {
        let verdict = self.with_proof_context(|context| proof.verify(context))?;
        Ok(Refutation { verdict, file: self.encode_proof(Proof::Fraud(Box::new(proof)))? })
    }

    /// Builds the fraud proof against the units that attested the scheduled delivery or timer
    /// `message_id`. It fails if the source process did send that message.
    ///
    /// A proof covers the units that name one origin. Those that are not convicted yet come first.
    pub fn refute_message(&self, message_id: MessageId) -> Result<Refutation> {
        let (mut statements, registry) =
            (self.read_attestations(message_id, None)?, self.refresh_registry()?);
        statements.sort_by_key(|statement| are_all_convicted(&registry, &statement.list_signers()));
        let mut refutation =
            Err(build_invalid_proof("a client message is not a compute statement"));
        for statement in statements {
            refutation = refutation.or_else(|_| self.refute_statement(statement));
        }
        refutation
    }

    /// Returns the attestations that the log holds for `message_id`, as one statement per origin.
    pub(crate) fn read_attestations(
        &self,
        message_id: MessageId,
        target: Option<ProcessId>,
    ) -> Result<Vec<ComputeStatement>> {
        let assignment = self.require_message(message_id, target)?;
        let entry = &assignment.slice.entries.items[0].1;
        let slots = entry.slot..entry.slot.saturating_add(1);
        let page = self.fetch_page(entry.process(), &slots, LogDetail::Provenance)?;
        self.with_registry(|registry| {
            Ok(page.clone().verify(registry, entry.process(), entry.slot, true)?)
        })?;
        let get_leaf = |index: &u16| page.entries[usize::from(*index)].message.compute_id().into();
        let evidence = page.provenance.iter().take(1).flat_map(|provenance| &provenance.evidence);
        let mut attestations: Vec<_> = evidence
            .filter_map(|evidence| {
                evidence.filter_map(get_leaf, |index| (*index == 0).then_some(()))
            })
            .collect();
        attestations.sort_by_key(|attestation| attestation.signer);
        let cosigned = Cosigned { value: entry.message.clone(), attestations };
        Ok(ComputeStatement::split_by_origin(cosigned, self.read_logged_evidence(&assignment)?))
    }

    /// Returns the signed answer of `unit` about the slot of `state`, if it differs from `state`.
    pub(crate) fn find_false_answer(
        &self,
        unit: NodeId,
        state: &Process,
    ) -> Result<Option<Signed<StateAnswer>>> {
        let answer =
            self.source.read_state_root(unit, state.id(), state.slot()).map_err(Error::Source)?;
        answer.verify(&self.get_registry())?;
        let StateAnswer { process, slot, log_hash, .. } = answer.statement;
        let root = get_answered_root(&answer)
            .filter(|_| (answer.signer, process, slot) == (unit, state.id(), state.slot()));
        let root = root.ok_or_else(|| {
            build_invalid_proof(format!("compute unit {unit} answered another request"))
        })?;
        Ok(((log_hash, root) != (state.log_hash(), state.get_state_root())).then_some(answer))
    }

    /// Returns the result that `unit` attests for `slot` of `process`.
    pub(crate) fn read_result(
        &self,
        unit: NodeId,
        process: ProcessId,
        slot: Slot,
    ) -> Result<Cosigned<ExecutionResult>> {
        let batch = self.source.read_results(unit, process, &[slot]).map_err(Error::Source)?;
        batch.verify(&self.get_registry())?;
        Cosigned::from_batch(&batch, |result| {
            (batch.signer, result.process, result.slot) == (unit, process, slot)
        })
        .ok_or_else(|| build_invalid_proof(format!("compute unit {unit} answered another request")))
    }

    /// Restores `parent`, or recomputes it if its objects are lost.
    fn load_parent(&self, process: ProcessId, parent: Option<Parent>) -> Result<Process> {
        let Some(parent @ Parent { slot, state_root }) = parent else {
            return Ok(create_empty_state(&self.get_registry(), process));
        };
        self.restore_state(process, parent).or_else(|_| {
            let (state, _) =
                self.load_state(process, self.resolve_slot(process, Some(slot))?, Level::Full)?;
            let cause = format!("state {state_root} at slot {slot}, the statement's parent");
            (state.get_state_root() == state_root)
                .then_some(state)
                .ok_or(Error::Source(protocol::Error::NotFound(cause)))
        })
    }

    /// Chooses the start for a statement that binds no parent: the latest checkpoint that may
    /// serve, or the one before it if only that spares the verdict any trust.
    fn choose_start(
        &self,
        statement: &ComputeStatement,
        process: ProcessId,
        slot: Slot,
    ) -> Result<(Process, Option<CountedCheckpoint>)> {
        let registry = self.refresh_registry()?;
        let mut checkpoints = self.list_checkpoints(process, 1..slot)?;
        checkpoints.retain(|counted| check_start(&registry, statement, counted).is_ok());
        let needs_trust =
            |counted: &CountedCheckpoint| check_start(&registry, statement, counted) != Ok(None);
        if let Some((latest, earlier)) = checkpoints.split_last()
            && needs_trust(latest)
            && !earlier.last().is_some_and(needs_trust)
        {
            checkpoints.pop();
        }
        let (state, checkpoint) = self.restore_latest(process, &checkpoints)?;
        Ok((state, checkpoint.cloned()))
    }
}

fn get_answered_root(answer: &Signed<StateAnswer>) -> Option<Hash> {
    match answer.statement.value {
        StateValue::Root(root) => Some(root),
        StateValue::Query { .. } | StateValue::Code(_) => None,
    }
}

impl From<Signed<StateAnswer>> for ComputeStatement {
    /// Wraps an answer that holds a state root.
    fn from(answer: Signed<StateAnswer>) -> Self {
        Self::State { answer, query: protocol::Bytes::new() }
    }
}
