//! Reading one process's entries, without decoding those of other processes.

use std::io;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use veract_protocol::{Entry, Height, ProcessId, Slot, get_encoded_size};

use super::LaneLog;
use crate::error::{Result, StoreError, create_damage_error};
use crate::index::{Run, join_fields};
use crate::segment::tables::{PROCESS_TABLE, SlotRangeRow};
use crate::segment::{IndexedBlock, Segment, SegmentCursor};

/// A read of the archive prefetches at most one frame for this many bytes of its limit.
const MIN_BYTES_PER_FRAME: usize = 4 << 10;

/// Where an entry's encoding starts.
enum EntryLocation<'a, 'b> {
    Sealed { segment: &'a Segment, cursor: &'b mut SegmentCursor<'a>, stream_offset: u32 },
    Unsealed { block: &'a IndexedBlock, offset: u32 },
}

impl EntryLocation<'_, '_> {
    fn get_height(&self) -> Height {
        match self {
            Self::Sealed { segment, stream_offset, .. } => segment.get_height_at(*stream_offset),
            Self::Unsealed { block, .. } => block.height,
        }
    }

    fn read_entry(self) -> io::Result<Entry> {
        match self {
            Self::Sealed { cursor, stream_offset, .. } => cursor.read_entry(stream_offset),
            Self::Unsealed { block, offset } => block.read_entry(offset),
        }
    }
}

impl LaneLog {
    /// Returns the stored entries of `process` in `first_slot..=last_slot`, in slot order. Stops
    /// after the entry with which their encoded size reaches `max_bytes`, or earlier in the archive. With
    /// [`Self::list_unindexed_losses`], a first slot that is not found is an error. Blocking.
    pub fn read_entries(
        &self,
        process: ProcessId,
        first_slot: Slot,
        last_slot: Slot,
        max_bytes: usize,
    ) -> Result<Vec<Entry>> {
        let (mut entries, mut total_bytes) = (Vec::new(), 0);
        let prefetch_count = max_bytes / MIN_BYTES_PER_FRAME;
        self.visit_entries(process, first_slot..=last_slot, prefetch_count, |slot, location| {
            let entry = location.read_entry()?;
            if entry.slot != slot || entry.process() != process {
                let cause = format!("index maps slot {slot} of process {process} to another entry");
                return Err(create_damage_error(cause));
            }
            total_bytes += get_encoded_size(&entry);
            entries.push(entry);
            Ok(total_bytes < max_bytes)
        })?;
        Ok(entries)
    }

    /// Returns, in rising order, the first `max_count` heights of blocks with entries of `process`
    /// in `first_slot..=last_slot`. Blocking.
    pub fn find_heights(
        &self,
        process: ProcessId,
        first_slot: Slot,
        last_slot: Slot,
        max_count: usize,
    ) -> Result<Vec<Height>> {
        let mut heights = Vec::new();
        self.visit_entries(process, first_slot..=last_slot, max_count, |_, location| {
            let height = location.get_height();
            if heights.last() != Some(&height) && max_count > 0 {
                heights.push(height);
            }
            Ok(heights.len() < max_count)
        })?;
        Ok(heights)
    }

    /// Fails with [`StoreError::Corrupt`] if one of the first `slot_count` slots of `process` is in
    /// one of [`Self::list_unindexed_losses`]. The log must hold that many. Blocking.
    pub fn check_slots_indexed(&self, process: ProcessId, slot_count: Slot) -> Result<()> {
        let index = self.get_index_view(self.get_manifest().get_segment_count())?;
        let Some(heights) = index.lost_ranges.last().cloned() else { return Ok(()) };
        let mut next_slot = 1;
        for run in index.runs.iter() {
            for row in self.check_index(run.scan_prefix(PROCESS_TABLE, &process.0, &process.0))? {
                let row = SlotRangeRow::decode(&self.check_index(row)?);
                if row.get_first_slot() == next_slot {
                    next_slot = row.last_slot + 1;
                }
            }
        }
        // Every slot after one that follows the last loss is indexed.
        match next_slot > slot_count
            || self.find_heights(process, next_slot, next_slot, 1)?.pop() > Some(*heights.end())
        {
            true => Ok(()),
            false => Err(StoreError::Corrupt { lane: self.0.id, heights }),
        }
    }

    /// Calls `visit` for each entry in slot order, while it returns `true`. It ends before a slot that
    /// may be in an accepted loss, or that follows salvaged ones, and fails if that is the first.
    /// In the archive it requests about `prefetch_count` frames before it needs them.
    fn visit_entries(
        &self,
        process: ProcessId,
        slots: RangeInclusive<Slot>,
        prefetch_count: usize,
        mut visit: impl FnMut(Slot, EntryLocation) -> io::Result<bool>,
    ) -> Result<()> {
        let state = self.0.state.read();
        let segment_count = state.manifest.get_segment_count();
        let (tail_blocks, starts_in_tail) =
            state.get_indexed_tail()?.find_process_blocks(process, &slots);
        drop(state);
        let index = (!starts_in_tail).then(|| self.get_index_view(segment_count)).transpose()?;
        let lost_ranges = index.as_ref().map_or(&[][..], |index| &index.lost_ranges);
        let first_slot = (*slots.start()).max(1);
        let salvaged =
            if starts_in_tail { Vec::new() } else { self.find_salvaged_slot(process, first_slot) };
        let has_gaps = !(lost_ranges.is_empty() && salvaged.is_empty());
        // The height of the first entry that follows a gap in the slots.
        let (mut next_slot, mut later_height) = (first_slot, Height::MAX);
        let mut visit = |slot, location: EntryLocation| {
            if slot != next_slot && has_gaps {
                later_height = location.get_height();
                return Ok(false);
            }
            next_slot += 1;
            visit(slot, location)
        };
        if !salvaged.is_empty() {
            return Ok(visit_unsealed(&salvaged, process, &slots, &mut visit)?);
        }
        let runs = index.as_ref().map_or(&[][..], |index| &index.runs);
        match self.visit_sealed(runs, segment_count, (process, &slots), prefetch_count, &mut visit)
        {
            Ok(true) => visit_unsealed(&tail_blocks, process, &slots, &mut visit)?,
            Err(error) if next_slot == first_slot || !self.is_accepted_loss(&error) => {
                return Err(error);
            }
            Ok(false) | Err(_) => {}
        }
        let lost_range = lost_ranges.iter().rfind(|heights| *heights.end() < later_height);
        match lost_range.filter(|_| next_slot == first_slot && slots.contains(&first_slot)) {
            Some(heights) => Err(StoreError::Corrupt { lane: self.0.id, heights: heights.clone() }),
            None => Ok(()),
        }
    }

    /// Visits the entries in the first `segment_count` segments. Returns whether to continue.
    fn visit_sealed(
        &self,
        runs: &[Arc<Run>],
        segment_count: u32,
        (process, slots): (ProcessId, &RangeInclusive<Slot>),
        prefetch_count: usize,
        visit: &mut impl FnMut(Slot, EntryLocation) -> io::Result<bool>,
    ) -> Result<bool> {
        let mut first_number = 0;
        for deleted in self.get_archived_prefix().list_deleted_ranges() {
            let deleted = deleted.start.min(segment_count)..deleted.end.min(segment_count);
            let mut is_stopped = false;
            if !self.visit_stored_rows(
                runs,
                first_number..deleted.start,
                (process, slots),
                visit,
            )? {
                return Ok(false);
            }
            let mut visit_archived =
                |segment: &Segment, row: &SlotRangeRow, slots: &RangeInclusive<Slot>| {
                    let mut visit = |slot, location: EntryLocation| {
                        visit(slot, location).inspect(|continues| is_stopped = !continues)
                    };
                    visit_slot_range(segment, row, slots, &mut visit).map(|_| !is_stopped)
                };
            first_number = deleted.end;
            if !self.visit_archived_rows(
                runs,
                deleted,
                (process, slots),
                prefetch_count,
                &mut visit_archived,
            )? {
                return Ok(false);
            }
        }
        self.visit_stored_rows(runs, first_number..segment_count, (process, slots), visit)
    }

    /// Visits the entries in the segments `numbers`, which are not deleted. Returns whether to continue.
    fn visit_stored_rows(
        &self,
        runs: &[Arc<Run>],
        numbers: Range<u32>,
        (process, slots): (ProcessId, &RangeInclusive<Slot>),
        visit: &mut impl FnMut(Slot, EntryLocation) -> io::Result<bool>,
    ) -> Result<bool> {
        let key: [u8; 32] = join_fields(&[&process.0, &slots.start().to_be_bytes()]);
        for run in runs.iter().filter(|run| run.has_source_in(&numbers)) {
            for row in self.check_index(run.scan_prefix(PROCESS_TABLE, &key, &process.0))? {
                let row = SlotRangeRow::decode(&self.check_index(row)?);
                if row.segment_number >= numbers.end {
                    return Ok(true);
                }
                let visit_row = |segment: &Segment| visit_slot_range(segment, &row, slots, visit);
                if row.segment_number >= numbers.start
                    && !self.read_segment(row.segment_number, visit_row)?
                {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }
}

fn visit_unsealed(
    blocks: &[Arc<IndexedBlock>],
    process: ProcessId,
    slots: &RangeInclusive<Slot>,
    visit: &mut impl FnMut(Slot, EntryLocation) -> io::Result<bool>,
) -> io::Result<()> {
    for block in blocks {
        for entry in &block.entries {
            if entry.process == process
                && slots.contains(&entry.slot)
                && !visit(entry.slot, EntryLocation::Unsealed { block, offset: entry.offset })?
            {
                return Ok(());
            }
        }
    }
    Ok(())
}

/// Visits the entries of `row` that are in `slots`. Returns whether to continue.
fn visit_slot_range(
    segment: &Segment,
    row: &SlotRangeRow,
    slots: &RangeInclusive<Slot>,
    visit: &mut impl FnMut(Slot, EntryLocation) -> io::Result<bool>,
) -> io::Result<bool> {
    let (mut postings, cursor) = (segment.create_cursor(), &mut segment.create_cursor());
    let first_slot = row.get_first_slot();
    for slot in first_slot.max(*slots.start())..=row.last_slot.min(*slots.end()) {
        let stream_offset = postings.read_posting(row, (slot - first_slot) as u32)?;
        if !visit(slot, EntryLocation::Sealed { segment, cursor, stream_offset })? {
            return Ok(false);
        }
    }
    Ok(row.last_slot < *slots.end())
}
