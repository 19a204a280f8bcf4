//! The messages that reach a process during a pause, and wait for whichever code it has afterwards.
//! These are the rules of entries without [`EntryFlags::ARRIVAL_ORDER`], which older logs contain.

use veract_protocol::{Body, Controller, Deferral, EntryFlags, Outcome, Status, Timestamp};

use crate::HostError;
use crate::process::GuestState;
use crate::slot::{Executor, Input, build_outcome, check_payload};

impl Executor<'_> {
    /// Fires the due timers, then handles `input`.
    pub(super) fn run_unordered_slot(
        &mut self,
        state: &mut Option<GuestState>,
        input: Input,
    ) -> Result<Outcome, HostError> {
        let Some(guest) = state.as_mut() else { return self.handle_input(state, input) };
        let Some(cutoff) = self.find_timer_cutoff(guest, input.map(|(_, body)| body)) else {
            // The log admits each wake-up once, so one that fired nothing needs a successor.
            if input.is_none() {
                guest.timers.update_wakeup(&self.context);
            }
            return self.handle_input(state, input);
        };
        if !guest.timers.has_due_timer(cutoff) {
            return self.handle_input(state, input);
        }
        // The transactions run on a fork, so that a host error in one undoes the earlier ones.
        let mut guest = guest.clone();
        self.fire_legacy_timers(&mut guest, cutoff, input.is_none())?;
        let mut next_state = Some(guest);
        let outcome = self.handle_input(&mut next_state, input)?;
        *state = next_state;
        Ok(outcome)
    }

    pub(super) fn handle_input(
        &mut self,
        state: &mut Option<GuestState>,
        input: Input,
    ) -> Result<Outcome, HostError> {
        let Some((sender, body)) = input else { return Ok(self.get_timer_outcome()) };
        check_payload(&body.payload)?;
        let deferral = body.deferral();
        let sender = deferral.map_or(sender, |deferral| deferral.sender);
        if state.as_mut().is_some_and(|guest| self.defer_message(guest, sender, body)) {
            return Ok(build_outcome(Status::Deferred.into(), 0));
        }
        let outcome = self.handle_and_reply(state, sender, body)?;
        if let (Some(guest), Some(_)) = (state.as_mut(), deferral) {
            finish_deferral(guest, sender);
        }
        Ok(outcome)
    }

    /// Returns the latest wake time that may fire before `body`, or `None` if no timer may.
    ///
    /// While messages are deferred, timers follow the arrival times of their copies. So no timer
    /// overtakes an earlier message, and later messages cannot postpone it.
    fn find_timer_cutoff(&self, guest: &GuestState, body: Option<&Body>) -> Option<Timestamp> {
        if self.flags.contains(EntryFlags::PAUSED) {
            return None;
        }
        let Some(queues) = &guest.deferred else { return Some(self.context.timestamp) };
        let deferral = body?.deferral().filter(|deferral| queues.is_next(*deferral))?;
        Some(deferral.timestamp)
    }

    /// Sends the process a copy of `body` if the message has to wait, and returns whether it did.
    fn defer_message(&mut self, guest: &mut GuestState, sender: Controller, body: &Body) -> bool {
        if guest.is_retired || body.spawn().is_some() || !self.must_wait(guest, sender, body) {
            return false;
        }
        let mut copy = body.clone();
        if body.deferral().is_none() {
            let queues = guest.deferred.get_or_insert_default();
            let sequence = queues.push_message(sender);
            if guest.spawn.controller == Some(sender) {
                queues.mark_controller_queue(sender);
            }
            copy.set_deferral(Deferral { sender, sequence, timestamp: self.context.timestamp });
        }
        self.outbox.push((self.context.process, copy));
        true
    }

    pub(super) fn must_wait(&self, guest: &GuestState, sender: Controller, body: &Body) -> bool {
        let is_paused = self.flags.contains(EntryFlags::PAUSED);
        let Some(queues) = &guest.deferred else { return is_paused && !body.is_control() };
        if let Some(deferral) = body.deferral() {
            return is_paused || !queues.is_next(deferral);
        }
        let is_behind_timer = !is_paused && guest.timers.has_due_timer(self.context.timestamp);
        // Only processes are promised that their messages stay in order.
        let is_process = matches!(sender, Controller::Process(_));
        if !body.is_control() {
            return is_paused || is_behind_timer || (is_process && queues.has_queue(sender));
        }
        let is_behind_message = if guest.spawn.controller == Some(sender) {
            queues.has_controller_message(sender)
        } else {
            queues.has_queue(sender)
        };
        is_process && (is_behind_message || is_behind_timer)
    }
}

/// Removes the deferred message of `sender` that `guest` has just handled from its queue.
pub(super) fn finish_deferral(guest: &mut GuestState, sender: Controller) {
    guest.deferred.take_if(|queues| {
        queues.pop_message(sender);
        queues.is_empty()
    });
    guest.copy_scan.take_if(|_| guest.deferred.is_none());
}
