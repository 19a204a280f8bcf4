//! One locked directory of a [`DirectoryDisk`](super::DirectoryDisk), and whether it takes writes.

use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use super::directory_sync::Directories;
use super::statistics::{FillRate, WriteTimer};
use super::{DiskFile, VolumeStatus};
use crate::error::is_resource_exhaustion;

const LOCK_FILE_NAME: &str = "store.lock";
const PROBE_FILE_NAME: &str = "store.probe";
const MIN_LOGGED_SYNC_TIME: Duration = Duration::from_millis(5);
/// A failed volume is tried again this long after its last failure.
const PROBE_INTERVAL: Duration = Duration::from_secs(5);
const STALL_TIMEOUT: Duration = Duration::from_secs(3);

pub(super) struct Volume {
    pub path: PathBuf,
    _lock_file: File,
    /// The last failed write and its time, until a probe succeeds.
    failure: Mutex<Option<(String, Instant)>>,
    fill_rate: Mutex<FillRate>,
    pub write_timer: WriteTimer,
    pub directories: Directories,
}

impl Volume {
    /// Creates and locks the directory at `path`.
    pub fn open(path: &Path) -> io::Result<Arc<Self>> {
        let open = || {
            let directories = Directories::default();
            directories.create_directory(&std::path::absolute(path)?)?;
            // Tombstones name their files by this path.
            let path = path.canonicalize()?;
            Ok(Arc::new(Self {
                _lock_file: lock_directory(&path)?,
                failure: Mutex::default(),
                fill_rate: Mutex::new(FillRate::new(Instant::now())),
                write_timer: WriteTimer::default(),
                directories,
                path,
            }))
        };
        open().map_err(|error: io::Error| {
            let message = format!("cannot use directory {}: {error}", path.display());
            io::Error::new(error.kind(), message)
        })
    }

    pub fn query_available_bytes(&self) -> io::Result<u64> {
        Ok(self.write_timer.run_write(|| query_space(&self.path))?.0)
    }

    pub fn has_failed(&self) -> bool {
        self.failure.lock().is_some()
    }

    pub fn is_stalled(&self) -> bool {
        self.write_timer.get_times().pending >= STALL_TIMEOUT
    }

    /// Records the failure of a modifying operation, unless its cause lies outside the volume.
    pub fn record_failure(&self, error: &io::Error) {
        if is_resource_exhaustion(error) {
            return;
        }
        if self.failure.lock().replace((error.to_string(), Instant::now())).is_none() {
            tracing::error!(volume = %self.path.display(), %error, "cannot write to a volume");
        }
    }

    /// Measures the volume, and finds out whether it has failed or recovered.
    pub fn check_status(&self) -> VolumeStatus {
        self.write_timer.run_write(|| self.measure_status())
    }

    fn measure_status(&self) -> VolumeStatus {
        let failure_age = self.failure.lock().as_ref().map(|(_, time)| time.elapsed());
        let result = match failure_age {
            None => {
                rustix::fs::access(&self.path, rustix::fs::Access::WRITE_OK).map_err(Into::into)
            }
            Some(age) if age >= PROBE_INTERVAL => self.probe_writes(),
            Some(_) => Ok(()),
        };
        result.unwrap_or_else(|error| self.record_failure(&error));
        let (available_bytes, total_bytes) = query_space(&self.path).unwrap_or_default();
        let fill_bytes_per_second =
            self.fill_rate.lock().record_sample(Instant::now(), available_bytes);
        VolumeStatus {
            path: self.path.display().to_string(),
            available_bytes,
            total_bytes,
            fill_bytes_per_second,
            error: self.failure.lock().as_ref().map(|(error, _)| error.clone()),
        }
    }

    fn probe_writes(&self) -> io::Result<()> {
        let path = self.path.join(PROBE_FILE_NAME);
        let file = File::create(&path)?;
        let written = file.write_all_at(&[0; 4096], 0).and_then(|()| file.sync_data());
        written.and(fs::remove_file(path))?;
        *self.failure.lock() = None;
        tracing::info!(volume = %self.path.display(), "a failed volume takes writes again");
        Ok(())
    }
}

/// An open file that reports failed writes to its volume.
pub(super) struct VolumeFile {
    pub file: File,
    pub volume: Arc<Volume>,
}

impl DiskFile for VolumeFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.volume.write_timer.run_write(|| self.file.read_exact_at(buffer, offset))
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let result = self.volume.write_timer.run_write(|| self.file.write_all_at(bytes, offset));
        result.inspect_err(|error| self.volume.record_failure(error))
    }

    fn sync_data(&self) -> io::Result<()> {
        let start = Instant::now();
        self.volume.write_timer.run_sync(|| self.file.sync_data()).inspect_err(|error| {
            // Linux marks a page clean even if its writeback failed. A restarted node would read that
            // page from the cache, sync it without an error, and take it for durable.
            self.discard_cache();
            self.volume.record_failure(error);
        })?;
        let elapsed = start.elapsed();
        if elapsed > MIN_LOGGED_SYNC_TIME {
            tracing::debug!(target: "pauses", wall_us = elapsed.as_micros() as u64, "slow fsync");
        }
        Ok(())
    }

    fn discard_cache(&self) {
        discard_pages(&self.file);
    }

    fn truncate(&self, length: u64) -> io::Result<()> {
        // A file that a failed volume did not release, or that someone has linked, still has a name.
        if self.file.metadata()?.nlink() > 0 {
            return Err(ErrorKind::ResourceBusy.into());
        }
        self.volume.write_timer.run_write(|| self.file.set_len(length))
    }

    fn get_length(&self) -> io::Result<u64> {
        Ok(self.file.metadata()?.len())
    }
}

/// Drops the clean pages of the whole `file`. For a range, Linux would keep every folio that crosses its ends.
#[cfg_attr(not(target_os = "linux"), allow(unused_variables))]
pub(super) fn discard_pages(file: &File) {
    // It fails only for a pipe or invalid arguments.
    #[cfg(target_os = "linux")]
    let _ = rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed);
}

/// Returns the free and the total bytes.
fn query_space(directory: &Path) -> io::Result<(u64, u64)> {
    let statistics = rustix::fs::statvfs(directory)?;
    let count_bytes = |block_count: u64| block_count.saturating_mul(statistics.f_frsize);
    Ok((count_bytes(statistics.f_bavail), count_bytes(statistics.f_blocks)))
}

fn lock_directory(directory: &Path) -> io::Result<File> {
    let path = directory.join(LOCK_FILE_NAME);
    // A volume that has become read-only still serves its files.
    let file = File::create(&path).or_else(|error| File::open(&path).map_err(|_| error))?;
    match file.try_lock() {
        Ok(()) => Ok(file),
        Err(TryLockError::Error(error)) => Err(error),
        Err(TryLockError::WouldBlock) => Err(io::Error::new(
            ErrorKind::ResourceBusy,
            format!("another storage node holds {LOCK_FILE_NAME}"),
        )),
    }
}
