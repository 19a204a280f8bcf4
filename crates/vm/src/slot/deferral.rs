//! The messages that reach a process during a pause, and wait for whichever code it has afterwards.

use veract_protocol::{Action, Body, Controller, EntryFlags};

use super::Executor;
use crate::process::GuestState;

impl Executor<'_> {
    /// Sends the process a copy of `body` if the message has to wait, and returns whether it did.
    pub(super) fn defer_message(
        &mut self,
        guest: &mut GuestState,
        sender: Controller,
        body: &Body,
    ) -> bool {
        if guest.is_retired || !matches!(body.action(), Action::Message | Action::Reply { .. }) {
            return false;
        }
        let is_behind = guest.deferred.as_ref().is_some_and(|queues| match body.deferral() {
            Some(deferral) => !queues.is_next(deferral),
            // Only processes are promised that their messages stay in order.
            None => matches!(sender, Controller::Process(_)) && queues.has_queue(sender),
        });
        if !is_behind && !self.flags.contains(EntryFlags::PAUSED) {
            return false;
        }
        let mut copy = body.clone();
        if body.deferral().is_none() {
            copy.set_deferral(guest.deferred.get_or_insert_default().push_message(sender));
        }
        self.outbox.push((self.context.process, copy));
        true
    }
}

/// Removes the deferred message of `sender` that `guest` has just handled from its queue.
pub(super) fn finish_deferral(guest: &mut GuestState, sender: Controller) {
    guest.deferred.take_if(|queues| {
        queues.pop_message(sender);
        queues.is_empty()
    });
}
