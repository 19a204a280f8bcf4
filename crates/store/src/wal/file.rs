//! One write-ahead log file: its name, header and preallocation.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::checksum::{RECORD_HEADER_BYTES, scan_records};
use crate::disk::{DiskFile, Placement};
use crate::error::{Result, StoreError, ignore_damage};
use crate::files::{Files, Format};

pub(super) const WAL_FORMAT: Format = Format { magic: *b"VRCT-WAL", version: 3 };
pub(super) const WAL_DIRECTORY: &str = "wal";
pub(super) const WAL_SUFFIX: &str = ".wal";

/// The file with this sequence number holds only an envelope and is never removed. Its version
/// makes earlier releases refuse the directory, even before the first commit.
pub(super) const VERSION_FILE_SEQUENCE: u64 = 0;

const VERSION_1_FORMAT: Format = Format { version: 1, ..WAL_FORMAT };
/// It differs from the current version only in that its blocks are canonical.
const VERSION_2_FORMAT: Format = Format { version: 2, ..WAL_FORMAT };
const MAX_HEADER_BYTES: u64 = 512;

/// Starts the payload of every record in a file. It is drawn when the file is taken into use, so
/// none of a recycled file's old bytes contains it, whoever chose them.
pub(super) type Nonce = [u8; 16];

/// The envelope at the start of a file. It is written with the file's first records.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct WalHeader {
    /// Also the checksum salt of the file's records.
    pub sequence: u64,
    /// Where the log ended before this file. Recovery cuts the log if it finds less than that.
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
            Err(StoreError::UnsupportedVersion { found: 2, .. }) => {
                files.parse_envelope(&name, VERSION_2_FORMAT, bytes)?
            }
            result => result?,
        };
        Ok(header.filter(|header| header.sequence == sequence))
    }

    /// Like [`Self::parse`], from the disk.
    pub fn read(files: &Files, sequence: u64) -> Result<Option<Self>> {
        let file = WalFile::open(files, sequence)?;
        let length = file.length.min(MAX_HEADER_BYTES) as usize;
        let bytes = ignore_damage(file.handle.read_range(0, length))?.unwrap_or_default();
        Self::parse(files, sequence, &bytes)
    }

    /// Iterates over the valid records of the file `bytes`. Yields each payload without its nonce,
    /// and the record's range in the file.
    pub fn scan_records<'a>(
        &'a self,
        bytes: &'a [u8],
    ) -> impl Iterator<Item = (&'a [u8], Range<usize>)> {
        let nonce = self.nonce.as_ref().map_or(&[][..], |nonce| nonce);
        scan_records(bytes, find_header_end(bytes), self.sequence).map_while(
            move |(payload, end)| {
                Some((payload.strip_prefix(nonce)?, end - payload.len() - RECORD_HEADER_BYTES..end))
            },
        )
    }
}

/// Returns the offset of the first record in the file `bytes`.
pub(super) fn find_header_end(bytes: &[u8]) -> usize {
    scan_records(bytes, 0, 0).next().map_or(0, |(_, end)| end)
}

/// The end of the valid records in a file.
#[derive(Clone, Copy, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) struct FileEnd {
    pub sequence: u64,
    pub offset: u64,
}

/// An open file under a durable name.
pub(super) struct WalFile {
    pub sequence: u64,
    pub handle: Arc<dyn DiskFile>,
    pub length: u64,
}

impl WalFile {
    pub fn open(files: &Files, sequence: u64) -> io::Result<Self> {
        let handle = files.disk.open_file(&get_file_name(sequence))?;
        Ok(Self { sequence, length: handle.get_length()?, handle })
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
