//! Attested messages that wait for the committee's threshold and for their turn on their channel.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use foldhash::HashMap;
use smallvec::SmallVec;
use veract_machine::Instant;
use veract_protocol::{
    Attested, ChannelPosition, Evidence, Hash, Message, MessageId, NodeId, Premise, SECOND,
};

/// Messages that are not scheduled within this time are dropped; their senders retry.
const RETENTION: u64 = 5 * SECOND;
const MAX_BYTES_PER_SIGNER: usize = 64 << 20;

/// One unit's batch, with a valid signature.
#[derive(Clone)]
pub struct VerifiedDeliveries {
    pub attested: Attested<Message>,
    pub message_ids: Vec<Hash>,
    /// The lane leader forwarded it and waits for it, so it bypasses the quota and the queue.
    pub is_escalated: bool,
}

/// A batch in the pool. It counts against its signer's quota while any of its messages waits.
struct Batch {
    number: u64,
    attested: Attested<Message>,
    message_ids: Vec<Hash>,
    received_at: Instant,
    byte_count: usize,
    signer_usage: Arc<AtomicUsize>,
}

impl Drop for Batch {
    fn drop(&mut self) {
        self.signer_usage.fetch_sub(self.byte_count, Relaxed);
    }
}

/// One unit's attestation of one message.
#[derive(Clone)]
pub struct Attestation {
    batch: Arc<Batch>,
    item_index: usize,
}

impl Attestation {
    pub fn message(&self) -> &Message {
        &self.batch.attested.batch.items[self.item_index].1
    }

    pub fn message_id(&self) -> MessageId {
        MessageId(self.batch.message_ids[self.item_index].0)
    }

    fn get_claim(&self) -> (MessageId, &Option<Premise>) {
        (self.message_id(), &self.batch.attested.premise)
    }

    fn signer(&self) -> NodeId {
        self.batch.attested.signer
    }
}

pub type Attestations = SmallVec<[Attestation; 3]>;

#[derive(Default)]
pub struct DeliveryPool {
    /// The latest attestation of each signer for each position.
    positions: HashMap<ChannelPosition, Attestations>,
    /// Positions that may be ready. A channel's next position joins at the back, so channels alternate.
    candidates: VecDeque<ChannelPosition>,
    signer_usage: BTreeMap<NodeId, Arc<AtomicUsize>>,
    batch_count: u64,
}

impl DeliveryPool {
    pub fn position_count(&self) -> usize {
        self.positions.len()
    }

    pub fn has_candidates(&self) -> bool {
        !self.candidates.is_empty()
    }

    /// Adds the messages of a verified batch that are `is_needed`. Returns false if the signer is over quota.
    pub fn insert_batch(
        &mut self,
        now: Instant,
        threshold: usize,
        deliveries: VerifiedDeliveries,
        is_needed: impl Fn(&ChannelPosition) -> bool,
    ) -> bool {
        let VerifiedDeliveries { attested, message_ids, is_escalated } = deliveries;
        let signer = attested.signer;
        let signer_usage = self.signer_usage.entry(signer).or_default().clone();
        let byte_count = attested.batch.values().map(Message::estimate_size).sum();
        let is_within_quota = signer_usage.fetch_add(byte_count, Relaxed) < MAX_BYTES_PER_SIGNER;
        self.batch_count += 1;
        let number = self.batch_count;
        let batch = Arc::new(Batch {
            number,
            attested,
            message_ids,
            received_at: now,
            byte_count,
            signer_usage,
        });
        if !is_within_quota && !is_escalated {
            return false;
        }
        for (item_index, message) in batch.attested.batch.values().enumerate() {
            let Some(position) = message.get_channel_position().filter(&is_needed) else {
                continue;
            };
            let attestations = self.positions.entry(position).or_default();
            attestations.retain(|attestation| attestation.signer() != signer);
            attestations.push(Attestation { batch: batch.clone(), item_index });
            if is_escalated {
                self.candidates.push_front(position);
            } else if attestations.len() >= threshold {
                self.candidates.push_back(position);
            }
        }
        true
    }

    pub fn pop_candidate(&mut self) -> Option<ChannelPosition> {
        self.candidates.pop_front()
    }

    /// Makes `position` a candidate again if it has any attestation.
    pub fn push_candidate(&mut self, position: ChannelPosition) {
        if self.positions.contains_key(&position) {
            self.candidates.push_back(position);
        }
    }

    /// Returns `threshold` attestations of one message at `position` by members of `committee`.
    /// Their premises are equal, so one unit cannot make a proposal depend on a block that does not exist.
    pub fn find_quorum(
        &self,
        position: &ChannelPosition,
        committee: &[NodeId],
        threshold: usize,
    ) -> Option<Attestations> {
        let valid =
            self.positions.get(position)?.iter().filter(|item| committee.contains(&item.signer()));
        valid.clone().find_map(|first| {
            let matching = valid.clone().filter(|other| other.get_claim() == first.get_claim());
            Some(matching.take(threshold).cloned().collect::<Attestations>())
                .filter(|quorum| quorum.len() == threshold)
        })
    }

    pub fn remove_position(&mut self, position: &ChannelPosition) {
        self.positions.remove(position);
    }

    pub fn remove_expired(&mut self, now: Instant) {
        self.positions.retain(|_, attestations| {
            attestations.retain(|attestation| now < attestation.batch.received_at + RETENTION);
            !attestations.is_empty()
        });
        self.positions.shrink_to(4 * self.positions.len().max(1_024));
    }
}

/// Collects the attestations that a proposal uses, so that it stores each batch's signature once.
#[derive(Default)]
pub struct EvidenceBuilder {
    /// By batch number: the batch, and the entry index of each of its items in use.
    batches: BTreeMap<u64, (Arc<Batch>, Vec<Option<u16>>)>,
}

impl EvidenceBuilder {
    pub fn add_entry(&mut self, entry_index: u16, quorum: Attestations) {
        for Attestation { batch, item_index } in quorum {
            let item_count = batch.message_ids.len();
            let (_, entry_indexes) =
                self.batches.entry(batch.number).or_insert_with(|| (batch, vec![None; item_count]));
            entry_indexes[item_index] = Some(entry_index);
        }
    }

    pub fn build(self) -> Vec<Evidence> {
        let prune_batch = |(batch, entry_indexes): (Arc<Batch>, Vec<Option<u16>>)| {
            let indexed = batch.attested.to_item_indexes();
            indexed.filter_map(|index| batch.message_ids[*index], |index| entry_indexes[*index])
        };
        self.batches.into_values().filter_map(prune_batch).collect()
    }
}
