//! Certified ranges of a lane: whole blocks, or the entries of chosen shards.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::{
    BlockHeader, HashedBlock, HashedEntry, Height, LaneId, LaneProof, Registry, Result, ShardId,
    block::compute_shard_digests, ensure,
};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FeedBlock {
    pub header: BlockHeader,
    pub entries: Vec<HashedEntry>,
}

impl FeedBlock {
    /// Selects the entries of `block` that belong to the ascending `shards`.
    pub fn new(block: &HashedBlock, shards: &[ShardId]) -> Self {
        let is_selected =
            |entry: &&HashedEntry| shards.binary_search(&entry.process().shard()).is_ok();
        let entries = block.entries().filter(is_selected).cloned().collect();
        Self { header: block.header().clone(), entries }
    }
}

/// Every entry of `shards` in one or more consecutive blocks.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Feed {
    /// In ascending order.
    pub shards: Vec<ShardId>,
    pub blocks: Vec<FeedBlock>,
    pub proof: LaneProof,
}

impl Feed {
    /// The height of the first block; 0 for an empty feed, which does not verify.
    pub fn first_height(&self) -> Height {
        self.blocks.first().map_or(0, |block| block.header.metadata.height)
    }

    /// Checks that the blocks are certified in `lane` and that no entry of `shards` is missing.
    pub fn verify(&self, registry: &Registry, lane: LaneId) -> Result<()> {
        ensure!(self.shards.is_sorted(), InvalidProof, "feed shards are not in ascending order");
        for FeedBlock { header, entries } in &self.blocks {
            let digests = header.shard_digests.iter();
            let expected = digests.filter(|(shard, _)| self.shards.binary_search(shard).is_ok());
            ensure!(
                expected.eq(&compute_shard_digests(entries)),
                InvalidProof,
                "entries of block {} differ from its shard digests",
                header.metadata.height
            );
        }
        let headers = self.blocks.iter().map(|block| &block.header);
        self.proof.verify(registry, lane, self.first_height(), headers)
    }
}

/// One or more consecutive encoded blocks.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BlockRange {
    pub blocks: Vec<Bytes>,
    pub proof: LaneProof,
}

impl BlockRange {
    /// Decodes the blocks and checks that they are certified in `lane` from `first_height` on.
    pub fn verify(
        self,
        registry: &Registry,
        lane: LaneId,
        first_height: Height,
    ) -> Result<Vec<HashedBlock>> {
        let blocks: Vec<_> =
            self.blocks.into_iter().map(HashedBlock::decode).collect::<Result<_>>()?;
        self.proof.verify(registry, lane, first_height, blocks.iter().map(HashedBlock::header))?;
        Ok(blocks)
    }
}
