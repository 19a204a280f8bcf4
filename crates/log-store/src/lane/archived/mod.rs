//! The segments of a lane that the archive has replaced. The manifest and the index keep naming them,
//! and a read of one goes by height to the archive's files. They are a prefix, except around accepted losses.

mod blocks;
mod deletion;
mod entries;
mod loss;
mod prefix;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use parking_lot::{Mutex, RwLock};
use veract_protocol::Height;

pub use self::loss::ArchiveLoss;
pub(crate) use self::prefix::ArchivedPrefix;
use super::{HeightSet, LaneLog};
use crate::archive_reader::OpenArchiveFile;
use crate::error::{Result, StoreError};
use crate::segment::IndexedBlock;

#[derive(Default)]
pub(super) struct ArchivedState {
    pub prefix: RwLock<Arc<ArchivedPrefix>>,
    /// The deleted segments below this number have no file. Its lock is held by whoever deletes segments.
    pub removed_count: Mutex<u32>,
    /// The height of the snapshot that a start would load, or 0 if that is unknown.
    pub snapshot_height: AtomicU64,
    /// Whether an operator has accepted data loss, and the archive has not yet taken note of that.
    is_loss_accepted: AtomicBool,
    miss_count: AtomicU64,
    /// The blocks that long reads have had so far, by their first height. The archive's cache may
    /// not hold all blocks of such a read at once.
    partial_reads: Mutex<BTreeMap<Height, Vec<Arc<IndexedBlock>>>>,
}

impl LaneLog {
    /// Returns the heights of the deleted segments. Does no I/O.
    pub fn get_deleted_heights(&self) -> HeightSet {
        let (ranges, manifest) =
            (self.get_archived_prefix().list_deleted_ranges(), self.get_manifest());
        ranges.into_iter().map(|numbers| manifest.get_range_heights(numbers)).collect()
    }

    /// Returns the last of [`Self::get_deleted_heights`], or 0. Does no I/O.
    pub fn get_deleted_height(&self) -> Height {
        let end_number = self.get_archived_prefix().find_deleted_end();
        end_number.checked_sub(1).map_or(0, |last| *self.get_manifest().get_heights(last).end())
    }

    /// Returns how many reads have failed with [`StoreError::Fetching`]. A caller that sees only its own
    /// error type can tell from this whether a retry is worthwhile.
    pub fn count_archive_misses(&self) -> u64 {
        self.0.archived.miss_count.load(Ordering::Relaxed)
    }

    pub(super) fn get_archived_prefix(&self) -> Arc<ArchivedPrefix> {
        self.0.archived.prefix.read().clone()
    }

    pub(crate) fn is_segment_deleted(&self, number: u32) -> bool {
        self.0.archived.prefix.read().is_deleted(number)
    }

    /// Returns the error of a read that succeeds once the archive has fetched its bytes.
    pub(super) fn report_archive_miss(&self) -> StoreError {
        self.0.archived.miss_count.fetch_add(1, Ordering::Relaxed);
        StoreError::Fetching
    }

    /// Runs `read` on the file with the block at `height`.
    fn read_archive_file<T>(
        &self,
        height: Height,
        read: impl FnOnce(&OpenArchiveFile) -> std::io::Result<T>,
    ) -> Result<T> {
        let shared = &self.0.shared;
        let file = shared.archive.open_file(&shared.files, self.0.id, height);
        match file.and_then(|file| Ok(read(&file)?)) {
            Err(StoreError::Fetching) => Err(self.report_archive_miss()),
            result => result,
        }
    }
}
