//! Finding the slots of many messages, without decoding the entries of other processes.
//!
//! Clients ask for these when results are late, which is when blocks are largest. A cost in
//! proportion to the block size would make an overload sustain itself.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use veract_protocol::{Entry, Height, MessageId, ProcessId, Slot};

use super::LaneLog;
use crate::error::{Result, StoreError};
use crate::segment::Segment;
use crate::segment::tables::{
    MESSAGE_PREFIX_BYTES, MESSAGE_TABLE, PROCESS_TABLE, SlotRangeRow, decode_message_height,
};

/// A call requests the bytes of this many lookups from the archive before it waits for them.
const PREFETCHED_LOOKUP_COUNT: usize = 256;

type Locations = BTreeMap<(ProcessId, MessageId), Option<(Height, Slot)>>;

impl LaneLog {
    /// Returns the height and slot of each of `messages` in the log of its process. Blocking.
    pub fn find_slots(
        &self,
        messages: &[(ProcessId, MessageId)],
    ) -> Result<Vec<Option<(Height, Slot)>>> {
        let mut locations: Locations = messages.iter().map(|key| (*key, None)).collect();
        // The tail comes first, so that a block which is sealed in between is not missed.
        let mut candidates =
            self.0.state.read().get_indexed_tail()?.find_message_candidates(messages);
        candidates.extend(self.find_salvaged_messages(messages.iter().map(|(_, id)| *id)));
        for (block, entry_index) in candidates {
            let entry = block.read_entry(block.entries[entry_index].offset)?;
            record_location(&mut locations, block.height, &entry);
        }
        let mut candidates = BTreeSet::new();
        for ((process, message_id), _) in locations.iter().filter(|item| item.1.is_none()) {
            let heights = self.find_sealed_heights(*message_id)?;
            candidates.extend(heights.into_iter().map(|height| (height, *process)));
        }
        let mut miss_count = 0;
        for (height, process) in candidates {
            match self.read_entries_at(process, height) {
                Err(StoreError::Fetching) if miss_count < PREFETCHED_LOOKUP_COUNT => {
                    miss_count += 1
                }
                entries => {
                    entries?.iter().for_each(|entry| record_location(&mut locations, height, entry))
                }
            }
        }
        if miss_count > 0 {
            return Err(StoreError::Fetching);
        }
        Ok(messages.iter().map(|key| locations[key]).collect())
    }

    /// Returns the heights of the sealed blocks with a message whose id starts like `message_id`.
    pub(super) fn find_sealed_heights(&self, message_id: MessageId) -> Result<Vec<Height>> {
        let segment_count = self.0.state.read().manifest.get_segment_count();
        let (prefix, mut heights) = (&message_id.0[..MESSAGE_PREFIX_BYTES], Vec::new());
        for run in self.get_index_view(segment_count)?.runs.iter().rev() {
            for row in self.check_index(run.scan_prefix(MESSAGE_TABLE, prefix, prefix))? {
                heights.push(decode_message_height(&self.check_index(row)?));
            }
        }
        Ok(heights)
    }

    /// Returns the entries of `process` in the block at `height`; none if it was truncated.
    fn read_entries_at(&self, process: ProcessId, height: Height) -> Result<Vec<Entry>> {
        let state = self.0.state.read();
        if let Some(index) = height.checked_sub(state.manifest.get_last_height() + 1) {
            if index as usize >= state.tail.get_block_count() {
                return Ok(Vec::new());
            }
            let block = state.tail.get_block(index as usize).clone();
            drop(state);
            let entries = (block.entries.iter().filter(|entry| entry.process == process))
                .map(|entry| block.read_entry(entry.offset));
            return Ok(entries.collect::<io::Result<_>>()?);
        }
        let segment_count = state.manifest.get_segment_count();
        let segment_number = state.manifest.find_segment(height);
        drop(state);
        if self.is_segment_deleted(segment_number) {
            return self.read_archived_entries(process, height, |segment, row| {
                read_row_entries(segment, row, height)
            });
        }
        let mut entries = Vec::new();
        for run in self.get_index_view(segment_count)?.runs.iter().rev() {
            let mut is_segment_reached = false;
            for row in self.check_index(run.scan_prefix(PROCESS_TABLE, &process.0, &process.0))? {
                let row = SlotRangeRow::decode(&self.check_index(row)?);
                is_segment_reached |= row.segment_number <= segment_number;
                if row.segment_number == segment_number {
                    let read_row = |segment: &Segment| read_row_entries(segment, &row, height);
                    entries.extend(self.read_segment(segment_number, read_row)?);
                }
            }
            if is_segment_reached {
                break;
            }
        }
        Ok(entries)
    }
}

/// Sets the location of `entry`'s message if it is a key of `locations`.
fn record_location(locations: &mut Locations, height: Height, entry: &Entry) {
    let key = (entry.process(), entry.message.compute_id());
    locations.entry(key).and_modify(|location| *location = Some((height, entry.slot)));
}

/// Returns the entries of `row` at `height`, which a binary search of its postings finds.
fn read_row_entries(
    segment: &Segment,
    row: &SlotRangeRow,
    height: Height,
) -> io::Result<Vec<Entry>> {
    let (mut postings, mut cursor) = (segment.create_cursor(), segment.create_cursor());
    let mut read_posting = |index| postings.read_posting(row, index);
    let (mut low, mut high) = (0_u32, row.slot_count);
    while low < high {
        let middle = low.midpoint(high);
        if segment.get_height_at(read_posting(middle)?) < height {
            low = middle + 1;
        } else {
            high = middle;
        }
    }
    let mut entries = Vec::new();
    for index in low..row.slot_count {
        let stream_offset = read_posting(index)?;
        if segment.get_height_at(stream_offset) != height {
            break;
        }
        entries.push(cursor.read_entry(stream_offset)?);
    }
    Ok(entries)
}
