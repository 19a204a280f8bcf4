//! A term of leadership: block production, pacing and timers.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

use raft::StateRole;
use veract_protocol::{
    Block, BlockMetadata, HashedBlock, Height, LaneId, MILLISECOND, NodeId, compute_moving_average,
};
use veract_state_machine::{BaseLatency, Context, LatencyHistogram, define_histogram};

use super::{
    Completion, Replica, balancing::Transfer, certification::Tally, messaging::Peer,
    progress::MIN_LARGE_APPEND_BYTES, relay::RelayPlan,
};
use crate::{
    Admission, Application, TransferRate, clock::Uptime, sync_queue::WriteOffset,
    timing::HEARTBEAT_INTERVAL, wire::RaftBody,
};

/// A leader that hears no quorum for this long steps down.
const QUORUM_TIMEOUT: u64 = 700 * MILLISECOND;
/// Blocks in the pipeline. Beyond it, proposals wait and the next block grows.
const MAX_UNCERTIFIED_BLOCKS: u64 = 4;
/// Cuts are small, so their pipeline can span a round trip between continents.
pub(super) const MAX_UNCERTIFIED_CUTS: u64 = 16;
/// Microseconds between blocks, for each block that is still uncertified.
const INTERVAL_PER_UNCERTIFIED_BLOCK: u64 = 250;
/// A cascade waits for one cut, but each cut takes CPU time from all of its hops.
const INTERVAL_PER_UNCERTIFIED_CUT: u64 = 1_500;
/// While a block is uncertified, the next waits this percentage of the average commit latency.
/// Otherwise a long round trip fills the pipeline in a burst, and then stalls it.
const INTERVAL_LATENCY_PERCENT: u64 = 30;
/// Limits the effect of one stall on that average.
const MAX_LATENCY_SAMPLE: u64 = 40 * MILLISECOND;
/// A term's first commit may wait for a refill. It would then be the only sample, and lengthen the
/// timeouts that have to end before the next commit.
const MAX_BASE_LATENCY: u64 = 2_000 * MILLISECOND;
/// Microseconds between blocks, for each voter beyond `UNPACED_VOTER_COUNT`. Packets, not bytes,
/// limit a wide quorum (journal/decisions/replication-pipeline.md).
const INTERVAL_PER_VOTER: u64 = 100;
/// That interval grows to this percentage of the commit latency, by at most `MAX_INTERVAL_FACTOR`,
/// so that an overloaded tier gets fewer blocks.
const WIDE_LATENCY_PERCENT: u64 = 95;
const MAX_INTERVAL_FACTOR: u64 = 3;
/// The same for cuts, each of which also costs every compute unit a certificate to verify.
const CUT_INTERVAL_PER_VOTER: u64 = 200;
const UNPACED_VOTER_COUNT: usize = 9;
/// How long a new certificate waits for an append that can carry it: this, or two commits.
const MIN_ANNOUNCEMENT_DELAY: u64 = MILLISECOND;

/// From the proposal of a cut, or of a block in another Raft log, until its certificate.
const COMMIT_TIME: LatencyHistogram = define_histogram!("stage_append_to_certificate");

/// The state of one term of leadership.
#[derive(Default)]
pub(super) struct Leadership {
    pub started_at: Uptime,
    /// Nothing is sent before this offset, which covers the term, is durable.
    term_offset: WriteOffset,
    pub tally: Tally,
    pub relay_plan: RelayPlan,
    pub transfer: Option<Transfer>,
    /// The first height of each running read of old blocks.
    pub refill_reads: BTreeSet<Height>,
    pub refill_retry_at: Uptime,
    last_block_at: Uptime,
    /// When each uncertified block was proposed, and its size if it is large; otherwise 0.
    proposal_times: VecDeque<(Height, Uptime, usize)>,
    pub transfer_rate: TransferRate,
    /// The block for whose certificate the priority peers wait.
    pub awaited_height: Option<Height>,
    /// The moving average of the time from a block's proposal to its certificate.
    commit_latency: u64,
    base_commit_latency: BaseLatency,
    has_unsent_blocks: bool,
    /// When pacing admits the block that `begin_block` refused.
    paced_block_at: Option<Uptime>,
    heartbeat_at: Uptime,
    /// When the latest certificate is sent by itself.
    announcement_at: Option<Uptime>,
    pub last_append_at: BTreeMap<NodeId, Uptime>,
}

impl Leadership {
    /// Measures the commit latency of the blocks up to `certified_height`.
    pub fn record_commit<C>(
        &mut self,
        context: &mut Context<C>,
        now: Uptime,
        certified_height: Height,
    ) {
        while let Some((_, proposed_at, byte_count)) =
            self.proposal_times.pop_front_if(|(height, ..)| *height <= certified_height)
        {
            let latency = now - proposed_at;
            if byte_count > 0 {
                self.transfer_rate.record_transfer(byte_count, latency);
            }
            self.base_commit_latency.add_sample(now, latency.min(MAX_BASE_LATENCY));
            self.commit_latency =
                compute_moving_average(self.commit_latency, latency.min(MAX_LATENCY_SAMPLE), 7);
            context.count("replication_committed_blocks", 1);
            context.count("replication_commit_microseconds", latency);
            context.observe_latencies(&COMMIT_TIME, [context.now.saturating_sub(latency)]);
        }
    }

    pub fn get_deadline(&self) -> Uptime {
        let deadlines =
            [self.has_unsent_blocks.then_some(0), self.paced_block_at, self.announcement_at];
        deadlines.into_iter().flatten().fold(self.heartbeat_at, Uptime::min)
    }
}

impl Replica {
    /// Returns the next block without records, or `None` if this replica does not lead or must
    /// wait. A wait ends with an input or at [`Self::get_deadline`]. The block may be discarded.
    pub fn begin_block<C>(&mut self, context: &Context<C>) -> Option<Block> {
        self.observe_context(context);
        let uncertified_count = self.get_uncertified_count();
        let (max_count, interval_per_block) = match self.lane {
            LaneId::CUTS => (MAX_UNCERTIFIED_CUTS, INTERVAL_PER_UNCERTIFIED_CUT),
            _ => (MAX_UNCERTIFIED_BLOCKS, INTERVAL_PER_UNCERTIFIED_BLOCK),
        };
        let mut interval = self.get_block_interval().max(uncertified_count * interval_per_block);
        let can_write = self.can_write_blocks(true);
        let leadership = self.leadership.as_mut()?;
        if uncertified_count > 0 {
            interval = interval.max(leadership.commit_latency * INTERVAL_LATENCY_PERCENT / 100);
        }
        if uncertified_count >= max_count || leadership.transfer.is_some() || !can_write {
            return None;
        }
        if self.clock.get_elapsed(leadership.last_block_at) < interval {
            leadership.paced_block_at = Some(leadership.last_block_at + interval);
            return None;
        }
        self.build_empty_block(context)
    }

    /// Appends the block that [`Self::begin_block`] just returned, with its records. The next
    /// [`Self::flush`] sends it, in parallel with the leader's own fsync.
    ///
    /// # Panics
    ///
    /// If the block is not the next one of this replica's leading term.
    pub fn propose(&mut self, block: Arc<HashedBlock>) {
        let (height, byte_count) = (block.height(), block.bytes().len());
        let is_large = byte_count * self.membership.replicas.len() >= MIN_LARGE_APPEND_BYTES;
        assert_eq!(
            (Some(block.metadata.term), height),
            (self.get_leading_term(), self.log().get_last().height + 1)
        );
        self.write_block(block);
        self.stabilize_raft_log();
        self.acknowledge_after_sync(self.identity.node_id, height, height);
        if let Some(leadership) = &mut self.leadership {
            leadership.last_block_at = self.clock.uptime;
            leadership.proposal_times.push_back((
                height,
                self.clock.uptime,
                if is_large { byte_count } else { 0 },
            ));
            leadership.has_unsent_blocks = true;
        }
    }

    /// On the leader, returns the time that a commit takes when it meets no queue.
    pub fn get_commit_latency(&self) -> u64 {
        self.leadership
            .as_ref()
            .and_then(|leadership| leadership.base_commit_latency.get())
            .unwrap_or(0)
    }

    /// On the leader, returns the time for which its oldest uncertified block has waited.
    pub fn get_commit_wait(&self) -> u64 {
        let oldest =
            self.leadership.as_ref().and_then(|leadership| leadership.proposal_times.front());
        oldest.map_or(0, |(_, proposed_at, _)| self.clock.get_elapsed(*proposed_at))
    }

    pub(super) fn get_uncertified_count(&self) -> u64 {
        self.log().get_last().height - self.log().get_certified_height()
    }

    fn get_block_interval(&self) -> u64 {
        let paced_count = self.membership.get_voters().len().saturating_sub(UNPACED_VOTER_COUNT);
        if self.lane == LaneId::CUTS {
            return paced_count as u64 * CUT_INTERVAL_PER_VOTER;
        }
        let minimum = paced_count as u64 * INTERVAL_PER_VOTER;
        let latency = self.leadership.as_ref().map_or(0, |leadership| leadership.commit_latency);
        (latency * WIDE_LATENCY_PERCENT / 100).clamp(minimum, minimum * MAX_INTERVAL_FACTOR)
    }

    fn build_empty_block<C>(&self, context: &Context<C>) -> Option<Block> {
        let previous = self.log().get_last_metadata()?;
        let time = self.get_block_time(context);
        let metadata =
            BlockMetadata { height: previous.height + 1, term: self.get_term(), time, ..previous };
        Some(Block { metadata, records: Vec::new() })
    }

    pub(super) fn get_connected_peer(&self, node: NodeId) -> Option<&Peer> {
        self.peers.get(&node).filter(|peer| self.get_silence(peer.received_at) < QUORUM_TIMEOUT)
    }

    /// Appends a block without records under replica set `membership`, or steps down.
    pub(super) fn append_empty_block<C>(
        &mut self,
        context: &Context<C>,
        application: &mut impl Application,
        membership: u32,
    ) {
        let Some(mut block) = self.build_empty_block(context) else {
            return self.step_down(self.get_term());
        };
        block.metadata.membership = membership;
        let block = Arc::new(HashedBlock::new(block));
        match application.apply_block(&block) {
            Ok(Admission::Applied) => self.propose(block),
            result => {
                tracing::error!(lane = %self.lane, ?result, "the application refused an empty block");
                self.step_down(self.get_term());
            }
        }
    }

    /// Starts the term if the library has just won an election.
    pub(super) fn assume_leadership<C>(
        &mut self,
        context: &mut Context<C>,
        application: &mut impl Application,
    ) {
        if self.raft.state != StateRole::Leader || self.leadership.is_some() {
            return;
        }
        tracing::info!(lane = %self.lane, term = self.raft.term, "became leader");
        context.count("replication_elections", 1);
        // A block replaces the library's no-op entry and the appends that carry it.
        self.raft.msgs.clear();
        self.raft.pending_conf_index = 0;
        self.stabilize_raft_log();
        for node in self.list_other_replicas().collect::<Vec<_>>() {
            self.reset_progress(node);
        }
        // A sole voter wins before its term is durable. Any other candidate synced before it asked.
        self.write_metadata();
        let is_sole_voter = self.membership.get_voters().len() == 1;
        let term_offset = if is_sole_voter { self.sync_queue.get_written_offset() } else { 0 };
        let started_at = self.clock.uptime;
        self.stalls.begin_term(started_at);
        self.leadership = Some(Leadership { started_at, term_offset, ..Leadership::default() });
        if !self.start_block_clock(context) {
            return self.step_down(self.get_term());
        }
        self.append_empty_block(context, application, self.get_active_memberships().last);
    }

    pub(super) fn end_leadership(&mut self) {
        if self.leadership.take().is_some() {
            tracing::info!(lane = %self.lane, term = self.raft.term, "stopped leading");
            self.renew_lease();
        }
    }

    /// Sends the new certificate soon, unless the next block does so first.
    pub(super) fn schedule_announcement(&mut self) {
        let interval = self.get_block_interval();
        if let Some(leadership) = &mut self.leadership {
            let next_block_at = self.clock.uptime.max(leadership.last_block_at + interval);
            let delay = MIN_ANNOUNCEMENT_DELAY.max(2 * leadership.commit_latency);
            leadership.announcement_at.get_or_insert(next_block_at + delay);
        }
    }

    pub(super) fn announce_certificate<C>(&self, context: &mut Context<C>) {
        self.send_certificate(context, self.list_other_replicas().collect());
    }

    pub(super) fn send_certificate<C>(&self, context: &mut Context<C>, recipients: Vec<NodeId>) {
        let heartbeat = RaftBody::Heartbeat {
            certificate: self.get_certificate().cloned(),
            needs_response: false,
        };
        self.send_raft_message(context, recipients, heartbeat);
    }

    pub(super) fn run_leader<C: From<Completion>>(
        &mut self,
        context: &mut Context<C>,
        application: &mut impl Application,
    ) {
        let now = self.clock.uptime;
        let Some(leadership) = &mut self.leadership else { return };
        let is_heartbeat_due = now >= leadership.heartbeat_at;
        if is_heartbeat_due {
            leadership.heartbeat_at = now + HEARTBEAT_INTERVAL;
            self.update_block_clock(context);
            self.check_quorum(context);
            self.advance_membership(context, application);
            self.sample_stalls();
            self.balance_leadership(context);
            self.update_relay_plan();
        }

        let Some(leadership) = &mut self.leadership else { return };
        leadership.paced_block_at.take_if(|deadline| now >= *deadline);
        if std::mem::take(&mut leadership.has_unsent_blocks) {
            leadership.announcement_at = None;
        }
        let is_announcement_due =
            leadership.announcement_at.take_if(|deadline| now >= *deadline).is_some();
        if !self.sync_queue.is_durable(leadership.term_offset) {
            return;
        }
        self.replicate_blocks(context);
        if is_announcement_due {
            self.announce_certificate(context);
        }
        if is_heartbeat_due {
            self.send_heartbeats(context);
        }
        self.advance_transfer(context);
    }

    fn check_quorum<C>(&mut self, context: &mut Context<C>) {
        if !self.membership.has_quorum(|node| {
            node == self.identity.node_id || self.get_connected_peer(node).is_some()
        }) {
            context.count("replication_quorum_losses", 1);
            self.step_down(self.get_term());
        }
    }
}
