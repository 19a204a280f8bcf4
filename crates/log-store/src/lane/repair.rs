//! Recording damage to sealed segments, and rewriting them with blocks from peers.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use veract_protocol::merkle::NodeSource;
use veract_protocol::{Hash, HashedBlock, Height};

use super::LaneLog;
use super::proofs::StoredTree;
use super::sealing::compute_nodes;
use super::tree::{NodePosition, count_nodes, get_peaks};
use crate::error::{Result, StoreError, create_damage_error, ignore_unreadable, is_unreadable};
use crate::segment::{IndexedBlock, Segment, SegmentBuilder};

/// A segment that has to be rewritten. Damage is not stored: after a restart it is found again.
#[derive(Default)]
pub(super) struct SegmentDamage {
    /// Unreadable blocks without a replacement. Empty if only derived data is damaged, or if the page
    /// cache still has the blocks.
    pub missing_heights: HeightSet,
    pub replacements: BTreeMap<Height, Arc<IndexedBlock>>,
    /// From peers, for a segment that is or follows an accepted loss.
    pub spanning_nodes: BTreeMap<NodePosition, Hash>,
    /// Whether the file is missing, cannot be opened or holds other blocks.
    pub is_file_lost: bool,
    pub is_loss_accepted: bool,
    /// Whether this process has started from a base above it, and so has never claimed to hold it.
    pub is_skipped: bool,
}

pub type HeightSet = rangemap::RangeInclusiveSet<Height>;

impl SegmentDamage {
    /// Returns the damage of a segment with `heights` that has no file.
    pub fn for_missing_file(heights: RangeInclusive<Height>, is_loss_accepted: bool) -> Self {
        let missing_heights = HeightSet::from_iter([heights]);
        Self { missing_heights, is_file_lost: true, is_loss_accepted, ..Self::default() }
    }

    pub fn into_skipped(self) -> Self {
        Self { is_skipped: true, ..self }
    }

    pub fn insert_replacement(&mut self, block: Arc<IndexedBlock>) {
        self.missing_heights.remove(block.height..=block.height);
        self.replacements.insert(block.height, block);
    }

    /// Has the block at `height` fetched again.
    pub fn discard_block(&mut self, height: Height) {
        self.replacements.remove(&height);
        self.missing_heights.insert(height..=height);
    }
}

impl LaneLog {
    /// Returns, in rising order, the heights to fetch from peers for [`Self::repair`]. Fetch them
    /// in that order: a segment is rewritten when it is complete and earlier ones are readable.
    pub fn get_damaged_ranges(&self) -> Vec<RangeInclusive<Height>> {
        let segments = self.0.damaged_segments.lock();
        segments.values().flat_map(|damage| damage.missing_heights.iter().cloned()).collect()
    }

    /// Returns the number of [`Self::get_damaged_ranges`] that are not below a base.
    pub fn count_damaged_ranges(&self) -> usize {
        let segments = self.0.damaged_segments.lock();
        let damages = segments.values().filter(|damage| !damage.is_skipped);
        damages.map(|damage| damage.missing_heights.len()).sum()
    }

    /// Returns the first of [`Self::get_damaged_ranges`] whose loss was not accepted.
    pub fn find_unaccepted_damage(&self) -> Option<RangeInclusive<Height>> {
        let segments = self.0.damaged_segments.lock();
        let mut damages = segments.values().filter(|damage| !damage.is_loss_accepted);
        damages.find_map(|damage| damage.missing_heights.first().cloned())
    }

    /// Returns the number of segments of which no block can be read, as after the loss of a volume.
    /// It is complete when the store has been opened, and the scrub finds later losses. It excludes
    /// those of [`Self::accept_lost_segments`], and those that [`Self::install_base`] has skipped.
    pub fn count_lost_segments(&self) -> usize {
        let segments = self.0.damaged_segments.lock();
        let damages = segments.values().filter(|damage| !damage.is_skipped);
        damages.filter(|damage| damage.is_file_lost && !damage.is_loss_accepted).count()
    }

    /// Opens each segment, and records those that are lost.
    pub(crate) fn find_lost_segments(&self) -> Result<()> {
        let numbers = 0..self.get_manifest().get_segment_count();
        for segment_number in numbers.filter(|number| !self.is_segment_deleted(*number)) {
            let error = match self.open_segment(segment_number) {
                Ok(_) => continue,
                Err(error) if is_unreadable(&error) => self.report_damage(segment_number, &error),
                Err(error) => error.into(),
            };
            if !matches!(error, StoreError::Corrupt { .. }) {
                return Err(error);
            }
        }
        self.load_accepted_losses()?;
        self.load_salvage()
    }

    /// Takes untrusted replacements for damaged blocks, in any number of calls, and ignores other
    /// blocks. Nothing is served from a segment until its root has been reproduced, unless that needs
    /// an accepted loss, or the segment is one; see [`Self::add_spanning_nodes`]. Blocking.
    pub fn repair(&self, blocks: impl AsRef<[Arc<HashedBlock>]>) -> Result<()> {
        let _maintenance_guard = self.0.maintenance.lock();
        blocks.as_ref().iter().try_for_each(|block| self.add_replacement(block))?;
        while let Some(segment_number) = self.find_rewritable_segment() {
            match self.rewrite_segment(segment_number) {
                // The rewrite found further damage, which `get_damaged_ranges` now lists.
                Err(StoreError::Corrupt { .. }) => break,
                result => result?,
            }
        }
        Ok(())
    }

    /// Checks every frame of a segment after a read of it failed with `cause`, records the damage
    /// and returns the error for that read.
    pub(super) fn report_damage(&self, segment_number: u32, cause: &io::Error) -> StoreError {
        let lane = self.0.id;
        let generation = self.0.segment_generation.load(Ordering::Acquire);
        let heights = self.get_manifest().get_heights(segment_number);
        let find_damage = || -> io::Result<_> {
            Ok(match ignore_unreadable(self.open_segment(segment_number))? {
                Some(segment) => match find_unreadable_heights(&segment)? {
                    None => {
                        let needs_rewrite =
                            segment.is_opaque || self.is_damaged_on_device(segment_number)?;
                        (needs_rewrite.then(BTreeSet::new), false)
                    }
                    unreadable_heights => (unreadable_heights, false),
                },
                None => (Some(heights.clone().collect()), true),
            })
        };
        let (damage, is_file_lost) = match find_damage() {
            Ok(damage) => damage,
            Err(error) => return error.into(),
        };
        let mut segments = self.0.damaged_segments.lock();
        if self.is_segment_deleted(segment_number) {
            // The read has raced with the deletion.
            return self.report_archive_miss();
        }
        let is_current = generation == self.0.segment_generation.load(Ordering::Acquire);
        let Some(unreadable_heights) = damage.filter(|_| is_current) else {
            // The failed read used a file that has been replaced since.
            self.0.segment_generation.fetch_add(u64::from(is_current), Ordering::Release);
            return StoreError::Corrupt { lane, heights };
        };
        let damage = segments.entry(segment_number).or_insert_with(|| {
            tracing::warn!(%lane, segment_number, %cause, "segment is damaged");
            self.0.shared.files.damage_counter.record_damage();
            SegmentDamage::default()
        });
        damage.is_file_lost = is_file_lost;
        let unreplaced_heights =
            (unreadable_heights.iter()).filter(|height| !damage.replacements.contains_key(height));
        damage.missing_heights.extend(unreplaced_heights.map(|&height| height..=height));
        let bounds = unreadable_heights.first().zip(unreadable_heights.last());
        StoreError::Corrupt {
            lane,
            heights: bounds.map_or(heights, |(first, last)| *first..=*last),
        }
    }

    fn is_damaged_on_device(&self, segment_number: u32) -> io::Result<bool> {
        let segment = self.open_uncached_segment(segment_number);
        Ok(ignore_unreadable(segment.and_then(|segment| segment.verify_frames()))?.is_none())
    }

    /// Returns the first damaged segment if no block of it is missing. No segment waits for an
    /// accepted loss.
    pub(super) fn find_rewritable_segment(&self) -> Option<u32> {
        let segments = self.0.damaged_segments.lock();
        let (segment_number, damage) = (segments.iter())
            .find(|(_, damage)| !damage.is_loss_accepted || damage.missing_heights.is_empty())?;
        damage.missing_heights.is_empty().then_some(*segment_number)
    }

    /// Writes a damaged segment anew from its readable blocks and replacements.
    pub(super) fn rewrite_segment(&self, segment_number: u32) -> Result<()> {
        let (lane, manifest) = (self.0.id, self.get_manifest());
        let heights = manifest.get_heights(segment_number);
        let peaks = match get_peaks(&StoredTree(self), heights.start() - 1) {
            Err(error) if self.is_accepted_loss(&error) => None,
            peaks => Some(peaks?),
        };
        let blocks = self.load_segment_blocks(segment_number)?;
        let root = manifest.segments[segment_number as usize].root;
        let (computed_root, nodes) = match peaks.map(|peaks| compute_nodes(peaks, &blocks)) {
            Some((root, nodes)) => (Some(root), nodes),
            None => self.compute_nodes_after_loss(segment_number, &blocks)?,
        };
        if computed_root.is_some_and(|computed_root| computed_root != root) {
            // Without leaf hashes the false block is unknown, so all are fetched again.
            let missing_heights = HeightSet::from_iter([heights.clone()]);
            let mut segments = self.0.damaged_segments.lock();
            let damage = segments.entry(segment_number).or_default();
            (damage.missing_heights, damage.replacements) = (missing_heights, BTreeMap::new());
            return Err(StoreError::RepairMismatch { lane, heights });
        }
        self.write_boundary_nodes(segment_number, heights, &nodes, root)?;
        let builder = SegmentBuilder::new(segment_number, &blocks);
        self.write_segment(segment_number, &builder, &nodes, root)?;
        self.clear_damage(segment_number);
        tracing::info!(%lane, segment_number, "segment was repaired");
        Ok(())
    }

    /// Forgets the damage of a segment whose file is intact now.
    pub(super) fn clear_damage(&self, segment_number: u32) {
        let mut segments = self.0.damaged_segments.lock();
        self.0.segment_generation.fetch_add(1, Ordering::Release);
        segments.remove(&segment_number);
    }

    /// Returns all blocks of a segment, with replacements in place of damaged ones.
    pub(super) fn load_segment_blocks(
        &self,
        segment_number: u32,
    ) -> Result<Vec<Arc<IndexedBlock>>> {
        if self.is_segment_deleted(segment_number) {
            return self.read_indexed_blocks(self.get_manifest().get_heights(segment_number));
        }
        let mut blocks = (self.0.damaged_segments.lock().get(&segment_number))
            .map_or_else(BTreeMap::new, |damage| damage.replacements.clone());
        let heights = self.get_manifest().get_heights(segment_number);
        let stored_heights: Vec<_> =
            heights.filter(|height| !blocks.contains_key(height)).collect();
        if !stored_heights.is_empty() {
            self.read_segment(segment_number, |segment| {
                let mut cursor = segment.create_cursor();
                stored_heights.into_iter().try_for_each(|height| {
                    let block = HashedBlock::decode(cursor.read_block(height)?);
                    let block = IndexedBlock::new(&block.map_err(create_damage_error)?);
                    blocks.insert(height, Arc::new(block));
                    Ok(())
                })
            })?;
        }
        Ok(blocks.into_values().collect())
    }

    pub(super) fn add_replacement(&self, block: &HashedBlock) -> Result<()> {
        let height = block.height();
        let segment_number = self.get_manifest().find_segment(height);
        let is_missing = (self.0.damaged_segments.lock().get(&segment_number))
            .is_some_and(|damage| damage.missing_heights.contains(&height));
        if !is_missing {
            return Ok(());
        }
        if self.try_read_block_hash(segment_number, height).is_some_and(|hash| hash != block.hash())
        {
            return Err(StoreError::RepairMismatch { lane: self.0.id, heights: height..=height });
        }
        let replacement = Arc::new(IndexedBlock::new(block));
        let mut segments = self.0.damaged_segments.lock();
        segments.entry(segment_number).or_default().insert_replacement(replacement);
        Ok(())
    }

    /// Returns a block's leaf in the lane's tree, unless that is damaged too.
    fn try_read_block_hash(&self, segment_number: u32, height: Height) -> Option<Hash> {
        let resident_leaf = self.0.state.read().tree.get_node(0, height - 1);
        resident_leaf.ok().or_else(|| {
            let first_height = *self.get_manifest().get_heights(segment_number).start();
            let node_index = count_nodes(height - 1) - count_nodes(first_height - 1);
            self.get_segment(segment_number).ok()?.create_cursor().read_node(node_index).ok()
        })
    }
}

/// Returns the blocks in damaged frames, or `None` if `segment` is intact.
fn find_unreadable_heights(segment: &Segment) -> io::Result<Option<BTreeSet<Height>>> {
    let (mut unreadable_heights, mut buffer) = (None::<BTreeSet<_>>, Vec::new());
    for index in 0..segment.get_frame_count() {
        if ignore_unreadable(segment.read_frame(index, &mut buffer))?.is_none() {
            unreadable_heights.get_or_insert_default().extend(segment.get_frame_heights(index));
        }
    }
    Ok(unreadable_heights)
}
