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
    /// Adds a `file` whose removal is durable. Every reader of it must use a clone of `file`.
    pub fn add_file(&self, file: Arc<dyn DiskFile>) {
        self.0.lock().push(file);
    }

    /// Frees a bounded amount of the files that have no readers left.
    pub fn free_space(&self, files: &Files) -> Result<()> {
        let mut seen_sync_count = 0;
        for _ in 0..MAX_STEP_COUNT {
            let file = self.0.lock().extract_if(.., |file| Arc::strong_count(file) == 1).next();
            let Some(file) = file else { break };
            let length = file.get_length()?;
            // A file that cannot be shortened is closed, which frees it at once if that is possible.
            if length > STEP_BYTES && file.truncate(length - STEP_BYTES).is_ok() {
                self.add_file(file);
                files.yield_disk(&mut seen_sync_count);
            }
        }
        Ok(())
    }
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
        files.removed.add_file(file.clone());
        files.removed.free_space(&files).unwrap();
        assert_eq!(file.read_range(3 * STEP_BYTES, 4).unwrap(), b"last");
        drop(file);
        files.removed.free_space(&files).unwrap();
        assert!(files.removed.0.lock().is_empty());
    }
}
