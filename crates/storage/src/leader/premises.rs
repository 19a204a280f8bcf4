//! Holds a proposal back until the premises of its attestations are true.
//!
//! A premise is true if its block is certified, or if it is in this leader's own log: the proposal
//! then follows it in that log, and is certified only with it. So no log ever holds a message from
//! a block that was lost.

use std::collections::{BTreeMap, BTreeSet};

use veract_machine::{Address, Instant, LeaderTracker, Peer};
use veract_protocol::{
    BlockId, Error, Hash, Height, LaneId, MILLISECOND, NodeId, Proposal, ProposalHeader, Result,
    SECOND, get_encoded_size,
    limits::{MAX_PROPOSAL_BYTES, MAX_PROPOSALS_IN_FLIGHT},
    wire::{MAX_WATCHED_BLOCKS, Packet},
};

use crate::{Context, input::LaneNotice, ledger::Ledger};

/// A proposal is refused after this long, so that a lane without a quorum does not stop the others.
/// It outlasts an election, and is within the tolerance for the proposal's timestamps.
const HOLD_TIMEOUT: u64 = SECOND;
const MAX_HELD_BYTES_PER_GRANT: usize = 2 * MAX_PROPOSAL_BYTES;
/// Time after which an unanswered watch is repeated.
const WATCH_RETRY_INTERVAL: u64 = 40 * MILLISECOND;
/// With at most `MAX_PREFETCHED_LANES` lanes, a watch also covers this many later blocks, which
/// saves their round trip. With more lanes, most of those hashes would not be needed.
const PREFETCHED_BLOCKS: Height = 128;
const MAX_PREFETCHED_LANES: u16 = 32;

struct HeldProposal {
    proposal: Proposal,
    /// The premises that are not yet known to be true.
    premises: BTreeSet<BlockId>,
    byte_count: usize,
    deadline: Instant,
}

/// What this leader knows about another lane.
struct SourceLane {
    tracker: LeaderTracker,
    /// The hashes of recent certified blocks.
    hashes: BTreeMap<Height, Hash>,
    /// The first and last height of the last watch.
    watched: (Height, Height),
    retry_at: Instant,
}

/// A proposal whose premises are true, or the header of one that must be refused.
pub type Decision = Result<Proposal, (ProposalHeader, Error)>;

#[derive(Default)]
pub struct PremiseGate {
    /// By grant and sequence number. No inner map is empty.
    held: BTreeMap<Hash, BTreeMap<u64, HeldProposal>>,
    sources: BTreeMap<LaneId, SourceLane>,
}

impl PremiseGate {
    /// A scheduler that exceeds its window loses the proposal and resends it.
    pub fn hold_proposal(&mut self, now: Instant, proposal: Proposal) {
        let queue = self.held.entry(proposal.header.grant).or_default();
        let held_bytes: usize = queue.values().map(|held| held.byte_count).sum();
        if (queue.len() as u64) < MAX_PROPOSALS_IN_FLIGHT && held_bytes < MAX_HELD_BYTES_PER_GRANT {
            queue.entry(proposal.header.sequence).or_insert_with(|| HeldProposal {
                premises: proposal.list_premises(),
                byte_count: get_encoded_size(&proposal),
                deadline: now + HOLD_TIMEOUT,
                proposal,
            });
        }
    }

    /// Records what `replica` of `lane` answered to a watch.
    pub fn handle_notice(
        &mut self,
        context: &mut Context,
        replica: NodeId,
        lane: LaneId,
        notice: LaneNotice,
    ) {
        let Some(source) = self.sources.get_mut(&lane) else { return };
        match notice {
            LaneNotice::Leader(leader) => {
                if let Some(leader) = source.tracker.handle_hint(replica, leader) {
                    source.send_watch(context, leader);
                }
            }
            LaneNotice::CertifiedBlocks { first_height, hashes } => {
                source.retry_at = context.now + WATCH_RETRY_INTERVAL;
                source.hashes.extend((first_height..=source.watched.1).zip(hashes));
            }
        }
    }

    pub fn handle_disconnect(&mut self, node: NodeId) {
        self.sources.values_mut().for_each(|lane| lane.tracker.handle_disconnect(Peer::Node(node)));
    }

    /// Removes the proposals that need not wait, each grant's in order, and watches the blocks for
    /// which the others wait.
    pub fn take_decided(&mut self, context: &mut Context, ledger: &Ledger) -> Vec<Decision> {
        let mut decisions = Vec::new();
        self.held.retain(|_, queue| {
            for held in queue.values_mut() {
                if let Err(error) = held.check_premises(context, ledger, &self.sources) {
                    decisions.push(Err((held.proposal.header, error)));
                    return false;
                }
            }
            while let Some(first) =
                queue.first_entry().filter(|first| first.get().premises.is_empty())
            {
                decisions.push(Ok(first.remove().proposal));
            }
            !queue.is_empty()
        });
        for source in self.sources.values_mut() {
            while source.hashes.len() as Height > MAX_WATCHED_BLOCKS {
                source.hashes.pop_first();
            }
        }
        self.watch_premises(context);
        decisions
    }

    fn watch_premises(&mut self, context: &mut Context) {
        let mut ranges = BTreeMap::<LaneId, (Height, Height)>::new();
        let held = self.held.values().flat_map(BTreeMap::values);
        for &BlockId { lane, height, .. } in held.flat_map(|held| &held.premises) {
            let (first, last) = ranges.entry(lane).or_insert((height, height));
            (*first, *last) = (height.min(*first), height.max(*last));
        }
        for (lane, (first_height, last_height)) in ranges {
            let source = self.sources.entry(lane).or_insert_with(|| SourceLane {
                tracker: LeaderTracker::new(lane, context.now),
                hashes: BTreeMap::new(),
                watched: (0, 0),
                retry_at: 0,
            });
            source.watch_blocks(context, first_height, last_height);
        }
    }
}

impl HeldProposal {
    /// Removes the premises that are true. Fails if one is false, or may not be awaited any longer.
    fn check_premises(
        &mut self,
        context: &mut Context,
        ledger: &Ledger,
        sources: &BTreeMap<LaneId, SourceLane>,
    ) -> Result<()> {
        let own_lane = ledger.committed().lane;
        let find_hash = |premise: &BlockId| match premise.lane == own_lane {
            true => ledger.log.get_resident_block_hash(premise.height),
            false => sources.get(&premise.lane)?.hashes.get(&premise.height).copied(),
        };
        self.premises.retain(|premise| find_hash(premise) != Some(premise.hash));
        let parameters = *context.registry.parameters();
        let is_false = |premise: &&BlockId| {
            premise.lane == own_lane
                || premise.lane.0 >= parameters.lane_count
                || !parameters.allows_speculation()
                || find_hash(premise).is_some()
        };
        if let Some(premise) = self.premises.iter().find(is_false) {
            context.count("storage_false_premises", 1);
            return Err(Error::Inadmissible(format!(
                "its premise, {premise}, is not in that lane"
            )));
        }
        let may_wait = context.now < self.deadline
            && ledger.state.grants().contains_key(&self.proposal.header.grant);
        let Some(premise) = self.premises.first().filter(|_| !may_wait) else { return Ok(()) };
        context.count("storage_premise_timeouts", 1);
        Err(Error::Unavailable(format!("its premise, {premise}, was not certified in time")))
    }
}

impl SourceLane {
    /// Sends a watch, unless a recent one covers the heights and half of the prefetched blocks.
    fn watch_blocks(&mut self, context: &mut Context, first_height: Height, last_height: Height) {
        let has_few_lanes = context.registry.parameters().lane_count <= MAX_PREFETCHED_LANES;
        let prefetch_count = if has_few_lanes { PREFETCHED_BLOCKS } else { 0 };
        let is_covered = self.watched.0 <= first_height
            && last_height.saturating_add(prefetch_count / 2) <= self.watched.1;
        if !is_covered || context.now >= self.retry_at {
            self.watched = (first_height, last_height.saturating_add(prefetch_count));
            self.retry_at = context.now + WATCH_RETRY_INTERVAL;
            for target in self.tracker.select_targets(&context.registry, context.now) {
                self.send_watch(context, target);
            }
        }
    }

    fn send_watch(&self, context: &mut Context, target: Address) {
        let (first_height, last_height) = self.watched;
        context.send(target, Packet::WatchBlocks { first_height, last_height });
    }
}
