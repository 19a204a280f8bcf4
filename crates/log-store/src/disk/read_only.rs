//! A [`Disk`] that reads the directories of a store, which may be running, without locking them.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use super::directory::{list_directory, read_tombstones};
use super::{Disk, DiskFile, Placement, VolumeStatus};

/// A data directory and its added volumes. Every modifying call fails.
pub struct ReadOnlyDisk {
    volumes: Vec<PathBuf>,
    tombstones: BTreeSet<PathBuf>,
}

impl ReadOnlyDisk {
    pub fn open(data_directory: &Path, added_volumes: &[PathBuf]) -> io::Result<Self> {
        let volumes = std::iter::once(data_directory)
            .chain(added_volumes.iter().map(PathBuf::as_path))
            .map(|volume| volume.canonicalize().map_err(|error| describe_error(volume, &error)))
            .collect::<io::Result<_>>()?;
        Ok(Self { volumes, tombstones: read_tombstones(data_directory)? })
    }

    fn list_paths(&self, name: &str) -> impl Iterator<Item = PathBuf> {
        let paths = self.volumes.iter().map(move |volume| volume.join(name));
        paths.filter(|path| !self.tombstones.contains(path))
    }
}

impl Disk for ReadOnlyDisk {
    fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        for path in self.list_paths(name) {
            match File::open(&path) {
                Ok(file) => return Ok(Arc::new(ReadOnlyFile(file))),
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                Err(error) => return Err(describe_error(&path, &error)),
            }
        }
        Err(io::Error::new(ErrorKind::NotFound, format!("file {name} is on no volume")))
    }

    fn list_files(&self, directory: &str) -> io::Result<Vec<String>> {
        let mut all_names = BTreeSet::new();
        for path in self.list_paths(directory) {
            let names = match list_directory(&path) {
                Err(error) if error.kind() == ErrorKind::NotFound => continue,
                result => result.map_err(|error| describe_error(&path, &error))?,
            };
            let is_present = |name: &String| !self.tombstones.contains(&path.join(name));
            all_names.extend(names.into_iter().filter(is_present));
        }
        Ok(all_names.into_iter().collect())
    }

    fn create_file(&self, _name: &str, _placement: Placement) -> io::Result<Arc<dyn DiskFile>> {
        refuse_write()
    }

    fn rename_file(&self, _old_name: &str, _new_name: &str) -> io::Result<()> {
        refuse_write()
    }

    fn remove_file(&self, _name: &str) -> io::Result<()> {
        refuse_write()
    }

    fn get_available_bytes(&self, _placement: Placement) -> io::Result<u64> {
        Ok(0)
    }

    fn check_volumes(&self) -> Vec<VolumeStatus> {
        Vec::new()
    }

    fn pause_thread(&self, duration: Duration) {
        std::thread::sleep(duration);
    }
}

struct ReadOnlyFile(File);

impl DiskFile for ReadOnlyFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.0.read_exact_at(buffer, offset)
    }

    fn get_length(&self) -> io::Result<u64> {
        Ok(self.0.metadata()?.len())
    }

    fn write_at(&self, _offset: u64, _bytes: &[u8]) -> io::Result<()> {
        refuse_write()
    }

    fn sync_data(&self) -> io::Result<()> {
        refuse_write()
    }

    fn truncate(&self, _length: u64) -> io::Result<()> {
        refuse_write()
    }
}

pub(super) fn refuse_write<T>() -> io::Result<T> {
    Err(ErrorKind::ReadOnlyFilesystem.into())
}

fn describe_error(path: &Path, error: &io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("cannot read {}: {error}", path.display()))
}
