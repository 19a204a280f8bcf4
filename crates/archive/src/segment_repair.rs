//! Repairs this node's damaged segments from the archive, which works also if no peer has them.

use std::collections::BTreeMap;

use veract_protocol::{Height, LaneId};
use veract_state_machine::Instant;

use crate::{
    archive::Archive,
    error::Result,
    round::{RETRY_INTERVAL, Round},
    task::TaskResult,
};

#[derive(Default)]
pub struct SegmentRepair {
    /// `Instant::MAX` while a task runs.
    due_at: Instant,
    last_lane: Option<LaneId>,
    /// Where the last attempt in each lane began, or after a failure the next file. So a lost file holds up no later one.
    next_heights: BTreeMap<LaneId, Height>,
}

/// Returns where the first file of `lane` that starts above `height` can start. Blocking.
fn find_next_file_height(archive: &Archive, lane: LaneId, height: Height) -> Height {
    match archive.get_catalog().find_next_version(&archive.disk, lane, height) {
        Ok(Some(version)) if version.file.first_height > height => version.file.first_height,
        Ok(Some(version)) => version.file.last_height + 1,
        Ok(None) | Err(_) => height + 1,
    }
}

impl SegmentRepair {
    /// It needs no restart gate, which may be waiting for these very segments.
    pub fn start_task(&mut self, round: &mut Round) {
        if round.now < self.due_at {
            return;
        }
        let is_repairable = |lane: &LaneId| {
            let ranges = round.archive.store.open_lane(*lane).get_damaged_ranges();
            ranges.first().is_some_and(|heights| {
                *heights.start() <= round.catalog.get_lane(*lane).complete_height
            })
        };
        let lanes = round.registry.parameters().lanes().filter(is_repairable);
        self.last_lane = lanes.min_by_key(|lane| (Some(*lane) <= self.last_lane, *lane));
        let Some(lane) = self.last_lane else {
            self.due_at = round.now + RETRY_INTERVAL;
            return;
        };
        self.due_at = Instant::MAX;
        let min_height = self.next_heights.entry(lane).or_default();
        let ranges = round.archive.store.open_lane(lane).get_damaged_ranges();
        let next = ranges.iter().find(|heights| heights.end() >= min_height);
        let next = next.map(|heights| *heights.start().max(min_height));
        let next = next.filter(|height| *height <= round.catalog.get_lane(lane).complete_height);
        *min_height = next.or(ranges.first().map(|heights| *heights.start())).unwrap_or(0);
        let (min_height, archive) = (*min_height, round.archive.clone());
        round.spawn_resumable(
            move |archive| Ok(archive.store.open_lane(lane).repair_from_archive(min_height)?),
            move |result| {
                let next_height = find_next_file_height(&archive, lane, min_height);
                TaskResult::SegmentRepaired(result, next_height)
            },
        );
    }

    pub fn finish_task(&mut self, round: &mut Round, result: Result<()>, next_height: Height) {
        round.count("archive_segment_repairs", result.is_ok().into());
        self.due_at = match result {
            Ok(()) => 0,
            Err(error) => {
                tracing::debug!(%error, "damaged blocks cannot be read from the archive");
                if let Some(lane) = self.last_lane {
                    self.next_heights.insert(lane, next_height);
                }
                round.now + RETRY_INTERVAL
            }
        };
    }
}
