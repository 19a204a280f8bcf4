//! Finds the processes that make no progress, although no rule of the policy holds them.

use std::collections::BTreeMap;

use foldhash::HashMap;
use veract_protocol::{ProcessId, SECOND, Slot};
use veract_state_machine::Instant;

use super::{
    Executor, ProcessKey,
    record::{Activity, ProcessRecord, SpeculativeWorker},
};
use crate::stalls::{Stall, StallCause};

const SCAN_INTERVAL: u64 = SECOND;
/// Above the time in which a lane leader replaces a scheduler that ignores a message.
const MIN_STALL_DURATION: u64 = 5 * SECOND;

#[derive(Default)]
pub(super) struct ProgressScan {
    due_at: Instant,
    /// The next slot of each process that had a backlog, and the first scan that found it there.
    positions: HashMap<ProcessKey, (Slot, Instant)>,
}

impl ProcessRecord {
    fn get_stall_cause(&self) -> StallCause {
        let is_running = self.is_on_worker || self.worker == SpeculativeWorker::Awaited;
        match self.activity == Activity::Waiting && !is_running {
            true => StallCause::Load,
            false => StallCause::Execution,
        }
    }
}

impl Executor {
    /// Publishes the stalls of this lane, once per [`SCAN_INTERVAL`].
    pub fn report_stalls(&mut self, now: Instant) {
        if now < self.progress.due_at {
            return;
        }
        let mut stalls = BTreeMap::<ProcessId, Stall>::new();
        let mut add_stall = |process, cause, since: Instant| {
            let duration = now.saturating_sub(since);
            if duration >= MIN_STALL_DURATION {
                let stall = stalls.entry(process).or_insert(Stall { cause, duration });
                // Unconfirmed deliveries throttle their source's execution.
                if stall.cause == StallCause::Execution {
                    stall.cause = cause;
                }
                stall.duration = stall.duration.max(duration);
            }
        };
        let mut positions = HashMap::default();
        for &key in &self.cursor_candidates {
            let record = &self.records[key];
            if record.has_backlog() && !self.is_restricted(record) {
                let earlier = self.progress.positions.get(&key).copied();
                let unchanged = earlier.filter(|(slot, _)| *slot == record.next_slot);
                let (slot, since) = unchanged.unwrap_or((record.next_slot, now));
                positions.insert(key, (slot, since));
                add_stall(record.id, record.get_stall_cause(), since);
            }
        }
        for (process, since) in self.outbox.iterate_ignored_sources() {
            if self.keys.get(&process).is_some_and(|key| !self.is_paused(&self.records[*key])) {
                add_stall(process, StallCause::Delivery, since);
            }
        }
        self.progress = ProgressScan { due_at: now + SCAN_INTERVAL, positions };
        self.options.stalls.set_stalls(self.io.lane, stalls);
    }

    /// Whether the policy holds `record`, or its owner has a runaway, whose backlog never ends.
    fn is_restricted(&self, record: &ProcessRecord) -> bool {
        let has_runaway = || {
            let owner = self.owners.get_public_key(record.owner);
            let rules = owner.and_then(|owner| self.policy.find_owner(&owner));
            rules.is_some_and(|rules| !rules.runaways.is_empty())
        };
        record.is_held()
            || self.is_paused(record)
            || (self.policy.has_restrictions() && has_runaway())
    }
}
