//! Attestations from before a recovery that the current log has kept.
//!
//! An honest unit attests a message only once its source's slot is certified or in a premise. A recovery
//! keeps a prefix of the cuts, so it keeps that slot if it keeps any block with the attestation.

use borsh::{BorshDeserialize, BorshSerialize};
use veract_protocol::{
    Assignment, Attested, Domain, Evidence, NetworkId, Record, Registry, ensure, hash_value,
};

use crate::{Error, Result, Verifier, error::build_invalid_proof};

/// All attestations of one certified proposal.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LoggedEvidence {
    /// Of any entry of the proposal.
    pub assignment: Assignment,
    pub evidence: Vec<Evidence>,
}

impl LoggedEvidence {
    /// Checks that the log holds the signatures of `attestations`, and returns the id of their history.
    pub(super) fn verify(
        &self,
        registry: &Registry,
        attestations: &[Attested<()>],
    ) -> Result<NetworkId> {
        let Self { assignment, evidence } = self;
        ensure!(
            registry.parameters().has_cuts(),
            InvalidProof,
            "with a replication_factor, a recovery can keep a message and lose its source's slot"
        );
        assignment.verify(registry)?;
        ensure!(
            hash_value(Domain::Evidence, evidence) == assignment.slice.evidence_hash,
            InvalidProof,
            "the evidence is not that of the certified proposal"
        );
        for Attested { signer, signature, .. } in attestations {
            ensure!(
                evidence
                    .iter()
                    .any(|logged| (&logged.signer, &logged.signature) == (signer, signature)),
                InvalidProof,
                "the log does not hold the attestation of node {signer}"
            );
        }
        Ok(registry.get_history_id_at(assignment.slice.header.registry_version))
    }
}

impl Verifier<'_> {
    /// Returns the evidence of the proposal of `assignment`, if a proof needs it and can use it.
    pub(crate) fn read_logged_evidence(
        &self,
        assignment: &Assignment,
    ) -> Result<Option<LoggedEvidence>> {
        let registry = self.get_registry();
        if assignment.slice.header.registry_version >= registry.recovery_version()
            || !registry.parameters().has_cuts()
        {
            return Ok(None);
        }
        let (metadata, index) = (assignment.proof.header.metadata, assignment.proof.record_index);
        let (lane, height) = (metadata.lane, metadata.height);
        let range = self.source.read_blocks(lane, height, height).map_err(Error::Source)?;
        let blocks =
            self.with_registry(|registry| Ok(range.clone().verify(registry, lane, height)?))?;
        let record = blocks.first().and_then(|block| block.records.get(usize::from(index)));
        let Some(Record::Proposal(proposal)) = record else {
            let cause = format!("record {index} of block {height} of lane {lane} is no proposal");
            return Err(build_invalid_proof(cause));
        };
        let (assignment, evidence) = (assignment.clone(), proposal.evidence.clone());
        Ok(Some(LoggedEvidence { assignment, evidence }))
    }
}
