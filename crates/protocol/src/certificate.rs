//! Votes, certificates, and proofs that blocks and records are certified.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    BlockHeader, Domain, Error, Hash, Height, LaneId, NodeId, NodeRole, Registry, Result,
    Signature, Statement, ensure, merkle::compute_proven_root, signed::verify_quorum,
};

/// States that the signer durably stores the blocks up to `height`, whose tree has `root`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Vote {
    pub lane: LaneId,
    pub term: u64,
    pub height: Height,
    pub root: Hash,
    /// Index of the replica set whose majority certifies this block.
    pub membership: u32,
}

impl Statement for Vote {
    const DOMAIN: Domain = Domain::Vote;
    const SIGNER_ROLE: NodeRole = NodeRole::Storage;
}

/// Equal votes of a majority of a lane's replicas. It covers every block up to its height.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Certificate {
    pub vote: Vote,
    /// In ascending signer order.
    pub signatures: Vec<(NodeId, Signature)>,
}

impl Certificate {
    /// Checks the quorum and signatures. `registry` caches success.
    pub fn verify(&self, registry: &Registry) -> Result<()> {
        let Vote { lane, membership, .. } = self.vote;
        let replicas =
            registry.get_replica_sets(lane).get(membership as usize).ok_or_else(|| {
                Error::StaleRegistry(format!("lane {lane} has no replica set {membership}"))
            })?;
        verify_quorum(registry, &self.vote, &self.signatures, replicas, replicas.len() / 2 + 1)
    }
}

/// Links consecutive blocks to a certificate.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LaneProof {
    pub path: Vec<Hash>,
    pub certificate: Arc<Certificate>,
}

impl LaneProof {
    /// Checks that `headers` are the certified blocks of `lane` from `first_height` on.
    pub fn verify<'a>(
        &self,
        registry: &Registry,
        lane: LaneId,
        first_height: Height,
        headers: impl IntoIterator<Item = &'a BlockHeader>,
    ) -> Result<()> {
        let mut hashes = Vec::new();
        for (offset, header) in (0..).zip(headers) {
            let height = header.metadata.height;
            ensure!(
                height > 0 && height.checked_sub(offset) == Some(first_height),
                InvalidProof,
                "block {height} is at offset {offset} of a range that starts at {first_height}"
            );
            hashes.push(header.compute_hash());
        }
        self.verify_hashes(registry, lane, first_height, &hashes)
    }

    /// Checks that `hashes` are those of the certified blocks of `lane` from `first_height` on.
    pub fn verify_hashes(
        &self,
        registry: &Registry,
        lane: LaneId,
        first_height: Height,
        hashes: &[Hash],
    ) -> Result<()> {
        let vote = &self.certificate.vote;
        ensure!(
            vote.lane == lane,
            InvalidProof,
            "certificate is for lane {}, expected {lane}",
            vote.lane
        );
        let leaves: Vec<_> =
            (first_height.wrapping_sub(1)..vote.height).zip(hashes.iter().copied()).collect();
        ensure!(
            leaves.len() == hashes.len(),
            InvalidProof,
            "blocks from height {first_height} are outside the certified height {}",
            vote.height
        );
        ensure!(
            compute_proven_root(vote.height, &leaves, &self.path)? == vote.root,
            InvalidProof,
            "blocks from height {first_height} are not under the certified root of lane {lane}"
        );
        self.certificate.verify(registry)
    }
}

/// Links one record to a certificate.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RecordProof {
    pub record_count: u16,
    pub record_index: u16,
    pub record_path: Vec<Hash>,
    pub header: BlockHeader,
    pub lane_proof: LaneProof,
}

impl RecordProof {
    /// Checks that the record with `record_hash` is certified in `lane`.
    pub fn verify(&self, registry: &Registry, lane: LaneId, record_hash: Hash) -> Result<()> {
        let leaf = (self.record_index.into(), record_hash);
        let root = compute_proven_root(self.record_count.into(), &[leaf], &self.record_path)?;
        let height = self.header.metadata.height;
        ensure!(root == self.header.records_root, InvalidProof, "record is not in block {height}");
        self.lane_proof.verify(registry, lane, height, [&self.header])
    }
}
