//! Makes the lanes that this node must validate decoded and the others opaque, and tells the leaders
//! of the cuts and of the control lane what it is ready for.

use std::{collections::BTreeMap, sync::Arc};

use veract_log_store::StoredSnapshot;
use veract_packets::{VALIDATOR_STATUS_INTERVAL, ValidatorPacket};
use veract_protocol::{LaneId, NodeId, NodeStatus, Registry, SECOND};
use veract_replication::{Replica, timing::HEARTBEAT_INTERVAL};
use veract_state_machine::Instant;

use super::{
    loader::LaneLoader,
    snapshot_transfer::{SnapshotServer, send_packet},
    standby::StandbyRefresh,
};
use crate::{
    Context,
    cuts::{CutLog, FollowedLane},
    lane_replay::ReplayOutcome,
    shared_lane::SharedNode,
};

/// A lane stays decoded for this long after its last duty. The registry and the log of cuts may be a
/// moment behind, and a return would cost a replay.
const RELEASE_DELAY: u64 = 5 * SECOND;
/// A new cut leader drops what arrives before its first commit, so it gets this many early statuses.
const EARLY_STATUS_COUNT: u32 = 8;

fn is_suspended(registry: &Registry, node: NodeId) -> bool {
    registry.get_node(node).is_ok_and(|node| node.status == NodeStatus::Suspended)
}

pub struct ValidatorDuties {
    node: Arc<SharedNode>,
    loaders: BTreeMap<LaneId, LaneLoader>,
    snapshot_server: SnapshotServer,
    standby_refreshes: BTreeMap<LaneId, StandbyRefresh>,
    /// The decoded lanes without a duty, and since when.
    released_at: BTreeMap<LaneId, Instant>,
    /// `None` while every replica validates every lane.
    next_status: Option<Instant>,
    /// The last receiver in the log of cuts, and the statuses that it has been sent.
    cut_leader: (Option<NodeId>, u32),
}

impl ValidatorDuties {
    pub fn new(node: Arc<SharedNode>) -> Self {
        let (loaders, snapshot_server, released_at, next_status, cut_leader) = Default::default();
        let standby_refreshes = BTreeMap::new();
        Self {
            node,
            loaders,
            snapshot_server,
            standby_refreshes,
            released_at,
            next_status,
            cut_leader,
        }
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        self.next_status
    }

    pub fn handle_packet(
        &mut self,
        context: &mut Context,
        lanes: &[FollowedLane],
        from: NodeId,
        packet: ValidatorPacket,
    ) {
        match packet {
            ValidatorPacket::FetchSnapshot { lane, offset } => {
                if let Some(FollowedLane { log, .. }) = lanes.get(usize::from(lane.0)) {
                    self.snapshot_server.handle_request(context, (lane, log), from, offset);
                }
            }
            ValidatorPacket::SnapshotPart { lane, .. } => {
                if let Some(loader) = self.loaders.get_mut(&lane) {
                    loader.handle_part(context, from, packet);
                    loader.advance(context, &self.node);
                }
            }
            ValidatorPacket::Status(_) => {}
        }
    }

    pub fn finish_snapshot_read(
        &mut self,
        context: &mut Context,
        lane: &FollowedLane,
        snapshot: StoredSnapshot,
    ) {
        self.snapshot_server.finish_read(context, (lane.id(), &lane.log), snapshot);
    }

    pub fn advance_loaders(&mut self, context: &mut Context) {
        self.loaders.values_mut().for_each(|loader| loader.advance(context, &self.node));
    }

    pub fn handle_archive_fetch(&mut self, context: &mut Context) {
        for loader in self.loaders.values_mut() {
            loader.handle_archive_fetch();
            loader.advance(context, &self.node);
        }
    }

    pub fn finish_replay_step(
        &mut self,
        context: &mut Context,
        lane: &mut FollowedLane,
        outcome: ReplayOutcome,
    ) {
        let (id, is_assigned) = (lane.id(), self.has_duty(context, lane));
        let loader = self.loaders.get_mut(&id).expect("a loader outlasts its task");
        let state_machine = loader.finish_step(context, outcome);
        if loader.is_standby {
            return loader.advance(context, &self.node);
        }
        // An outline may have replaced the lane's state machine meanwhile.
        if is_assigned && lane.is_opaque() {
            match state_machine.map(|state_machine| lane.adopt_state_machine(*state_machine)) {
                None => return loader.advance(context, &self.node),
                Some(Err(error)) => return loader.record_failure(context, &error),
                Some(Ok(())) => {
                    tracing::info!(lane = %id, height = lane.last_height(), "validating a lane");
                    context.count("storage_lanes_decoded", 1);
                }
            }
        }
        self.loaders.remove(&id);
    }

    /// Call it in each step of the replica, before that proposes a cut.
    pub fn run_step(
        &mut self,
        context: &mut Context,
        replica: &Replica,
        log: &CutLog,
        lanes: &mut [FollowedLane],
    ) {
        let (now, registry, node_id) = (context.now, &context.registry, self.node.identity.node_id);
        self.snapshot_server.remove_expired(now);
        let is_needed = registry.has_validator_subsets()
            || log.last().is_some_and(|cut| cut.validators.is_named())
            || lanes.iter().any(FollowedLane::is_opaque)
            || is_suspended(registry, node_id);
        if !is_needed {
            // The cut leader may hold a status in which a lane is opaque.
            if self.next_status.take().is_some() {
                self.send_status(context, replica, lanes);
            }
            return;
        }
        if replica.get_leader() != self.cut_leader.0 {
            (self.cut_leader, self.next_status) = ((replica.get_leader(), 0), None);
        }
        if self.next_status.is_some_and(|due_at| now < due_at) {
            return;
        }
        let is_early = self.cut_leader.1 < EARLY_STATUS_COUNT;
        self.next_status =
            Some(now + if is_early { HEARTBEAT_INTERVAL } else { VALIDATOR_STATUS_INTERVAL });
        // Before its gate, a node may follow the cuts and the registry of any time. It then loads lanes
        // only for a deferred cut, which the gate needs and which may have no majority without it.
        if replica.is_ready() || log.lacks_admission_state() {
            let is_current = replica.is_ready()
                && !replica.is_far_behind(context)
                && log
                    .last()
                    .is_some_and(|cut| cut.generation.number == log.certified_generation());
            // A snapshot may precede the base. Without the archive, its check would fail.
            for lane in lanes.iter_mut().filter(|_| !replica.is_backfilling()) {
                self.update_mode(context, lane, is_current);
            }
        }
        if replica.is_ready() {
            self.send_status(context, replica, lanes);
        }
    }

    /// Whether the registry or the last cut makes this node a validator of `lane`.
    fn has_duty(&self, context: &Context, lane: &FollowedLane) -> bool {
        let node_id = self.node.identity.node_id;
        context.registry.is_assigned_validator(lane.id(), node_id)
            || lane.shared.get_validators().is_none_or(|validators| validators.contains(&node_id))
    }

    fn update_mode(&mut self, context: &mut Context, lane: &mut FollowedLane, is_current: bool) {
        let (id, now, has_duty) = (lane.id(), context.now, self.has_duty(context, lane));
        let standbys = context.registry.get_standbys(id).to_vec();
        // No replay crosses lost blocks, so the lane's state then needs as many copies as its blocks.
        let is_standby = standbys.contains(&self.node.identity.node_id)
            || !lane.log.list_lost_ranges().is_empty();
        lane.log.set_standby(is_standby);
        let refresh = self.standby_refreshes.entry(id).or_default();
        if let Some(snapshot_bytes) =
            self.loaders.get(&id).and_then(LaneLoader::find_standby_result)
        {
            *refresh =
                StandbyRefresh { sealed_height: lane.log.get_sealed_height(), snapshot_bytes };
        }
        let is_refreshing = is_standby && is_current && refresh.is_outdated(&self.node, &lane.log);
        let is_loading = (has_duty || is_refreshing) && lane.is_opaque();
        let is_obsolete = |loader: &LaneLoader| {
            !loader.is_running()
                && (!is_loading
                    || loader.is_standby == has_duty
                    || loader.restart_at.is_some_and(|time| time <= now))
        };
        if self.loaders.get(&id).is_some_and(is_obsolete) {
            self.loaders.remove(&id);
        }
        if is_loading {
            let create_loader = || {
                let mut sources = lane.shared.list_other_validators(&context.registry);
                // They are asked last, because their snapshots are older.
                let standbys =
                    standbys.iter().filter(|node| !is_standby && !sources.contains(node));
                sources = [Vec::from_iter(standbys.copied()), sources].concat();
                sources.retain(|node| !is_suspended(&context.registry, *node));
                let mut loader = LaneLoader::new(id, sources);
                loader.is_standby = !has_duty;
                loader
            };
            self.loaders.entry(id).or_insert_with(create_loader).advance(context, &self.node);
        }
        if has_duty || lane.is_opaque() || !is_current {
            self.released_at.remove(&id);
        } else if now >= *self.released_at.entry(id).or_insert(now) + RELEASE_DELAY {
            tracing::info!(lane = %id, "storing a lane without decoding it");
            lane.make_opaque(context);
        }
    }

    fn send_status(&mut self, context: &mut Context, replica: &Replica, lanes: &[FollowedLane]) {
        let is_far_behind = replica.is_far_behind(context);
        let get_readiness = |lane: &FollowedLane| lane.get_readiness(is_far_behind);
        let status = ValidatorPacket::Status(lanes.iter().map(get_readiness).collect());
        let control_lane = self.node.get_lane(LaneId::CONTROL).ok();
        // Silence gets this node's lanes substitutes, and keeps it from becoming one.
        let control_leader =
            control_lane.filter(|_| !replica.is_stalled()).and_then(|lane| lane.get_leader_id());
        for (leader, lane) in
            [(replica.get_leader(), LaneId::CUTS), (control_leader, LaneId::CONTROL)]
        {
            leader
                .into_iter()
                .for_each(|leader| send_packet(context, leader, lane, status.clone()));
        }
        self.cut_leader.1 = self.cut_leader.1.saturating_add(1);
    }
}
