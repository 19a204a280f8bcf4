//! The write-ahead log's inactive files: filled ones that lanes still need, and spare ones.

use std::collections::VecDeque;
use std::io;

use parking_lot::Mutex;

use super::WalPosition;
use super::file::{FileEnd, WalFile, get_file_name, is_header_damaged};
use crate::StoreOptions;
use crate::disk::Placement;
use crate::error::ignore_unreadable;
use crate::files::Files;

/// Each restart adds a small file, so the file count needs a limit of its own.
const MAX_SMALL_FILE_COUNT: usize = 32;
const FILE_GROWTH_FACTOR: u64 = 4;
/// The kernel writes a whole page without reading the device first.
const PAGE_BYTES: u64 = 4096;

/// A file that receives no more records.
#[derive(Clone, Copy)]
pub(super) struct RetiredFile {
    pub sequence: u64,
    pub length: u64,
    /// The offset after the file's last record.
    pub end_offset: u64,
    /// The position after the file's last record.
    pub end_position: WalPosition,
}

/// Tracks inactive files. At most one thread at a time calls the methods that do I/O.
pub(crate) struct FilePool {
    files: Files,
    max_file_bytes: u64,
    max_retired_bytes: u64,
    state: Mutex<PoolState>,
}

struct PoolState {
    retired_files: VecDeque<RetiredFile>,
    /// In rising sequence order.
    spare_files: VecDeque<WalFile>,
    /// Rises only when a spare file is added. A failed attempt may leave a file with this number,
    /// which the next attempt replaces.
    next_sequence: u64,
    /// The length of the spare file that the writer has asked for.
    requested_length: Option<u64>,
    /// The last file that is known to be damaged, until it has been removed.
    damaged_sequence: Option<u64>,
}

impl FilePool {
    pub(super) fn new(
        files: Files,
        options: &StoreOptions,
        retired_files: Vec<RetiredFile>,
        next_sequence: u64,
    ) -> Self {
        Self {
            files,
            max_file_bytes: options.wal_file_bytes as u64,
            max_retired_bytes: options.max_wal_bytes as u64,
            state: Mutex::new(PoolState {
                retired_files: retired_files.into(),
                spare_files: VecDeque::new(),
                next_sequence,
                requested_length: None,
                damaged_sequence: None,
            }),
        }
    }

    /// Asks maintenance for a successor to the active file of `active_length` bytes.
    pub(super) fn request_spare_file(&self, active_length: u64) {
        let mut state = self.state.lock();
        if state.spare_files.is_empty() {
            let length = (active_length * FILE_GROWTH_FACTOR).min(self.max_file_bytes);
            state.requested_length = Some(length);
        }
    }

    /// Retires the active file and returns its successor, if there is a spare file.
    pub(super) fn rotate_file(&self, active_file: RetiredFile) -> Option<WalFile> {
        let mut state = self.state.lock();
        let spare_file = state.spare_files.pop_front()?;
        state.retired_files.push_back(active_file);
        Some(spare_file)
    }

    pub fn needs_spare_file(&self) -> bool {
        self.state.lock().requested_length.is_some()
    }

    /// Preallocates the requested spare file, unless that would leave less than `reserve_bytes`.
    pub fn prepare_spare_file(&self, reserve_bytes: u64) -> io::Result<()> {
        let Some(length) = self.state.lock().requested_length.take() else { return Ok(()) };
        if self.files.disk.get_available_bytes(Placement::Primary)? >= reserve_bytes + length {
            self.create_spare_file(length)?;
        }
        Ok(())
    }

    /// Preallocates a small spare file if there is none. It may use the reserve.
    pub(super) fn ensure_spare_file(&self) -> io::Result<()> {
        let has_spare_file = !self.state.lock().spare_files.is_empty();
        if has_spare_file { Ok(()) } else { self.create_spare_file(self.max_file_bytes / 16) }
    }

    /// Zeroes the first page of each spare file in which a start could take damage for lost records.
    pub(super) fn scrub_spare_files(&self) -> io::Result<()> {
        let spare_files = self.state.lock().spare_files.clone();
        for file in spare_files {
            let uncached = WalFile::open(&self.files.bypass_cache(), file.sequence);
            let start = ignore_unreadable(uncached.and_then(|file| file.read_start()))?;
            if start.is_some_and(|bytes| !is_header_damaged(&bytes)) {
                continue;
            }
            // The lock keeps the writer from taking the file during the write.
            let state = self.state.lock();
            if state.spare_files.iter().any(|spare| spare.sequence == file.sequence) {
                file.handle.write_at(0, &vec![0; file.length.min(PAGE_BYTES) as usize])?;
                file.handle.sync_data()?;
            }
        }
        Ok(())
    }

    pub(super) fn mark_damaged(&self, sequence: u64) {
        let mut state = self.state.lock();
        state.damaged_sequence = state.damaged_sequence.max(Some(sequence));
    }

    pub fn get_damaged_sequence(&self) -> Option<u64> {
        self.state.lock().damaged_sequence
    }

    /// Returns the end position of the last damaged file, if that is retired.
    pub fn get_damaged_file_end(&self) -> Option<WalPosition> {
        let state = self.state.lock();
        let is_damaged = |file: &&RetiredFile| Some(file.sequence) == state.damaged_sequence;
        state.retired_files.iter().find(is_damaged).map(|file| file.end_position)
    }

    /// Returns the end of each retired file, oldest first.
    pub(super) fn list_file_ends(&self) -> Vec<FileEnd> {
        let get_end =
            |file: &RetiredFile| FileEnd { sequence: file.sequence, offset: file.end_offset };
        self.state.lock().retired_files.iter().map(get_end).collect()
    }

    /// Returns the end position of the oldest retired file.
    pub fn get_oldest_file_end(&self) -> Option<WalPosition> {
        self.state.lock().retired_files.front().map(|file| file.end_position)
    }

    /// Whether the lanes that need the oldest file should be moved off it. The size limit is at
    /// least twice the unsealed blocks, because logging those again could never get below them.
    pub fn is_over_limit(&self, get_unsealed_bytes: impl FnOnce() -> u64) -> bool {
        let state = self.state.lock();
        let lengths = state.retired_files.iter().map(|file| file.length);
        let retired_bytes: u64 = lengths.clone().sum();
        let small_file_count = lengths.filter(|length| *length < self.max_file_bytes).count();
        drop(state);
        small_file_count > MAX_SMALL_FILE_COUNT
            || (retired_bytes > self.max_retired_bytes && retired_bytes > 2 * get_unsealed_bytes())
    }

    /// Recycles or removes the oldest retired file, whose records must all be superseded durably.
    /// The file stays the oldest until its name is durably gone, so the log never has a gap.
    pub fn release_oldest_file(&self) -> io::Result<()> {
        let state = self.state.lock();
        let Some(file) = state.retired_files.front().copied() else { return Ok(()) };
        let spare_bytes: u64 = state.spare_files.iter().map(|file| file.length).sum();
        let is_reusable = file.length >= self.max_file_bytes
            && spare_bytes < self.max_retired_bytes / 2
            && state.damaged_sequence.is_none();
        let (name, sequence) = (get_file_name(file.sequence), state.next_sequence);
        drop(state);
        let is_renamed =
            is_reusable && self.files.disk.rename_file(&name, &get_file_name(sequence)).is_ok();
        if !is_renamed {
            self.files.disk.remove_file(&name)?;
        }
        let mut state = self.state.lock();
        state.retired_files.pop_front();
        state.damaged_sequence.take_if(|damaged| *damaged <= file.sequence);
        drop(state);
        if is_renamed {
            self.add_spare_file(WalFile::open(&self.files, sequence)?);
        }
        Ok(())
    }

    fn create_spare_file(&self, length: u64) -> io::Result<()> {
        let sequence = self.state.lock().next_sequence;
        WalFile::preallocate(&self.files, sequence, length).map(|file| self.add_spare_file(file))
    }

    fn add_spare_file(&self, file: WalFile) {
        let mut state = self.state.lock();
        state.next_sequence = file.sequence + 1;
        state.spare_files.push_back(file);
        state.requested_length = None;
    }
}
