//! The lost segments that an operator has given up. A restart keeps that decision, and a repair ends it.
//!
//! A segment also holds the Merkle nodes that its blocks complete, and the proofs of other blocks need
//! some of those. They are retained from its boundary nodes, and from the peaks in the manifest.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use veract_protocol::{Hash, Height, LaneId, ProcessId, Slot};

use super::manifest::{Manifest, get_lane_path};
use super::tree::{NodePosition, list_peak_positions, locate_node};
use super::{LaneLog, SharedResources};
use crate::error::{Result, StoreError};
use crate::files::{Files, Format};
use crate::index::SourceId;

const ACCEPTED_LOSSES_FORMAT: Format = Format { magic: *b"VRCT-LOS", version: 1 };
const RETAINED_NODES_FORMAT: Format = Format { magic: *b"VRCT-NOD", version: 1 };
const LOST_FILES_FORMAT: Format = Format { magic: *b"VRCT-LFI", version: 1 };
const FILE_NAME: &str = "accepted-losses";
const NODES_FILE_NAME: &str = "retained-nodes";
const ROOTS_FILE_NAME: &str = "lost-archive-files";

/// What a lane stores about its accepted losses.
#[derive(Clone, Default, PartialEq)]
pub(super) struct LossRecord {
    pub segments: BTreeSet<SourceId>,
    /// Merkle nodes of those segments.
    pub nodes: BTreeMap<NodePosition, Hash>,
    /// The roots of the archive's files that were given up. Those segments may hold blocks of other files too.
    pub file_roots: BTreeSet<Hash>,
}

impl LossRecord {
    fn read(files: &Files, lane: LaneId) -> Result<Self> {
        let segments = files.read_value(&get_lane_path(lane, FILE_NAME), ACCEPTED_LOSSES_FORMAT)?;
        let nodes =
            files.read_value(&get_lane_path(lane, NODES_FILE_NAME), RETAINED_NODES_FORMAT)?;
        let file_roots =
            files.read_value(&get_lane_path(lane, ROOTS_FILE_NAME), LOST_FILES_FORMAT)?;
        Ok(Self {
            segments: segments.unwrap_or_default(),
            nodes: nodes.unwrap_or_default(),
            file_roots: file_roots.unwrap_or_default(),
        })
    }

    pub fn write(&self, files: &Files, lane: LaneId) -> Result<()> {
        let Self { segments, nodes, file_roots } = self;
        if !file_roots.is_empty() {
            files.write_value(
                &get_lane_path(lane, ROOTS_FILE_NAME),
                LOST_FILES_FORMAT,
                file_roots,
            )?;
        }
        files.write_value(&get_lane_path(lane, NODES_FILE_NAME), RETAINED_NODES_FORMAT, nodes)?;
        files.write_value(&get_lane_path(lane, FILE_NAME), ACCEPTED_LOSSES_FORMAT, segments)
    }
}

pub(crate) fn has_accepted_loss(files: &Files, lane: LaneId) -> Result<bool> {
    Ok(!LossRecord::read(files, lane)?.segments.is_empty())
}

pub(crate) fn read_retained_node(
    files: &Files,
    lane: LaneId,
    position: NodePosition,
) -> Result<Option<Hash>> {
    Ok(LossRecord::read(files, lane)?.nodes.remove(&position))
}

impl Manifest {
    /// Returns whether `source` has accepted the loss of the segment `number`, and copies that record.
    pub fn copy_accepted_loss(
        &self,
        source: &Files,
        destination: &Files,
        lane: LaneId,
        number: u32,
    ) -> Result<bool> {
        let record = LossRecord::read(source, lane)?;
        let is_accepted = record.segments.contains(&self.get_source_id(number));
        if is_accepted {
            record.write(destination, lane)?;
        }
        Ok(is_accepted)
    }
}

impl LaneLog {
    /// Whether a read of this lane has failed with `error` because it needs a segment that was given up.
    pub fn is_accepted_loss(&self, error: &StoreError) -> bool {
        matches!(error, StoreError::Corrupt { heights, .. } if self.is_block_lost(*heights.start()))
    }

    /// Whether the block at `height` is in a segment that was given up.
    pub fn is_block_lost(&self, height: Height) -> bool {
        self.is_segment_lost(self.get_manifest().find_segment(height))
    }

    /// Returns, in rising order, the heights of the segments that were given up.
    pub fn list_lost_ranges(&self) -> Vec<RangeInclusive<Height>> {
        let (numbers, manifest) = (self.list_lost_segments(), self.get_manifest());
        numbers.into_iter().map(|number| manifest.get_heights(number)).collect()
    }

    /// Returns the lowest height above which no block, and no proof of one, needs an accepted loss.
    pub fn get_loss_horizon(&self) -> Height {
        let mut height = self.list_lost_ranges().pop().map_or(0, |heights| *heights.end());
        // A peak is needed until its right sibling is complete.
        while let Some((level, index)) = self.find_lost_peak(height) {
            height = locate_node(level, index + 1).0;
        }
        height
    }

    /// Returns a peak of the tree at `height` that is in an accepted loss, and not retained. Does no I/O.
    pub(super) fn find_lost_peak(&self, height: Height) -> Option<NodePosition> {
        list_peak_positions(height).find(|position @ (level, index)| {
            self.is_block_lost(locate_node(*level, *index).0)
                && !self.0.retained_nodes.lock().contains_key(position)
        })
    }

    /// Whether the state after the block at `height` can be derived: no lost block precedes it, or the
    /// snapshot is between the last one and `height`. The log of cuts needs none. Blocking.
    pub fn can_replay_to(&self, height: Height) -> Result<bool> {
        let lost = self.get_damaged_ranges().into_iter().rfind(|lost| *lost.start() <= height);
        let Some(lost) = lost.filter(|_| self.0.id != LaneId::CUTS) else { return Ok(true) };
        let snapshot = self.read_stored_snapshot()?;
        Ok(snapshot.is_some_and(|snapshot| (*lost.end()..=height).contains(&snapshot.height)))
    }

    /// Returns the last slot of `process`, whose log ends at `last_slot`, that does not follow all lost
    /// and damaged blocks. Blocking.
    pub fn find_lost_slot(&self, process: ProcessId, last_slot: Slot) -> Result<Option<Slot>> {
        let damaged_height = self.get_damaged_ranges().pop().map_or(0, |heights| *heights.end());
        let horizon = self.get_loss_horizon().max(damaged_height);
        // The slots up to `low` do not follow `horizon`, and those above `high` do.
        let (mut low, mut high) = (0, if horizon > 0 { last_slot } else { 0 });
        while low < high {
            let slot = high - (high - low) / 2;
            match self.find_heights(process, slot, slot, 1) {
                Ok(heights) if heights.first() > Some(&horizon) => high = slot - 1,
                Ok(_) | Err(StoreError::Corrupt { .. }) => low = slot,
                Err(error) => return Err(error),
            }
        }
        Ok((low > 0).then_some(low))
    }

    /// Excludes the segments that are lost now from [`Self::count_lost_segments`]. They are still
    /// repaired if possible. Does no I/O: the next maintenance call makes it durable, after all
    /// earlier changes.
    pub fn accept_lost_segments(&self) {
        for damage in self.0.damaged_segments.lock().values_mut() {
            damage.is_loss_accepted = damage.is_file_lost;
        }
        self.accept_archive_loss();
        self.retain_lost_peaks();
    }

    pub(super) fn is_segment_lost(&self, number: u32) -> bool {
        self.0.damaged_segments.lock().get(&number).is_some_and(|damage| damage.is_loss_accepted)
    }

    /// Applies the saved record to the segments that a start has found lost.
    pub(super) fn load_accepted_losses(&self) -> Result<()> {
        let (manifest, saved) =
            (self.get_manifest(), LossRecord::read(&self.0.shared.files, self.0.id)?);
        for (number, damage) in self.0.damaged_segments.lock().iter_mut() {
            damage.is_loss_accepted = saved.segments.contains(&manifest.get_source_id(*number));
        }
        // An installation that did not reach its manifest may have been of another history.
        let is_sealed = |(level, index): NodePosition| {
            locate_node(level, index).0 <= manifest.get_last_height()
        };
        let nodes = saved.nodes.iter().map(|(position, node)| (*position, *node));
        *self.0.retained_nodes.lock() =
            nodes.filter(|(position, _)| is_sealed(*position)).collect();
        *self.0.saved_losses.lock() = saved;
        self.retain_lost_peaks();
        self.retain_boundary_nodes()
    }

    pub(super) fn has_unsaved_losses(&self) -> bool {
        self.build_loss_record() != *self.0.saved_losses.lock()
    }

    pub(super) fn save_accepted_losses(&self) -> Result<()> {
        self.retain_boundary_nodes()?;
        let (record, SharedResources { files, wal, .. }) =
            (self.build_loss_record(), &*self.0.shared);
        wal.wait_until_durable(files, wal.get_next_position())?;
        record.write(files, self.0.id)?;
        *self.0.saved_losses.lock() = record;
        Ok(())
    }

    pub(super) fn build_loss_record(&self) -> LossRecord {
        let get_source_id = |number| self.get_manifest().get_source_id(number);
        let segments = self.list_lost_segments().into_iter().map(get_source_id).collect();
        let file_roots = self.0.saved_losses.lock().file_roots.clone();
        LossRecord { segments, nodes: self.0.retained_nodes.lock().clone(), file_roots }
    }

    fn list_lost_segments(&self) -> Vec<u32> {
        let segments = self.0.damaged_segments.lock();
        let accepted = segments.iter().filter(|(_, damage)| damage.is_loss_accepted);
        accepted.map(|(number, _)| *number).collect()
    }

    fn retain_boundary_nodes(&self) -> Result<()> {
        for number in self.list_lost_segments() {
            let nodes = self.read_boundary_nodes(number)?;
            self.0.retained_nodes.lock().extend(nodes);
        }
        Ok(())
    }

    fn retain_lost_peaks(&self) {
        let manifest = self.get_manifest();
        let peaks = list_peak_positions(manifest.get_last_height()).zip(manifest.peaks.clone());
        let lost =
            peaks.filter(|((level, index), _)| self.is_block_lost(locate_node(*level, *index).0));
        let lost = Vec::from_iter(lost);
        self.0.retained_nodes.lock().extend(lost);
    }
}
