//! Starts an empty log at a committed block of a peer's log, without the earlier blocks.

use std::ops::RangeInclusive;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use veract_protocol::{Hash, HashedBlock, Height};

use super::accepted_losses::LossRecord;
use super::manifest::{Manifest, SegmentDescriptor};
use super::proofs::StoredTree;
use super::repair::SegmentDamage;
use super::sealing::compute_nodes;
use super::tree::{get_peaks, list_peak_positions};
use super::{ArchivedPrefix, LaneLog};
use crate::error::{Result, StoreError, create_damage_error};
use crate::segment::{IndexedBlock, SegmentBuilder};

/// Where the blocks before a base come from.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum SkippedBlocks {
    /// The archive has them, so their segments count as deleted.
    Archived,
    /// [`LaneLog::repair`] gets them from peers. Their segments count as lost only after a restart.
    Backfilled,
}

/// A committed prefix of a log, of which only the last blocks are included.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct LogBase {
    /// Its last segment consists of `blocks`.
    manifest: Manifest,
    skipped_blocks: SkippedBlocks,
    /// The Merkle peaks at the last skipped block.
    skipped_peaks: Vec<Hash>,
    /// Those of the last archived blocks, for the checks of premises.
    block_hashes: Vec<Hash>,
    blocks: Vec<Bytes>,
}

impl LogBase {
    /// Returns the decoded blocks and the nodes that they complete, unless the parts disagree.
    fn check_blocks(&self) -> Option<(Vec<Arc<IndexedBlock>>, Vec<Hash>)> {
        let Self { manifest, skipped_peaks, block_hashes, .. } = self;
        let number = manifest.get_segment_count().checked_sub(1).filter(|number| *number > 0)?;
        let (heights, blocks) =
            (manifest.get_heights(number), HashedBlock::decode_all(self.blocks.clone()).ok()?);
        let skipped_height = heights.start() - 1;
        let is_valid = manifest.is_valid()
            && skipped_peaks.len() == skipped_height.count_ones() as usize
            && block_hashes.len() as Height <= skipped_height
            && blocks.iter().map(HashedBlock::height).eq(heights);
        is_valid.then_some(())?;
        let blocks = Vec::from_iter(blocks.iter().map(|block| Arc::new(IndexedBlock::new(block))));
        let (root, nodes) = compute_nodes(skipped_peaks.clone(), &blocks);
        (root == manifest.get_root(number)).then_some((blocks, nodes))
    }
}

impl LaneLog {
    /// Returns the base with the committed blocks at `heights`, which start above 1. Blocking.
    pub fn read_base(
        &self,
        heights: RangeInclusive<Height>,
        skipped_blocks: SkippedBlocks,
    ) -> Result<LogBase> {
        let (skipped_height, last_height) = (heights.start() - 1, *heights.end());
        let mut manifest = self.describe_prefix(skipped_height)?;
        let skipped_peaks =
            std::mem::replace(&mut manifest.peaks, get_peaks(&StoredTree(self), last_height)?);
        manifest
            .segments
            .push(SegmentDescriptor { last_height, root: self.get_root(last_height)? });
        manifest.term_starts = self.0.state.read().get_term_starts(last_height).to_vec();
        let block_hashes = match skipped_blocks {
            SkippedBlocks::Archived => self.read_last_hashes(skipped_height)?,
            SkippedBlocks::Backfilled => Vec::new(),
        };
        let blocks = heights.map(|height| self.read_block_bytes(height)).collect::<Result<_>>()?;
        Ok(LogBase { manifest, skipped_blocks, skipped_peaks, block_hashes, blocks })
    }

    /// Durably makes `base` the contents of this log. After a crash it has all of it or none. No other
    /// thread may append meanwhile. Blocking.
    ///
    /// # Panics
    /// If the log has a block, which may be the only copy.
    pub fn install_base(&self, base: LogBase) -> Result<()> {
        let mut removed_count = self.0.archived.removed_count.lock();
        let _maintenance_guard = self.0.maintenance.lock();
        let (lane, files) = (self.0.id, &self.0.shared.files);
        assert_eq!(self.get_last_height(), 0, "lane {lane} takes a base although it has blocks");
        let (blocks, nodes) = base.check_blocks().ok_or_else(|| {
            StoreError::from(create_damage_error(format!(
                "the base of lane {lane} is inconsistent"
            )))
        })?;
        let LogBase { manifest, skipped_blocks, skipped_peaks, block_hashes, .. } = base;
        let number = manifest.get_segment_count() - 1;
        let (heights, root) = (manifest.get_heights(number), manifest.get_root(number));
        let (mut prefix, mut losses) = (ArchivedPrefix::default(), LossRecord::default());
        match skipped_blocks {
            SkippedBlocks::Archived => {
                prefix = ArchivedPrefix::for_base(&manifest, skipped_peaks, block_hashes);
                prefix.write(files, lane)?;
            }
            SkippedBlocks::Backfilled => {
                losses.nodes.extend(list_peak_positions(heights.start() - 1).zip(skipped_peaks));
                losses.write(files, lane)?;
            }
        }
        self.write_boundary_nodes(number, heights, &nodes, root)?;
        self.write_segment(number, &SegmentBuilder::new(number, &blocks), &nodes, root)?;

        // The manifest is the commit point. The lane's metadata must be durable no later.
        self.0.shared.wal.sync()?;
        manifest.write(files, lane)?;
        let backfilled_numbers = prefix.segment_count..number;
        self.0.damaged_segments.lock().extend(backfilled_numbers.map(|number| {
            let damage = SegmentDamage::for_missing_file(manifest.get_heights(number), false);
            (number, damage.into_skipped())
        }));
        *self.0.retained_nodes.lock() = losses.nodes.clone();
        *self.0.saved_losses.lock() = losses;
        *removed_count = prefix.segment_count;
        self.0.state.write().extend_manifest(manifest);
        *self.0.archived.prefix.write() = Arc::new(prefix);
        Ok(())
    }
}
