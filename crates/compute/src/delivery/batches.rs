//! Groups outgoing messages into signed `Deliver` packets.

use std::collections::BTreeMap;

use smallvec::SmallVec;
use veract_packets::Packet;
use veract_protocol::{
    Attested, Hash, Identity, LaneId, MILLISECOND, Message, Origins, Parent, Premise, ShardId,
    bind_origin, compute_attestation_digest, limits::MAX_BATCH_ITEMS, merkle::Tree,
};
use veract_state_machine::{Address, Instant, Peer};

use super::{channel::Channel, is_attester, split_batches};
use crate::Context;

/// A scheduler counts the previous committee until its lane's leader reports the change to it, which
/// takes a heartbeat and a round trip.
const COMMITTEE_MEMBERSHIP_OVERLAP: u64 = 250 * MILLISECOND;

/// The average number of messages from which packets share a signature. The proof hashes of smaller
/// ones would add more bytes to the log than their messages.
const MIN_SHARING_PACKET_SIZE: usize = 4;

const TAKEN_ONCE: &str = "a leaf is in one packet";

/// A message with its id and origin.
pub type Leaf = (Hash, Message, Option<Parent>);

/// A packet's premise and receiver, with the lane first, so that the packets to one lane are adjacent.
type PacketKey = (Option<Premise>, LaneId, Peer);

/// The messages of the next packet for each premise and address.
#[derive(Default)]
pub struct Batches {
    /// The indexes in `leaves` of each packet's messages. A leaf is too large to move while sorting.
    messages: BTreeMap<PacketKey, SmallVec<[u32; 12]>>,
    /// An item is `None` once it is in a packet.
    leaves: Vec<Option<Leaf>>,
    /// The shards whose committee membership this unit has just lost, and until when it still attests for them.
    former_committee_memberships: BTreeMap<ShardId, Instant>,
}

/// One block's packets to one lane share a signature, which that lane's leader then verifies once. Each
/// further packet would add proof hashes to the log (journal/decisions/deferred-verification.md).
fn shares_signature(left: PacketKey, right: PacketKey) -> bool {
    left.0.is_some() && (left.0, left.1) == (right.0, right.1)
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
        self.messages
            .entry((premise, holder.lane, holder.peer))
            .or_default()
            .push(self.leaves.len() as u32);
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
        let mut group = Vec::<(Address, u32)>::new();
        while let Some((key @ (premise, lane, peer), mut indexes)) = self.messages.pop_first() {
            let address = Address { peer, lane };
            indexes.retain(|index| {
                let message = self.get_message(*index);
                let until = message
                    .source()
                    .and_then(|id| self.former_committee_memberships.get(&id.shard()));
                is_attester(&context.registry, identity, message)
                    || until.is_some_and(|until| context.now < *until)
            });
            // A scheduler uses or drops the messages of one committee together. If they are adjacent
            // leaves, the evidence in the log needs few proof hashes (journal/decisions/evidence-encoding.md).
            indexes.sort_by_cached_key(|index| {
                Some(context.registry.get_committee(self.get_message(*index).source()?.shard()))
            });
            group.extend(indexes.into_iter().map(|index| (address, index)));
            let next = self.messages.first_key_value().map(|(key, _)| *key);
            if next.is_some_and(|next| shares_signature(key, next)) {
                continue;
            }
            let packet_count = group.chunk_by(|left, right| left.0 == right.0).count();
            let is_shared = group.len() >= MIN_SHARING_PACKET_SIZE * packet_count;
            for part in group.chunk_by(|left, right| is_shared || left.0 == right.0) {
                for batch in split_batches(part, |item| self.get_message(item.1).estimate_size()) {
                    self.send_batch(context, identity, premise, batch);
                }
            }
            group.clear();
        }
        self.leaves.clear();
        self.leaves.shrink_to(MAX_BATCH_ITEMS);
    }

    /// Signs `batch`, which is sorted by address, once, and sends each address's part.
    fn send_batch(
        &mut self,
        context: &mut Context,
        identity: &Identity,
        premise: Option<Premise>,
        batch: &[(Address, u32)],
    ) {
        let leaves =
            batch.iter().map(|(_, index)| self.leaves[*index as usize].as_ref().expect(TAKEN_ONCE));
        let origins: Origins = (0..).zip(leaves.clone().map(|leaf| leaf.2)).collect();
        let tree = Tree::new(leaves.map(|leaf| bind_origin(leaf.0, leaf.2)).collect());
        let digest = compute_attestation_digest(true, premise, batch.len() as u16, tree.root());
        let (signer, signature) = (identity.node_id, identity.sign_in_history(digest));
        let mut first_index = 0;
        for part in batch.chunk_by(|left, right| left.0 == right.0) {
            let take_message = |(_, index): &(Address, u32)| {
                self.leaves[*index as usize].take().expect(TAKEN_ONCE).1
            };
            let indexes = first_index..first_index + part.len() as u16;
            first_index = indexes.end;
            let batch = tree.prune(indexes.zip(part.iter().map(take_message)).collect());
            let origins = Some(origins.select(&batch));
            let attested = Attested { signer, signature, origins, premise, batch };
            context.send(part[0].0, Packet::Deliver(attested));
        }
    }

    fn get_message(&self, index: u32) -> &Message {
        &self.leaves[index as usize].as_ref().expect(TAKEN_ONCE).1
    }
}
