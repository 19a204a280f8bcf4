//! Premises: the blocks on whose certification a speculative attestation depends.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{BlockHeader, Hash, Height, LaneId, LaneProof, Parameters, Proposal, Registry, Result};

/// Identifies a block, whether or not it is certified.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct BlockId {
    pub lane: LaneId,
    pub height: Height,
    pub hash: Hash,
}

impl BlockId {
    pub fn new(header: &BlockHeader) -> Self {
        Self {
            lane: header.metadata.lane,
            height: header.metadata.height,
            hash: header.compute_hash(),
        }
    }
}

impl std::fmt::Display for BlockId {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "block {} of lane {} with hash {}", self.height, self.lane, self.hash)
    }
}

impl Proposal {
    /// Returns the premises of the attestations in this proposal.
    pub fn list_premises(&self) -> BTreeSet<BlockId> {
        self.evidence.iter().filter_map(|attestation| attestation.premise).collect()
    }
}

impl Parameters {
    /// Whether a premise may name another lane. Every voter must store that lane to check it.
    pub fn allows_speculation(&self) -> bool {
        self.replication_factor.is_none()
    }
}

/// Proves that one block is certified.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BlockProof {
    pub header: BlockHeader,
    pub lane_proof: LaneProof,
}

impl BlockProof {
    /// Returns the id of the proven block.
    pub fn verify(&self, registry: &Registry) -> Result<BlockId> {
        let id = BlockId::new(&self.header);
        self.lane_proof.verify(registry, id.lane, id.height, [&self.header]).map(|()| id)
    }
}
