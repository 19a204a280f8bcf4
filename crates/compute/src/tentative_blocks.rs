//! Keeps the entries of tentative blocks, because the feed that certifies them does not repeat them.

use std::collections::VecDeque;

use veract_protocol::{Feed, FeedBlock, ShardId};

const MAX_BYTES: usize = 32 << 20;

struct TentativeBlock {
    shards: Vec<ShardId>,
    block: FeedBlock,
    byte_count: usize,
}

/// In ascending height order.
#[derive(Default)]
pub struct TentativeBlocks(VecDeque<TentativeBlock>);

impl TentativeBlocks {
    /// Stores the verified entries of `shards` in `block`, which replaces those of its height and
    /// above. Returns `None` if too many blocks wait.
    pub fn insert_block(&mut self, shards: Vec<ShardId>, block: FeedBlock) -> Option<&FeedBlock> {
        while self.0.pop_back_if(|last| last.block.height() >= block.height()).is_some() {}
        if self.0.iter().map(|stored| stored.byte_count).sum::<usize>() >= MAX_BYTES {
            return None;
        }
        self.0.push_back(TentativeBlock { shards, byte_count: block.estimate_size(), block });
        self.0.back().map(|stored| &stored.block)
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
        while self.0.pop_front_if(|first| first.block.height() <= last_height).is_some() {}
    }

    /// Returns whether `certified` now has every entry of `shards`.
    fn complete_block(&mut self, certified: &mut FeedBlock, shards: &[ShardId]) -> bool {
        while let Some(stored) =
            self.0.pop_front_if(|first| first.block.height() <= certified.height())
        {
            if stored.block.header == certified.header && stored.shards == shards {
                *certified = stored.block;
                return true;
            }
        }
        !certified.header.has_entries_of(shards)
    }
}
