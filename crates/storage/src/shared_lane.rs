//! What the machines of one storage node share about a lane.
//!
//! One machine at a time writes a state machine: the lane's leader, or else the machine of the Raft log that
//! commits it. The request machines only read it, in short steps. Lock `state_machine` before the others.

use std::{
    collections::BTreeMap,
    sync::{Arc, OnceLock},
};

use parking_lot::{Mutex, RwLock};
use veract_archive::Archive;
use veract_log_store::{LaneLog, Store};
use veract_packets::{Holder, LaneStatus};
use veract_protocol::{
    BlockMetadata, Error, Height, Identity, LaneCertificate, LaneId, LaneValidators, NodeId,
    NodeRole, Registry, RegistryUpdate, RegistryVersion, Result, Timestamp,
    admission::{CacheLimits, ShardState},
    ensure, get_term_epoch,
};
use veract_replication::{DEFAULT_MAX_FAN_OUT, DiskOrigin, ObservedCertificates, Replica};
use veract_state_machine::{Context, Instant, MachineStatus, Peer};

use crate::{
    lane_record::LaneRecord, node_roles::NodeRoles, reader::Reader, state_machine::LaneStateMachine,
};

/// What all machines of a storage node share.
pub struct SharedNode {
    pub identity: Identity,
    pub store: Arc<Store>,
    pub roles: NodeRoles,
    /// A Raft log with more replicas has relays.
    pub max_fan_out: usize,
    pub cache_limits: CacheLimits,
    /// That at the start of the process. It does not apply to a lane that the node joins after `gate_registry`.
    pub disk_origin: DiskOrigin,
    /// The registry when the control lane had passed its gate. It has every record from before the process.
    pub gate_registry: OnceLock<Arc<Registry>>,
    pub observed_certificates: Option<Arc<ObservedCertificates>>,
    pub archive: Option<Arc<Archive>>,
    /// The lanes whose logs have been replayed.
    lanes: RwLock<BTreeMap<LaneId, Arc<SharedLane>>>,
}

impl SharedNode {
    pub fn new(identity: Identity, store: Arc<Store>) -> Self {
        let (roles, max_fan_out) = (NodeRoles::default(), DEFAULT_MAX_FAN_OUT);
        let (disk_origin, observed_certificates, archive, lanes) = Default::default();
        Self {
            identity,
            store,
            roles,
            max_fan_out,
            cache_limits: CacheLimits::default(),
            disk_origin,
            gate_registry: OnceLock::new(),
            observed_certificates,
            archive,
            lanes,
        }
    }

    /// Returns the archive, if the network of `registry` has one.
    pub fn get_archive(&self, registry: &Registry) -> Option<&Arc<Archive>> {
        self.archive.as_ref().filter(|archive| archive.options.is_enabled(registry))
    }

    /// Returns how far below the last cut's head of its lane a premise may lie. With an archive, replicas
    /// may have deleted older hashes, and no vote waits for a fetch from the archive.
    pub fn get_max_premise_age(&self, registry: &Registry) -> Option<Height> {
        self.get_archive(registry).map(|_| self.store.get_kept_hash_count() - 1)
    }

    /// Opens the Raft log of `lane`. Blocking.
    pub fn open_replica(&self, registry: &Registry, lane: LaneId, seed: u64) -> Replica {
        let mut replica =
            Replica::new(lane, self.identity.clone(), self.store.clone(), registry, seed)
                .with_max_fan_out(registry, self.max_fan_out)
                .with_disk_origin(self.disk_origin)
                .with_observed_certificates(self.observed_certificates.clone());
        if self.has_joined_after_gate(registry, lane) {
            replica.end_disk_origin();
        }
        if self.gate_registry.get().is_some_and(|earlier| earlier.get_replicas(lane).is_empty()) {
            replica.mark_lane_as_new();
        }
        replica
    }

    /// Whether `registry` makes this node a replica of `lane`, and `gate_registry` did not.
    pub fn has_joined_after_gate(&self, registry: &Registry, lane: LaneId) -> bool {
        let is_replica =
            |registry: &Registry| registry.get_replicas(lane).contains(&self.identity.node_id);
        self.gate_registry.get().is_some_and(|earlier| !is_replica(earlier) && is_replica(registry))
    }

    /// Replays the stored blocks of lane `id`, whose Raft log publishes `replica`. Blocking.
    pub fn open_lane(
        &self,
        registry: &Registry,
        id: LaneId,
        replica: Arc<Mutex<ReplicaState>>,
    ) -> Result<Arc<SharedLane>> {
        let (log, node_id) = (self.store.open_lane(id), self.identity.node_id);
        let mut state_machine = match LaneRecord::load(&log).is_some_and(|record| record.is_opaque)
        {
            true => LaneStateMachine::open_opaque(log.clone(), registry, id, node_id)?,
            false => LaneStateMachine::open(log.clone(), registry, id, node_id)?,
        };
        // A replay of deleted blocks needs the archive, whose catalog may need cuts that wait for this lane.
        if state_machine.last_height() < log.get_deleted_height() {
            state_machine.make_opaque();
        }
        self.apply_snapshot_options(&mut state_machine);
        if let Err(error) = state_machine.replay_log() {
            tracing::warn!(lane = %id, %error, "the log cannot be replayed until it is repaired");
        }
        let (state_machine, view) = (RwLock::new(state_machine), Mutex::default());
        let lane = Arc::new(SharedLane { id, log, state_machine, view, replica, node_id });
        self.lanes.write().insert(id, lane.clone());
        Ok(lane)
    }

    pub fn apply_snapshot_options(&self, state_machine: &mut LaneStateMachine) {
        state_machine.set_cache_limits(self.cache_limits);
        if let Some(byte_count) =
            self.archive.as_ref().and_then(|archive| archive.options.snapshot_bytes)
        {
            state_machine.set_snapshot_interval(byte_count);
        }
    }

    /// Refuses a compute unit's read of a data lane while this node leads a log for which all lanes
    /// wait, if the tier is wide enough for relays. The unit then asks another replica.
    pub fn check_spare_capacity(
        &self,
        registry: &Registry,
        lane: &SharedLane,
        peer: Peer,
    ) -> Result<()> {
        let is_reserved = lane.id != LaneId::CONTROL
            && self.roles.leads_shared_log()
            && registry.get_replicas(lane.id).len() > self.max_fan_out
            && peer.require_role(registry, NodeRole::Compute).is_ok()
            && lane.view.lock().backlog_bytes.is_none();
        ensure!(
            !is_reserved,
            Unavailable,
            "the leader of a shared log serves no reads of lane {}",
            lane.id
        );
        Ok(())
    }

    pub fn get_lane(&self, id: LaneId) -> Result<Arc<SharedLane>> {
        self.lanes.read().get(&id).cloned().ok_or_else(|| describe_unavailable_lane(id))
    }
}

/// The replica that commits a lane, as of its last round.
#[derive(Clone, Copy, Default)]
pub struct ReplicaState {
    /// Whether it may answer clients.
    pub is_ready: bool,
    /// Whether it lacks blocks that were certified a second ago or earlier.
    pub is_far_behind: bool,
    /// Whether its disk takes blocks with records.
    pub can_write_blocks: bool,
    /// The leader of its Raft log.
    pub leader: Option<NodeId>,
    /// The replica set of its last block, except while that block skips sets and is uncertified.
    pub membership: Option<u32>,
    /// The replica set of its last certificate.
    pub certified_membership: u32,
    /// The time that a block would have got at that instant.
    pub block_time: (Timestamp, Instant),
}

impl ReplicaState {
    pub fn new<C>(context: &Context<C>, replica: &Replica) -> Self {
        Self {
            is_ready: replica.is_ready(),
            is_far_behind: replica.is_far_behind(context),
            can_write_blocks: replica.can_write_blocks(true),
            leader: replica.get_leader(),
            membership: replica.get_reportable_membership(),
            certified_membership: replica.get_certificate().map_or(0, |last| last.vote.membership),
            block_time: (replica.get_block_time(context), context.now),
        }
    }
}

/// The state of a lane that does not follow from its blocks.
#[derive(Default)]
pub struct LaneView {
    pub certificate: Option<Arc<LaneCertificate>>,
    pub leader_hint: Option<NodeId>,
    /// Those of the last cut.
    pub validators: LaneValidators,
    /// The bytes of the records that wait for a block; `None` unless this node leads the lane.
    pub backlog_bytes: Option<usize>,
    /// The request machines that hold requests until the lane's next commits.
    pub waiting_machines: Vec<LaneId>,
    /// The leader appends a block, even an empty one, if its last is earlier than this.
    pub required_block_time: Timestamp,
    /// The lane's height in the last cut of this node's log. It has voted for no later block. `None`
    /// without cuts, or while that is unknown.
    pub cut_height: Option<Height>,
}

pub struct SharedLane {
    pub id: LaneId,
    pub log: LaneLog,
    pub state_machine: RwLock<LaneStateMachine>,
    pub view: Mutex<LaneView>,
    replica: Arc<Mutex<ReplicaState>>,
    pub node_id: NodeId,
}

impl SharedLane {
    pub fn get_replica_state(&self) -> ReplicaState {
        *self.replica.lock()
    }

    /// Returns the last block of `state_machine` for which this node may have voted, or a committed one.
    /// A pushed block that no cut covers may never get a certificate, as when the disks are full.
    pub fn get_voted_block(&self, state_machine: &LaneStateMachine) -> BlockMetadata {
        match self.view.lock().cut_height {
            Some(height) if height <= state_machine.committed().height => {
                *state_machine.committed()
            }
            height => (height.and_then(|height| state_machine.get_tail_block(height)))
                .map_or(*state_machine.state.metadata(), |(block, _)| block.metadata),
        }
    }

    /// The height of the last certificate.
    pub fn get_certified_height(&self) -> Height {
        self.view.lock().certificate.as_ref().map_or(0, |certificate| certificate.head().height)
    }

    /// Ignores a `certificate` below the last one. Returns whether it covers further blocks.
    pub fn set_certificate(&self, certificate: LaneCertificate) -> bool {
        let get_heights =
            |held: &LaneCertificate| (held.certificate.vote.height, held.head().height);
        let (heights, mut view) = (get_heights(&certificate), self.view.lock());
        let last_heights = view.certificate.as_deref().map(get_heights);
        if last_heights <= Some(heights) {
            view.certificate = Some(Arc::new(certificate));
        }
        last_heights.is_none_or(|(_, height)| height < heights.1)
    }

    /// Returns the view of the certified log, unless this replica must not answer yet.
    pub fn get_reader(&self, state_machine: &LaneStateMachine) -> Result<Reader> {
        match state_machine.is_opaque() {
            true => Err(describe_unavailable_lane(self.id)),
            false => self.get_block_reader(state_machine),
        }
    }

    /// Like [`Self::get_reader`], also for an opaque lane, in which every search of the index fails.
    pub fn get_block_reader(&self, state_machine: &LaneStateMachine) -> Result<Reader> {
        let is_ready = state_machine.can_append() && self.get_replica_state().is_ready;
        let reader = self.get_ungated_reader().filter(|_| is_ready);
        reader.ok_or_else(|| describe_unavailable_lane(self.id))
    }

    /// Whether the admission state needs a file of rows that is damaged.
    pub fn has_damaged_rows(&self) -> bool {
        self.log.may_have_damaged_rows() && self.state_machine.read().row_files().is_damaged()
    }

    /// Whether this node lacks the lane's state, or its index while validators are named.
    pub fn needs_validators(&self) -> bool {
        let has_names = self.view.lock().validators.is_named();
        self.state_machine.read().is_opaque() || has_names && !self.log.is_index_complete()
    }

    /// Returns the validators in the generation of the last cut except this node, each once.
    pub fn list_other_validators(&self, registry: &Registry) -> Vec<NodeId> {
        let mut nodes =
            self.get_validators().unwrap_or_else(|| registry.get_replicas(self.id).to_vec());
        nodes.sort_unstable();
        nodes.dedup();
        nodes.retain(|node| *node != self.node_id);
        nodes
    }

    /// Refuses a read while this replica catches up, so that its caller asks another at once.
    pub fn check_lag(&self) -> Result<()> {
        let is_behind =
            self.get_replica_state().is_far_behind && self.view.lock().backlog_bytes.is_none();
        match is_behind || self.is_recovery_unrecorded() {
            true => Err(describe_unavailable_lane(self.id)),
            false => Ok(()),
        }
    }

    /// Returns the certified registry records after `version`. Unlike other reads it ignores the
    /// restart gate: an update proves itself, and its receiver may need it to form a quorum.
    pub fn read_registry_update(&self, version: RegistryVersion) -> Result<Option<RegistryUpdate>> {
        let Some(reader) = self.get_ungated_reader() else { return Ok(None) };
        let registry_log = self.state_machine.read().registry_log.clone();
        reader.read_registry_update(&registry_log, version)
    }

    /// Returns the validators in the generation of the last cut, or `None` if all replicas validate.
    pub fn get_validators(&self) -> Option<Vec<NodeId>> {
        self.view.lock().validators.get_lane(self.id).map(<[_]>::to_vec)
    }

    /// Whether `registry` makes this node a replica of the lane.
    pub fn is_replica(&self, registry: &Registry) -> bool {
        registry.get_replicas(self.id).contains(&self.node_id)
    }

    pub fn get_leader_id(&self) -> Option<NodeId> {
        let view = self.view.lock();
        view.leader_hint.filter(|leader| *leader != self.node_id || view.backlog_bytes.is_some())
    }

    pub fn get_block_time(&self, state_machine: &LaneStateMachine, now: Instant) -> Timestamp {
        let (time, instant) = self.get_replica_state().block_time;
        time.saturating_add(now.saturating_sub(instant)).max(state_machine.state.metadata().time)
    }

    pub fn build_status(
        &self,
        state_machine: &LaneStateMachine,
        registry: &Registry,
        now: Instant,
    ) -> LaneStatus {
        // An opaque lane has no shards, so its list is empty.
        let mut holders = vec![None; state_machine.state.shards().len()];
        for grant in state_machine.state.grants().values().map(|active| &active.grant) {
            for shard in &grant.shards {
                holders[registry.parameters().get_shard_index(*shard)] =
                    Some(Holder { scheduler: grant.scheduler, epoch: grant.epoch });
            }
        }
        LaneStatus {
            leader: self.get_leader_id(),
            height: state_machine.committed().height,
            certified_time: state_machine.committed().time,
            time: self.get_block_time(state_machine, now),
            registry_version: registry.version(),
            holders,
        }
    }

    /// Adds this lane's state to the `status` of the replica that commits it.
    pub fn extend_status(&self, mut status: MachineStatus) -> MachineStatus {
        let state_machine = self.state_machine.read();
        if !state_machine.can_append() {
            status.unready_reason = Some("waiting for the repair of damaged blocks".to_owned());
        } else if self.get_replica_state().is_ready && self.get_ungated_reader().is_none() {
            status.unready_reason.get_or_insert("waiting for the first cut".to_owned());
        }
        let process_count =
            state_machine.state.shards().iter().map(|shard| shard.process_count() as u64);
        let resident_counts =
            state_machine.state.shards().iter().flat_map(ShardState::resident_counts);
        let registry_version = state_machine.get_registry_version();
        let backlog_bytes = self.view.lock().backlog_bytes.unwrap_or(0) as u64;
        if let Some(replica) = &mut status.condition.replica {
            (replica.registry_version, replica.backlog_bytes) = (registry_version, backlog_bytes);
        }
        status.gauges.extend([
            ("storage_processes", process_count.sum()),
            ("storage_resident_rows", resident_counts.sum::<usize>() as u64),
            ("storage_row_file_bytes", state_machine.row_files().list_sizes().iter().sum()),
            ("storage_registry_version", registry_version),
            ("storage_backlog_bytes", backlog_bytes),
        ]);
        status
    }

    /// Whether the control lane has a certificate of a new history, and not yet the record that starts it.
    /// A client would sign its commands for the abandoned one.
    fn is_recovery_unrecorded(&self) -> bool {
        let get_certified_epoch = || {
            let certificate = self.view.lock().certificate.clone();
            certificate.map_or(0, |last| get_term_epoch(last.certificate.vote.term))
        };
        self.id == LaneId::CONTROL
            && get_certified_epoch()
                > self.state_machine.read().registry_log.registry().recovery_epoch()
    }

    fn get_ungated_reader(&self) -> Option<Reader> {
        let certificate = self.view.lock().certificate.clone()?;
        Some(Reader::new(self.log.clone(), certificate))
    }
}

fn describe_unavailable_lane(id: LaneId) -> Error {
    Error::Unavailable(format!("replica of lane {id} has not caught up"))
}
