//! The timers that run at the start of a slot.

use veract_protocol::limits::{MAX_EVENTS_PER_CALL, MAX_SENDS_PER_MESSAGE, MAX_TIMERS_PER_SLOT};
use veract_protocol::{EntryFlags, FiredTimer, Timestamp};

use super::Executor;
use crate::HostError;
use crate::host::{Call, CallKind, Sender};
use crate::limits::MAX_TIMER_BATCH_BYTES;
use crate::process::GuestState;
use crate::timers::{DEFAULT_SEQUENCE, LoopDetector, TimerProgress};

/// What a further transaction counts against a node-local budget, besides its fuel.
const TRANSACTION_COST: u64 = 5_000;

impl Executor<'_> {
    /// Runs one transaction for each timer due at `cutoff`, until the slot has done about one message's work.
    pub(super) fn fire_timers(
        &mut self,
        guest: &mut GuestState,
        cutoff: Timestamp,
    ) -> Result<(), HostError> {
        let mut result_bytes = 0;
        let is_ordered = self.flags.contains(EntryFlags::ARRIVAL_ORDER);
        // In an older log, a timer that a timer sets waits for a later slot.
        let mut listed_ids =
            (!is_ordered).then(|| guest.timers.list_due_timers(cutoff).into_iter());
        let last_sequence = guest.timers.get_last_sequence();
        let initial_progress = TimerProgress::new(last_sequence, false);
        let mut progress = guest.timers.progress.as_deref().copied().unwrap_or(initial_progress);
        let (mut has_progress, mut detector) = (false, LoopDetector::default());
        let (mut latest_wake_time, mut has_default_fired) = (0, false);
        // In a punctual wake-up, a chain for its deadline also asks for the slot's time.
        let may_poll = !self.is_timer_entry
            || guest.timers.find_earliest_wake_time() != Some(self.context.timestamp);
        while self.timers.len() < MAX_TIMERS_PER_SLOT {
            let next_id = match &mut listed_ids {
                Some(ids) => ids.next(),
                None => guest.timers.find_first_timer().filter(|id| id.wake_time <= cutoff),
            };
            let Some(id) = next_id else { break };
            let Some(payload) = guest.timers.take_timer(id, &self.context) else { continue };
            if self.total_fuel + self.timers.len() as u64 * TRANSACTION_COST > self.fuel_budget {
                return Err(HostError::BudgetExceeded);
            }
            let (first_message, first_event) = (self.outbox.len(), self.events.len());
            let is_default = id.sequence == DEFAULT_SEQUENCE;
            let is_new = id.sequence > last_sequence || (is_default && has_default_fired);
            let is_repeated = is_new && id.wake_time <= latest_wake_time;
            let is_polling = may_poll && is_repeated && id.wake_time == self.context.timestamp;
            // A loop whose every call ends a slot shows only in the length of the wait.
            let is_loop = if self.context.version >= 5 {
                (is_repeated && (progress.has_loop || self.has_moved_timer))
                    || (is_polling && detector.has_loop())
                    || progress.is_stalled()
            } else {
                is_repeated || guest.arrival_queue.as_ref().is_some_and(|queue| queue.is_stalled())
            };
            has_progress |= progress.record_timer(id);
            latest_wake_time = latest_wake_time.max(id.wake_time);
            has_default_fired |= is_default;
            let call = Call {
                wake_time: (is_ordered && is_loop).then_some(latest_wake_time),
                ..Call::new(CallKind::Timer, Sender::None, payload.clone().into())
            };
            let (start_sequence, start_bytes) = (guest.timers.get_last_sequence(), self.sent_bytes);
            let outcome = self.run_and_commit(guest, call)?;
            let message_count = self.outbox.len() - first_message;
            if is_polling {
                detector.record_call(
                    id,
                    start_sequence,
                    message_count,
                    self.sent_bytes - start_bytes,
                );
            } else {
                detector = LoopDetector::default();
            }
            result_bytes += payload.len() + outcome.output.len();
            self.timers.push(FiredTimer {
                wake_time: id.wake_time,
                payload,
                outcome,
                message_count: message_count as u16,
                event_count: (self.events.len() - first_event) as u16,
            });
            if self.total_fuel >= guest.spawn.limits.fuel_per_message
                || self.outbox.len() >= MAX_SENDS_PER_MESSAGE
                || self.events.len() >= MAX_EVENTS_PER_CALL
                || result_bytes + self.sent_bytes >= MAX_TIMER_BATCH_BYTES
            {
                break;
            }
        }
        if self.context.version >= 5 {
            guest.timers.progress = if guest.timers.has_due_timer(cutoff) {
                progress.record_slot(has_progress, self.has_moved_timer);
                Some(progress.into())
            } else {
                let last_sequence = guest.timers.get_last_sequence();
                self.has_moved_timer.then(|| TimerProgress::new(last_sequence, true).into())
            };
        }
        Ok(())
    }
}
