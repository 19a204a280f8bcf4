//! The life of one grant: requested, loading the shards' state, then ordering their messages.

mod builder;
mod drain;
mod paging;
mod policy;
mod renewal;
mod rows;
mod senders;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use drain::Drains;
use paging::MissingPages;
use rows::{RowLoader, find_partial_state};
use senders::SenderQueues;
use veract_packets::{Packet, SNAPSHOT_ITEMS_PER_ROUND};
use veract_protocol::{
    ChannelPosition, Error, GenerationNumber, Grant, Hash, Identity, Message, MessageId, NetworkId,
    PublicKey, RegistryVersion, Result, SECOND, ShardId, Term, Timestamp,
    admission::{ShardSnapshot, ShardState},
    ensure,
    policy::ClientLimiter,
};
use veract_state_machine::{Address, FairQueue, Instant, Peer};

use crate::{
    Context,
    delivery_pool::{Deliveries, DeliveryPool, PremiseFilter},
    pipeline::Pipeline,
    window::{CascadeWindow, Flow},
};

const MAX_QUEUED_BYTES_PER_FLOW: usize = 4 << 20;
/// While storage is overloaded, a key whose first message has waited this long is refused others.
const MAX_OVERLOAD_WAIT: u64 = SECOND;
/// A delivery whose premise was false never takes a slot, so its arrival time expires.
const ARRIVAL_TIME_RETENTION: u64 = 60 * SECOND;

/// A verified client message that waits for its slot.
pub struct Submission {
    pub client: Address,
    pub message_id: MessageId,
    pub message: Message,
    pub received_at: Instant,
}

/// Refusals to send at the next flush.
pub type Rejections = BTreeMap<Address, Vec<(MessageId, Error)>>;

/// What a proposal needs to know about its lane.
#[derive(Clone, Copy)]
pub struct LaneView {
    pub leader: Address,
    /// The estimated time of the next block.
    pub time: Timestamp,
    /// A version that both this scheduler and the leader have.
    pub registry_version: RegistryVersion,
    /// This scheduler's registry has every record that was certified before this time.
    pub registry_current_at: Option<Instant>,
}

/// A grant whose certificate is verified.
pub struct AdoptedGrant {
    pub hash: Hash,
    pub record: Grant,
    /// The term of the leader whose snapshot parts are loaded. A mixture of two leaders' parts may
    /// lack heads, and to sign such a head's next slot would be fraud.
    term: Term,
    /// That leader.
    source: Address,
    part_count: usize,
    received_parts: BTreeSet<u32>,
    /// Those of `received_parts` that are not loaded yet.
    queued_parts: VecDeque<(ShardId, ShardSnapshot)>,
    missing_pages: BTreeMap<ShardId, MissingPages>,
}

/// Orders the messages of the shards of one grant.
///
/// A sequencer adopts one grant, which carries its random nonce, and then only later successors of it.
/// It is never recreated. So all signatures under a grant extend one state, and an honest scheduler cannot bind a slot twice.
pub struct Sequencer {
    pub nonce: u128,
    requested_at: Instant,
    /// When the grant was requested, or a part of its state was last loaded.
    pub progressed_at: Instant,
    pub client_queue: FairQueue<Submission, Flow, SenderQueues>,
    pub pool: DeliveryPool,
    pub pipeline: Pipeline,
    grant: Option<AdoptedGrant>,
    shards: BTreeMap<ShardId, ShardState>,
    rows: RowLoader,
    /// Attested timers whose wake time the lane has not reached, and deliveries that have to wait.
    early_timers: BTreeSet<ChannelPosition>,
    pub drains: Drains,
    /// The first arrival of each waiting delivery with an unknown module. A resend does not change it.
    unknown_module_arrivals: BTreeMap<MessageId, Instant>,
    /// Whether such a delivery has arrived after `LaneView::registry_current_at`.
    pub needs_registry_probe: bool,
    limiter: ClientLimiter,
}

impl Sequencer {
    pub fn new(network_id: NetworkId, nonce: u128, shards: &[ShardId], now: Instant) -> Self {
        Self {
            nonce,
            requested_at: now,
            progressed_at: now,
            client_queue: FairQueue::new(MAX_QUEUED_BYTES_PER_FLOW),
            pool: DeliveryPool::default(),
            pipeline: Pipeline::default(),
            grant: None,
            shards: shards.iter().map(|shard| (*shard, ShardState::new(network_id))).collect(),
            rows: RowLoader::new(nonce),
            early_timers: BTreeSet::new(),
            unknown_module_arrivals: BTreeMap::new(),
            needs_registry_probe: false,
            drains: Drains::default(),
            limiter: ClientLimiter::default(),
        }
    }

    pub fn grant(&self) -> Option<&AdoptedGrant> {
        self.grant.as_ref()
    }

    pub fn has_grant(&self, hash: Hash) -> bool {
        self.grant().is_some_and(|grant| grant.hash == hash)
    }

    pub fn shards(&self) -> impl Iterator<Item = ShardId> {
        self.shards.keys().copied()
    }

    pub fn has_shard(&self, shard: ShardId) -> bool {
        self.shards.contains_key(&shard)
    }

    /// Whether the grant is certified and the state as of that grant is loaded.
    pub fn is_active(&self) -> bool {
        self.grant().is_some_and(|grant| {
            grant.received_parts.len() == grant.part_count && grant.queued_parts.is_empty()
        })
    }

    pub fn adopt_grant(
        &mut self,
        (record, generation): (Grant, GenerationNumber),
        (source, term): (Address, Term),
        part_count: u32,
        paged_shards: Vec<(ShardId, Timestamp)>,
    ) {
        let part_count = part_count as usize;
        if self.grant.is_some() {
            return;
        }
        self.pool.set_filter(PremiseFilter { generation, bases: Vec::new() });
        self.grant = Some(AdoptedGrant {
            hash: record.compute_hash(),
            record,
            term,
            source,
            part_count,
            received_parts: BTreeSet::new(),
            queued_parts: VecDeque::new(),
            missing_pages: paged_shards
                .into_iter()
                .map(|(shard, end)| (shard, MissingPages::new(end)))
                .collect(),
        });
    }

    pub fn queue_snapshot(
        &mut self,
        term: Term,
        part_index: u32,
        shard: ShardId,
        part: ShardSnapshot,
    ) {
        if let Some(grant) = &mut self.grant
            && self.shards.contains_key(&shard)
            && term == grant.term
            && (part_index as usize) < grant.part_count
            && grant.received_parts.insert(part_index)
        {
            grant.queued_parts.push_back((shard, part));
        }
    }

    pub fn has_queued_snapshots(&self) -> bool {
        self.grant().is_some_and(|grant| !grant.queued_parts.is_empty())
    }

    /// Tells the leader that sends the parts how many are loaded, so that it sends further ones.
    pub fn report_progress(&self, context: &mut Context) {
        if let Some(grant) = self.grant() {
            let part_count = (grant.received_parts.len() - grant.queued_parts.len()) as u32;
            context.send(grant.source, Packet::SnapshotProgress { grant: grant.hash, part_count });
        }
    }

    /// Loads the queued parts of one round, whose rows count as used at the lane's `time`.
    pub fn load_snapshots(&mut self, now: Instant, time: Timestamp, rejections: &mut Rejections) {
        let mut item_count = 0;
        while item_count < SNAPSHOT_ITEMS_PER_ROUND
            && let Some((shard, part)) =
                self.grant.as_mut().and_then(|grant| grant.queued_parts.pop_front())
        {
            (item_count, self.progressed_at) = (item_count + part.item_count(), now);
            self.shards.entry(shard).and_modify(|state| {
                state.advance_time(time);
                state.import_snapshot(part)
            });
            if self.is_active() {
                tracing::info!(%shard, elapsed_us = now - self.requested_at, "grant is active");
            }
        }
        if self.is_active() && self.shards.values().any(ShardState::has_unloaded_rows) {
            let submissions = self.take_submissions();
            self.requeue_submissions(submissions, rejections);
        }
    }

    fn queue_loaded_submission(&mut self, submission: Submission) -> Result<()> {
        let Submission { client, message, received_at, .. } = &submission;
        let flow = Flow { peer: client.peer, owner: find_owner(&self.shards, message) };
        if let Peer::Client(_) = flow.peer
            && self.pipeline.account.is_overloaded()
            && let Some(senders) = self.client_queue.find_flow(&flow)
            && let Some(arrival) = senders.find_reference_arrival(&submission.get_sender())
        {
            let wait = received_at.saturating_sub(arrival);
            ensure!(
                wait < MAX_OVERLOAD_WAIT,
                Overloaded,
                "storage is at its capacity, and an earlier message has waited {} ms",
                wait / 1_000
            );
        }
        self.client_queue.push(flow, message.estimate_size(), submission)
    }

    pub fn add_deliveries(&mut self, context: &mut Context, deliveries: Deliveries) {
        for (message, id) in deliveries.attested.batch.values().zip(&deliveries.message_ids) {
            if let Some(state) = self.shards.get(&message.target().shard()) {
                state.prefetch_message(message, MessageId(id.0));
            }
        }
        // The request overlaps the wait for the other attestations.
        if self.shards.values().any(ShardState::has_unloaded_rows) && self.is_active() {
            for (message, id) in deliveries.attested.batch.values().zip(&deliveries.message_ids) {
                if let Some(state) = find_partial_state(&self.shards, message) {
                    let message = (message, MessageId(id.0));
                    self.rows.require_rows(state, message, deliveries.are_corrections);
                }
            }
        }
        let is_needed = |position: &ChannelPosition| {
            let state = self.shards.get(&position.target_shard);
            state.is_some_and(|state| !matches!(state.has_passed(position), Ok(true)))
        };
        if !self.pool.insert_batch(
            context.now,
            context.registry.min_threshold(),
            deliveries,
            is_needed,
        ) {
            context.count("scheduler_batches_over_quota", 1);
        }
    }

    /// Returns when a proposal is next due.
    pub fn get_deadline(&self, window: &CascadeWindow) -> Option<Instant> {
        let has_deliveries = self.pool.has_candidates(&self.pipeline.account);
        let work_time = if has_deliveries { 0 } else { self.get_admission_time(window)? };
        let proposal_time = self.pipeline.get_next_proposal_time()?;
        self.is_active().then_some(proposal_time.max(work_time))
    }

    /// Returns when the window and the credit first admit a waiting client message.
    fn get_admission_time(&self, window: &CascadeWindow) -> Option<Instant> {
        let get_time = |(flow, first): (Flow, &Submission)| {
            let has_credit = self.pipeline.account.has_client_capacity(&flow.owner);
            window.get_admission_time(flow, first.get_sender(), has_credit)
        };
        let list_times = || {
            self.client_queue
                .heads()
                .filter(|(_, first)| !self.drains.is_held(&first.message))
                .filter_map(get_time)
        };
        list_times().find(|time| *time == 0).or_else(|| list_times().min())
    }

    /// Signs and sends the proposals that are due.
    pub fn propose_entries(
        &mut self,
        context: &mut Context,
        identity: &Identity,
        view: LaneView,
        window: &mut CascadeWindow,
        rejections: &mut Rejections,
    ) {
        self.pipeline.update_stall(context.now);
        while self.get_deadline(window).is_some_and(|deadline| deadline <= context.now) {
            if let Some(pending) = self.build_proposal(context, identity, view, window, rejections)
            {
                self.pipeline.send_proposal(context, view.leader, pending);
            }
        }
        self.pool.report_forgeries(context);
    }

    pub fn retry_early_timers(&mut self) {
        std::mem::take(&mut self.early_timers)
            .into_iter()
            .for_each(|timer| self.pool.push_candidate(timer));
    }

    pub fn remove_expired(&mut self, now: Instant, certified_time: Timestamp) {
        self.pool.remove_expired(now);
        self.unknown_module_arrivals.retain(|_, time| now < *time + ARRIVAL_TIME_RETENTION);
        self.shards.values_mut().for_each(|state| state.remove_expired(certified_time));
    }

    /// Gives up the grant, and tells waiting clients to retry at the next holder.
    pub fn abandon(mut self, window: &mut CascadeWindow, rejections: &mut Rejections) {
        let mut reject = |client: Address, message_id: MessageId, message: &Message| {
            rejections
                .entry(client)
                .or_default()
                .push((message_id, Error::NotHolder(message.target().shard())));
        };
        for pending in self.pipeline.pending() {
            for (client, indexes) in &pending.clients {
                let entries =
                    indexes.iter().map(|index| &pending.proposal.entries[usize::from(*index)]);
                for entry in entries {
                    window.close_cascade(entry.message.get_cascade(entry.message_id()));
                    reject(*client, entry.message_id(), &entry.message);
                }
            }
        }
        for submission in self.take_submissions() {
            reject(submission.client, submission.message_id, &submission.message);
        }
    }
}

/// Returns the owner whose turn and share `message` uses.
fn find_owner(shards: &BTreeMap<ShardId, ShardState>, message: &Message) -> PublicKey {
    let target = message.target();
    let head = shards.get(&target.shard()).and_then(|state| state.get_head(target).ok());
    select_owner(head.and_then(|head| head.owner), message)
}

/// A client's message to a process without `owner` stays behind the same key's spawn.
fn select_owner(owner: Option<PublicKey>, message: &Message) -> PublicKey {
    owner.unwrap_or_else(|| match (message, message.spawn()) {
        (Message::Client(message), _) => message.sender,
        (_, Some(spawn)) => spawn.owner,
        (_, None) => PublicKey([0; 32]),
    })
}
