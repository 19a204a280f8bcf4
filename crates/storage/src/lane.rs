//! The side of a lane that faces schedulers and compute units: starts and ends its leader, passes it
//! packets, and takes its blocks.

use std::cell::Cell;
use std::sync::Arc;

use parking_lot::RwLockUpgradableReadGuard;
use veract_packets::{LaneBase, Packet};
use veract_protocol::{
    Block, Error, GenerationNumber, HashedBlock, LaneId, NodeId, Result, Term, ensure,
    limits::MAX_BATCH_ITEMS,
};
use veract_state_machine::{Address, Instant, LatencyHistogram, Peer, define_histogram};

use crate::{
    Completion, Context,
    commits::{commit_state_machine, notify_waiting_machines},
    input::{LaneInput, LeaderInput},
    leader::{Leader, PremiseChecker},
    penalties::Penalties,
    shared_lane::{SharedLane, SharedNode},
    state_machine::{LARGE_BLOCK_BYTES, LaneStateMachine},
    step::{Append, Caller, DeferredStep, get_request_machine},
};

/// From the round that receives a proposal until the one that sends the next block.
const BLOCK_WAIT: LatencyHistogram = define_histogram!("stage_proposal_to_block");

/// Excludes other writers for a whole round, and readers only while blocks are built or committed.
pub type StateMachineGuard<'a> = RwLockUpgradableReadGuard<'a, LaneStateMachine>;

pub struct Lane {
    pub shared: Arc<SharedLane>,
    node: Arc<SharedNode>,
    leader: Option<Leader>,
    is_speculative: bool,
    penalties: Penalties,
    /// When the proposals since the last block arrived, up to one block's worth.
    proposal_times: Vec<Instant>,
    /// Whether the last [`Self::count_unserved_shards`] of a leader gave 0.
    was_served: Cell<bool>,
}

impl Lane {
    pub fn new(node: Arc<SharedNode>, shared: Arc<SharedLane>, is_speculative: bool) -> Self {
        let (penalties, proposal_times, was_served) = Default::default();
        Self { shared, node, leader: None, is_speculative, penalties, proposal_times, was_served }
    }

    pub fn node_id(&self) -> NodeId {
        self.node.identity.node_id
    }

    pub fn leader(&self) -> Option<&Leader> {
        self.leader.as_ref()
    }

    pub fn leader_mut(&mut self) -> Option<&mut Leader> {
        self.leader.as_mut()
    }

    /// Returns 0 unless this node leads.
    pub fn count_unserved_shards(
        &self,
        context: &Context,
        state_machine: &LaneStateMachine,
    ) -> u32 {
        let count_shards =
            |leader: &Leader| leader.count_unserved_shards(context, state_machine, &self.penalties);
        let shard_count = self.leader.as_ref().map(count_shards);
        self.was_served.set(shard_count == Some(0));
        shard_count.unwrap_or(0)
    }

    pub fn has_all_workers(&self) -> bool {
        self.leader.is_some() && self.was_served.get()
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        self.leader.as_ref()?.get_deadline()
    }

    pub fn handle_input(
        &mut self,
        context: &mut Context,
        state_machine: &LaneStateMachine,
        from: Address,
        input: LaneInput,
    ) {
        match input {
            LaneInput::Leader(input) => {
                self.handle_leader_input(context, state_machine, from, input)
            }
            LaneInput::Append(request_id, append) => {
                self.queue_append(context, Caller::new(from, request_id), *append)
            }
            // The transit time would extend a leader's own penalties with each announcement.
            LaneInput::Penalties(_) if from.peer == Peer::Node(self.node_id()) => {}
            LaneInput::Penalties(penalties) => {
                self.penalties.merge_penalties(context.now, penalties)
            }
        }
    }

    pub fn queue_append(&mut self, context: &mut Context, caller: Caller, append: Append) {
        let queue_append = || -> Result<()> {
            ensure!(
                !self.node.store.is_full(),
                Unavailable,
                "the disk of the lane's leader is full"
            );
            let not_leader = || Error::NotLeader { leader: self.shared.get_leader_id() };
            self.leader.as_mut().ok_or_else(not_leader)?.queue_append(
                context,
                &self.shared,
                caller,
                append,
            )
        };
        let result = queue_append();
        caller.report_error(context, result);
    }

    pub fn handle_disconnect(&mut self, node: NodeId) {
        if let Some(leader) = &mut self.leader {
            leader.handle_disconnect(&self.shared.state_machine.read(), node);
        }
    }

    pub fn distrust_units(&mut self, now: u64, units: &[veract_packets::Distrust]) {
        self.leader.iter_mut().for_each(|leader| leader.distrusted_units.merge_entries(now, units));
    }

    /// Follows the lane's own Raft log, which this node leads in `term`.
    pub fn follow_election(
        &mut self,
        context: &mut Context,
        state_machine: &LaneStateMachine,
        term: Option<Term>,
    ) {
        let term = term.filter(|_| self.shared.get_reader(state_machine).is_ok());
        if self.leader.as_ref().map(Leader::term) != term {
            self.end_leader(context);
            self.leader = term
                .map(|term| Leader::new(self.shared.node_id, self.shared.id, term, context.now));
            self.publish_backlog();
        }
    }

    /// Leads in `generation`. The lane's last block is certified, and has the successors of its grants.
    pub fn begin_generation(
        &mut self,
        context: &mut Context,
        state_machine: &mut StateMachineGuard,
        generation: GenerationNumber,
        bases: &[LaneBase],
    ) {
        let Ok(reader) = self.shared.get_reader(state_machine) else { return };
        let id = self.shared.id;
        let leader = self.leader.get_or_insert_with(|| {
            Leader::new(self.shared.node_id, id, generation.to_term(), context.now)
        });
        leader.begin_generation(context, generation, state_machine.last_height());
        self.publish_backlog();
        // The receipts of the blocks that the generation keeps precede the successors of their grants.
        self.announce_commits(context, state_machine);
        if let Some(leader) = &mut self.leader
            && let Err(error) = leader.renew_grants(context, state_machine, &reader, bases)
        {
            tracing::warn!(lane = %id, %error, "the successors of the grants cannot be sent");
        }
    }

    /// Stops the leader, whose generation has ended. It keeps its peers until it ends.
    pub fn suspend_leader(&mut self) {
        self.leader.iter_mut().for_each(Leader::suspend);
    }

    pub fn end_leader(&mut self, context: &mut Context) {
        if let Some(mut leader) = self.leader.take() {
            leader.refuse_queued(context);
            self.publish_backlog();
        }
    }

    /// Acts on newly committed blocks, and sends the feeds that are due.
    pub fn announce_commits(
        &mut self,
        context: &mut Context,
        state_machine: &mut StateMachineGuard,
    ) {
        let reader = self.leader.as_ref().and_then(|_| self.shared.get_reader(state_machine).ok());
        // A leader announces each block as it commits it, for which it needs the certificate.
        let height = match &reader {
            Some(reader) => reader.height(),
            None => self.shared.log.get_committed_height(),
        };
        let mut blocks = Vec::new();
        if height > state_machine.committed().height
            || state_machine.has_snapshot_work(context.wall_time)
        {
            blocks = state_machine.with_upgraded(|state_machine| {
                commit_state_machine(context, state_machine, height)
            });
        }
        // A replay after a restart or a repair also changes the registry, without a commit.
        if self.shared.id == LaneId::CONTROL {
            context.publish_registry(state_machine.registry_log.registry().clone());
        }
        match (&mut self.leader, &reader) {
            (Some(leader), Some(reader)) if blocks.is_empty() => {
                leader.send_due_feeds(context, reader)
            }
            (Some(leader), Some(reader)) => {
                leader.announce_blocks(context, state_machine, reader, &blocks)
            }
            _ => {}
        }
        if !blocks.is_empty() {
            notify_waiting_machines(context, &self.shared, &blocks);
        }
    }

    pub fn run_leader(&mut self, context: &mut Context, state_machine: &LaneStateMachine) {
        if let Some(leader) = &mut self.leader {
            let block_time = self.shared.get_block_time(state_machine, context.now);
            leader.run_timers(context, state_machine, &mut self.penalties, block_time);
        }
    }

    pub fn has_queued_records(&self, state_machine: &LaneStateMachine) -> bool {
        self.leader.as_ref().is_some_and(|leader| {
            leader.has_queued_records(state_machine) || self.is_block_required(state_machine)
        })
    }

    fn is_block_required(&self, state_machine: &LaneStateMachine) -> bool {
        state_machine.state.metadata().time < self.shared.view.lock().required_block_time
    }

    /// Fills the empty `block` and applies it to `state_machine`; `None` if nothing is admissible. The
    /// caller appends it to the log.
    pub fn build_block(
        &mut self,
        context: &mut Context,
        state_machine: &mut StateMachineGuard,
        block: Block,
    ) -> Option<Arc<HashedBlock>> {
        let required_time = std::mem::take(&mut self.shared.view.lock().required_block_time);
        let (leader, is_required) =
            (self.leader.as_mut()?, state_machine.state.metadata().time < required_time);
        let (block, responses) = state_machine.with_upgraded(|state_machine| {
            leader.build_block(context, state_machine, block, is_required)
        })?;
        context.observe_latencies(&BLOCK_WAIT, self.proposal_times.drain(..));
        let has_large_block = state_machine.tail_bytes() >= LARGE_BLOCK_BYTES
            && state_machine.tail().any(|block| block.bytes().len() >= LARGE_BLOCK_BYTES);
        let is_tentative = self.is_speculative && !has_large_block;
        leader.send_tentative_block(context, is_tentative.then_some(&block));
        for (caller, response) in responses {
            let (block, step) = (block.metadata, response.into());
            let deferred = DeferredStep { block, caller, request_size: 0, step };
            let machine = get_request_machine(caller.address.peer);
            context.send_local(machine, Completion::Appended(deferred.into()));
        }
        Some(block)
    }

    /// Pushes the lane's status to the leader's peers, if it has changed.
    pub fn announce_status(&mut self, context: &mut Context, state_machine: &LaneStateMachine) {
        let Some(leader) = &mut self.leader else { return };
        let listeners = leader.take_status_listeners(&context.registry);
        self.publish_backlog();
        if !listeners.is_empty() {
            context.broadcast(listeners, self.build_status(context, state_machine));
        }
    }

    fn handle_leader_input(
        &mut self,
        context: &mut Context,
        state_machine: &LaneStateMachine,
        from: Address,
        input: LeaderInput,
    ) {
        // Every replica answers, because the sender's registry may not list the leader.
        if let LeaderInput::Heartbeat { registry_version, epochs, .. } = &input
            && self.shared.id == LaneId::CONTROL
        {
            // The records of a sender that has missed a recovery may differ at any version.
            let epoch = state_machine.registry_log.registry().recovery_epoch();
            let is_same_history = epochs.first().unwrap_or(&0) >= &epoch;
            let version = if is_same_history { *registry_version } else { 0 };
            if !state_machine.registry_log.get_records_after(version).is_empty() {
                let request = Completion::OutdatedRegistry(from, version);
                context.send_local(LaneId::NODE_REQUESTS, request);
            }
        }
        let expects_status =
            matches!(input, LeaderInput::Heartbeat { .. } | LeaderInput::Subscribe { .. });
        match (&mut self.leader, self.shared.get_reader(state_machine)) {
            (Some(leader), Ok(reader)) => {
                let premises = PremiseChecker::new(
                    &self.node.store,
                    &context.registry,
                    self.node.get_max_premise_age(&context.registry),
                );
                let (is_proposal, queued_bytes) =
                    (matches!(input, LeaderInput::Propose(_)), leader.queued_bytes());
                leader.handle_input(context, state_machine, &reader, &premises, from, input);
                if is_proposal
                    && leader.queued_bytes() > queued_bytes
                    && self.proposal_times.len() < MAX_BATCH_ITEMS
                {
                    self.proposal_times.push(context.now);
                }
            }
            // A client that escalates expects no reply.
            _ if matches!(from.peer, Peer::Client(_)) => return,
            _ => {}
        }
        if expects_status || self.leader.is_none() {
            context.send(from, self.build_status(context, state_machine));
        }
    }

    fn build_status(&self, context: &Context, state_machine: &LaneStateMachine) -> Packet {
        Packet::Status(self.shared.build_status(state_machine, &context.registry, context.now))
    }

    fn publish_backlog(&self) {
        self.shared.view.lock().backlog_bytes = self.leader.as_ref().map(Leader::queued_bytes);
    }
}
