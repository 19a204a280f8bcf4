//! Copies a store, which may be running, as it would be found after a crash at one moment. So the
//! copy holds a prefix of the changes of all lanes together. See journal/decisions/backup.md.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use veract_protocol::{HashedBlock, Height, LaneId, NetworkId};

use crate::archived_backup::{FetchBlocks, write_fetched_segment};
use crate::disk::{Disk, MemoryDisk, Placement};
use crate::error::{Result, StoreError, ignore_damage, is_damage};
use crate::files::Files;
use crate::image::{StoreImage, capture_state};
use crate::lane::{
    ArchivedPrefix, Manifest, get_row_file_name, get_segment_name, get_snapshot_name,
    has_accepted_loss, list_derived_files, list_snapshot_rows, verify_row_file,
};
use crate::objects::list_object_files;
use crate::wal::CapturedFiles;
use crate::{RESTORE_MARKER_NAME, Store, StoreOptions};

/// Bounds the writeback for which a node on the same disk may have to wait.
const SYNC_BYTES: usize = 4 << 20;
const MAX_SNAPSHOT_ATTEMPT_COUNT: usize = 8;

/// What a copy holds.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct CopySummary {
    /// The height of each lane's last block.
    pub heights: BTreeMap<LaneId, Height>,
    pub written_bytes: u64,
}

/// Durably copies the store on `source` to `destination`, which holds nothing but segments.
/// Segments and snapshots are verified, and segments that `destination` already has intact are kept. Every change
/// that was durable when the call began is in the copy, or the call fails. Blocking.
pub fn copy_store(
    source: Arc<dyn Disk>,
    destination: Arc<dyn Disk>,
    network_id: NetworkId,
) -> Result<CopySummary> {
    copy_store_with_optional_lanes(source, destination, network_id, &[], &mut refuse_fetch)
}

/// Like [`copy_store`], and leaves out the missing or damaged segments of `optional_lanes`. The blocks
/// of the segments that `source` has deleted come from `fetch_blocks`, so the copy has all segments.
pub fn copy_store_with_optional_lanes(
    source: Arc<dyn Disk>,
    destination: Arc<dyn Disk>,
    network_id: NetworkId,
    optional_lanes: &[LaneId],
    fetch_blocks: &mut FetchBlocks,
) -> Result<CopySummary> {
    let mut copier = Copier::new(Files::new(source, network_id.0), destination, fetch_blocks);
    copier.optional_lanes = optional_lanes.to_vec();
    // Refuses a store of another network before anything is written.
    let (manifests, _) = capture_state(&copier.source)?;
    copier.write_file(RESTORE_MARKER_NAME, Placement::Primary, &[])?;

    // The bulk comes first, so that the log is as recent as possible.
    copier.copy_objects()?;
    copier.copy_sealed_files(&manifests)?;

    let (manifests, log_files) = capture_state(&copier.source)?;
    copier.copy_segments(&manifests)?;
    copier.write_state(manifests, log_files)
}

/// Durably fills the empty `destination` with each of `lanes` up to its height, and with the objects
/// of `object_source`. No source may be running. Blocking.
pub fn copy_lanes(
    lanes: &[(&StoreImage, LaneId, Height)],
    object_source: &StoreImage,
    destination: Arc<dyn Disk>,
) -> Result<CopySummary> {
    let fetch_blocks = &mut refuse_fetch;
    let mut copier = Copier::new(object_source.source.clone(), destination, fetch_blocks);
    copier.write_file(RESTORE_MARKER_NAME, Placement::Primary, &[])?;
    copier.copy_objects()?;

    // The seed selects the nonce of the log's records, which must be unpredictable.
    let scratch = Files::new(Arc::new(MemoryDisk::new(rand::random())), copier.source.network_id);
    let mut manifests = BTreeMap::new();
    for &(image, lane, height) in lanes {
        let Some(manifest) = image.manifests.get(&lane) else { continue };
        let manifest = image.store().open_lane(lane).truncate_manifest(manifest, height)?;
        if manifest.get_segment_count() > 0 {
            manifest.write(&scratch, lane)?;
            let mut sealed = BTreeMap::from([(lane, manifest)]);
            copier.source = image.source.clone();
            copier.copy_sealed_files(&sealed)?;
            manifests.append(&mut sealed);
        }
    }
    let store =
        Store::open(scratch.disk.clone(), NetworkId(scratch.network_id), StoreOptions::default())?;
    for &(image, lane, height) in lanes {
        let (source, log) = (image.store().open_lane(lane), store.open_lane(lane));
        for height in log.get_last_height() + 1..=height {
            log.append(source.read_block(height)?);
        }
        source.get_metadata().into_iter().for_each(|metadata| log.set_metadata(metadata));
        // A certificate of blocks above `height` is ignored.
        source.get_certificate().into_iter().for_each(|last| log.set_certificate(last));
    }
    store.sync()?;
    let (_, log_files) = capture_state(&scratch)?;
    drop((store, scratch));
    copier.write_state(manifests, log_files)
}

fn refuse_fetch(_: LaneId, _: RangeInclusive<Height>) -> Result<Vec<HashedBlock>, String> {
    Err("this copy uses no network".to_owned())
}

struct Copier<'a, 'b> {
    fetch_blocks: &'a mut FetchBlocks<'b>,
    source: Files,
    destination: Files,
    /// How many segments of each lane `destination` is known to have.
    segment_counts: BTreeMap<LaneId, u32>,
    /// The number of each lane's first segment in `destination` that has no postings.
    first_opaque_segments: BTreeMap<LaneId, u32>,
    optional_lanes: Vec<LaneId>,
    written_bytes: u64,
}

impl<'a, 'b> Copier<'a, 'b> {
    fn new(
        source: Files,
        destination: Arc<dyn Disk>,
        fetch_blocks: &'a mut FetchBlocks<'b>,
    ) -> Self {
        let destination = Files::new(destination, source.network_id);
        Self {
            fetch_blocks,
            source,
            destination,
            segment_counts: BTreeMap::new(),
            first_opaque_segments: BTreeMap::new(),
            optional_lanes: Vec::new(),
            written_bytes: 0,
        }
    }

    fn copy_objects(&mut self) -> Result<()> {
        self.copy_optional_files(list_object_files(&self.source)?)
    }

    /// Copies the segments of `manifests`, and the files that are derived from them.
    fn copy_sealed_files(&mut self, manifests: &BTreeMap<LaneId, Manifest>) -> Result<()> {
        self.copy_segments(manifests)?;
        manifests.iter().try_for_each(|(lane, manifest)| {
            // The source may have indexed a segment since `destination` got its opaque form.
            let first_opaque = self.first_opaque_segments.get(lane).copied();
            let indexed_count = first_opaque.unwrap_or(manifest.get_segment_count());
            let files = list_derived_files(&self.source, *lane, manifest, indexed_count)?;
            self.copy_optional_files(files)?;
            self.copy_snapshot(*lane)
        })
    }

    /// A running node may replace the snapshot and remove its row files. They are immutable, so the next
    /// attempt copies only the new ones. A snapshot that is damaged is left out, and is rebuilt. After an
    /// accepted loss no replay can do that, so the copy fails.
    fn copy_snapshot(&mut self, lane: LaneId) -> Result<()> {
        let (name, mut copied_ids) = (get_snapshot_name(lane), Vec::new());
        let (mut previous_bytes, mut damaged_name) = (None, None);
        for _ in 0..MAX_SNAPSHOT_ATTEMPT_COUNT {
            let bytes = self.source.disk.open_file(&name).and_then(|file| file.read_all());
            let Some(bytes) = ignore_damage(bytes)? else { continue };
            if previous_bytes.as_ref() == Some(&bytes) {
                break;
            }
            let Some(ids) = list_snapshot_rows(&self.source, lane, &bytes) else {
                damaged_name = Some(name.clone());
                break;
            };
            self.remove_row_files(lane, copied_ids.extract_if(.., |id| !ids.contains(id)))?;
            // The oldest files are the least likely to be replaced.
            for &id in ids.iter().rev() {
                if !copied_ids.contains(&id) {
                    match self.copy_row_file(lane, id)? {
                        true => copied_ids.push(id),
                        false => damaged_name = Some(get_row_file_name(lane, id)),
                    }
                }
            }
            if copied_ids.len() == ids.len() {
                return Ok(self.write_file(&name, Placement::Primary, &bytes)?);
            }
            previous_bytes = Some(bytes);
        }
        self.remove_row_files(lane, copied_ids)?;
        match damaged_name.filter(|_| !self.optional_lanes.contains(&lane)) {
            Some(file_name) if has_accepted_loss(&self.destination, lane)? => {
                Err(StoreError::DamagedSource { file_name })
            }
            _ => Ok(()),
        }
    }

    /// Returns whether the destination now has that file intact. Otherwise it lacks it.
    fn copy_row_file(&mut self, lane: LaneId, id: u64) -> Result<bool> {
        let result = (self.copy_file(&get_row_file_name(lane, id), Placement::Primary))
            .and_then(|()| verify_row_file(&self.destination, lane, id));
        let is_intact = ignore_damage(result)?.is_some();
        self.remove_row_files(lane, (!is_intact).then_some(id)).map(|()| is_intact)
    }

    fn remove_row_files(&self, lane: LaneId, ids: impl IntoIterator<Item = u64>) -> Result<()> {
        let remove_file = |id| self.destination.disk.remove_file(&get_row_file_name(lane, id));
        Ok(ids.into_iter().try_for_each(remove_file)?)
    }

    /// Files that have been replaced since they were listed are rebuilt or recomputed.
    fn copy_optional_files(&mut self, files: Vec<(String, Placement)>) -> Result<()> {
        for (name, placement) in files {
            ignore_damage(self.copy_file(&name, placement))?;
        }
        Ok(())
    }

    /// Completes the copy, and checks that its log continues its manifests.
    fn write_state(
        mut self,
        manifests: BTreeMap<LaneId, Manifest>,
        log_files: CapturedFiles,
    ) -> Result<CopySummary> {
        for (name, bytes) in &log_files {
            self.write_file(name, Placement::Primary, bytes)?;
        }
        for (lane, manifest) in &manifests {
            manifest.write(&self.destination, *lane)?;
        }
        // Opening the copy itself would upgrade one of an earlier release.
        let image = StoreImage::from_state(self.destination, manifests, log_files)?;
        Ok(CopySummary { heights: image.list_heights(), written_bytes: self.written_bytes })
    }

    fn copy_segments(&mut self, manifests: &BTreeMap<LaneId, Manifest>) -> Result<()> {
        for (&lane, manifest) in manifests {
            let (segment_count, mut prefix) =
                (manifest.get_segment_count(), ArchivedPrefix::default());
            // The node may have deleted a segment since this copy began.
            let mut is_deleted = |source: &Files, number| -> Result<bool> {
                if !prefix.is_deleted(number) {
                    prefix = ArchivedPrefix::read_latest(source, lane)?;
                }
                Ok(prefix.is_deleted(number))
            };
            for number in
                self.segment_counts.insert(lane, segment_count).unwrap_or(0)..segment_count
            {
                if ignore_damage(self.verify_copied_segment(manifest, lane, number))?.is_some() {
                    continue;
                }
                let file_name = get_segment_name(lane, number);
                match self
                    .copy_file(&file_name, Placement::AnyVolume)
                    .and_then(|()| self.verify_copied_segment(manifest, lane, number))
                {
                    Err(_) if is_deleted(&self.source, number)? => {
                        self.written_bytes += write_fetched_segment(
                            &self.destination,
                            (lane, manifest),
                            number,
                            self.fetch_blocks,
                        )?;
                    }
                    Err(error) if is_damage(&error) => {
                        let is_optional = self.optional_lanes.contains(&lane)
                            || manifest.copy_accepted_loss(
                                &self.source,
                                &self.destination,
                                lane,
                                number,
                            )?;
                        if !is_optional {
                            return Err(StoreError::DamagedSource { file_name });
                        }
                        self.destination.disk.remove_file(&file_name)?;
                    }
                    result => result?,
                }
            }
        }
        Ok(())
    }

    /// Reads segment `number` in the destination, and records whether it is opaque.
    fn verify_copied_segment(
        &mut self,
        manifest: &Manifest,
        lane: LaneId,
        number: u32,
    ) -> std::io::Result<()> {
        let segment = manifest.open_segment(&self.destination, lane, number)?;
        segment.verify_frames()?;
        if segment.is_opaque {
            self.first_opaque_segments.entry(lane).or_insert(number);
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
