//! The pending timers of the served processes.

use std::collections::{BTreeMap, BTreeSet};

use veract_protocol::{
    Message, Parent, ProcessId, Slot, Timer, Timestamp, limits::MAX_BATCH_ITEMS,
};
use veract_state_machine::Instant;

use super::{batches::Leaf, channel::RetryTimer};
use crate::replay::Snapshot;

/// Returns a wake time that only a cursor announced. It is never attested: no slot 0 sets a timer.
pub fn build_timer_hint(process: ProcessId, wake_time: Timestamp) -> Timer {
    Timer { process, source_slot: 0, wake_time }
}

/// What [`Timers::take_due`] found.
#[derive(Default)]
pub struct DueTimers {
    pub timers: Vec<Timer>,
    /// The processes whose hint is due.
    pub hints: Vec<ProcessId>,
}

/// A due timer is sent until execution replaces it, which happens only once storage has certified
/// an entry that fires it.
#[derive(Default)]
pub struct Timers {
    waiting: BTreeSet<(Timestamp, ProcessId, Slot)>,
    sent: BTreeMap<ProcessId, (Timer, RetryTimer)>,
    /// The origin of the state in which each timer was found, unless that is the empty state.
    origins: BTreeMap<ProcessId, Parent>,
    /// A lower bound of the retry times in `sent`.
    next_retry: Option<Instant>,
    /// When the first waiting timer is due, as of the last [`Timers::take_due`].
    next_wake: Option<Instant>,
}

impl Timers {
    pub fn count_timers(&self) -> usize {
        self.waiting.len() + self.sent.len()
    }

    /// Sets `current`, a process's registered timer, to the one that is pending in `snapshot`.
    pub fn update_timer(&mut self, current: &mut Option<Timer>, snapshot: &Snapshot) {
        let next = snapshot.state.timer();
        if *current != next {
            self.replace_timer(current, next);
            self.origins.extend(next.map(|timer| timer.process).zip(snapshot.parent));
        }
    }

    pub(super) fn build_leaf(&self, timer: Timer) -> Leaf {
        let (origin, message) = (self.origins.get(&timer.process).copied(), Message::Timer(timer));
        (message.compute_id().into(), message, origin)
    }

    /// Sets `current`, a process's registered timer, to `next`.
    pub fn replace_timer(&mut self, current: &mut Option<Timer>, next: Option<Timer>) {
        if *current == next {
            return;
        }
        if let Some(timer) = std::mem::replace(current, next) {
            self.suspend_timer(Some(timer));
            self.origins.remove(&timer.process);
        }
        if let Some(timer) = next {
            self.waiting.insert(to_key(timer));
            self.next_wake = Some(0);
        }
    }

    /// Stops sending a process's registered timer until it is registered again. It keeps its origin:
    /// an attestation without one states that the timer follows from the empty state.
    pub fn suspend_timer(&mut self, current: Option<Timer>) {
        if let Some(timer) = current {
            self.waiting.remove(&to_key(timer));
            self.sent.remove(&timer.process);
        }
    }

    /// Makes the sent timers of the matching processes due again.
    pub fn resend_timers(&mut self, is_match: impl Fn(ProcessId) -> bool) {
        for (_, (timer, _)) in self.sent.iter().filter(|(process, _)| is_match(**process)) {
            self.waiting.insert(to_key(*timer));
            self.next_wake = Some(0);
        }
    }

    /// Returns the timers whose wake time or retry time has come; `time` is the wall clock at `now`.
    pub fn take_due(&mut self, now: Instant, time: Timestamp) -> DueTimers {
        let mut due = DueTimers::default();
        if self.next_retry.is_some_and(|next_retry| next_retry <= now) {
            for (timer, backoff) in self.sent.values_mut() {
                if backoff.start_retry(now) {
                    due.timers.push(*timer);
                }
            }
            self.next_retry = self.sent.values().map(|(_, backoff)| backoff.retry_at).min();
        }
        while due.timers.len() + due.hints.len() < MAX_BATCH_ITEMS
            && let Some(&(wake_time, process, source_slot)) = self.waiting.first()
            && wake_time <= time
        {
            self.waiting.pop_first();
            let timer = Timer { process, source_slot, wake_time };
            if timer == build_timer_hint(process, wake_time) {
                due.hints.push(process);
                continue;
            }
            let (_, backoff) = self.sent.entry(process).or_insert((timer, RetryTimer::new(now)));
            self.next_retry = Some(self.next_retry.unwrap_or(Instant::MAX).min(backoff.retry_at));
            due.timers.push(timer);
        }
        self.next_wake = self
            .waiting
            .first()
            .map(|(wake_time, ..)| now.saturating_add(wake_time.saturating_sub(time)));
        due
    }

    /// The sent timers that their scheduler seems to ignore, in ascending process order, each with the time of its first sending.
    pub fn ignored_timers(&self) -> impl Iterator<Item = (Timer, Instant)> {
        self.sent
            .values()
            .filter(|(_, backoff)| backoff.should_escalate())
            .map(|(timer, backoff)| (*timer, backoff.started_at))
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        self.next_retry.into_iter().chain(self.next_wake).min()
    }
}

fn to_key(timer: Timer) -> (Timestamp, ProcessId, Slot) {
    (timer.wake_time, timer.process, timer.source_slot)
}
