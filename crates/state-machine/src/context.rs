//! What a machine receives from its host, and the effects that it returns.

use std::sync::Arc;

use veract_packets::{Packet, Request, Response};
use veract_protocol::{Error, LaneId, NodeId, NodeRole, Registry, Result, Timestamp};

use crate::Instant;

/// The authenticated other end of a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Peer {
    Node(NodeId),
    /// An anonymous connection. The host never reuses the number.
    Client(u64),
    /// The operator of this node.
    Operator,
}

impl Peer {
    /// Returns the peer's node id if it is a node of `role`.
    pub fn require_role(self, registry: &Registry, role: NodeRole) -> Result<NodeId> {
        match self {
            Self::Node(id) => registry.get_key(id, role).map(|_| id),
            _ => Err(Error::Unauthorized(format!("sender is not a registered {role} node"))),
        }
    }
}

/// One machine of a peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Address {
    pub peer: Peer,
    pub lane: LaneId,
}

impl Address {
    pub fn for_node(node: NodeId, lane: LaneId) -> Self {
        Self { peer: Peer::Node(node), lane }
    }
}

/// The worker pool that runs a task. Tasks of one kind never wait for those of another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TaskKind {
    /// An fsync on the message path.
    Sync,
    /// A disk read, or the encoding of a large answer.
    Read,
    /// CPU work for which someone waits: verification, compilation.
    Compute,
    /// The check of a replica's blocks. It leaves a quarter of the cores to the machines' threads.
    BlockCheck,
    /// Guest code of the owner with this tag. No owner occupies the whole pool.
    Execution(u64),
    /// Work for which nobody waits: sealing, snapshots, checkpoints.
    Background,
    /// A read whose cost an anonymous caller chooses.
    ExpensiveRead,
    /// The compilation of a module for which that takes seconds.
    SlowCompilation,
    /// CPU work for which a cascade waits once, and which yields to the work of each hop.
    Bulk,
    /// The encoding or verification of a file of the archive, which takes up to seconds.
    Coding,
    /// A read or write of a compute unit's local states, or the write of a storage node's local copy of an
    /// archive file. A hung disk blocks only these.
    StateStore,
}

pub enum Effect<C> {
    /// Sends a packet, connecting if necessary. Delivery is not guaranteed.
    Send(Address, Packet),
    /// Sends one packet to the source lane's machine on each node, encoding it once.
    Broadcast(Vec<NodeId>, Packet),
    /// Passes a value to `Machine::handle_completion` of another machine of this node, in order
    /// and without loss.
    SendLocal(LaneId, C),
    /// Makes this lane the source of the round's later packets, in a machine with several lanes.
    SelectLane(LaneId),
    /// Runs a task and passes its result to `Machine::handle_completion`.
    Spawn(TaskKind, Box<dyn FnOnce() -> C + Send>),
    /// Makes a registry current for the whole node, unless a later version already is.
    PublishRegistry(Arc<Registry>),
    /// Adds to the counter with this metric name.
    Count(&'static str, u64),
    /// Stops the node for this reason, without performing any later effect.
    Halt(String),
}

/// Limits of [`Context::utilization_percent`].
const SATURATED_PERCENT: u8 = 90;
const SPARE_TIME_PERCENT: u8 = 75;

/// The inputs and outputs of calls to a machine whose completion type is `C`.
pub struct Context<C> {
    /// For timeouts.
    pub now: Instant,
    /// The wall clock, which may jump in either direction.
    pub wall_time: Timestamp,
    /// The microseconds for which a runnable thread of this node has recently waited for a core, on
    /// average. See [`WakeupMeter`](crate::WakeupMeter).
    pub wakeup_latency: u32,
    /// The part of the recent time that this machine has spent in its calls. It is 0 in the simulator.
    pub utilization_percent: u8,
    pub registry: Arc<Registry>,
    /// The host performs these in order.
    pub effects: Vec<Effect<C>>,
}

impl<C> Context<C> {
    pub fn new(now: Instant, wall_time: Timestamp, registry: Arc<Registry>) -> Self {
        Self {
            now,
            wall_time,
            wakeup_latency: 0,
            utilization_percent: 0,
            registry,
            effects: Vec::new(),
        }
    }

    /// Whether the machine is so busy that a backlog would hardly shrink.
    pub fn is_saturated(&self) -> bool {
        self.utilization_percent >= SATURATED_PERCENT
    }

    /// Whether the machine has time for work that nobody waits for.
    pub fn has_spare_time(&self) -> bool {
        self.utilization_percent < SPARE_TIME_PERCENT
    }

    pub fn send(&mut self, to: Address, packet: Packet) {
        self.effects.push(Effect::Send(to, packet));
    }

    pub fn broadcast(&mut self, nodes: Vec<NodeId>, packet: Packet) {
        self.effects.push(Effect::Broadcast(nodes, packet));
    }

    pub fn send_local(&mut self, machine: LaneId, message: C) {
        self.effects.push(Effect::SendLocal(machine, message));
    }

    pub fn select_lane(&mut self, lane: LaneId) {
        self.effects.pop_if(|effect| matches!(effect, Effect::SelectLane(_)));
        self.effects.push(Effect::SelectLane(lane));
    }

    pub fn send_request(&mut self, to: Address, id: u64, request: Request) {
        self.send(to, Packet::Request { id, request: Box::new(request) });
    }

    pub fn send_response(&mut self, to: Address, id: u64, response: Result<Response>) {
        self.send(to, Packet::Response { id, response: Box::new(response) });
    }

    pub fn spawn(&mut self, kind: TaskKind, task: impl FnOnce() -> C + Send + 'static) {
        self.effects.push(Effect::Spawn(kind, Box::new(task)));
    }

    pub fn publish_registry(&mut self, registry: Arc<Registry>) {
        if registry.is_later_than(&self.registry) {
            self.registry = registry.clone();
            self.effects.push(Effect::PublishRegistry(registry));
        }
    }

    pub fn count(&mut self, name: &'static str, amount: u64) {
        self.effects.push(Effect::Count(name, amount));
    }

    pub fn halt(&mut self, reason: impl ToString) {
        self.effects.push(Effect::Halt(reason.to_string()));
    }
}
