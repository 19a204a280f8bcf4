//! Finding the blocks that hold a message or a record.

use std::io;
use std::ops::{Bound, RangeBounds, RangeInclusive};
use std::sync::Arc;

use veract_protocol::{HashedEntry, Height, MessageId, ProcessId, RecordKey};

use super::LaneLog;
use crate::error::{Result, StoreError, ignore_unreadable};
use crate::index::Run;
use crate::segment::tables::{RECORD_TABLE, decode_record_row, encode_record_row};

pub(super) type RecordRow = (RecordKey, Height);

/// The index of a lane's sealed blocks at one moment.
pub(super) struct IndexView {
    pub runs: Arc<[Arc<Run>]>,
    /// The heights of each segment that `runs` omit, in rising order.
    pub lost_ranges: Vec<RangeInclusive<Height>>,
}

impl LaneLog {
    /// Returns the height of the block that holds `message_id`, if its target is `process` or
    /// `process` is `None`. Blocking.
    pub fn find_message(
        &self,
        message_id: MessageId,
        process: Option<ProcessId>,
    ) -> Result<Option<Height>> {
        let tail_heights = self.0.state.read().get_indexed_tail()?.find_message_heights(message_id);
        let is_match = |entry: &HashedEntry| {
            entry.message_id() == message_id && process.is_none_or(|id| id == entry.process())
        };
        for height in tail_heights {
            // The read fails only if the block was truncated in the meantime.
            if self.read_block(height).is_ok_and(|block| block.entries().any(is_match)) {
                return Ok(Some(height));
            }
        }
        let salvaged = self.find_salvaged_messages([message_id].into_iter());
        let salvaged_heights = salvaged.iter().map(|(block, _)| block.height);
        for height in salvaged_heights.chain(self.find_sealed_heights(message_id)?) {
            if self.read_block(height)?.entries().any(is_match) {
                return Ok(Some(height));
            }
        }
        Ok(None)
    }

    /// Returns the first `max_count` records in `keys`, ordered by key and height. Blocking.
    pub fn find_records(
        &self,
        keys: impl RangeBounds<RecordKey>,
        max_count: usize,
    ) -> Result<Vec<(RecordKey, Height)>> {
        let (start, end) = convert_bounds(&keys);
        let state = self.0.state.read();
        let segment_count = state.manifest.get_segment_count();
        let mut rows: Vec<_> =
            state.get_indexed_tail()?.records.range(start..end).take(max_count).copied().collect();
        drop(state);
        rows.extend(self.find_salvaged_records(start..end));
        let start_key = encode_record_row(&start.0, start.1);
        for run in self.get_index_view(segment_count)?.runs.iter() {
            for row in self.check_index(run.scan_from(RECORD_TABLE, &start_key))?.take(max_count) {
                match decode_record_row(self.check_index(row)?) {
                    row if row < end => rows.push(row),
                    _ => break,
                }
            }
        }
        rows.sort_unstable();
        // A block that was sealed during this call appears in both the tail and a run.
        rows.dedup();
        rows.truncate(max_count);
        Ok(rows)
    }

    /// Returns the record in `keys` with the greatest key and height. Blocking.
    pub fn find_last_record(
        &self,
        keys: impl RangeBounds<RecordKey>,
    ) -> Result<Option<(RecordKey, Height)>> {
        let (start, end) = convert_bounds(&keys);
        let state = self.0.state.read();
        let segment_count = state.manifest.get_segment_count();
        let mut last_row = state.get_indexed_tail()?.records.range(start..end).next_back().copied();
        drop(state);
        last_row = last_row.max(self.find_salvaged_records(start..end).into_iter().max());
        let end_key = encode_record_row(&end.0, end.1);
        for run in self.get_index_view(segment_count)?.runs.iter() {
            let row = self.check_index(run.scan_before(RECORD_TABLE, &end_key))?.next();
            last_row = last_row.max(self.check_index(row.transpose())?.map(decode_record_row));
        }
        Ok(last_row.filter(|row| *row >= start))
    }

    /// Returns the heights of the accepted losses whose index rows are lost too, in rising order.
    /// [`Self::find_message`], [`Self::find_slots`] and the lookups of records find only salvaged blocks there, so
    /// a caller that reports an absence must rule them out.
    pub fn list_unindexed_losses(&self) -> Result<Vec<RangeInclusive<Height>>> {
        Ok(self.get_index_view(self.get_manifest().get_segment_count())?.lost_ranges)
    }

    /// Returns runs that cover the first `segment_count` segments, except accepted losses. A lookup
    /// in fewer would report stored data as absent.
    pub(super) fn get_index_view(&self, segment_count: u32) -> Result<IndexView> {
        if let Some(runs) = self.0.index.get_complete_runs(segment_count) {
            return Ok(IndexView { runs, lost_ranges: Vec::new() });
        }
        let ((runs, gaps), manifest) =
            (self.0.index.get_partial_runs(segment_count), self.get_manifest());
        let get_lost_range = |number| match self.is_segment_lost(number) {
            true => Ok(manifest.get_heights(number)),
            false => Err(StoreError::IndexRebuilding { lane: self.0.id }),
        };
        let lost_ranges = gaps.into_iter().flatten().map(get_lost_range).collect::<Result<_>>()?;
        Ok(IndexView { runs: runs.into(), lost_ranges })
    }

    /// Converts the result of an index read. A damaged run has marked itself for rebuilding.
    pub(super) fn check_index<T>(&self, result: io::Result<T>) -> Result<T> {
        ignore_unreadable(result)?.ok_or(StoreError::IndexRebuilding { lane: self.0.id })
    }
}

/// Returns an inclusive start and an exclusive end, not below the start. No block has height 0 or
/// `Height::MAX`, so those lie before and after all rows of a key.
fn convert_bounds(keys: &impl RangeBounds<RecordKey>) -> (RecordRow, RecordRow) {
    let start = match keys.start_bound() {
        Bound::Included(key) => (*key, 0),
        Bound::Excluded(key) => (*key, Height::MAX),
        Bound::Unbounded => (RecordKey([0; _]), 0),
    };
    let end = match keys.end_bound() {
        Bound::Included(key) => (*key, Height::MAX),
        Bound::Excluded(key) => (*key, 0),
        Bound::Unbounded => (RecordKey([u8::MAX; _]), Height::MAX),
    };
    (start, end.max(start))
}
