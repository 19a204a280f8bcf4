//! The recent part of a lane's Merkle tree.
//!
//! Nodes are numbered in the order in which appends complete them, so every node belongs to one
//! block and is stored in that block's segment.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use veract_protocol::merkle::{NodeSource, hash_node};
use veract_protocol::{Hash, Height};

/// The level of a complete subtree, and its index in that level.
pub type NodePosition = (u32, u64);

/// Returns the number of complete subtrees over the first `height` blocks.
pub(crate) fn count_nodes(height: Height) -> u64 {
    2 * height - u64::from(height.count_ones())
}

/// Returns the height of the block that completes a node, and the node's number.
pub(crate) fn locate_node(level: u32, index: u64) -> (Height, u64) {
    let height = (index + 1) << level;
    (height, count_nodes(height - 1) + u64::from(level))
}

/// Returns the largest complete subtrees over the first `height` blocks, left first.
pub(super) fn list_peak_positions(height: Height) -> impl Iterator<Item = NodePosition> {
    let levels = (0..u64::BITS).rev().filter(move |level| height >> level & 1 == 1);
    levels.map(move |level| (level, (height >> level) - 1))
}

/// Returns the roots of the subtrees of [`list_peak_positions`].
pub(crate) fn get_peaks<T: NodeSource>(tree: &T, height: Height) -> Result<Vec<Hash>, T::Error> {
    list_peak_positions(height).map(|(level, index)| tree.get_node(level, index)).collect()
}

/// Returns the nodes that the blocks at `heights` complete, and that also cover earlier blocks.
pub(super) fn list_spanning_positions(
    heights: RangeInclusive<Height>,
) -> impl Iterator<Item = NodePosition> {
    let (first_index, last_height) = (heights.start().saturating_sub(1), *heights.end());
    let levels = (1..u64::BITS).filter(move |level| first_index % (1 << level) != 0);
    (levels.map(move |level| (level, first_index >> level)))
        .take_while(move |(level, index)| *index < last_height >> level)
}

/// The peaks at `base_height` and all later nodes: enough for the root at any height from
/// `base_height` on, and for the proof of any later block.
pub(super) struct ResidentTree {
    base_height: Height,
    base_peaks: Vec<Hash>,
    nodes: VecDeque<Hash>,
    last_height: Height,
}

/// The node has to be read from a segment.
#[derive(Debug)]
pub(super) struct NotResident;

impl ResidentTree {
    pub fn new(base_height: Height, base_peaks: Vec<Hash>) -> Self {
        Self { base_height, base_peaks, nodes: VecDeque::new(), last_height: base_height }
    }

    pub fn append(&mut self, block_hash: Hash) {
        self.last_height += 1;
        self.nodes.push_back(block_hash);
        for level in 0..self.last_height.trailing_zeros() {
            let left = self.get_node(level, (self.last_height >> level) - 2);
            let right = &self.nodes[self.nodes.len() - 1];
            self.nodes.push_back(hash_node(&left.expect("peaks are resident"), right));
        }
    }

    /// `height` is in `base_height..=last_height`.
    pub fn truncate_after(&mut self, height: Height) {
        self.nodes.truncate(self.count_resident_nodes(height));
        self.last_height = height;
    }

    /// Drops the nodes up to `height`, which must be sealed.
    pub fn advance_base(&mut self, height: Height) {
        if height > self.base_height {
            self.base_peaks = get_peaks(self, height).expect("later peaks are resident");
            self.nodes.drain(..self.count_resident_nodes(height));
            self.base_height = height;
        }
    }

    /// Returns the root at the last height, and the nodes after the base.
    pub fn into_root_and_nodes(self) -> (Hash, Vec<Hash>) {
        (self.get_range_root(0..self.last_height).expect("peaks are resident"), self.nodes.into())
    }

    fn count_resident_nodes(&self, height: Height) -> usize {
        (count_nodes(height) - count_nodes(self.base_height)) as usize
    }
}

impl NodeSource for ResidentTree {
    type Error = NotResident;

    fn get_node(&self, level: u32, index: u64) -> Result<Hash, NotResident> {
        let (height, number) = locate_node(level, index);
        let node = if height > self.base_height {
            self.nodes.get((number - count_nodes(self.base_height)) as usize)
        } else if index.is_multiple_of(2) && index + 1 == self.base_height >> level {
            self.base_peaks.get(index.count_ones() as usize)
        } else {
            None
        };
        node.copied().ok_or(NotResident)
    }
}
