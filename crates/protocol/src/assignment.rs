//! Certified entries and grants.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Grant, Hash, HashedEntry, MessageId, ProposalSlice, RecordProof, Registry, Result};

/// Proves that entries of one proposal hold their slots on a majority of storage replicas.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Assignment {
    pub slice: ProposalSlice,
    pub proof: RecordProof,
}

impl Assignment {
    pub fn entries(&self) -> impl ExactSizeIterator<Item = &HashedEntry> {
        self.slice.entries.values()
    }

    /// Checks the scheduler's signature, the inclusion proofs and the certificate.
    pub fn verify(&self, registry: &Registry) -> Result<()> {
        let record_hash = self.slice.verify(registry)?;
        self.proof.verify(registry, self.proof.header.metadata.lane, record_hash)
    }

    /// Returns the assignment of `message_id` alone, if `self` includes it.
    pub fn extract_message(&self, message_id: MessageId) -> Option<Self> {
        let entries = self.slice.entries.filter_map(HashedEntry::log_hash, |entry| {
            (entry.message_id() == message_id).then(|| entry.clone())
        })?;
        Some(Self { slice: ProposalSlice { entries, ..self.slice }, proof: self.proof.clone() })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CertifiedGrant {
    pub grant: Grant,
    pub proof: RecordProof,
}

impl CertifiedGrant {
    /// Checks the certificate and returns the grant's hash.
    pub fn verify(&self, registry: &Registry) -> Result<Hash> {
        let hash = self.grant.compute_hash();
        self.proof.verify(registry, self.grant.lane, hash)?;
        Ok(hash)
    }
}
