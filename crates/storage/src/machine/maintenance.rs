//! Work for which no peer waits: snapshots, store maintenance and registry requests.

use veract_machine::{Instant, TaskKind};
use veract_protocol::{LaneId, MILLISECOND, SECOND};
use veract_store::StoreError;

use super::{Completion, StorageMachine};
use crate::Context;

const MAINTENANCE_POLL_INTERVAL: u64 = 100 * MILLISECOND;

impl StorageMachine {
    pub(super) fn run_background_work(&mut self, context: &mut Context) {
        if let Some(write_snapshot) = self.ledger.take_snapshot_task() {
            context.spawn(TaskKind::Background, || Completion::Snapshot(write_snapshot()));
        }
        if context.now >= self.next_poll {
            self.next_poll = context.now + MAINTENANCE_POLL_INTERVAL;
            self.run_maintenance(context);
            let is_following = self.replica.is_ready()
                && self.replica.get_leader().is_some()
                && self.ledger.is_current();
            if self.lane == LaneId::CONTROL && !is_following {
                self.registry_fetcher.request_update(context);
            }
        }
    }

    /// Retries the replay of a repaired log and maintains the shared store. Busy lanes add workers;
    /// the control lane also starts the periodic scrub.
    fn run_maintenance(&mut self, context: &mut Context) {
        if !self.ledger.is_current() && self.ledger.replay_log().is_ok() {
            context.count("storage_replays_after_repair", 1);
        }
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
