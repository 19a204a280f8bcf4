//! The rows of a lane's admission state that its snapshot omits (journal/decisions/admission-on-disk.md).

mod file;

use std::fmt;
use std::sync::Arc;

use veract_protocol::Result;
use veract_protocol::admission::{
    LaneRow, Row, RowFilter, RowKey, RowSource, StoredRows, create_row_error, merge_rows,
};

pub(crate) use self::file::{DamagedIds, RowFile, RowWriter};

/// A new file absorbs the next older one unless that is this many times as large. So a lane has a
/// logarithmic number of files.
const MERGE_SIZE_RATIO: u64 = 3;

/// Files of rows, the latest first. A row hides those of later files. Clones share the open files,
/// which stay readable after a later snapshot has removed them.
#[derive(Clone, Default)]
pub struct RowFiles(pub(crate) Arc<[Arc<RowFile>]>);

impl fmt::Debug for RowFiles {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_list().entries(self.0.iter().map(|file| file.id)).finish()
    }
}

impl RowFiles {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether a read or the scrub has found damage, so that the state has to be rebuilt.
    pub fn is_damaged(&self) -> bool {
        self.0.iter().any(|file| file.is_damaged())
    }

    /// Returns the length of each file.
    pub fn list_sizes(&self) -> Vec<u64> {
        self.0.iter().map(|file| file.byte_count).collect()
    }

    /// Returns filters that contain the keys of the shard with `shard_index`.
    pub fn list_filters(&self, shard_index: u16) -> impl Iterator<Item = Arc<RowFilter>> {
        let sections = self.0.iter().flat_map(|file| &file.sections);
        let sections = sections.filter(move |section| section.shard_index == shard_index);
        sections.map(|section| section.filter.clone())
    }

    /// Iterates in ascending order from `key` of the shard with `shard_index` to the last shard's end.
    /// Blocking.
    pub fn scan_rows(&self, shard_index: u16, key: RowKey) -> StoredRows<'_> {
        let scans = self
            .0
            .iter()
            .map(|file| file.scan_rows(shard_index, key).map(|row| row.map_err(create_row_error)));
        Box::new(merge_rows(scans.collect()).map(|row| row.map(|(row, _)| row)))
    }

    /// Reads up to `max_length` bytes of one file, at `offset` of the concatenation of all. Blocking.
    pub fn read_bytes(&self, mut offset: u64, max_length: usize) -> crate::Result<Vec<u8>> {
        for file in self.0.iter() {
            if let Some(remaining @ 1..) = file.byte_count.checked_sub(offset) {
                let length = remaining.min(max_length as u64) as usize;
                return Ok(file.check_read(file.file.read_range(offset, length))?);
            }
            offset -= file.byte_count;
        }
        Ok(Vec::new())
    }

    /// Returns the files that a new one with `rows` absorbs, and the others. It absorbs every file that
    /// is not `is_stored`.
    pub(crate) fn split_merged(
        &self,
        rows: &[LaneRow],
        is_stored: impl Fn(u64) -> bool,
    ) -> (Self, &[Arc<RowFile>]) {
        let required_count = self.0.iter().rposition(|file| !is_stored(file.id));
        let mut byte_count = veract_protocol::get_encoded_size(&rows) as u64;
        let merged = self.0.iter().enumerate().take_while(|(index, file)| {
            let is_merged =
                Some(*index) <= required_count || file.byte_count < MERGE_SIZE_RATIO * byte_count;
            byte_count += file.byte_count;
            is_merged
        });
        let (merged, kept) = self.0.split_at(merged.count());
        (Self(merged.into()), kept)
    }
}

impl RowSource for RowFiles {
    fn read_row(&self, shard_index: u16, key: RowKey) -> Result<Option<Row>> {
        let row = self.0.iter().find_map(|file| file.read_row(shard_index, key).transpose());
        row.transpose().map_err(create_row_error)
    }
}
