//! Frees the space of removed files in small steps.
//!
//! Closing a removed file frees all its blocks at once. On a file system that discards freed
//! blocks, every fsync waits for that. See journal/decisions/pauses.md.

use std::sync::Arc;

use parking_lot::Mutex;

use crate::disk::DiskFile;
use crate::error::Result;
use crate::files::Files;

const STEP_BYTES: u64 = 512 << 10;
/// Bounds the time of one maintenance call.
const MAX_STEP_COUNT: usize = 64;

/// Open files that no longer have a name.
#[derive(Default)]
pub(crate) struct RemovedFiles(Mutex<Vec<Arc<dyn DiskFile>>>);

impl RemovedFiles {
    /// Adds `file`. The caller then frees the files without readers that exceed the limit of `files`,
    /// so that no rate of removals can exhaust the descriptors.
    pub fn add_file(&self, files: &Files, file: Arc<dyn DiskFile>) {
        self.0.lock().push(file);
        let mut seen_sync_count = 0;
        while self.0.lock().iter().filter(|file| is_unused(file)).count()
            > files.limits.removed_count
        {
            // The failed step has closed its file, which is all that the caller needs.
            _ = self.run_step(files, &mut seen_sync_count);
        }
    }

    /// Frees a bounded amount of the files that have no readers left.
    pub fn free_space(&self, files: &Files) -> Result<()> {
        let mut seen_sync_count = 0;
        for _ in 0..MAX_STEP_COUNT {
            if !self.run_step(files, &mut seen_sync_count)? {
                break;
            }
        }
        Ok(())
    }

    /// Shortens or closes the next file without readers. Returns `false` if there is none.
    fn run_step(&self, files: &Files, seen_sync_count: &mut u64) -> Result<bool> {
        let file = self.0.lock().extract_if(.., |file| is_unused(file)).next();
        let Some(file) = file else { return Ok(false) };
        let length = file.get_length()?;
        // A file that cannot be shortened is closed, which frees it at once if that is possible.
        if length > STEP_BYTES && file.truncate(length - STEP_BYTES).is_ok() {
            self.0.lock().push(file);
            files.yield_disk(seen_sync_count);
        }
        Ok(true)
    }
}

fn is_unused(file: &Arc<dyn DiskFile>) -> bool {
    Arc::strong_count(file) == 1
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::disk::{MemoryDisk, Placement};

    #[test]
    fn file_is_freed_only_after_its_last_reader() {
        let files = Files::new(Arc::new(MemoryDisk::new(0)), [0; 32]);
        let file = files.disk.create_file("file", Placement::Primary).unwrap();
        file.write_at(3 * STEP_BYTES, b"last").unwrap();
        files.disk.remove_file("file").unwrap();
        files.add_removed_file(file.clone());
        files.removed.free_space(&files).unwrap();
        assert_eq!(file.read_range(3 * STEP_BYTES, 4).unwrap(), b"last");
        drop(file);
        files.removed.free_space(&files).unwrap();
        assert!(files.removed.0.lock().is_empty());
    }

    #[test]
    fn files_without_readers_stay_within_their_limit() {
        let files = Files::new(Arc::new(MemoryDisk::new(0)), [0; 32]);
        for index in 0..3 * files.limits.removed_count as u64 {
            let file = files.disk.create_file("file", Placement::Primary).unwrap();
            file.write_at(index % 3 * STEP_BYTES, b"last").unwrap();
            files.disk.remove_file("file").unwrap();
            files.add_removed_file(file);
            assert!(files.removed.0.lock().len() <= files.limits.removed_count);
        }
    }
}
