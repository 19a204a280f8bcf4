//! One lane on one storage node: connects the replica, the ledger, the leader's duties and requests.

use std::sync::Arc;

use veract_machine::{Address, Instant, Machine, MachineStatus, Peer, TaskKind};
use veract_protocol::{
    Error, Identity, LaneId, MILLISECOND, NodeId, Registry, RegistryUpdate, RegistryVersion,
    Result, SECOND, ensure, get_encoded_size,
    wire::{Holder, LaneStatus, Packet, Request, Response},
};
use veract_replication::Replica;
use veract_store::{Store, StoreError};

use crate::{
    Context, Input,
    deferred_steps::{DeferredStep, DeferredSteps},
    input::LeaderInput,
    jobs::{Caller, JobQueue, Step},
    leader::Leader,
    ledger::Ledger,
    penalties::Penalties,
    process_ranking::ProcessRanking,
    reader::Reader,
    registry_fetcher::RegistryFetcher,
    requests::{defer_step, plan_request},
};

const READ_WORKER_COUNT: usize = 16;
const VALIDATION_WORKER_COUNT: usize = 2;
/// Callers ask another replica after a second. Without this limit, a full queue would serve only
/// reads for which nobody waits any more.
const MAX_READ_QUEUE_DELAY: u64 = 500 * veract_protocol::MILLISECOND;
const MAINTENANCE_POLL_INTERVAL: u64 = 100 * MILLISECOND;

pub enum Completion {
    Replication(veract_replication::Completion),
    Job { kind: TaskKind, caller: Caller, step: Result<Step> },
    Maintenance(veract_store::Result<()>),
    Snapshot(veract_store::Result<()>),
}

impl From<veract_replication::Completion> for Completion {
    fn from(completion: veract_replication::Completion) -> Self {
        Self::Replication(completion)
    }
}

pub struct StorageMachine {
    node_id: NodeId,
    lane: LaneId,
    store: Arc<Store>,
    replica: Replica,
    ledger: Ledger,
    leader: Option<Leader>,
    is_speculative: bool,
    penalties: Penalties,
    registry_fetcher: RegistryFetcher,
    /// Separate, so that clients cannot delay the feeds, cursors and checkpoints of compute units.
    node_reads: JobQueue,
    client_reads: JobQueue,
    process_ranking: ProcessRanking,
    validations: JobQueue,
    deferred_steps: DeferredSteps,
    next_poll: Instant,
    /// When maintenance last ended; `None` while it runs.
    last_maintenance: Option<Instant>,
}

impl StorageMachine {
    pub(crate) fn new(
        identity: Identity,
        store: Arc<Store>,
        registry: &Registry,
        lane: LaneId,
        seed: u64,
        is_speculative: bool,
    ) -> Result<Self> {
        let mut ledger = Ledger::open(store.open_lane(lane), registry, lane)?;
        if let Err(error) = ledger.replay_log() {
            tracing::warn!(%lane, %error, "the log cannot be replayed until it is repaired");
        }
        Ok(Self {
            node_id: identity.node_id,
            registry_fetcher: RegistryFetcher::new(identity.node_id),
            lane,
            replica: Replica::new(lane, identity, store.clone(), registry, seed),
            store,
            ledger,
            leader: None,
            is_speculative,
            penalties: Penalties::default(),
            node_reads: JobQueue::new(TaskKind::Read, READ_WORKER_COUNT),
            client_reads: JobQueue::new(TaskKind::ExpensiveRead, READ_WORKER_COUNT),
            process_ranking: ProcessRanking::default(),
            validations: JobQueue::new(TaskKind::Compute, VALIDATION_WORKER_COUNT),
            deferred_steps: DeferredSteps::default(),
            next_poll: 0,
            last_maintenance: Some(0),
        })
    }

    /// Returns the view of the certified log, unless this replica must not answer yet.
    fn get_reader(&self) -> Result<Reader> {
        let certificate = self
            .replica
            .get_certificate()
            .filter(|_| self.replica.is_ready() && self.ledger.is_current());
        let certificate = certificate.ok_or_else(|| {
            Error::Unavailable(format!("replica of lane {} has not caught up", self.lane))
        })?;
        Ok(Reader { log: self.ledger.log.clone(), certificate: certificate.clone() })
    }

    /// Returns the certified registry records after `version`. Unlike other reads it ignores the
    /// restart gate: an update proves itself, and its receiver may need it to form a quorum.
    fn read_registry_update(&self, version: RegistryVersion) -> Result<Option<RegistryUpdate>> {
        let Some(certificate) = self.replica.get_certificate().cloned() else { return Ok(None) };
        let reader = Reader { log: self.ledger.log.clone(), certificate };
        reader.read_registry_update(&self.ledger.registry_log, version)
    }

    fn get_leader_id(&self) -> Option<NodeId> {
        self.replica.get_leader().filter(|leader| *leader != self.node_id || self.leader.is_some())
    }

    fn build_lane_status(&self, context: &Context) -> LaneStatus {
        let mut holders = vec![None; self.ledger.state.shards().len()];
        for grant in self.ledger.state.grants().values().map(|active| &active.grant) {
            for shard in &grant.shards {
                holders[context.registry.parameters().get_shard_index(*shard)] =
                    Some(Holder { scheduler: grant.scheduler, epoch: grant.epoch });
            }
        }
        LaneStatus {
            leader: self.get_leader_id(),
            height: self.ledger.committed().height,
            certified_time: self.ledger.committed().time,
            time: self.replica.get_block_time(context),
            registry_version: context.registry.version(),
            holders,
        }
    }

    fn handle_request(
        &mut self,
        context: &mut Context,
        caller: Caller,
        request: Request,
    ) -> Result<()> {
        if let (Request::GetRegistry { after_version }, Peer::Node(_)) =
            (&request, caller.address.peer)
        {
            caller.send_response(
                context,
                self.read_registry_update(*after_version).map(Response::Registry),
            );
            return Ok(());
        }
        self.get_reader()?;
        let request_size = get_encoded_size(&request);
        let step = match request {
            Request::ListProcesses { count } => {
                let state = &self.ledger.state;
                let processes =
                    self.process_ranking.list_processes(state.shards(), context.now, count.into());
                defer_step(Response::Processes(processes))
            }
            request => plan_request(
                request,
                context.registry.clone(),
                self.store.clone(),
                &self.ledger,
                || self.build_lane_status(context),
            )?,
        };
        self.run_step(context, caller, request_size, step)
    }

    fn run_step(
        &mut self,
        context: &mut Context,
        caller: Caller,
        request_size: usize,
        step: Step,
    ) -> Result<()> {
        match step {
            Step::Respond(response) => caller.send_response(context, Ok(*response)),
            Step::AfterCertification(step) => {
                self.deferred_steps.check_capacity(caller.address.peer)?;
                let block = *self.ledger.state.metadata();
                self.deferred_steps.push(DeferredStep { block, caller, request_size, step: *step });
            }
            Step::Read(read) => {
                let reader = self.get_reader()?;
                let queue = match caller.address.peer {
                    Peer::Client(_) => &mut self.client_reads,
                    _ => &mut self.node_reads,
                };
                queue.push(
                    caller,
                    request_size,
                    context.now + MAX_READ_QUEUE_DELAY,
                    Box::new(|| read(reader)),
                )?;
            }
            Step::Validate(job) => {
                self.validations.push(caller, request_size, Instant::MAX, job)?
            }
            Step::Append(append) => {
                ensure!(
                    !self.store.is_full(),
                    Unavailable,
                    "the disk of the lane's leader is full"
                );
                let not_leader = Error::NotLeader { leader: self.get_leader_id() };
                self.leader.as_mut().ok_or(not_leader)?.queue_append(context, caller, *append)?;
            }
        }
        Ok(())
    }

    fn handle_leader_input(&mut self, context: &mut Context, from: Address, input: LeaderInput) {
        // Every replica answers, because the sender's registry may not list the leader.
        if let LeaderInput::Heartbeat { registry_version, .. } = input
            && let Ok(Some(update)) = self.read_registry_update(registry_version)
        {
            context.send(from, Packet::Registry(update.into()));
        }
        let expects_status = matches!(
            input,
            LeaderInput::Heartbeat { .. }
                | LeaderInput::Subscribe { .. }
                | LeaderInput::WatchBlocks(_)
        );
        let reader = self.get_reader();
        match (&mut self.leader, reader) {
            (Some(leader), Ok(reader)) => {
                leader.handle_input(context, &self.ledger, &reader, from, input)
            }
            // A client that escalates expects no reply.
            _ if matches!(from.peer, Peer::Client(_)) => return,
            _ => {}
        }
        if expects_status || self.leader.is_none() {
            context.send(from, Packet::Status(self.build_lane_status(context)));
        }
    }

    /// Follows the replica: starts or ends the leader's duties, and acts on newly certified blocks.
    fn follow_replica(&mut self, context: &mut Context) {
        let reader = self.get_reader().ok();
        let term = self.replica.get_leading_term().filter(|_| reader.is_some());
        if self.leader.as_ref().map(Leader::term) != term {
            let leader = term.map(|term| Leader::new(self.lane, term, context.now));
            if let Some(previous) = std::mem::replace(&mut self.leader, leader) {
                previous.refuse_queued(context);
            }
        }
        // A leader announces each block as it commits it, for which it needs the certificate.
        let committed_height = match (&self.leader, &reader) {
            (Some(_), Some(reader)) => reader.height(),
            _ => self.replica.get_committed_height(),
        };
        let blocks = match self.ledger.commit_blocks(committed_height) {
            Ok(blocks) => blocks,
            Err(error) => {
                return context.halt(format!("a committed registry record is invalid: {error}"));
            }
        };
        if self.lane == LaneId::CONTROL {
            context.publish_registry(self.ledger.registry_log.registry().clone());
        }
        let Some(reader) = reader else { return };
        match &mut self.leader {
            Some(leader) if blocks.is_empty() => leader.send_due_feeds(context, &reader),
            Some(leader) => leader.announce_blocks(context, &self.ledger, &reader, &blocks),
            None => {}
        }
        self.resume_deferred_steps(context, &reader);
    }

    fn resume_deferred_steps(&mut self, context: &mut Context, reader: &Reader) {
        while let Some(deferred) = self.deferred_steps.pop_decided(reader) {
            let is_replaced = deferred.is_replaced(reader);
            let DeferredStep { caller, request_size, step, .. } = deferred;
            let result = match is_replaced {
                true => Err(Error::NotLeader { leader: self.get_leader_id() }),
                false => self.run_step(context, caller, request_size, step),
            };
            caller.report_error(context, result);
        }
    }

    fn run_leader(&mut self, context: &mut Context) {
        let Some(leader) = &mut self.leader else { return };
        let block_time = self.replica.get_block_time(context);
        leader.run_timers(context, &self.ledger, &mut self.penalties, block_time);
        leader.release_proposals(context, &self.ledger);
        while leader.has_queued_records(&self.ledger)
            && let Some(block) = self.replica.begin_block(context)
        {
            let Some((block, responses)) = leader.build_block(context, &mut self.ledger, block)
            else {
                break;
            };
            for (caller, response) in responses {
                self.deferred_steps.push(DeferredStep {
                    block: block.metadata,
                    caller,
                    request_size: 0,
                    step: response.into(),
                });
            }
            if self.is_speculative {
                leader.send_tentative_block(context, &block);
            }
            self.replica.propose(block);
        }
        let listeners = leader.take_status_listeners();
        if !listeners.is_empty() {
            context.broadcast(listeners, Packet::Status(self.build_lane_status(context)));
        }
    }

    /// Retries the replay of a repaired log and maintains the shared store. Busy lanes add workers;
    /// the control lane also starts the periodic scrub.
    fn run_maintenance(&mut self, context: &mut Context) {
        if !self.ledger.is_current() && self.ledger.replay_log().is_ok() {
            context.count("storage_replays_after_repair", 1);
        }
        let is_due = |last: &mut Instant| {
            self.store.needs_maintenance()
                || (self.lane == LaneId::CONTROL && context.now >= *last + SECOND)
        };
        if self.last_maintenance.take_if(is_due).is_some() {
            let store = self.store.clone();
            context.spawn(TaskKind::Background, move || {
                Completion::Maintenance(store.run_maintenance())
            });
        }
    }
}

impl Machine for StorageMachine {
    type Input = Input;
    type Completion = Completion;

    fn prepare(registry: &Registry, lane: LaneId, from: Address, packet: Packet) -> Result<Input> {
        Input::from_packet(registry, lane, from, packet)
    }

    fn handle_input(&mut self, context: &mut Context, from: Address, input: Input) {
        match input {
            Input::Replication(replica, prepared) => {
                self.replica.handle_message(context, &mut self.ledger, replica, prepared)
            }
            Input::Request(request_id, request) => {
                let caller = Caller { address: from, request_id };
                let result =
                    request.and_then(|request| self.handle_request(context, caller, *request));
                caller.report_error(context, result);
            }
            Input::Leader(input) => self.handle_leader_input(context, from, input),
            Input::Notice(replica, notice) => {
                if let Some(leader) = &mut self.leader {
                    leader.handle_notice(context, replica, from.lane, notice)
                }
            }
            // The transit time would extend a leader's own penalties with each announcement.
            Input::Penalties(_) if from.peer == Peer::Node(self.node_id) => {}
            Input::Penalties(penalties) => self.penalties.merge_penalties(context.now, penalties),
            Input::Registry(registry) => {
                registry.into_iter().for_each(|registry| context.publish_registry(registry))
            }
            Input::AcceptDataLoss => self.replica.accept_data_loss(),
        }
    }

    fn handle_completion(&mut self, context: &mut Context, completion: Completion) {
        match completion {
            Completion::Replication(completion) => {
                self.replica.handle_completion(context, &mut self.ledger, completion)
            }
            Completion::Job { kind, caller, step } => {
                let queue = match kind {
                    TaskKind::Read => &mut self.node_reads,
                    TaskKind::ExpensiveRead => &mut self.client_reads,
                    _ => &mut self.validations,
                };
                queue.release_worker();
                let result = step.and_then(|step| self.run_step(context, caller, 0, step));
                caller.report_error(context, result);
            }
            Completion::Maintenance(result) => {
                self.last_maintenance = Some(context.now);
                report_background_error(context, result);
            }
            Completion::Snapshot(result) => report_background_error(context, result),
        }
    }

    fn handle_disconnect(&mut self, context: &mut Context, peer: Peer) {
        let Peer::Node(node) = peer else { return self.client_reads.remove_peer(peer) };
        self.replica.handle_disconnect(context, &mut self.ledger, node);
        if let Some(leader) = &mut self.leader {
            leader.handle_disconnect(&self.ledger, node);
        }
    }

    fn flush(&mut self, context: &mut Context) {
        self.follow_replica(context);
        self.run_leader(context);
        self.replica.flush(context, &mut self.ledger);
        self.follow_replica(context);
        self.node_reads.start_jobs(context);
        self.client_reads.start_jobs(context);
        self.validations.start_jobs(context);
        if let Some(write_snapshot) = self.ledger.take_snapshot_task() {
            context.spawn(TaskKind::Background, || Completion::Snapshot(write_snapshot()));
        }
        if context.now >= self.next_poll {
            self.next_poll = context.now + MAINTENANCE_POLL_INTERVAL;
            self.run_maintenance(context);
            let is_following = self.replica.is_ready()
                && self.replica.get_leader().is_some()
                && self.ledger.is_current();
            if self.lane == LaneId::CONTROL && !is_following {
                self.registry_fetcher.request_update(context);
            }
        }
    }

    fn get_deadline(&self) -> Option<Instant> {
        let needs_poll = self.lane == LaneId::CONTROL || !self.ledger.is_current();
        let leader = self.leader.as_ref().map(Leader::get_deadline);
        [self.replica.get_deadline(), leader, needs_poll.then_some(self.next_poll)]
            .into_iter()
            .flatten()
            .min()
    }

    fn get_status(&self) -> MachineStatus {
        let mut status = MachineStatus::from(self.replica.get_status());
        if !self.ledger.is_current() {
            status.unready_reason = Some("waiting for the repair of damaged blocks".to_owned());
        }
        let process_count =
            self.ledger.state.shards().iter().map(|shard| shard.process_count() as u64).sum();
        let backlog_bytes = self.leader.as_ref().map_or(0, Leader::queued_bytes) as u64;
        status.gauges.extend([
            ("storage_processes", process_count),
            ("storage_backlog_bytes", backlog_bytes),
        ]);
        status
    }
}

fn report_background_error(context: &mut Context, result: veract_store::Result<()>) {
    match result {
        Err(error @ StoreError::Poisoned { .. }) => context.halt(error),
        Err(error) => tracing::warn!(%error, "background disk work failed and will be retried"),
        Ok(()) => {}
    }
}
