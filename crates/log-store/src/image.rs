//! Opens a store, which may be running or a backup, as of one moment and without changing it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use veract_protocol::{Height, LaneId, NetworkId, ProcessId, Slot};

use crate::disk::{Disk, OverlayDisk, Placement};
use crate::error::{Result, StoreError};
use crate::files::Files;
use crate::lane::{ArchivedPrefix, Manifest, read_manifests};
use crate::wal::{CapturedFiles, capture_log};
use crate::{Store, StoreOptions};

const MAX_CAPTURE_ATTEMPTS: usize = 100;
const CAPTURE_RETRY_DELAY: Duration = Duration::from_millis(10);

/// The lanes of a store as a crash at one moment would have left them. It has no objects.
pub struct StoreImage {
    pub(crate) source: Files,
    /// Those of `source`, which maintenance of `store` does not change.
    pub(crate) manifests: BTreeMap<LaneId, Manifest>,
    store: Arc<Store>,
}

impl StoreImage {
    /// Reads the write-ahead log of `source` into memory, and fails if it has lost records. Blocking.
    pub fn open(source: Arc<dyn Disk>, network_id: NetworkId) -> Result<Self> {
        let source = Files::new(source, network_id.0);
        let (manifests, log_files) = capture_state(&source)?;
        Self::from_state(source, manifests, log_files)
    }

    pub(crate) fn from_state(
        source: Files,
        manifests: BTreeMap<LaneId, Manifest>,
        log_files: CapturedFiles,
    ) -> Result<Self> {
        let scratch =
            Files::new(Arc::new(OverlayDisk::new(source.disk.clone())), source.network_id);
        for (name, bytes) in log_files {
            let file = scratch.disk.create_file(&name, Placement::Primary)?;
            file.write_at(0, &bytes)?;
        }
        manifests.iter().try_for_each(|(lane, manifest)| manifest.write(&scratch, *lane))?;
        let store =
            Store::open(scratch.disk, NetworkId(source.network_id), StoreOptions::default())?;
        if store.has_lost_records() {
            let file_name = "the write-ahead log or a manifest".to_owned();
            return Err(StoreError::DamagedSource { file_name });
        }
        Ok(Self { source, manifests, store })
    }

    /// Changes to it stay in memory.
    pub fn store(&self) -> &Store {
        &self.store
    }

    /// Whether a running source has deleted segments that this image takes for present. Blocking.
    pub fn has_later_deletion(&self) -> Result<bool> {
        for lane in self.manifests.keys() {
            let log = self.store.open_lane(*lane);
            let deleted = ArchivedPrefix::read_latest(&self.source, *lane)?.list_deleted_ranges();
            if !deleted.into_iter().flatten().all(|number| log.is_segment_deleted(number)) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns the height of each lane's last block.
    pub fn list_heights(&self) -> BTreeMap<LaneId, Height> {
        self.store.list_heights()
    }

    /// Returns the height of the block of `lane` with `slot` of `process`. It rebuilds the index runs
    /// that the source lacks. Blocking.
    pub fn find_slot_height(
        &self,
        lane: LaneId,
        process: ProcessId,
        slot: Slot,
    ) -> Result<Option<Height>> {
        let log = self.store.open_lane(lane);
        // A lookup scans the process's unsealed entries, so one for each delivery would be quadratic.
        log.seal_committed_blocks()?;
        loop {
            match log.find_heights(process, slot, slot, 1) {
                Err(StoreError::IndexRebuilding { .. }) if log.run_maintenance()? => {}
                heights => return Ok(heights?.pop()),
            }
        }
    }
}

/// Returns the manifests and the write-ahead log of `source` as of one moment.
pub(crate) fn capture_state(source: &Files) -> Result<(BTreeMap<LaneId, Manifest>, CapturedFiles)> {
    for _ in 0..MAX_CAPTURE_ATTEMPTS {
        if let Some(state) = capture_log(source, || read_manifests(source))? {
            return Ok(state);
        }
        source.disk.pause_thread(CAPTURE_RETRY_DELAY);
    }
    Err(StoreError::DamagedSource { file_name: "the write-ahead log".to_owned() })
}
