//! A [`Disk`] that shows the lanes' files of another one, and keeps every change in memory.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;

use super::{Disk, DiskFile, MemoryDisk, Placement, VolumeStatus};

const LANE_DIRECTORY_PREFIX: &str = "lane-";

pub(crate) struct OverlayDisk {
    lower: Arc<dyn Disk>,
    upper: MemoryDisk,
    /// The files of `lower` that have been removed or replaced.
    hidden_names: Mutex<BTreeSet<String>>,
}

impl OverlayDisk {
    pub fn new(lower: Arc<dyn Disk>) -> Self {
        Self { lower, upper: MemoryDisk::new(0), hidden_names: Mutex::default() }
    }

    fn is_from_lower(&self, name: &str) -> bool {
        name.starts_with(LANE_DIRECTORY_PREFIX) && !self.hidden_names.lock().contains(name)
    }

    fn hide_file(&self, name: &str) {
        self.hidden_names.lock().insert(name.to_owned());
    }
}

impl Disk for OverlayDisk {
    fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        match self.is_from_lower(name) {
            true => self.lower.open_file(name),
            false => self.upper.open_file(name),
        }
    }

    fn create_file(&self, name: &str, placement: Placement) -> io::Result<Arc<dyn DiskFile>> {
        self.hide_file(name);
        self.upper.create_file(name, placement)
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        self.upper.rename_file(old_name, new_name).inspect(|()| self.hide_file(new_name))
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.hide_file(name);
        self.upper.remove_file(name)
    }

    fn list_files(&self, directory: &str) -> io::Result<Vec<String>> {
        let mut names = BTreeSet::from_iter(self.upper.list_files(directory)?);
        let lower_names = self.lower.list_files(directory)?.into_iter();
        names.extend(lower_names.filter(|name| self.is_from_lower(&format!("{directory}/{name}"))));
        Ok(names.into_iter().collect())
    }

    fn get_available_bytes(&self, placement: Placement) -> io::Result<u64> {
        self.upper.get_available_bytes(placement)
    }

    fn check_volumes(&self) -> Vec<VolumeStatus> {
        self.upper.check_volumes()
    }
}
