//! Writes and syncs one batch of records at the end of the write-ahead log.

use bytes::Bytes;

use super::file::{FileEnd, Nonce, WAL_FORMAT, WalFile, WalHeader};
use super::pool::{FilePool, RetiredFile};
use super::{QueuedRecord, WalPosition};
use crate::checksum::{RECORD_HEADER_BYTES, append_record};
use crate::error::{Result, StoreError};
use crate::files::Files;

/// A batch is written in parts of about this size, which stay in the CPU cache.
const WRITE_BYTES: usize = 256 << 10;
const RECORD_OVERHEAD_BYTES: usize = RECORD_HEADER_BYTES + size_of::<Nonce>();
/// The first record of each batch. See [`WalHeader::has_batch_after`].
static BATCH_MARKER: QueuedRecord = QueuedRecord { prefix: Vec::new(), body: Bytes::new() };

fn prepend_marker(records: &[QueuedRecord]) -> impl Iterator<Item = &QueuedRecord> {
    std::iter::once(&BATCH_MARKER).chain(records)
}

pub(super) struct WalWriter {
    files: Files,
    file: WalFile,
    previous_end: FileEnd,
    nonce: Nonce,
    /// The end of the durable records in `file`; zero until its header is written.
    offset: u64,
    buffer: Vec<u8>,
}

impl WalWriter {
    pub fn new(files: Files, file: WalFile, previous_end: FileEnd) -> Self {
        let nonce = files.disk.generate_nonce();
        Self { files, file, previous_end, nonce, offset: 0, buffer: Vec::new() }
    }

    /// Continues `file`, whose records have `nonce` and end at `offset`. Only zeros may follow them.
    pub fn resume(files: Files, file: WalFile, nonce: Nonce, offset: u64) -> Self {
        Self { files, file, previous_end: FileEnd::default(), nonce, offset, buffer: Vec::new() }
    }

    /// Makes `records` durable and returns their size. After [`StoreError::Full`] the call can be
    /// repeated; every other failure is [`StoreError::Poisoned`].
    pub fn commit_batch(
        &mut self,
        pool: &FilePool,
        first_position: WalPosition,
        records: &[QueuedRecord],
    ) -> Result<u64> {
        let batch_bytes = prepend_marker(records)
            .map(|record| (RECORD_OVERHEAD_BYTES + record.prefix.len() + record.body.len()) as u64)
            .sum();
        if self.offset > 0 && self.offset + batch_bytes > self.file.length {
            self.try_rotate(pool, first_position);
        }
        let end_offset = self.write_records(records).map_err(|error| match error.into() {
            StoreError::Io { cause, .. } => StoreError::Poisoned { cause },
            error => error,
        })?;
        let synced = self.file.handle.sync_data();
        synced.map_err(|error| StoreError::Poisoned { cause: error.to_string() })?;
        self.offset = end_offset;
        self.file.length = self.file.length.max(end_offset);
        // Shows a start that this batch was durable. The next batch begins with the same bytes, and
        // reports any error.
        if let Ok(marker_end) = self.write_records(&[]) {
            self.file.length = self.file.length.max(marker_end);
        }
        if self.offset > self.file.length / 4 {
            pool.request_spare_file(self.file.length);
        }
        Ok(batch_bytes)
    }

    pub fn get_durable_end(&self) -> FileEnd {
        FileEnd { sequence: self.file.sequence, offset: self.offset }
    }

    /// Without a spare file the active one grows, so a commit never waits for maintenance.
    pub fn try_rotate(&mut self, pool: &FilePool, end_position: WalPosition) {
        let WalFile { sequence, length, .. } = self.file;
        let active_file = RetiredFile { sequence, length, end_offset: self.offset, end_position };
        if let Some(file) = pool.rotate_file(active_file) {
            self.previous_end = self.get_durable_end();
            self.file = file;
            self.nonce = self.files.disk.generate_nonce();
            self.offset = 0;
        }
    }

    /// Returns the offset after the last record.
    fn write_records(&mut self, records: &[QueuedRecord]) -> std::io::Result<u64> {
        let (sequence, mut offset) = (self.file.sequence, self.offset);
        self.buffer.clear();
        if offset == 0 {
            let header =
                WalHeader { sequence, previous_end: self.previous_end, nonce: Some(self.nonce) };
            self.files.append_envelope(&mut self.buffer, WAL_FORMAT, header);
        }
        for (index, record) in prepend_marker(records).enumerate() {
            append_record(&mut self.buffer, sequence, |output| {
                output.extend_from_slice(&self.nonce);
                output.extend_from_slice(&record.prefix);
                output.extend_from_slice(&record.body);
            });
            if self.buffer.len() >= WRITE_BYTES || index == records.len() {
                self.file.handle.write_at(offset, &self.buffer)?;
                offset += self.buffer.len() as u64;
                self.buffer.clear();
            }
        }
        Ok(offset)
    }
}
