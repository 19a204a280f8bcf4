//! A [`Disk`] on a data directory and optional added volumes.
//!
//! An added volume that refuses writes gets no new files and keeps serving its old ones. Files
//! that it refuses to delete are listed in the data directory, and count as absent.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;

use super::volume::{Volume, VolumeFile};
use super::{Disk, DiskFile, Placement, VolumeStatus, WriteTimes};

/// Absolute paths, each followed by a zero byte.
const TOMBSTONE_FILE_NAME: &str = "store.tombstones";

/// Real directories, locked against other processes until this value is dropped.
pub struct DirectoryDisk {
    /// The data directory, then the added volumes.
    volumes: Vec<Arc<Volume>>,
    /// Removed files that are still on an added volume.
    tombstones: Mutex<BTreeSet<PathBuf>>,
    /// Keeps one thread from using a new directory that another has not yet made durable.
    directory_creation: Mutex<()>,
}

impl DirectoryDisk {
    /// Creates and locks `data_directory` and each of `added_volumes`.
    pub fn open(data_directory: &Path, added_volumes: &[PathBuf]) -> io::Result<Self> {
        let volumes = std::iter::once(data_directory)
            .chain(added_volumes.iter().map(PathBuf::as_path))
            .map(Volume::open)
            .collect::<io::Result<_>>()?;
        let tombstones = read_tombstones(data_directory)?.into();
        Ok(Self { volumes, tombstones, directory_creation: Mutex::default() })
    }

    /// Returns the times of each volume, the data directory first. It does no I/O, so it never blocks.
    pub fn list_write_times(&self) -> Vec<WriteTimes> {
        self.volumes.iter().map(|volume| volume.write_timer.get_times()).collect()
    }

    /// Returns the volumes for `placement` with their free bytes, the preferred one last.
    fn rank_volumes(&self, placement: Placement) -> io::Result<Vec<(&Arc<Volume>, u64)>> {
        let mut ranked = vec![(&self.volumes[0], self.volumes[0].query_available_bytes()?)];
        if placement == Placement::AnyVolume {
            let added = self.volumes[1..].iter().filter(|volume| !volume.has_failed());
            ranked.extend(
                added.filter_map(|volume| Some((volume, volume.query_available_bytes().ok()?))),
            );
            ranked
                .sort_by_key(|(volume, available_bytes)| (!volume.has_failed(), *available_bytes));
        }
        Ok(ranked)
    }

    fn find_volume(&self, name: &str) -> io::Result<&Arc<Volume>> {
        self.volumes.iter().find(|volume| self.has_file(&volume.path.join(name))).ok_or_else(|| {
            io::Error::new(ErrorKind::NotFound, format!("file {name} is on no volume"))
        })
    }

    fn has_file(&self, path: &Path) -> bool {
        path.exists() && !self.tombstones.lock().contains(path)
    }

    fn create_on_volume(&self, volume: &Arc<Volume>, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        let path = volume.path.join(name);
        let _creation_guard = self.directory_creation.lock();
        create_directory(get_parent(&path))?;
        let file = File::create_new(&path)?;
        self.set_tombstone(&path, false)?;
        Ok(Arc::new(VolumeFile { file, volume: volume.clone() }))
    }

    fn remove_from_volume(&self, volume: &Arc<Volume>, name: &str) -> io::Result<()> {
        let path = volume.path.join(name);
        // A read-only file system refuses to remove even a file that does not exist.
        if !path.exists() {
            return Ok(());
        }
        let Err(error) = remove_path(&path) else { return self.set_tombstone(&path, false) };
        volume.record_failure(&error);
        if Arc::ptr_eq(volume, &self.volumes[0]) {
            Err(error)
        } else {
            self.set_tombstone(&path, true)
        }
    }

    /// Durably adds or removes the tombstone of `path`.
    fn set_tombstone(&self, path: &Path, is_present: bool) -> io::Result<()> {
        let mut tombstones = self.tombstones.lock();
        if tombstones.contains(path) == is_present {
            return Ok(());
        }
        let updated = &*tombstones ^ &BTreeSet::from([path.to_owned()]);
        let list_path = self.volumes[0].path.join(TOMBSTONE_FILE_NAME);
        let temporary_path = list_path.with_extension("tmp");
        let mut file = File::create(&temporary_path)?;
        let entries = updated.iter().map(|path| [path.as_os_str().as_bytes(), &[0]].concat());
        file.write_all(&Vec::from_iter(entries.flatten()))?;
        file.sync_all()?;
        fs::rename(temporary_path, &list_path)?;
        sync_parent(&list_path)?;
        *tombstones = updated;
        Ok(())
    }
}

impl Disk for DirectoryDisk {
    fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        let volume = self.find_volume(name)?.clone();
        let path = volume.path.join(name);
        let file = match File::options().read(true).write(true).open(&path) {
            Err(error) if is_write_protection(&error) => {
                volume.record_failure(&error);
                File::open(path)?
            }
            result => result?,
        };
        Ok(Arc::new(VolumeFile { file, volume }))
    }

    fn create_file(&self, name: &str, placement: Placement) -> io::Result<Arc<dyn DiskFile>> {
        self.remove_file(name)?;
        let mut result = Err(ErrorKind::NotFound.into());
        for (volume, _) in self.rank_volumes(placement)?.into_iter().rev() {
            result = self.create_on_volume(volume, name);
            match &result {
                Ok(_) => break,
                Err(error) => volume.record_failure(error),
            }
        }
        result
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        let volume = self.find_volume(old_name)?;
        let new_path = volume.path.join(new_name);
        fs::rename(volume.path.join(old_name), &new_path)
            .and_then(|()| sync_parent(&new_path))
            .inspect_err(|error| volume.record_failure(error))?;
        self.set_tombstone(&new_path, false)?;
        let mut other_volumes = self.volumes.iter().filter(|other| !Arc::ptr_eq(other, volume));
        other_volumes.try_for_each(|other| self.remove_from_volume(other, new_name))
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.volumes.iter().try_for_each(|volume| self.remove_from_volume(volume, name))
    }

    fn list_files(&self, directory: &str) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        for (index, volume) in self.volumes.iter().enumerate() {
            let path = volume.path.join(directory);
            if !path.is_dir() && (index > 0 || !path.try_exists()?) {
                continue;
            }
            // A killed process leaves names that are visible but not durable.
            let mut ancestors = path.ancestors().take_while(|path| path.starts_with(&volume.path));
            match ancestors.try_for_each(sync_directory) {
                Err(error) if index > 0 && is_write_protection(&error) => {
                    volume.record_failure(&error);
                }
                result => result?,
            }
            names.extend(
                list_directory(&path)?
                    .into_iter()
                    .filter(|name| !self.tombstones.lock().contains(&path.join(name))),
            );
        }
        names.sort();
        names.dedup();
        Ok(names)
    }

    fn get_available_bytes(&self, placement: Placement) -> io::Result<u64> {
        Ok(self.rank_volumes(placement)?.last().map_or(0, |(_, available_bytes)| *available_bytes))
    }

    fn check_volumes(&self) -> Vec<VolumeStatus> {
        self.volumes.iter().map(|volume| volume.check_status()).collect()
    }

    fn pause_thread(&self, duration: std::time::Duration) {
        std::thread::sleep(duration);
    }
}

/// Returns the paths of the removed files that the volumes of `data_directory` may still hold.
pub(super) fn read_tombstones(data_directory: &Path) -> io::Result<BTreeSet<PathBuf>> {
    let bytes = match fs::read(data_directory.join(TOMBSTONE_FILE_NAME)) {
        Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
        result => result?,
    };
    let paths = bytes.split(|byte| *byte == 0).filter(|path| !path.is_empty());
    Ok(paths.map(|path| OsStr::from_bytes(path).into()).collect())
}

/// Returns the base names of the files directly in `directory`.
pub(super) fn list_directory(directory: &Path) -> io::Result<Vec<String>> {
    let mut names = Vec::new();
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        if !entry.file_type()?.is_dir() {
            names.extend(entry.file_name().into_string());
        }
    }
    Ok(names)
}

fn is_write_protection(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::ReadOnlyFilesystem | ErrorKind::PermissionDenied)
}

/// Creates `directory` and its missing ancestors, and makes each of them durable.
pub(super) fn create_directory(directory: &Path) -> io::Result<()> {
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
