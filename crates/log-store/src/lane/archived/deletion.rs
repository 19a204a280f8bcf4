//! Deletes the first segments of a lane. The caller has checked that the archive replaces them.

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
    /// Returns the end of the last segment that [`Self::delete_segments`] would delete for `height`,
    /// or the deleted height. A start replays the blocks after its snapshot, so those stay. Does no I/O.
    pub fn find_deletable_height(&self, height: Height) -> Height {
        let (manifest, first_number) = (self.get_manifest(), self.count_deleted_segments());
        // A start without a usable snapshot reads the last committed block, which after damage to the
        // write-ahead log is the last sealed one. The archive's catalog may follow only from later cuts.
        let mut height = height.min(manifest.get_last_height().saturating_sub(1));
        if self.is_indexed() {
            height = height.min(self.0.archived.snapshot_height.load(Ordering::Relaxed));
        }
        let page_end = (first_number + 1).next_multiple_of(SEGMENTS_PER_PAGE);
        let damaged = self.0.damaged_segments.lock().keys().next().copied();
        let end_number =
            manifest.find_segment(height + 1).min(page_end).min(damaged.unwrap_or(u32::MAX));
        end_number
            .max(first_number)
            .checked_sub(1)
            .map_or(0, |last| *manifest.get_heights(last).end())
    }

    /// Durably deletes further segments that end at or below `height`, and returns their number.
    /// Complete versions of the archive must hold all blocks up to `height`. Blocking.
    pub fn delete_segments(&self, height: Height) -> Result<u32> {
        let mut removed_count = self.0.archived.removed_count.lock();
        let (files, previous) = (&self.0.shared.files, self.get_archived_prefix());
        let last_height = self.find_deletable_height(height);
        if last_height > previous.last_height {
            let prefix = self.extend_prefix(&previous, last_height, *removed_count)?;
            // The record is durable, and readers know it, before any file is gone.
            prefix.write(files, self.0.id)?;
            let _maintenance_guard = self.0.maintenance.lock();
            let mut damaged_segments = self.0.damaged_segments.lock();
            damaged_segments.retain(|number, _| *number >= prefix.segment_count);
            *self.0.archived.prefix.write() = Arc::new(prefix);
        }
        self.close_stale_segments();
        while *removed_count < self.count_deleted_segments() {
            let name = get_segment_name(self.0.id, *removed_count);
            let file = files.disk.open_file(&name);
            files.disk.remove_file(&name)?;
            *removed_count += 1;
            file.into_iter().for_each(|file| files.add_removed_file(file));
            files.removed.free_space(files)?;
        }
        Ok(self.count_deleted_segments() - previous.segment_count)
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
        let first_height = (last_height.saturating_sub(hash_count))
            .max(prefix.last_height - prefix.block_hashes.len() as Height)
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

    /// Saves the upper nodes of the segments up to `last_height`, and returns the record that deletes them.
    fn extend_prefix(
        &self,
        previous: &ArchivedPrefix,
        last_height: Height,
        removed_count: u32,
    ) -> Result<ArchivedPrefix> {
        let (files, lane, manifest) = (&self.0.shared.files, self.0.id, self.get_manifest());
        let segment_count = manifest.find_segment(last_height) + 1;

        let mut upper_nodes = UpperNodes::read(files, lane, previous.segment_count)?;
        let mut prefix = ArchivedPrefix {
            segment_count,
            last_height,
            source_id: manifest.get_source_id(segment_count - 1),
            removed_count,
            peaks: get_peaks(&StoredTree(self), last_height)?,
            block_hashes: self.read_last_hashes(last_height)?,
            deleted_bytes: previous.deleted_bytes,
        };
        for number in previous.segment_count..segment_count {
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

        upper_nodes.write(files, lane, previous.segment_count)?;
        Ok(prefix)
    }
}
