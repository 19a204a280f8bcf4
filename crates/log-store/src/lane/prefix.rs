//! Describes the sealed part of a prefix of a lane.

use veract_protocol::Height;

use super::LaneLog;
use super::manifest::{Manifest, get_segment_name};
use super::proofs::StoredTree;
use super::tree::get_peaks;
use crate::error::Result;

impl LaneLog {
    /// Seals every committed block, also into a small segment. Blocking.
    pub(crate) fn seal_committed_blocks(&self) -> Result<()> {
        let _maintenance_guard = self.0.maintenance.lock();
        while self.count_sealable_bytes() > 0 {
            self.seal_segment()?;
        }
        Ok(())
    }

    /// Returns `manifest`, which this log has had, without the segments that end above `height`. Blocking.
    pub(crate) fn truncate_manifest(
        &self,
        manifest: &Manifest,
        height: Height,
    ) -> Result<Manifest> {
        let mut prefix = manifest.clone();
        prefix.segments.retain(|segment| segment.last_height <= height);
        let last_height = prefix.get_last_height();
        prefix.peaks = get_peaks(&StoredTree(self), last_height)?;
        prefix.term_starts.retain(|(first_height, _)| *first_height <= last_height);
        // The sizes of an accepted loss are unknown, so they stay in the statistics.
        let numbers = prefix.get_segment_count()..manifest.get_segment_count();
        for number in numbers.filter(|number| !self.is_segment_lost(*number)) {
            let file = self.0.shared.files.disk.open_file(&get_segment_name(self.0.id, number))?;
            prefix.stored_bytes = prefix.stored_bytes.saturating_sub(file.get_length()?);
            for height in manifest.get_heights(number) {
                let entry_count = self.read_block(height)?.entries().count() as u64;
                prefix.entry_count = prefix.entry_count.saturating_sub(entry_count);
            }
        }
        Ok(prefix)
    }
}
