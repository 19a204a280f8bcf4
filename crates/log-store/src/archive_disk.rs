//! The disk as the archive uses it: the store's envelopes, pacing, reserve and count of damage.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::disk::{Disk, DiskFile, Placement};
use crate::error::{Result, StoreError};
use crate::files::{Files, Format};

/// Every call but [`Self::disk`] and [`Self::record_damage`] blocks.
#[derive(Clone)]
pub struct ArchiveDisk {
    pub(crate) files: Files,
    pub(crate) reserve_bytes: u64,
    /// It wraps, so that later calls replace the empty files that crashes have left.
    pub(crate) temporary_file_number: Arc<AtomicU8>,
}

impl ArchiveDisk {
    pub fn disk(&self) -> &dyn Disk {
        &*self.files.disk
    }

    pub fn record_damage(&self) {
        self.files.damage_counter.record_damage();
    }

    /// Returns `None` if the file is missing or damaged.
    pub fn read_value<T: BorshDeserialize>(&self, name: &str, format: Format) -> Result<Option<T>> {
        self.files.read_value(name, format)
    }

    /// Atomically and durably replaces the file `name` in the data directory.
    pub fn write_value(
        &self,
        name: &str,
        format: Format,
        value: impl BorshSerialize,
    ) -> Result<()> {
        self.files.write_value(name, format, value)
    }

    /// Fails with [`StoreError::Full`] if `byte_count` further bytes would take from the reserve.
    pub fn check_space(&self, byte_count: u64) -> Result<()> {
        let available_bytes = self.files.disk.get_available_bytes(Placement::AnyVolume)?;
        let has_space = available_bytes.saturating_sub(byte_count) >= self.reserve_bytes;
        has_space.then_some(()).ok_or(StoreError::Full)
    }

    /// Durably writes `bytes` to the file `name`, after its first `offset` bytes, which must exist.
    /// At offset 0 it creates the file anew.
    pub fn write_at_end(&self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        if offset == 0 {
            self.files.create_writer(name, Placement::AnyVolume)?.commit()?;
        }
        let file = self.files.disk.open_file(name)?;
        if file.get_length()? < offset {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        self.write_in_steps(&*file, offset, bytes)?;
        file.discard_cache();
        Ok(())
    }

    /// Returns how many files of [`Self::write_temporary_file`] may be in use at once. Does no I/O.
    pub fn get_max_temporary_file_count(&self) -> usize {
        self.files.limits.temporary_count
    }

    /// Returns a file without a name that holds `bytes`. Maintenance frees it after its last use.
    pub fn write_temporary_file(&self, bytes: &[u8]) -> Result<Arc<dyn DiskFile>> {
        self.check_space(bytes.len() as u64)?;
        let number = self.temporary_file_number.fetch_add(1, Ordering::Relaxed);
        let name = format!("archive/copy-{number}.tmp");
        let file = self.files.disk.create_file(&name, Placement::AnyVolume)?;
        self.files.disk.remove_file(&name)?;
        self.files.add_removed_file(file.clone());
        // The kernel would write unsynced bytes back all at once, and delay the write-ahead log.
        self.write_in_steps(&*file, 0, bytes)?;
        Ok(file)
    }

    fn write_in_steps(&self, file: &dyn DiskFile, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let (mut position, mut seen_sync_count) = (offset, 0);
        for step in bytes.chunks(self.files.pacer.get_step_bytes()) {
            if position > offset {
                self.files.yield_disk(&mut seen_sync_count);
            }
            file.write_at(position, step)?;
            file.sync_data()?;
            position += step.len() as u64;
        }
        Ok(())
    }
}
