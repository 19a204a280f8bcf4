//! Endpoints and clients on loopback sockets.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio::time::timeout;
use veract_protocol::{NetworkId, NodeId, PublicKey, SecretKey};
use veract_state_machine::Peer;
use veract_transport::*;

const TEST_TIMEOUT: Duration = Duration::from_secs(20);
const NETWORK_ID: NetworkId = NetworkId([7; 32]);

type Registry = Arc<Mutex<HashMap<NodeId, Contact>>>;

#[derive(Debug, PartialEq)]
enum Event {
    Frame(Peer, Bytes),
    Datagram(NodeId, Bytes),
    Disconnect(Peer),
}

struct RecordingHandler {
    registry: Registry,
    events: mpsc::UnboundedSender<Event>,
}

impl Handler for RecordingHandler {
    fn find_node(&self, key: &PublicKey) -> Option<NodeId> {
        self.registry.lock().iter().find(|(_, contact)| contact.key == *key).map(|(&node, _)| node)
    }

    fn find_contact(&self, node: NodeId) -> Option<Contact> {
        self.registry.lock().get(&node).cloned()
    }

    fn handle_frames(
        &self,
        source: Peer,
        frames: Vec<Bytes>,
    ) -> BoxFuture<'_, Result<(), TransportError>> {
        for frame in frames {
            let _ = self.events.send(Event::Frame(source, frame));
        }
        Box::pin(async { Ok(()) })
    }

    fn handle_datagrams(&self, frames: Vec<(NodeId, Bytes)>) {
        for (sender, frame) in frames {
            let _ = self.events.send(Event::Datagram(sender, frame));
        }
    }

    fn handle_disconnect(&self, peer: Peer) {
        let _ = self.events.send(Event::Disconnect(peer));
    }
}

struct TestNode {
    peer: Peer,
    contact: Contact,
    endpoint: Arc<Endpoint>,
    events: mpsc::UnboundedReceiver<Event>,
}

impl TestNode {
    fn start(registry: &Registry, index: u8, limits: Limits) -> Self {
        let (node, key) = (NodeId(index.into()), SecretKey::from_seed([index; 32]));
        let (event_sender, events) = mpsc::unbounded_channel();
        let options = EndpointOptions {
            network_id: NETWORK_ID,
            node,
            key: &key,
            limits,
            node_runtime: Handle::current(),
            worker_runtime: Handle::current(),
            client_runtime: Handle::current(),
        };
        let handler = RecordingHandler { registry: registry.clone(), events: event_sender };
        let endpoint = Endpoint::new(options, Arc::new(handler));
        let address = endpoint.listen(SocketAddr::from(([127, 0, 0, 1], 0))).unwrap();
        let contact = Contact { address: address.to_string(), key: key.public_key() };
        registry.lock().insert(node, contact.clone());
        Self { peer: Peer::Node(node), contact, endpoint, events }
    }

    fn send_frame(&self, peer: Peer, frame: impl Into<Bytes>) {
        self.endpoint.send_frames([(peer, frame.into())]);
    }

    async fn receive_event(&mut self) -> Event {
        timeout(TEST_TIMEOUT, self.events.recv()).await.expect("no event").unwrap()
    }

    async fn connect(&self, connector: Connector) -> Result<Client, TransportError> {
        connector.connect(&self.contact.address, self.contact.key).await
    }

    /// Connects a client, and returns it once the node has received a frame from it.
    async fn connect_client(&mut self) -> (Peer, Client) {
        let client = self.connect(Connector::anonymous(NETWORK_ID)).await.unwrap();
        client.0.send("request".into()).unwrap();
        loop {
            if let Event::Frame(peer, frame) = self.receive_event().await {
                assert!(matches!(peer, Peer::Client(_)) && frame == "request");
                return (peer, client);
            }
        }
    }
}

type Client = (FrameSender, FrameReceiver);

fn start_pair() -> (Registry, TestNode, TestNode) {
    let registry = Registry::default();
    let [first, second] = [1, 2].map(|index| TestNode::start(&registry, index, Limits::default()));
    (registry, first, second)
}

async fn assert_closed(receiver: &mut FrameReceiver) {
    assert!(timeout(TEST_TIMEOUT, receiver.receive()).await.expect("still open").is_err());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn simultaneous_dials_lose_no_frame() {
    for _ in 0..50 {
        let (_, mut first, mut second) = start_pair();
        for round in 0..5u8 {
            first.send_frame(second.peer, vec![round]);
            second.send_frame(first.peer, vec![round]);
            assert_eq!(first.receive_event().await, Event::Frame(second.peer, vec![round].into()));
            assert_eq!(second.receive_event().await, Event::Frame(first.peer, vec![round].into()));
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn frames_from_concurrent_threads_keep_their_order() {
    const FRAME_COUNT: usize = 400;
    let build_frame = |thread: usize, index: usize| {
        let length = if index % 100 == 7 { 2 << 20 } else { index };
        Bytes::from([vec![thread as u8], vec![index as u8; length]].concat())
    };
    let (_, first, mut second) = start_pair();
    first.send_frame(second.peer, "connect");
    second.receive_event().await;
    for thread in 0..4 {
        let (endpoint, peer) = (first.endpoint.clone(), second.peer);
        std::thread::spawn(move || {
            for index in 0..FRAME_COUNT {
                endpoint.send_frames([(peer, build_frame(thread, index))]);
            }
        });
    }
    let mut next_indexes = [0; 4];
    for _ in 0..4 * FRAME_COUNT {
        let Event::Frame(_, frame) = second.receive_event().await else { panic!("disconnected") };
        let thread = usize::from(frame[0]);
        assert!(frame == build_frame(thread, next_indexes[thread]));
        next_indexes[thread] += 1;
    }
}

#[tokio::test]
async fn handshake_errors_name_their_cause() {
    let (_, node, other) = start_pair();
    let unregistered = Connector::authenticated(NETWORK_ID, &SecretKey::from_seed([9; 32]));
    let error = node.connect(unregistered).await.err();
    assert!(matches!(error, Some(TransportError::Refused(Refusal::UnregisteredKey))), "{error:?}");

    let error = node.connect(Connector::anonymous(NetworkId([8; 32]))).await.err();
    assert!(matches!(error, Some(TransportError::NetworkMismatch { actual: NETWORK_ID, .. })));

    let connector = Connector::anonymous(NETWORK_ID);
    let error = connector.connect(&node.contact.address, other.contact.key).await.err();
    assert!(matches!(error, Some(TransportError::UnexpectedKey)), "{error:?}");
    assert!(node.events.is_empty());
}

#[tokio::test]
async fn removed_node_is_disconnected_and_refused() {
    let (registry, mut first, mut second) = start_pair();
    second.send_frame(first.peer, "registered");
    first.receive_event().await;
    registry.lock().remove(&NodeId(2));
    first.endpoint.disconnect_removed_nodes();
    assert_eq!(first.receive_event().await, Event::Disconnect(second.peer));
    assert_eq!(second.receive_event().await, Event::Disconnect(first.peer));

    second.send_frame(first.peer, "removed");
    assert_eq!(second.receive_event().await, Event::Disconnect(first.peer));
    assert!(first.events.is_empty());
}

#[tokio::test]
async fn restarted_node_replaces_its_half_open_connection() {
    let (registry, mut first, second) = start_pair();
    second.send_frame(first.peer, "before");
    assert_eq!(first.receive_event().await, Event::Frame(second.peer, "before".into()));

    let mut restarted = TestNode::start(&registry, 2, Limits::default());
    restarted.send_frame(first.peer, "after");
    assert_eq!(first.receive_event().await, Event::Disconnect(second.peer));
    assert_eq!(first.receive_event().await, Event::Frame(second.peer, "after".into()));
    first.send_frame(second.peer, "reply");
    assert_eq!(restarted.receive_event().await, Event::Frame(first.peer, "reply".into()));
}

#[tokio::test]
async fn failed_dials_back_off_and_recover() {
    let registry = Registry::default();
    let mut first = TestNode::start(&registry, 1, Limits::default());
    let absent = Peer::Node(NodeId(2));
    let start_time = std::time::Instant::now();
    for _ in 0..6 {
        first.send_frame(absent, "lost");
        assert_eq!(first.receive_event().await, Event::Disconnect(absent));
    }
    assert!(start_time.elapsed() > Duration::from_millis(150));
    let mut second = TestNode::start(&registry, 2, Limits::default());
    first.send_frame(absent, "delivered");
    assert_eq!(second.receive_event().await, Event::Frame(first.peer, "delivered".into()));
}

#[tokio::test]
async fn client_that_never_reads_is_disconnected() {
    let limits = Limits { client_queue_bytes: 1 << 20, ..Limits::default() };
    let mut node = TestNode::start(&Registry::default(), 1, limits);
    let (slow_peer, _slow_client) = node.connect_client().await;
    let (peer, (_sender, mut receiver)) = node.connect_client().await;
    let frame = Bytes::from(vec![0; 1 << 18]);
    (0..200).for_each(|_| node.send_frame(slow_peer, frame.clone()));
    assert_eq!(node.receive_event().await, Event::Disconnect(slow_peer));
    assert_eq!(node.endpoint.get_statistics().client_buffer_bytes, 0);

    node.send_frame(peer, "response");
    assert_eq!(receiver.receive().await.unwrap(), "response");
}

#[tokio::test]
async fn idle_connections_cannot_lock_out_clients_or_nodes() {
    let registry = Registry::default();
    let limits = Limits { max_clients: 8, max_handshakes: 8, ..Limits::default() };
    let mut node = TestNode::start(&registry, 1, limits);
    let (mut silent_sockets, mut clients) = (Vec::new(), Vec::new());
    for _ in 0..40 {
        silent_sockets.push(TcpStream::connect(&node.contact.address).await.unwrap());
        clients.push(node.connect_client().await.1);
    }
    assert_closed(&mut clients[0].1).await;
    assert_closed(&mut clients[31].1).await;
    assert_eq!(node.endpoint.get_statistics().client_connection_count, 8);

    let other = TestNode::start(&registry, 2, Limits::default());
    other.send_frame(node.peer, "vote");
    while node.receive_event().await != Event::Frame(other.peer, "vote".into()) {}
}

#[tokio::test]
async fn client_frame_limit_is_exact() {
    let limits = Limits { max_client_frame_bytes: 100_000, ..Limits::default() };
    let mut node = TestNode::start(&Registry::default(), 1, limits);
    let (peer, (sender, mut receiver)) = node.connect_client().await;
    sender.send(vec![1; 100_000].into()).unwrap();
    sender.send(vec![1; 100_001].into()).unwrap();
    assert_eq!(node.receive_event().await, Event::Frame(peer, vec![1; 100_000].into()));
    assert_eq!(node.receive_event().await, Event::Disconnect(peer));
    assert_closed(&mut receiver).await;
}

#[tokio::test]
async fn idle_timeout_spares_a_client_that_only_receives() {
    let limits = Limits {
        client_frame_timeout: Duration::from_millis(50),
        client_idle_timeout: Duration::from_millis(500),
        ..Limits::default()
    };
    let mut node = TestNode::start(&Registry::default(), 1, limits);
    let (subscriber, (_sender, mut receiver)) = node.connect_client().await;
    let (idle_peer, _idle_client) = node.connect_client().await;
    for _ in 0..100 {
        node.send_frame(subscriber, "update");
        assert_eq!(receiver.receive().await.unwrap(), "update");
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    assert_eq!(node.receive_event().await, Event::Disconnect(idle_peer));
    assert!(node.events.is_empty());
}

#[tokio::test]
async fn holder_of_the_nodes_own_key_is_its_operator() {
    let mut node = TestNode::start(&Registry::default(), 1, Limits::default());
    let connector = Connector::authenticated(NETWORK_ID, &SecretKey::from_seed([1; 32]));
    let (sender, _receiver) = node.connect(connector).await.unwrap();
    sender.send("command".into()).unwrap();
    assert_eq!(node.receive_event().await, Event::Frame(Peer::Operator, "command".into()));
}

#[tokio::test(flavor = "multi_thread")]
async fn datagrams_need_no_connection_and_come_only_from_registered_nodes() {
    let (registry, first, mut second) = start_pair();
    let removed = TestNode::start(&registry, 3, Limits::default());
    for (node, is_sending_enabled) in [(&first, true), (&second, false), (&removed, true)] {
        let address = node.contact.address.parse().unwrap();
        node.endpoint.listen_udp(address, is_sending_enabled).unwrap();
    }
    for (node, id) in [(&first, NodeId(1)), (&removed, NodeId(3))] {
        assert!(node.endpoint.send_datagram(NodeId(2), &["before".into()]));
        assert_eq!(second.receive_event().await, Event::Datagram(id, "before".into()));
    }
    registry.lock().remove(&NodeId(3));
    assert!(removed.endpoint.send_datagram(NodeId(2), &["after".into()]));
    assert!(first.endpoint.send_datagram(NodeId(2), &["after".into()]));
    assert_eq!(second.receive_event().await, Event::Datagram(NodeId(1), "after".into()));
    let statistics = second.endpoint.get_statistics();
    assert_eq!((statistics.invalid_datagram_count, statistics.node_connection_count), (1, 0));

    assert!(!first.endpoint.send_datagram(NodeId(2), &[vec![0; 16 << 10].into()]));
    assert!(!first.endpoint.send_datagram(NodeId(3), &["unregistered".into()]));
    assert!(!second.endpoint.send_datagram(NodeId(1), &["disabled".into()]));
}

impl TestNode {
    fn listen_udp(&self) {
        self.endpoint.listen_udp(self.contact.address.parse().unwrap(), true).unwrap();
    }

    /// Sends frames to node 2 until `send_datagram` returns `is_sent`.
    async fn send_datagrams_until(&self, is_sent: bool) {
        let send_frames = async {
            while self.endpoint.send_datagram(NodeId(2), &["frame".into()]) != is_sent {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        };
        timeout(Duration::from_secs(10), send_frames).await.expect("the path's state changes");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn frames_use_the_connection_while_datagrams_do_not_arrive() {
    let (_registry, first, mut second) = start_pair();
    first.listen_udp();
    first.send_datagrams_until(false).await;
    second.listen_udp();
    first.send_datagrams_until(true).await;
    assert_eq!(second.receive_event().await, Event::Datagram(NodeId(1), "frame".into()));
}

#[tokio::test(flavor = "multi_thread")]
async fn large_frames_arrive_on_a_path_that_drops_large_datagrams_silently() {
    let (_registry, first, mut second) = start_pair();
    first.listen_udp();
    let filter = tokio::net::UdpSocket::bind(&second.contact.address).await.unwrap();
    let inner_address = std::net::UdpSocket::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
    second.endpoint.listen_udp(inner_address, true).unwrap();
    let first_address = first.contact.address.parse().unwrap();
    tokio::spawn(async move {
        let mut buffer = vec![0; 1 << 16];
        while let Ok((length, source)) = filter.recv_from(&mut buffer).await {
            let target = if source == inner_address { first_address } else { inner_address };
            if length <= 1472 {
                filter.send_to(&buffer[..length], target).await.unwrap();
            }
        }
    });

    let large_frame = Bytes::from(vec![1; 3_000]);
    let frames = [large_frame.clone(), "second".into()];
    assert!(first.endpoint.send_datagram(NodeId(2), &frames));
    for frame in frames {
        assert_eq!(second.receive_event().await, Event::Frame(first.peer, frame));
    }
    let frames = ["small", "second"].map(Bytes::from);
    assert!(first.endpoint.send_datagram(NodeId(2), &frames));
    for frame in frames {
        assert_eq!(second.receive_event().await, Event::Datagram(NodeId(1), frame));
    }
    assert!(!first.endpoint.send_datagram(NodeId(2), &[large_frame]));
}

#[tokio::test(flavor = "multi_thread")]
async fn datagrams_follow_a_node_to_its_new_address() {
    let (registry, first, _second) = start_pair();
    first.listen_udp();
    first.send_datagrams_until(false).await;
    let mut moved = TestNode::start(&registry, 2, Limits::default());
    moved.listen_udp();
    first.send_datagrams_until(true).await;
    assert_eq!(moved.receive_event().await, Event::Datagram(NodeId(1), "frame".into()));
}

#[tokio::test]
async fn pipelined_connection_carries_large_frames_and_names_a_mismatch() {
    let (_registry, mut node, _) = start_pair();
    let Contact { address, key } = node.contact.clone();
    let connect = async |network_id| {
        Connector::anonymous(network_id).connect_pipelined(&address, key, drop).await.unwrap()
    };
    let ((sender, mut receiver), frame) =
        (connect(NETWORK_ID).await, Bytes::from(vec![1; 100_000]));
    sender.send(frame.clone()).unwrap();
    let Event::Frame(peer, received) = node.receive_event().await else { panic!("no frame") };
    node.send_frame(peer, received);
    assert_eq!(receiver.receive().await.unwrap(), frame);

    let (_sender, mut receiver) = connect(NetworkId([8; 32])).await;
    let error = receiver.receive().await.unwrap_err();
    assert!(matches!(error, TransportError::NetworkMismatch { .. }), "{error}");
}
