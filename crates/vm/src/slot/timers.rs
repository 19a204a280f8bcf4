//! The timers that run at the start of a slot.

use bytes::Bytes;
use veract_protocol::limits::{MAX_EVENTS_PER_CALL, MAX_SENDS_PER_MESSAGE, MAX_TIMERS_PER_SLOT};
use veract_protocol::{FiredTimer, Outcome, Status, Timestamp};

use super::{Executor, build_outcome};
use crate::HostError;
use crate::host::{Call, CallKind, Sender};
use crate::limits::MAX_TIMER_BATCH_BYTES;
use crate::process::GuestState;
use crate::timers::TimerId;

/// What a further transaction counts against a node-local budget, besides its fuel.
const TRANSACTION_COST: u64 = 5_000;
/// Timers that have asked for past wake times in this many slots get the slot's time instead, and so
/// yield. No rule can tell whether a chain ends, and an endless one would block every message.
const MAX_PAST_SLOT_COUNT: u8 = u8::MAX;

impl Executor<'_> {
    /// Fires the timers before the slot's time in order, until the slot has done about one message's work.
    pub(super) fn fire_due_timers(&mut self, guest: &mut GuestState) -> Result<(), HostError> {
        let time = self.context.timestamp;
        let is_loop = guest.timers.past_slot_count == MAX_PAST_SLOT_COUNT;
        while !self.is_timer_batch_full(guest)
            && let Some(id) = guest.timers.find_first_timer().filter(|id| id.wake_time < time)
        {
            let payload = guest.timers.take_timer(id, &self.context).expect("the timer is pending");
            self.fire_timer(guest, id, payload, is_loop.then(|| time - 1))?;
        }
        let timers = &mut guest.timers;
        // Timers that have caught up block no message, unless only a moved wake time has ended the slot.
        if !timers.has_timer_before(time) && !self.has_moved_timer {
            timers.past_slot_count = 0;
        } else if self.has_past_wake_time {
            timers.past_slot_count += u8::from(!is_loop);
        }
        Ok(())
    }

    /// Runs the transaction of the timer `id`, which is no longer pending. See [`Call::wake_time`].
    pub fn fire_timer(
        &mut self,
        guest: &mut GuestState,
        id: TimerId,
        payload: Bytes,
        wake_time: Option<Timestamp>,
    ) -> Result<(), HostError> {
        if self.total_fuel + self.timers.len() as u64 * TRANSACTION_COST > self.fuel_budget {
            return Err(HostError::BudgetExceeded);
        }
        let (first_message, first_event) = (self.outbox.len(), self.events.len());
        let call = Call::new(CallKind::Timer, Sender::None, payload.clone().into());
        let outcome = self.run_and_commit(guest, Call { wake_time, ..call })?;
        self.timer_bytes += payload.len() + outcome.output.len();
        self.timers.push(FiredTimer {
            wake_time: id.wake_time,
            payload,
            outcome,
            message_count: (self.outbox.len() - first_message) as u16,
            event_count: (self.events.len() - first_event) as u16,
        });
        Ok(())
    }

    /// Whether the slot fires no further timer. It fires at least one.
    pub fn is_timer_batch_full(&self, guest: &GuestState) -> bool {
        !self.timers.is_empty()
            && (self.timers.len() >= MAX_TIMERS_PER_SLOT
                || self.total_fuel >= guest.spawn.limits.fuel_per_message
                || self.outbox.len() >= MAX_SENDS_PER_MESSAGE
                || self.events.len() >= MAX_EVENTS_PER_CALL
                || self.timer_bytes + self.sent_bytes >= MAX_TIMER_BATCH_BYTES)
    }

    /// Returns the outcome of a timer entry.
    pub fn get_timer_outcome(&self) -> Outcome {
        let outcome = FiredTimer::find_principal(&self.timers).map(|timer| timer.outcome.clone());
        outcome.unwrap_or_else(|| build_outcome(Status::Success.into(), 0))
    }
}
