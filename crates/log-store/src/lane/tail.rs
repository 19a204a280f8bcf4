//! A lane's unsealed blocks, in memory.

use std::collections::{BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::sync::Arc;

use veract_protocol::{Height, MessageId, ProcessId, RecordKey, Slot};

use super::fingerprint_index::FingerprintIndex;
use crate::segment::{IndexedBlock, get_message_prefix};
use crate::wal::WalPosition;

/// Counted for each block on top of its encoding, so that many small blocks are sealed too.
const BLOCK_OVERHEAD_BYTES: u64 = 256;

#[derive(Default)]
pub(super) struct Tail {
    pub records: BTreeSet<(RecordKey, Height)>,
    blocks: VecDeque<TailBlock>,
    process_fingerprints: FingerprintIndex,
    message_fingerprints: FingerprintIndex,
    /// Totals of the blocks that sealing has removed.
    removed: Totals,
}

struct TailBlock {
    block: Arc<IndexedBlock>,
    position: WalPosition,
    /// Running totals up to and including this block.
    totals: Totals,
}

#[derive(Clone, Copy, Default)]
struct Totals {
    entry_count: usize,
    opaque_count: usize,
    bytes: u64,
}

impl Tail {
    pub fn push(&mut self, block: IndexedBlock, position: WalPosition) {
        let entries = &block.entries;
        self.process_fingerprints
            .extend(entries.iter().map(|entry| get_fingerprint(entry.process)));
        self.message_fingerprints.extend(entries.iter().map(|entry| entry.message_prefix as u32));
        self.records.extend(block.record_keys.iter().map(|key| (*key, block.height)));
        let mut totals = self.get_totals(self.blocks.len());
        totals.entry_count += entries.len();
        totals.opaque_count += usize::from(block.is_opaque);
        totals.bytes += block.bytes.len() as u64 + BLOCK_OVERHEAD_BYTES;
        self.blocks.push_back(TailBlock { block: Arc::new(block), position, totals });
    }

    /// Keeps the first `block_count` blocks.
    pub fn truncate(&mut self, block_count: usize) {
        let entry_count = self.count_entries(block_count);
        self.process_fingerprints.truncate(entry_count);
        self.message_fingerprints.truncate(entry_count);
        remove_records(&mut self.records, self.blocks.drain(block_count..));
    }

    /// Removes the first `block_count` blocks.
    pub fn remove_sealed(&mut self, block_count: usize) {
        let entry_count = self.count_entries(block_count);
        self.process_fingerprints.remove_prefix(entry_count);
        self.message_fingerprints.remove_prefix(entry_count);
        self.removed = self.get_totals(block_count);
        remove_records(&mut self.records, self.blocks.drain(..block_count));
    }

    pub fn has_opaque_blocks(&self, block_count: usize) -> bool {
        self.get_totals(block_count).opaque_count > self.removed.opaque_count
    }

    pub fn get_block_count(&self) -> usize {
        self.blocks.len()
    }

    pub fn get_block(&self, index: usize) -> &Arc<IndexedBlock> {
        &self.blocks[index].block
    }

    /// Returns the write-ahead log position of the first block.
    pub fn get_first_position(&self) -> Option<WalPosition> {
        self.blocks.front().map(|block| block.position)
    }

    pub fn set_position(&mut self, index: usize, position: WalPosition) {
        self.blocks[index].position = position;
    }

    /// Returns the size of the first `block_count` blocks.
    pub fn count_bytes(&self, block_count: usize) -> u64 {
        self.get_totals(block_count).bytes - self.removed.bytes
    }

    /// Returns the number of entries in the first `block_count` blocks.
    pub fn count_entries(&self, block_count: usize) -> usize {
        self.get_totals(block_count).entry_count - self.removed.entry_count
    }

    /// Returns the shortest prefix of at least `bytes`, but at most `max_block_count` blocks.
    pub fn get_prefix(&self, bytes: u64, max_block_count: usize) -> Vec<Arc<IndexedBlock>> {
        let end_bytes = self.removed.bytes + bytes;
        let count = self.blocks.partition_point(|block| block.totals.bytes < end_bytes) + 1;
        self.blocks.iter().take(count.min(max_block_count)).map(|item| item.block.clone()).collect()
    }

    /// Returns, in height order, blocks that include all those with entries of `process` in
    /// `slots`, and whether the range starts in the tail.
    pub fn find_process_blocks(
        &self,
        process: ProcessId,
        slots: &RangeInclusive<Slot>,
    ) -> (Vec<Arc<IndexedBlock>>, bool) {
        let (mut blocks, mut has_first_slot) = (Vec::<Arc<IndexedBlock>>::new(), false);
        let mut indexes = self.process_fingerprints.find_indexes(get_fingerprint(process));
        let mut end = usize::MAX;
        while !has_first_slot && let Some(index) = indexes.find(|index| *index < end) {
            let (block, entry_index) = self.locate_entry(index);
            let entry = &block.entries[entry_index];
            end = index;
            if entry.process == process {
                // This is the block's last entry of the process, so the search skips the others.
                end -= entry_index;
                has_first_slot = entry.slot <= *slots.start();
                let min_slot = entry.slot.saturating_sub(entry_index as u64);
                if entry.slot >= *slots.start() && min_slot <= *slots.end() {
                    blocks.push(block.clone());
                }
                // Slots are consecutive, so these entries are all after `slots`. To locate each would take
                // milliseconds for a busy process.
                let later_count = entry.slot.saturating_sub(*slots.end()).saturating_sub(1);
                indexes.by_ref().take(later_count as usize).for_each(drop);
            }
        }
        blocks.reverse();
        (blocks, has_first_slot)
    }

    /// Returns the heights of the blocks with a message whose id starts like `message_id`.
    pub fn find_message_heights(&self, message_id: MessageId) -> Vec<Height> {
        let prefix = get_message_prefix(message_id);
        (self.message_fingerprints.find_indexes(prefix as u32))
            .map(|index| self.locate_entry(index))
            .filter(|(block, entry_index)| block.entries[*entry_index].message_prefix == prefix)
            .map(|(block, _)| block.height)
            .collect()
    }

    /// Returns the block and index of each entry whose fingerprint is that of one of `messages`.
    pub fn find_message_candidates(
        &self,
        messages: &[(ProcessId, MessageId)],
    ) -> Vec<(Arc<IndexedBlock>, usize)> {
        let fingerprints = messages.iter().map(|(_, id)| get_message_prefix(*id) as u32);
        let indexes = (BTreeSet::from_iter(fingerprints).into_iter())
            .flat_map(|fingerprint| self.message_fingerprints.find_indexes(fingerprint));
        (BTreeSet::from_iter(indexes).into_iter())
            .map(|index| self.locate_entry(index))
            .map(|(block, entry_index)| (block.clone(), entry_index))
            .collect()
    }

    /// Maps a fingerprint's index to its block and its index in that block.
    fn locate_entry(&self, index: usize) -> (&Arc<IndexedBlock>, usize) {
        let ordinal = self.removed.entry_count + index;
        let block_index = self.blocks.partition_point(|block| block.totals.entry_count <= ordinal);
        (self.get_block(block_index), index - self.count_entries(block_index))
    }

    fn get_totals(&self, block_count: usize) -> Totals {
        block_count.checked_sub(1).map_or(self.removed, |index| self.blocks[index].totals)
    }
}

fn get_fingerprint(process: ProcessId) -> u32 {
    // The first bytes hold the shard, which many processes share.
    u32::from_le_bytes(process.0.as_chunks().0[1])
}

fn remove_records(
    records: &mut BTreeSet<(RecordKey, Height)>,
    blocks: impl Iterator<Item = TailBlock>,
) {
    for TailBlock { block, .. } in blocks {
        for key in &block.record_keys {
            records.remove(&(*key, block.height));
        }
    }
}
