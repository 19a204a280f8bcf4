//! The proposals of one grant that are signed and not yet certified.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::RangeInclusive,
    sync::Arc,
};

use veract_packets::Packet;
use veract_protocol::{
    Assignment, Error, MILLISECOND, Proposal, ProposalLink, RecordProof, SECOND, admission::Head,
    limits::TARGET_BATCH_BYTES, merkle::Tree,
};
use veract_state_machine::{
    ASSIGNMENT_LATENCY, Address, COMMIT_LATENCY, Instant, LatencyHistogram, define_histogram,
};

use crate::{
    Context,
    account::{Charge, CreditAccount},
    delivery_pool::Attestation,
};

/// From the sending of a proposal until its receipt, for each of its entries.
const RECEIPT_STAGE: LatencyHistogram = define_histogram!("stage_proposal_to_receipt");

/// No proposal is signed while those without a receipt have this size, which the leader can queue, or
/// the first is this old.
const MAX_BYTES_IN_FLIGHT: usize = 8 * TARGET_BATCH_BYTES;
/// A leader whose blocks are 2 s old builds no others. A proposal that waited there would be refused
/// for its timestamps, which costs its grant.
const MAX_TIME_IN_FLIGHT: u64 = 3 * SECOND / 2;
/// Bounds of the time without a receipt after which everything in flight is sent again. The leader
/// verifies each copy, so the timeout is a multiple of the commit latency, and grows with the wait.
const MIN_RESEND_TIMEOUT: u64 = 200 * MILLISECOND;
const MAX_RESEND_TIMEOUT: u64 = 1_000 * MILLISECOND;
const RESEND_LATENCY_FACTOR: u64 = 4;

/// A signed proposal, with what its assignments and an undo need.
pub struct PendingProposal {
    pub proposal: Arc<Proposal>,
    pub tree: Tree,
    /// The indexes of each client's entries.
    pub clients: BTreeMap<Address, Vec<u16>>,
    /// When each client message arrived.
    pub received_times: Vec<Instant>,
    /// The head that each entry replaced.
    pub previous_heads: Vec<Head>,
    pub attestations: Vec<Attestation>,
    pub byte_count: usize,
    pub charges: Vec<Charge>,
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
    byte_count: usize,
    next_sequence: u64,
    /// To the proposal before `next_sequence`.
    last_link: Option<ProposalLink>,
    pub account: CreditAccount,
    /// Whether the first of `pending` was [`MAX_TIME_IN_FLIGHT`] old at the last flush.
    is_stalled: bool,
    resend_at: Instant,
}

impl Pipeline {
    pub fn next_sequence(&self) -> u64 {
        self.next_sequence
    }

    pub fn last_link(&self) -> Option<ProposalLink> {
        self.last_link
    }

    pub fn pending(&self) -> &VecDeque<PendingProposal> {
        &self.pending
    }

    pub fn is_pending(&self, sequence: u64) -> bool {
        sequence < self.next_sequence && self.list_unconfirmed_counts().contains(&sequence)
    }

    /// Returns each number of proposals that the log may end up with.
    pub fn list_unconfirmed_counts(&self) -> RangeInclusive<u64> {
        self.next_sequence - self.pending.len() as u64..=self.next_sequence
    }

    /// Returns when the next proposal may be signed; `None` while the window is full.
    pub fn get_next_proposal_time(&self) -> Option<Instant> {
        if self.pending.is_empty() {
            return Some(0);
        }
        (self.byte_count < MAX_BYTES_IN_FLIGHT && !self.is_stalled)
            .then_some(self.account.next_proposal_at())
    }

    pub fn update_stall(&mut self, now: Instant) {
        let first = self.pending.front();
        self.is_stalled = first.is_some_and(|first| now >= first.signed_at + MAX_TIME_IN_FLIGHT);
    }

    /// Starts at sequence 0 of a successor that keeps `kept_count` proposals, and returns the others.
    pub fn restart(&mut self, context: &mut Context, kept_count: u64) -> VecDeque<PendingProposal> {
        self.confirm_proposals(context, kept_count);
        (self.next_sequence, self.last_link, self.byte_count) = Default::default();
        self.account.release_all();
        std::mem::take(&mut self.pending)
    }

    pub fn send_proposal(
        &mut self,
        context: &mut Context,
        leader: Address,
        pending: PendingProposal,
    ) {
        debug_assert_eq!(
            pending.proposal.header.sequence, self.next_sequence,
            "sequences have no gap"
        );
        if self.pending.is_empty() {
            self.schedule_resend(context.now);
        }
        context.send(leader, Packet::Propose(pending.proposal.clone()));
        self.account.record_proposal(context.now);
        context.count("scheduler_proposals", 1);
        self.next_sequence += 1;
        self.last_link = Some(pending.proposal.compute_link(&pending.tree));
        self.byte_count += pending.byte_count;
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
        if !self.is_pending(sequence) {
            return;
        }
        self.confirm_proposals(context, sequence);
        let Some(pending) = self.pop_certified(context) else { return };
        self.schedule_resend(context.now);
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

    /// Removes the proposals before `end_sequence`, which are certified and will get no proof.
    fn confirm_proposals(&mut self, context: &mut Context, end_sequence: u64) {
        while *self.list_unconfirmed_counts().start() < end_sequence
            && let Some(pending) = self.pop_certified(context)
        {
            pending.redirect_clients(context);
        }
    }

    fn pop_certified(&mut self, context: &mut Context) -> Option<PendingProposal> {
        let pending = self.pending.pop_front()?;
        self.byte_count -= pending.byte_count;
        debug_assert!(
            !self.pending.is_empty() || self.byte_count == 0,
            "byte_count is not 0 without proposals"
        );
        self.account.release_charges(&pending.charges);
        let start_times = std::iter::repeat_n(pending.signed_at, pending.proposal.entries.len());
        context.observe_latencies(&RECEIPT_STAGE, start_times);
        context.count(
            veract_state_machine::ASSIGNED_MESSAGE_COUNTER,
            pending.proposal.entries.len() as u64,
        );
        Some(pending)
    }

    fn schedule_resend(&mut self, now: Instant) {
        let oldest_wait = self.pending.front().map_or(0, |oldest| now - oldest.signed_at);
        let timeout = oldest_wait
            .max(RESEND_LATENCY_FACTOR.saturating_mul(self.account.credit.commit_latency));
        self.resend_at = now + timeout.clamp(MIN_RESEND_TIMEOUT, MAX_RESEND_TIMEOUT);
    }
}
