//! The event loop.

mod archive;
mod archive_deletion;
mod checkpoints;
mod connections;
mod jobs;
mod node;
mod transport;
mod verdict;

use std::{
    collections::{BTreeMap, BTreeSet},
    hash::{DefaultHasher, Hash, Hasher},
    sync::Arc,
};

use rand::{RngExt, SeedableRng};
use veract_packets::{Packet, Request};
use veract_protocol::{
    LaneId, NodeId, NodeRole, Registry, SECOND, Timestamp,
    testing::{START_TIME, build_genesis},
};
use veract_state_machine::{Address, Instant, Peer, TaskKind};

use self::archive::ArchiveHistory;
pub(crate) use self::node::Node;
use crate::{
    Client, Counters, Fault, FaultId, Layout, Oracle, Random,
    host::Completion,
    network::{Frame, Network},
    virtual_machines::{MODULES, VirtualMachines, get_virtual_machines},
};

pub(crate) enum Event {
    Arrival(Box<Frame>),
    Disconnect {
        node: NodeId,
        peer: Peer,
    },
    /// The connection from the first node to the second may have been silent for its timeout.
    StallTimeout(NodeId, NodeId),
    /// Dropped unless `node` is still in `generation`.
    Lane {
        node: NodeId,
        generation: u64,
        lane: LaneId,
        event: LaneEvent,
    },
    /// A job on the node's cores ends.
    Cpu(NodeId),
    ClientTick,
    FaultEnd(FaultId),
    /// The next pause of a [`Fault::Stalls`] begins.
    Stall(FaultId),
}

pub(crate) enum LaneEvent {
    Round,
    Task(TaskKind, Box<dyn FnOnce() -> Completion + Send>),
    Completion(Completion),
}

/// One simulated network. The same seed, layout and calls give the same events.
pub struct World {
    pub random: Random,
    pub oracle: Oracle,
    pub client: Client,
    pub counters: Counters,
    pub archive: ArchiveHistory,
    /// If present, collects the sender, receiver and packet of every send.
    pub recorded_packets: Option<Vec<(Address, Address, Packet)>>,
    /// If present, counts packets and operations.
    pub traffic: Option<crate::Traffic>,
    /// Adds to the delay of every fsync.
    pub extra_sync_delay: u64,
    pub(crate) now: Instant,
    pub(crate) layout: Layout,
    pub(crate) nodes: BTreeMap<NodeId, Node>,
    pub(crate) network: Network,
    pub(crate) faults: BTreeMap<FaultId, Fault>,
    /// The storage nodes that have rebuilt an admission state after damage.
    pub(crate) rebuilt_nodes: BTreeSet<NodeId>,
    virtual_machines: VirtualMachines,
    /// By due time and order of insertion.
    events: BTreeMap<(Instant, u64), Event>,
    event_count: u64,
    trace: DefaultHasher,
}

impl World {
    /// Starts every node, and uploads the example modules.
    pub fn new(seed: u64, layout: Layout) -> Self {
        let Layout { parameters, scheduler_count, compute_count, storage_count, .. } = layout;
        let genesis = build_genesis(parameters, scheduler_count, compute_count, storage_count);
        let registry = Arc::new(Registry::new(genesis).expect("the layout is valid"));
        let virtual_machines = get_virtual_machines(&parameters);
        let mut world = Self {
            random: Random::seed_from_u64(seed),
            oracle: Oracle::new(registry, virtual_machines.oracle.clone()),
            client: Client::default(),
            counters: Counters::new(),
            archive: ArchiveHistory::default(),
            recorded_packets: None,
            traffic: None,
            extra_sync_delay: 0,
            now: 0,
            layout,
            nodes: BTreeMap::new(),
            network: Network::default(),
            faults: BTreeMap::new(),
            rebuilt_nodes: BTreeSet::new(),
            virtual_machines,
            events: BTreeMap::new(),
            event_count: 0,
            trace: DefaultHasher::new(),
        };
        world.start_registered_nodes();
        world.schedule_event(0, Event::ClientTick);
        if world.layout.has_registered_sites {
            let assignments = world.layout.list_site_assignments();
            world.change_membership(veract_protocol::MembershipChange::SetSites(assignments));
        }
        for module in MODULES {
            world.client.queue_control_request(Request::UploadModule(module.bytes.into()));
        }
        world.wait_until("module upload", 30 * SECOND, |world| world.client.is_idle());
        if let Some(count) = world.layout.validator_count {
            world.change_membership(veract_protocol::MembershipChange::SetValidatorCount(count));
            world.wait_until("validator count", 30 * SECOND, |world| world.client.is_idle());
        }
        world
    }

    /// Virtual microseconds since the start.
    pub fn now(&self) -> Instant {
        self.now
    }

    /// Returns the reading of a correct wall clock.
    pub fn get_time(&self) -> Timestamp {
        START_TIME + self.now
    }

    pub fn get_count(&self, name: &str) -> u64 {
        self.counters.get(name).copied().unwrap_or(0)
    }

    /// Returns a hash of the time and route of every packet so far, and of every certified block.
    pub fn compute_fingerprint(&self) -> u64 {
        let mut hasher = self.trace.clone();
        self.oracle.list_blocks().for_each(|block| block.hash().hash(&mut hasher));
        hasher.finish()
    }

    pub fn list_nodes(&self, role: NodeRole) -> Vec<NodeId> {
        self.nodes.iter().filter(|(_, node)| node.role == role).map(|(id, _)| *id).collect()
    }

    pub fn run_for(&mut self, duration: u64) {
        let end = self.now + duration;
        while self.events.first_key_value().is_some_and(|((time, _), _)| *time <= end) {
            self.run_next_event();
        }
        self.now = end;
    }

    /// Stops directly after the event that makes `is_done` true, and returns the elapsed time.
    ///
    /// # Panics
    /// If `timeout` elapses first.
    pub fn wait_until(
        &mut self,
        description: &str,
        timeout: u64,
        is_done: impl Fn(&Self) -> bool,
    ) -> u64 {
        let start = self.now;
        while !is_done(self) {
            assert!(
                self.now <= start + timeout,
                "progress: {description} exceeded its timeout of {timeout} us\n{}",
                self.describe_nodes()
            );
            self.run_next_event();
        }
        self.now - start
    }

    pub(crate) fn add_count(&mut self, name: &'static str, amount: u64) {
        *self.counters.entry(name).or_default() += amount;
    }

    pub(crate) fn schedule_event(&mut self, time: Instant, event: Event) {
        self.event_count += 1;
        self.events.insert((time, self.event_count), event);
    }

    /// Returns a time between a quarter of `max_delay` and `max_delay` from now.
    fn draw_time(&mut self, max_delay: u64) -> Instant {
        self.now + self.random.random_range(max_delay / 4..=max_delay)
    }

    fn run_next_event(&mut self) {
        let ((time, _), event) = self.events.pop_first().expect("the client's tick repeats");
        self.now = time;
        match event {
            Event::Arrival(frame) => {
                (time, frame.from, frame.to, std::mem::discriminant(&frame.packet))
                    .hash(&mut self.trace);
                self.receive_frame(*frame);
            }
            Event::Disconnect { node, peer } => self.report_disconnect(node, peer),
            Event::Lane { node, generation, lane, event } => {
                if self.nodes[&node].generation == generation {
                    self.run_lane_event(node, lane, event);
                }
            }
            Event::StallTimeout(node, peer) => self.close_stalled_connection(node, peer),
            Event::Cpu(node) => self.finish_jobs(node),
            Event::ClientTick => self.run_client_tick(),
            Event::FaultEnd(fault) => self.end_fault(fault),
            Event::Stall(fault) => self.begin_stall(fault),
        }
    }
}
