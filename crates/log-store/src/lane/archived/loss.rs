//! Turns the deleted segments into accepted losses, once the archive has lost some of their blocks.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use super::prefix::ArchivedPrefix;
use crate::error::Result;
use crate::lane::repair::SegmentDamage;
use crate::lane::tree::list_peak_positions;
use crate::lane::{LaneLog, SharedResources};

impl LaneLog {
    /// Notes an operator's consent to [`Self::give_up_deleted_segments`]. Does no I/O.
    pub fn accept_archive_loss(&self) {
        self.0.archived.is_loss_accepted.store(true, Ordering::Relaxed);
    }

    /// Returns whether [`Self::accept_archive_loss`] has been called since the last call. Does no I/O.
    pub fn take_loss_acceptance(&self) -> bool {
        self.0.archived.is_loss_accepted.swap(false, Ordering::Relaxed)
    }

    /// Durably gives up the deleted segments. Like any accepted loss, each is still repaired if a peer or
    /// the archive has its blocks. Blocking.
    pub fn give_up_deleted_segments(&self) -> Result<()> {
        let mut removed_count = self.0.archived.removed_count.lock();
        let _maintenance_guard = self.0.maintenance.lock();
        let (prefix, manifest) = (self.get_archived_prefix(), self.get_manifest());
        let numbers = prefix.list_deleted_ranges().into_iter().flatten();
        let mut losses = self.build_loss_record();
        for number in numbers.clone() {
            losses.segments.insert(manifest.get_source_id(number));
            losses.nodes.extend(self.read_boundary_nodes(number)?);
        }
        losses.nodes.extend(list_peak_positions(prefix.last_height).zip(prefix.peaks.clone()));

        // The removal is the commit point. Until then, a start ignores the losses of deleted segments.
        let SharedResources { files, wal, .. } = &*self.0.shared;
        wal.wait_until_durable(files, wal.get_next_position())?;
        losses.write(files, self.0.id)?;
        ArchivedPrefix::remove(files, self.0.id)?;
        *self.0.retained_nodes.lock() = losses.nodes.clone();
        *self.0.saved_losses.lock() = losses;
        let mut damaged_segments = self.0.damaged_segments.lock();
        damaged_segments.extend(numbers.map(|number| {
            (number, SegmentDamage::for_missing_file(manifest.get_heights(number), true))
        }));
        (*self.0.archived.prefix.write(), *removed_count) = (Arc::default(), 0);
        tracing::warn!(lane = %self.0.id, height = prefix.last_height, "giving up the deleted blocks, which the archive has lost");
        Ok(())
    }
}
