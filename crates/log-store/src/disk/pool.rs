//! Bounds the descriptors of the immutable files that a store keeps open: index runs, row files and
//! segments. See journal/decisions/descriptor-pool.md.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;

use super::read_only::refuse_write;
use super::{Disk, DiskFile, Placement, VolumeStatus};
use crate::cache::Cache;
use crate::error::{create_damage_error, is_resource_exhaustion};

/// A [`Disk`] that also has pooled handles, whose descriptors it closes and reopens by name.
///
/// Before a name stops referring to its file, the handles of that file take descriptors outside the pool.
/// So they stay readable, and never read a later file of the same name.
pub(crate) struct PooledDisk {
    inner: Arc<dyn Disk>,
    /// By handle id.
    descriptors: Cache<u64, Arc<dyn DiskFile>>,
    names: Mutex<Names>,
}

#[derive(Default)]
struct Names {
    /// By file name and handle id.
    handles: BTreeMap<(String, u64), Weak<PooledFile>>,
    /// One item for each name that a running call may remove or replace.
    changing: Vec<String>,
    next_id: u64,
}

impl PooledDisk {
    pub fn new(inner: Arc<dyn Disk>, max_descriptor_count: usize) -> Self {
        Self { inner, descriptors: Cache::new(max_descriptor_count, 1), names: Mutex::default() }
    }

    /// Opens an existing file that is never written again.
    pub fn open_pooled_file(self: &Arc<Self>, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        let mut names = self.names.lock();
        if names.changing.iter().any(|changing| changing == name) {
            drop(names);
            return self.inner.open_file(name);
        }
        names.next_id += 1;
        let (key, state) = ((name.to_owned(), names.next_id), State::Named { length: None }.into());
        let file = Arc::new(PooledFile { disk: self.clone(), key: key.clone(), state });
        names.handles.insert(key, Arc::downgrade(&file));
        drop(names);
        file.get_descriptor()?;
        Ok(file)
    }

    /// Runs `change`, which may remove or replace the file `name`, after detaching its handles.
    fn change_name<T>(&self, name: &str, change: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        let mut names = self.names.lock();
        names.changing.push(name.to_owned());
        let handles = names.handles.range((name.to_owned(), 0)..=(name.to_owned(), u64::MAX));
        let handles = Vec::from_iter(handles.filter_map(|(_, handle)| handle.upgrade()));
        drop(names);
        let result = handles.iter().try_for_each(|file| file.detach_name()).and_then(|()| change());
        self.names.lock().changing.extract_if(.., |changing| changing == name).next();
        result
    }
}

impl Disk for PooledDisk {
    fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.inner.open_file(name)
    }

    fn open_uncached_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.inner.open_uncached_file(name)
    }

    fn create_file(&self, name: &str, placement: Placement) -> io::Result<Arc<dyn DiskFile>> {
        self.change_name(name, || self.inner.create_file(name, placement))
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        let rename_file = || self.inner.rename_file(old_name, new_name);
        self.change_name(old_name, || self.change_name(new_name, rename_file))
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.change_name(name, || self.inner.remove_file(name))
    }

    fn list_files(&self, directory: &str) -> io::Result<Vec<String>> {
        self.inner.list_files(directory)
    }

    fn get_available_bytes(&self, placement: Placement) -> io::Result<u64> {
        self.inner.get_available_bytes(placement)
    }

    fn check_volumes(&self) -> Vec<VolumeStatus> {
        self.inner.check_volumes()
    }

    fn is_stalled(&self) -> bool {
        self.inner.is_stalled()
    }

    fn generate_nonce(&self) -> [u8; 16] {
        self.inner.generate_nonce()
    }

    fn pause_thread(&self, duration: Duration) {
        self.inner.pause_thread(duration);
    }
}

struct PooledFile {
    disk: Arc<PooledDisk>,
    /// The file name and the handle id.
    key: (String, u64),
    state: Mutex<State>,
}

enum State {
    /// The name refers to this file. `length` is that of the first opening.
    Named { length: Option<u64> },
    /// The name may be gone. The descriptor is `None` if the file could not be reopened before that.
    Detached(Option<Arc<dyn DiskFile>>),
}

impl PooledFile {
    fn get_descriptor(&self) -> io::Result<Arc<dyn DiskFile>> {
        self.load_descriptor(&mut self.state.lock())
    }

    fn load_descriptor(&self, state: &mut State) -> io::Result<Arc<dyn DiskFile>> {
        let (name, id) = &self.key;
        match state {
            State::Named { length } => self.disk.descriptors.get_or_load(*id, || {
                let file = self.disk.inner.open_file(name)?;
                let actual = file.get_length()?;
                match *length.get_or_insert(actual) {
                    expected if expected == actual => Ok((file, 1)),
                    expected => Err(create_damage_error(format!(
                        "file {name} has {actual} bytes instead of {expected}"
                    ))),
                }
            }),
            State::Detached(file) => file.clone().ok_or_else(|| {
                io::Error::new(ErrorKind::NotFound, format!("file {name} has been removed"))
            }),
        }
    }

    /// Fails only for a lack of descriptors or memory, so that an unreadable file can be replaced.
    fn detach_name(&self) -> io::Result<()> {
        let mut state = self.state.lock();
        *state = match self.load_descriptor(&mut state) {
            Err(error) if is_resource_exhaustion(&error) => return Err(error),
            result => State::Detached(result.ok()),
        };
        self.disk.descriptors.remove(&self.key.1);
        Ok(())
    }
}

impl DiskFile for PooledFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.get_descriptor()?.read_at(offset, buffer)
    }

    fn write_at(&self, _offset: u64, _bytes: &[u8]) -> io::Result<()> {
        refuse_write()
    }

    fn sync_data(&self) -> io::Result<()> {
        refuse_write()
    }

    fn discard_cache(&self) {
        self.get_descriptor().iter().for_each(|file| file.discard_cache());
    }

    fn truncate(&self, length: u64) -> io::Result<()> {
        self.get_descriptor()?.truncate(length)
    }

    fn get_length(&self) -> io::Result<u64> {
        self.get_descriptor()?.get_length()
    }
}

impl Drop for PooledFile {
    fn drop(&mut self) {
        self.disk.names.lock().handles.remove(&self.key);
        self.disk.descriptors.remove(&self.key.1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::disk::MemoryDisk;

    fn write_file(disk: &dyn Disk, name: &str, bytes: &[u8]) {
        disk.create_file(name, Placement::Primary).unwrap().write_at(0, bytes).unwrap();
    }

    /// Returns a disk and a handle of its file `file`, whose descriptor is not in the pool.
    fn open_closed_handle() -> (Arc<PooledDisk>, Arc<dyn DiskFile>) {
        let disk = Arc::new(PooledDisk::new(Arc::new(MemoryDisk::new(0)), 8));
        write_file(&*disk, "file", b"old");
        write_file(&*disk, "other", b"new");
        let file = disk.open_pooled_file("file").unwrap();
        disk.descriptors.retain(|_| false);
        (disk, file)
    }

    #[test]
    fn handle_reads_its_own_file_after_every_change_of_its_name() {
        let changes: [fn(&PooledDisk); 5] = [
            |_| {},
            |disk| disk.remove_file("file").unwrap(),
            |disk| disk.rename_file("other", "file").unwrap(),
            |disk| disk.rename_file("file", "other").unwrap(),
            |disk| write_file(disk, "file", b"new"),
        ];
        for change in changes {
            let (disk, file) = open_closed_handle();
            change(&disk);
            disk.descriptors.retain(|_| false);
            assert_eq!(file.read_all().unwrap(), b"old");
            drop(file);
            assert!(disk.names.lock().handles.is_empty() && disk.names.lock().changing.is_empty());
        }
    }

    #[test]
    fn handle_that_is_opened_during_a_replacement_keeps_its_file() {
        let (disk, _) = open_closed_handle();
        let replace_file = || {
            let file = disk.open_pooled_file("file")?;
            disk.inner.rename_file("other", "file").map(|()| file)
        };
        let file = disk.change_name("file", replace_file).unwrap();
        disk.descriptors.retain(|_| false);
        assert_eq!(file.read_all().unwrap(), b"old");
    }

    #[test]
    fn file_that_another_program_has_removed_or_resized_is_damaged() {
        let (disk, file) = open_closed_handle();
        write_file(&*disk.inner, "file", b"longer");
        assert_eq!(file.read_range(0, 3).unwrap_err().kind(), ErrorKind::InvalidData);
        disk.inner.remove_file("file").unwrap();
        write_file(&*disk, "file", b"new");
        assert_eq!(file.read_all().unwrap_err().kind(), ErrorKind::NotFound);
    }
}
