//! Work for which no peer waits: replays, store maintenance and registry requests.

use veract_machine::{Instant, TaskKind};
use veract_protocol::{LaneId, MILLISECOND, SECOND};
use veract_store::StoreError;

use super::{Completion, Lanes, StorageMachine};
use crate::Context;

const MAINTENANCE_POLL_INTERVAL: u64 = 100 * MILLISECOND;

impl StorageMachine {
    pub(super) fn run_background_work(&mut self, context: &mut Context) {
        if context.now < self.next_poll {
            return;
        }
        self.next_poll = context.now + MAINTENANCE_POLL_INTERVAL;
        self.resume_damaged_lanes(context);
        self.run_maintenance(context);
        let is_following = self.replica.is_ready()
            && self.replica.get_leader().is_some()
            && self.committed.lanes[0].ledger.is_current();
        if self.lane == LaneId::CONTROL && !is_following {
            self.registry_fetcher.request_update(context);
        }
    }

    /// Retries the replay of repaired logs, and lets every lane run its timers.
    fn resume_damaged_lanes(&mut self, context: &mut Context) {
        let Lanes { lanes, cuts } = &mut self.committed;
        for lane in lanes.iter_mut() {
            lane.needs_flush = true;
            if !lane.ledger.is_current() && lane.ledger.replay_log().is_ok() {
                context.count("storage_replays_after_repair", 1);
            }
        }
        if let Some(cuts) = cuts.as_mut().filter(|cuts| !cuts.log.is_complete()) {
            cuts.log.reload(lanes);
        }
    }

    /// Maintains the shared store. Busy machines add workers; the control lane's also starts the
    /// periodic scrub.
    fn run_maintenance(&mut self, context: &mut Context) {
        let is_due = |last: &mut Instant| {
            self.store.needs_maintenance()
                || (self.lane == LaneId::CONTROL && context.now >= *last + SECOND)
        };
        if self.last_maintenance.take_if(is_due).is_some() {
            let store = self.store.clone();
            context.spawn(TaskKind::Background, move || {
                Completion::Maintenance(store.run_maintenance())
            });
        }
    }
}

pub(super) fn report_background_error(context: &mut Context, result: veract_store::Result<()>) {
    match result {
        Err(error @ StoreError::Poisoned { .. }) => context.halt(error),
        Err(error) => tracing::warn!(%error, "background disk work failed and will be retried"),
        Ok(()) => {}
    }
}
