//! Relates a deferred copy to the message that it repeats, whose verdict it has.
//!
//! A copy is a true message of its process to itself, but the guest handles it as the original. So the
//! effects of a forged message that was deferred are in the slot of its last copy.

use std::collections::{BTreeMap, BTreeSet};

use veract_protocol::{CascadeId, Controller, HashedEntry, Message, MessageId, Registry, Slot};

/// Returns the slot whose message `message` repeats, if it is a deferred copy.
pub(crate) fn get_copied_slot(message: &Message) -> Option<Slot> {
    let Message::Delivery(delivery) = message else { return None };
    (!veract_vm::is_filler(delivery.body.deferral()?)).then_some(delivery.source_slot)
}

/// Whether `message` is a deferred copy of which the original or an earlier copy may be disputed.
pub(crate) fn may_copy_disputed(registry: &Registry, message: &Message) -> bool {
    let Some(deferral) = message.body().and_then(|body| body.deferral()) else { return false };
    registry.may_be_disputed(message)
        || matches!(deferral.sender, Controller::Process(sender) if registry.may_have_disputes(sender))
}

pub(crate) struct DeferredCopy {
    pub message_id: MessageId,
    pub cascade: CascadeId,
    pub copied_slot: Slot,
}

#[derive(Default)]
pub(crate) struct DeferredCopies {
    copies: BTreeMap<Slot, DeferredCopy>,
    /// In the logs of VM version 5, a spawn's slot sends copies of the messages that preceded it.
    spawn_slots: BTreeSet<Slot>,
}

impl DeferredCopies {
    /// Records `entry` if it is a copy or a spawn. Returns the earlier slot that it repeats.
    pub fn add_entry(&mut self, entry: &HashedEntry) -> Option<Slot> {
        self.spawn_slots.extend(entry.message.spawn().map(|_| entry.slot));
        let copied_slot = get_copied_slot(&entry.message)
            .filter(|slot| (1..entry.slot).contains(slot) && !self.spawn_slots.contains(slot))?;
        let message_id = entry.message_id();
        let cascade = entry.message.get_cascade(message_id);
        self.copies.insert(entry.slot, DeferredCopy { message_id, cascade, copied_slot });
        Some(copied_slot)
    }

    /// Iterates over the copies in slot order.
    pub fn into_copies(self) -> impl Iterator<Item = (Slot, DeferredCopy)> {
        let Self { copies, spawn_slots } = self;
        copies.into_iter().filter(move |(_, copy)| !spawn_slots.contains(&copy.copied_slot))
    }
}
