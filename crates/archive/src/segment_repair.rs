//! Repairs this node's damaged segments from the archive, which works also if no peer has them.

use std::collections::BTreeMap;

use veract_protocol::{Height, LaneId};
use veract_state_machine::Instant;

use crate::{
    error::Result,
    round::{RETRY_INTERVAL, Round},
    task::TaskResult,
};

#[derive(Default)]
pub struct SegmentRepair {
    /// `Instant::MAX` while a task runs.
    due_at: Instant,
    last_lane: Option<LaneId>,
    /// Where the last attempt in each lane began, or one above after a failure. So a lost file holds up no later one.
    next_heights: BTreeMap<LaneId, Height>,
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
        let archived = *min_height..=round.catalog.get_lane(lane).complete_height;
        let ranges = round.archive.store.open_lane(lane).get_damaged_ranges();
        let mut starts = ranges.iter().map(|heights| *heights.start());
        *min_height = starts.find(|height| archived.contains(height)).unwrap_or(0);
        let min_height = *min_height;
        round.spawn_resumable(
            move |archive| Ok(archive.store.open_lane(lane).repair_from_archive(min_height)?),
            TaskResult::SegmentRepaired,
        );
    }

    pub fn finish_task(&mut self, round: &mut Round, result: Result<()>) {
        round.count("archive_segment_repairs", result.is_ok().into());
        self.due_at = match result {
            Ok(()) => 0,
            Err(error) => {
                tracing::debug!(%error, "damaged blocks cannot be read from the archive");
                if let Some(lane) = self.last_lane {
                    *self.next_heights.entry(lane).or_default() += 1;
                }
                round.now + RETRY_INTERVAL
            }
        };
    }
}
