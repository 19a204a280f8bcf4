//! The file operations that the store needs, on a real directory or in seeded memory.

mod directory;
mod directory_sync;
mod memory;
mod overlay;
mod pool;
mod read_only;
mod statistics;
mod uncached;
mod volume;

use std::io;
use std::sync::Arc;
use std::time::Duration;

pub use directory::DirectoryDisk;
pub use memory::{DiskSnapshot, MemoryDisk};
pub(crate) use overlay::OverlayDisk;
pub(crate) use pool::PooledDisk;
pub use read_only::ReadOnlyDisk;
pub use statistics::WriteTimes;

/// The volumes on which a new file may be created.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Placement {
    /// The data directory.
    Primary,
    /// Whichever volume has the most free space, the data directory included.
    AnyVolume,
}

/// The space and state of one directory of a [`Disk`].
#[derive(Clone, Debug, Default, PartialEq, Eq, serde::Serialize)]
pub struct VolumeStatus {
    pub path: String,
    pub available_bytes: u64,
    pub total_bytes: u64,
    /// How fast the free space has shrunk in about the last minute, whoever wrote. It is 0 in the first minute.
    pub fill_bytes_per_second: u64,
    /// Why the volume takes no writes. It clears within 5 s of the repair.
    pub error: Option<String>,
}

/// A namespace of files. Names are relative paths with `/` separators, unique across volumes.
///
/// A modifying call that fails may have taken effect, durably or not.
pub trait Disk: Send + Sync {
    /// Opens an existing file for reading and writing.
    fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>>;

    /// Opens an existing file, to read its synced bytes from the device and not from the page cache.
    /// The handle reads ahead, so it may miss later writes: use it for one pass.
    fn open_uncached_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.open_file(name).inspect(|file| file.discard_cache())
    }

    /// Creates an empty file, replacing any other of that name. The name is not durable until the
    /// file is renamed.
    fn create_file(&self, name: &str, placement: Placement) -> io::Result<Arc<dyn DiskFile>>;

    /// Renames a file within its directory, replacing `new_name`. Durable on return.
    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()>;

    /// Removes a file if it exists. Durable on return. Open handles stay readable.
    fn remove_file(&self, name: &str) -> io::Result<()>;

    /// Returns the sorted base names of the files directly in `directory`, which need not exist.
    /// The names are durable on return.
    fn list_files(&self, directory: &str) -> io::Result<Vec<String>>;

    /// Returns the free space of the volume that `placement` selects.
    fn get_available_bytes(&self, placement: Placement) -> io::Result<u64>;

    /// Measures each volume, the data directory first, and retries those that have failed.
    fn check_volumes(&self) -> Vec<VolumeStatus>;

    /// Whether a call to some volume has not returned for seconds. Does no I/O.
    fn is_stalled(&self) -> bool {
        false
    }

    /// Returns bytes that nobody who supplies data to the store can predict.
    fn generate_nonce(&self) -> [u8; 16] {
        rand::random()
    }

    /// Blocks the calling thread for `duration`, if operations on this disk take time.
    fn pause_thread(&self, _duration: Duration) {}
}

/// An open file. Calls are positional, so threads can share one handle.
pub trait DiskFile: Send + Sync {
    /// Fills `buffer` from `offset`, or fails with [`io::ErrorKind::UnexpectedEof`].
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;

    /// Writes all of `bytes` at `offset`. A power loss may keep any part of an unsynced write.
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;

    /// Makes all earlier writes and the file length durable.
    fn sync_data(&self) -> io::Result<()>;

    /// Lets the operating system reuse the cache pages of all synced bytes.
    fn discard_cache(&self) {}

    /// Makes later reads return only what is durable, also if the fsync fails.
    ///
    /// A killed process leaves writes that are readable but not durable. If one of its fsyncs failed,
    /// it also leaves clean pages that the disk lacks, which no later fsync writes or reports.
    fn sync_and_discard_cache(&self) -> io::Result<()> {
        let result = self.sync_data();
        self.discard_cache();
        result
    }

    /// Shortens a removed file to `length` bytes. Fails if the file still has a name.
    fn truncate(&self, length: u64) -> io::Result<()>;

    /// Returns the length in bytes.
    fn get_length(&self) -> io::Result<u64>;

    /// Reads `length` bytes from `offset`.
    fn read_range(&self, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; length];
        self.read_at(offset, &mut bytes)?;
        Ok(bytes)
    }

    /// Reads the whole file.
    fn read_all(&self) -> io::Result<Vec<u8>> {
        self.read_range(0, self.get_length()? as usize)
    }
}
