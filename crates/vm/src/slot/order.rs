//! The order of messages and timers.
//!
//! A guest handles messages in the order of their first slots, each with that slot's timestamp and
//! after exactly the timers with an earlier wake time. A message that cannot run yet is deferred.

use veract_protocol::{Body, Controller, Deferral, EntryFlags, Outcome, Status, Timestamp};

use super::{Executor, Input, build_outcome, check_payload, copies::advance_queue};
use crate::arrival_queue::decode_filler;
use crate::process::GuestState;
use crate::{HostError, Process};

/// Returns the sender that the guest sees.
fn get_original_sender(sender: Controller, body: &Body) -> Controller {
    body.deferral().map_or(sender, |deferral| deferral.sender)
}

impl Executor<'_> {
    /// Every message but a spawn fails, in its own cascade.
    pub(super) fn run_slot_before_spawn(
        &mut self,
        process: &mut Process,
        input: Input,
    ) -> Result<Outcome, HostError> {
        let Some((sender, body)) = input else { return Ok(self.get_timer_outcome()) };
        check_payload(&body.payload)?;
        let outcome =
            self.handle_and_reply(&mut process.guest, get_original_sender(sender, body), body)?;
        if process.is_retired() {
            process.early_messages = None;
        }
        if body.spawn().is_some() {
            self.release_early_messages(process, sender);
        }
        Ok(outcome)
    }

    /// Runs a slot of the spawned `state`, and sets the context's timestamp to the one that the guest sees.
    pub(super) fn run_guest_slot(
        &mut self,
        state: &mut Option<GuestState>,
        input: Input,
    ) -> Result<Outcome, HostError> {
        let (guest, arrival_time) = (get_guest(state), self.context.timestamp);
        let mut next_copy = None;
        if let Some(queue) = &guest.arrival_queue {
            // A filler fires the same timers as the copy that it precedes.
            next_copy = (input.and_then(|(_, body)| body.deferral()))
                .map(|deferral| decode_filler(deferral).unwrap_or(deferral))
                .filter(|deferral| queue.is_next(*deferral));
            self.context.timestamp = next_copy.map_or(queue.timestamp, |copy| copy.timestamp);
            self.context.delay = arrival_time.saturating_sub(self.context.timestamp);
        }
        let outcome = if self.is_timer_due(guest) {
            // The transactions run on a fork, so that a host error in one undoes the earlier ones.
            let mut guest = guest.clone();
            self.fire_due_timers(&mut guest)?;
            if self.is_timer_due(&guest)
                && let Some(queue) = &mut guest.arrival_queue
            {
                queue.record_batch();
            }
            let mut fork = Some(guest);
            let outcome = self.handle_or_defer(&mut fork, input, arrival_time, next_copy)?;
            *state = fork;
            outcome
        } else {
            self.handle_or_defer(state, input, arrival_time, next_copy)?
        };
        let timers = &mut get_guest(state).timers;
        // The log admits each wake-up once, so one that fired nothing needs a successor.
        if input.is_none() {
            timers.update_wakeup(&self.context);
        }
        // A loop that yields leaves a timer for the slot's time.
        if !timers.has_due_timer(self.context.timestamp) {
            timers.past_slot_count = 0;
        }
        timers.progress = None;
        Ok(outcome)
    }

    fn is_timer_due(&self, guest: &GuestState) -> bool {
        !self.flags.contains(EntryFlags::PAUSED)
            && guest.timers.has_timer_before(self.context.timestamp)
    }

    /// `next_copy` is the deferral of `input` if no deferred message precedes it.
    fn handle_or_defer(
        &mut self,
        state: &mut Option<GuestState>,
        input: Input,
        arrival_time: Timestamp,
        next_copy: Option<Deferral>,
    ) -> Result<Outcome, HostError> {
        let Some((sender, body)) = input else { return Ok(self.get_timer_outcome()) };
        check_payload(&body.payload)?;
        let (guest, sender) = (get_guest(state), get_original_sender(sender, body));
        let outcome = if body.deferral().and_then(decode_filler).is_some() {
            build_outcome(Status::Deferred.into(), 0)
        } else if self.must_defer(guest, sender, body, next_copy.is_some()) {
            self.send_copy(guest, sender, body, arrival_time, next_copy.is_some())
        } else {
            self.handle_and_reply(state, sender, body)?
        };
        if let Some(deferral) = next_copy {
            advance_queue(get_guest(state), deferral, outcome.status == Status::Deferred);
        }
        Ok(outcome)
    }

    fn must_defer(
        &self,
        guest: &GuestState,
        sender: Controller,
        body: &Body,
        is_next: bool,
    ) -> bool {
        let queue = guest.arrival_queue.as_deref();
        if guest.is_retired || body.spawn().is_some() {
            false
        } else if !self.flags.contains(EntryFlags::PAUSED) {
            self.is_timer_due(guest) || (queue.is_some() && !is_next)
        } else if !body.is_control() || body.deferral().is_some() {
            true
        } else {
            // A pause lets the controller act before the messages of others. Its upgrade also
            // precedes its own messages, which would make all others run the old code.
            queue.is_some_and(|queue| match body.is_upgrade() {
                _ if guest.spawn.controller != Some(sender) => true,
                true => queue.has_control_action(),
                false => queue.has_controller_message(),
            })
        }
    }
}

fn get_guest(state: &mut Option<GuestState>) -> &mut GuestState {
    state.as_mut().expect("a spawned process keeps its guest state")
}
