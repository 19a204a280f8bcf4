//! The replica of the log of cuts, which follows all data lanes and selects their leaders.

use std::sync::Arc;

use parking_lot::Mutex;
use rayon::prelude::*;
use veract_archive::Archive;
use veract_log_store::LaneOutline;
use veract_packets::{CutPacket, ValidatorPacket};
use veract_protocol::{
    Certificate, HashedBlock, Height, LaneId, Registry, RegistryVersion, Result,
};
use veract_replication::{Admission, Application, BaseOffer, Replica};
use veract_state_machine::{Address, Instant, MachineStatus, Peer};

use super::{job::StorageJob, maintenance::Maintenance};
use crate::{
    Completion, Context, Input,
    cuts::{CutLog, Cuts, FollowedLane, base, seed_cut_log},
    shared_lane::{ReplicaState, SharedNode},
    validators::ValidatorDuties,
};

/// What the replica's log commits.
struct Lanes {
    /// Indexed by lane.
    lanes: Vec<FollowedLane>,
    cuts: Cuts,
    archive: Option<Arc<Archive>>,
}

impl Lanes {
    /// Replays the lanes of `registry` that are not open yet. Blocking.
    fn open_lanes(
        &mut self,
        node: &SharedNode,
        registry: &Registry,
        replica_state: &Arc<Mutex<ReplicaState>>,
    ) -> Result<()> {
        let lane_count = usize::from(registry.parameters().lane_count);
        let open_lane = |index: usize| {
            let shared = node.open_lane(registry, LaneId(index as u16), replica_state.clone())?;
            Ok(FollowedLane::new(shared, lane_count))
        };
        let indexes = (self.lanes.len()..lane_count).into_par_iter();
        self.lanes.extend(indexes.map(open_lane).collect::<Result<Vec<_>>>()?);
        self.cuts.set_lanes(&self.lanes);
        Ok(())
    }
}

impl Application for Lanes {
    fn offer_base(&self, registry: &Registry, certificate: Arc<Certificate>) -> BaseOffer {
        let offer_base =
            |archive| base::offer_base(archive, &self.cuts.log, &self.lanes, certificate);
        let archive =
            self.archive.as_deref().filter(|archive| archive.options.is_enabled(registry));
        archive.map_or(BaseOffer::Absent, offer_base)
    }

    fn install_base(&mut self, bytes: &[u8]) -> Result<()> {
        let archive = self.archive.as_deref().expect("only a node with an archive requests a base");
        let result = base::install_base(archive, &self.cuts.log, &mut self.lanes, bytes);
        self.cuts.log.reload(&self.lanes);
        result
    }

    fn apply_block(&mut self, block: &Arc<HashedBlock>) -> Result<Admission> {
        self.cuts.log.apply_block(&mut self.lanes, block)
    }

    fn revert_after(&mut self, _: Height) {
        self.cuts.log.reload(&self.lanes);
    }

    fn install_outline(
        &mut self,
        registry: &Registry,
        lane: LaneId,
        outline: LaneOutline,
    ) -> Result<()> {
        let result = match self.lanes.get_mut(usize::from(lane.0)) {
            Some(lane) => lane.install_outline(registry, outline),
            None => self.cuts.log.install_outline(outline),
        };
        self.cuts.log.reload(&self.lanes);
        result
    }

    fn needs_snapshot(&self, lane: LaneId) -> bool {
        let lane = self.lanes.get(usize::from(lane.0)).filter(|lane| !lane.can_append());
        lane.is_some_and(|lane| lane.shared.state_machine.read().needs_snapshot())
    }
}

pub struct CutMachine {
    node: Arc<SharedNode>,
    replica: Replica,
    replica_state: Arc<Mutex<ReplicaState>>,
    committed: Lanes,
    maintenance: Maintenance,
    duties: ValidatorDuties,
    /// When the replica next needs a step. Any event but a push makes that 0.
    step_deadline: Instant,
    /// That of the last step.
    registry_version: RegistryVersion,
}

impl CutMachine {
    /// Replays all data lanes. Blocking.
    pub fn open(node: &Arc<SharedNode>, registry: &Registry, seed: u64) -> Result<Self> {
        let (store, replica_state) = (node.store.clone(), Arc::default());
        seed_cut_log(&store);
        let archive = node.archive.clone();
        let accepts_base =
            archive.as_ref().is_some_and(|archive| archive.is_refilling_empty_disk());
        let cuts = Cuts::new(node.identity.clone(), CutLog::open(&store));
        let mut committed = Lanes { lanes: Vec::new(), cuts, archive };
        committed.open_lanes(node, registry, &replica_state)?;
        Ok(Self {
            replica: node
                .open_replica(registry, LaneId::CUTS, seed)
                .with_base_request(accepts_base),
            node: node.clone(),
            replica_state,
            committed,
            maintenance: Maintenance::new(store, false),
            duties: ValidatorDuties::new(node.clone()),
            step_deadline: 0,
            registry_version: registry.version(),
        })
    }

    /// Opens the lanes that the registry has added. Returns false if that has halted the node.
    fn follow_registry(&mut self, context: &mut Context) -> bool {
        let registry = &context.registry;
        if self.committed.lanes.len() >= registry.parameters().lane_count.into() {
            return true;
        }
        let result = self.committed.open_lanes(&self.node, registry, &self.replica_state);
        result.map_err(|error| context.halt(format!("cannot open an added lane: {error}"))).is_ok()
    }

    /// Retries the replay of repaired logs, and lets every lane advance its snapshot.
    fn poll_lanes(&mut self, context: &mut Context) {
        let Lanes { lanes, cuts, .. } = &mut self.committed;
        for lane in lanes.iter_mut() {
            lane.needs_commit = true;
            if lane.shared.has_damaged_rows() {
                tracing::warn!(lane = %lane.id(), "loading the admission state again after damage");
                context.count("storage_states_rebuilt", 1);
                lane.make_opaque(context);
            }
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
        let (replica, Lanes { lanes, cuts, .. }) = (&mut self.replica, &mut self.committed);
        cuts.log.follow_replica(context, replica, lanes);
        *self.replica_state.lock() = ReplicaState::new(context, replica);
        cuts.follow_leader_instances(context, replica, lanes);
    }

    /// Advances the replica, and requests the blocks that it lacks.
    fn run_step(&mut self, context: &mut Context) {
        if self.maintenance.poll_store(context) {
            self.poll_lanes(context);
        }
        self.follow_replica(context);
        let Lanes { lanes, cuts, archive } = &mut self.committed;
        let archive = archive.as_ref().filter(|archive| archive.is_refilling_empty_disk());
        self.replica.set_backfilling(
            archive.is_some_and(|archive| base::lacks_catalog(archive, &cuts.log, lanes)),
        );
        self.duties.run_step(context, &self.replica, &cuts.log, lanes);
        let leads_lane = lanes.iter().any(FollowedLane::has_active_leader);
        self.node.roles.exchange_for_cuts(&mut self.replica, leads_lane);
        cuts.sign_batches(context, lanes);
        let max_premise_age = self.node.get_max_premise_age(&context.registry);
        cuts.run_proposer(context, &mut self.replica, lanes, max_premise_age);
        self.replica.flush(context, &mut self.committed);
        self.follow_replica(context);
        let Lanes { lanes, cuts, .. } = &mut self.committed;
        self.replica.record_write(cuts.fetcher.take_fetched_bytes());
        // A new cut may have opened the generation of waiting batches.
        cuts.sign_batches(context, lanes);
        cuts.exchange_blocks(context, &self.replica, lanes);
    }

    fn compute_step_deadline(&self) -> Option<Instant> {
        let Lanes { lanes, cuts, .. } = &self.committed;
        let needs_poll = !cuts.log.is_complete() && lanes.iter().any(|lane| !lane.can_append());
        let poll_deadline = needs_poll.then_some(self.maintenance.next_poll());
        [
            self.replica.get_deadline(),
            cuts.get_deadline(),
            self.duties.get_deadline(),
            poll_deadline,
        ]
        .into_iter()
        .flatten()
        .min()
    }
}

impl StorageJob for CutMachine {
    fn handle_input(&mut self, context: &mut Context, _: Address, input: Input) {
        if !self.follow_registry(context) {
            return;
        }
        if !matches!(
            input,
            Input::Cuts(
                _,
                CutPacket::Push { .. }
                    | CutPacket::PushValidated { .. }
                    | CutPacket::Validate { .. }
            )
        ) {
            self.step_deadline = 0;
        }
        let Lanes { lanes, cuts, .. } = &mut self.committed;
        match input {
            Input::Replication(node, message) => {
                self.replica.handle_message(context, &mut self.committed, node, message)
            }
            Input::Cuts(node, packet) => {
                cuts.handle_packet(context, &self.replica, lanes, node, packet)
            }
            Input::Validators(node, ValidatorPacket::Status(readiness)) => {
                cuts.handle_validator_status(node, readiness)
            }
            Input::Validators(node, packet) => {
                self.duties.handle_packet(context, lanes, node, packet)
            }
            Input::AcceptDataLoss => {
                self.replica.accept_data_loss();
                // The poll may have ended without an override, if no disk knows that it was emptied.
                lanes.iter().for_each(|lane| lane.log.accept_archive_loss());
                if cuts.get_adoption_status().is_some() && context.registry.recovery_epoch() == 0 {
                    self.node.roles.require_first_recovery();
                }
            }
            _ => {}
        }
    }

    fn handle_completion(&mut self, context: &mut Context, completion: Completion) {
        if !matches!(completion, Completion::LanesCommitted(_)) {
            self.step_deadline = 0;
        }
        let Lanes { lanes, cuts, .. } = &mut self.committed;
        match completion {
            Completion::LanesCommitted(effects) => {
                cuts.is_committing = false;
                context.effects.extend(effects);
            }
            Completion::Replication(completion) => {
                self.replica.handle_completion(context, &mut self.committed, completion)
            }
            Completion::BlocksRead(requester, answer) => {
                cuts.block_server.finish_read(context, requester, answer)
            }
            Completion::BlocksMissed(request) => cuts.block_server.await_archive(context, *request),
            Completion::ArchiveFetched(ticket) => {
                cuts.block_server.repeat_reads(context, ticket);
                self.duties.handle_archive_fetch(context);
            }
            Completion::SnapshotRead(lane, snapshot) => {
                self.duties.finish_snapshot_read(context, &lanes[usize::from(lane.0)], snapshot)
            }
            Completion::SnapshotPartRead(node, part) => context.send(
                Address::for_node(node, LaneId::CUTS),
                veract_packets::Packet::Validators(part),
            ),
            Completion::SnapshotPartWritten => self.duties.advance_loaders(context),
            Completion::LaneReplayed(lane, outcome) => {
                self.duties.finish_replay_step(context, &mut lanes[usize::from(lane.0)], outcome)
            }
            Completion::BlocksChecked(checked) => cuts.add_checked_blocks(context, lanes, checked),
            Completion::BlocksPushed(lane, blocks) => {
                cuts.log.add_own_blocks(&mut lanes[usize::from(lane.0)], blocks)
            }
            Completion::BatchValidated(batch) => {
                lanes[usize::from(batch.header.lane.0)].signatures.add_batch(batch)
            }
            Completion::ArchiveRecords(records) => cuts.queue_archive_records(records),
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
        if !self.follow_registry(context) {
            return;
        }
        let Lanes { lanes, cuts, .. } = &mut self.committed;
        if cuts.check_blocks(context, &mut self.replica, lanes)
            || self.replica.has_certificate_query_input()
            || context.now >= self.step_deadline
            || context.registry.version() != self.registry_version
        {
            self.run_step(context);
            self.step_deadline = self.compute_step_deadline().unwrap_or(Instant::MAX);
            self.registry_version = context.registry.version();
        }
        let Lanes { lanes, cuts, .. } = &mut self.committed;
        cuts.commit_lanes(context, &self.replica, lanes);
    }

    fn get_deadline(&self) -> Option<Instant> {
        Some(self.step_deadline).filter(|time| *time < Instant::MAX)
    }

    fn get_status(&self) -> MachineStatus {
        let mut status = MachineStatus::from(self.replica.get_status());
        if !self.committed.cuts.log.is_complete() && self.replica.is_member() {
            status.unready_reason = Some("fetching the blocks that the disk has lost".to_owned());
        } else if let Some(gate) = self.committed.cuts.get_adoption_status() {
            status.unready_reason = Some(gate.to_string());
        }
        status
    }

    fn list_lane_statuses(&self) -> Vec<(LaneId, MachineStatus)> {
        let (common, unready_reason) =
            (self.replica.get_status(), self.get_status().unready_reason);
        let build_status = |lane: &FollowedLane| {
            let unready_reason = unready_reason.clone();
            let mut status =
                MachineStatus { unready_reason, ..lane.build_status(common.clone()).into() };
            let readiness = lane.get_readiness(self.replica_state.lock().is_far_behind);
            status
                .condition
                .replica
                .iter_mut()
                .for_each(|replica| replica.readiness = Some(readiness));
            status.gauges.push(("storage_validator_readiness", readiness as u64));
            (lane.id(), lane.shared.extend_status(status))
        };
        self.committed.lanes.iter().map(build_status).collect()
    }
}
