//! A [`Disk`] on a data directory and optional added volumes.

use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use super::{Disk, DiskFile, Placement};

const LOCK_FILE_NAME: &str = "store.lock";
const MIN_LOGGED_SYNC_TIME: Duration = Duration::from_millis(5);

/// Real directories, locked against other processes until this value is dropped.
pub struct DirectoryDisk {
    /// The data directory, then the added volumes.
    volumes: Vec<PathBuf>,
    _lock_files: Vec<File>,
    /// Keeps one thread from using a new directory that another has not yet made durable.
    directory_creation: Mutex<()>,
}

impl DirectoryDisk {
    /// Creates and locks `data_directory` and each of `added_volumes`.
    pub fn open(data_directory: &Path, added_volumes: &[PathBuf]) -> io::Result<Self> {
        let volumes: Vec<PathBuf> = std::iter::once(data_directory)
            .chain(added_volumes.iter().map(PathBuf::as_path))
            .map(std::path::absolute)
            .collect::<io::Result<_>>()?;
        let lock_files = volumes.iter().map(|path| lock_volume(path)).collect::<io::Result<_>>()?;
        Ok(Self { volumes, _lock_files: lock_files, directory_creation: Mutex::default() })
    }

    /// Returns the volume for `placement` and its free bytes.
    fn select_volume(&self, placement: Placement) -> io::Result<(&Path, u64)> {
        let mut selected = (self.volumes[0].as_path(), query_available_bytes(&self.volumes[0])?);
        if placement == Placement::AnyVolume {
            for volume in &self.volumes[1..] {
                // A failed added volume receives no new files; its segments are fetched again.
                let available_bytes = query_available_bytes(volume).unwrap_or(0);
                if available_bytes >= selected.1 {
                    selected = (volume, available_bytes);
                }
            }
        }
        Ok(selected)
    }

    fn find_volume(&self, name: &str) -> io::Result<&PathBuf> {
        self.volumes.iter().find(|volume| volume.join(name).exists()).ok_or_else(|| {
            io::Error::new(ErrorKind::NotFound, format!("file {name} is on no volume"))
        })
    }
}

impl Disk for DirectoryDisk {
    fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        let path = self.find_volume(name)?.join(name);
        Ok(Arc::new(File::options().read(true).write(true).open(path)?))
    }

    fn create_file(&self, name: &str, placement: Placement) -> io::Result<Arc<dyn DiskFile>> {
        self.remove_file(name)?;
        let path = self.select_volume(placement)?.0.join(name);
        let _creation_guard = self.directory_creation.lock();
        create_directory(get_parent(&path))?;
        Ok(Arc::new(File::create_new(path)?))
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        let volume = self.find_volume(old_name)?;
        let new_path = volume.join(new_name);
        fs::rename(volume.join(old_name), &new_path)?;
        sync_parent(&new_path)?;
        let mut other_volumes = self.volumes.iter().filter(|other| *other != volume);
        other_volumes.try_for_each(|other| remove_path(&other.join(new_name)))
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.volumes.iter().try_for_each(|volume| remove_path(&volume.join(name)))
    }

    fn list_files(&self, directory: &str) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        for volume in &self.volumes {
            let path = volume.join(directory);
            let entries = match fs::read_dir(&path) {
                Err(error) if error.kind() == ErrorKind::NotFound => continue,
                result => result?,
            };
            // A killed process leaves names that are visible but not durable.
            for ancestor in path.ancestors().take_while(|ancestor| ancestor.starts_with(volume)) {
                sync_directory(ancestor)?;
            }
            for entry in entries {
                let entry = entry?;
                if !entry.file_type()?.is_dir() {
                    names.extend(entry.file_name().into_string());
                }
            }
        }
        names.sort();
        names.dedup();
        Ok(names)
    }

    fn get_available_bytes(&self, placement: Placement) -> io::Result<u64> {
        Ok(self.select_volume(placement)?.1)
    }

    fn pause_thread(&self, duration: Duration) {
        std::thread::sleep(duration);
    }
}

impl DiskFile for File {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.read_exact_at(buffer, offset)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.write_all_at(bytes, offset)
    }

    fn sync_data(&self) -> io::Result<()> {
        let start = Instant::now();
        File::sync_data(self).inspect_err(|_| discard_clean_pages(self))?;
        let elapsed = start.elapsed();
        if elapsed > MIN_LOGGED_SYNC_TIME {
            tracing::debug!(target: "pauses", wall_us = elapsed.as_micros() as u64, "slow fsync");
        }
        Ok(())
    }

    fn truncate(&self, length: u64) -> io::Result<()> {
        self.set_len(length)
    }

    fn get_length(&self) -> io::Result<u64> {
        Ok(self.metadata()?.len())
    }
}

/// Linux marks a page clean even if its writeback failed. A restarted node would read that page
/// from the cache, sync it without an error, and take it for durable.
fn discard_clean_pages(_file: &File) {
    // The fsync error is the one to report.
    #[cfg(target_os = "linux")]
    let _ = rustix::fs::fadvise(_file, 0, None, rustix::fs::Advice::DontNeed);
}

fn lock_volume(volume: &Path) -> io::Result<File> {
    let describe_error = |error: io::Error| {
        io::Error::new(error.kind(), format!("cannot use directory {}: {error}", volume.display()))
    };
    create_directory(volume).map_err(describe_error)?;
    let file = File::create(volume.join(LOCK_FILE_NAME)).map_err(describe_error)?;
    match file.try_lock() {
        Ok(()) => Ok(file),
        Err(TryLockError::Error(error)) => Err(describe_error(error)),
        Err(TryLockError::WouldBlock) => Err(describe_error(io::Error::new(
            ErrorKind::ResourceBusy,
            format!("another storage node holds {LOCK_FILE_NAME}"),
        ))),
    }
}

fn query_available_bytes(volume: &Path) -> io::Result<u64> {
    let statistics = rustix::fs::statvfs(volume)?;
    Ok(statistics.f_bavail.saturating_mul(statistics.f_frsize))
}

/// Creates `directory` and its missing ancestors, and makes each of them durable.
fn create_directory(directory: &Path) -> io::Result<()> {
    if directory.is_dir() {
        return Ok(());
    }
    create_directory(get_parent(directory))?;
    fs::create_dir_all(directory)?;
    sync_parent(directory)
}

fn remove_path(path: &Path) -> io::Result<()> {
    match fs::remove_file(path) {
        Ok(()) => sync_parent(path),
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        Err(error) => Err(error),
    }
}

fn sync_parent(path: &Path) -> io::Result<()> {
    sync_directory(get_parent(path))
}

fn sync_directory(directory: &Path) -> io::Result<()> {
    File::open(directory)?.sync_all()
}

fn get_parent(path: &Path) -> &Path {
    path.parent().unwrap_or(path)
}
