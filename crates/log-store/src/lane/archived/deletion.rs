//! Deletes segments of a lane. The caller has checked that the archive replaces them.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use veract_protocol::{Hash, Height};

use super::prefix::{ArchivedPrefix, SEGMENTS_PER_PAGE, UpperNodes};
use crate::error::{Result, ignore_unreadable};
use crate::lane::LaneLog;
use crate::lane::manifest::get_segment_name;
use crate::lane::proofs::StoredTree;
use crate::lane::tree::{count_nodes, get_peaks, locate_node};

impl LaneLog {
    /// Returns the heights of the segments that [`Self::delete_segments`] would delete for `heights`.
    /// Does no I/O.
    pub fn find_deletable_heights(
        &self,
        heights: RangeInclusive<Height>,
    ) -> Option<RangeInclusive<Height>> {
        Some(self.get_manifest().get_range_heights(self.find_deletable_segments(heights)?))
    }

    /// Durably deletes further adjacent segments that lie within `heights`, and returns their number.
    /// Complete versions of the archive must hold all blocks at `heights`. Blocking.
    pub fn delete_segments(&self, heights: RangeInclusive<Height>) -> Result<u32> {
        let mut removed_count = self.0.archived.removed_count.lock();
        self.remove_deleted_files(&mut removed_count, u32::MAX)?;
        let Some(numbers) = self.find_deletable_segments(heights) else { return Ok(0) };
        let (files, prefix) = (&self.0.shared.files, self.extend_prefix(numbers.clone())?);
        // The record is durable, and readers know it, before any file is gone.
        prefix.write(files, self.0.id)?;
        let maintenance_guard = self.0.maintenance.lock();
        let mut damaged_segments = self.0.damaged_segments.lock();
        damaged_segments.retain(|number, _| !numbers.contains(number));
        (*self.0.archived.prefix.write(), *removed_count) = (Arc::new(prefix), numbers.start);
        drop((damaged_segments, maintenance_guard));
        self.remove_deleted_files(&mut removed_count, numbers.end)?;
        Ok(numbers.len() as u32)
    }

    /// Returns the first adjacent segments within `heights` that may be deleted. It passes over accepted
    /// losses, and ends at other damage. A start replays the blocks after its snapshot, so those stay.
    fn find_deletable_segments(&self, heights: RangeInclusive<Height>) -> Option<Range<u32>> {
        let (prefix, manifest) = (self.get_archived_prefix(), self.get_manifest());
        // A start without a usable snapshot reads the last committed block, which after damage to the
        // write-ahead log is the last sealed one. The archive's catalog may follow only from later cuts.
        let mut height = (*heights.end()).min(manifest.get_last_height().saturating_sub(1));
        if self.is_indexed() {
            height = height.min(self.0.archived.snapshot_height.load(Ordering::Relaxed));
        }
        let end_number = manifest.find_segment(height + 1);
        let mut first_number = match *heights.start() {
            0 | 1 => 0,
            first_height => manifest.find_segment(first_height - 1) + 1,
        };
        // The record needs the peaks after a segment, and a backup rebuilds it from those before.
        let is_kept = |number| {
            let (first_height, last_height) = manifest.get_heights(number).into_inner();
            let lost_peak =
                self.find_lost_peak(first_height - 1).or(self.find_lost_peak(last_height));
            self.is_segment_lost(number) || lost_peak.is_some()
        };
        first_number = prefix.skip_deleted(first_number);
        while first_number < end_number && is_kept(first_number) {
            first_number = prefix.skip_deleted(first_number + 1);
        }
        let end_number = end_number.min((first_number + 1).next_multiple_of(SEGMENTS_PER_PAGE));
        let is_deletable = |number: &u32| {
            let is_damaged = self.0.damaged_segments.lock().contains_key(number);
            !(is_damaged || prefix.is_deleted(*number) || is_kept(*number))
        };
        let last_number = (first_number..end_number).take_while(is_deletable).last()?;
        Some(first_number..last_number + 1)
    }

    /// Removes the files of the deleted segments from `removed_count` on. Those from `end_number` on have none.
    fn remove_deleted_files(&self, removed_count: &mut u32, end_number: u32) -> Result<()> {
        let (files, prefix) = (&self.0.shared.files, self.get_archived_prefix());
        self.close_stale_segments();
        while *removed_count < end_number.min(prefix.segment_count) {
            if prefix.is_deleted(*removed_count) {
                let name = get_segment_name(self.0.id, *removed_count);
                let file = files.disk.open_file(&name);
                files.disk.remove_file(&name)?;
                file.into_iter().for_each(|file| files.add_removed_file(file));
                files.removed.free_space(files)?;
            }
            *removed_count += 1;
        }
        *removed_count = prefix.segment_count;
        Ok(())
    }

    /// Reads the record of the deleted segments. It precedes every other read of the lane.
    pub(crate) fn load_archived_prefix(&self) -> Result<()> {
        let prefix = ArchivedPrefix::read(&self.0.shared.files, self.0.id, &self.get_manifest())?;
        *self.0.archived.removed_count.lock() = prefix.removed_count;
        *self.0.archived.prefix.write() = Arc::new(prefix);
        Ok(())
    }

    pub(in crate::lane) fn scrub_archived_prefix(&self) -> Result<()> {
        let Some(_deletion_guard) = self.0.archived.removed_count.try_lock() else { return Ok(()) };
        self.get_archived_prefix().scrub(&self.0.shared.files, self.0.id)
    }

    /// Returns the hashes that a lane keeps of its blocks up to the committed one at `last_height`. Blocking.
    pub(in crate::lane) fn read_last_hashes(&self, last_height: Height) -> Result<Vec<Hash>> {
        let (prefix, manifest) = (self.get_archived_prefix(), self.get_manifest());
        let hash_count = self.0.shared.options.archived_hash_count;
        let mut lost_ranges = self.list_lost_ranges().into_iter();
        let lost_heights = lost_ranges.rfind(|heights| *heights.start() <= last_height);
        let first_height = (last_height.saturating_sub(hash_count))
            .max(prefix.last_height - prefix.block_hashes.len() as Height)
            .max(lost_heights.map_or(0, |heights| *heights.end()))
            + 1;
        let mut hashes = Vec::new();
        while let height = first_height + hashes.len() as Height
            && height <= last_height
        {
            if height <= prefix.last_height || height > manifest.get_last_height() {
                hashes.push(
                    prefix
                        .get_node(0, height - 1)
                        .map_or_else(|| self.read_block_hash(height), Ok)?,
                );
                continue;
            }
            let number = manifest.find_segment(height);
            let (start_height, end_height) = manifest.get_heights(number).into_inner();
            self.read_segment(number, |segment| {
                let (mut cursor, first_node) =
                    (segment.create_cursor(), count_nodes(start_height - 1));
                for height in height..=end_height.min(last_height) {
                    hashes.push(cursor.read_node(count_nodes(height - 1) - first_node)?);
                }
                Ok(())
            })?;
        }
        Ok(hashes)
    }

    /// Saves the upper nodes of the segments `numbers`, and returns the record that deletes them.
    fn extend_prefix(&self, numbers: Range<u32>) -> Result<ArchivedPrefix> {
        let (files, lane, manifest) = (&self.0.shared.files, self.0.id, self.get_manifest());
        let mut prefix = ArchivedPrefix::clone(&self.get_archived_prefix());
        if numbers.end > prefix.segment_count {
            let last_height = *manifest.get_heights(numbers.end - 1).end();
            prefix.kept_segments.insert(prefix.segment_count..numbers.end);
            prefix = ArchivedPrefix {
                segment_count: numbers.end,
                last_height,
                source_id: manifest.get_source_id(numbers.end - 1),
                peaks: get_peaks(&StoredTree(self), last_height)?,
                block_hashes: self.read_last_hashes(last_height)?,
                ..prefix
            };
        }
        prefix.kept_segments.remove(numbers.clone());
        prefix.removed_count = numbers.start;

        let mut upper_nodes = UpperNodes::read(files, lane, numbers.start)?;
        for number in numbers.clone() {
            let (first_height, end_height) = manifest.get_heights(number).into_inner();
            let nodes = upper_nodes.segments.entry(manifest.get_source_id(number)).or_default();
            self.read_segment(number, |segment| {
                let (mut cursor, first_node) =
                    (segment.create_cursor(), count_nodes(first_height - 1));
                for level in UpperNodes::get_min_level(end_height - first_height + 1)..u64::BITS {
                    for index in (first_height - 1) >> level..end_height >> level {
                        let node_number = locate_node(level, index).1;
                        nodes.insert(node_number, cursor.read_node(node_number - first_node)?);
                    }
                }

                Ok(())
            })?;
            let file = files.disk.open_file(&get_segment_name(lane, number));
            prefix.deleted_bytes +=
                ignore_unreadable(file.and_then(|file| file.get_length()))?.unwrap_or(0);
        }

        upper_nodes.write(files, lane, numbers.start)?;
        Ok(prefix)
    }
}
