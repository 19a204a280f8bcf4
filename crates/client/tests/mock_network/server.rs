//! Serves a [`Model`] on loopback sockets, with each node's real key.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use veract_client::Client;
use veract_packets::Envelope;
use veract_protocol::testing::{TestNetwork, build_genesis, derive_key};
use veract_protocol::{Bytes, NodeId, Parameters, PublicKey, decode, encode};
use veract_state_machine::Peer;
use veract_transport::{Contact, Endpoint, EndpointOptions, Handler, Limits, TransportError};

use crate::model::Model;
use crate::proxy::{Link, Uplink, start_proxy};

pub struct MockNetwork {
    model: Mutex<Model>,
    endpoints: OnceLock<Vec<Arc<Endpoint>>>,
}

impl MockNetwork {
    /// Starts the nodes on the current runtime, and returns a client of them.
    pub fn start() -> (Arc<Self>, Client) {
        Self::start_with_round_trip(Duration::ZERO)
    }

    /// Puts a [`start_proxy`] with `round_trip` before each node, unless that is zero.
    pub fn start_with_round_trip(round_trip: Duration) -> (Arc<Self>, Client) {
        Self::start_with_downlink(round_trip, Link::default())
    }

    /// Like [`Self::start_with_round_trip`], and the responses of all nodes share `downlink`.
    pub fn start_with_downlink(round_trip: Duration, downlink: Link) -> (Arc<Self>, Client) {
        Self::start_with_links(round_trip, Uplink::default(), downlink)
    }

    /// Like [`Self::start_with_downlink`], and the requests to all nodes share `uplink`.
    pub fn start_with_links(
        round_trip: Duration,
        uplink: Uplink,
        downlink: Link,
    ) -> (Arc<Self>, Client) {
        let mut genesis = build_genesis(Parameters::default(), 4, 5, 5);
        let mut listeners = Vec::new();
        for node in &mut genesis.nodes {
            // It reserves the port until the endpoint listens there.
            let listener = listeners.push_mut(tokio::net::TcpSocket::new_v4().unwrap());
            listener.set_reuseaddr(true).unwrap();
            listener.bind(([127, 0, 0, 1], 0).into()).unwrap();
            let address = listener.local_addr().unwrap();
            node.address = if round_trip.is_zero() {
                address
            } else {
                start_proxy(0, address, round_trip, uplink.clone(), downlink.clone())
            }
            .to_string();
        }
        let ledger = TestNetwork::from_genesis(genesis);
        let registry = ledger.registry.clone();
        let network =
            Arc::new(Self { model: Mutex::new(Model::new(ledger)), endpoints: OnceLock::new() });
        let endpoints = registry.nodes().iter().zip(listeners).map(|(node, listener)| {
            let options = EndpointOptions {
                network_id: registry.network_id(),
                node: node.id,
                key: &derive_key(&node.name),
                limits: Limits::default(),
                node_runtime: Handle::current(),
                worker_runtime: Handle::current(),
                client_runtime: Handle::current(),
            };
            let endpoint = Endpoint::new(
                options,
                Arc::new(MockNode { id: node.id, network: network.clone() }),
            );
            endpoint.listen(listener.local_addr().unwrap()).unwrap();
            endpoint
        });
        network.endpoints.get_or_init(|| endpoints.collect());
        (network, Client::new(registry).with_timeout(Duration::from_secs(20)))
    }

    /// Reads or changes the model, and sends the packets that this produces.
    pub fn update<T>(&self, change: impl FnOnce(&mut Model) -> T) -> T {
        let mut model = self.model.lock();
        let result = change(&mut model);
        for ((node, peer, lane), packet) in model.outbox.drain(..) {
            let frame = encode(&Envelope { source_lane: lane, target_lane: lane, packet });
            self.endpoints.wait()[usize::from(node.0)].send_frames([(peer, frame.into())]);
        }
        result
    }

    pub async fn wait_until(&self, condition: impl Fn(&Model) -> bool) {
        let poll = async {
            while !condition(&self.model.lock()) {
                tokio::time::sleep(Duration::from_millis(2)).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(20), poll)
            .await
            .expect("the condition holds in time");
    }
}

struct MockNode {
    id: NodeId,
    network: Arc<MockNetwork>,
}

impl Handler for MockNode {
    fn find_node(&self, _: &PublicKey) -> Option<NodeId> {
        None
    }

    fn find_contact(&self, _: NodeId) -> Option<Contact> {
        None
    }

    fn handle_frames(
        &self,
        source: Peer,
        frames: Vec<Bytes>,
    ) -> BoxFuture<'_, Result<(), TransportError>> {
        for frame in frames {
            let Envelope { target_lane, packet, .. } = decode(&frame).unwrap();
            self.network
                .update(|model| model.handle_packet((self.id, source, target_lane), packet));
        }
        Box::pin(async { Ok(()) })
    }

    fn handle_disconnect(&self, _: Peer) {}
}
