//! Repairs a segment whose Merkle nodes cannot be computed, because they cover an accepted loss.
//!
//! Peers supply those nodes with the blocks. If the segment's root needs a lost node too, only the
//! blocks' heights and terms identify them. Readers still verify every proof.

use std::ops::RangeInclusive;
use std::sync::Arc;

use veract_protocol::merkle::NodeSource;
use veract_protocol::{Hash, Height};

use super::LaneLog;
use super::proofs::StoredTree;
use super::sealing::compute_nodes;
use super::tree::{
    NodePosition, count_nodes, list_peak_positions, list_spanning_positions, locate_node,
};
use crate::error::{Result, StoreError};
use crate::segment::IndexedBlock;

/// The stored tree, with `nodes` in place of those from `first_height` on.
struct RepairedTree<'a> {
    stored: StoredTree<'a>,
    first_height: Height,
    nodes: Vec<Hash>,
}

impl RepairedTree<'_> {
    fn find_index(&self, (level, index): NodePosition) -> Option<usize> {
        let number = locate_node(level, index).1;
        Some(number.checked_sub(count_nodes(self.first_height - 1))? as usize)
    }
}

impl NodeSource for RepairedTree<'_> {
    type Error = StoreError;

    fn get_node(&self, level: u32, index: u64) -> Result<Hash> {
        match self.find_index((level, index)) {
            Some(index) => Ok(self.nodes[index]),
            None => self.stored.get_node(level, index),
        }
    }
}

impl LaneLog {
    /// Returns the readable Merkle nodes that the blocks at `heights` complete, and that also cover
    /// earlier blocks. With a lost segment, it adds those that the proofs of these blocks need. Blocking.
    pub fn read_spanning_nodes(
        &self,
        heights: RangeInclusive<Height>,
    ) -> Vec<(NodePosition, Hash)> {
        let read_node = |position @ (level, index): NodePosition| {
            let node = StoredTree(self).get_node(level, index).ok();
            node.map(|node| (position, node)).or_else(|| self.find_boundary_node(position))
        };
        let has_loss = self.0.damaged_segments.lock().values().any(|damage| damage.is_file_lost);
        let edges = self.list_edge_positions(heights.clone()).filter(|_| has_loss);
        list_spanning_positions(heights).chain(edges).filter_map(read_node).collect()
    }

    /// Takes a peer's result of [`Self::read_spanning_nodes`] for blocks at `heights` that are passed
    /// to [`Self::repair`] next.
    pub fn add_spanning_nodes(
        &self,
        heights: RangeInclusive<Height>,
        nodes: &[(NodePosition, Hash)],
    ) {
        let positions =
            list_spanning_positions(heights.clone()).chain(self.list_edge_positions(heights));
        let find_node = |position| nodes.iter().copied().find(|node| node.0 == position);
        self.add_peer_nodes(positions.filter_map(find_node));
    }

    /// Keeps those of `nodes` that belong to damaged segments.
    pub(super) fn add_peer_nodes(&self, nodes: impl Iterator<Item = (NodePosition, Hash)>) {
        let manifest = self.get_manifest();
        for (position @ (level, index), node) in nodes {
            let number = manifest.find_segment(locate_node(level, index).0);
            if let Some(damage) = self.0.damaged_segments.lock().get_mut(&number) {
                damage.spanning_nodes.insert(position, node);
            }
        }
    }

    /// Returns the peaks before the blocks at `heights`, and the committed right siblings above the last one.
    pub(super) fn list_edge_positions(
        &self,
        heights: RangeInclusive<Height>,
    ) -> impl Iterator<Item = NodePosition> + use<> {
        let (last_height, last_index) =
            (self.get_committed_height(), heights.end().saturating_sub(1));
        let siblings = (0..u64::BITS).map(move |level| (level, (last_index >> level) | 1));
        (list_peak_positions(heights.start().saturating_sub(1)).chain(siblings))
            .filter(move |(level, index)| *index < last_height >> level)
    }

    /// Returns the nodes that `blocks` complete, and their root unless that needs an accepted loss. A
    /// block whose spanning node no peer has supplied counts as damaged again.
    pub(super) fn compute_nodes_after_loss(
        &self,
        segment_number: u32,
        blocks: &[Arc<IndexedBlock>],
    ) -> Result<(Option<Hash>, Vec<Hash>)> {
        let heights = self.get_manifest().get_heights(segment_number);
        let first_height = *heights.start();
        // The peaks affect only the spanning nodes.
        let peaks = vec![Hash::ZERO; (first_height - 1).count_ones() as usize];
        let nodes = compute_nodes(peaks, blocks).1;
        let mut tree = RepairedTree { stored: StoredTree(self), first_height, nodes };
        let mut segments = self.0.damaged_segments.lock();
        let (damage, mut is_complete) = (segments.entry(segment_number).or_default(), true);
        for position @ (level, index) in list_spanning_positions(heights.clone()) {
            match damage.spanning_nodes.get(&position).zip(tree.find_index(position)) {
                Some((node, node_index)) => tree.nodes[node_index] = *node,
                None => {
                    damage.discard_block(locate_node(level, index).0);
                    is_complete = false;
                }
            }
        }
        drop(segments);
        if !is_complete {
            return Err(StoreError::Corrupt { lane: self.0.id, heights });
        }
        match tree.get_range_root(0..*heights.end()) {
            Err(error) if self.is_accepted_loss(&error) => Ok((None, tree.nodes)),
            root => Ok((Some(root?), tree.nodes)),
        }
    }
}
