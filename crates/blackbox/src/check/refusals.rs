//! Checks every answer of "invalid input" against the assignments and the final logs.

use super::replay::Replay;
use super::{Violations, require};
use crate::history::{History, Refusal, RefusedItem};

pub(super) fn check_refusals(history: &History, replays: &[Replay], violations: &Violations) {
    for Refusal { source, process, item, cause } in &history.refusals {
        let is_false = match *item {
            RefusedItem::Message(message_id) => {
                replays[*process].slots.iter().any(|slot| slot.entry.message_id == message_id)
            }
            RefusedItem::Slot { slot, assigned_slot } => slot <= assigned_slot,
        };
        require!(
            violations,
            P5,
            !is_false,
            "{source} refused the stored {item:?} of process {}: {cause}",
            history.processes[*process].id
        );
    }
}
