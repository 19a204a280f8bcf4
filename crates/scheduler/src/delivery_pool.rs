//! Attested messages that wait for the committee's threshold and for their turn on their channel.
//!
//! A signature is verified only once a proposal needs it, together with the proposal's others
//! (journal/decisions/deferred-verification.md). Until then the connection proves who sent it.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
};

use foldhash::HashMap;
use smallvec::SmallVec;
use veract_packets::LaneBase;
use veract_protocol::{
    Attested, CascadeId, ChannelPosition, Evidence, GenerationNumber, Hash, Message, MessageId,
    NetworkId, NodeId, NodeRole, Premise, ProcessId, PublicKey, Registry, Result, SECOND,
    SignatureBatch, admission::check_deliveries,
};
use veract_state_machine::{FairQueue, Instant};

use crate::{Context, account::CreditAccount, premise_audit::Omission};

/// Messages that are not scheduled within this time are dropped; their senders retry.
const RETENTION: u64 = 5 * SECOND;
/// A false signature spoils the check of a whole proposal, so its signer is then ignored for this time.
const FORGERY_PENALTY: u64 = SECOND;
const MAX_BYTES_PER_SIGNER: usize = 64 << 20;

/// One unit's batch. Its signer has sent it, or else its signature is verified.
#[derive(Clone)]
pub struct Deliveries {
    pub attested: Attested<Message>,
    pub message_ids: Vec<Hash>,
    signed: SignedDigest,
    /// The lane leader forwarded it and waits for it, so it bypasses the quota and the queue.
    is_escalated: bool,
    /// The lane leader has found that other messages have taken their sequence numbers.
    pub are_corrections: bool,
}

/// What a signature must prove.
#[derive(Clone, Copy)]
struct SignedDigest {
    key: PublicKey,
    history_id: NetworkId,
    digest: Hash,
}

impl Deliveries {
    pub fn new(
        registry: &Registry,
        attested: Attested<Message>,
        is_escalated: bool,
    ) -> Result<Self> {
        let message_ids = check_deliveries(registry, &attested)?;
        let (history_id, digest) = (registry.history_id(), attested.compute_digest(&message_ids)?);
        let key = registry.get_key(attested.signer, NodeRole::Compute)?;
        if is_escalated {
            key.verify(history_id, digest, &attested.signature)?;
        }
        Ok(Self {
            attested,
            message_ids,
            signed: SignedDigest { key, history_id, digest },
            is_escalated,
            are_corrections: false,
        })
    }

    /// Verifies the signature at once, since a storage node has sent it.
    pub fn from_repair(
        registry: &Registry,
        attested: Attested<Message>,
        are_corrections: bool,
        is_escalated: bool,
    ) -> Result<Self> {
        Ok(Self { are_corrections, is_escalated, ..Self::new(registry, attested, true)? })
    }
}

/// A batch in the pool. It counts against its signer's quota while any of its messages waits.
struct Batch {
    number: u64,
    attested: Attested<Message>,
    message_ids: Vec<Hash>,
    signed: SignedDigest,
    is_verified: AtomicBool,
    are_corrections: bool,
    received_at: Instant,
    byte_count: usize,
    signer_usage: Arc<AtomicUsize>,
}

fn are_signatures_valid(batches: &[Arc<Batch>]) -> bool {
    let Some(first) = batches.first() else { return true };
    let mut signatures = SignatureBatch::new(first.signed.history_id);
    for batch in batches {
        let SignedDigest { key, history_id, digest } = batch.signed;
        signatures.push_in_history(history_id, key, digest, batch.attested.signature);
    }
    signatures.verify().is_ok()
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

    pub fn received_at(&self) -> Instant {
        self.batch.received_at
    }

    fn get_position(&self) -> Option<ChannelPosition> {
        self.message().get_filled_position(self.message_id(), self.batch.are_corrections)
    }

    fn get_premise(&self) -> &Option<Premise> {
        &self.batch.attested.premise
    }

    fn get_claim(&self) -> (MessageId, &Option<Premise>) {
        (self.message_id(), self.get_premise())
    }

    fn signer(&self) -> NodeId {
        self.batch.attested.signer
    }

    fn is_verified(&self) -> bool {
        self.batch.is_verified.load(Relaxed)
    }
}

pub type Attestations = SmallVec<[Attestation; 3]>;

/// Tells the premises that the lane's leader admits from those that are void.
#[derive(Default)]
pub struct PremiseFilter {
    /// That of the sequencer's grant; 0 before it has one.
    pub generation: GenerationNumber,
    /// What `generation` has kept of its predecessor in each lane, if that is known.
    pub bases: Vec<LaneBase>,
}

impl PremiseFilter {
    fn is_void(&self, premise: Option<Premise>) -> bool {
        premise.is_some_and(|Premise { block, generation }| {
            let is_kept =
                |base: &LaneBase| base.generation == generation && block.height <= base.height;
            generation < self.generation
                && !self.bases.get(usize::from(block.lane.0)).is_some_and(is_kept)
        })
    }

    /// Whether `premise` is of a generation that this sequencer has yet to adopt.
    fn is_early(&self, premise: Option<Premise>) -> bool {
        premise.is_some_and(|premise| premise.generation > self.generation)
    }
}

#[derive(Default)]
pub struct DeliveryPool {
    /// No attestation in the pool is void under it.
    filter: PremiseFilter,
    /// The latest attestation of each signer for each position.
    positions: HashMap<ChannelPosition, Attestations>,
    /// Positions that may be ready. A channel's next position joins at the back, so channels alternate.
    candidates: VecDeque<ChannelPosition>,
    /// The candidates whose target's owner has been looked up. Owners alternate.
    owner_queues: FairQueue<(ChannelPosition, CascadeId), PublicKey>,
    /// Those of cascades at their limit, which must not hold their owner's other cascades.
    cascade_queues: FairQueue<ChannelPosition, (PublicKey, CascadeId)>,
    /// Candidates that precede all others, and need no credit.
    escalated: VecDeque<ChannelPosition>,
    signer_usage: BTreeMap<NodeId, Arc<AtomicUsize>>,
    batch_count: u64,
    /// The last one that a batch has revealed, until the lane takes it.
    pub omission: Option<Omission>,
    /// The units that have sent a false signature, and until when only their escalations count.
    ignored_signers: BTreeMap<NodeId, Instant>,
    unreported_forgery_count: u64,
}

fn has_capacity(account: &CreditAccount, (owner, cascade): (PublicKey, CascadeId)) -> bool {
    account.has_delivery_capacity(&owner) && account.has_cascade_capacity(&cascade)
}

impl DeliveryPool {
    pub fn position_count(&self) -> usize {
        self.positions.len()
    }

    pub fn list_attestations(&self) -> impl Iterator<Item = (&ChannelPosition, &Attestation)> {
        (self.positions.iter())
            .flat_map(|(position, items)| items.iter().map(move |item| (position, item)))
    }

    /// Whether [`Self::pop_candidate`] may return a position.
    pub fn has_candidates(&self, account: &CreditAccount) -> bool {
        !(self.candidates.is_empty() && self.escalated.is_empty())
            || self.owner_queues.heads().any(|(owner, _)| account.has_delivery_capacity(&owner))
            || self.cascade_queues.heads().any(|(key, _)| has_capacity(account, key))
    }

    /// Adds the messages of a batch that are `is_needed`. Returns false if the signer is over quota.
    pub fn insert_batch(
        &mut self,
        now: Instant,
        threshold: usize,
        deliveries: Deliveries,
        is_needed: impl Fn(&ChannelPosition) -> bool,
    ) -> bool {
        let Deliveries { attested, message_ids, signed, is_escalated, are_corrections } =
            deliveries;
        let is_ignored = self.ignored_signers.get(&attested.signer).is_some_and(|end| now < *end);
        if self.filter.is_void(attested.premise) || is_ignored && !is_escalated {
            return true;
        }
        // The next generation may undo the entries that have passed its positions.
        let is_early = self.filter.is_early(attested.premise);
        let is_needed = |position: &ChannelPosition| is_early || is_needed(position);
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
            signed,
            is_verified: is_escalated.into(),
            are_corrections,
            received_at: now,
            byte_count,
            signer_usage,
        });
        if !is_within_quota && !is_escalated {
            return false;
        }
        for (item_index, message) in batch.attested.batch.values().enumerate() {
            let message_id = MessageId(batch.message_ids[item_index].0);
            let position = message.get_filled_position(message_id, are_corrections);
            let Some(position) = position.filter(&is_needed) else { continue };
            let attestations = self.positions.entry(position).or_default();
            attestations.retain(|attestation| attestation.signer() != signer);
            if let Some(Premise { block, .. }) = batch.attested.premise
                && let Some(other) =
                    attestations.iter().find(|other| other.get_claim() == (message_id, &None))
            {
                self.omission = Some(Omission { unit: other.signer(), block });
            }
            attestations.push(Attestation { batch: batch.clone(), item_index });
            if is_escalated {
                self.escalated.push_back(position);
            } else if attestations.len() >= threshold {
                self.candidates.push_back(position);
            }
        }
        true
    }

    /// Returns the attestations of undone entries to the pool, unless their signers have sent others.
    pub fn restore_attestations(&mut self, restored: Vec<Attestation>) {
        for attestation in restored {
            let Some(position) = attestation.get_position() else { continue };
            let attestations = self.positions.entry(position).or_default();
            if attestations.iter().all(|other| other.signer() != attestation.signer()) {
                attestations.push(attestation);
            }
        }
    }

    /// Drops the attestations that are void under `filter`, and makes every position a candidate.
    pub fn set_filter(&mut self, filter: PremiseFilter) {
        self.positions.retain(|_, attestations| {
            attestations.retain(|attestation| !filter.is_void(attestation.batch.attested.premise));
            !attestations.is_empty()
        });
        (self.owner_queues, self.cascade_queues) = Default::default();
        self.candidates = self.positions.keys().copied().collect();
        self.candidates.make_contiguous().sort_unstable();
        self.filter = filter;
    }

    /// Returns an escalated position, or else that of the next owner for which `account` has capacity.
    pub fn pop_candidate(
        &mut self,
        find_owner: impl Fn(&Message) -> PublicKey,
        account: &CreditAccount,
    ) -> Option<ChannelPosition> {
        for position in self.candidates.drain(..) {
            if let Some(attestations) = self.positions.get(&position) {
                let (message, message_id) =
                    (attestations[0].message(), attestations[0].message_id());
                let item = (position, message.get_cascade(message_id));
                self.owner_queues.push_unlimited(find_owner(message), 0, item);
            }
        }
        if let Some(position) = self.escalated.pop_front() {
            return Some(position);
        }
        while let Some((owner, (position, cascade))) =
            self.owner_queues.pop_eligible(|owner, _| account.has_delivery_capacity(&owner))
        {
            if account.has_cascade_capacity(&cascade) {
                return Some(position);
            }
            self.cascade_queues.push_unlimited((owner, cascade), 0, position);
        }
        Some(self.cascade_queues.pop_eligible(|key, _| has_capacity(account, key))?.1)
    }

    /// Makes `position` a candidate again if it has any attestation.
    pub fn push_candidate(&mut self, position: ChannelPosition) {
        if self.positions.contains_key(&position) {
            self.candidates.push_back(position);
        }
    }

    /// Returns the process whose committee attests the message at `position`.
    pub fn find_source(&self, position: &ChannelPosition) -> Option<ProcessId> {
        match position.is_correction() {
            true => self.positions.get(position)?[0].message().source(),
            false => Some(position.source),
        }
    }

    /// Verifies at once the signatures that the new candidates are likely to need.
    pub fn verify_candidates(&mut self, now: Instant, threshold: usize) {
        let mut selected = BTreeMap::new();
        for attestations in
            self.candidates.iter().filter_map(|position| self.positions.get(position))
        {
            let Some(spare_count) = attestations.len().checked_sub(threshold) else { continue };
            let is_new = |item: &&Attestation| {
                !item.is_verified() && !selected.contains_key(&item.batch.number)
            };
            let needed = SmallVec::<[_; 3]>::from_iter(
                attestations.iter().rev().filter(is_new).skip(spare_count),
            );
            selected.extend(needed.into_iter().map(|item| (item.batch.number, item.batch.clone())));
        }
        self.verify_batches(now, &Vec::from_iter(selected.into_values()));
    }

    /// Returns whether all `batches` are valid. Otherwise the signer of each other one loses its
    /// unverified attestations.
    fn verify_batches(&mut self, now: Instant, batches: &[Arc<Batch>]) -> bool {
        let are_all_valid = are_signatures_valid(batches);
        let mut forgers = BTreeSet::new();
        for batch in batches {
            let signer = batch.attested.signer;
            if are_all_valid
                || !forgers.contains(&signer) && are_signatures_valid(std::slice::from_ref(batch))
            {
                batch.is_verified.store(true, Relaxed);
            } else {
                forgers.insert(signer);
            }
        }
        if !are_all_valid {
            self.unreported_forgery_count += forgers.len() as u64;
            self.ignored_signers.extend(forgers.iter().map(|id| (*id, now + FORGERY_PENALTY)));
            self.positions.retain(|_, attestations| {
                attestations.retain(|item| item.is_verified() || !forgers.contains(&item.signer()));
                !attestations.is_empty()
            });
        }
        are_all_valid
    }

    pub fn report_forgeries(&mut self, context: &mut Context) {
        if self.unreported_forgery_count > 0 {
            context.count(
                "scheduler_forged_attestations",
                std::mem::take(&mut self.unreported_forgery_count),
            );
        }
    }

    /// Returns `threshold` verified attestations of one message at `position` by members of `committee`.
    pub fn find_quorum(
        &mut self,
        now: Instant,
        position: &ChannelPosition,
        committee: &[NodeId],
        threshold: usize,
    ) -> Option<Attestations> {
        loop {
            let quorum = self.find_matching_attestations(position, committee, threshold)?;
            let unverified = quorum.iter().filter(|item| !item.is_verified());
            if self.verify_batches(now, &Vec::from_iter(unverified.map(|item| item.batch.clone())))
            {
                return Some(quorum);
            }
        }
    }

    /// Prefers verified attestations. Their premises are equal, so one unit cannot make a proposal
    /// depend on a block that does not exist.
    fn find_matching_attestations(
        &self,
        position: &ChannelPosition,
        committee: &[NodeId],
        threshold: usize,
    ) -> Option<Attestations> {
        let valid = self.positions.get(position)?.iter().filter(|item| {
            committee.contains(&item.signer()) && !self.filter.is_early(item.batch.attested.premise)
        });
        let mut valid = SmallVec::<[_; 3]>::from_iter(valid);
        valid.sort_by_key(|item| !item.is_verified());
        valid.iter().find_map(|first| {
            let matching = valid.iter().filter(|other| other.get_claim() == first.get_claim());
            Some(matching.take(threshold).map(|item| (*item).clone()).collect::<Attestations>())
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
    attestations: Vec<Attestation>,
}

impl EvidenceBuilder {
    pub fn add_entry(&mut self, entry_index: u16, quorum: Attestations) {
        for Attestation { batch, item_index } in &quorum {
            let item_count = batch.message_ids.len();
            let (_, entry_indexes) = self
                .batches
                .entry(batch.number)
                .or_insert_with(|| (batch.clone(), vec![None; item_count]));
            entry_indexes[*item_index] = Some(entry_index);
        }
        self.attestations.extend(quorum);
    }

    /// Also returns the attestations, which an undo restores.
    pub fn build(self) -> (Vec<Evidence>, Vec<Attestation>) {
        let prune_batch = |(batch, entry_indexes): (Arc<Batch>, Vec<Option<u16>>)| {
            let indexed = batch.attested.to_item_indexes();
            indexed.filter_map(|index| batch.message_ids[*index], |index| entry_indexes[*index])
        };
        (self.batches.into_values().filter_map(prune_batch).collect(), self.attestations)
    }
}
