//! Reads a lane's files from the device in a cycle, to find damage before a majority of replicas has it.

use std::io;

use veract_protocol::Height;

use super::LaneLog;
use crate::error::{Result, StoreError, is_unreadable};
use crate::segment::Segment;

/// The next frame to check.
#[derive(Default)]
pub(super) struct ScrubCursor {
    segment_number: u32,
    frame_index: usize,
    /// Whether the segment was known to be damaged when its first frame was checked.
    was_damaged: bool,
    /// The number of complete cycles.
    cycle: usize,
}

impl LaneLog {
    /// Checks about `max_bytes` of segments, an eighth as much of the index and of the row files, and once per cycle the
    /// manifest. Does nothing while another thread is maintaining this lane.
    pub(crate) fn scrub(&self, max_bytes: usize) -> Result<()> {
        let Some(mut cursor) = self.0.maintenance.try_lock() else { return Ok(()) };
        let (manifest, mut remaining_bytes) = (self.get_manifest(), max_bytes);
        let cycle = cursor.cycle;
        self.0.index.scrub(max_bytes / 8)?;
        self.scrub_row_files(max_bytes / 8)?;
        let prefix = self.get_archived_prefix();
        while let number = prefix.skip_deleted(cursor.segment_number)
            && number < manifest.get_segment_count()
        {
            if number > cursor.segment_number {
                *cursor = ScrubCursor { segment_number: number, cycle, ..ScrubCursor::default() };
            }
            let is_file_lost =
                self.0.damaged_segments.lock().get(&number).map(|damage| damage.is_file_lost);
            if cursor.frame_index == 0 {
                cursor.was_damaged = is_file_lost.is_some();
            }
            match self.scrub_frames(&mut cursor, &mut remaining_bytes) {
                // The errors of a disk can end, and a volume can return.
                Ok(true) if cursor.was_damaged => self.clear_damage(number),
                Ok(true) => {}
                Ok(false) => return Ok(()),
                Err(error) if !is_unreadable(&error) => return Err(error.into()),
                Err(_)
                    if is_file_lost
                        .is_some_and(|is_lost| is_lost || self.open_segment(number).is_ok()) => {}
                Err(error) => drop(self.report_damage(number, &error)),
            }
            *cursor = ScrubCursor { segment_number: number + 1, cycle, ..ScrubCursor::default() };
        }
        *cursor = ScrubCursor { cycle: cycle + 1, ..ScrubCursor::default() };
        self.scrub_archived_prefix()?;
        let pending_manifest = self.0.pending_manifest.lock().clone();
        pending_manifest.unwrap_or(manifest).scrub(&self.0.shared.files, self.0.id, cycle)
    }

    /// Reads the segment with the block at `height` from the device, and records damage for the repair.
    /// Returns the last height that this covers, which is below `height` if that block is not committed.
    /// It reads nothing for a deleted segment, an accepted loss, or the unsealed blocks, which are in
    /// memory. Blocking.
    pub fn verify_segment(&self, height: Height) -> Result<Height> {
        // The manifest is read last, so a block that it lacks was in memory during this call.
        let committed_height = self.get_committed_height();
        let (deleted_heights, manifest) = (self.get_deleted_heights(), self.get_manifest());
        if let Some(heights) = deleted_heights.get(&height) {
            return Ok(*heights.end());
        } else if height == 0 {
            return Ok(0);
        } else if height > manifest.get_last_height() {
            return Ok(committed_height);
        }
        let number = manifest.find_segment(height);
        let heights = manifest.get_heights(number);
        if self.is_block_lost(height) {
            return Ok(*heights.end());
        } else if self.get_damaged_ranges().iter().any(|range| heights.contains(range.start())) {
            return Err(StoreError::Corrupt { lane: self.0.id, heights });
        }
        match self.open_uncached_segment(number).and_then(|segment| segment.verify_frames()) {
            Ok(()) => Ok(*heights.end()),
            Err(error) if is_unreadable(&error) => Err(self.report_damage(number, &error)),
            Err(error) => Err(error.into()),
        }
    }

    pub(super) fn open_uncached_segment(&self, segment_number: u32) -> io::Result<Segment> {
        let files = self.0.shared.files.bypass_cache();
        self.get_manifest().open_segment(&files, self.0.id, segment_number)
    }

    /// Returns whether it reached the end of the cursor's segment.
    fn scrub_frames(
        &self,
        cursor: &mut ScrubCursor,
        remaining_bytes: &mut usize,
    ) -> io::Result<bool> {
        let segment = self.open_uncached_segment(cursor.segment_number)?;
        let mut buffer = Vec::new();
        while cursor.frame_index < segment.get_frame_count() {
            if *remaining_bytes == 0 {
                return Ok(false);
            }
            let frame = segment.read_frame(cursor.frame_index, &mut buffer)?;
            *remaining_bytes = remaining_bytes.saturating_sub(frame.len());
            cursor.frame_index += 1;
        }
        Ok(true)
    }
}
