//! Roots and proofs of the lane's Merkle tree, whose leaves are the block hashes.

use std::ops::RangeInclusive;

use veract_protocol::merkle::NodeSource;
use veract_protocol::{Hash, Height};

use super::LaneLog;
use super::tree::{count_nodes, locate_node};
use crate::error::{Result, StoreError};

/// The whole tree: resident nodes, and older ones from segments.
pub(super) struct StoredTree<'a>(pub &'a LaneLog);

impl NodeSource for StoredTree<'_> {
    type Error = StoreError;

    fn get_node(&self, level: u32, index: u64) -> Result<Hash> {
        let Self(log) = self;
        let state = log.0.state.read();
        if let Ok(node) = state.tree.get_node(level, index) {
            return Ok(node);
        }
        let (height, node_number) = locate_node(level, index);
        state.check_height(height)?;
        let segment_number = state.manifest.find_segment(height);
        let first_height = *state.manifest.get_heights(segment_number).start();
        drop(state);
        if let Some(node) = log.0.retained_nodes.lock().get(&(level, index)) {
            return Ok(*node);
        }
        if log.is_segment_deleted(segment_number) {
            return log.read_archived_node(level, index);
        }
        if let Some(node) = log.find_salvaged_node(segment_number, (level, index)) {
            return Ok(node);
        }
        let node_index = node_number - count_nodes(first_height - 1);
        log.read_segment(segment_number, |segment| segment.create_cursor().read_node(node_index))
    }
}

impl LaneLog {
    /// Returns the hash of the block at `height`; `None` if there is none or that would need I/O.
    pub fn get_resident_block_hash(&self, height: Height) -> Option<Hash> {
        let state = self.0.state.read();
        state.check_height(height).ok()?;
        state.tree.get_node(0, height - 1).ok()
    }

    /// Returns the hash of the block at `height`. Does no I/O for a recent block.
    pub fn read_block_hash(&self, height: Height) -> Result<Hash> {
        self.0.state.read().check_height(height)?;
        StoredTree(self).get_node(0, height - 1)
    }

    /// Returns the root over blocks `1..=height`. Does no I/O from the last sealed block on.
    pub fn get_root(&self, height: Height) -> Result<Hash> {
        let state = self.0.state.read();
        if height > 0 {
            state.check_height(height)?;
        }
        let resident_root = state.tree.get_range_root(0..height);
        drop(state);
        resident_root.or_else(|_| StoredTree(self).get_range_root(0..height))
    }

    /// Proves the blocks at `heights` under the root at `tree_height`. Does no I/O for unsealed
    /// blocks, nor for the last `resident_tree_blocks` that were sealed since the store opened.
    pub fn prove_blocks(
        &self,
        heights: RangeInclusive<Height>,
        tree_height: Height,
    ) -> Result<Vec<Hash>> {
        let state = self.0.state.read();
        state.check_height(tree_height)?;
        let bounds = [*heights.start(), *heights.end()];
        if let Some(height) = bounds.into_iter().find(|bound| !(1..=tree_height).contains(bound)) {
            let (lane, last_height) = (self.0.id, tree_height);
            return Err(StoreError::HeightOutOfRange { lane, height, last_height });
        }
        let indexes: Vec<u64> = heights.map(|height| height - 1).collect();
        let resident_proof = state.tree.prove_leaves(tree_height, &indexes);
        drop(state);
        resident_proof.or_else(|_| StoredTree(self).prove_leaves(tree_height, &indexes))
    }
}
