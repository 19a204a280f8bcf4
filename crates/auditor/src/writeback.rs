//! Syncs the store's tables while they grow.
//!
//! The engine syncs a table of 64 MiB at its end, and a storage node on the same disk then waits for all
//! of it (journal/decisions/auditor.md).

use std::collections::HashMap;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::thread;
use std::time::{Duration, Instant};

const SYNC_INTERVAL: Duration = Duration::from_millis(10);
/// A compaction can follow a write, so the thread ends only once no file has grown for this long.
const IDLE_TIMEOUT: Duration = Duration::from_secs(1);

/// Keeps its thread running.
pub(crate) struct Writeback {
    _owner: Arc<()>,
}

impl Writeback {
    pub fn start(directory: PathBuf) -> Self {
        let owner = Arc::new(());
        let handle = Arc::downgrade(&owner);
        // Without the thread, the engine still syncs each table.
        _ = thread::Builder::new().spawn(move || sync_growing_files(&directory, &handle));
        Self { _owner: owner }
    }
}

fn sync_growing_files(directory: &Path, owner: &Weak<()>) {
    let (mut sizes, mut active_at) = (HashMap::new(), Instant::now());
    while active_at.elapsed() < IDLE_TIMEOUT {
        for entry in fs::read_dir(directory).into_iter().flatten().flatten() {
            let size = entry.metadata().map_or(0, |metadata| metadata.len());
            if sizes.insert(entry.file_name(), size).is_some_and(|previous| previous < size) {
                _ = File::open(entry.path()).and_then(|file| file.sync_data());
                active_at = Instant::now();
            }
        }
        if owner.strong_count() > 0 {
            active_at = Instant::now();
        }
        thread::sleep(SYNC_INTERVAL);
    }
}
