//! Certified ranges of a lane: whole blocks, or the entries of chosen shards.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::{
    BlockHeader, HashedBlock, HashedEntry, Height, LaneId, LaneProof, Registry, Result, ShardId,
    block::compute_shard_digests, encoding::deserialize_batch, ensure,
};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FeedBlock {
    pub header: BlockHeader,
    #[borsh(deserialize_with = "deserialize_batch")]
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

    pub fn height(&self) -> Height {
        self.header.metadata.height
    }

    /// Returns the approximate size in memory, for buffer budgets.
    pub fn estimate_size(&self) -> usize {
        1_024 + self.entries.iter().map(|entry| entry.message.estimate_size()).sum::<usize>()
    }

    /// Checks that the entries are exactly those that the header has for `shards`.
    pub fn verify_entries(&self, shards: &[ShardId]) -> Result<()> {
        ensure!(shards.is_sorted(), InvalidProof, "feed shards are not in ascending order");
        let digests = self.header.shard_digests.iter();
        let expected = digests.filter(|(shard, _)| shards.binary_search(shard).is_ok());
        ensure!(
            expected.eq(&compute_shard_digests(&self.entries)),
            InvalidProof,
            "entries of block {} differ from its shard digests",
            self.height()
        );
        Ok(())
    }
}

impl BlockHeader {
    /// Whether the block has an entry of one of the ascending `shards`.
    pub fn has_entries_of(&self, shards: &[ShardId]) -> bool {
        self.shard_digests.iter().any(|(shard, _)| shards.binary_search(shard).is_ok())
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
        self.blocks.first().map_or(0, FeedBlock::height)
    }

    pub fn last_height(&self) -> Height {
        self.blocks.last().map_or(0, FeedBlock::height)
    }

    /// Checks that the blocks are certified in `lane` and that no entry of `shards` is missing.
    pub fn verify(&self, registry: &Registry, lane: LaneId) -> Result<()> {
        self.blocks.iter().try_for_each(|block| block.verify_entries(&self.shards))?;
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
        let blocks = HashedBlock::decode_all(self.blocks)?;
        self.proof.verify(registry, lane, first_height, blocks.iter().map(HashedBlock::header))?;
        Ok(blocks)
    }
}
