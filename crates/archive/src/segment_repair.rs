//! Repairs this node's damaged segments from the archive, which works also if no peer has them.

use veract_protocol::LaneId;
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
        round.spawn_resumable(
            move |archive| Ok(archive.store.open_lane(lane).repair_from_archive()?),
            TaskResult::SegmentRepaired,
        );
    }

    pub fn finish_task(&mut self, round: &mut Round, result: Result<()>) {
        round.count("archive_segment_repairs", result.is_ok().into());
        self.due_at = match result {
            Ok(()) => 0,
            Err(error) => {
                tracing::debug!(%error, "damaged blocks cannot be read from the archive");
                round.now + RETRY_INTERVAL
            }
        };
    }
}
