//! Writes the segments that a node has deleted into its backup, from blocks that the network supplies.

use std::ops::RangeInclusive;
use std::sync::Arc;

use veract_protocol::merkle::NodeSource;
use veract_protocol::{Hash, HashedBlock, Height, LaneId};

use crate::StoreOptions;
use crate::disk::Placement;
use crate::error::{Result, StoreError};
use crate::files::Files;
use crate::lane::{
    Manifest, compute_nodes, count_nodes, get_peaks, get_segment_name, locate_node,
    read_retained_node,
};
use crate::segment::{IndexedBlock, SegmentBuilder};

/// Returns some of the first blocks of a lane at the given heights, or why there are none.
pub type FetchBlocks<'a> =
    dyn FnMut(LaneId, RangeInclusive<Height>) -> Result<Vec<HashedBlock>, String> + 'a;

/// The tree of the segments that a backup has so far.
struct CopiedTree<'a> {
    files: &'a Files,
    manifest: &'a Manifest,
    lane: LaneId,
}

impl NodeSource for CopiedTree<'_> {
    type Error = StoreError;

    fn get_node(&self, level: u32, index: u64) -> Result<Hash> {
        let (height, node_number) = locate_node(level, index);
        let number = self.manifest.find_segment(height);
        let first_node = count_nodes(self.manifest.get_heights(number).start() - 1);
        match self.manifest.open_segment(self.files, self.lane, number) {
            Ok(segment) => Ok(segment.create_cursor().read_node(node_number - first_node)?),
            Err(error) => {
                read_retained_node(self.files, self.lane, (level, index))?.ok_or(error.into())
            }
        }
    }
}

/// Writes the segment `number` to `files`, which has all earlier ones or their accepted losses, and returns its length.
pub(crate) fn write_fetched_segment(
    files: &Files,
    (lane, manifest): (LaneId, &Manifest),
    number: u32,
    fetch_blocks: &mut FetchBlocks,
) -> Result<u64> {
    let (heights, mut blocks) = (manifest.get_heights(number), Vec::new());
    let describe_failure =
        |cause| StoreError::UnfetchedSegment { lane, heights: heights.clone(), cause };
    while let height = heights.start() + blocks.len() as Height
        && heights.contains(&height)
    {
        let fetched = fetch_blocks(lane, height..=*heights.end()).map_err(describe_failure)?;
        if fetched.first().is_none_or(|first| first.height() != height) {
            return Err(describe_failure(format!("the network has no block {height}")));
        }
        blocks.extend(fetched.iter().map(|block| Arc::new(IndexedBlock::new(block))));
    }
    let peaks = get_peaks(&CopiedTree { files, manifest, lane }, heights.start() - 1)?;
    let (root, nodes) = compute_nodes(peaks, &blocks);
    if root != manifest.segments[number as usize].root {
        return Err(describe_failure("the network has other blocks than the node had".to_owned()));
    }
    let file = files.create_writer(&get_segment_name(lane, number), Placement::AnyVolume)?;
    Ok(SegmentBuilder::new(number, &blocks).write_segment(
        file,
        &StoreOptions::default(),
        &nodes,
        root,
    )?)
}
