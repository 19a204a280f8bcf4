//! Blocks that this node stores without decoding them, and their indexing once it validates the lane.

use std::sync::atomic::Ordering;

use bytes::Bytes;
use veract_protocol::BlockSummary;

use super::LaneLog;
use crate::error::Result;
use crate::segment::{IndexedBlock, SegmentBuilder};

impl LaneLog {
    /// Appends the encoded block `bytes`, whose `summary` the caller trusts. Reads by height return
    /// it. Every lookup fails with `IndexRebuilding` until maintenance has indexed it.
    ///
    /// # Panics
    /// If its height is not `get_last_height() + 1`.
    pub fn append_opaque(&self, summary: &BlockSummary, bytes: Bytes) {
        let block = IndexedBlock::new_opaque(summary, bytes);
        self.0.state.write().append(&self.0.shared.wal, block, None);
    }

    /// Sets whether maintenance indexes opaque blocks, as it does in a newly opened store.
    pub fn set_indexed(&self, is_indexed: bool) {
        self.0.is_indexed.store(is_indexed, Ordering::Relaxed);
    }

    /// Sets whether maintenance indexes the sealed blocks of a lane that is not indexed otherwise.
    pub fn set_standby(&self, is_standby: bool) {
        self.0.is_standby.store(is_standby, Ordering::Relaxed);
    }

    pub(super) fn indexes_segments(&self) -> bool {
        self.is_indexed() || self.0.is_standby.load(Ordering::Relaxed)
    }

    pub(super) fn is_indexed(&self) -> bool {
        self.0.is_indexed.load(Ordering::Relaxed)
    }

    /// Whether lookups can answer. Does no I/O.
    pub fn is_index_complete(&self) -> bool {
        let has_indexed_tail = self.0.state.read().get_indexed_tail().is_ok();
        has_indexed_tail && self.get_index_view(self.get_manifest().get_segment_count()).is_ok()
    }

    /// Whether an indexed lane has committed opaque blocks in its tail. Sealing decodes them.
    pub(super) fn has_blocks_to_decode(&self) -> bool {
        let state = self.0.state.read();
        self.is_indexed() && state.tail.has_opaque_blocks(state.count_sealable_blocks())
    }

    /// Rewrites a segment from `builder`, which has its decoded blocks, if it lacks postings.
    pub(super) fn add_postings(&self, number: u32, builder: &SegmentBuilder) -> Result<()> {
        if self.is_segment_deleted(number) {
            return Ok(());
        }
        let manifest = self.get_manifest();
        let (first_height, last_height) = manifest.get_heights(number).into_inner();
        let node_count = super::count_nodes(last_height) - super::count_nodes(first_height - 1);
        let nodes = self.read_segment(number, |segment| {
            let mut cursor = segment.create_cursor();
            let nodes = (0..node_count).map(|index| cursor.read_node(index));
            segment.is_opaque.then(|| nodes.collect::<std::io::Result<Vec<_>>>()).transpose()
        })?;
        if let Some(nodes) = nodes {
            self.write_segment(number, builder, &nodes, manifest.segments[number as usize].root)?;
            self.0.segment_generation.fetch_add(1, Ordering::Release);
        }
        Ok(())
    }
}
