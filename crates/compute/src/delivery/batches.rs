//! Groups outgoing messages into signed `Deliver` packets.

use std::collections::BTreeMap;

use smallvec::SmallVec;
use veract_packets::Packet;
use veract_protocol::{
    Attested, Hash, Identity, MILLISECOND, Message, Parent, Premise, ShardId,
    limits::MAX_BATCH_ITEMS,
};
use veract_state_machine::{Address, Instant};

use super::{channel::Channel, is_attester, split_batches};
use crate::Context;

/// A scheduler counts the previous committee until its lane's leader reports the change to it, which
/// takes a heartbeat and a round trip.
const COMMITTEE_MEMBERSHIP_OVERLAP: u64 = 250 * MILLISECOND;

const TAKEN_ONCE: &str = "a leaf is in one packet";

/// A message with its id and origin.
pub type Leaf = (Hash, Message, Option<Parent>);

/// The messages of the next packet for each premise and address.
#[derive(Default)]
pub struct Batches {
    /// The indexes in `leaves` of each packet's messages. A leaf is too large to move while sorting.
    messages: BTreeMap<(Option<Premise>, Address), SmallVec<[u32; 12]>>,
    /// An item is `None` once it is in a packet.
    leaves: Vec<Option<Leaf>>,
    /// The shards whose committee membership this unit has just lost, and until when it still attests for them.
    former_committee_memberships: BTreeMap<ShardId, Instant>,
}

impl Batches {
    pub fn is_empty(&self) -> bool {
        self.messages.is_empty()
    }

    pub fn add_former_committee_membership(&mut self, now: Instant, shard: ShardId) {
        self.former_committee_memberships.insert(shard, now + COMMITTEE_MEMBERSHIP_OVERLAP);
    }

    #[inline]
    pub fn add_message(&mut self, premise: Option<Premise>, holder: Address, leaf: Leaf) {
        self.messages.entry((premise, holder)).or_default().push(self.leaves.len() as u32);
        self.leaves.push(Some(leaf));
    }

    /// Adds the unsent messages that fit in the window of `channel`, if its `holder` is known.
    pub fn add_window(&mut self, holder: Option<Address>, channel: &mut Channel) {
        if let Some(holder) = holder {
            channel.fill_window(|message| self.add_message(None, holder, message.to_leaf()));
        }
    }

    /// Signs and sends all messages.
    pub fn send_packets(&mut self, context: &mut Context, identity: &Identity) {
        while let Some(((premise, address), mut indexes)) = self.messages.pop_first() {
            indexes.retain(|index| {
                let message = self.get_message(*index);
                let until = message
                    .source()
                    .and_then(|id| self.former_committee_memberships.get(&id.shard()));
                is_attester(&context.registry, identity, message)
                    || until.is_some_and(|until| context.now < *until)
            });
            // A scheduler uses or drops the messages of one committee together. If they are adjacent
            // leaves, the evidence in the log needs few proof hashes (journal/evidence-encoding.md).
            indexes.sort_by_cached_key(|index| {
                Some(context.registry.get_committee(self.get_message(*index).source()?.shard()))
            });
            for batch in split_batches(&indexes, |index| self.get_message(*index).estimate_size()) {
                let take_leaf =
                    |index: &u32| self.leaves[*index as usize].take().expect(TAKEN_ONCE);
                let attested =
                    Attested::sign_with_origins(identity, premise, batch.iter().map(take_leaf));
                context.send(address, Packet::Deliver(attested));
            }
        }
        self.leaves.clear();
        self.leaves.shrink_to(MAX_BATCH_ITEMS);
    }

    fn get_message(&self, index: u32) -> &Message {
        &self.leaves[index as usize].as_ref().expect(TAKEN_ONCE).1
    }
}
