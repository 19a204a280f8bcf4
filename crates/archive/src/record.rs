//! The archive's records in the log of cuts, and the statements that nodes sign for them.

use borsh::{BorshDeserialize, BorshSerialize};
use veract_protocol::{
    Bytes, Domain, Hash, Height, LaneId, NodeId, NodeRole, Registry, Signature, SignatureBatch,
    encode, hash_value,
};

use crate::{
    placement::Holders,
    version::{FileId, Version},
};

/// The content of a `Record::Archive`. A later format adds variants.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ArchiveRecord {
    /// It replaces any version of its file that is started and not complete.
    Start(Version),
    Complete(CompletionProof),
    /// A `Start` of a lane's next file that leaves a gap, because the blocks in between need an accepted loss.
    StartAfterGap(Version),
    /// Drops the files of `lane` that have no complete version, if the first of them has this `start_hash`.
    Abandon {
        lane: LaneId,
        start_hash: Hash,
    },
    /// Drops the open version of the complete file `id`, if it has this `start_hash`.
    AbandonReplacement {
        id: FileId,
        start_hash: Hash,
    },
}

impl ArchiveRecord {
    pub fn to_bytes(&self) -> Bytes {
        encode(self).into()
    }
}

/// A version whose `Start` is certified.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StartedVersion {
    pub version: Version,
    /// Those of the block with the record. The hash differs in every history.
    pub start_height: Height,
    pub start_hash: Hash,
}

/// What a node signs about a started version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ArchiveClaim {
    /// The fragment with this index is durable on the signer.
    Stored(u16),
    /// The signer has reconstructed the file from stored fragments, and it holds the lane's blocks.
    Verified,
}

/// The signatures for the latest started version of a file.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CompletionProof {
    pub id: FileId,
    pub verification: (NodeId, Signature),
    /// Of `ArchiveClaim::Stored`.
    pub signatures: Vec<(NodeId, Signature)>,
}

impl StartedVersion {
    pub fn compute_digest(&self, claim: ArchiveClaim) -> Hash {
        hash_value(Domain::ArchiveClaim, &(self.start_hash, &self.version, claim))
    }

    /// Whether `proof` completes this version in a block of the replica set `membership`, which
    /// `registry` has. Later sets in `registry` do not change the result.
    pub fn is_completed_by(
        &self,
        proof: &CompletionProof,
        registry: &Registry,
        membership: u32,
    ) -> bool {
        let sets = &registry.get_replica_sets(LaneId::CUTS)[..=membership as usize];
        let (set, holders) = (&sets[membership as usize], Holders::new(sets, self.version.layout));
        let has_signed = |node| proof.signatures.iter().any(|(signer, _)| *signer == node);
        let mut batch = SignatureBatch::new(registry.network_id());
        let mut add_claim = |(signer, signature): (NodeId, Signature),
                             claim: Option<ArchiveClaim>| {
            let is_known = sets.iter().any(|set| set.contains(&signer));
            let key = registry.get_key(signer, NodeRole::Storage).ok().filter(|_| is_known);
            key.zip(claim)
                .map(|(key, claim)| batch.push(key, self.compute_digest(claim), signature))
                .is_some()
        };
        let get_claim =
            |signer| holders.get_index(signer, self.version.number).map(ArchiveClaim::Stored);
        holders.is_redundant_in(set, has_signed)
            && proof.verification.0 != self.version.sealer
            && add_claim(proof.verification, Some(ArchiveClaim::Verified))
            && proof.signatures.iter().all(|pair| add_claim(*pair, get_claim(pair.0)))
            && batch.verify().is_ok()
    }
}
