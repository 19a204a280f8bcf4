//! A node's connections: one link per node that it talks to, and the clients that dial it.

mod client;
mod link;
mod link_history;
mod listener;
mod path;
mod udp;

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use foldhash::HashMap;
use futures::future::BoxFuture;
use parking_lot::RwLock;
use tokio::runtime::Handle;
use veract_protocol::{NetworkId, NodeId, PublicKey, SecretKey};
use veract_state_machine::Peer;

use self::link::Link;
pub use self::link_history::LinkHistory;
use self::udp::UdpEndpoint;
use crate::budget::BufferBudget;
use crate::datagram::DatagramIdentity;
use crate::error::TransportError;
use crate::handshake::{Acceptor, Connector};
use crate::quota::Quota;
use crate::sender::FrameSender;

/// Where a node listens, and the key that it must prove.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Contact {
    pub address: String,
    pub key: PublicKey,
}

/// The endpoint's owner.
///
/// Calls about one connection never overlap. Between two disconnects, each side receives a prefix of what
/// the other sent, in order. A side that loses outgoing frames is told of a disconnect afterwards.
pub trait Handler: Send + Sync + 'static {
    /// Returns the registered node that holds `key`.
    fn find_node(&self, key: &PublicKey) -> Option<NodeId>;
    /// Returns how to dial `node`, if it is registered.
    fn find_contact(&self, node: NodeId) -> Option<Contact>;
    /// Returns the runtime that reads the connection to `node`, unless that is `node_runtime`. The
    /// answer for a registered node must not change.
    fn find_runtime(&self, _node: NodeId) -> Option<Handle> {
        None
    }
    /// Takes the frames of one read. The connection is not read until the future completes, which
    /// is the backpressure. An error closes the connection.
    fn handle_frames(
        &self,
        source: Peer,
        frames: Vec<Bytes>,
    ) -> BoxFuture<'_, Result<(), TransportError>>;
    /// Returns whether `node_runtime` handles a read with frames of `byte_count` bytes itself.
    /// Otherwise `worker_runtime` does, while the other connections are read.
    fn has_time_for_frames(&self, _byte_count: usize) -> bool {
        true
    }
    /// Takes the frames of datagrams, with their senders. They have no order relative to any other
    /// frame, and no backpressure: the handler drops what it has no room for.
    fn handle_datagrams(&self, _frames: Vec<(NodeId, Bytes)>) {}
    /// Returns a frame that precedes all queued ones on a new connection to `node`.
    fn build_first_frame(&self, _node: NodeId) -> Option<Bytes> {
        None
    }
    /// Reports that `node` refused a dial because its registry does not admit this node's key.
    fn handle_key_refusal(&self, _node: NodeId) {}
    /// Reports that a connection ended or a dial failed.
    fn handle_disconnect(&self, peer: Peer);
}

/// Bounds on what peers can make a node hold.
#[derive(Clone, Debug)]
pub struct Limits {
    /// Client connections. One more evicts the least recently active connection of the address
    /// that has the most.
    pub max_clients: usize,
    /// Unfinished inbound handshakes, evicted in the same way.
    pub max_handshakes: usize,
    pub max_client_frame_bytes: usize,
    /// Send queue of one client connection.
    pub client_queue_bytes: usize,
    /// Send queues and partial frames of all clients together.
    pub total_client_buffer_bytes: usize,
    /// Send queue of one link to a node.
    pub node_queue_bytes: usize,
    /// A client that completes no frame for up to twice this time while inside one is closed.
    pub client_frame_timeout: Duration,
    /// A client connection that carries no frame in either direction for this time is closed.
    pub client_idle_timeout: Duration,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            max_clients: 4096,
            max_handshakes: 1024,
            max_client_frame_bytes: veract_protocol::limits::MAX_FRAME_BYTES,
            client_queue_bytes: 64 << 20,
            total_client_buffer_bytes: 512 << 20,
            node_queue_bytes: 256 << 20,
            client_frame_timeout: Duration::from_secs(30),
            client_idle_timeout: Duration::from_secs(600),
        }
    }
}

pub struct EndpointOptions<'a> {
    pub network_id: NetworkId,
    pub node: NodeId,
    pub key: &'a SecretKey,
    pub limits: Limits,
    /// Reads the connections to nodes.
    pub node_runtime: Handle,
    /// Runs their long work: backlogs of writes, and the frames for which the handler has no time.
    pub worker_runtime: Handle,
    /// Runs the listener, inbound handshakes and client connections. With its own threads,
    /// anonymous peers cannot occupy the other runtimes.
    pub client_runtime: Handle,
}

/// Gauges, and totals since the start.
#[derive(Clone, Debug)]
pub struct EndpointStatistics {
    pub node_connection_count: usize,
    pub client_connection_count: usize,
    pub node_queued_bytes: usize,
    pub client_buffer_bytes: usize,
    pub sent_frame_count: u64,
    pub sent_bytes: u64,
    pub received_frame_count: u64,
    pub received_bytes: u64,
    pub node_disconnect_count: u64,
    pub failed_handshake_count: u64,
    pub sent_datagram_count: u64,
    pub received_datagram_count: u64,
    pub invalid_datagram_count: u64,
}

#[derive(Default)]
struct Counters {
    sent_frames: AtomicU64,
    sent_bytes: AtomicU64,
    received_frames: AtomicU64,
    received_bytes: AtomicU64,
    node_disconnects: AtomicU64,
    failed_handshakes: AtomicU64,
    accepted_clients: AtomicU64,
    sent_datagrams: AtomicU64,
    received_datagrams: AtomicU64,
    invalid_datagrams: AtomicU64,
}

/// All connections of one node. It runs until its runtimes shut down.
pub struct Endpoint {
    node: NodeId,
    handler: Arc<dyn Handler>,
    limits: Limits,
    connector: Connector,
    acceptor: Acceptor,
    datagram_identity: DatagramIdentity,
    udp: OnceLock<Arc<UdpEndpoint>>,
    node_runtime: Handle,
    worker_runtime: Handle,
    client_runtime: Handle,
    links: RwLock<HashMap<NodeId, Arc<Link>>>,
    /// Clients, and the latest connection of the operator.
    clients: RwLock<HashMap<Peer, FrameSender>>,
    client_quota: Arc<Quota>,
    handshake_quota: Arc<Quota>,
    client_budget: Arc<BufferBudget>,
    counters: Counters,
}

impl Endpoint {
    /// Creates an endpoint. It does not call `handler` before the first send or [`Self::listen`].
    pub fn new(options: EndpointOptions<'_>, handler: Arc<dyn Handler>) -> Arc<Self> {
        let EndpointOptions {
            network_id,
            node,
            key,
            limits,
            node_runtime,
            worker_runtime,
            client_runtime,
        } = options;
        Arc::new(Self {
            node,
            handler,
            connector: Connector::authenticated(network_id, key),
            acceptor: Acceptor::new(network_id, key),
            node_runtime,
            worker_runtime,
            client_runtime,
            datagram_identity: DatagramIdentity::new(network_id, node, key),
            udp: OnceLock::new(),
            links: RwLock::default(),
            clients: RwLock::default(),
            client_quota: Quota::new(limits.max_clients),
            handshake_quota: Quota::new(limits.max_handshakes),
            client_budget: BufferBudget::new(limits.total_client_buffer_bytes),
            counters: Counters::default(),
            limits,
        })
    }

    /// Queues all `frames`, then writes to each peer once. It never blocks, dials nodes as needed,
    /// and discards frames for clients that have disconnected.
    pub fn send_frames(self: &Arc<Self>, frames: impl IntoIterator<Item = (Peer, Bytes)>) {
        let mut senders = Vec::new();
        let (mut frame_count, mut byte_count) = (0, 0);
        for (peer, frame) in frames {
            frame_count += 1;
            byte_count += frame.len() as u64;
            senders.extend(match peer {
                Peer::Node(node) => self.get_or_create_link(node).enqueue(frame),
                _ => self.find_sender(peer).filter(|sender| sender.enqueue(frame).is_ok()),
            });
        }
        senders.iter().for_each(FrameSender::flush);
        self.counters.sent_frames.fetch_add(frame_count, Ordering::Relaxed);
        self.counters.sent_bytes.fetch_add(byte_count, Ordering::Relaxed);
    }

    fn select_runtime(&self, node: NodeId) -> Handle {
        self.handler.find_runtime(node).unwrap_or_else(|| self.node_runtime.clone())
    }

    /// Returns the bytes that wait in the send queue to `peer`.
    pub fn get_queued_bytes(&self, peer: Peer) -> usize {
        self.find_sender(peer).map_or(0, |sender| sender.get_queued_bytes())
    }

    /// Closes the connection to `peer`, if there is one.
    pub fn disconnect(&self, peer: Peer) {
        self.find_sender(peer).inspect(FrameSender::close);
    }

    /// Closes the connections to nodes that are no longer registered.
    pub fn disconnect_removed_nodes(&self) {
        let nodes: Vec<NodeId> = self.links.read().keys().copied().collect();
        for node in nodes.into_iter().filter(|&node| self.handler.find_contact(node).is_none()) {
            self.disconnect(Peer::Node(node));
        }
    }

    pub fn get_statistics(&self) -> EndpointStatistics {
        let senders: Vec<_> =
            self.links.read().values().filter_map(|link| link.find_connected_sender()).collect();
        let load = |counter: &AtomicU64| counter.load(Ordering::Relaxed);
        EndpointStatistics {
            node_connection_count: senders.len(),
            client_connection_count: self.clients.read().len(),
            node_queued_bytes: senders.iter().map(FrameSender::get_queued_bytes).sum(),
            client_buffer_bytes: self.client_budget.get_used_bytes(),
            sent_frame_count: load(&self.counters.sent_frames),
            sent_bytes: load(&self.counters.sent_bytes),
            received_frame_count: load(&self.counters.received_frames),
            received_bytes: load(&self.counters.received_bytes),
            node_disconnect_count: load(&self.counters.node_disconnects),
            failed_handshake_count: load(&self.counters.failed_handshakes),
            sent_datagram_count: load(&self.counters.sent_datagrams),
            received_datagram_count: load(&self.counters.received_datagrams),
            invalid_datagram_count: load(&self.counters.invalid_datagrams),
        }
    }

    fn find_sender(&self, peer: Peer) -> Option<FrameSender> {
        match peer {
            Peer::Node(node) => self.links.read().get(&node)?.find_connected_sender(),
            _ => self.clients.read().get(&peer).cloned(),
        }
    }

    fn get_or_create_link(self: &Arc<Self>, node: NodeId) -> Arc<Link> {
        if let Some(link) = self.links.read().get(&node) {
            return link.clone();
        }
        self.links.write().entry(node).or_insert_with(|| Link::start(self.clone(), node)).clone()
    }

    /// Passes the frames of one read to the handler.
    async fn deliver_frames(&self, source: Peer, frames: Vec<Bytes>) -> Result<(), TransportError> {
        let byte_count = frames.iter().map(|frame| frame.len() as u64).sum();
        self.counters.received_frames.fetch_add(frames.len() as u64, Ordering::Relaxed);
        self.counters.received_bytes.fetch_add(byte_count, Ordering::Relaxed);
        self.handler.handle_frames(source, frames).await
    }
}
