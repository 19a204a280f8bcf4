//! The write-ahead log's inactive files: filled ones that lanes still need, and spare ones.

use std::collections::VecDeque;
use std::io;

use parking_lot::Mutex;

use super::WalPosition;
use super::file::{WalFile, get_file_name};
use crate::StoreOptions;
use crate::disk::Placement;
use crate::error::ignore_damage;
use crate::files::Files;

/// Each restart adds a small file, so the file count needs a limit of its own.
const MAX_SMALL_FILE_COUNT: usize = 32;
const FILE_GROWTH_FACTOR: u64 = 4;

/// A file that receives no more records.
#[derive(Clone, Copy)]
pub(super) struct RetiredFile {
    pub sequence: u64,
    pub length: u64,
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
    next_sequence: u64,
    /// The length of the spare file that the writer has asked for.
    requested_length: Option<u64>,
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
            let sequence = self.allocate_sequence();
            self.add_spare_file(WalFile::preallocate(&self.files, sequence, length)?);
        }
        Ok(())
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
    pub fn release_oldest_file(&self) -> io::Result<()> {
        let Some(file) = self.state.lock().retired_files.front().copied() else { return Ok(()) };
        let spare_bytes: u64 = self.state.lock().spare_files.iter().map(|file| file.length).sum();
        let name = get_file_name(file.sequence);
        if file.length < self.max_file_bytes || spare_bytes >= self.max_retired_bytes / 2 {
            self.files.disk.remove_file(&name)?;
            self.state.lock().retired_files.pop_front();
            return Ok(());
        }
        let sequence = self.allocate_sequence();
        let renamed = self.files.disk.rename_file(&name, &get_file_name(sequence));
        let is_renamed = ignore_damage(renamed)?.is_some();
        self.state.lock().retired_files.pop_front();
        if is_renamed {
            self.add_spare_file(WalFile::open(&self.files, sequence)?);
        }
        Ok(())
    }

    fn allocate_sequence(&self) -> u64 {
        let mut state = self.state.lock();
        state.next_sequence += 1;
        state.next_sequence - 1
    }

    fn add_spare_file(&self, file: WalFile) {
        let mut state = self.state.lock();
        state.spare_files.push_back(file);
        state.requested_length = None;
    }
}
