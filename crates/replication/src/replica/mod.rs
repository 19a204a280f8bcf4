//! The replica's state and entry points. Each submodule implements one part of the protocol.

mod balancing;
mod base_transfer;
mod block_time;
mod certification;
mod durability;
mod election;
mod follower;
mod lag;
mod leader;
mod messaging;
mod outline_transfer;
mod peers;
mod polling;
mod probing;
mod progress;
mod reconfiguration;
mod recovery;
mod refill;
mod relay;
mod repair;
mod rollback;
mod stalls;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

use bytes::Bytes;
use raft::Raft;
use veract_log_store::{Store, StoreError};
use veract_protocol::{
    Certificate, GenerationNumber, Height, Identity, LaneId, NodeId, NodeRole, Registry, Result,
    Term,
};
use veract_state_machine::{Context, Instant};

pub use self::relay::DEFAULT_MAX_FAN_OUT;
use self::{
    balancing::Balancer,
    durability::{Metadata, Output},
    election::Election,
    follower::DeferredBlocks,
    leader::Leadership,
    messaging::Peer,
    outline_transfer::{EncodedOutline, OutlineTransfer},
    probing::{Prober, send_probe_message},
    recovery::Epochs,
    relay::DeferredAppends,
    repair::Repair,
};
use crate::{
    Application, OtherRoles, Prepared, Status,
    block_clock::BlockClock,
    clock::{Clock, Uptime},
    gate::{DiskOrigin, Gate, Poll},
    incarnation::Incarnations,
    log::Log,
    membership::Membership,
    sync_queue::{SyncQueue, WriteOffset},
    wire::{Body, decode_message},
};

/// Unacknowledged appends per follower.
const MAX_INFLIGHT_APPENDS: usize = 32;

/// The result of a task that a [`Replica`] spawned.
#[derive(Debug)]
pub struct Completion(TaskResult);

#[derive(Debug)]
enum TaskResult {
    Sync { offset: WriteOffset, result: Result<(), StoreError> },
    Verification { certificate: Arc<Certificate>, invalid_signers: Vec<NodeId> },
    RefillRead { term: Term, first_height: Height, blocks: Vec<Bytes> },
    RepairRead { requester: NodeId, response: Body, blocks: Vec<Bytes> },
    OutlineRead { requester: NodeId, lane: LaneId, outline: Option<EncodedOutline> },
    RepairWrite(Result<(), StoreError>),
}

/// One node's replica of one lane.
///
/// The owner passes inputs to the `handle_*` methods, adds blocks with [`Self::begin_block`] and
/// [`Self::propose`], and then calls [`Self::flush`]. It also calls `flush` after creation, after
/// a registry change, and when [`Self::get_deadline`] has passed.
pub struct Replica {
    lane: LaneId,
    identity: Identity,
    store: Arc<Store>,
    seed: u64,
    clock: Clock,
    block_clock: BlockClock,
    /// Between calls its commit index is 0 and it has no unstable entries.
    raft: Raft<Log>,
    membership: Membership,
    incarnations: Incarnations,
    peers: BTreeMap<NodeId, Peer>,
    priority_peers: BTreeSet<NodeId>,
    other_roles: OtherRoles,
    certified_generation: GenerationNumber,
    max_fan_out: usize,

    is_started: bool,
    gate: Gate,
    disk_origin: DiskOrigin,
    /// Whether no earlier incarnation has been a member, because this process is older than the lane.
    is_first_incarnation: bool,
    /// Whether the gate has opened on a restored disk.
    was_restored: bool,
    /// Present while polling, and while a replica below its minimum log position finds no leader.
    poll: Option<Poll>,
    is_data_loss_accepted: bool,
    /// Whether the last poll ended without the answers that it needed.
    is_gate_overridden: bool,
    is_application_complete: bool,
    diverged_height: Option<Height>,
    epochs: Epochs,
    rollback: rollback::RollbackCheck,

    sync_queue: SyncQueue<Output>,
    /// The term and incarnations digest that were last written.
    written_metadata: (Term, u64),

    election: Election,
    /// Present exactly while `raft` is the leader.
    leadership: Option<Leadership>,
    deferred_blocks: Option<DeferredBlocks>,
    /// Certificates above the end of the log, in ascending order, kept until the log reaches them.
    pending_certificates: VecDeque<Arc<Certificate>>,
    /// The highest height that is known to be certified, in the history of the current term.
    announced_height: Height,
    /// The highest certified replica set that a peer reported in order to exclude this node.
    announced_membership: u32,
    balancer: Balancer,
    stalls: stalls::StallState,
    deferred_appends: Option<DeferredAppends>,
    repair: Repair,
    outline_transfer: OutlineTransfer,
    /// Present while an empty log would take a base. It is `Uptime::MAX` before the first request.
    base_deadline: Option<Uptime>,
    /// See [`Replica::set_backfilling`].
    is_backfilling: bool,
    prober: Prober,
    lag_meter: lag::LagMeter,
}

/// The `raft` crate reserves id 0.
fn to_raft_id(node: NodeId) -> u64 {
    u64::from(node.0) + 1
}

fn to_node_id(raft_id: u64) -> NodeId {
    NodeId((raft_id - 1) as u16)
}

impl Replica {
    /// Opens `lane` in `store`, which may block. `seed` must differ on every start.
    pub fn new(
        lane: LaneId,
        identity: Identity,
        store: Arc<Store>,
        registry: &Registry,
        seed: u64,
    ) -> Self {
        let raft_id = to_raft_id(identity.node_id);
        let log = Log::open(&store, lane, raft_id);
        let metadata = Metadata::load(&log);
        let config = raft::Config {
            pre_vote: true,
            skip_bcast_commit: true,
            max_inflight_msgs: MAX_INFLIGHT_APPENDS,
            max_size_per_msg: raft::NO_LIMIT,
            ..raft::Config::new(raft_id)
        };
        let logger = slog::Logger::root(slog::Discard, slog::o!());
        let mut raft =
            Raft::new(&config, log, &logger).expect("the Raft configuration is constant and valid");
        raft.become_follower(metadata.term.max(raft.store().get_last().term).0, raft::INVALID_ID);
        let disk_origin =
            if store.has_lost_records() { DiskOrigin::Damaged } else { DiskOrigin::Live };
        let mut replica = Self {
            lane,
            identity,
            store,
            seed,
            clock: Clock::default(),
            block_clock: BlockClock::default(),
            announced_height: raft.store().get_certified_height(),
            raft,
            membership: Membership::default(),
            incarnations: Incarnations::new(metadata.incarnations),
            peers: BTreeMap::new(),
            priority_peers: BTreeSet::new(),
            other_roles: OtherRoles::default(),
            certified_generation: GenerationNumber(0),
            max_fan_out: DEFAULT_MAX_FAN_OUT,
            is_started: false,
            gate: Gate::Polling,
            disk_origin,
            is_first_incarnation: false,
            was_restored: false,
            poll: None,
            is_data_loss_accepted: false,
            is_gate_overridden: false,
            is_application_complete: true,
            diverged_height: None,
            epochs: Epochs::default(),
            rollback: rollback::RollbackCheck::default(),
            sync_queue: SyncQueue::new(),
            written_metadata: Default::default(),
            election: Election::default(),
            leadership: None,
            deferred_blocks: None,
            pending_certificates: VecDeque::new(),
            announced_membership: 0,
            balancer: Balancer::default(),
            stalls: Default::default(),
            deferred_appends: None,
            repair: Repair::default(),
            outline_transfer: OutlineTransfer::default(),
            base_deadline: None,
            is_backfilling: false,
            prober: Prober::default(),
            lag_meter: lag::LagMeter::default(),
        };
        replica.refresh_membership(registry);
        replica.update_lost_segment_count(registry);
        replica
    }

    /// Uses relays for more than `max_fan_out` replicas, instead of [`DEFAULT_MAX_FAN_OUT`]. Tests
    /// lower it, so that a few nodes run the code of a hundred.
    pub fn with_max_fan_out(mut self, registry: &Registry, max_fan_out: usize) -> Self {
        (self.max_fan_out, self.membership) = (max_fan_out, Membership::default());
        self.refresh_membership(registry);
        self
    }

    /// Decodes a replication packet and hashes its blocks. It needs no replica state.
    pub fn prepare(_registry: &Registry, lane: LaneId, bytes: Bytes) -> Result<Prepared> {
        decode_message(lane, bytes)
    }

    /// Handles a message from `from`. Only other storage nodes are accepted.
    pub fn handle_message<C: From<Completion>>(
        &mut self,
        context: &mut Context<C>,
        application: &mut impl Application,
        from: NodeId,
        message: Prepared,
    ) {
        self.observe_context(context);
        if from == self.identity.node_id
            || context.registry.get_key(from, NodeRole::Storage).is_err()
        {
            return;
        }
        let Prepared { header, body, blocks, enclosed } = message;
        let has_header =
            !matches!(body, Body::Relay(_) | Body::Probe { .. } | Body::ProbeAnswer { .. });
        if has_header && !self.accept_header(context, from, header) {
            if !matches!(body, Body::Superseded) {
                self.send(context, vec![from], Body::Superseded, &[]);
            }
            return;
        }
        match body {
            Body::Relay(body) => {
                self.handle_relay_message(context, application, from, body, enclosed)
            }
            Body::Raft { term, body } => {
                self.handle_raft_message(context, application, from, term, body, &blocks)
            }
            Body::Poll { round, sets_version, required_epoch } => {
                self.handle_epoch_request(from, required_epoch);
                self.handle_poll(context, from, round, sets_version)
            }
            Body::PollAnswer { incarnation, round, answer, later_sets } => {
                self.handle_poll_answer(from, incarnation, round, answer, later_sets)
            }
            Body::Serving { round } => {
                if let Some(poll) = self.poll.as_mut().filter(|poll| poll.started_at == round) {
                    poll.serving.insert(from);
                }
            }
            Body::Probe { sent_at } => {
                send_probe_message(context, from, Body::ProbeAnswer { sent_at })
            }
            // A later time is that of an earlier process.
            Body::ProbeAnswer { sent_at } if sent_at <= context.now => {
                self.prober.add_answer(context.now, from, sent_at)
            }
            Body::ProbeAnswer { .. } | Body::Superseded => {}
            Body::Removed { membership } => {
                self.announced_membership = self.announced_membership.max(membership)
            }
            Body::RepairRequest { lane, first_height, last_height } => {
                self.handle_repair_request(context, from, lane, first_height..=last_height)
            }
            Body::RepairResponse { spanning_nodes } => {
                self.handle_repair_response(context, blocks, &spanning_nodes)
            }
            Body::Outline(body) => self.handle_outline_message(context, application, from, body),
        }
    }

    /// Handles the result of a task that this replica spawned.
    pub fn handle_completion<C: From<Completion>>(
        &mut self,
        context: &mut Context<C>,
        _application: &mut impl Application,
        completion: Completion,
    ) {
        self.observe_context(context);
        match completion.0 {
            TaskResult::Sync { offset, result } => self.handle_sync(context, offset, result),
            TaskResult::Verification { certificate, invalid_signers } => {
                self.handle_verification(context, certificate, &invalid_signers)
            }
            TaskResult::RefillRead { term, first_height, blocks } => {
                self.handle_refill_read(context, term, first_height, blocks)
            }
            TaskResult::RepairRead { requester, response, blocks } => {
                self.handle_repair_read(context, requester, response, &blocks)
            }
            TaskResult::OutlineRead { requester, lane, outline } => {
                self.handle_outline_read(context, requester, lane, outline)
            }
            TaskResult::RepairWrite(result) => self.handle_repair_write(context, result),
        }
    }

    /// Handles a closed connection. The loss of the leader starts an election without a timeout.
    pub fn handle_disconnect<C: From<Completion>>(
        &mut self,
        context: &mut Context<C>,
        _application: &mut impl Application,
        peer: NodeId,
    ) {
        self.observe_context(context);
        self.peers.entry(peer).and_modify(|peer| peer.is_disconnected = true);
        if self.leadership.is_some() {
            self.step_raft(self.build_raft_message(
                raft::eraftpb::MessageType::MsgUnreachable,
                peer,
                Term(0),
            ));
        } else if self.get_leader() == Some(peer) {
            self.suspect_leader();
        }
    }

    /// Sends new blocks, starts an fsync and runs the timers that are due.
    pub fn flush<C: From<Completion>>(
        &mut self,
        context: &mut Context<C>,
        application: &mut impl Application,
    ) {
        self.observe_context(context);
        self.resume_append(context, application);
        self.check_observed_certificates(context);
        self.advance_poll(context);
        self.run_election_timer(context, application);
        self.run_leader(context, application);
        self.run_repair(context);
        self.offer_outlines(context);
        self.request_base(context);
        self.run_prober(context);
        self.flush_writes(context);
        if self.deferred_appends.as_ref().is_some_and(|batch| self.clock.uptime >= batch.deadline) {
            self.send_deferred_appends(context);
        }
        self.advance_gate(context);
        self.measure_lag();
    }

    /// Returns when [`Self::flush`] is next due, or `None` if this node has no part in the lane.
    pub fn get_deadline(&self) -> Option<Instant> {
        let deadline = match &self.leadership {
            Some(leadership) => leadership.get_deadline(),
            None if !self.is_member() => return None,
            None if !self.is_started => 0,
            None => self.election.deadline,
        };
        let poll_deadline = self.poll.as_ref().map_or(Uptime::MAX, |poll| poll.retry_at);
        let relay_deadline =
            self.deferred_appends.as_ref().map_or(Uptime::MAX, |batch| batch.deadline);
        let instant = self.clock.get_wake_instant(deadline.min(poll_deadline).min(relay_deadline));
        Some(instant.min(self.prober.due_at.unwrap_or(instant)))
    }

    /// Returns the leader of the current term, unless it is unknown or suspected.
    pub fn get_leader(&self) -> Option<NodeId> {
        (self.raft.leader_id != raft::INVALID_ID).then(|| to_node_id(self.raft.leader_id))
    }

    pub fn get_term(&self) -> Term {
        Term(self.raft.term)
    }

    /// Returns the highest height that is known to be certified. It may be above the log.
    pub fn get_announced_height(&self) -> Height {
        self.announced_height
    }

    /// Returns the term in which this replica leads. The term's first block is already in the log.
    pub fn get_leading_term(&self) -> Option<Term> {
        self.leadership.as_ref().map(|_| self.get_term())
    }

    /// Returns whether this replica is a member, is past its restart gate and may answer clients.
    pub fn is_ready(&self) -> bool {
        self.is_past_gate()
            && self.is_in_current_history()
            && self.is_member()
            && self.is_application_complete
    }

    /// Returns whether this node is in the lane's current replica set or a later one.
    pub fn is_member(&self) -> bool {
        self.membership.members.contains(&self.identity.node_id)
    }

    /// Returns the latest certificate that this replica's log covers.
    pub fn get_certificate(&self) -> Option<&Arc<Certificate>> {
        self.log().get_certificate()
    }

    /// Returns the height up to which no block is ever reverted. During a refill it is above the
    /// height of [`Self::get_certificate`].
    pub fn get_committed_height(&self) -> Height {
        self.log().get_committed_height()
    }

    /// Returns the index of the replica set that the last block names.
    pub fn get_last_membership(&self) -> u32 {
        self.log().get_last_membership()
    }

    /// Returns a snapshot for health checks and metrics.
    pub fn get_status(&self) -> Status {
        let last_height = self.log().get_last().height;
        let followers = self.list_other_replicas().filter(|_| self.leadership.is_some());
        Status {
            gate: self.get_gate_status(),
            term: self.get_term(),
            leader: self.get_leader(),
            is_leader: self.leadership.is_some(),
            last_height,
            certified_height: self.log().get_certified_height(),
            lag: self.announced_height.saturating_sub(self.get_committed_height()),
            is_behind: self.is_behind(),
            has_old_disk: self.disk_origin != DiskOrigin::Live
                || self.rollback.lost_block.is_some(),
            was_restored: self.was_restored,
            peer_lags: followers.map(|node| (node, self.get_peer_lag(node))).collect(),
            membership: self.get_last_membership(),
            is_changing_membership: self.is_member()
                && (self.membership.is_changing() || self.membership.next_set.is_some()),
            damaged_range_count: self.log().lane_log.count_damaged_ranges(),
            is_disk_full: self.is_disk_full(),
            is_demoted: self.is_demoted(),
            sync_latency: self.sync_queue.get_latency(self.clock.uptime),
        }
    }

    fn log(&self) -> &Log {
        self.raft.store()
    }

    fn list_other_replicas(&self) -> impl Iterator<Item = NodeId> {
        self.membership.replicas.iter().copied().filter(|node| *node != self.identity.node_id)
    }

    fn observe_context<C>(&mut self, context: &Context<C>) {
        self.clock.advance_to(context.now);
        self.stalls.set_latency(self.clock.uptime, context.wakeup_latency);
        self.follow_recovery(context);
        self.refresh_membership(&context.registry);
        if !self.is_started {
            self.start_incarnation(context.wall_time);
            self.is_started = true;
        }
    }
}
