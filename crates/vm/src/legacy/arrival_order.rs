//! The order of messages and timers in an entry with [`EntryFlags::ARRIVAL_ORDER`].
//!
//! A guest handles messages in the order of their first slots, each with that slot's timestamp and
//! after exactly the timers that were due then. A message that cannot run yet is deferred.

use veract_protocol::{Body, Controller, Deferral, EntryFlags, Outcome, Status, Timestamp};

use super::copy_scan::CopyScan;
use super::unordered::finish_deferral;
use crate::HostError;
use crate::arrival_queue::{ArrivalQueue, decode_filler};
use crate::process::GuestState;
use crate::slot::{Executor, Input, build_outcome, check_payload, copies};

impl Executor<'_> {
    /// Like [`Self::run_unordered_slot`]. It changes the timestamp of the context to the one that the guest sees.
    pub(super) fn run_ordered_slot(
        &mut self,
        state: &mut Option<GuestState>,
        input: Input,
    ) -> Result<Outcome, HostError> {
        let older_copy = (input.and_then(|(_, body)| body.deferral()))
            .filter(|deferral| self.context.version >= 5 && !ArrivalQueue::is_origin_of(*deferral));
        let scanned = older_copy.and_then(|copy| Some((copy, get_copy_scan(state.as_ref()?)?)));
        let Some((Deferral { timestamp, .. }, scan)) = scanned else {
            return self.run_timers_and_input(state, input, Timestamp::MAX);
        };
        let outcome =
            self.run_timers_and_input(state, input, scan.find_earliest_arrival(timestamp))?;
        if let Some(guest) = state.as_mut().filter(|guest| guest.deferred.is_some()) {
            let is_deferred = outcome.status == Status::Deferred;
            guest.copy_scan = scan.record_copy(timestamp, is_deferred).map(Box::new);
        }
        Ok(outcome)
    }

    /// Fires no timer whose wake time exceeds `max_wake_time`. `input` still waits for such a timer.
    fn run_timers_and_input(
        &mut self,
        state: &mut Option<GuestState>,
        input: Input,
        max_wake_time: Timestamp,
    ) -> Result<Outcome, HostError> {
        let Some(guest) = state.as_mut() else { return self.handle_input(state, input) };
        let (arrival_time, is_paused) =
            (self.context.timestamp, self.flags.contains(EntryFlags::PAUSED));
        // A filler fires the same timers as the copy that it precedes.
        let next_copy = (input.and_then(|(_, body)| body.deferral()))
            .map(|deferral| decode_filler(deferral).unwrap_or(deferral))
            .filter(|deferral| is_next_copy(guest, *deferral));
        // Older entries may have shown the guest a time after the arrival of their copies.
        self.context.timestamp = (next_copy
            .filter(|deferral| ArrivalQueue::is_origin_of(*deferral)))
        .map(|deferral| deferral.timestamp)
        .or(guest.get_queue_timestamp())
        .unwrap_or(arrival_time);
        self.context.delay = arrival_time.saturating_sub(self.context.timestamp);
        let cutoff = next_copy.map_or(self.context.timestamp, |deferral| deferral.timestamp);
        // The queues of older logs do not record when their messages arrived.
        let may_fire = !is_paused && (guest.deferred.is_none() || next_copy.is_some());
        let max_wake_time = max_wake_time.min(cutoff);
        if !(may_fire && guest.timers.has_due_timer(max_wake_time)) {
            // The log admits each wake-up once, so one that fired nothing needs a successor.
            if input.is_none() && (is_paused || guest.has_deferred_messages()) {
                guest.timers.update_wakeup(&self.context);
            }
            let is_timer_due = may_fire && guest.timers.has_due_timer(cutoff);
            return self.handle_ordered_input(state, input, arrival_time, is_timer_due);
        }
        // The transactions run on a fork, so that a host error in one undoes the earlier ones.
        let mut guest = guest.clone();
        self.fire_legacy_timers(&mut guest, max_wake_time, input.is_none())?;
        let is_timer_due = guest.timers.has_due_timer(cutoff);
        if is_timer_due && let Some(queue) = &mut guest.arrival_queue {
            queue.record_batch();
        }
        let mut next_state = Some(guest);
        let outcome =
            self.handle_ordered_input(&mut next_state, input, arrival_time, is_timer_due)?;
        *state = next_state;
        Ok(outcome)
    }

    fn handle_ordered_input(
        &mut self,
        state: &mut Option<GuestState>,
        input: Input,
        arrival_time: Timestamp,
        is_timer_due: bool,
    ) -> Result<Outcome, HostError> {
        let (Some(guest), Some((sender, body))) = (state.as_mut(), input) else {
            return self.handle_input(state, input);
        };
        check_payload(&body.payload)?;
        if let Some(deferral) = body.deferral().and_then(decode_filler) {
            if is_next_copy(guest, deferral) {
                advance_queue(guest, deferral, true);
            }
            return Ok(build_outcome(Status::Deferred.into(), 0));
        }
        let sender = body.deferral().map_or(sender, |deferral| deferral.sender);
        let next_copy = body.deferral().filter(|deferral| is_next_copy(guest, *deferral));
        let is_blocked = is_timer_due || (guest.has_deferred_messages() && next_copy.is_none());
        let is_deferred = self.must_wait_in_order(guest, sender, body, is_blocked);
        let outcome = if is_deferred {
            self.send_copy(guest, sender, body, arrival_time, next_copy.is_some())
        } else {
            self.handle_and_reply(state, sender, body)?
        };
        if let (Some(guest), Some(deferral)) = (state.as_mut(), next_copy) {
            advance_queue(guest, deferral, is_deferred);
        }
        Ok(outcome)
    }

    fn must_wait_in_order(
        &self,
        guest: &GuestState,
        sender: Controller,
        body: &Body,
        is_blocked: bool,
    ) -> bool {
        if guest.is_retired || body.spawn().is_some() {
            return false;
        }
        if !self.flags.contains(EntryFlags::PAUSED) {
            return is_blocked;
        }
        if !body.is_control() || body.deferral().is_some() || self.must_wait(guest, sender, body) {
            return true;
        }
        // A pause lets the controller act before the messages of others.
        guest.arrival_queue.as_ref().is_some_and(|queue| match sender {
            _ if guest.spawn.controller != Some(sender) => true,
            // A key's message that met the pause must get the new code too.
            Controller::Key(_) if body.is_upgrade() => queue.has_control_action(),
            _ => queue.has_controller_message(),
        })
    }
}

/// Returns `None` unless the entries of an older log have deferred messages.
fn get_copy_scan(guest: &GuestState) -> Option<CopyScan> {
    let copy_count = guest.deferred.as_ref()?.count_messages();
    Some(guest.copy_scan.as_deref().cloned().unwrap_or_else(|| CopyScan::new(copy_count)))
}

/// Whether no deferred message precedes the copy with `deferral`.
fn is_next_copy(guest: &GuestState, deferral: Deferral) -> bool {
    match &guest.deferred {
        Some(queues) => queues.is_next(deferral),
        None => guest.arrival_queue.as_ref().is_some_and(|queue| queue.is_next(deferral)),
    }
}

/// Records that the next copy, which has `deferral`, was handled or `is_deferred` again.
fn advance_queue(guest: &mut GuestState, deferral: Deferral, is_deferred: bool) {
    if ArrivalQueue::is_origin_of(deferral) {
        copies::advance_queue(guest, deferral, is_deferred);
    } else if !is_deferred {
        finish_deferral(guest, deferral.sender);
    }
}
