//! One lane on one storage node: connects the replica, the ledger, the leader's duties and requests.

mod leading;
mod maintenance;
mod serving;

use std::sync::Arc;

use veract_machine::{Address, Instant, Machine, MachineStatus, Peer, TaskKind};
use veract_protocol::{
    Conviction, Error, Identity, LaneId, NodeId, Registry, RegistryUpdate, RegistryVersion, Result,
    wire::{Holder, LaneStatus, Packet},
};
use veract_replication::{Prepared, Replica};
use veract_store::Store;

use self::maintenance::report_background_error;
use crate::{
    Context, Input,
    conviction_checker::ConvictionChecker,
    deferred_steps::DeferredSteps,
    jobs::{Caller, JobQueues, Step},
    leader::Leader,
    ledger::Ledger,
    penalties::Penalties,
    process_ranking::ProcessRanking,
    reader::Reader,
    registry_fetcher::RegistryFetcher,
    slot_waiters::SlotWaiters,
};

pub enum Completion {
    Replication(veract_replication::Completion),
    Job { kind: TaskKind, caller: Caller, step: Result<Step> },
    ConvictionChecked(Conviction, Result<()>),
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
    identity: Arc<Identity>,
    lane: LaneId,
    store: Arc<Store>,
    replica: Replica,
    ledger: Ledger,
    leader: Option<Leader>,
    is_speculative: bool,
    /// The index of a replica set that every lane is known to have certified.
    common_membership: u32,
    penalties: Penalties,
    registry_fetcher: RegistryFetcher,
    jobs: JobQueues,
    process_ranking: ProcessRanking,
    slot_waiters: SlotWaiters,
    conviction_checker: ConvictionChecker,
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
        let mut ledger = Ledger::open(store.open_lane(lane), registry, lane, identity.node_id)?;
        if let Err(error) = ledger.replay_log() {
            tracing::warn!(%lane, %error, "the log cannot be replayed until it is repaired");
        }
        Ok(Self {
            node_id: identity.node_id,
            identity: Arc::new(identity.clone()),
            registry_fetcher: RegistryFetcher::new(identity.node_id),
            lane,
            replica: Replica::new(lane, identity, store.clone(), registry, seed),
            store,
            ledger,
            leader: None,
            is_speculative,
            common_membership: 0,
            penalties: Penalties::default(),
            jobs: JobQueues::default(),
            process_ranking: ProcessRanking::default(),
            slot_waiters: SlotWaiters::default(),
            conviction_checker: ConvictionChecker::default(),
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
        Ok(Reader {
            log: self.ledger.log.clone(),
            certificate: Arc::new(certificate.clone().into()),
        })
    }

    /// Returns the certified registry records after `version`. Unlike other reads it ignores the
    /// restart gate: an update proves itself, and its receiver may need it to form a quorum.
    fn read_registry_update(&self, version: RegistryVersion) -> Result<Option<RegistryUpdate>> {
        let Some(certificate) = self.replica.get_certificate().cloned() else { return Ok(None) };
        let reader =
            Reader { log: self.ledger.log.clone(), certificate: Arc::new(certificate.into()) };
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

    fn handle_replication(&mut self, context: &mut Context, replica: NodeId, message: Prepared) {
        let message = match self.lane {
            LaneId::CONTROL => self.conviction_checker.filter_message(context, replica, message),
            _ => Some(message),
        };
        if let Some(message) = message {
            self.replica.handle_message(context, &mut self.ledger, replica, message);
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
        self.slot_waiters.answer_waiters(context, &blocks);
        let Some(reader) = reader else { return };
        match &mut self.leader {
            Some(leader) if blocks.is_empty() => leader.send_due_feeds(context, &reader),
            Some(leader) => leader.announce_blocks(context, &self.ledger, &reader, &blocks),
            None => {}
        }
        self.resume_deferred_steps(context, &reader);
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
                self.handle_replication(context, replica, prepared)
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
                self.jobs.release_worker(kind);
                let result = step.and_then(|step| self.run_step(context, caller, 0, step));
                caller.report_error(context, result);
            }
            Completion::ConvictionChecked(conviction, result) => {
                if let Some((replica, message)) =
                    self.conviction_checker.finish_check(conviction, result)
                {
                    self.handle_replication(context, replica, message);
                }
            }
            Completion::Maintenance(result) => {
                self.last_maintenance = Some(context.now);
                report_background_error(context, result);
            }
            Completion::Snapshot(result) => report_background_error(context, result),
        }
    }

    fn handle_disconnect(&mut self, context: &mut Context, peer: Peer) {
        let Peer::Node(node) = peer else { return self.jobs.remove_client_reads(peer) };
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
        self.jobs.start_jobs(context);
        self.run_background_work(context);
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
