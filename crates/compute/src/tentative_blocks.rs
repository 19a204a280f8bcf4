//! Keeps the entries of tentative blocks, because the feed that certifies them does not repeat them.

use std::collections::VecDeque;

use veract_protocol::{Feed, FeedBlock, GenerationNumber, Height, ShardId};

const MAX_BYTES: usize = 32 << 20;

struct TentativeBlock {
    shards: Vec<ShardId>,
    block: FeedBlock,
    byte_count: usize,
}

#[derive(Default)]
pub struct TentativeBlocks {
    /// In ascending height order.
    blocks: VecDeque<TentativeBlock>,
    byte_count: usize,
}

impl TentativeBlocks {
    /// The generation of the last stored block, or 0.
    pub fn generation(&self) -> GenerationNumber {
        self.blocks
            .back()
            .map_or(GenerationNumber(0), |last| last.block.header.metadata.term.to_generation())
    }

    /// Stores the verified entries of `shards` in `block`, which replaces those of its height and
    /// above. Returns `None` if too many blocks wait.
    pub fn insert_block(&mut self, shards: Vec<ShardId>, block: FeedBlock) -> Option<&FeedBlock> {
        while let Some(replaced) =
            self.blocks.pop_back_if(|last| last.block.height() >= block.height())
        {
            self.byte_count -= replaced.byte_count;
        }
        if self.byte_count >= MAX_BYTES {
            return None;
        }
        let byte_count = block.estimate_size();
        self.byte_count += byte_count;
        self.blocks.push_back(TentativeBlock { shards, byte_count, block });
        self.blocks.back().map(|stored| &stored.block)
    }

    /// Fills the verified `feed`, if it has no shards, with the stored entries of `shards`, and cuts
    /// it at the first block whose entries are missing. Drops the stored blocks that it decides.
    pub fn complete_feed(&mut self, feed: &mut Feed, shards: Vec<ShardId>) {
        let last_height = feed.last_height();
        if feed.shards.is_empty() {
            let missing =
                feed.blocks.iter_mut().position(|block| !self.complete_block(block, &shards));
            feed.blocks.truncate(missing.unwrap_or(usize::MAX));
            feed.shards = if feed.blocks.is_empty() { Vec::new() } else { shards };
        }
        while self.pop_block(last_height).is_some() {}
    }

    fn pop_block(&mut self, max_height: Height) -> Option<TentativeBlock> {
        let first = self.blocks.pop_front_if(|first| first.block.height() <= max_height)?;
        self.byte_count -= first.byte_count;
        debug_assert!(
            !self.blocks.is_empty() || self.byte_count == 0,
            "byte_count is not 0 without blocks"
        );
        Some(first)
    }

    /// Returns whether `certified` now has every entry of `shards`.
    fn complete_block(&mut self, certified: &mut FeedBlock, shards: &[ShardId]) -> bool {
        while let Some(stored) = self.pop_block(certified.height()) {
            if stored.block.header == certified.header && stored.shards == shards {
                *certified = stored.block;
                return true;
            }
        }
        !certified.header.has_entries_of(shards)
    }
}
