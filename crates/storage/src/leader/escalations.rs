//! Messages that their senders report as ignored. The leader forwards them, and replaces a scheduler
//! that leaves one out although it stays admissible.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
};

use veract_packets::Packet;
use veract_protocol::{
    Attestable, Attested, Hash, MILLISECOND, Message, MessageId, NodeId, Proposal, Registry,
    SECOND, ShardId, Timestamp,
    admission::{EXPIRY_MARGIN, LaneState, check_module},
    limits::MAX_TIMESTAMP_SKEW,
    policy::ClientLimiter,
};
use veract_state_machine::{Address, Peer};

use super::escalation_queue::EscalationQueue;
use crate::{Context, clock::Uptime, corrections::Repair, state_machine::LaneStateMachine};

/// Time that a scheduler has to order an escalated message.
const DEADLINE: u64 = 3 * SECOND;
/// The lowest rate at which loading the state of a grant stops that time.
const MIN_LOADING_BYTES_PER_SECOND: u64 = 1 << 20;
/// That rate halves with each consecutive holder that is replaced during its load, this many times.
const MAX_HALVING_COUNT: u32 = 3;
const FORWARD_INTERVAL: u64 = 500 * MILLISECOND;
/// A delivery is forwarded only once the scheduler has shown that it hears the escalating units.
/// If it shows nothing for this long, it is cut off from them, and forwarding would only hide that.
const ISOLATION_DEADLINE: u64 = 1_500 * MILLISECOND;
/// In a large network one unit seldom sends to one scheduler, and it may have a stale route. So the
/// attestations of this many other units also show that the scheduler is not cut off.
const MIN_HEARD_UNIT_COUNT: usize = 8;
/// A delivery without the committee's threshold occupies its sender's quota only for this long.
const ATTESTATION_TIMEOUT: u64 = 2 * SECOND;
const RETENTION: u64 = 10 * SECOND;
/// One ignored message is enough to replace a scheduler, so few are tracked.
const MAX_ESCALATIONS_PER_PEER: usize = 4;
const MAX_CLIENT_ESCALATIONS: usize = 64;
/// Escalations pass an exhausted credit, so an overloaded lane tracks only this many.
const MAX_OVERLOAD_CLIENT_ESCALATIONS: usize = 4;
/// Besides those, this many may exceed [`LARGE_MESSAGE_BYTES`], so that all fit in the 4 MiB that
/// a scheduler queues for one peer. An honest scheduler would otherwise refuse some and be replaced.
const MAX_LARGE_CLIENT_ESCALATIONS: usize = 2;
const LARGE_MESSAGE_BYTES: usize = 16 << 10;

struct Escalation {
    sender: Peer,
    message: Message,
    /// Whether the leader has found that another message has taken its sequence number.
    is_correction: bool,
    attestations: BTreeMap<NodeId, Attested<Message>>,
    created_at: Uptime,
    has_requested_attestations: bool,
    /// The scheduler against which `elapsed` counts.
    holder: Option<NodeId>,
    elapsed: u64,
    next_forward: u64,
    /// Whether `holder` has since used an attestation of one of the escalating units.
    is_holder_connected: bool,
    /// The other units whose attestations it has used meanwhile.
    heard_units: BTreeSet<NodeId>,
}

pub struct Escalations {
    escalations: BTreeMap<MessageId, Escalation>,
    /// A scheduler exempts forwarded messages from the policy, so that a refusal under it never costs a
    /// grant. The leader applies it instead.
    limiter: ClientLimiter,
    /// Those of small messages, and of large ones.
    queues: [EscalationQueue; 2],
    pub is_overloaded: bool,
    /// For each shard, its holder and the grant whose loading has delayed an escalation.
    extended_grants: BTreeMap<ShardId, (NodeId, Hash)>,
    /// For each shard, the number of holders that were replaced during their load since one finished it.
    failed_load_counts: BTreeMap<ShardId, u32>,
}

impl Default for Escalations {
    fn default() -> Self {
        Self {
            escalations: BTreeMap::new(),
            limiter: ClientLimiter::for_escalations(),
            queues: Default::default(),
            is_overloaded: false,
            extended_grants: BTreeMap::new(),
            failed_load_counts: BTreeMap::new(),
        }
    }
}

impl Escalations {
    pub fn add_client_messages(
        &mut self,
        registry: &Registry,
        state: &LaneState,
        (now, block_time): (Uptime, Timestamp),
        sender: Peer,
        messages: Vec<(MessageId, veract_protocol::Result<Message>)>,
    ) {
        let admissible = (messages.into_iter())
            .filter_map(|(message_id, message)| Some((message_id, message.ok()?)))
            .filter(|(id, message)| is_admissible(registry, state, (*id, message), block_time));
        let mut message_count = 0;
        for (message_id, message) in admissible {
            let is_tracked = self.escalations.contains_key(&message_id);
            if !is_tracked && !self.has_quota(registry, state, now, &message) {
                continue;
            }
            let is_large = is_large(&message);
            if self.queues[usize::from(is_large)].is_empty() && self.has_client_capacity(is_large) {
                self.track_client_message(registry, state, now, (sender, message_id, message));
            } else if !is_tracked && self.has_sender_capacity(sender) {
                self.queues[usize::from(is_large)].push(now, sender, message_id, message);
            }
            message_count += 1;
            if message_count == MAX_ESCALATIONS_PER_PEER {
                break;
            }
        }
    }

    pub fn add_deliveries(
        &mut self,
        now: Uptime,
        attested: &Attested<Message>,
        message_ids: &[Hash],
        are_corrections: bool,
    ) {
        let indexed = attested.to_item_indexes();
        for (index, message) in attested.batch.values().enumerate() {
            if let Some(escalation) = self.track_message(
                now,
                Peer::Node(attested.signer),
                MessageId(message_ids[index].0),
                message,
            ) {
                let single = indexed.filter_map(
                    |other| message_ids[*other],
                    |other| (*other == index).then(|| message.clone()),
                );
                escalation.attestations.extend(single.map(|single| (attested.signer, single)));
                escalation.is_correction |= are_corrections;
            }
        }
    }

    /// Sends `repair` to the holders of its targets, and tracks its first message.
    pub fn forward_repair(
        &mut self,
        context: &mut Context,
        state: &LaneState,
        now: Uptime,
        Repair { messages, are_corrections }: Repair,
    ) {
        let shards = BTreeSet::from_iter(messages.batch.values().map(|item| item.target().shard()));
        let grants = state.grants().values().map(|active| &active.grant);
        let holders =
            grants.filter(|grant| grant.shards.iter().any(|shard| shards.contains(shard)));
        let holders = BTreeSet::from_iter(holders.map(|grant| grant.scheduler));
        let mut is_first = true;
        let select_first = |message: &Message| mem::take(&mut is_first).then(|| message.clone());
        if let Some(first) = messages.filter_map(Message::compute_leaf, select_first) {
            let message_ids = Message::compute_leaves(first.batch.values());
            self.add_deliveries(now, &first, &message_ids, are_corrections);
        }
        context.count("storage_forwarded_repairs", messages.batch.items.len() as u64);
        let packet = Packet::Repair { messages, are_corrections, is_escalated: false };
        context.broadcast(Vec::from_iter(holders), packet);
    }

    pub fn record_attesters(&mut self, proposal: &Proposal) {
        for escalation in self
            .escalations
            .values_mut()
            .filter(|escalation| escalation.holder == Some(proposal.header.scheduler))
        {
            for evidence in &proposal.evidence {
                if escalation.is_holder_connected {
                    break;
                }
                escalation.heard_units.insert(evidence.signer);
                escalation.is_holder_connected =
                    escalation.attestations.contains_key(&evidence.signer)
                        || escalation.heard_units.len() >= MIN_HEARD_UNIT_COUNT;
            }
        }
    }

    /// Moves the deadlines in the shards of the grant with `hash`, whose scheduler has loaded
    /// `byte_count` further bytes of their state. Of a holder's consecutive grants only one is
    /// extended, because it can end each to get another.
    pub fn extend_deadline_for_loading(
        &mut self,
        state: &LaneState,
        hash: Hash,
        byte_count: usize,
    ) {
        let Some(active) = state.grants().get(&hash).filter(|_| byte_count > 0) else { return };
        let (scheduler, shards) = (active.grant.scheduler, &active.grant.shards);
        self.extended_grants
            .retain(|shard, (holder, _)| *holder == scheduler || !shards.contains(shard));
        for escalation in self.escalations.values_mut() {
            let shard = escalation.message.target().shard();
            if shards.contains(&shard)
                && self.extended_grants.entry(shard).or_insert((scheduler, hash)).1 == hash
            {
                let halving_count = self.failed_load_counts.get(&shard).copied().unwrap_or(0);
                let rate = MIN_LOADING_BYTES_PER_SECOND >> halving_count.min(MAX_HALVING_COUNT);
                let duration = (byte_count as u64 * SECOND / rate).min(escalation.elapsed);
                escalation.elapsed -= duration;
                escalation.next_forward = escalation.next_forward.saturating_sub(duration);
                escalation.created_at += duration;
            }
        }
    }

    /// Lowers the required loading rate for those of `loading_shards` that the replaced `scheduler`
    /// holds. The leader's own link may be slow, and each successor would then start again.
    pub fn record_replacement(
        &mut self,
        state: &LaneState,
        scheduler: NodeId,
        loading_shards: &BTreeSet<ShardId>,
    ) {
        let held = state.grants().values().filter(|active| active.grant.scheduler == scheduler);
        let shards = held.flat_map(|active| &active.grant.shards);
        for shard in shards.filter(|shard| loading_shards.contains(shard)) {
            *self.failed_load_counts.entry(*shard).or_default() += 1;
        }
    }

    /// Requires the full loading rate again for the shards of the grant with `hash`.
    pub fn reset_loading_rates(&mut self, state: &LaneState, hash: Hash) {
        if let Some(active) = state.grants().get(&hash) {
            self.failed_load_counts.retain(|shard, _| !active.grant.shards.contains(shard));
        }
    }

    /// Advances each escalation by `elapsed`, and returns the schedulers that have missed a deadline.
    pub fn find_unresponsive_schedulers(
        &mut self,
        context: &mut Context,
        state_machine: &LaneStateMachine,
        block_time: Timestamp,
        now: Uptime,
        elapsed: u64,
    ) -> BTreeSet<NodeId> {
        let mut unresponsive = BTreeSet::new();
        self.escalations.retain(|message_id, escalation| {
            if now >= escalation.created_at + RETENTION
                || !escalation.is_admissible(
                    &context.registry,
                    &state_machine.state,
                    *message_id,
                    block_time,
                )
            {
                return false;
            }
            if !escalation.is_authorized(&context.registry) {
                escalation.request_attestations(context);
                return now < escalation.created_at + ATTESTATION_TIMEOUT;
            }
            unresponsive.extend(escalation.advance_deadline(
                context,
                &state_machine.state,
                *message_id,
                elapsed,
            ));
            true
        });
        self.escalations.retain(|_, escalation| {
            escalation.holder.is_none_or(|holder| !unresponsive.contains(&holder))
        });
        self.extended_grants.retain(|_, (holder, _)| !unresponsive.contains(holder));
        self.track_queued_messages(&context.registry, &state_machine.state, (now, block_time));
        unresponsive
    }

    fn track_queued_messages(
        &mut self,
        registry: &Registry,
        state: &LaneState,
        (now, block_time): (Uptime, Timestamp),
    ) {
        for is_large in [false, true] {
            self.queues[usize::from(is_large)].remove_expired(now);
            while self.has_client_capacity(is_large)
                && let Some((sender, message_id, message)) =
                    self.queues[usize::from(is_large)].pop()
            {
                if is_admissible(registry, state, (message_id, &message), block_time)
                    && self.has_quota(registry, state, now, &message)
                {
                    self.track_client_message(registry, state, now, (sender, message_id, message));
                }
            }
        }
    }

    fn has_client_capacity(&self, is_for_large: bool) -> bool {
        let limit = match (is_for_large, self.is_overloaded) {
            (true, _) => MAX_LARGE_CLIENT_ESCALATIONS,
            (false, true) => MAX_OVERLOAD_CLIENT_ESCALATIONS,
            (false, false) => MAX_CLIENT_ESCALATIONS,
        };
        let messages = self.escalations.values().map(|escalation| &escalation.message);
        let tracked = messages.filter(|message| message.source().is_none());
        tracked.filter(|message| is_large(message) == is_for_large).count() < limit
    }

    fn has_sender_capacity(&self, sender: Peer) -> bool {
        let tracked = self.escalations.values().filter(|escalation| escalation.sender == sender);
        tracked.count() < MAX_ESCALATIONS_PER_PEER
    }

    /// Whether the policy's rates admit `message`.
    fn has_quota(
        &mut self,
        registry: &Registry,
        state: &LaneState,
        now: Uptime,
        message: &Message,
    ) -> bool {
        let shard = state.get_shard(message.target().shard());
        shard
            .and_then(|shard| self.limiter.check_message(registry.policy(), now, shard, message))
            .is_ok()
    }

    fn track_client_message(
        &mut self,
        registry: &Registry,
        state: &LaneState,
        now: Uptime,
        (sender, message_id, message): (Peer, MessageId, Message),
    ) {
        if !self.escalations.contains_key(&message_id)
            && let Ok(shard) = state.get_shard(message.target().shard())
            && let Ok(head) = shard.get_head(message.target())
            && self.track_message(now, sender, message_id, &message).is_some()
        {
            self.limiter.record_message(registry.policy(), now, &head, &message);
        }
    }

    fn track_message(
        &mut self,
        now: Uptime,
        sender: Peer,
        message_id: MessageId,
        message: &Message,
    ) -> Option<&mut Escalation> {
        if !self.escalations.contains_key(&message_id) && !self.has_sender_capacity(sender) {
            return None;
        }
        Some(self.escalations.entry(message_id).or_insert_with(|| Escalation {
            sender,
            message: message.clone(),
            is_correction: false,
            attestations: BTreeMap::new(),
            created_at: now,
            has_requested_attestations: false,
            holder: None,
            elapsed: 0,
            next_forward: 0,
            is_holder_connected: false,
            heard_units: BTreeSet::new(),
        }))
    }
}

fn is_large(message: &Message) -> bool {
    message.estimate_size() > LARGE_MESSAGE_BYTES
}

/// Whether an honest scheduler would accept `message` now, even with a skewed estimate of the time.
fn is_admissible(
    registry: &Registry,
    state: &LaneState,
    (message_id, message): (MessageId, &Message),
    block_time: Timestamp,
) -> bool {
    let margin = EXPIRY_MARGIN + MAX_TIMESTAMP_SKEW;
    let shard = state.get_shard(message.target().shard());
    shard
        .and_then(|shard| {
            shard.check_message(message, message_id, block_time, margin)?;
            ClientLimiter::check_rules(registry.policy(), shard, message)
        })
        .is_ok()
        && message.minimum_timestamp() <= block_time
        && check_module(registry, registry.version(), message).is_ok()
}

impl Escalation {
    fn is_admissible(
        &self,
        registry: &Registry,
        state: &LaneState,
        message_id: MessageId,
        block_time: Timestamp,
    ) -> bool {
        match self.is_correction {
            true => (state.get_shard(self.message.target().shard()))
                .is_ok_and(|shard| shard.check_correction(&self.message, message_id).is_ok()),
            false => is_admissible(registry, state, (message_id, &self.message), block_time),
        }
    }

    fn is_authorized(&self, registry: &Registry) -> bool {
        self.message.source().is_none_or(|source| {
            let committee = registry.get_committee(source.shard()).iter();
            committee.filter(|member| self.attestations.contains_key(member)).count()
                >= registry.get_threshold(source.shard())
        })
    }

    /// Asks the other members to escalate the same delivery. Under a backlog each has thousands to
    /// choose from, and their choices rarely match.
    fn request_attestations(&mut self, context: &mut Context) {
        let Message::Delivery(delivery) = &self.message else { return };
        if std::mem::replace(&mut self.has_requested_attestations, true) {
            return;
        }
        let (source, target_shard) = (delivery.source, delivery.target.shard());
        let registry = context.registry.clone();
        let members = registry.get_committee(source.shard()).iter();
        for member in members.filter(|member| !self.attestations.contains_key(member)) {
            let unit = Address::for_node(*member, registry.get_lane(source.shard()));
            context.send(unit, Packet::RequestEscalation { source, target_shard });
        }
    }

    /// Forwards the message when due, and returns the holder if it has missed the deadline.
    fn advance_deadline(
        &mut self,
        context: &mut Context,
        state: &LaneState,
        message_id: MessageId,
        elapsed: u64,
    ) -> Option<NodeId> {
        let shard = self.message.target().shard();
        let (&grant, active) =
            state.grants().iter().find(|(_, active)| active.grant.shards.contains(&shard))?;
        let holder = active.grant.scheduler;
        if self.holder.replace(holder) != Some(holder) {
            self.heard_units.clear();
            (self.elapsed, self.next_forward, self.is_holder_connected) =
                (0, 0, self.attestations.is_empty());
        }
        self.elapsed += elapsed;
        if !self.is_holder_connected {
            return (self.elapsed >= ISOLATION_DEADLINE).then_some(holder);
        }
        if self.elapsed >= self.next_forward {
            self.next_forward = self.elapsed + FORWARD_INTERVAL;
            context.count("storage_escalations_forwarded", 1);
            let scheduler = Address::for_node(holder, state.metadata().lane);
            if let Message::Client(message) = &self.message {
                context.send(scheduler, Packet::AbsentMessage { grant, shard, message_id });
                context.send(
                    scheduler,
                    Packet::Submit { messages: vec![(**message).clone()], watch: false },
                );
            }
            for messages in self.attestations.values().cloned() {
                let packet = match self.is_correction {
                    true => Packet::Repair { messages, are_corrections: true, is_escalated: true },
                    false => Packet::Deliver(messages),
                };
                context.send(scheduler, packet);
            }
        }
        (self.elapsed >= DEADLINE).then_some(holder)
    }
}
