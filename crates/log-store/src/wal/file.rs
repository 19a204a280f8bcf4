//! One write-ahead log file: its name, header and preallocation.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::checksum::{RECORD_HEADER_BYTES, parse_record, scan_records};
use crate::disk::{DiskFile, Placement};
use crate::error::{Result, StoreError};
use crate::files::{Files, Format};

pub(super) const WAL_FORMAT: Format = Format { magic: *b"VRCT-WAL", version: 4 };
pub(super) const WAL_DIRECTORY: &str = "wal";
pub(super) const WAL_SUFFIX: &str = ".wal";

/// The file with this sequence number holds only an envelope and is never removed. Its version
/// makes earlier releases refuse the directory, even before the first commit.
pub(super) const VERSION_FILE_SEQUENCE: u64 = 0;
/// The format of that file. Its version rises with any change of the directory that earlier releases
/// would misread, and up to 4 it was that of the log.
pub(super) const DIRECTORY_FORMAT: Format = Format { version: 5, ..WAL_FORMAT };

const VERSION_1_FORMAT: Format = Format { version: 1, ..WAL_FORMAT };
/// One sector, which a disk writes whole or not at all.
const MAX_HEADER_BYTES: u64 = 512;
/// A file below this length cannot hold a header and a record.
const MIN_USED_FILE_BYTES: usize = 96;

/// Starts the payload of every record in a file. It is drawn when the file is taken into use, so
/// none of a recycled file's old bytes contains it, whoever chose them.
pub(super) type Nonce = [u8; 16];

/// The envelope at the start of a file. It is written with the file's first records.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct WalHeader {
    /// Also the checksum salt of the file's records.
    pub sequence: u64,
    /// Where the log ended before this file. The log is damaged if recovery finds less than that.
    pub previous_end: FileEnd,
    /// `None` in a file of version 1.
    pub nonce: Option<Nonce>,
}

impl WalHeader {
    /// Parses the header at the start of file `sequence`. Returns `None` for an unused file, whose
    /// header is zeros or that of its former name, and for a damaged header.
    pub fn parse(files: &Files, sequence: u64, bytes: &[u8]) -> Result<Option<Self>> {
        let name = get_file_name(sequence);
        let header = match files.parse_envelope::<Self>(&name, WAL_FORMAT, bytes) {
            Err(StoreError::UnsupportedVersion { found: 1, .. }) => files
                .parse_envelope(&name, VERSION_1_FORMAT, bytes)?
                .map(|(sequence, previous_end)| Self { sequence, previous_end, nonce: None }),
            // Neither version marks the start of a batch, and the blocks of version 2 are canonical.
            Err(StoreError::UnsupportedVersion { found: version @ (2 | 3), .. }) => {
                files.parse_envelope(&name, Format { version, ..WAL_FORMAT }, bytes)?
            }
            result => result?,
        };
        Ok(header.filter(|header| header.sequence == sequence))
    }

    /// Iterates over the valid records of the file `bytes`. Yields each payload without its nonce,
    /// and the record's range in the file. An empty payload marks the start of a batch.
    pub fn scan_records<'a>(
        &'a self,
        bytes: &'a [u8],
    ) -> impl Iterator<Item = (&'a [u8], Range<usize>)> {
        self.scan_records_from(bytes, find_header_end(bytes))
    }

    /// Like [`Self::scan_records`], from the record at `offset`.
    pub fn scan_records_from<'a>(
        &'a self,
        bytes: &'a [u8],
        offset: usize,
    ) -> impl Iterator<Item = (&'a [u8], Range<usize>)> {
        let nonce = self.nonce.as_ref().map_or(&[][..], |nonce| nonce);
        scan_records(bytes, offset, self.sequence).map_while(move |(payload, end)| {
            Some((payload.strip_prefix(nonce)?, end - payload.len() - RECORD_HEADER_BYTES..end))
        })
    }

    /// Finds by their nonce the valid records of the file `bytes` that start after `offset`. Yields
    /// each payload and the record's offset.
    pub fn find_records_after<'a>(
        &'a self,
        bytes: &'a [u8],
        offset: usize,
    ) -> impl Iterator<Item = (&'a [u8], usize)> {
        let suffix = bytes.get(offset + 1 + RECORD_HEADER_BYTES..).unwrap_or_default();
        let indexes = self.nonce.iter().flat_map(|nonce| memchr::memmem::find_iter(suffix, nonce));
        indexes.filter_map(move |index| {
            let (payload, range) = self.scan_records_from(bytes, offset + 1 + index).next()?;
            Some((payload, range.start))
        })
    }

    /// Whether a batch starts after `offset`. A batch is written only when all earlier ones are
    /// durable, so an invalid record at `offset` is then damage, and not a torn write.
    pub fn has_batch_after(&self, bytes: &[u8], offset: usize) -> bool {
        self.find_records_after(bytes, offset).any(|(payload, _)| payload.is_empty())
    }
}

/// Whether the first bytes of a file are neither an envelope nor the zeros of a new file.
pub(super) fn is_header_damaged(bytes: &[u8]) -> bool {
    let start = bytes.get(..MIN_USED_FILE_BYTES).unwrap_or_default();
    start.iter().any(|byte| *byte != 0) && parse_record(bytes, 0).is_err()
}

/// Returns the offset of the first record in the file `bytes`.
pub(super) fn find_header_end(bytes: &[u8]) -> usize {
    scan_records(bytes, 0, 0).next().map_or(0, |(_, end)| end)
}

/// The end of the valid records in a file.
#[derive(Clone, Copy, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct FileEnd {
    pub sequence: u64,
    pub offset: u64,
}

/// An open file under a durable name.
#[derive(Clone)]
pub(super) struct WalFile {
    pub sequence: u64,
    pub handle: Arc<dyn DiskFile>,
    pub length: u64,
}

impl WalFile {
    pub fn open(files: &Files, sequence: u64) -> io::Result<Self> {
        let handle = files.open_file(&get_file_name(sequence))?;
        Ok(Self { sequence, length: handle.get_length()?, handle })
    }

    /// Returns the bytes that hold the header.
    pub fn read_start(&self) -> io::Result<Vec<u8>> {
        self.handle.read_range(0, self.length.min(MAX_HEADER_BYTES) as usize)
    }

    /// Creates a zero-filled file. Overwriting it changes no file system metadata, so fdatasync
    /// needs no journal commit.
    pub fn preallocate(files: &Files, sequence: u64, length: u64) -> io::Result<Self> {
        let mut writer = files.create_writer(&get_file_name(sequence), Placement::Primary)?;
        while writer.get_offset() < length {
            let chunk_length = (length - writer.get_offset()).min(64 << 10) as usize;
            writer.append_with(|output| {
                output.resize(output.len() + chunk_length, 0);
                Ok(())
            })?;
        }
        writer.commit()?;
        Self::open(files, sequence)
    }
}

pub(super) fn get_file_name(sequence: u64) -> String {
    format!("{WAL_DIRECTORY}/{sequence:016}{WAL_SUFFIX}")
}

/// Returns the sequence numbers of the log's files in rising order, given their `stems`.
pub(super) fn parse_sequences<'a>(stems: impl Iterator<Item = &'a str>) -> Vec<u64> {
    let sequences = stems.filter_map(|stem| stem.parse().ok());
    sequences.filter(|sequence| *sequence != VERSION_FILE_SEQUENCE).collect()
}
