//! Builds and verifies the files that the archive encodes. A file is a segment with a process directory.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use veract_protocol::{Hash, HashedBlock, Height};

use super::proofs::StoredTree;
use super::sealing::compute_nodes;
use super::tree::get_peaks;
use super::{HeightSet, LaneLog};
use crate::archive_reader::ArchiveFile;
use crate::disk::{MemoryDisk, Placement};
use crate::error::{Result, StoreError, create_damage_error};
use crate::files::Files;
use crate::segment::{IndexedBlock, Segment, SegmentBuilder};

/// The name of a file on a disk in memory.
const SCRATCH_NAME: &str = "file";

fn decode_block(bytes: Bytes) -> io::Result<Arc<IndexedBlock>> {
    Ok(Arc::new(IndexedBlock::new(&HashedBlock::decode(bytes).map_err(create_damage_error)?)))
}

impl LaneLog {
    /// Returns the height of the last sealed block, or 0.
    pub fn get_sealed_height(&self) -> Height {
        self.get_manifest().get_last_height()
    }

    /// Estimates the length of the segments with blocks above `height`. Does no I/O.
    pub fn estimate_sealed_bytes(&self, height: Height) -> u64 {
        let manifest = self.get_manifest();
        let later_count = manifest.get_segment_count() - manifest.find_segment(height + 1);
        manifest.stored_bytes / u64::from(manifest.get_segment_count().max(1))
            * u64::from(later_count)
    }

    /// Returns the shortest file from `first_height` on whose sealed blocks have `min_bytes`. It starts
    /// later only if it would need an accepted loss. Blocking.
    pub fn find_archive_file(
        &self,
        mut first_height: Height,
        min_bytes: usize,
    ) -> Result<Option<ArchiveFile>> {
        let (manifest, mut byte_count) = (self.get_manifest(), 0);
        for number in manifest.find_segment(first_height)..manifest.get_segment_count() {
            if self.is_segment_lost(number) || self.find_lost_peak(first_height - 1).is_some() {
                (first_height, byte_count) = (manifest.get_heights(number).end() + 1, 0);
                continue;
            }
            let mut heights = manifest.get_heights(number).filter(|height| *height >= first_height);
            let last_height = self.read_segment(number, |segment| {
                Ok(heights.find(|height| {
                    byte_count += segment.get_block_length(*height);
                    byte_count >= min_bytes
                }))
            })?;
            if let Some(last_height) = last_height {
                let root = self.get_root(last_height)?;
                return Ok(Some(ArchiveFile { lane: self.0.id, first_height, last_height, root }));
            }
        }
        Ok(None)
    }

    /// Whether a block of `file`, or a peak before it, is in an accepted loss. Does no I/O.
    pub fn depends_on_accepted_loss(&self, file: &ArchiveFile) -> bool {
        let lost_heights = HeightSet::from_iter(self.list_lost_ranges());
        lost_heights.overlaps(&(file.first_height..=file.last_height))
            || self.find_lost_peak(file.first_height - 1).is_some()
    }

    /// Returns the bytes of a file with the committed blocks of `file`. They differ between nodes. Blocking.
    pub fn build_archive_file(&self, file: &ArchiveFile) -> Result<Vec<u8>> {
        let roots = self.read_file_roots(file)?;
        let blocks = self.read_indexed_blocks(file.first_height..=file.last_height)?;
        let (nodes, scratch) =
            (compute_file_nodes(file, roots, &blocks)?, self.create_scratch_files());
        let writer = scratch.create_writer(SCRATCH_NAME, Placement::Primary)?;
        SegmentBuilder::new(0, &blocks).write_archive_file(
            writer,
            &self.0.shared.options,
            &nodes,
            file.root,
        )?;
        Ok(scratch.disk.open_file(SCRATCH_NAME)?.read_all()?)
    }

    /// Checks that `bytes` hold the blocks of `file`, which this log has, and all that is derived
    /// from them. Blocking.
    pub fn verify_archive_file(&self, file: &ArchiveFile, bytes: Bytes) -> Result<()> {
        let roots = self.read_file_roots(file)?;
        let scratch = self.create_scratch_files();
        let content = scratch.disk.create_file(SCRATCH_NAME, Placement::Primary)?;
        content.write_at(0, &bytes)?;
        let segment = Segment::open_archive_file(
            &scratch,
            content,
            file.first_height..=file.last_height,
            file.root,
        )?;
        let mut cursor = segment.create_cursor();
        let read_block = |height| decode_block(cursor.read_block(height)?);
        let blocks: Vec<_> =
            (file.first_height..=file.last_height).map(read_block).collect::<io::Result<_>>()?;
        let nodes = compute_file_nodes(file, roots, &blocks)?;
        Ok(SegmentBuilder::new(0, &blocks).check_archive_file(&segment, &nodes)?)
    }

    /// Returns the peaks before `file` and the root at its end. They precede the costly steps, which
    /// a miss in the archive would repeat.
    fn read_file_roots(&self, file: &ArchiveFile) -> Result<(Vec<Hash>, Hash)> {
        let peaks = get_peaks(&StoredTree(self), file.first_height.saturating_sub(1))?;
        Ok((peaks, self.get_root(file.last_height)?))
    }

    fn create_scratch_files(&self) -> Files {
        Files::new(Arc::new(MemoryDisk::new(0)), self.0.shared.files.network_id)
    }
}

/// Fails unless `blocks` lead from the log's `peaks` to the root of `file`, and to the log's own.
fn compute_file_nodes(
    file: &ArchiveFile,
    (peaks, own_root): (Vec<Hash>, Hash),
    blocks: &[Arc<IndexedBlock>],
) -> Result<Vec<Hash>> {
    let heights = file.first_height.max(1)..=file.last_height;
    let mismatch = StoreError::RepairMismatch { lane: file.lane, heights: heights.clone() };
    if heights.is_empty() || !blocks.iter().map(|block| block.height).eq(heights) {
        return Err(mismatch);
    }
    let (root, nodes) = compute_nodes(peaks, blocks);
    let is_match = root == file.root && root == own_root;
    is_match.then_some(nodes).ok_or(mismatch)
}
