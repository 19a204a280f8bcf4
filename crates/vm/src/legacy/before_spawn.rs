//! The slots with [`EntryFlags::VERSION_5`](veract_protocol::EntryFlags) of a process that is not spawned.

use std::sync::Arc;

use veract_protocol::{Body, Controller, Outcome, Status};

use crate::slot::{Executor, copies::build_copy};
use crate::{HostError, Process};

impl Executor<'_> {
    /// Keeps a process's message until the spawn. One that requests a reply is answered at once instead,
    /// since the spawn may never come.
    pub(super) fn run_unspawned_slot(
        &mut self,
        process: &mut Process,
        sender: Controller,
        body: &Body,
    ) -> Result<Outcome, HostError> {
        let mut outcome = self.handle_input(&mut process.guest, Some((sender, body)))?;
        if body.spawn().is_some() {
            self.release_early_messages(process, sender);
        } else if let Controller::Process(source) = sender
            && body.is_plain()
            && !process.has_failed_spawn
            && (process.early_messages.as_ref())
                .is_none_or(|messages| messages.has_capacity(source, &body.payload))
        {
            Arc::make_mut(process.early_messages.get_or_insert_default())
                .push_message(source, &body.payload);
            outcome.status = Status::NotSpawnedYet;
        }
        Ok(outcome)
    }

    /// Records the spawn that `sender` has just sent, and defers or discards the kept messages.
    pub(crate) fn release_early_messages(&mut self, process: &mut Process, sender: Controller) {
        process.has_failed_spawn = process.guest.is_none();
        // Anyone can derive the id of a key's process long before it exists.
        if let (Some(messages), Some(guest), Controller::Process(_)) =
            (process.early_messages.take(), &mut process.guest, sender)
        {
            for (source, payload) in messages.list_messages() {
                let (source, body) = (Controller::Process(source), Body::from_payload(payload));
                let copy = build_copy(guest, source, &body, self.context.timestamp);
                self.outbox.push((self.context.process, copy));
            }
        }
    }
}
