//! One Raft log on one storage node, with the lanes that it commits: its own, or under cuts all data lanes.

mod maintenance;

use std::sync::Arc;

use rayon::prelude::*;
use veract_machine::{Address, Instant, Machine, MachineStatus, Peer, TaskKind};
use veract_protocol::{
    Conviction, HashedBlock, Height, Identity, LaneId, NodeId, Registry, Result,
    wire::{CutPacket, Packet},
};
use veract_replication::{Admission, Application, Prepared, Replica};
use veract_store::Store;

use self::maintenance::report_background_error;
use crate::{
    Context, Input,
    conviction_checker::ConvictionChecker,
    cuts::{CheckedBlocks, CutLog, Cuts, seed_cut_log},
    input::LaneInput,
    jobs::{Caller, Step},
    lane::{Lane, ReplicaState},
    registry_fetcher::RegistryFetcher,
};

pub enum Completion {
    Replication(veract_replication::Completion),
    Job { lane: LaneId, kind: TaskKind, caller: Caller, step: Result<Step> },
    BlocksRead(NodeId, CutPacket),
    BlocksChecked(Vec<CheckedBlocks>),
    ConvictionChecked(Conviction, Result<()>),
    Maintenance(veract_store::Result<()>),
    Snapshot(veract_store::Result<()>),
}

impl From<veract_replication::Completion> for Completion {
    fn from(completion: veract_replication::Completion) -> Self {
        Self::Replication(completion)
    }
}

/// What the replica's log commits.
struct Lanes {
    /// Indexed by lane under cuts. Otherwise the one lane whose blocks are that log.
    lanes: Vec<Lane>,
    cuts: Option<Cuts>,
}

impl Lanes {
    fn get_lane(&mut self, id: LaneId) -> Option<&mut Lane> {
        let index = if self.cuts.is_some() { id.0.into() } else { 0 };
        self.lanes.get_mut(index).filter(|lane| lane.id() == id)
    }
}

impl Application for Lanes {
    fn apply_block(&mut self, block: &Arc<HashedBlock>) -> Result<Admission> {
        match &mut self.cuts {
            Some(cuts) => cuts.log.apply_block(&mut self.lanes, block),
            None => self.lanes[0].ledger.apply_block(block).map(|()| Admission::Applied),
        }
    }

    fn revert_after(&mut self, height: Height) {
        match &mut self.cuts {
            Some(cuts) => cuts.log.reload(&self.lanes),
            None => self.lanes[0].ledger.revert_after(height),
        }
    }
}

pub struct StorageMachine {
    node_id: NodeId,
    /// The lane of the Raft log.
    lane: LaneId,
    store: Arc<Store>,
    replica: Replica,
    committed: Lanes,
    registry_fetcher: RegistryFetcher,
    conviction_checker: ConvictionChecker,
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
        let node_id = identity.node_id;
        let shared_identity = Arc::new(identity.clone());
        let open_lane = |id, is_speculative| {
            Lane::open(shared_identity.clone(), store.clone(), registry, id, is_speculative)
        };
        let committed = if lane == LaneId::CUTS {
            seed_cut_log(&store);
            let ids = Vec::from_iter(registry.parameters().lanes());
            let mut log = CutLog::open(&store, ids.len());
            let lanes = ids.into_par_iter().map(|id| open_lane(id, is_speculative));
            let lanes = lanes.collect::<Result<Vec<_>>>()?;
            log.reload(&lanes);
            Lanes { cuts: Some(Cuts::new(log, lanes.len())), lanes }
        } else {
            Lanes { lanes: vec![open_lane(lane, false)?], cuts: None }
        };
        Ok(Self {
            node_id,
            registry_fetcher: RegistryFetcher::new(node_id),
            lane,
            replica: Replica::new(lane, identity, store.clone(), registry, seed),
            store,
            committed,
            conviction_checker: ConvictionChecker::default(),
            next_poll: 0,
            last_maintenance: Some(0),
        })
    }

    fn handle_replication(&mut self, context: &mut Context, replica: NodeId, message: Prepared) {
        let message = match self.lane {
            LaneId::CONTROL => self.conviction_checker.filter_message(context, replica, message),
            _ => Some(message),
        };
        if let Some(message) = message {
            self.replica.handle_message(context, &mut self.committed, replica, message);
        }
    }

    fn handle_lane_input(
        &mut self,
        context: &mut Context,
        from: Address,
        id: LaneId,
        input: LaneInput,
    ) {
        let Some(lane) = self.committed.get_lane(id) else { return };
        lane.needs_flush = true;
        context.select_lane(id);
        match input {
            LaneInput::Request(request_id, request) => {
                let caller = Caller { address: from, request_id };
                let result =
                    request.and_then(|request| lane.handle_request(context, caller, *request));
                caller.report_error(context, result);
            }
            LaneInput::Leader(input) => lane.handle_leader_input(context, from, input),
            // The transit time would extend a leader's own penalties with each announcement.
            LaneInput::Penalties(_) if from.peer == Peer::Node(self.node_id) => {}
            LaneInput::Penalties(penalties) => lane.merge_penalties(context.now, penalties),
        }
        context.select_lane(self.lane);
    }

    /// Passes the replica's state on to the lanes, which start or end their leaders' duties and act
    /// on newly certified blocks.
    fn follow_replica(&mut self, context: &mut Context) {
        let (replica, Lanes { lanes, cuts }) = (&mut self.replica, &mut self.committed);
        if let Some(cuts) = cuts {
            cuts.log.follow_replica(context, replica, lanes);
        }
        let state = ReplicaState {
            is_ready: replica.is_ready(),
            membership: replica.get_last_membership(),
            block_time: (replica.get_block_time(context), context.now),
        };
        lanes.iter_mut().for_each(|lane| lane.set_replica_state(state));
        if let Some(cuts) = cuts {
            cuts.follow_appointments(context, replica, lanes);
        } else {
            let lane = &mut lanes[0];
            if let Some(certificate) = replica.get_certificate()
                && certificate.vote.height != lane.certified_height()
            {
                lane.set_certificate(certificate.clone().into());
            }
            lane.commit_blocks(replica.get_committed_height());
            lane.set_leader_hint(replica.get_leader());
            lane.follow_election(context, replica.get_leading_term());
        }
        lanes.iter_mut().for_each(|lane| lane.flush(context));
        context.select_lane(self.lane);
    }

    fn run_leaders(&mut self, context: &mut Context) {
        let (replica, Lanes { lanes, cuts }) = (&mut self.replica, &mut self.committed);
        if let Some(cuts) = cuts {
            cuts.run_lane_leaders(context, replica, lanes);
            return cuts.run_proposer(context, replica, lanes);
        }
        let lane = &mut lanes[0];
        lane.run_leader(context);
        while lane.has_queued_records()
            && let Some(block) = replica.begin_block(context)
            && let Some(block) = lane.build_block(context, block)
        {
            replica.propose(block);
        }
        lane.announce_status(context);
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
            Input::Cuts(node, input) => {
                if let Lanes { lanes, cuts: Some(cuts) } = &mut self.committed {
                    cuts.handle_packet(context, &self.replica, lanes, node, input);
                }
            }
            Input::Blocks(blocks) => {
                if let Lanes { lanes, cuts: Some(cuts) } = &mut self.committed {
                    cuts.add_checked_blocks(context, lanes, vec![blocks]);
                }
            }
            Input::Lane(lane, input) => self.handle_lane_input(context, from, lane, input),
            Input::Registry(registry) => {
                registry.into_iter().for_each(|registry| context.publish_registry(registry))
            }
            Input::AcceptDataLoss => self.replica.accept_data_loss(),
        }
    }

    fn handle_completion(&mut self, context: &mut Context, completion: Completion) {
        match completion {
            Completion::Replication(completion) => {
                self.replica.handle_completion(context, &mut self.committed, completion)
            }
            Completion::Job { lane, kind, caller, step } => {
                let lane =
                    self.committed.get_lane(lane).expect("a lane of this machine ran the job");
                context.select_lane(lane.id());
                lane.finish_job(context, kind, caller, step);
                context.select_lane(self.lane);
            }
            Completion::BlocksRead(requester, answer) => {
                if let Some(cuts) = &mut self.committed.cuts {
                    cuts.fetcher.finish_read(context, requester, answer);
                }
            }
            Completion::BlocksChecked(batches) => {
                if let Lanes { lanes, cuts: Some(cuts) } = &mut self.committed {
                    cuts.block_checker.finish_task();
                    cuts.add_checked_blocks(context, lanes, batches);
                }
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
        self.committed.lanes.iter_mut().for_each(|lane| lane.handle_disconnect(peer));
        if let Peer::Node(node) = peer {
            self.replica.handle_disconnect(context, &mut self.committed, node);
            self.committed
                .cuts
                .iter_mut()
                .for_each(|cuts| cuts.handle_disconnect(context.now, node));
        }
    }

    fn flush(&mut self, context: &mut Context) {
        self.run_background_work(context);
        self.follow_replica(context);
        self.run_leaders(context);
        self.replica.flush(context, &mut self.committed);
        self.follow_replica(context);
        if let Lanes { lanes, cuts: Some(cuts) } = &mut self.committed {
            self.replica.record_write(cuts.fetcher.take_fetched_bytes());
            cuts.exchange_blocks(context, &self.replica, lanes);
        }
    }

    fn get_deadline(&self) -> Option<Instant> {
        let Lanes { lanes, cuts } = &self.committed;
        let needs_poll =
            self.lane == LaneId::CONTROL || lanes.iter().any(|lane| !lane.ledger.is_current());
        let deadlines = [
            self.replica.get_deadline(),
            cuts.as_ref().and_then(Cuts::get_deadline),
            needs_poll.then_some(self.next_poll),
        ];
        deadlines.into_iter().flatten().chain(lanes.iter().filter_map(Lane::get_deadline)).min()
    }

    fn get_status(&self) -> MachineStatus {
        let mut status = MachineStatus::from(self.replica.get_status());
        match &self.committed {
            Lanes { cuts: None, lanes } => return lanes[0].extend_status(status),
            Lanes { cuts: Some(cuts), .. }
                if !cuts.log.is_complete() && self.replica.is_member() =>
            {
                status.unready_reason =
                    Some("fetching the blocks that the disk has lost".to_owned());
            }
            _ => {}
        }
        status
    }

    fn list_lane_statuses(&self) -> Vec<(LaneId, MachineStatus)> {
        let Lanes { lanes, cuts: Some(_) } = &self.committed else { return Vec::new() };
        let shared = self.get_status();
        let build_status = |lane: &Lane| {
            let (mut status, own_gauges) = (shared.clone(), lane.list_cut_gauges());
            status.gauges.retain(|(name, _)| own_gauges.iter().all(|(own, _)| own != name));
            status.gauges.extend(own_gauges);
            (lane.id(), lane.extend_status(status))
        };
        lanes.iter().map(build_status).collect()
    }
}
