//! A lane's maintenance: sealing committed blocks and keeping the index complete.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use veract_protocol::Hash;

use super::manifest::{Manifest, SegmentDescriptor, get_segment_name};
use super::tree::{ResidentTree, get_peaks};
use super::{LaneLog, SharedResources};
use crate::disk::Placement;
use crate::error::{Result, StoreError};
use crate::segment::{IndexedBlock, SegmentBuilder};
use crate::wal::WalPosition;

/// A lane that has to leave an old log file seals its tail if that fills this fraction of a
/// segment. A smaller tail is logged again, so that a quiet lane does not write tiny segments.
const MIN_SEGMENT_DIVISOR: u64 = 8;

/// A bounded unit of a lane's maintenance, in order of priority.
enum LaneTask {
    /// It precedes a seal, whose manifest may lack the peaks that it retains.
    SaveAcceptedLosses,
    Seal,
    RewriteSegment(u32),
    IndexSegment(u32),
    MergeRuns,
    SaveSalvage,
}

impl LaneLog {
    pub(crate) fn needs_maintenance(&self) -> bool {
        !self.0.maintenance.is_locked() && self.find_task().is_some()
    }

    /// Runs one task, unless another thread is maintaining this lane. Returns whether it ran one.
    pub(crate) fn run_maintenance(&self) -> Result<bool> {
        let Some(_maintenance_guard) = self.0.maintenance.try_lock() else { return Ok(false) };
        let result = match self.find_task() {
            None => return Ok(false),
            Some(LaneTask::Seal) => self.seal_segment(),
            Some(LaneTask::SaveAcceptedLosses) => self.save_accepted_losses(),
            Some(LaneTask::SaveSalvage) => self.save_salvage(),
            Some(LaneTask::RewriteSegment(number)) => self.rewrite_segment(number),
            Some(LaneTask::IndexSegment(number)) => self.index_segment(number),
            Some(LaneTask::MergeRuns) => {
                Ok(self.0.index.run_merge_step(self.get_manifest().get_segment_count())?)
            }
        };
        match result {
            // The damage is recorded, and the task resumes after the repair.
            Ok(()) | Err(StoreError::Corrupt { .. } | StoreError::RepairMismatch { .. }) => {
                Ok(true)
            }
            Err(StoreError::Fetching | StoreError::Archived { .. }) => Ok(false),
            Err(error) => Err(error),
        }
    }

    /// Whether this lane's committed, unsealed blocks exceed half of what the store can still take.
    /// Its leader then slows down, before the store is full for all lanes.
    pub fn is_sealing_behind(&self) -> bool {
        let SharedResources { options, backlog_bytes, .. } = &*self.0.shared;
        2 * self.count_sealable_bytes() + backlog_bytes.load(Ordering::Relaxed)
            > options.max_backlog_bytes
    }

    /// Returns the position of the oldest write-ahead log record that this lane needs.
    pub(crate) fn get_required_position(&self) -> WalPosition {
        self.0.state.read().get_required_position()
    }

    /// Ends this lane's need for the write-ahead log records before `position`.
    pub(crate) fn release_records_before(&self, position: WalPosition) -> Result<()> {
        let min_segment_bytes = self.0.shared.options.segment_bytes as u64 / MIN_SEGMENT_DIVISOR;
        while self.get_required_position() < position {
            let _maintenance_guard = self.0.maintenance.lock();
            let tail_position = self.0.state.read().tail.get_first_position();
            if tail_position < Some(position) && self.count_sealable_bytes() > min_segment_bytes {
                self.seal_segment()?;
            } else {
                self.0.state.write().rewrite_records(&self.0.shared.wal, position);
            }
        }
        Ok(())
    }

    fn find_task(&self) -> Option<LaneTask> {
        if self.has_unsaved_losses() {
            return Some(LaneTask::SaveAcceptedLosses);
        }
        if self.0.pending_manifest.lock().is_some()
            || self.count_sealable_bytes() >= self.get_sealing_threshold()
            || self.has_blocks_to_decode()
        {
            return Some(LaneTask::Seal);
        }
        let (index, segment_count) = (&self.0.index, self.get_manifest().get_segment_count());
        let is_intact = |number: &u32| !self.0.damaged_segments.lock().contains_key(number);
        let unindexed_segment = self.find_unindexed_segment(segment_count).filter(is_intact);
        (self.find_rewritable_segment().map(LaneTask::RewriteSegment))
            .or(unindexed_segment.map(LaneTask::IndexSegment))
            .or_else(|| index.needs_merge(segment_count).then_some(LaneTask::MergeRuns))
            .or_else(|| self.has_unsaved_salvage().then_some(LaneTask::SaveSalvage))
    }

    /// Returns the first segment that has no index run, except those whose loss was accepted.
    fn find_unindexed_segment(&self, segment_count: u32) -> Option<u32> {
        self.0.index.find_unindexed_source(segment_count).filter(|_| self.indexes_segments())?;
        let (_, gaps) = self.0.index.get_partial_runs(segment_count);
        gaps.into_iter().flatten().find(|number| !self.is_segment_lost(*number))
    }

    /// Returns the size from which the committed blocks are sealed. Many lanes would reach the limit
    /// on the backlog before any fills a segment. So from half of that limit on, a lane seals its
    /// share of that half, which at least one lane has.
    fn get_sealing_threshold(&self) -> u64 {
        let SharedResources { options, backlog_bytes, lane_count, .. } = &*self.0.shared;
        let (segment_bytes, half_bytes) =
            (options.segment_bytes as u64, options.max_backlog_bytes / 2);
        if backlog_bytes.load(Ordering::Relaxed) <= half_bytes {
            return segment_bytes;
        }
        (half_bytes / lane_count.load(Ordering::Relaxed)).clamp(1, segment_bytes)
    }

    /// Returns the size of the committed blocks that are not sealed.
    pub(crate) fn count_sealable_bytes(&self) -> u64 {
        let state = self.0.state.read();
        state.tail.count_bytes(state.count_sealable_blocks())
    }

    /// Moves up to one segment of committed blocks, of which there is at least one, out of the tail.
    pub(super) fn seal_segment(&self) -> Result<()> {
        let shared = &self.0.shared;
        let pending_manifest = self.0.pending_manifest.lock().clone();
        let manifest = pending_manifest.map_or_else(|| self.write_next_segment(), Ok)?;
        *self.0.pending_manifest.lock() = Some(manifest.clone());
        manifest.write_tail(&shared.files, self.0.id)?;
        *self.0.pending_manifest.lock() = None;

        let (mut state, last_height) = (self.0.state.write(), manifest.get_last_height());
        let block_count = last_height - state.manifest.get_last_height();
        state.manifest = manifest;
        state.tail.remove_sealed(block_count as usize);
        state.tree.advance_base(last_height.saturating_sub(shared.options.resident_tree_blocks));
        state.rewrite_records(&shared.wal, 0);
        Ok(())
    }

    /// Writes the next segment and its index run, and returns the manifest that commits them.
    fn write_next_segment(&self) -> Result<Arc<Manifest>> {
        let shared = &self.0.shared;
        let state = self.0.state.read();
        let segment_bytes = shared.options.segment_bytes as u64;
        let mut blocks = state.tail.get_prefix(segment_bytes, state.count_sealable_blocks());
        let last_height = blocks[blocks.len() - 1].height;
        let peaks = get_peaks(&state.tree, last_height).expect("unsealed nodes are resident");
        let term_starts = state.get_term_starts(last_height).to_vec();
        drop(state);
        let wal_position = shared.wal.get_next_position();

        let mut manifest = Manifest::clone(&self.get_manifest());
        manifest.write_pages(&shared.files, self.0.id)?;
        let segment_number = manifest.get_segment_count();
        if segment_number == 0 {
            // Frees the runs that an added volume holds from before the data directory was lost.
            // None of them is in use, so a volume that fails here need not stop sealing.
            _ = self.load_index();
        }
        // A failed attempt may have left a run, which must not outlast its postings.
        let has_run =
            self.0.index.get_runs().last().is_some_and(|run| run.sources.end > segment_number);
        if self.indexes_segments() || has_run {
            blocks = blocks
                .into_iter()
                .map(IndexedBlock::decode_opaque)
                .collect::<std::io::Result<_>>()?;
        }
        let (root, nodes) = compute_nodes(std::mem::replace(&mut manifest.peaks, peaks), &blocks);
        self.write_boundary_nodes(segment_number, blocks[0].height..=last_height, &nodes, root)?;
        let builder = SegmentBuilder::new(segment_number, &blocks);
        manifest.stored_bytes += self.write_segment(segment_number, &builder, &nodes, root)?;
        manifest.segments.push(SegmentDescriptor { last_height, root });
        if !builder.is_opaque() {
            let source_id = manifest.get_source_id(segment_number);
            self.0
                .index
                .add_source(segment_number, source_id, |writer| builder.write_tables(writer))?;
        }
        manifest.term_starts = term_starts;
        manifest.entry_count += blocks.iter().map(|block| block.entries.len() as u64).sum::<u64>();
        // Metadata that was set before these blocks must be durable no later than they are.
        shared.wal.wait_until_durable(&shared.files, wal_position)?;
        Ok(Arc::new(manifest))
    }

    /// Creates or replaces a segment's file, and returns its length.
    pub(super) fn write_segment(
        &self,
        segment_number: u32,
        builder: &SegmentBuilder,
        nodes: &[Hash],
        root: Hash,
    ) -> Result<u64> {
        let name = get_segment_name(self.0.id, segment_number);
        let mut file = self.0.shared.files.create_writer(&name, Placement::AnyVolume)?;
        file.is_cached = self.0.shared.options.caches_segments;
        Ok(builder.write_segment(file, &self.0.shared.options, nodes, root)?)
    }

    fn index_segment(&self, segment_number: u32) -> Result<()> {
        let blocks = self.load_segment_blocks(segment_number)?;
        let builder = SegmentBuilder::new(segment_number, &blocks);
        self.add_postings(segment_number, &builder)?;
        let source_id = self.get_manifest().get_source_id(segment_number);
        Ok(self
            .0
            .index
            .add_source(segment_number, source_id, |writer| builder.write_tables(writer))?)
    }
}

/// Returns the root after `blocks` and the nodes that they complete, given the peaks before them.
pub(crate) fn compute_nodes(peaks: Vec<Hash>, blocks: &[Arc<IndexedBlock>]) -> (Hash, Vec<Hash>) {
    let mut tree = ResidentTree::new(blocks[0].height - 1, peaks);
    blocks.iter().for_each(|block| tree.append(block.hash));
    tree.into_root_and_nodes()
}
