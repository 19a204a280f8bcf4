//! Turns the deleted segments of the archive's lost files into accepted losses.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use veract_protocol::merkle::{NodeSource, hash_node};
use veract_protocol::{Hash, HashedBlock, Height};

use super::prefix::ArchivedPrefix;
use crate::archive_reader::ArchiveFile;
use crate::error::{IoErrorClass, Result, StoreError, create_damage_error};
use crate::lane::boundary_nodes::list_boundary_positions;
use crate::lane::proofs::StoredTree;
use crate::lane::repair::SegmentDamage;
use crate::lane::tree::{NodePosition, list_peak_positions, list_spanning_positions, locate_node};
use crate::lane::{HeightSet, LaneLog, SharedResources};
use crate::segment::IndexedBlock;

/// Salvaged blocks stay in memory, so a loss takes at most this many bytes from the lost files themselves.
const MAX_RECOVERED_BYTES: usize = 256 << 20;

/// Returns `None` if `result` is a read that lacks fragments.
fn ignore_missing_fragments<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(StoreError::Io { class: IoErrorClass::MissingFragments, .. }) => Ok(None),
        result => result.map(Some),
    }
}

/// The lost files of a lane, and what [`LaneLog::give_up_deleted_segments`] has read for them so far.
#[derive(Default)]
pub struct ArchiveLoss {
    file_roots: BTreeSet<Hash>,
    heights: HeightSet,
    /// The rest of each lost file that has not been read yet, the last file first.
    unread_heights: Vec<RangeInclusive<Height>>,
    /// The blocks of the lost files that could still be read, and their size.
    recovered_heights: HeightSet,
    recovered_bytes: usize,
    /// The segments whose boundary nodes are in `nodes`.
    read_segments: BTreeSet<u32>,
    /// Those at `recovered_heights`, and the blocks of intact files that share a segment with a lost one.
    blocks: BTreeMap<Height, Arc<IndexedBlock>>,
    /// `None` for a node that is lost.
    nodes: BTreeMap<NodePosition, Option<Hash>>,
}

impl ArchiveLoss {
    /// The deleted blocks from `uncataloged_height` on count as lost too.
    pub fn new(files: &[ArchiveFile], uncataloged_height: Option<Height>) -> Self {
        let heights = files.iter().map(|file| file.first_height..=file.last_height);
        Self {
            file_roots: files.iter().map(|file| file.root).collect(),
            unread_heights: heights.clone().rev().collect(),
            heights: heights.chain(uncataloged_height.map(|first| first..=Height::MAX)).collect(),
            ..Self::default()
        }
    }
}

impl LaneLog {
    /// Notes an operator's consent to [`Self::give_up_deleted_segments`]. Does no I/O.
    pub fn accept_archive_loss(&self) {
        self.0.archived.is_loss_accepted.store(true, Ordering::Relaxed);
    }

    /// Returns whether [`Self::accept_archive_loss`] has been called since the last call. Does no I/O.
    pub fn take_loss_acceptance(&self) -> bool {
        self.0.archived.is_loss_accepted.swap(false, Ordering::Relaxed)
    }

    /// Whether an operator has given up this very file, and no repair has returned all its blocks. Does no I/O.
    pub fn is_file_given_up(&self, file: &ArchiveFile) -> bool {
        let is_recorded = self.0.saved_losses.lock().file_roots.contains(&file.root);
        is_recorded && self.lacks_accepted_blocks(file)
    }

    /// Whether a block of `file` is in an accepted loss, and not salvaged. Does no I/O.
    pub fn lacks_accepted_blocks(&self, file: &ArchiveFile) -> bool {
        let (manifest, heights) = (self.get_manifest(), file.first_height..=file.last_height);
        let numbers =
            manifest.find_segment(*heights.start())..=manifest.find_segment(*heights.end());
        (self.0.damaged_segments.lock().range(numbers))
            .any(|(_, damage)| damage.is_loss_accepted && damage.missing_heights.overlaps(&heights))
    }

    /// Durably gives up the deleted segments with a block of `loss`, and salvages their readable blocks. Like any
    /// accepted loss, each is still repaired if a peer or the archive has its blocks. After
    /// [`StoreError::Fetching`], a call with the same `loss` continues. Blocking.
    pub fn give_up_deleted_segments(&self, loss: &mut ArchiveLoss) -> Result<()> {
        let mut removed_count = self.0.archived.removed_count.lock();
        let (mut prefix, manifest) =
            (ArchivedPrefix::clone(&self.get_archived_prefix()), self.get_manifest());
        self.read_lost_files(loss)?;
        let numbers = self.select_lost_segments(loss)?;
        self.read_surviving_blocks(loss, &numbers)?;

        let _maintenance_guard = self.0.maintenance.lock();
        let mut losses = self.build_loss_record();
        losses.segments.extend(numbers.iter().map(|number| manifest.get_source_id(*number)));
        losses.file_roots.extend(&loss.file_roots);
        losses.nodes.extend(loss.nodes.iter().filter_map(|(position, node)| {
            let number = manifest.find_segment(locate_node(position.0, position.1).0);
            node.filter(|_| numbers.contains(&number)).map(|node| (*position, node))
        }));
        let mean_bytes = prefix.deleted_bytes / prefix.count_deleted().max(1) as u64;
        prefix.deleted_bytes -= mean_bytes * numbers.len() as u64;
        prefix.kept_segments.extend(numbers.iter().map(|number| *number..number + 1));

        // The record's second copy is the commit point. Until then, a start ignores the losses of deleted segments.
        let SharedResources { files, wal, .. } = &*self.0.shared;
        wal.wait_until_durable(files, wal.get_next_position())?;
        losses.write(files, self.0.id)?;
        self.extend_saved_salvage(loss.blocks.values().map(|block| block.bytes.clone()))?;
        if prefix.count_deleted() > 0 {
            prefix.write(files, self.0.id)?;
        } else {
            ArchivedPrefix::remove(files, self.0.id)?;
            (prefix, *removed_count) = (ArchivedPrefix::default(), 0);
        }
        *self.0.retained_nodes.lock() = losses.nodes.clone();
        *self.0.saved_losses.lock() = losses;
        let mut damaged_segments = self.0.damaged_segments.lock();
        for &number in &numbers {
            let mut damage = SegmentDamage::for_missing_file(manifest.get_heights(number), true);
            let blocks = loss.blocks.range(manifest.get_heights(number));
            blocks.for_each(|(_, block)| damage.insert_replacement(block.clone()));
            damaged_segments.insert(number, damage);
        }
        *self.0.archived.prefix.write() = Arc::new(prefix);
        tracing::warn!(lane = %self.0.id, heights = ?loss.heights, "giving up the deleted blocks, which the archive has lost");
        Ok(())
    }

    /// Reads what is left of the lost files. A file that cannot be reconstructed may lack only some chunks.
    fn read_lost_files(&self, loss: &mut ArchiveLoss) -> Result<()> {
        while let Some(heights) = loss.unread_heights.last_mut() {
            let (height, last_height) = heights.clone().into_inner();
            if height > last_height
                || loss.recovered_bytes >= MAX_RECOVERED_BYTES
                || ignore_missing_fragments(self.read_archive_file(height, |_| Ok(())))?.is_none()
            {
                loss.unread_heights.pop();
                continue;
            }
            if self.is_segment_deleted(self.get_manifest().find_segment(height))
                && let Some(bytes) = ignore_missing_fragments(self.read_block_bytes(height))?
            {
                loss.recovered_bytes += bytes.len();
                loss.recovered_heights.insert(height..=height);
                let block = HashedBlock::decode(bytes).map_err(create_damage_error)?;
                loss.blocks.insert(height, Arc::new(IndexedBlock::new(&block)));
            }
            *heights = height + 1..=last_height;
        }
        Ok(())
    }

    /// Returns the deleted segments to give up, and reads their boundary nodes. A backup cannot rebuild
    /// a segment that follows a lost peak, so that one is included, and its repair makes it a full copy.
    fn select_lost_segments(&self, loss: &mut ArchiveLoss) -> Result<BTreeSet<u32>> {
        let (manifest, mut numbers) = (self.get_manifest(), BTreeSet::new());
        for number in self.get_archived_prefix().list_deleted_ranges().into_iter().flatten() {
            let heights = manifest.get_heights(number);
            let follows_lost_peak = list_peak_positions(heights.start() - 1)
                .any(|position| loss.nodes.get(&position) == Some(&None));
            if !loss.heights.overlaps(&heights) && !follows_lost_peak {
                continue;
            }
            if !loss.read_segments.contains(&number) {
                let stored = self.read_boundary_nodes(number)?.into_iter();
                loss.nodes.extend(stored.map(|(position, node)| (position, Some(node))));
                for position in list_boundary_positions(heights) {
                    self.read_surviving_node(loss, position)?;
                }
                loss.read_segments.insert(number);
            }
            numbers.insert(number);
        }
        Ok(numbers)
    }

    /// Reads the blocks that share one of the segments `numbers` with a lost file, and the nodes for their proofs.
    fn read_surviving_blocks(&self, loss: &mut ArchiveLoss, numbers: &BTreeSet<u32>) -> Result<()> {
        let manifest = self.get_manifest();
        let segments = numbers.iter().map(|number| manifest.get_heights(*number));
        let segments = segments.filter(|heights| loss.heights.overlaps(heights));
        let gaps = segments.flat_map(|heights| Vec::from_iter(loss.heights.gaps(&heights)));
        for heights in Vec::from_iter(gaps.chain(loss.recovered_heights.iter().cloned())) {
            if !loss.blocks.contains_key(heights.start()) {
                let blocks = self.read_indexed_blocks(heights.clone())?;
                loss.blocks.extend(blocks.into_iter().map(|block| (block.height, block)));
            }
            let edges = self.list_edge_positions(heights.clone());
            for position @ (level, index) in list_spanning_positions(heights).chain(edges) {
                if numbers.contains(&manifest.find_segment(locate_node(level, index).0)) {
                    self.read_surviving_node(loss, position)?;
                }
            }
        }
        Ok(())
    }

    /// Returns the node at `position` if it can be had without the lost files, and adds the result to `loss`.
    fn read_surviving_node(
        &self,
        loss: &mut ArchiveLoss,
        position: NodePosition,
    ) -> Result<Option<Hash>> {
        let node = self.compute_surviving_node(loss, position)?;
        loss.nodes.insert(position, node);
        Ok(node)
    }

    /// Whether a block of the lost file with the block at `height` has been recovered.
    fn is_file_partly_readable(&self, loss: &ArchiveLoss, height: Height) -> Result<bool> {
        match self.0.shared.archive.find_file(self.0.id, height) {
            Ok(bytes) => {
                let ArchiveFile { first_height, last_height, .. } = bytes.file();
                Ok(loss.recovered_heights.overlaps(&(first_height..=last_height)))
            }
            Err(StoreError::Archived { .. }) => Ok(false),
            Err(error) => Err(error),
        }
    }

    fn compute_surviving_node(
        &self,
        loss: &ArchiveLoss,
        position @ (level, index): NodePosition,
    ) -> Result<Option<Hash>> {
        if let Some(node) = loss.nodes.get(&position) {
            return Ok(*node);
        }
        let height = locate_node(level, index).0;
        let is_deleted = self.is_segment_deleted(self.get_manifest().find_segment(height));
        if !(is_deleted && loss.heights.contains(&height)) {
            return match StoredTree(self).get_node(level, index) {
                Err(error) if self.is_accepted_loss(&error) => Ok(None),
                node => node.map(Some),
            };
        }
        let mut node = self.find_cached_node(level, index);
        if node.is_none() && self.is_file_partly_readable(loss, height)? {
            node = ignore_missing_fragments(self.read_archived_node(level, index))?;
        }
        let Some(level) = level.checked_sub(1).filter(|_| node.is_none()) else { return Ok(node) };
        let Some(right) = self.compute_surviving_node(loss, (level, 2 * index + 1))? else {
            return Ok(None);
        };
        let left = self.compute_surviving_node(loss, (level, 2 * index))?;
        Ok(left.map(|left| hash_node(&left, &right)))
    }
}
