//! The timers that run at the start of a slot, and the heuristics that detect their loops.

use veract_protocol::Timestamp;

use super::loop_detector::LoopDetector;
use super::progress::TimerProgress;
use crate::HostError;
use crate::process::GuestState;
use crate::slot::Executor;
use crate::timers::DEFAULT_SEQUENCE;

impl Executor<'_> {
    /// Runs one transaction for each timer due at `cutoff`, until the slot has done about one message's work.
    pub(super) fn fire_legacy_timers(
        &mut self,
        guest: &mut GuestState,
        cutoff: Timestamp,
        is_timer_entry: bool,
    ) -> Result<(), HostError> {
        let is_ordered = self.context.version >= 4;
        // In an older log, a timer that a timer sets waits for a later slot.
        let mut listed_ids =
            (!is_ordered).then(|| guest.timers.list_due_timers(cutoff).into_iter());
        let last_sequence = guest.timers.get_last_sequence();
        let initial_progress = TimerProgress::new(last_sequence, false);
        let mut progress = guest.timers.progress.as_deref().copied().unwrap_or(initial_progress);
        let (mut has_progress, mut detector) = (false, LoopDetector::default());
        let (mut latest_wake_time, mut has_default_fired) = (0, false);
        // In a punctual wake-up, a chain for its deadline also asks for the slot's time.
        let may_poll = !is_timer_entry
            || guest.timers.find_earliest_wake_time() != Some(self.context.timestamp);
        while !self.is_timer_batch_full(guest) {
            let next_id = match &mut listed_ids {
                Some(ids) => ids.next(),
                None => guest.timers.find_first_timer().filter(|id| id.wake_time <= cutoff),
            };
            let Some(id) = next_id else { break };
            let Some(payload) = guest.timers.take_timer(id, &self.context) else { continue };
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
            has_progress |= progress.record_timer(id.wake_time, id.sequence);
            latest_wake_time = latest_wake_time.max(id.wake_time);
            has_default_fired |= is_default;
            let (start_sequence, start_bytes) = (guest.timers.get_last_sequence(), self.sent_bytes);
            let first_message = self.outbox.len();
            self.fire_timer(
                guest,
                id,
                payload,
                (is_ordered && is_loop).then_some(latest_wake_time),
            )?;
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
