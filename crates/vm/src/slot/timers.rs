//! The timers that run at the start of a slot.

use veract_protocol::limits::{MAX_EVENTS_PER_CALL, MAX_SENDS_PER_MESSAGE};
use veract_protocol::{FiredTimer, Timestamp};

use super::Executor;
use crate::HostError;
use crate::host::{Call, CallKind, Sender};
use crate::limits::MAX_TIMER_BATCH_BYTES;
use crate::process::GuestState;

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
        for id in guest.timers.list_due_timers(cutoff) {
            let Some(payload) = guest.timers.take_timer(id, &self.context) else { continue };
            if self.total_fuel + self.timers.len() as u64 * TRANSACTION_COST > self.fuel_budget {
                return Err(HostError::BudgetExceeded);
            }
            let (first_message, first_event) = (self.outbox.len(), self.events.len());
            let call = Call::new(CallKind::Timer, Sender::None, payload.clone().into());
            let outcome = self.run_and_commit(guest, call)?;
            result_bytes += payload.len() + outcome.output.len();
            self.timers.push(FiredTimer {
                wake_time: id.wake_time,
                payload,
                outcome,
                message_count: (self.outbox.len() - first_message) as u16,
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
        Ok(())
    }
}
