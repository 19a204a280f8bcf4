//! The deferred copies of messages, which wait in the process's own outbox.

use veract_protocol::{Body, Controller, Deferral, EntryFlags, Outcome, Status, Timestamp};

use super::{Executor, build_outcome};
use crate::arrival_queue::ArrivalQueue;
use crate::process::GuestState;

impl Executor<'_> {
    /// Defers `body`. `is_next` tells that it is a copy which no deferred message precedes.
    pub fn send_copy(
        &mut self,
        guest: &mut GuestState,
        sender: Controller,
        body: &Body,
        arrival_time: Timestamp,
        is_next: bool,
    ) -> Outcome {
        self.send_fillers(guest, body, is_next);
        self.outbox.push((self.context.process, build_copy(guest, sender, body, arrival_time)));
        build_outcome(Status::Deferred.into(), 0)
    }

    /// Sends the fillers of `body`, if it is a copy of the arrival queue that waits again outside a pause.
    fn send_fillers(&mut self, guest: &mut GuestState, body: &Body, is_next: bool) {
        let deferral = body.deferral().filter(|deferral| {
            ArrivalQueue::is_origin_of(*deferral) && !self.flags.contains(EntryFlags::PAUSED)
        });
        let (Some(queue), Some(deferral)) = (&mut guest.arrival_queue, deferral) else { return };
        if is_next {
            queue.record_rotation();
        }
        // No report may attribute a filler to the message's sender.
        let sender = Controller::Process(self.context.process);
        for deferral in queue.list_fillers(Deferral { sender, ..deferral }) {
            let mut filler = Body::from_payload("");
            filler.set_deferral(deferral);
            self.outbox.push((self.context.process, filler));
        }
    }
}

/// Returns the copy of `body`. An original joins the queue of `guest`.
pub fn build_copy(
    guest: &mut GuestState,
    sender: Controller,
    body: &Body,
    timestamp: Timestamp,
) -> Body {
    let mut copy = body.clone();
    if body.deferral().is_none() {
        let queue = guest.arrival_queue.get_or_insert_with(|| ArrivalQueue::new(timestamp).into());
        let is_controller = guest.spawn.controller == Some(sender);
        let sequence = queue.push_message(sender, is_controller, body.is_control());
        copy.set_deferral(Deferral { sender, sequence, timestamp });
    }
    copy
}

/// Records that the next copy, which has `deferral`, was handled or `is_deferred` again.
pub fn advance_queue(guest: &mut GuestState, deferral: Deferral, is_deferred: bool) {
    guest.arrival_queue.take_if(|queue| {
        queue.timestamp = deferral.timestamp;
        if !is_deferred {
            queue.pop_message();
        }
        queue.count_messages() == 0
    });
}
