//! Commits all data lanes with one Raft log (docs/replication.md).
//!
//! Selected lane leaders push their blocks to the replicas. The Raft leader proposes cuts over the
//! blocks that it holds, and a replica appends a cut once it holds them too.

mod adoption;
pub mod base;
mod batch_sender;
mod batch_signatures;
mod batch_signer;
mod block_appender;
mod block_checker;
mod block_server;
mod fetcher;
mod followed_lane;
mod log;
mod proposer;
mod pusher;

use std::collections::BTreeSet;

pub use adoption::seed_cut_log;
use batch_signer::BatchSigner;
use block_checker::{BlockChecker, MAX_INLINE_BYTES};
use block_server::BlockServer;
use fetcher::Fetcher;
pub use followed_lane::FollowedLane;
pub use log::{CutLog, has_head, read_last_cut};
use proposer::Proposer;
pub use pusher::Pusher;
use veract_packets::{CutPacket, LaneBase, LaneReadiness, Packet};
use veract_protocol::{Bytes, GenerationNumber, Height, Identity, MILLISECOND, NodeId};
use veract_replication::{GateStatus, Replica};
use veract_state_machine::{Instant, TaskKind};

use crate::{
    Completion, Context,
    cut_packets::{BlockRequest, CheckResults, CheckedBlocks, send_packet},
};

/// A lane leader that knows no cut leader for this long resigns, so that its schedulers and units
/// look for a successor. With the election timeout, it outlasts an election across continents.
const LEADERLESS_TIMEOUT: u64 = 600 * MILLISECOND;

pub struct Cuts {
    pub log: CutLog,
    pub fetcher: Fetcher,
    pub block_server: BlockServer,
    block_checker: BlockChecker,
    batch_signer: BatchSigner,
    /// Whether a worker is committing state machines.
    pub is_committing: bool,
    /// Present while this node leads the lane of cuts.
    proposer: Option<Proposer>,
    /// The last generation whose certification this node has acted on. It leads in each at most once.
    started_generation: GenerationNumber,
    leaderless_since: Option<Instant>,
    /// The nodes whose connection has closed since their last packet.
    disconnected: BTreeSet<NodeId>,
}

impl Cuts {
    pub fn new(identity: Identity, log: CutLog) -> Self {
        Self {
            log,
            fetcher: Fetcher::default(),
            block_server: BlockServer::default(),
            block_checker: BlockChecker::default(),
            batch_signer: BatchSigner::new(identity),
            is_committing: false,
            proposer: None,
            started_generation: GenerationNumber(0),
            leaderless_since: None,
            disconnected: BTreeSet::new(),
        }
    }

    /// Follows `lanes`, which extend those of the previous call. The next generation adds their heads.
    pub fn set_lanes(&mut self, lanes: &[FollowedLane]) {
        self.log.reload(lanes);
        self.fetcher.set_lane_count(lanes.len());
        self.block_checker.set_lanes(lanes);
        self.batch_signer.set_lane_count(lanes.len());
        if let Some(proposer) = &mut self.proposer {
            proposer.set_lane_count(lanes.len());
        }
    }

    pub fn handle_packet(
        &mut self,
        context: &mut Context,
        replica: &Replica,
        lanes: &mut [FollowedLane],
        from: NodeId,
        mut packet: CutPacket,
    ) {
        self.disconnected.remove(&from);
        match packet {
            CutPacket::Push { ref mut forward_to, .. }
            | CutPacket::PushValidated { ref mut forward_to, .. } => {
                let nodes = std::mem::take(forward_to);
                if !nodes.is_empty() {
                    context.count("storage_relayed_pushes", 1);
                    context.broadcast(nodes, Packet::Cuts(packet.clone()));
                }
                self.block_checker.add_packet(context.now, packet);
            }
            // The leader pushes the blocks again once another validator has signed them.
            CutPacket::Validate { ref header, .. }
                if lanes[usize::from(header.statement.lane.0)].is_opaque() => {}
            CutPacket::Fetched { .. } | CutPacket::Validate { .. } => {
                self.block_checker.add_packet(context.now, packet)
            }
            CutPacket::Fetch { head, first_height, is_urgent } => {
                let lane = &lanes[usize::from(head.lane.0)];
                let (log, batches) = (lane.log.clone(), lane.list_served_batches(head.height));
                let request = BlockRequest {
                    requester: from,
                    log,
                    head,
                    first_height,
                    batches,
                    retry_count: 0,
                };
                match is_urgent {
                    true => self.block_server.serve_urgently(context, request),
                    false => self.block_server.queue_request(context, replica, request),
                }
            }
            CutPacket::RequestTails => {
                if let Some(tails) = adoption::read_tails(lanes) {
                    send_packet(context, from, CutPacket::Tails(tails));
                }
            }
            packet => {
                if let Some(proposer) = &mut self.proposer {
                    proposer.handle_packet(context, replica, from, packet);
                }
            }
        }
    }

    pub fn add_checked_blocks(
        &mut self,
        context: &mut Context,
        lanes: &mut [FollowedLane],
        checked: CheckedBlocks,
    ) {
        let results = self.block_checker.finish_task(context, checked);
        self.add_blocks(context, lanes, results);
    }

    fn add_blocks(
        &mut self,
        context: &mut Context,
        lanes: &mut [FollowedLane],
        CheckResults { answers, requests, batches }: CheckResults,
    ) {
        requests.into_iter().for_each(|request| self.batch_signer.add_request(request));
        for batch in batches {
            lanes[usize::from(batch.header.lane.0)].signatures.add_batch(batch);
        }
        lanes.iter_mut().for_each(|lane| self.log.collect_blocks(lane));
        for answer in answers {
            self.fetcher.add_blocks(context, &self.log, lanes, answer);
        }
    }

    /// Gives the second signature to the batches whose blocks this node has admitted.
    pub fn sign_batches(&mut self, context: &mut Context, lanes: &mut [FollowedLane]) {
        if let Some(cut) = self.log.last() {
            self.batch_signer.sign_batches(context, cut, lanes);
        }
    }

    pub fn handle_validator_status(&mut self, node: NodeId, lanes: Vec<LaneReadiness>) {
        if let Some(proposer) = &mut self.proposer {
            proposer.handle_validator_status(node, lanes);
        }
    }

    /// Adds `records` to the next cuts, if this node is the cut leader.
    pub fn queue_archive_records(&mut self, records: Vec<Bytes>) {
        if let Some(proposer) = &mut self.proposer {
            proposer.queue_archive_records(records);
        }
    }

    /// On the cut leader, returns why no first cut can be proposed yet.
    pub fn get_adoption_status(&self) -> Option<GateStatus> {
        self.proposer.as_ref()?.adoption.get_gate_status()
    }

    pub fn handle_disconnect(&mut self, now: Instant, node: NodeId) {
        self.disconnected.insert(node);
        self.fetcher.handle_disconnect(now, node);
        if let Some(proposer) = &mut self.proposer {
            proposer.handle_disconnect(node);
        }
    }

    /// Starts and ends the leaders of `lanes`, as the last cut selects them.
    pub fn follow_leader_instances(
        &mut self,
        context: &mut Context,
        replica: &mut Replica,
        lanes: &mut [FollowedLane],
    ) {
        let since = self.leaderless_since.unwrap_or(context.now);
        self.leaderless_since = replica.get_leader().is_none().then_some(since);
        let generation = self.log.last().map(|cut| &cut.generation);
        let number = generation.map_or(GenerationNumber(0), |generation| generation.number);
        // A node that is about to store the next generation's first cut waits, because that may reselect it.
        let has_missed_generation = replica.get_leader_generation() > Some(number)
            && (!replica.can_write_blocks(true) || replica.is_far_behind(context));
        let generation = generation.filter(|_| !has_missed_generation);
        let can_lead = replica.is_ready()
            && context.now < since + LEADERLESS_TIMEOUT
            && !has_missed_generation;
        let is_starting = can_lead
            && number == self.log.certified_generation()
            && number > self.started_generation;
        let bases = if is_starting { list_bases(lanes, number) } else { Vec::new() };
        if let Some(generation) = generation.filter(|_| is_starting) {
            self.started_generation = number;
            replica.set_priority_peers(generation.leaders.iter().map(|leader| leader.node));
        }
        for (index, lane) in lanes.iter_mut().enumerate() {
            let leader_instance =
                generation.and_then(|generation| generation.leaders.get(index).copied());
            if let Some(cut) = self.log.last() {
                lane.set_validators(&cut.validators);
            }
            // A block of a later generation may have replaced this leader's own.
            let is_selected_leader = can_lead
                && leader_instance == Some(replica.get_leader_instance())
                && !lane.is_opaque()
                && lane.highest_term() == number.to_term();
            let is_waiting = number > self.started_generation;
            lane.set_leader_hint(
                leader_instance.filter(|leader| !leader.is_vacant()).map(|leader| leader.node),
            );
            if is_selected_leader && is_starting {
                lane.start_leader(context, number, bases.clone());
            } else if !(is_selected_leader && (lane.has_active_leader() || is_waiting)) {
                lane.stop_leader(context);
            }
        }
    }

    /// Proposes the next cut if this node is the cut leader.
    pub fn run_proposer(
        &mut self,
        context: &mut Context,
        replica: &mut Replica,
        lanes: &mut [FollowedLane],
        max_premise_age: Option<Height>,
    ) {
        let term = replica.get_leading_term().filter(|_| replica.is_ready());
        if self.proposer.as_ref().map(Proposer::term) != term {
            let create_proposer =
                |term| Proposer::new(context, term, &self.log, &self.disconnected);
            self.proposer = term.map(create_proposer);
        }
        if let Some(proposer) = &mut self.proposer {
            proposer.max_premise_age = max_premise_age;
            proposer.propose_cut(context, replica, &mut self.log, lanes);
        }
    }

    /// Checks the queued blocks or starts tasks that do, and returns whether it has added any.
    pub fn check_blocks(
        &mut self,
        context: &mut Context,
        replica: &mut Replica,
        lanes: &mut [FollowedLane],
    ) -> bool {
        replica.set_application_delay(self.block_checker.get_delay(context.now));
        let generation = self.log.get_open_generation();
        let Some(results) = self.block_checker.check_small_queue(context, generation.clone())
        else {
            let kind = self.select_task_kind(replica, lanes);
            self.block_checker.start_tasks(context, kind, generation);
            return false;
        };
        self.add_blocks(context, lanes, results);
        true
    }

    /// Commits the state machines of the lanes that have a later certificate, or starts a task that does.
    pub fn commit_lanes(
        &mut self,
        context: &mut Context,
        replica: &Replica,
        lanes: &mut [FollowedLane],
    ) {
        if self.is_committing {
            return;
        }
        let due_lanes = lanes.iter_mut().filter(|lane| lane.needs_commit);
        let commits = Vec::from_iter(due_lanes.map(FollowedLane::take_commit));
        let byte_count: usize = commits.iter().map(|commit| commit.byte_count).sum();
        // A worker that appends holds its state machine's lock.
        if commits.is_empty() || byte_count <= MAX_INLINE_BYTES && !self.block_checker.has_tasks() {
            return commits.into_iter().for_each(|commit| commit.run(context));
        }
        self.is_committing = true;
        let mut task_context =
            Context::new(context.now, context.wall_time, context.registry.clone());
        context.spawn(self.select_task_kind(replica, lanes), move || {
            commits.into_iter().for_each(|commit| commit.run(&mut task_context));
            Completion::LanesCommitted(task_context.effects)
        });
    }

    /// A lane's leader needs the cores more than a quorum needs its node, if most nodes lead none.
    fn select_task_kind(&self, replica: &Replica, lanes: &[FollowedLane]) -> TaskKind {
        let has_low_priority = self.proposer.is_none()
            && 3 * lanes.len() <= replica.replicas().len()
            && lanes.iter().any(FollowedLane::has_active_leader);
        if has_low_priority { TaskKind::Bulk } else { TaskKind::BlockCheck }
    }

    /// Requests the blocks that pushes have not supplied, and reports the large ones that they have.
    pub fn exchange_blocks(
        &mut self,
        context: &mut Context,
        replica: &Replica,
        lanes: &[FollowedLane],
    ) {
        self.block_server.start_due_reads(context);
        for packet in self.log.take_holdings() {
            if let Some(leader) = replica.get_leader().filter(|_| self.proposer.is_none()) {
                send_packet(context, leader, packet);
            }
        }
        let generation = self.log.last().map_or(GenerationNumber(0), |cut| cut.generation.number);
        self.fetcher.set_epoch((replica.get_term().0, generation.0));
        let targets = match &self.proposer {
            Some(proposer) => proposer.list_targets(lanes),
            None => self.fetcher.list_follower_targets(replica, &self.log),
        };
        self.fetcher.request_blocks(context, replica, &self.block_checker, lanes, targets);
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        let proposer = self.proposer.as_ref().map(Proposer::get_deadline);
        [proposer, self.fetcher.get_deadline(), self.block_server.get_deadline()]
            .into_iter()
            .flatten()
            .min()
    }
}

/// Returns the block before the first of `generation` in each lane.
fn list_bases(lanes: &[FollowedLane], generation: GenerationNumber) -> Vec<LaneBase> {
    let find_base = |lane: &FollowedLane| {
        let height: Height = lane.log.find_height_before_term(generation.to_term());
        LaneBase {
            generation: lane.log.get_term(height).unwrap_or_default().to_generation(),
            height,
        }
    };
    lanes.iter().map(find_base).collect()
}
