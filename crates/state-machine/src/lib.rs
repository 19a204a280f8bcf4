//! The interface between protocol logic and its host.
//!
//! A node runs one [`Machine`] per lane. A machine performs no I/O and reads no clock: it takes
//! inputs and a [`Context`], and leaves [`Effect`]s in the context. The node runtime and the
//! simulator host the same machines.

mod base_latency;
mod context;
mod fair_queue;
mod histogram;
mod leader_tracker;
mod pacer;
mod registry_follower;
mod scheduler_probe;
mod stall_detector;
mod status;
mod wakeup_meter;

pub use base_latency::BaseLatency;
pub use context::*;
pub use fair_queue::{FairQueue, FlowItems};
pub use histogram::*;
pub use leader_tracker::LeaderTracker;
pub use pacer::Pacer;
pub use registry_follower::{
    CONTROL_HEARTBEAT_INTERVAL, RegistryFollower, report_high_wakeup_latency,
};
pub use scheduler_probe::ISOLATION_ROUND_COUNT;
pub use stall_detector::{StallDetector, StallHistory};
pub use status::{
    ASSIGNED_MESSAGE_COUNTER, ComputeCondition, LOAD_FAILURE_COUNTER, LaneCondition, MachineStatus,
    ReplicaCondition, SchedulerCondition, Violation, ViolationCount,
};
use veract_packets::Packet;
use veract_protocol::{LaneId, NodeRole, Registry};
pub use wakeup_meter::{WAKEUP_INTERVAL, WakeupMeter, is_stalling};

/// Microseconds on a clock that never goes back, from an arbitrary origin.
pub type Instant = u64;

/// The part of a node that its machines share.
pub trait Role: Send + Sync + 'static {
    type Machine: Machine;

    /// The role of the nodes whose packets pass a machine's backlog from all other peers.
    const PRIORITY_ROLE: Option<NodeRole> = None;

    /// Returns the lanes whose machines must run under `registry`. The host calls it at start and
    /// after each registry change. It also creates any other machine when its first event
    /// arrives. Machines run until the node stops.
    fn list_lanes(&self, registry: &Registry) -> Vec<LaneId>;

    /// Returns the machine that handles `packet`, which `peer` has addressed to `lane`; `None` if
    /// the network has no such lane. A role may give a job a machine of its own, under an id that
    /// is no lane of the network.
    fn route_packet(
        &self,
        registry: &Registry,
        _peer: Peer,
        lane: LaneId,
        _packet: &Packet,
    ) -> Option<LaneId> {
        (lane == LaneId::CONTROL || lane.0 < registry.parameters().lane_count).then_some(lane)
    }

    /// Creates the machine for `lane`; it may block on the disk. `seed` differs on every start.
    /// An error stops the node.
    fn create_machine(
        &self,
        lane: LaneId,
        registry: &Registry,
        seed: u64,
    ) -> veract_protocol::Result<Self::Machine>;
}

/// One lane's protocol logic on one node.
///
/// The host makes any number of `handle_*` calls and then calls [`Machine::flush`], so that batches
/// grow with load. It also calls `flush` after creation, after a registry change, and when
/// [`Machine::get_deadline`] has passed.
pub trait Machine: Send + 'static {
    /// A packet after [`Machine::prepare`].
    type Input: Send + 'static;
    /// The result of a task given to [`Context::spawn`], or a message from [`Context::send_local`].
    type Completion: Send + 'static;

    /// Does the work on a packet for `lane` that needs no machine state, such as signature checks.
    /// The host runs it concurrently with the machine, and keeps the order of each connection's
    /// packets for one lane. An error drops the packet.
    fn prepare(
        registry: &Registry,
        lane: LaneId,
        from: Address,
        packet: Packet,
    ) -> veract_protocol::Result<Self::Input>;

    fn handle_input(
        &mut self,
        context: &mut Context<Self::Completion>,
        from: Address,
        input: Self::Input,
    );

    fn handle_completion(
        &mut self,
        context: &mut Context<Self::Completion>,
        completion: Self::Completion,
    );

    /// Reports that a connection to `peer` closed or failed, so packets may have been lost.
    fn handle_disconnect(&mut self, context: &mut Context<Self::Completion>, peer: Peer);

    /// Sends what has accumulated and runs the timers that are due.
    fn flush(&mut self, context: &mut Context<Self::Completion>);

    /// Returns when `flush` is next due without any input. The host performs the pending effects
    /// first, so a deadline in the past yields and continues.
    fn get_deadline(&self) -> Option<Instant>;

    fn get_status(&self) -> MachineStatus;

    /// Returns the status of each other lane that this machine commits. The host adds it to that
    /// of the lane's own machine, if one runs.
    fn list_lane_statuses(&self) -> Vec<(LaneId, MachineStatus)> {
        Vec::new()
    }
}
