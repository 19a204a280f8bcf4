//! Runs the only storage node of a network.

use std::{
    ops::{Deref, DerefMut},
    rc::Rc,
    sync::Arc,
};

use veract_log_store::{MemoryDisk, Store, StoreOptions};
use veract_packets::{Packet, Request, Response};
use veract_protocol::{
    testing::{TestNetwork, build_genesis, derive_key},
    *,
};
use veract_state_machine::{Address, Instant, Machine, Peer};

use crate::node::Node;

pub const LANE: LaneId = LaneId(0);
pub const CLIENT: Peer = Peer::Client(0);
pub const SCHEDULER: Peer = Peer::Node(NodeId(0));

/// Returns a network with one storage node, in which [`SCHEDULER`] has spawned one process.
pub fn build_network() -> (TestNetwork, ProcessId) {
    build_network_with(None)
}

pub fn build_network_with(replication_factor: Option<u16>) -> (TestNetwork, ProcessId) {
    let parameters =
        Parameters { lane_count: 1, shard_count: 1, replication_factor, ..Parameters::default() };
    let mut network = TestNetwork::from_genesis(build_genesis(parameters, 1, 3, 1));
    let module = network.upload_module(b"module");
    let spawn = network.sign_spawn(&derive_key("client"), ShardId(0), module, b"");
    network.append_messages(vec![spawn.clone().into()]);
    (network, spawn.target)
}

pub fn build_proposal(
    network: &mut TestNetwork,
    messages: impl IntoIterator<Item = ClientMessage>,
) -> Packet {
    let entries = messages.into_iter().map(|message| network.build_entry(message.into())).collect();
    Packet::Propose(network.build_proposal(entries).into())
}

pub fn build_store(network: &TestNetwork) -> Arc<Store> {
    build_store_with(network, StoreOptions::default())
}

pub fn build_store_with(network: &TestNetwork, options: StoreOptions) -> Arc<Store> {
    let disk = Arc::new(MemoryDisk::new(0));
    let store = Store::open(disk, network.registry.network_id(), options).unwrap();
    for (lane, blocks) in &network.lanes {
        blocks.iter().for_each(|block| store.open_lane(*lane).append(block.clone()));
    }
    store
}

pub struct Harness {
    pub store: Arc<Store>,
    /// Every packet that the node has sent to one other peer.
    pub sent_packets: Vec<Packet>,
    /// The lane to which packets go.
    pub lane: LaneId,
    node: Node,
}

impl Deref for Harness {
    type Target = Node;

    fn deref(&self) -> &Node {
        &self.node
    }
}

impl DerefMut for Harness {
    fn deref_mut(&mut self) -> &mut Node {
        &mut self.node
    }
}

impl Harness {
    /// Starts from a store that holds the blocks of `network`, which adopts those of the start.
    pub fn new(network: &mut TestNetwork, lane: LaneId) -> Self {
        let harness = Self::start_leader(build_store(network), &network.registry, lane);
        harness.copy_new_blocks(network);
        harness
    }

    /// Appends the blocks to `network` that the node has built.
    pub fn copy_new_blocks(&self, network: &mut TestNetwork) {
        for lane in network.registry.parameters().lanes() {
            let log = self.store.open_lane(lane);
            for height in network.get_height(lane) + 1..=log.get_last_height() {
                network.adopt_block(log.read_block(height).unwrap());
            }
        }
    }

    /// Starts the machine, and returns once it leads and has certified its log.
    pub fn start_leader(store: Arc<Store>, registry: &Registry, lane: LaneId) -> Self {
        let node = Node::start(store.clone(), registry, registry.get_replicas(lane)[0], lane, 0);
        Self::start_node(store, node, lane)
    }

    /// Like [`Self::start_leader`], for a `node` on `store`.
    pub fn start_node(store: Arc<Store>, node: Node, lane: LaneId) -> Self {
        let mut harness = Self { store, sent_packets: Vec::new(), lane, node };
        harness.run_for(300 * MILLISECOND);
        for machine in harness.machines.values() {
            assert_eq!(machine.get_status().unready_reason, None);
        }
        harness.sent_packets.clear();
        harness
    }

    /// Queues `packet` for the next round. An error is a failed check of its sender or signatures.
    pub fn send_packet(&mut self, peer: Peer, packet: Packet) -> Result<()> {
        self.node.receive_packet(Address { peer, lane: self.lane }, self.lane, packet)
    }

    pub fn send_request(&mut self, peer: Peer, request: Request) {
        self.send_packet(peer, Packet::Request { id: 0, request: request.into() }).unwrap();
    }

    pub fn fetch_response(&mut self, peer: Peer, request: Request) -> Result<Response> {
        self.send_request(peer, request);
        self.run_for(5 * MILLISECOND);
        self.take_responses().pop().expect("the request has a response")
    }

    pub fn take_responses(&mut self) -> Vec<Result<Response>> {
        let select_response = |packet| {
            if let Packet::Response { response, .. } = packet { Some(*response) } else { None }
        };
        self.sent_packets.drain(..).filter_map(select_response).collect()
    }

    /// Runs the machines but none of their tasks, so new blocks stay uncertified.
    pub fn flush_machine(&mut self) {
        self.node.run_rounds();
        let sent = self.node.outbox.drain(..).filter(|sent| !sent.is_broadcast);
        self.sent_packets.extend(sent.map(|sent| Rc::unwrap_or_clone(sent.packet)));
    }

    /// Advances the monotonic clock by `duration`. Tasks take no time, and the wall clock stands still.
    pub fn run_for(&mut self, duration: u64) {
        let end: Instant = self.context.now + duration;
        while self.context.now < end {
            self.flush_machine();
            if !self.node.run_tasks() {
                self.context.now += MILLISECOND;
            }
        }
    }
}
