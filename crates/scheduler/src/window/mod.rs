//! Bounds the cascades that a scheduler has started in one lane and that have not finished.
//!
//! If every client message is admitted under overload, each hop waits behind new cascades and few
//! finish. A cascade whose committee is down adds no load, so it stops counting, and scheduling
//! continues without execution (journal/decisions/overload.md).

mod limit;
mod progress;
mod shares;
#[cfg(test)]
mod tests;

use foldhash::HashMap;
use limit::{Limit, MAX_LIMIT};
use progress::Progress;
pub use progress::Report;
use shares::{OpenCounts, Origin};
use veract_protocol::{CascadeId, MILLISECOND, PublicKey, SECOND, prefetch_value};
use veract_state_machine::{Instant, Peer};

/// Escalated messages pass a full window at this interval, which is well within their deadline.
const ESCALATION_INTERVAL: u64 = 400 * MILLISECOND;
/// A cascade is stalled once it has had no result for twice the longest recent hop, within these bounds.
const MIN_STALL_TIMEOUT: u64 = 400 * MILLISECOND;
const MAX_STALL_TIMEOUT: u64 = 10 * SECOND;
/// Stalled cascades are kept for this time and up to this number. A result opens one again.
const RETENTION: u64 = 30 * SECOND;
const MAX_STALLED_CASCADES: usize = 4 * MAX_LIMIT;
const SCAN_INTERVAL: u64 = 100 * MILLISECOND;

/// What a result means for its cascade, in ascending order of how soon a client needs it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Urgency {
    /// The cascade still lacks other results.
    #[default]
    Incomplete,
    /// The cascade counted as finished before, or did not start under this grant.
    Untracked,
    /// Another scheduler tracks the cascade.
    Forwarded,
    Completing,
}

/// The client messages from one connection to the processes of one owner.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Flow {
    pub peer: Peer,
    pub owner: PublicKey,
}

impl From<Flow> for Peer {
    fn from(flow: Flow) -> Self {
        flow.peer
    }
}

struct Cascade {
    origin: Origin,
    opened_at: Instant,
    progressed_at: Instant,
    is_stalled: bool,
    progress: Box<Progress>,
}

#[derive(Default)]
pub struct CascadeWindow {
    cascades: HashMap<CascadeId, Cascade>,
    open: OpenCounts,
    /// From this many open cascades on, only flows below their share are served.
    limit: Limit,
    /// The longest time between two results of a cascade. It halves in about a second.
    longest_hop: u64,
    last_escalation: Instant,
    last_result: Instant,
    last_scan: Instant,
    /// When each cascade was opened that has finished since the owner drained this list.
    pub finished_open_times: Vec<Instant>,
}

impl CascadeWindow {
    pub fn open_count(&self) -> usize {
        self.open.total()
    }

    /// Returns the time from which `sender` in `flow` may start a cascade; `None` until others have finished, or
    /// while its owner lacks the credit.
    pub fn get_admission_time(
        &self,
        flow: Flow,
        sender: PublicKey,
        has_credit: bool,
    ) -> Option<Instant> {
        let limit = self.limit.value();
        if has_credit && self.open.total() < limit {
            return Some(0);
        }
        if let Peer::Node(_) = flow.peer {
            return Some(self.last_escalation + ESCALATION_INTERVAL);
        }
        (has_credit && self.open.is_below_share(flow, sender, limit)).then_some(0)
    }

    /// Whether `sender` in `flow` may start a cascade at `now`. All escalations that wait pass together.
    pub fn is_admitted(
        &self,
        now: Instant,
        flow: Flow,
        sender: PublicKey,
        has_credit: bool,
    ) -> bool {
        self.get_admission_time(flow, sender, has_credit)
            .is_some_and(|time| time <= now || now == self.last_escalation)
    }

    pub fn open_cascade(&mut self, now: Instant, flow: Flow, sender: PublicKey, id: CascadeId) {
        if let Peer::Node(_) = flow.peer {
            self.last_escalation = now;
        }
        self.cascades.entry(id).or_insert_with(|| {
            let origin = Origin::new(flow, sender, self.limit.value());
            self.open.add_cascade(&origin);
            Cascade {
                origin,
                opened_at: now,
                progressed_at: now,
                is_stalled: false,
                progress: Box::default(),
            }
        });
    }

    /// Loads what [`Self::add_report`] reads in one short loop, whose cache misses overlap.
    pub fn prefetch_cascades(&self, ids: &[CascadeId]) {
        let cascades = ids.iter().filter_map(|id| self.cascades.get(id));
        cascades.for_each(|cascade| prefetch_value::<Progress>(&cascade.progress));
    }

    /// `threshold` is that of the network's committees. Returns `None` if `id` is not in this window.
    pub fn add_report(
        &mut self,
        now: Instant,
        id: CascadeId,
        report: Report,
        threshold: usize,
    ) -> Option<Urgency> {
        let cascade = self.cascades.get_mut(&id)?;
        if cascade.progress.add_report(report, threshold) {
            self.longest_hop = self.longest_hop.max(now - cascade.progressed_at);
            (cascade.progressed_at, self.last_result) = (now, now);
            self.limit.count_result();
            if std::mem::take(&mut cascade.is_stalled) {
                self.open.add_cascade(&cascade.origin);
            }
        }
        if !cascade.progress.is_finished() {
            return Some(Urgency::Incomplete);
        }
        self.finished_open_times.push(cascade.opened_at);
        self.close_cascade(id);
        Some(Urgency::Completing)
    }

    pub fn close_cascade(&mut self, id: CascadeId) {
        if let Some(cascade) = self.cascades.remove(&id).filter(|cascade| !cascade.is_stalled) {
            self.open.remove_cascade(&cascade.origin);
        }
    }

    /// `storage_delay` is the time for which the scheduler's oldest proposal has awaited its receipt,
    /// and `commit_latency` the time that a receipt takes when it meets no queue.
    pub fn run_timers(&mut self, now: Instant, storage_delay: u64, commit_latency: u64) {
        self.longest_hop = self.longest_hop.max(storage_delay).min(MAX_STALL_TIMEOUT / 2);
        if now >= self.last_scan + SCAN_INTERVAL {
            self.limit
                .update_value(now - std::mem::replace(&mut self.last_scan, now), commit_latency);
            self.release_stalled(now);
        }
    }

    fn release_stalled(&mut self, now: Instant) {
        let initial_count = self.open.total();
        let timeout = MIN_STALL_TIMEOUT.max(2 * self.longest_hop);
        self.longest_hop -= self.longest_hop / 16;
        let has_capacity = self.cascades.len() - self.open.total() < MAX_STALLED_CASCADES;
        self.cascades.retain(|_, cascade| {
            let idle_time = now - cascade.progressed_at;
            if cascade.is_stalled || idle_time < timeout {
                return idle_time < RETENTION;
            }
            cascade.is_stalled = true;
            self.open.remove_cascade(&cascade.origin);
            has_capacity
        });
        if now >= self.last_result + timeout {
            self.limit.increase_value(initial_count - self.open.total());
        }
        self.cascades.shrink_to(4 * self.cascades.len().max(256));
    }
}
