//! One lane on one storage node: connects its ledger, its leader's duties and requests.

mod leading;
mod serving;

use std::sync::Arc;

use veract_machine::{Instant, MachineStatus, Peer, TaskKind};
use veract_protocol::{
    Error, Height, Identity, LaneCertificate, LaneId, NodeId, Registry, RegistryUpdate,
    RegistryVersion, Result, Timestamp,
    wire::{Holder, LaneStatus, Penalty},
};
use veract_store::Store;

use crate::{
    Completion, Context, deferred_steps::DeferredSteps, jobs::JobQueues, leader::Leader,
    ledger::Ledger, penalties::Penalties, process_ranking::ProcessRanking, reader::Reader,
    slot_waiters::SlotWaiters,
};

/// What a lane knows of the replica that commits it.
#[derive(Clone, Copy, Default)]
pub struct ReplicaState {
    /// Whether it may answer clients.
    pub is_ready: bool,
    /// The replica set of its last block.
    pub membership: u32,
    /// The time that a block would have got at that instant.
    pub block_time: (Timestamp, Instant),
}

pub struct Lane {
    pub ledger: Ledger,
    /// Whether [`Lane::flush`] may have work, other than a leader's.
    pub needs_flush: bool,
    identity: Arc<Identity>,
    store: Arc<Store>,
    replica: ReplicaState,
    certificate: Option<Arc<LaneCertificate>>,
    leader_hint: Option<NodeId>,
    leader: Option<Leader>,
    is_speculative: bool,
    penalties: Penalties,
    jobs: JobQueues,
    process_ranking: ProcessRanking,
    slot_waiters: SlotWaiters,
    deferred_steps: DeferredSteps,
}

impl Lane {
    /// Replays the stored blocks. Blocking.
    pub fn open(
        identity: Arc<Identity>,
        store: Arc<Store>,
        registry: &Registry,
        id: LaneId,
        is_speculative: bool,
    ) -> Result<Self> {
        let mut ledger = Ledger::open(store.open_lane(id), registry, id, identity.node_id)?;
        if let Err(error) = ledger.replay_log() {
            tracing::warn!(lane = %id, %error, "the log cannot be replayed until it is repaired");
        }
        Ok(Self {
            ledger,
            needs_flush: true,
            identity,
            store,
            replica: ReplicaState::default(),
            certificate: None,
            leader_hint: None,
            leader: None,
            is_speculative,
            penalties: Penalties::default(),
            jobs: JobQueues::new(id),
            process_ranking: ProcessRanking::default(),
            slot_waiters: SlotWaiters::default(),
            deferred_steps: DeferredSteps::default(),
        })
    }

    pub fn id(&self) -> LaneId {
        self.ledger.lane()
    }

    pub fn set_replica_state(&mut self, state: ReplicaState) {
        self.replica = state;
    }

    pub fn set_leader_hint(&mut self, leader: Option<NodeId>) {
        self.leader_hint = leader;
    }

    /// The height of the last certificate.
    pub fn certified_height(&self) -> Height {
        self.certificate.as_ref().map_or(0, |certificate| certificate.head().height)
    }

    /// Ignores a `certificate` below the last one.
    pub fn set_certificate(&mut self, certificate: LaneCertificate) {
        let last_height = self.certificate.as_ref().map(|last| last.certificate.vote.height);
        self.needs_flush |= certificate.head().height > self.certified_height();
        if last_height <= Some(certificate.certificate.vote.height) {
            self.certificate = Some(Arc::new(certificate));
        }
    }

    /// Marks the blocks up to `height` as irreversible.
    pub fn commit_blocks(&mut self, height: Height) {
        if height > self.ledger.committed().height {
            self.ledger.log.set_committed_height(height);
            self.needs_flush = true;
        }
    }

    pub fn merge_penalties(&mut self, now: Instant, penalties: Vec<Penalty>) {
        self.penalties.merge_penalties(now, penalties);
    }

    pub fn handle_disconnect(&mut self, peer: Peer) {
        match (peer, &mut self.leader) {
            (Peer::Node(node), Some(leader)) => leader.handle_disconnect(&self.ledger, node),
            (Peer::Node(_), None) => {}
            _ => self.jobs.remove_client_reads(peer),
        }
    }

    /// Acts on newly committed blocks, and starts the work that is due.
    pub fn flush(&mut self, context: &mut Context) {
        if !std::mem::take(&mut self.needs_flush) && self.leader.is_none() {
            return;
        }
        context.select_lane(self.id());
        self.announce_commits(context);
        self.jobs.start_jobs(context);
        if let Some(write_snapshot) = self.ledger.take_snapshot_task() {
            context.spawn(TaskKind::Background, || Completion::Snapshot(write_snapshot()));
        }
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        self.leader.as_ref()?.get_deadline()
    }

    /// Adds this lane's state to the `status` of the replica that commits it.
    pub fn extend_status(&self, mut status: MachineStatus) -> MachineStatus {
        if !self.ledger.is_current() {
            status.unready_reason = Some("waiting for the repair of damaged blocks".to_owned());
        } else if self.replica.is_ready && self.certificate.is_none() {
            status.unready_reason = Some("waiting for the first cut".to_owned());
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

    /// Returns the gauges in which a lane under cuts differs from the replica that commits it.
    pub fn list_cut_gauges(&self) -> [(&'static str, u64); 5] {
        [
            ("replication_term", self.ledger.state.metadata().term),
            ("replication_is_leader", self.leader.is_some().into()),
            ("replication_last_height", self.ledger.last_height()),
            ("replication_certified_height", self.certified_height()),
            ("replication_damaged_ranges", self.ledger.log.get_damaged_ranges().len() as u64),
        ]
    }

    fn announce_commits(&mut self, context: &mut Context) {
        let reader = self.get_reader().ok();
        // A leader announces each block as it commits it, for which it needs the certificate.
        let committed_height = match (&self.leader, &reader) {
            (Some(_), Some(reader)) => reader.height(),
            _ => self.ledger.log.get_committed_height(),
        };
        let blocks = match self.ledger.commit_blocks(committed_height) {
            Ok(blocks) => blocks,
            Err(error) => {
                return context.halt(format!("a committed registry record is invalid: {error}"));
            }
        };
        if self.id() == LaneId::CONTROL {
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

    /// Returns the view of the certified log, unless this replica must not answer yet.
    fn get_reader(&self) -> Result<Reader> {
        let certificate =
            self.certificate.as_ref().filter(|_| self.replica.is_ready && self.ledger.is_current());
        let certificate = certificate.ok_or_else(|| {
            Error::Unavailable(format!("replica of lane {} has not caught up", self.id()))
        })?;
        Ok(Reader { log: self.ledger.log.clone(), certificate: certificate.clone() })
    }

    /// Returns the certified registry records after `version`. Unlike other reads it ignores the
    /// restart gate: an update proves itself, and its receiver may need it to form a quorum.
    fn read_registry_update(&self, version: RegistryVersion) -> Result<Option<RegistryUpdate>> {
        let Some(certificate) = self.certificate.clone() else { return Ok(None) };
        let reader = Reader { log: self.ledger.log.clone(), certificate };
        reader.read_registry_update(&self.ledger.registry_log, version)
    }

    fn get_leader_id(&self) -> Option<NodeId> {
        self.leader_hint.filter(|leader| *leader != self.identity.node_id || self.leader.is_some())
    }

    fn get_block_time(&self, now: Instant) -> Timestamp {
        let (time, instant) = self.replica.block_time;
        time.saturating_add(now - instant).max(self.ledger.state.metadata().time)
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
            time: self.get_block_time(context.now),
            registry_version: context.registry.version(),
            holders,
        }
    }
}
