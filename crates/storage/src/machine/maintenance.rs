//! Starts the store's maintenance, for which no peer waits.

use std::sync::Arc;

use veract_log_store::{Store, StoreError};
use veract_protocol::{MILLISECOND, SECOND};
use veract_state_machine::{Instant, TaskKind};

use crate::{Completion, Context};

const POLL_INTERVAL: u64 = 100 * MILLISECOND;

/// Each machine of a Raft log has one, so that busy machines add workers.
pub struct Maintenance {
    store: Arc<Store>,
    /// Whether it also starts the periodic scrub.
    is_periodic: bool,
    next_poll: Instant,
    /// When the task last ended; `None` while it runs.
    last_run: Option<Instant>,
}

impl Maintenance {
    pub fn new(store: Arc<Store>, is_periodic: bool) -> Self {
        Self { store, is_periodic, next_poll: 0, last_run: Some(0) }
    }

    pub fn next_poll(&self) -> Instant {
        self.next_poll
    }

    /// Starts the task if the store needs it. Returns whether a poll was due.
    pub fn poll_store(&mut self, context: &mut Context) -> bool {
        if context.now < self.next_poll {
            return false;
        }
        self.next_poll = context.now + POLL_INTERVAL;
        let is_due = |last: &mut Instant| {
            self.store.needs_maintenance() || (self.is_periodic && context.now >= *last + SECOND)
        };
        if self.last_run.take_if(is_due).is_some() {
            let store = self.store.clone();
            context.spawn(TaskKind::Background, move || {
                Completion::Maintenance(store.run_maintenance())
            });
        }
        true
    }

    pub fn finish_task(&mut self, context: &mut Context, result: veract_log_store::Result<()>) {
        self.last_run = Some(context.now);
        report_background_error(context, result);
    }
}

pub fn report_background_error(context: &mut Context, result: veract_log_store::Result<()>) {
    match result {
        Err(error @ StoreError::Poisoned { .. }) => context.halt(error),
        Err(error) => tracing::warn!(%error, "background disk work failed and will be retried"),
        Ok(()) => {}
    }
}
