//! Groups outgoing messages into signed `Deliver` packets.

use std::collections::BTreeMap;

use veract_machine::Address;
use veract_protocol::{Attested, Hash, Identity, Message, Parent, Premise, wire::Packet};

use super::{channel::Channel, is_attester, split_batches};
use crate::Context;

/// A message with its id and origin.
pub type Leaf = (Hash, Message, Option<Parent>);

/// The messages of the next packet for each premise and address.
#[derive(Default)]
pub struct Batches(BTreeMap<(Option<Premise>, Address), Vec<Leaf>>);

impl Batches {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn add_message(&mut self, premise: Option<Premise>, holder: Address, leaf: Leaf) {
        self.0.entry((premise, holder)).or_default().push(leaf);
    }

    /// Adds the unsent messages that fit in the window of `channel`, if its `holder` is known.
    pub fn add_window(&mut self, holder: Option<Address>, channel: &mut Channel) {
        if let Some(holder) = holder {
            channel.fill_window(|message| self.add_message(None, holder, message.to_leaf()));
        }
    }

    /// Signs and sends all messages.
    pub fn send_packets(&mut self, context: &mut Context, identity: &Identity) {
        while let Some(((premise, address), mut messages)) = self.0.pop_first() {
            messages.retain(|(_, message, _)| is_attester(&context.registry, identity, message));
            // A scheduler uses or drops the messages of one committee together. If they are adjacent
            // leaves, the evidence in the log needs few proof hashes (journal/evidence-encoding.md).
            messages.sort_by_cached_key(|(_, message, _)| {
                Some(context.registry.get_committee(message.source()?.shard()))
            });
            for batch in split_batches(messages, |(_, message, _)| message.estimate_size()) {
                let attested = Attested::sign_with_origins(identity, premise, batch);
                context.send(address, Packet::Deliver(attested));
            }
        }
    }
}
