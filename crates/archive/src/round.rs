//! The inputs and outputs of one call of the machine, which all its parts share.

use std::sync::Arc;

use veract_log_store::StoreError;
use veract_packets::Packet;
use veract_protocol::{Bytes, LaneId, MILLISECOND, NodeId, Registry, SECOND, Timestamp, encode};
use veract_state_machine::{Context, Instant, TaskKind};

use crate::{
    archive::Archive,
    catalog::Catalog,
    error::{ArchiveError, Result},
    message::Body,
    record::ArchiveRecord,
    task::{Completion, ResumableTask, TaskResult},
};

/// The machine polls the log of cuts and its own timers at this interval.
pub const TICK_INTERVAL: u64 = 100 * MILLISECOND;
/// The time after which a message, a record or a failed task is repeated.
pub const RETRY_INTERVAL: u64 = SECOND;
/// The time after which a transfer, or a step of a first attempt at a version, is given up.
pub const STEP_TIMEOUT: u64 = 10 * SECOND;

/// This node's replica of the log of cuts.
#[derive(Clone, Copy, Debug, Default)]
pub struct ReplicaView {
    /// Whether it is past its restart gate, and not far behind.
    pub is_current: bool,
    pub leader: Option<NodeId>,
    /// The replica set of its last certificate.
    pub membership: u32,
    /// No minority's clocks move it.
    pub block_time: Timestamp,
}

type Task = Box<dyn FnOnce(&Archive) -> TaskResult + Send>;

pub struct Round {
    pub now: Instant,
    pub registry: Arc<Registry>,
    pub archive: Arc<Archive>,
    pub catalog: Arc<Catalog>,
    pub replica: ReplicaView,
    packets: Vec<(Vec<NodeId>, Bytes)>,
    tasks: Vec<(TaskKind, Task)>,
    counts: Vec<(&'static str, u64)>,
    records: Vec<Bytes>,
}

impl Round {
    pub fn new<C>(context: &Context<C>, archive: Arc<Archive>, replica: ReplicaView) -> Self {
        let (packets, tasks, counts, records) = Default::default();
        let (now, registry, catalog) =
            (context.now, context.registry.clone(), archive.get_catalog());
        Self { now, registry, archive, catalog, replica, packets, tasks, counts, records }
    }

    pub fn node_id(&self) -> NodeId {
        self.archive.identity.node_id
    }

    /// The replica sets from the certified one on.
    pub fn active_sets(&self) -> &[Vec<NodeId>] {
        let sets = self.registry.get_replica_sets(LaneId::CUTS);
        sets.get(self.replica.membership as usize..).unwrap_or_default()
    }

    /// Whether this node has to hold fragments. One that has left only serves those that it has.
    pub fn is_member(&self) -> bool {
        self.active_sets().iter().any(|set| set.contains(&self.node_id()))
    }

    pub fn send(&mut self, node: NodeId, body: &Body) {
        self.broadcast(vec![node], body);
    }

    pub fn broadcast(&mut self, nodes: Vec<NodeId>, body: &Body) {
        self.packets.push((nodes, encode(body).into()));
    }

    pub fn spawn(
        &mut self,
        kind: TaskKind,
        task: impl FnOnce(&Archive) -> TaskResult + Send + 'static,
    ) {
        self.tasks.push((kind, Box::new(task)));
    }

    /// Runs `task` until it no longer lacks bytes of the archive, and passes its result to `finish`.
    pub fn spawn_resumable<T: 'static>(
        &mut self,
        mut task: impl FnMut(&Archive) -> Result<T> + Send + 'static,
        finish: impl Fn(Result<T>) -> TaskResult + Send + 'static,
    ) {
        let archive = self.archive.clone();
        self.resume_task(Box::new(move || match task(&archive) {
            Err(ArchiveError::Store(StoreError::Fetching)) => None,
            result => Some(finish(result)),
        }));
    }

    pub fn resume_task(&mut self, mut task: ResumableTask) {
        self.spawn(TaskKind::Coding, move |_| task().unwrap_or(TaskResult::Suspended(task)));
    }

    pub fn count(&mut self, name: &'static str, amount: u64) {
        self.counts.push((name, amount));
    }

    pub fn propose(&mut self, record: &ArchiveRecord) {
        self.records.push(record.to_bytes());
    }

    /// Moves the effects to `context`, and returns the records for the log of cuts.
    pub fn finish<C: From<Completion>>(&mut self, context: &mut Context<C>) -> Vec<Bytes> {
        for (nodes, bytes) in self.packets.drain(..) {
            context.select_lane(LaneId::CUTS);
            context.broadcast(nodes, Packet::Archive(bytes));
        }
        for (kind, task) in self.tasks.drain(..) {
            let archive = self.archive.clone();
            context.spawn(kind, move || Completion(task(&archive)).into());
        }
        self.counts.drain(..).for_each(|(name, amount)| context.count(name, amount));
        std::mem::take(&mut self.records)
    }
}
