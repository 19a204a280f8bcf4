//! The blocks of an accepted loss that peers still have.
//!
//! Replicas seal at different heights, so the edges of one's lost segment are in intact segments of
//! others. Those blocks complete no repair. They stay in memory and in one file, and are served from there.
//! Only their heights and terms identify them, and readers verify every proof.

use std::collections::BTreeSet;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use veract_protocol::merkle::{NodeSource, hash_node};
use veract_protocol::{Hash, HashedBlock, Height, LaneId, MessageId, ProcessId, Slot};

use super::LaneLog;
use super::lookup::RecordRow;
use super::manifest::get_lane_path;
use super::proofs::StoredTree;
use super::tree::{NodePosition, locate_node};
use crate::error::{Result, create_damage_error};
use crate::files::Format;
use crate::segment::{IndexedBlock, get_message_prefix};

const SALVAGE_FORMAT: Format = Format { magic: *b"VRCT-SLV", version: 1 };

/// The encoded blocks, and the Merkle nodes that peers have supplied with them.
type SavedSalvage = (Vec<Bytes>, Vec<(NodePosition, Hash)>);

pub(super) fn get_salvage_name(lane: LaneId) -> String {
    get_lane_path(lane, "salvaged-blocks")
}

impl LaneLog {
    /// Returns `heights` without its first blocks that are lost and not salvaged.
    pub fn skip_lost_heights(&self, heights: RangeInclusive<Height>) -> RangeInclusive<Height> {
        let (mut first_height, last_height) = heights.into_inner();
        let (manifest, segments) = (self.get_manifest(), self.0.damaged_segments.lock());
        while let Some((&number, damage)) =
            segments.get_key_value(&manifest.find_segment(first_height))
            && damage.is_loss_accepted
        {
            match damage.replacements.range(first_height..).next() {
                Some((&height, _)) => return height..=last_height,
                None => first_height = manifest.get_heights(number).end() + 1,
            }
        }
        first_height..=last_height
    }

    /// Returns the first height up to `last_height` whose block is in an accepted loss of this log,
    /// and readable in `other`.
    pub fn find_recoverable_height(&self, other: &Self, last_height: Height) -> Option<Height> {
        let last_height = last_height.min(other.get_last_height());
        let is_readable = |log: &Self, height| !log.skip_lost_heights(height..=height).is_empty();
        self.list_lost_ranges().into_iter().flatten().find(|&height| {
            height <= last_height
                && !is_readable(self, height)
                && is_readable(other, height)
                && self.get_term(height) == other.get_term(height)
        })
    }

    pub(super) fn find_salvaged_block(&self, height: Height) -> Option<Arc<IndexedBlock>> {
        let number = self.get_manifest().find_segment(height);
        let segments = self.0.damaged_segments.lock();
        let damage = segments.get(&number).filter(|damage| damage.is_loss_accepted)?;
        damage.replacements.get(&height).cloned()
    }

    /// Returns a Merkle node of the lost segment `number`, if peers have supplied it or its blocks.
    pub(super) fn find_salvaged_node(
        &self,
        number: u32,
        position @ (level, index): NodePosition,
    ) -> Option<Hash> {
        let segments = self.0.damaged_segments.lock();
        let damage = segments.get(&number).filter(|damage| damage.is_loss_accepted)?;
        if let Some(node) = damage.spanning_nodes.get(&position) {
            return Some(*node);
        }
        let block_hash = damage.replacements.get(&locate_node(level, index).0)?.hash;
        drop(segments);
        let Some(level) = level.checked_sub(1) else { return Some(block_hash) };
        let get_child = |index| StoredTree(self).get_node(level, index).ok();
        Some(hash_node(&get_child(2 * index)?, &get_child(2 * index + 1)?))
    }

    /// Returns the salvaged blocks from the one with `slot` of `process` on; none if no block has it.
    pub(super) fn find_salvaged_slot(
        &self,
        process: ProcessId,
        slot: Slot,
    ) -> Vec<Arc<IndexedBlock>> {
        let lacks_slot = |block: &Arc<IndexedBlock>| {
            !block.entries.iter().any(|entry| entry.slot == slot && entry.process == process)
        };
        self.list_salvaged_blocks().into_iter().skip_while(lacks_slot).collect()
    }

    /// Returns the block and index of each salvaged entry whose id starts like one of `message_ids`.
    pub(super) fn find_salvaged_messages(
        &self,
        message_ids: impl Iterator<Item = MessageId>,
    ) -> Vec<(Arc<IndexedBlock>, usize)> {
        let (blocks, mut candidates) = (self.list_salvaged_blocks(), Vec::new());
        if !blocks.is_empty() {
            let prefixes = BTreeSet::from_iter(message_ids.map(get_message_prefix));
            for block in blocks {
                let entries = block.entries.iter().enumerate();
                let matches = entries.filter(|(_, entry)| prefixes.contains(&entry.message_prefix));
                candidates.extend(matches.map(|(index, _)| (block.clone(), index)));
            }
        }
        candidates
    }

    pub(super) fn find_salvaged_records(&self, range: Range<RecordRow>) -> Vec<RecordRow> {
        let blocks = self.list_salvaged_blocks();
        let rows = blocks
            .iter()
            .flat_map(|block| block.record_keys.iter().map(|key| (*key, block.height)));
        rows.filter(|row| range.contains(row)).collect()
    }

    /// While a loss is not accepted, the file may have the only copy of that segment's blocks.
    pub(super) fn has_unsaved_salvage(&self) -> bool {
        self.count_lost_segments() == 0
            && self.list_salvaged_blocks().len()
                != self.0.saved_salvage_count.load(Ordering::Relaxed)
    }

    pub(super) fn save_salvage(&self) -> Result<()> {
        let blocks =
            Vec::from_iter(self.list_salvaged_blocks().iter().map(|block| block.bytes.clone()));
        self.write_salvage((blocks, self.list_salvaged_nodes()))
    }

    fn write_salvage(&self, saved: SavedSalvage) -> Result<()> {
        let block_count = saved.0.len();
        self.0.shared.files.write_value(&get_salvage_name(self.0.id), SALVAGE_FORMAT, saved)?;
        self.0.saved_salvage_count.store(block_count, Ordering::Relaxed);
        Ok(())
    }

    /// Saves `new_blocks` before the commit of the loss that they belong to.
    pub(super) fn extend_saved_salvage(
        &self,
        new_blocks: impl Iterator<Item = Bytes>,
    ) -> Result<()> {
        let (mut blocks, nodes) = self.read_saved_salvage()?;
        blocks.extend(new_blocks);
        self.write_salvage((blocks, nodes))
    }

    pub(super) fn load_salvage(&self) -> Result<()> {
        let (blocks, nodes) = self.read_saved_salvage()?;
        self.0.saved_salvage_count.store(blocks.len(), Ordering::Relaxed);
        self.add_salvaged_blocks(blocks)?;
        self.add_peer_nodes(nodes.into_iter());
        Ok(())
    }

    /// Takes those of the encoded `blocks` that this log lacks.
    pub(super) fn add_salvaged_blocks(&self, blocks: Vec<Bytes>) -> Result<()> {
        for bytes in blocks {
            let block = HashedBlock::decode(bytes).map_err(create_damage_error)?;
            if self.get_term(block.height()) == Some(block.metadata.term) {
                self.add_replacement(&block)?;
            }
        }
        Ok(())
    }

    /// Peers supply the blocks of a damaged file again.
    fn read_saved_salvage(&self) -> Result<SavedSalvage> {
        let saved = self.0.shared.files.read_value(&get_salvage_name(self.0.id), SALVAGE_FORMAT)?;
        Ok(saved.unwrap_or_default())
    }

    /// Returns the Merkle nodes of lost segments that peers have supplied.
    pub(super) fn list_salvaged_nodes(&self) -> Vec<(NodePosition, Hash)> {
        let segments = self.0.damaged_segments.lock();
        let losses = segments.values().filter(|damage| damage.is_loss_accepted);
        losses.flat_map(|damage| damage.spanning_nodes.clone()).collect()
    }

    /// Returns them in height order.
    pub(super) fn list_salvaged_blocks(&self) -> Vec<Arc<IndexedBlock>> {
        let segments = self.0.damaged_segments.lock();
        let losses = segments.values().filter(|damage| damage.is_loss_accepted);
        losses.flat_map(|damage| damage.replacements.values().cloned()).collect()
    }
}
