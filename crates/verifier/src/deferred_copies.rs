//! Relates a deferred copy to the message that it repeats, whose verdict it has.
//!
//! A copy is a true message of its process to itself, but the guest handles it as the original. So the
//! effects of a forged message that was deferred are in the slot of its last copy.

use std::collections::{BTreeMap, BTreeSet};

use veract_protocol::{
    CascadeId, Controller, Hash, HashedEntry, Message, MessageId, Registry, Slot, hash_object,
};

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
    /// The slot that it repeats. That of a kept message is any of those with its sender and payload.
    pub copied_slots: Vec<Slot>,
}

/// A sender, and the hash of a payload.
type Content = (Controller, Hash);

#[derive(Default)]
pub(crate) struct DeferredCopies {
    copies: BTreeMap<Slot, (DeferredCopy, Content)>,
    /// In the logs of VM version 5, a spawn's slot sends copies of the messages that preceded it.
    spawn_slots: BTreeSet<Slot>,
    kept_slots: BTreeMap<Content, Vec<Slot>>,
}

impl DeferredCopies {
    /// Records `entry` if it is a copy or a spawn. Returns the earlier slot that it repeats.
    pub fn add_entry(&mut self, entry: &HashedEntry) -> Option<Slot> {
        self.spawn_slots.extend(entry.message.spawn().map(|_| entry.slot));
        let copied_slot =
            get_copied_slot(&entry.message).filter(|slot| (1..entry.slot).contains(slot))?;
        let (message_id, body) = (entry.message_id(), entry.message.body()?);
        let cascade = entry.message.get_cascade(message_id);
        let copy = DeferredCopy { message_id, cascade, copied_slots: vec![copied_slot] };
        let content = (body.deferral()?.sender, hash_object(&body.payload));
        self.copies.insert(entry.slot, (copy, content));
        Some(copied_slot).filter(|slot| !self.spawn_slots.contains(slot))
    }

    /// Returns the slot of the last spawn that has sent copies.
    pub fn find_releasing_spawn(&self) -> Option<Slot> {
        let slots = self.copies.values().map(|(copy, _)| copy.copied_slots[0]);
        slots.filter(|slot| self.spawn_slots.contains(slot)).max()
    }

    /// Records `entry`, which precedes a spawn, if the process may have kept its message.
    pub fn add_early_entry(&mut self, entry: &HashedEntry) {
        if let Message::Delivery(delivery) = &entry.message
            && delivery.body.is_plain()
        {
            let content =
                (Controller::Process(delivery.source), hash_object(&delivery.body.payload));
            self.kept_slots.entry(content).or_default().push(entry.slot);
        }
    }

    /// Iterates over the copies in slot order.
    pub fn into_copies(self) -> impl Iterator<Item = (Slot, DeferredCopy)> {
        let Self { copies, spawn_slots, kept_slots } = self;
        copies.into_iter().filter_map(move |(slot, (mut copy, content))| {
            if spawn_slots.contains(&copy.copied_slots[0]) {
                copy.copied_slots = kept_slots.get(&content)?.clone();
            }
            Some((slot, copy))
        })
    }
}
