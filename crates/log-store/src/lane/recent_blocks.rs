//! A suffix of a lane's log, decoded.
//!
//! Only a leader reads committed blocks again at once. A follower frees them while they are in the
//! CPU cache, so that its next blocks reuse that memory (journal/decisions/compact-blocks.md).

use std::collections::VecDeque;
use std::sync::Arc;

use veract_protocol::{HashedBlock, Height};

#[derive(Default)]
pub(super) struct RecentBlocks {
    blocks: VecDeque<Arc<HashedBlock>>,
    total_weight: usize,
    /// Whether the last block was appended as a follower.
    pub is_following: bool,
}

impl RecentBlocks {
    pub fn get_block(&self, height: Height) -> Option<Arc<HashedBlock>> {
        let index = height.checked_sub(self.blocks.front()?.height())?;
        self.blocks.get(usize::try_from(index).ok()?).cloned()
    }

    pub fn push_block(&mut self, block: Arc<HashedBlock>) {
        self.total_weight += get_cache_weight(&block);
        self.blocks.push_back(block);
    }

    pub fn truncate_after(&mut self, height: Height) {
        while let Some(block) = self.blocks.pop_back_if(|block| block.height() > height) {
            self.total_weight -= get_cache_weight(&block);
        }
    }

    /// Shrinks to `max_weight`, and a follower also drops the blocks up to `committed_height`. Keeps
    /// the last block. Returns the others, for the caller to free after it has released its lock.
    pub fn evict_blocks(
        &mut self,
        max_weight: usize,
        committed_height: Height,
    ) -> Vec<Arc<HashedBlock>> {
        let mut count = 0;
        while count + 1 < self.blocks.len()
            && (self.total_weight > max_weight
                || (self.is_following && self.blocks[count].height() <= committed_height))
        {
            self.total_weight -= get_cache_weight(&self.blocks[count]);
            count += 1;
        }
        self.blocks.drain(..count).collect()
    }
}

/// Returns a decoded block's size for cache budgets: its canonical encoding plus its fixed allocations.
pub(super) fn get_cache_weight(block: &HashedBlock) -> usize {
    block.canonical_size() + size_of::<HashedBlock>()
}
