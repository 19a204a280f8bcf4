//! Premises: the blocks on whose certification a speculative attestation depends.

use std::{io, num::NonZeroU64};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Block, BlockHeader, GenerationNumber, Hash, Height, LaneId, LaneProof, Registry, Result,
};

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

/// The block on whose certification an attestation depends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Premise {
    pub block: BlockId,
    /// The generation of `block`; 0 in an attestation of format version 1, which names none.
    pub generation: GenerationNumber,
}

impl Premise {
    pub fn new(header: &BlockHeader) -> Self {
        Self { block: BlockId::new(header), generation: header.metadata.term.to_generation() }
    }

    /// Writes the tag 0 for no premise, 1 and the block, or 2, the block and its generation.
    pub(crate) fn serialize_optional<W: io::Write>(
        premise: &Option<Self>,
        writer: &mut W,
    ) -> io::Result<()> {
        match premise {
            None => 0_u8.serialize(writer),
            Some(Self { block, generation: GenerationNumber(0) }) => {
                (1_u8, block).serialize(writer)
            }
            Some(Self { block, generation }) => (2_u8, block, generation).serialize(writer),
        }
    }

    pub(crate) fn deserialize_optional<R: io::Read>(reader: &mut R) -> io::Result<Option<Self>> {
        let (block, generation) = match u8::deserialize_reader(reader)? {
            0 => return Ok(None),
            1 => (BlockId::deserialize_reader(reader)?, 0),
            2 => <(BlockId, NonZeroU64)>::deserialize_reader(reader)
                .map(|(block, generation)| (block, generation.get()))?,
            tag => return Err(io::Error::other(format!("premise tag is {tag}, expected 0 to 2"))),
        };
        Ok(Some(Self { block, generation: GenerationNumber(generation) }))
    }
}

impl Block {
    /// Returns the premises of the attestations in this block, each once.
    pub fn list_premises(&self) -> Vec<BlockId> {
        let evidence = self.proposals().flat_map(|(_, proposal)| &proposal.evidence);
        let mut premises =
            Vec::from_iter(evidence.filter_map(|evidence| Some(evidence.premise?.block)));
        premises.sort_unstable();
        premises.dedup();
        premises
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
