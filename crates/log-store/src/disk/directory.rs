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

use super::directory_sync::get_parent;
use super::uncached::UncachedFile;
use super::volume::{Volume, VolumeFile};
use super::{Disk, DiskFile, Placement, VolumeStatus, WriteTimes};
use crate::error::is_resource_exhaustion;

/// Absolute paths, each followed by a zero byte.
const TOMBSTONE_FILE_NAME: &str = "store.tombstones";

/// Real directories, locked against other processes until this value is dropped.
pub struct DirectoryDisk {
    /// The data directory, then the added volumes.
    volumes: Vec<Arc<Volume>>,
    /// Removed files that are still on an added volume.
    tombstones: Mutex<BTreeSet<PathBuf>>,
}

impl DirectoryDisk {
    /// Creates and locks `data_directory` and each of `added_volumes`.
    pub fn open(data_directory: &Path, added_volumes: &[PathBuf]) -> io::Result<Self> {
        let volumes = std::iter::once(data_directory)
            .chain(added_volumes.iter().map(PathBuf::as_path))
            .map(Volume::open)
            .collect::<io::Result<_>>()?;
        let tombstones = read_tombstones(data_directory)?.into();
        Ok(Self { volumes, tombstones })
    }

    /// Returns the times of each volume, the data directory first. It does no I/O, so it never blocks.
    pub fn list_write_times(&self) -> Vec<WriteTimes> {
        self.volumes.iter().map(|volume| volume.write_timer.get_times()).collect()
    }

    /// Returns the volumes for `placement` with their free bytes, the preferred one last.
    fn rank_volumes(&self, placement: Placement) -> io::Result<Vec<(&Arc<Volume>, u64)>> {
        let mut ranked = vec![(&self.volumes[0], self.volumes[0].query_available_bytes()?)];
        if placement == Placement::AnyVolume {
            let added = self.volumes[1..]
                .iter()
                .filter(|volume| !volume.has_failed() && !volume.is_stalled());
            ranked.extend(
                added.filter_map(|volume| Some((volume, volume.query_available_bytes().ok()?))),
            );
            ranked
                .sort_by_key(|(volume, available_bytes)| (!volume.has_failed(), *available_bytes));
        }
        Ok(ranked)
    }

    /// Returns the first volume that has file `name`. The file is missing only if no volume failed.
    fn find_volume(&self, name: &str) -> io::Result<&Arc<Volume>> {
        let mut first_error = None;
        for volume in &self.volumes {
            let path = volume.path.join(name);
            match read_metadata(volume, &path) {
                Ok(None) => {}
                _ if self.tombstones.lock().contains(&path) => {}
                Ok(Some(_)) => return Ok(volume),
                Err(error) if self.is_primary(volume) => return Err(error),
                Err(error) => first_error = first_error.or(Some(error)),
            }
        }
        Err(first_error.unwrap_or_else(|| {
            io::Error::new(ErrorKind::NotFound, format!("file {name} is on no volume"))
        }))
    }

    fn is_primary(&self, volume: &Arc<Volume>) -> bool {
        Arc::ptr_eq(volume, &self.volumes[0])
    }

    fn create_on_volume(&self, volume: &Arc<Volume>, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        let path = volume.path.join(name);
        volume.directories.create_directory(get_parent(&path))?;
        let file = File::create_new(&path)?;
        self.set_tombstone(&path, false)?;
        Ok(Arc::new(VolumeFile { file, volume: volume.clone() }))
    }

    /// Makes the file `name` on `own_volume` the one that [`Self::find_volume`] finds.
    fn remove_other_copies(&self, own_volume: &Arc<Volume>, name: &str) -> io::Result<()> {
        let mut is_earlier = true;
        for volume in &self.volumes {
            if Arc::ptr_eq(volume, own_volume) {
                is_earlier = false;
            } else if !self.remove_from_volume(volume, name)? && is_earlier {
                self.set_tombstone(&volume.path.join(name), true)?;
            }
        }
        Ok(())
    }

    /// Returns `false` if `volume` is an added one that does not say whether it has file `name`.
    fn remove_from_volume(&self, volume: &Arc<Volume>, name: &str) -> io::Result<bool> {
        let path = volume.path.join(name);
        // A read-only file system refuses to remove even a file that does not exist.
        let result = match read_metadata(volume, &path) {
            Ok(Some(_)) => volume.write_timer.run_write(|| remove_path(volume, &path)),
            // An earlier call may have removed it, and then failed.
            Ok(None) if self.is_primary(volume) => {
                volume.write_timer.run_write(|| volume.directories.retry_failed_syncs(&path))
            }
            Ok(None) => return Ok(true),
            Err(error) if self.is_primary(volume) => Err(error),
            Err(error) => {
                volume.record_failure(&error);
                return Ok(false);
            }
        };
        match result.inspect_err(|error| volume.record_failure(error)) {
            Err(error) if self.is_primary(volume) => Err(error),
            result => self.set_tombstone(&path, result.is_err()).map(|()| true),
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
        self.volumes[0].directories.sync_directory(&self.volumes[0].path)?;
        *tombstones = updated;
        Ok(())
    }
}

impl Disk for DirectoryDisk {
    fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        let volume = self.find_volume(name)?.clone();
        let path = volume.path.join(name);
        let file = match volume
            .write_timer
            .run_write(|| File::options().read(true).write(true).open(&path))
        {
            Err(error) if is_write_protection(&error) => {
                volume.record_failure(&error);
                File::open(path)?
            }
            result => result?,
        };
        Ok(Arc::new(VolumeFile { file, volume }))
    }

    fn open_uncached_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        let volume = self.find_volume(name)?;
        Ok(Arc::new(UncachedFile::open(&volume.path.join(name), volume.clone())?))
    }

    fn create_file(&self, name: &str, placement: Placement) -> io::Result<Arc<dyn DiskFile>> {
        self.remove_file(name)?;
        let mut result = Err(ErrorKind::NotFound.into());
        for (volume, _) in self.rank_volumes(placement)?.into_iter().rev() {
            result = volume.write_timer.run_write(|| self.create_on_volume(volume, name));
            match &result {
                Ok(_) => return self.remove_other_copies(volume, name).and(result),
                Err(error) => volume.record_failure(error),
            }
        }
        result
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        let volume = self.find_volume(old_name)?;
        let new_path = volume.path.join(new_name);
        let rename = || {
            fs::rename(volume.path.join(old_name), &new_path)?;
            volume.directories.sync_directory(get_parent(&new_path))
        };
        volume.write_timer.run_write(rename).inspect_err(|error| volume.record_failure(error))?;
        self.set_tombstone(&new_path, false)?;
        self.remove_other_copies(volume, new_name)
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.volumes.iter().try_for_each(|volume| self.remove_from_volume(volume, name).map(drop))
    }

    fn list_files(&self, directory: &str) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        for (index, volume) in self.volumes.iter().enumerate() {
            let path = volume.path.join(directory);
            if !read_metadata(volume, &path)?
                .is_some_and(|metadata| index == 0 || metadata.is_dir())
            {
                continue;
            }
            // A killed process leaves names that are visible but not durable.
            let mut ancestors = path.ancestors().take_while(|path| path.starts_with(&volume.path));
            let sync_ancestors =
                || ancestors.try_for_each(|path| volume.directories.sync_directory(path));
            match volume.write_timer.run_write(sync_ancestors) {
                Err(error) if index > 0 && !is_resource_exhaustion(&error) => {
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

    fn is_stalled(&self) -> bool {
        self.volumes.iter().any(|volume| volume.is_stalled())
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

/// Returns `None` only if nothing is at `path`.
fn read_metadata(volume: &Volume, path: &Path) -> io::Result<Option<fs::Metadata>> {
    match volume.write_timer.run_write(|| fs::metadata(path)) {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {
            Ok(None)
        }
        result => result.map(Some),
    }
}

fn remove_path(volume: &Volume, path: &Path) -> io::Result<()> {
    match fs::remove_file(path) {
        Ok(()) => volume.directories.sync_directory(get_parent(path)),
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        Err(error) => Err(error),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns a disk on which the last fsync of the directories `a` and `a/b` has failed.
    fn open_disk_with_unsynced_directories(root: &Path) -> DirectoryDisk {
        let disk = DirectoryDisk::open(root, &[]).unwrap();
        let Volume { path, directories, .. } = &*disk.volumes[0];
        for name in ["a", "a/b"] {
            assert!(directories.sync_directory(&path.join(name)).is_err());
        }
        fs::create_dir_all(path.join("a/b")).unwrap();
        disk
    }

    #[test]
    fn listing_creation_and_removal_sync_the_directories_whose_names_may_not_be_durable() {
        let calls: [fn(&DirectoryDisk) -> io::Result<()>; 3] = [
            |disk| disk.list_files("a/b").map(drop),
            |disk| disk.create_file("a/b/file", Placement::Primary).map(drop),
            |disk| disk.remove_file("a/b/removed"),
        ];
        for call in calls {
            let root = tempfile::tempdir().unwrap();
            let disk = open_disk_with_unsynced_directories(root.path());
            call(&disk).unwrap();
            // A retry of an fsync that is still due would fail without the directories.
            let Volume { path, directories, .. } = &*disk.volumes[0];
            fs::remove_dir_all(path.join("a")).unwrap();
            directories.retry_failed_syncs(&path.join("a/b/file")).unwrap();
        }
    }
}
