//! Copies a store, which may be running, as it would be found after a crash at one moment. So the
//! copy holds a prefix of the changes of all lanes together. See journal/backup.md.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use veract_protocol::{Height, LaneId, NetworkId};

use crate::disk::{Disk, MemoryDisk, Placement};
use crate::error::{Result, StoreError, ignore_damage, is_damage};
use crate::files::Files;
use crate::lane::{Manifest, get_segment_name, list_derived_files, read_manifests};
use crate::objects::list_object_files;
use crate::wal::{CapturedFiles, capture_log};
use crate::{Store, StoreOptions};

/// A copy lacks later blocks, so [`Store::open`] refuses it until this file has been removed.
pub const RESTORE_MARKER_NAME: &str = "store.restored";

const MAX_CAPTURE_ATTEMPTS: usize = 100;
const CAPTURE_RETRY_DELAY: Duration = Duration::from_millis(10);
/// Bounds the writeback for which a node on the same disk may have to wait.
const SYNC_BYTES: usize = 4 << 20;

/// What a copy holds.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct CopySummary {
    /// The height of each lane's last block.
    pub heights: BTreeMap<LaneId, Height>,
    pub written_bytes: u64,
}

/// Durably copies the store on `source` to `destination`, which holds nothing but segments.
/// Segments are verified, and those that `destination` already has intact are kept. Every change
/// that was durable when the call began is in the copy. Blocking.
pub fn copy_store(
    source: Arc<dyn Disk>,
    destination: Arc<dyn Disk>,
    network_id: NetworkId,
) -> Result<CopySummary> {
    let [source, destination] = [source, destination].map(|disk| Files::new(disk, network_id.0));
    let mut copier =
        Copier { source, destination, segment_counts: BTreeMap::new(), written_bytes: 0 };
    // Refuses a store of another network before anything is written.
    let (manifests, _) = copier.capture_state()?;
    copier.write_file(RESTORE_MARKER_NAME, Placement::Primary, &[])?;

    // The bulk comes first, so that the log is as recent as possible.
    copier.copy_segments(&manifests)?;
    let mut optional_files = list_object_files(&copier.source)?;
    for (&lane, manifest) in &manifests {
        optional_files.extend(list_derived_files(&copier.source, lane, manifest)?);
    }
    for (name, placement) in optional_files {
        // Files that have been replaced since are rebuilt or recomputed.
        ignore_damage(copier.copy_file(&name, placement))?;
    }

    let (manifests, log_files) = copier.capture_state()?;
    copier.copy_segments(&manifests)?;
    let scratch = Files::new(Arc::new(MemoryDisk::new(0)), network_id.0);
    for (name, bytes) in log_files {
        copier.write_file(&name, Placement::Primary, &bytes)?;
        scratch.disk.create_file(&name, Placement::Primary)?.write_at(0, &bytes)?;
    }
    for (lane, manifest) in &manifests {
        manifest.write(&copier.destination, *lane)?;
        manifest.write(&scratch, *lane)?;
    }
    // Opening the copy itself would upgrade one of release 0.1.
    let heights = Store::open(scratch.disk, network_id, StoreOptions::default())?.list_heights();
    Ok(CopySummary { heights, written_bytes: copier.written_bytes })
}

struct Copier {
    source: Files,
    destination: Files,
    /// How many segments of each lane `destination` is known to have.
    segment_counts: BTreeMap<LaneId, u32>,
    written_bytes: u64,
}

impl Copier {
    fn capture_state(&self) -> Result<(BTreeMap<LaneId, Manifest>, CapturedFiles)> {
        for _ in 0..MAX_CAPTURE_ATTEMPTS {
            if let Some(state) = capture_log(&self.source, || read_manifests(&self.source))? {
                return Ok(state);
            }
            self.destination.disk.pause_thread(CAPTURE_RETRY_DELAY);
        }
        Err(StoreError::DamagedSource { file_name: "the write-ahead log".to_owned() })
    }

    fn copy_segments(&mut self, manifests: &BTreeMap<LaneId, Manifest>) -> Result<()> {
        for (&lane, manifest) in manifests {
            let segment_count = manifest.get_segment_count();
            for number in
                self.segment_counts.insert(lane, segment_count).unwrap_or(0)..segment_count
            {
                let verify =
                    |files: &Files| manifest.open_segment(files, lane, number)?.verify_frames();
                if ignore_damage(verify(&self.destination))?.is_some() {
                    continue;
                }
                let file_name = get_segment_name(lane, number);
                match self
                    .copy_file(&file_name, Placement::AnyVolume)
                    .and_then(|()| verify(&self.destination))
                {
                    Err(error) if is_damage(&error) => {
                        return Err(StoreError::DamagedSource { file_name });
                    }
                    result => result?,
                }
            }
        }
        Ok(())
    }

    fn copy_file(&mut self, name: &str, placement: Placement) -> std::io::Result<()> {
        let file = self.source.disk.open_file(name)?;
        self.write_chunks(name, placement, file.get_length()?, |offset, buffer| {
            file.read_at(offset, buffer)
        })
    }

    fn write_file(
        &mut self,
        name: &str,
        placement: Placement,
        bytes: &[u8],
    ) -> std::io::Result<()> {
        self.write_chunks(name, placement, bytes.len() as u64, |offset, buffer| {
            buffer.copy_from_slice(&bytes[offset as usize..][..buffer.len()]);
            Ok(())
        })
    }

    fn write_chunks(
        &mut self,
        name: &str,
        placement: Placement,
        length: u64,
        read_chunk: impl Fn(u64, &mut [u8]) -> std::io::Result<()>,
    ) -> std::io::Result<()> {
        let (disk, temporary_name) = (&self.destination.disk, format!("{name}.tmp"));
        let (file, mut buffer) = (disk.create_file(&temporary_name, placement)?, Vec::new());
        for offset in (0..length).step_by(SYNC_BYTES) {
            buffer.resize((length - offset).min(SYNC_BYTES as u64) as usize, 0);
            read_chunk(offset, &mut buffer)
                .or_else(|error| disk.remove_file(&temporary_name).and(Err(error)))?;
            file.write_at(offset, &buffer)?;
            file.sync_data()?;
        }
        self.written_bytes += length;
        disk.rename_file(&temporary_name, name)
    }
}
