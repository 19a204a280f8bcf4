//! The proposals of one grant that are signed and not yet certified.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use veract_machine::{ASSIGNMENT_LATENCY, Address, COMMIT_LATENCY, Instant, Pacer};
use veract_protocol::{
    Assignment, Error, MILLISECOND, Proposal, RecordProof,
    limits::{MAX_PROPOSALS_IN_FLIGHT, TARGET_BATCH_BYTES},
    merkle::Tree,
    wire::Packet,
};

use crate::Context;

/// The least average time between proposals while one is in flight. Each costs the network dozens of
/// packets and signatures (journal/batch-overhead.md).
const PROPOSAL_INTERVAL: u64 = 6 * MILLISECOND / 5;
/// Proposals are also spaced by this fraction of the time for which the oldest has waited. A slow
/// leader then gets fewer, larger proposals instead of a queue whose timestamps go out of date.
const WAIT_DIVISOR: u64 = 4;
/// Microseconds between proposals for each replica of the lane, all of which verify each proposal.
const INTERVAL_PER_REPLICA: u64 = 250;
const MAX_PROPOSAL_INTERVAL: u64 = 100 * MILLISECOND;
const MAX_BYTES_IN_FLIGHT: usize = 4 * TARGET_BATCH_BYTES;
/// Bounds of the time without a receipt after which everything in flight is sent again. The leader
/// verifies each copy, so the timeout is a multiple of the last receipt's latency, and grows with each resend.
const MIN_RESEND_TIMEOUT: u64 = 200 * MILLISECOND;
const MAX_RESEND_TIMEOUT: u64 = 1_000 * MILLISECOND;
const RESEND_LATENCY_FACTOR: u64 = 4;

/// A signed proposal, with what its assignments need.
pub struct PendingProposal {
    pub proposal: Arc<Proposal>,
    pub tree: Tree,
    /// The indexes of each client's entries.
    pub clients: BTreeMap<Address, Vec<u16>>,
    /// When each client message arrived.
    pub received_times: Vec<Instant>,
    pub byte_count: usize,
    pub signed_at: Instant,
}

impl PendingProposal {
    /// Tells the clients to fetch their assignments from storage.
    fn redirect_clients(self, context: &mut Context) {
        let build_rejection = |index: u16| {
            let entry = &self.proposal.entries[usize::from(index)];
            (entry.message_id(), Error::DuplicateMessage { slot: entry.slot })
        };
        for (client, indexes) in self.clients {
            context
                .send(client, Packet::Rejected(indexes.into_iter().map(build_rejection).collect()));
        }
    }
}

#[derive(Default)]
pub struct Pipeline {
    /// In sequence order.
    pending: VecDeque<PendingProposal>,
    next_sequence: u64,
    pacer: Pacer,
    resend_at: Instant,
    receipt_latency: u64,
}

impl Pipeline {
    pub fn next_sequence(&self) -> u64 {
        self.next_sequence
    }

    pub fn pending(&self) -> &VecDeque<PendingProposal> {
        &self.pending
    }

    pub fn is_pending(&self, sequence: u64) -> bool {
        self.pending.iter().any(|pending| pending.proposal.header.sequence == sequence)
    }

    /// Returns when the next proposal may be signed; `None` while the window is full.
    pub fn get_next_proposal_time(&self) -> Option<Instant> {
        let window = self
            .pending
            .front()
            .map_or(0, |first| self.next_sequence - first.proposal.header.sequence);
        let byte_count: usize = self.pending.iter().map(|pending| pending.byte_count).sum();
        if window >= MAX_PROPOSALS_IN_FLIGHT || byte_count >= MAX_BYTES_IN_FLIGHT {
            return None;
        }
        Some(if self.pending.is_empty() { 0 } else { self.pacer.next_batch_at() })
    }

    pub fn send_proposal(
        &mut self,
        context: &mut Context,
        leader: Address,
        pending: PendingProposal,
    ) {
        if self.pending.is_empty() {
            self.schedule_resend(context.now);
        }
        context.send(leader, Packet::Propose(pending.proposal.clone()));
        let oldest_wait = context.now - self.pending.front().unwrap_or(&pending).signed_at;
        let replica_count = context.registry.get_replicas(leader.lane).len() as u64;
        let interval = (oldest_wait / WAIT_DIVISOR)
            .max(replica_count * INTERVAL_PER_REPLICA)
            .clamp(PROPOSAL_INTERVAL, MAX_PROPOSAL_INTERVAL);
        self.pacer.record_batch(context.now, interval);
        self.next_sequence += 1;
        self.pending.push_back(pending);
    }

    /// Sends every pending proposal again, unchanged, if the leader is new or has been silent.
    pub fn resend_proposals(
        &mut self,
        context: &mut Context,
        leader: Address,
        is_leader_new: bool,
    ) {
        if is_leader_new || context.now >= self.resend_at {
            self.schedule_resend(context.now);
            for pending in &self.pending {
                context.count("scheduler_proposals_resent", 1);
                context.send(leader, Packet::Propose(pending.proposal.clone()));
            }
        }
    }

    /// Sends the assignments of the certified proposal `sequence`.
    pub fn handle_receipt(
        &mut self,
        context: &mut Context,
        sequence: u64,
        proof: Option<&RecordProof>,
    ) {
        let index =
            self.pending.iter().position(|pending| pending.proposal.header.sequence == sequence);
        let Some(pending) = index.and_then(|index| self.pending.remove(index)) else { return };
        if index == Some(0) {
            self.receipt_latency = context.now - pending.signed_at;
            self.schedule_resend(context.now);
        }
        context.count("scheduler_assigned_messages", pending.proposal.entries.len() as u64);
        context.observe_latencies(&COMMIT_LATENCY, [pending.signed_at]);
        context.observe_latencies(&ASSIGNMENT_LATENCY, pending.received_times.iter().copied());
        let Some(proof) = proof else { return pending.redirect_clients(context) };
        let evidence_hash = pending.proposal.compute_evidence_hash();
        for (client, indexes) in pending.clients {
            let slice = pending.proposal.build_slice(&pending.tree, evidence_hash, &indexes);
            context.send(
                client,
                Packet::Assigned(Box::new(Assignment { slice, proof: proof.clone() })),
            );
        }
    }

    fn schedule_resend(&mut self, now: Instant) {
        let oldest_wait = self.pending.front().map_or(0, |oldest| now - oldest.signed_at);
        let timeout = oldest_wait.max(RESEND_LATENCY_FACTOR * self.receipt_latency);
        self.resend_at = now + timeout.clamp(MIN_RESEND_TIMEOUT, MAX_RESEND_TIMEOUT);
    }
}
