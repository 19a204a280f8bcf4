//! The replica of the log of cuts, which follows all data lanes and appoints their leaders.

use std::sync::Arc;

use parking_lot::Mutex;
use rayon::prelude::*;
use veract_machine::{Address, Instant, MachineStatus, Peer};
use veract_protocol::{
    HashedBlock, Height, LaneId, MILLISECOND, Registry, RegistryVersion, Result, wire::CutPacket,
};
use veract_replication::{Admission, Application, Replica};

use super::{job::StorageJob, maintenance::Maintenance};
use crate::{
    Completion, Context, Input,
    cuts::{CutLog, Cuts, FollowedLane, seed_cut_log},
    shared_lane::{ReplicaState, SharedNode},
};

/// A round commits no further lane after this many block bytes. A certificate arrives with the next
/// cut, whose fsync and vote must not wait for the commit of all lanes.
const COMMITTED_BYTES_PER_ROUND: usize = 32 << 10;
/// For this long, commits also yield to the blocks that workers are checking for the next cut.
const MAX_COMMIT_DELAY: u64 = 15 * MILLISECOND;

/// What the replica's log commits.
struct Lanes {
    /// Indexed by lane.
    lanes: Vec<FollowedLane>,
    cuts: Cuts,
}

impl Application for Lanes {
    fn apply_block(&mut self, block: &Arc<HashedBlock>) -> Result<Admission> {
        self.cuts.log.apply_block(&mut self.lanes, block)
    }

    fn revert_after(&mut self, _: Height) {
        self.cuts.log.reload(&self.lanes);
    }
}

pub struct CutMachine {
    node: Arc<SharedNode>,
    replica: Replica,
    replica_state: Arc<Mutex<ReplicaState>>,
    committed: Lanes,
    maintenance: Maintenance,
    /// When the replica next needs a step. Any event but a push makes that 0.
    step_deadline: Instant,
    /// That of the last step.
    registry_version: RegistryVersion,
    /// The lane at which the search for one to commit starts.
    next_lane_index: usize,
    /// When commits stop yielding to checks; `None` while no lane has one to make.
    commit_deadline: Option<Instant>,
}

impl CutMachine {
    /// Replays all data lanes. Blocking.
    pub fn open(node: &Arc<SharedNode>, registry: &Registry, seed: u64) -> Result<Self> {
        let (store, replica_state) = (node.store.clone(), Arc::default());
        seed_cut_log(&store);
        let ids = Vec::from_iter(registry.parameters().lanes());
        let mut log = CutLog::open(&store, ids.len());
        let open_lane =
            |id| node.open_lane(registry, id, Arc::clone(&replica_state)).map(FollowedLane::new);
        let lanes = ids.into_par_iter().map(open_lane).collect::<Result<Vec<_>>>()?;
        log.reload(&lanes);
        Ok(Self {
            replica: node.open_replica(registry, LaneId::CUTS, seed),
            node: node.clone(),
            replica_state,
            committed: Lanes { cuts: Cuts::new(log, lanes.len()), lanes },
            maintenance: Maintenance::new(store, false),
            step_deadline: 0,
            registry_version: registry.version(),
            next_lane_index: 0,
            commit_deadline: None,
        })
    }

    /// Retries the replay of repaired logs, and lets every lane advance its snapshot.
    fn poll_lanes(&mut self, context: &mut Context) {
        let Lanes { lanes, cuts } = &mut self.committed;
        for lane in lanes.iter_mut() {
            lane.needs_flush = true;
            if lane.retry_replay() {
                context.count("storage_replays_after_repair", 1);
            }
        }
        if !cuts.log.is_complete() {
            cuts.log.reload(lanes);
        }
    }

    /// Passes the replica's state on to the lanes, and starts or stops their leaders.
    fn follow_replica(&mut self, context: &mut Context) {
        let (replica, Lanes { lanes, cuts }) = (&mut self.replica, &mut self.committed);
        cuts.log.follow_replica(context, replica, lanes);
        *self.replica_state.lock() = ReplicaState::new(context, replica);
        cuts.follow_appointments(context, replica, lanes);
    }

    /// Advances the replica, and requests the blocks that it lacks.
    fn run_step(&mut self, context: &mut Context) {
        if self.maintenance.poll_store(context) {
            self.poll_lanes(context);
        }
        self.follow_replica(context);
        let Lanes { lanes, cuts } = &mut self.committed;
        let leads_lane = lanes.iter().any(FollowedLane::has_active_leader);
        self.node.roles.exchange_for_cuts(&mut self.replica, leads_lane);
        cuts.run_proposer(context, &mut self.replica, lanes);
        self.replica.flush(context, &mut self.committed);
        self.follow_replica(context);
        let Lanes { lanes, cuts } = &mut self.committed;
        self.replica.record_write(cuts.fetcher.take_fetched_bytes());
        cuts.exchange_blocks(context, &self.replica, lanes);
    }

    fn compute_step_deadline(&self) -> Option<Instant> {
        let Lanes { lanes, cuts } = &self.committed;
        let needs_poll = !cuts.log.is_complete() && lanes.iter().any(|lane| !lane.is_current());
        let poll_deadline = needs_poll.then_some(self.maintenance.next_poll());
        [self.replica.get_deadline(), cuts.get_deadline(), poll_deadline]
            .into_iter()
            .flatten()
            .min()
    }

    fn commit_lanes(&mut self, context: &mut Context) {
        let (Lanes { lanes, cuts }, mut byte_count) = (&mut self.committed, 0);
        if !lanes.iter().any(|lane| lane.needs_flush) {
            return;
        }
        let deadline = *self.commit_deadline.get_or_insert(context.now + MAX_COMMIT_DELAY);
        if cuts.is_checking_blocks() && context.now < deadline {
            return;
        }
        for _ in 0..lanes.len() {
            let index = self.next_lane_index;
            self.next_lane_index = (index + 1) % lanes.len();
            if lanes[index].needs_flush {
                byte_count += lanes[index].flush(context);
            }
            if byte_count >= COMMITTED_BYTES_PER_ROUND {
                break;
            }
        }
        self.commit_deadline.take_if(|_| lanes.iter().all(|lane| !lane.needs_flush));
    }
}

impl StorageJob for CutMachine {
    fn handle_input(&mut self, context: &mut Context, _: Address, input: Input) {
        if !matches!(input, Input::Cuts(_, CutPacket::Push { .. })) {
            self.step_deadline = 0;
        }
        let Lanes { lanes, cuts } = &mut self.committed;
        match input {
            Input::Replication(node, message) => {
                self.replica.handle_message(context, &mut self.committed, node, message)
            }
            Input::Cuts(node, packet) => {
                cuts.handle_packet(context, &self.replica, lanes, node, packet)
            }
            Input::AcceptDataLoss => self.replica.accept_data_loss(),
            _ => {}
        }
    }

    fn handle_completion(&mut self, context: &mut Context, completion: Completion) {
        self.step_deadline = 0;
        let Lanes { lanes, cuts } = &mut self.committed;
        match completion {
            Completion::Replication(completion) => {
                self.replica.handle_completion(context, &mut self.committed, completion)
            }
            Completion::BlocksRead(requester, answer) => {
                cuts.block_server.finish_read(context, requester, answer)
            }
            Completion::BlocksChecked(checked) => cuts.add_checked_blocks(context, lanes, checked),
            Completion::BlocksPushed(lane, blocks) => {
                cuts.log.add_own_blocks(&mut lanes[usize::from(lane.0)], blocks)
            }
            Completion::Maintenance(result) => self.maintenance.finish_task(context, result),
            _ => {}
        }
    }

    fn handle_disconnect(&mut self, context: &mut Context, peer: Peer) {
        if let Peer::Node(node) = peer {
            self.step_deadline = 0;
            self.replica.handle_disconnect(context, &mut self.committed, node);
            self.committed.cuts.handle_disconnect(context.now, node);
        }
    }

    fn flush(&mut self, context: &mut Context) {
        let Lanes { lanes, cuts } = &mut self.committed;
        if cuts.check_blocks(context, &self.replica, lanes)
            || context.now >= self.step_deadline
            || context.registry.version() != self.registry_version
        {
            self.run_step(context);
            self.step_deadline = self.compute_step_deadline().unwrap_or(Instant::MAX);
            self.registry_version = context.registry.version();
        }
        self.commit_lanes(context);
    }

    fn get_deadline(&self) -> Option<Instant> {
        let is_yielding = self.committed.cuts.is_checking_blocks();
        let commit = self.commit_deadline.map(|deadline| if is_yielding { deadline } else { 0 });
        commit.into_iter().chain([self.step_deadline]).min().filter(|time| *time < Instant::MAX)
    }

    fn get_status(&self) -> MachineStatus {
        let mut status = MachineStatus::from(self.replica.get_status());
        if !self.committed.cuts.log.is_complete() && self.replica.is_member() {
            status.unready_reason = Some("fetching the blocks that the disk has lost".to_owned());
        }
        status
    }

    fn list_lane_statuses(&self) -> Vec<(LaneId, MachineStatus)> {
        let common = self.get_status();
        let build_status = |lane: &FollowedLane| {
            let (mut status, own_gauges) = (common.clone(), lane.list_gauges());
            status.gauges.retain(|(name, _)| own_gauges.iter().all(|(own, _)| own != name));
            status.gauges.extend(own_gauges);
            (lane.id(), lane.shared.extend_status(status))
        };
        self.committed.lanes.iter().map(build_status).collect()
    }
}
