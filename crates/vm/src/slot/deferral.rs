//! The messages that reach a process during a pause, and wait for whichever code it has afterwards.
//! These are the rules of entries without [`EntryFlags::ARRIVAL_ORDER`], which older logs contain.

use veract_protocol::{Body, Controller, Deferral, EntryFlags, Timestamp};

use super::Executor;
use crate::process::GuestState;

impl Executor<'_> {
    /// Returns the latest wake time that may fire before `body`, or `None` if no timer may.
    ///
    /// While messages are deferred, timers follow the arrival times of their copies. So no timer
    /// overtakes an earlier message, and later messages cannot postpone it.
    pub(super) fn find_timer_cutoff(
        &self,
        guest: &GuestState,
        body: Option<&Body>,
    ) -> Option<Timestamp> {
        if self.flags.contains(EntryFlags::PAUSED) {
            return None;
        }
        let Some(queues) = &guest.deferred else { return Some(self.context.timestamp) };
        let deferral = body?.deferral().filter(|deferral| queues.is_next(*deferral))?;
        Some(deferral.timestamp)
    }

    /// Sends the process a copy of `body` if the message has to wait, and returns whether it did.
    pub(super) fn defer_message(
        &mut self,
        guest: &mut GuestState,
        sender: Controller,
        body: &Body,
    ) -> bool {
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
