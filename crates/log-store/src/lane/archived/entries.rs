//! Reads one process's entries from the archive. The node's index selects the heights, and each file's
//! own directory the entries.

use std::io;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use veract_protocol::{Entry, Height, ProcessId, Slot};

use crate::archive_reader::{ArchivedBytes, OpenArchiveFile};
use crate::error::{Result, StoreError};
use crate::index::{Run, join_fields};
use crate::lane::LaneLog;
use crate::segment::Segment;
use crate::segment::tables::{PROCESS_TABLE, SlotRangeRow};

/// One call reads entries from about this many frames, so that all that it needs fits the archive's cache.
const MAX_FRAME_COUNT: usize = 512;
/// Replaces that limit for a call that finds the cache busy.
const BUSY_FRAME_COUNT: usize = 96;
/// What the footer, directory and postings of a file count for.
const FRAMES_PER_FILE: usize = 16;
/// The postings of one row that a call considers.
const MAX_SLOT_COUNT: u64 = 16_384;
/// A file's postings are requested beside its directory if they are no longer than this.
const MAX_PREFETCHED_POSTING_BYTES: usize = 256 << 10;
const TYPICAL_ENTRY_BYTES: u32 = 1 << 10;

/// Gets the slots of a row that are in a range, and returns whether to continue.
pub(in crate::lane) type VisitRow<'a> =
    dyn FnMut(&Segment, &SlotRangeRow, &RangeInclusive<Slot>) -> io::Result<bool> + 'a;

struct ArchiveScan<'a, 'b> {
    process: ProcessId,
    visit: &'a mut VisitRow<'b>,
    remaining_frame_count: usize,
    /// Once `remaining_frame_count` has fallen to this, the scan requests no frame before it reads it.
    min_prefetch_count: usize,
    /// From the first absent byte on, the scan only requests what it will need.
    has_missed: bool,
    /// The last slot that the scan has found in a file.
    found_slot: Slot,
}

impl LaneLog {
    /// Visits the rows of `process` in the segments `numbers`, which are deleted. Returns
    /// whether later slots may follow; it may stop early after at least one. Blocking.
    pub(in crate::lane) fn visit_archived_rows(
        &self,
        runs: &[Arc<Run>],
        numbers: Range<u32>,
        (process, slots): (ProcessId, &RangeInclusive<Slot>),
        prefetch_count: usize,
        visit: &mut VisitRow,
    ) -> Result<bool> {
        let key: [u8; 32] = join_fields(&[&process.0, &slots.start().to_be_bytes()]);
        let mut scan = ArchiveScan {
            process,
            visit,
            remaining_frame_count: MAX_FRAME_COUNT,
            min_prefetch_count: MAX_FRAME_COUNT.saturating_sub(prefetch_count),
            has_missed: false,
            found_slot: 0,
        };
        let mut continues = true;
        'runs: for run in runs.iter().filter(|run| run.has_source_in(&numbers)) {
            for row in self.check_index(run.scan_prefix(PROCESS_TABLE, &key, &process.0))? {
                let row = SlotRangeRow::decode(&self.check_index(row)?);
                if row.segment_number >= numbers.end {
                    break 'runs;
                } else if row.segment_number < numbers.start {
                    continue;
                }
                let row_slots =
                    row.get_first_slot().max(*slots.start())..=row.last_slot.min(*slots.end());
                continues = self.scan_segment(&mut scan, row.segment_number, row_slots)?
                    && row.last_slot < *slots.end()
                    && scan.remaining_frame_count > 0
                    && (!scan.has_missed || scan.may_prefetch());
                if !continues {
                    break 'runs;
                }
            }
        }
        if scan.has_missed { Err(StoreError::Fetching) } else { Ok(continues) }
    }

    /// Returns the entries of `process` in the archived block at `height`, by `read_row`. Blocking.
    pub(in crate::lane) fn read_archived_entries(
        &self,
        process: ProcessId,
        height: Height,
        read_row: impl Fn(&Segment, &SlotRangeRow) -> io::Result<Vec<Entry>>,
    ) -> Result<Vec<Entry>> {
        self.read_archive_file(height, |file| {
            let rows = file.segment.find_process_rows(process)?;
            Ok(rows
                .iter()
                .map(|row| read_row(&file.segment, row))
                .collect::<io::Result<Vec<_>>>()?
                .concat())
        })
    }

    /// Scans the files with blocks of the segment `number` for `slots`. Returns whether to continue.
    fn scan_segment(
        &self,
        scan: &mut ArchiveScan,
        number: u32,
        slots: RangeInclusive<Slot>,
    ) -> Result<bool> {
        let (mut height, last_height) = self.get_manifest().get_heights(number).into_inner();
        while height <= last_height && !slots.is_empty() && scan.found_slot < *slots.end() {
            let bytes = self.0.shared.archive.find_file(self.0.id, height)?;
            let is_local = bytes.is_local();
            if !is_local {
                scan.charge_file(&*bytes);
            }
            match self.read_archive_file(height, |file| scan.scan_file(file, &slots, is_local)) {
                Ok(true) => height = bytes.file().last_height + 1,
                Err(StoreError::Fetching) => {
                    bytes.record_lookup_miss();
                    scan.has_missed = true;
                    // The slots may be in the segment's next file.
                    if !scan.may_prefetch() || bytes.is_cache_busy() {
                        break;
                    }
                    height = bytes.file().last_height + 1;
                }
                result => return result,
            }
        }
        Ok(true)
    }
}

impl ArchiveScan<'_, '_> {
    fn may_prefetch(&self) -> bool {
        self.remaining_frame_count > self.min_prefetch_count
    }

    /// Counts the frames that any lookup in the file `bytes` needs.
    fn charge_file(&mut self, bytes: &dyn ArchivedBytes) {
        // Later on, the scan's own requests make it busy.
        if self.remaining_frame_count == MAX_FRAME_COUNT && bytes.is_cache_busy() {
            let excess_count = MAX_FRAME_COUNT - BUSY_FRAME_COUNT;
            self.remaining_frame_count -= excess_count;
            self.min_prefetch_count = self.min_prefetch_count.saturating_sub(excess_count);
        }
        self.remaining_frame_count = self.remaining_frame_count.saturating_sub(FRAMES_PER_FILE);
    }

    /// Returns whether to continue. The entries of a file that `is_local` need no space in the cache.
    fn scan_file(
        &mut self,
        file: &OpenArchiveFile,
        slots: &RangeInclusive<Slot>,
        is_local: bool,
    ) -> io::Result<bool> {
        let rows = file.segment.find_process_rows(self.process).inspect_err(|_| {
            let postings = file.segment.locate_all_postings();
            if postings.len() <= MAX_PREFETCHED_POSTING_BYTES && !file.bytes.is_cache_busy() {
                file.request_stream(postings);
            }
        });
        for row in rows? {
            let (first_slot, last_slot) =
                (row.get_first_slot().max(*slots.start()), row.last_slot.min(*slots.end()));
            if first_slot > last_slot {
                continue;
            }
            self.found_slot = match is_local {
                true => last_slot,
                false => self.request_entries(file, &row, first_slot..=last_slot)?,
            };
            let slots = first_slot..=self.found_slot;
            if !self.has_missed && !(self.visit)(&file.segment, &row, &slots)?
                || *slots.end() < last_slot
            {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Has the first entries of `slots` fetched, as far as the scan's limit allows. Returns the last.
    fn request_entries(
        &mut self,
        file: &OpenArchiveFile,
        row: &SlotRangeRow,
        slots: RangeInclusive<Slot>,
    ) -> io::Result<Slot> {
        let (first_slot, mut postings) = (*slots.start(), file.segment.create_cursor());
        let max_slot = (first_slot + (MAX_SLOT_COUNT - 1)).min(*slots.end());
        let get_index = |slot| (slot - row.get_first_slot()) as u32;
        file.request_stream(
            file.segment.locate_postings(row, get_index(first_slot)..get_index(max_slot) + 1),
        );
        let (mut last_frames, mut last_slot) = (0..0, max_slot);
        let (mut entries, mut are_resident) = (file.segment.create_cursor(), true);
        for slot in first_slot..=max_slot {
            let offset = postings.read_posting(row, get_index(slot))?;
            let (frames, typical_end) =
                (file.segment.locate_frames(offset..offset + 1), offset + TYPICAL_ENTRY_BYTES);
            if frames != last_frames {
                if self.remaining_frame_count == 0 && slot > first_slot {
                    last_slot = slot - 1;
                    break;
                }
                if self.may_prefetch() {
                    // The entry may continue in the next frame.
                    file.request_stream(offset..typical_end);
                }
                self.remaining_frame_count = self.remaining_frame_count.saturating_sub(1);
                last_frames = frames;
            }
            // A guess until its first frame is resident. It keeps the scan from requesting far more than one page.
            let mut entry_bytes = file.segment.get_mean_entry_bytes();
            // Otherwise each large entry would take its own retry.
            if self.may_prefetch()
                && (slot == max_slot
                    || postings.read_posting(row, get_index(slot + 1))? > typical_end)
                && file.request_stream(offset..typical_end)
                && let Some(end) = entries.find_entry_end(offset, TYPICAL_ENTRY_BYTES)?
            {
                are_resident &= file.request_stream(offset..end + TYPICAL_ENTRY_BYTES);
                entry_bytes = entry_bytes.max(end - offset);
            }
            let frame_count = (entry_bytes / file.segment.get_frame_bytes()) as usize;
            self.remaining_frame_count = self.remaining_frame_count.saturating_sub(frame_count);
        }
        // A read of a large entry's first absent frame would request the bytes after it, which other processes own.
        if are_resident { Ok(last_slot) } else { Err(io::ErrorKind::WouldBlock.into()) }
    }
}
