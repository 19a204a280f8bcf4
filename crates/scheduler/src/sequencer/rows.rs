//! Loads the heads and channels that a grant has omitted, and frees idle ones.
//!
//! A stale row would make this scheduler sign a slot twice. So a row stays in memory while an uncertified
//! proposal has changed it, a request names the certified proposals that its answer must reflect, and an
//! answer counts once. `crates/models/src/rows.rs` checks these rules.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use foldhash::HashSet;
use veract_packets::{MAX_REQUESTED_ROWS, Request, RowQuery};
use veract_protocol::{
    ChannelPosition, MILLISECOND, Message, MessageId, Result, ShardId, Timestamp,
    admission::{CacheLimits, Row, RowKey, ShardState},
};
use veract_state_machine::{Address, FairQueue, Instant, Peer};

use super::{MAX_QUEUED_BYTES_PER_FLOW, Rejections, Sequencer, Submission};
use crate::Context;

/// Further keys wait, and so share a request.
const MAX_REQUEST_COUNT: usize = 2;
/// A request is repeated after this time, or after as long as it has waited.
const MIN_REQUEST_TIMEOUT: u64 = 100 * MILLISECOND;
const MAX_REQUEST_TIMEOUT: u64 = 800 * MILLISECOND;

type ShardKey = (ShardId, RowKey);

struct RowRequest {
    keys: Vec<ShardKey>,
    leader: Address,
    first_sent_at: Instant,
    resend_at: Instant,
}

pub struct RowLoader {
    /// The keys of `queued_keys` and of `requests`. None of their rows is in memory.
    missing_keys: HashSet<ShardKey>,
    queued_keys: VecDeque<ShardKey>,
    requests: BTreeMap<u64, RowRequest>,
    last_request_id: u64,
    /// The client messages that lack a head, and the later ones of the same connections.
    pub submissions: FairQueue<Submission>,
    /// The deliveries and timers that have a quorum, and lack a row.
    positions: BTreeSet<ChannelPosition>,
}

impl RowLoader {
    /// Request ids start at the random `nonce`, so no answer to another sequencer has one of them.
    pub fn new(nonce: u128) -> Self {
        let (missing_keys, queued_keys, requests, positions) = Default::default();
        let submissions = FairQueue::new(MAX_QUEUED_BYTES_PER_FLOW);
        let last_request_id = nonce as u64;
        Self { missing_keys, queued_keys, requests, last_request_id, submissions, positions }
    }

    /// Returns whether `state`, that of the shard of `message`, has its rows, and queues the others.
    pub fn require_rows(
        &mut self,
        state: &ShardState,
        (message, message_id): (&Message, MessageId),
        is_correction: bool,
    ) -> bool {
        let mut are_loaded = true;
        for key in
            list_keys(message, message_id, is_correction).filter(|(_, key)| !state.is_loaded(*key))
        {
            are_loaded = false;
            if self.missing_keys.insert(key) {
                self.queued_keys.push_back(key);
            }
        }
        are_loaded
    }
}

fn list_keys(
    message: &Message,
    message_id: MessageId,
    is_correction: bool,
) -> impl Iterator<Item = ShardKey> + use<> {
    let shard = message.target().shard();
    RowKey::list_for_message(message, message_id, is_correction).map(move |key| (shard, key))
}

/// Returns the state of the shard of `message`, if that lacks some rows.
pub fn find_partial_state<'a>(
    shards: &'a BTreeMap<ShardId, ShardState>,
    message: &Message,
) -> Option<&'a ShardState> {
    shards.get(&message.target().shard()).filter(|state| state.has_unloaded_rows())
}

impl Sequencer {
    /// Queues `submission` for its slot, or first for its head, which has the owner of its flow.
    pub fn queue_submission(&mut self, submission: Submission) -> Result<()> {
        let Submission { client: Address { peer, .. }, message_id, ref message, .. } = submission;
        let is_loaded = (find_partial_state(&self.shards, message).filter(|_| self.is_active()))
            .is_none_or(|state| self.rows.require_rows(state, (message, message_id), false));
        match is_loaded && self.rows.submissions.get_head(&peer).is_none() {
            true => self.queue_loaded_submission(submission),
            false => self.rows.submissions.push(peer, message.estimate_size(), submission),
        }
    }

    /// Returns whether the rows of `message` are loaded. Otherwise `position` is retried once they are.
    pub(super) fn require_delivery_rows(
        &mut self,
        position: ChannelPosition,
        message: (&Message, MessageId),
    ) -> bool {
        let is_loaded = find_partial_state(&self.shards, message.0)
            .is_none_or(|state| self.rows.require_rows(state, message, position.is_correction()));
        self.rows.positions.extend((!is_loaded).then_some(position));
        is_loaded
    }

    /// Removes all waiting client messages. Those of each connection, owner and key keep their order.
    pub(super) fn take_submissions(&mut self) -> Vec<Submission> {
        std::iter::from_fn(|| self.client_queue.pop().or_else(|| self.rows.submissions.pop()))
            .collect()
    }

    pub(super) fn requeue_submissions(
        &mut self,
        submissions: Vec<Submission>,
        rejections: &mut Rejections,
    ) {
        for submission @ Submission { client, message_id, .. } in submissions {
            if let Err(error) = self.queue_submission(submission) {
                rejections.entry(client).or_default().push((message_id, error));
            }
        }
    }

    pub fn remove_client(&mut self, peer: Peer) {
        self.client_queue.remove_peer(peer);
        self.rows.submissions.remove_peer(peer);
    }

    /// Asks `leader` for the queued keys, and repeats the requests that are due.
    pub fn request_rows(&mut self, context: &mut Context, leader: Address) {
        let (Some(grant), rows, now) = (&self.grant, &mut self.rows, context.now) else { return };
        while rows.requests.len() < MAX_REQUEST_COUNT && !rows.queued_keys.is_empty() {
            let keys = rows.queued_keys.drain(..rows.queued_keys.len().min(MAX_REQUESTED_ROWS));
            let request =
                RowRequest { keys: keys.collect(), leader, first_sent_at: now, resend_at: now };
            rows.last_request_id = rows.last_request_id.wrapping_add(1);
            rows.requests.insert(rows.last_request_id, request);
        }
        for (id, request) in &mut rows.requests {
            if std::mem::replace(&mut request.leader, leader) != leader || now >= request.resend_at
            {
                let timeout = now - request.first_sent_at;
                request.resend_at = now + timeout.clamp(MIN_REQUEST_TIMEOUT, MAX_REQUEST_TIMEOUT);
                let certified_count = *self.pipeline.list_unconfirmed_counts().start();
                let query =
                    RowQuery { grant: grant.hash, certified_count, keys: request.keys.clone() };
                context.count("scheduler_row_requests", 1);
                context.send_request(leader, *id, Request::GetRows(query));
            }
        }
    }

    pub fn has_row_request(&self, id: u64) -> bool {
        self.rows.requests.contains_key(&id)
    }

    /// Loads the answer to the request with `id`, and continues the messages that have waited for it.
    pub fn load_rows(
        &mut self,
        context: &mut Context,
        (id, rows): (u64, Vec<Option<Row>>),
        rejections: &mut Rejections,
    ) {
        let is_match = |RowRequest { keys, .. }: &RowRequest| {
            let mut pairs = keys.iter().zip(&rows);
            keys.len() == rows.len()
                && pairs.all(|((_, key), row)| row.as_ref().is_none_or(|row| row.key() == *key))
        };
        if !self.rows.requests.get(&id).is_some_and(is_match) {
            return;
        }
        let request = self.rows.requests.remove(&id).expect("it was just found");
        context.count("scheduler_rows_loaded", rows.len() as u64);
        for ((shard, key), row) in request.keys.into_iter().zip(rows) {
            self.rows.missing_keys.remove(&(shard, key));
            self.shards.get_mut(&shard).expect("the grant covers it").load_row(key, row);
        }
        for position in std::mem::take(&mut self.rows.positions) {
            self.pool.push_candidate(position);
        }
        while let Some((_, submission)) = self.rows.submissions.pop_eligible(|_, first| {
            let target = first.message.target();
            self.shards[&target.shard()].is_loaded(RowKey::Head(target))
        }) {
            let Submission { client, message_id, .. } = submission;
            if let Err(error) = self.queue_loaded_submission(submission) {
                rejections.entry(client).or_default().push((message_id, error));
            }
        }
    }

    /// Frees some of the rows that `limits` evict at `time`, unless a message needs them.
    pub fn unload_rows(&mut self, context: &mut Context, limits: &CacheLimits, time: Timestamp) {
        if !self.is_active() {
            return;
        }
        let mut idle_keys = Vec::new();
        for (shard, state) in &mut self.shards {
            idle_keys
                .extend(state.find_idle_rows(limits, time).into_iter().map(|key| (*shard, key)));
        }
        if idle_keys.is_empty() {
            return;
        }
        let mut used_keys = HashSet::default();
        let entries = self.pipeline.pending().iter().flat_map(|pending| &pending.proposal.entries);
        used_keys.extend(entries.flat_map(|entry| {
            list_keys(&entry.message, entry.message_id(), entry.flags.is_correction())
        }));
        used_keys.extend(self.pool.list_attestations().flat_map(|(position, attestation)| {
            list_keys(attestation.message(), attestation.message_id(), position.is_correction())
        }));
        for submission in self.client_queue.items().chain(self.rows.submissions.items()) {
            let target = submission.message.target();
            let (state, key) = (self.shards.get_mut(&target.shard()), RowKey::Head(target));
            // The filters may soon contain the key of an absent head too.
            state
                .filter(|state| state.is_loaded(key))
                .into_iter()
                .for_each(|state| state.load_row(key, None));
            used_keys.insert((target.shard(), key));
        }
        idle_keys.retain(|key| !used_keys.contains(key));
        context.count("scheduler_rows_unloaded", idle_keys.len() as u64);
        for (shard, key) in idle_keys {
            self.shards.get_mut(&shard).expect("the grant covers it").unload_row(key);
        }
    }

    pub fn count_resident_rows(&self) -> usize {
        self.shards.values().flat_map(ShardState::resident_counts).sum()
    }
}
