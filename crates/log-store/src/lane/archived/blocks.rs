//! Reads blocks and Merkle nodes from the archive.

use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use veract_protocol::{Hash, HashedBlock, Height};

use super::prefix::UpperNodes;
use crate::error::{Result, StoreError, create_damage_error};
use crate::lane::LaneLog;
use crate::lane::tree::{count_nodes, list_spanning_positions, locate_node};
use crate::segment::IndexedBlock;

/// A read of many blocks requests this much at a time.
const MAX_RUN_BYTES: usize = 8 << 20;
/// Those of an index rebuild and of a new version of a file.
const MAX_PARTIAL_READ_COUNT: usize = 2;

impl LaneLog {
    /// Like [`Self::read_block_run`], within one file of the archive. Blocking.
    pub(in crate::lane) fn read_archived_blocks(
        &self,
        heights: RangeInclusive<Height>,
        max_bytes: usize,
    ) -> Result<Vec<Bytes>> {
        let first_height = *heights.start();
        self.read_archive_file(first_height, |file| {
            let (segment, max_height) =
                (&file.segment, file.bytes.file().last_height.min(*heights.end()));
            let get_length = |height| segment.locate_blocks(first_height..=height).len();
            let last_height = (first_height..max_height)
                .find(|height| get_length(*height) >= max_bytes.min(MAX_RUN_BYTES))
                .unwrap_or(max_height.max(first_height));
            // Only a read of the first absent chunk tells a running fetch from one that has failed.
            if !file.request_stream(segment.locate_blocks(first_height..=last_height)) {
                // Their proof would otherwise take further round trips.
                let first_node = count_nodes(file.bytes.file().first_height - 1);
                for height in [first_height, last_height] {
                    let node_index = count_nodes(height - 1) - first_node;
                    file.request_stream(segment.locate_nearby_nodes(node_index));
                }
            }
            let mut cursor = segment.create_cursor();
            (first_height..=last_height).map(|height| cursor.read_block(height)).collect()
        })
    }

    /// Returns a node that a deleted segment has completed, if this lane has kept a copy. Blocking.
    pub(super) fn find_cached_node(&self, level: u32, index: u64) -> Option<Hash> {
        if let Some(node) = self.get_archived_prefix().get_node(level, index) {
            return Some(node);
        }
        let ((height, node_number), manifest) = (locate_node(level, index), self.get_manifest());
        let number = manifest.find_segment(height);
        let heights = manifest.get_heights(number);
        (level >= UpperNodes::get_min_level(heights.end() - heights.start() + 1)).then_some(())?;
        let page = UpperNodes::read(&self.0.shared.files, self.0.id, number).ok()?;
        page.segments.get(&manifest.get_source_id(number))?.get(&node_number).copied()
    }

    /// Returns a node that a block of the archive has completed. Blocking.
    pub(in crate::lane) fn read_archived_node(&self, level: u32, index: u64) -> Result<Hash> {
        if let Some(node) = self.find_cached_node(level, index) {
            return Ok(node);
        }
        let (height, node_number) = locate_node(level, index);
        self.read_archive_file(height, |file| {
            let first_node = count_nodes(file.bytes.file().first_height - 1);
            // A proof needs the node's neighbours next.
            file.request_stream(file.segment.locate_nearby_nodes(node_number - first_node));
            file.segment.create_cursor().read_node(node_number - first_node)
        })
    }

    /// Returns the committed blocks at `heights`. After [`StoreError::Fetching`], a call with the same
    /// first height continues where this one has stopped. Blocking.
    pub(in crate::lane) fn read_indexed_blocks(
        &self,
        heights: RangeInclusive<Height>,
    ) -> Result<Vec<Arc<IndexedBlock>>> {
        let (first_height, last_height) = heights.into_inner();
        let mut blocks =
            self.0.archived.partial_reads.lock().remove(&first_height).unwrap_or_default();
        blocks.retain(|block| block.height <= last_height);
        while let height = first_height + blocks.len() as Height
            && height <= last_height
        {
            let run = self.read_block_run(height..=last_height, usize::MAX);
            if run == Err(StoreError::Fetching) {
                let mut partial_reads = self.0.archived.partial_reads.lock();
                if partial_reads.len() >= MAX_PARTIAL_READ_COUNT {
                    partial_reads.pop_first();
                }
                partial_reads.insert(first_height, std::mem::take(&mut blocks));
            }
            for bytes in run? {
                blocks.push(Arc::new(IndexedBlock::new(
                    &HashedBlock::decode(bytes).map_err(create_damage_error)?,
                )));
            }
        }
        Ok(blocks)
    }

    /// Replaces some of the first damaged blocks from `min_height` on by those of the archive, if it has them. Blocking.
    pub fn repair_from_archive(&self, min_height: Height) -> Result<()> {
        let mut ranges = self.get_damaged_ranges().into_iter();
        let Some(heights) = ranges.find(|heights| *heights.end() >= min_height) else {
            return Ok(());
        };
        let first_height = min_height.max(*heights.start());
        let blocks = self.read_archived_blocks(first_height..=*heights.end(), usize::MAX)?;
        if !self.list_lost_ranges().is_empty() {
            // Beside an accepted loss these nodes cannot be computed.
            let heights = first_height..=first_height + blocks.len() as Height - 1;
            let read_node =
                |(level, index)| Ok(((level, index), self.read_archived_node(level, index)?));
            let nodes = list_spanning_positions(heights).map(read_node);
            self.add_peer_nodes(nodes.collect::<Result<Vec<_>>>()?.into_iter());
        }
        let blocks = HashedBlock::decode_all(blocks).map_err(create_damage_error)?;
        self.repair(Vec::from_iter(blocks.into_iter().map(Arc::new)))
    }
}
