//! One write-ahead log file: its name, header and preallocation.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::disk::{DiskFile, Placement};
use crate::files::{Files, Format};

pub(super) const WAL_FORMAT: Format = Format { magic: *b"VRCT-WAL", version: 1 };
pub(super) const WAL_DIRECTORY: &str = "wal";
pub(super) const WAL_SUFFIX: &str = ".wal";

/// The envelope at the start of a file. It is written with the file's first records.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct WalHeader {
    /// Also the checksum salt of the file's records, so that the old records of a recycled file
    /// are invalid.
    pub sequence: u64,
    /// Where the log ended before this file. Recovery cuts the log if it finds less than that.
    pub previous_end: FileEnd,
}

/// The end of the valid records in a file.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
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
