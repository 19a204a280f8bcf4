//! The order of messages and timers in an entry with [`EntryFlags::ARRIVAL_ORDER`].
//!
//! A guest handles messages in the order of their first slots, each with that slot's timestamp and
//! after exactly the timers that were due then. A message that cannot run yet is deferred.

use veract_protocol::{Body, Controller, Deferral, EntryFlags, Outcome, Status, Timestamp};

use super::{Executor, build_outcome, check_payload, deferral::finish_deferral};
use crate::HostError;
use crate::arrival_queue::ArrivalQueue;
use crate::process::GuestState;

impl Executor<'_> {
    /// Like [`Self::run_slot`]. It changes the timestamp of the context to the one that the guest sees.
    pub(super) fn run_ordered_slot(
        &mut self,
        state: &mut Option<GuestState>,
        input: Option<(Controller, &Body)>,
    ) -> Result<Outcome, HostError> {
        let Some(guest) = state.as_mut() else { return self.handle_input(state, input) };
        let (arrival_time, is_paused) =
            (self.context.timestamp, self.flags.contains(EntryFlags::PAUSED));
        let next_copy = input.and_then(|(_, body)| find_next_copy(guest, body));
        self.context.timestamp = (next_copy.map(|deferral| deferral.timestamp))
            .or(guest.get_queue_timestamp())
            .unwrap_or(arrival_time);
        // The queues of older logs do not record when their messages arrived.
        let may_fire = !is_paused && (guest.deferred.is_none() || next_copy.is_some());
        if !(may_fire && guest.timers.has_due_timer(self.context.timestamp)) {
            // The log admits each wake-up once, so one that fired nothing needs a successor.
            if input.is_none() && (is_paused || guest.has_deferred_messages()) {
                guest.timers.update_wakeup(&self.context);
            }
            return self.handle_ordered_input(state, input, arrival_time);
        }
        // The transactions run on a fork, so that a host error in one undoes the earlier ones.
        let mut guest = guest.clone();
        self.fire_timers(&mut guest, self.context.timestamp)?;
        let mut next_state = Some(guest);
        let outcome = self.handle_ordered_input(&mut next_state, input, arrival_time)?;
        *state = next_state;
        Ok(outcome)
    }

    fn handle_ordered_input(
        &mut self,
        state: &mut Option<GuestState>,
        input: Option<(Controller, &Body)>,
        arrival_time: Timestamp,
    ) -> Result<Outcome, HostError> {
        let (Some(guest), Some((sender, body))) = (state.as_mut(), input) else {
            return self.handle_input(state, input);
        };
        check_payload(&body.payload)?;
        let sender = body.deferral().map_or(sender, |deferral| deferral.sender);
        let next_copy = find_next_copy(guest, body);
        let is_deferred = self.must_wait_in_order(guest, sender, body, next_copy.is_some());
        let outcome = if is_deferred {
            let copy = build_copy(guest, sender, body, arrival_time);
            self.outbox.push((self.context.process, copy));
            build_outcome(Status::Deferred.into(), 0)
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
        is_next_copy: bool,
    ) -> bool {
        if guest.is_retired || body.spawn().is_some() {
            return false;
        }
        if !self.flags.contains(EntryFlags::PAUSED) {
            return guest.timers.has_due_timer(self.context.timestamp)
                || (guest.has_deferred_messages() && !is_next_copy);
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

/// Returns the deferral of `body` if it is a copy that no deferred message precedes.
fn find_next_copy(guest: &GuestState, body: &Body) -> Option<Deferral> {
    body.deferral().filter(|deferral| match &guest.deferred {
        Some(queues) => queues.is_next(*deferral),
        None => guest.arrival_queue.as_ref().is_some_and(|queue| queue.is_next(*deferral)),
    })
}

/// Returns the copy of `body`. An original joins the queue of `guest`.
fn build_copy(
    guest: &mut GuestState,
    sender: Controller,
    body: &Body,
    timestamp: Timestamp,
) -> Body {
    let mut copy = body.clone();
    if body.deferral().is_none() {
        let queue = guest.arrival_queue.get_or_insert_with(|| ArrivalQueue::new(timestamp).into());
        copy.set_deferral(Deferral { sender, sequence: queue.push_message(), timestamp });
        if guest.spawn.controller == Some(sender) {
            queue.mark_controller(body.is_control());
        }
    }
    copy
}

/// Records that the next copy, which has `deferral`, was handled or `is_deferred` again.
fn advance_queue(guest: &mut GuestState, deferral: Deferral, is_deferred: bool) {
    if ArrivalQueue::is_origin_of(deferral) {
        guest.arrival_queue.take_if(|queue| {
            queue.timestamp = deferral.timestamp;
            if !is_deferred {
                queue.pop_message();
            }
            queue.count_messages() == 0
        });
    } else if !is_deferred {
        finish_deferral(guest, deferral.sender);
    }
}
