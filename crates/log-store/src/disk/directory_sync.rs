//! The fsyncs that make the names in a volume's directories durable.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;

/// Makes changes to directories durable, also those of an earlier call whose fsync failed.
#[derive(Default)]
pub(super) struct Directories {
    /// The directories whose last fsync failed.
    unsynced: Mutex<BTreeSet<PathBuf>>,
    /// Keeps one thread from using a new directory that another has not yet made durable.
    creation: Mutex<()>,
}

impl Directories {
    /// Creates `directory` and its missing ancestors, and makes each of them durable.
    pub fn create_directory(&self, directory: &Path) -> io::Result<()> {
        let _creation_guard = self.creation.lock();
        let missing = Vec::from_iter(directory.ancestors().take_while(|path| !path.is_dir()));
        for path in missing.into_iter().rev() {
            fs::create_dir_all(path)?;
            self.sync_directory(get_parent(path))?;
        }
        self.retry_failed_syncs(directory)
    }

    pub fn sync_directory(&self, directory: &Path) -> io::Result<()> {
        let result = File::open(directory).and_then(|file| file.sync_all());
        match result {
            Ok(()) => self.unsynced.lock().remove(directory),
            Err(_) => self.unsynced.lock().insert(directory.to_owned()),
        };
        result
    }

    /// Syncs those ancestors of `path` whose last fsync failed.
    pub fn retry_failed_syncs(&self, path: &Path) -> io::Result<()> {
        let is_unsynced = |directory: &&Path| self.unsynced.lock().contains(*directory);
        let mut ancestors = get_parent(path).ancestors().filter(is_unsynced);
        ancestors.try_for_each(|directory| self.sync_directory(directory))
    }
}

pub(super) fn get_parent(path: &Path) -> &Path {
    path.parent().unwrap_or(path)
}
