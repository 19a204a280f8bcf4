//! The lost segments that an operator has given up. A restart keeps that data loss override, and a repair ends it.

use std::collections::BTreeSet;

use veract_protocol::LaneId;

use super::LaneLog;
use super::manifest::{Manifest, get_lane_path};
use crate::error::{Result, StoreError};
use crate::files::{Files, Format};
use crate::index::SourceId;

const ACCEPTED_LOSSES_FORMAT: Format = Format { magic: *b"VRCT-LOS", version: 1 };
const FILE_NAME: &str = "accepted-losses";

fn read_accepted_losses(files: &Files, lane: LaneId) -> Result<BTreeSet<SourceId>> {
    let name = get_lane_path(lane, FILE_NAME);
    Ok(files.read_value(&name, ACCEPTED_LOSSES_FORMAT)?.unwrap_or_default())
}

impl Manifest {
    /// Returns whether `source` has the override for the loss of the segment `number`, and copies it.
    pub fn copy_accepted_loss(
        &self,
        source: &Files,
        destination: &Files,
        lane: LaneId,
        number: u32,
    ) -> Result<bool> {
        let losses = read_accepted_losses(source, lane)?;
        let is_accepted = losses.contains(&self.get_source_id(number));
        if is_accepted {
            destination.write_value(
                &get_lane_path(lane, FILE_NAME),
                ACCEPTED_LOSSES_FORMAT,
                &losses,
            )?;
        }
        Ok(is_accepted)
    }
}

impl LaneLog {
    /// Whether a read of this lane has failed with `error` because it needs a segment that was given up.
    pub fn is_accepted_loss(&self, error: &StoreError) -> bool {
        let StoreError::Corrupt { heights, .. } = error else { return false };
        let number = self.get_manifest().find_segment(*heights.start());
        self.0.damaged_segments.lock().get(&number).is_some_and(|damage| damage.is_loss_accepted)
    }

    /// Whether no lookup can succeed, because the index needs a segment that was given up.
    pub fn is_index_lost(&self) -> bool {
        let unindexed = self.0.index.find_unindexed_source(self.get_manifest().get_segment_count());
        let segments = self.0.damaged_segments.lock();
        unindexed
            .and_then(|number| segments.get(&number))
            .is_some_and(|damage| damage.is_loss_accepted)
    }

    /// Excludes the segments that are lost now from [`Self::count_lost_segments`]. They are still
    /// repaired if possible. Does no I/O: the next maintenance call makes it durable.
    pub fn accept_lost_segments(&self) {
        for damage in self.0.damaged_segments.lock().values_mut() {
            damage.is_loss_accepted = damage.is_file_lost;
        }
    }

    /// Applies the saved override for the segments that a start has found lost.
    pub(super) fn load_accepted_losses(&self) -> Result<()> {
        let (manifest, saved) =
            (self.get_manifest(), read_accepted_losses(&self.0.shared.files, self.0.id)?);
        for (number, damage) in self.0.damaged_segments.lock().iter_mut() {
            damage.is_loss_accepted = saved.contains(&manifest.get_source_id(*number));
        }
        *self.0.saved_losses.lock() = saved;
        Ok(())
    }

    pub(super) fn has_unsaved_losses(&self) -> bool {
        self.list_accepted_losses() != *self.0.saved_losses.lock()
    }

    pub(super) fn save_accepted_losses(&self) -> Result<()> {
        let (name, losses) = (get_lane_path(self.0.id, FILE_NAME), self.list_accepted_losses());
        self.0.shared.files.write_value(&name, ACCEPTED_LOSSES_FORMAT, &losses)?;
        *self.0.saved_losses.lock() = losses;
        Ok(())
    }

    fn list_accepted_losses(&self) -> BTreeSet<SourceId> {
        let segments = self.0.damaged_segments.lock();
        let accepted = segments.iter().filter(|(_, damage)| damage.is_loss_accepted);
        let numbers = Vec::from_iter(accepted.map(|(number, _)| *number));
        drop(segments);
        numbers.into_iter().map(|number| self.get_manifest().get_source_id(number)).collect()
    }
}
