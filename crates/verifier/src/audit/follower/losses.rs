//! How a follower passes blocks whose loss an operator has accepted.

use veract_protocol::{ProcessId, Slot};

use super::{Follower, Suspect};
use crate::{
    Verifier,
    audit::gaps::{Gaps, LostBlocks},
};

/// The gaps, and the last skipped slot of each process that they have interrupted.
pub(super) type SavedGaps = (Gaps, Vec<(ProcessId, Slot)>);

impl Follower {
    pub(super) fn get_gaps(&self) -> &Gaps {
        &self.partitions[0].partition.gaps
    }

    pub(super) fn pass_lost_blocks(&mut self, lost: &LostBlocks) {
        // A poll starts with the last block that has been read.
        if lost.last_height > self.position.lanes[&lost.lane].height {
            self.warnings.push(format!("{lost}, and are not audited"));
            self.partitions.iter_mut().for_each(|cached| cached.partition.gaps.add_blocks(lost));
        }
    }

    /// Whether lost blocks may keep a replay from the slot of `suspect`.
    pub fn may_lack_slot(&self, suspect: &Suspect) -> bool {
        let registry = &self.partitions[0].partition.registry;
        self.get_gaps().may_hide_slot(registry, suspect.get_slot().0, 0)
    }

    /// Returns `None` if there is nothing to save.
    pub(super) fn export_gaps(&self) -> Option<SavedGaps> {
        let slots =
            self.partitions.iter().flat_map(|cached| cached.partition.skipped_slots.clone());
        (!self.get_gaps().is_empty()).then(|| (self.get_gaps().clone(), slots.collect()))
    }

    pub(super) fn import_gaps(&mut self, (gaps, skipped_slots): SavedGaps) {
        self.partitions.iter_mut().for_each(|cached| cached.partition.gaps = gaps.clone());
        for (process, slot) in skipped_slots {
            self.get_partition(process).partition.skipped_slots.insert(process, slot);
        }
    }
}

impl Verifier<'_> {
    /// Whether storage states that no replay can reach the slot of `suspect`.
    pub fn is_suspect_lost(&self, suspect: &Suspect) -> bool {
        let (process, slot) = suspect.get_slot();
        self.is_slot_lost(process, slot).unwrap_or(false)
    }
}
