//! The ordering rules of entries before version 6, and the parts of the state that only they create.
//!
//! Stored logs must replay to the same bytes for ever, so no behaviour in this module may change.
//! `docs/spec/vm-legacy.md` specifies it, and the golden logs pin it.

mod arrival_order;
mod before_spawn;
pub mod copy_scan;
pub mod early_messages;
mod loop_detector;
pub mod progress;
pub mod sender_queues;
mod timers;
mod unordered;

use veract_protocol::Outcome;

use crate::slot::{Executor, Input};
use crate::{HostError, Process};

impl Executor<'_> {
    /// Whether the slot follows these rules. Only they can order the copies of sender queues.
    pub(crate) fn is_legacy_slot(&self, process: &Process) -> bool {
        self.context.version < 6
            || process.guest.as_ref().is_some_and(|guest| guest.deferred.is_some())
    }

    pub(crate) fn run_legacy_slot(
        &mut self,
        process: &mut Process,
        input: Input,
    ) -> Result<Outcome, HostError> {
        let version = self.context.version;
        let outcome = match input {
            Some((sender, body)) if process.guest.is_none() && version >= 5 => {
                self.run_unspawned_slot(process, sender, body)?
            }
            _ if version >= 4 => self.run_ordered_slot(&mut process.guest, input)?,
            _ => self.run_unordered_slot(&mut process.guest, input)?,
        };
        if let Some(guest) = &mut process.guest {
            (process.early_messages, process.has_failed_spawn) = (None, false);
            guest.timers.past_slot_count = 0;
            // A moved timer is due within 1 µs, unless the guest has cancelled it.
            if version >= 5 && !guest.timers.has_due_timer(self.context.timestamp.saturating_add(1))
            {
                guest.timers.progress = None;
            }
        }
        Ok(outcome)
    }
}
