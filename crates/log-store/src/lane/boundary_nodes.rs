//! A copy, in the data directory, of the Merkle nodes of a segment that other segments' blocks need.
//!
//! Without it, the loss of one segment would leave up to half of the lane without proofs.

use std::ops::RangeInclusive;

use veract_protocol::{Hash, Height, LaneId};

use super::LaneLog;
use super::manifest::get_lane_path;
use super::tree::{NodePosition, count_nodes, list_peak_positions, locate_node};
use crate::error::Result;
use crate::files::Format;

const BOUNDARY_NODES_FORMAT: Format = Format { magic: *b"VRCT-BND", version: 1 };

/// The root at the segment's last block, and the nodes.
type BoundaryNodes = (Hash, Vec<(NodePosition, Hash)>);

pub(super) fn get_boundary_name(lane: LaneId, segment_number: u32) -> String {
    get_lane_path(lane, &format!("boundaries/{segment_number:010}.nodes"))
}

/// Returns the nodes that the blocks at `heights` complete, and whose sibling has another block.
pub(super) fn list_boundary_positions(
    heights: RangeInclusive<Height>,
) -> impl Iterator<Item = NodePosition> {
    // The right siblings of the peaks before the first block, and of those peaks' ancestors.
    let earlier_count = heights.start() - 1;
    let levels = (0..u64::BITS - 1).filter(move |_| earlier_count > 0);
    let right_siblings = levels.flat_map(move |level| {
        [earlier_count - 1, earlier_count].map(|leaf| (level, (leaf >> level) | 1))
    });
    let last_height = *heights.end();
    (right_siblings.chain(list_peak_positions(last_height)))
        .filter(move |(level, index)| *index < last_height >> level)
        .filter(move |(level, index)| heights.contains(&locate_node(*level, *index).0))
}

impl LaneLog {
    /// `nodes` are all those that the blocks at `heights` complete.
    pub(super) fn write_boundary_nodes(
        &self,
        segment_number: u32,
        heights: RangeInclusive<Height>,
        nodes: &[Hash],
        root: Hash,
    ) -> Result<()> {
        let first_number = count_nodes(heights.start() - 1);
        let get_node = |(level, index)| {
            ((level, index), nodes[(locate_node(level, index).1 - first_number) as usize])
        };
        let mut nodes = Vec::from_iter(list_boundary_positions(heights).map(get_node));
        nodes.dedup();
        let (name, body): (_, BoundaryNodes) =
            (get_boundary_name(self.0.id, segment_number), (root, nodes));
        self.0.shared.files.write_value(&name, BOUNDARY_NODES_FORMAT, body)
    }

    /// Returns the node at `position` from the copy of its segment, whose loss need not be accepted.
    pub(super) fn find_boundary_node(
        &self,
        position: NodePosition,
    ) -> Option<(NodePosition, Hash)> {
        let manifest = self.get_manifest();
        let number = manifest.find_segment(locate_node(position.0, position.1).0);
        let nodes =
            (number < manifest.get_segment_count()).then(|| self.read_boundary_nodes(number));
        nodes?.ok()?.into_iter().find(|node| node.0 == position)
    }

    /// Returns none if the file is damaged, or an earlier release has sealed the segment.
    pub(super) fn read_boundary_nodes(
        &self,
        segment_number: u32,
    ) -> Result<Vec<(NodePosition, Hash)>> {
        let name = get_boundary_name(self.0.id, segment_number);
        let stored: Option<BoundaryNodes> =
            self.0.shared.files.read_value(&name, BOUNDARY_NODES_FORMAT)?;
        let root = self.get_manifest().segments[segment_number as usize].root;
        Ok(stored.filter(|stored| stored.0 == root).map(|stored| stored.1).unwrap_or_default())
    }
}
