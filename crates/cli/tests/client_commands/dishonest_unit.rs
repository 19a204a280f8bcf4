//! A mock with a real compute unit's key lies to a client, which gets the unit convicted.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::future::BoxFuture;
use tokio::runtime::Handle;
use veract_examples::STRESS;
use veract_packets::{Envelope, Packet, Request, Response};
use veract_protocol::*;
use veract_state_machine::Peer;
use veract_transport::{Contact, Endpoint, EndpointOptions, Handler, Limits, TransportError};

use crate::Fixture;

const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(50);

/// Answers every request about `result` with an empty outbox or a false state root.
struct DishonestUnit {
    identity: Identity,
    registry: Arc<Registry>,
    result: ExecutionResult,
    origin: Option<Parent>,
    endpoint: OnceLock<Arc<Endpoint>>,
    answered: tokio::sync::Notify,
}

impl DishonestUnit {
    /// Kills the compute unit `node`, and takes over its key, address and heartbeats.
    fn replace_node(
        fixture: &Fixture,
        node: &Node,
        result: ExecutionResult,
        origin: Option<Parent>,
    ) -> Arc<Self> {
        let config =
            veract_config::NodeConfig::read(&fixture.cluster.find_node(&node.name).unwrap().config)
                .unwrap();
        let (registry, secret_key) =
            (fixture.client.registry(), veract_config::read_key_file(&config.key_file).unwrap());
        let identity = Identity::new(&registry, node.id, secret_key);
        let unit = Arc::new(Self {
            identity,
            registry,
            result,
            origin,
            endpoint: OnceLock::new(),
            answered: Default::default(),
        });
        let options = EndpointOptions {
            network_id: unit.identity.network_id,
            node: node.id,
            key: &unit.identity.secret_key,
            limits: Limits::default(),
            node_runtime: Handle::current(),
            worker_runtime: Handle::current(),
            client_runtime: Handle::current(),
        };
        fixture.cluster.kill_node(&node.name).unwrap();
        unit.endpoint
            .get_or_init(|| Endpoint::new(options, unit.clone()))
            .listen(node.address.parse().unwrap())
            .unwrap();
        tokio::spawn(unit.clone().send_heartbeats());
        unit
    }

    async fn send_heartbeats(self: Arc<Self>) {
        loop {
            for replica in self.registry.get_replicas(LaneId::CONTROL) {
                let heartbeat = Packet::Heartbeat {
                    registry_version: self.registry.version(),
                    epochs: Vec::new(),
                };
                self.send_packet(Peer::Node(*replica), LaneId::CONTROL, heartbeat);
            }
            tokio::time::sleep(HEARTBEAT_INTERVAL).await;
        }
    }

    fn send_packet(&self, peer: Peer, lane: LaneId, packet: Packet) {
        self.endpoint.wait().send_frames([(
            peer,
            encode(&Envelope { source_lane: lane, target_lane: lane, packet }).into(),
        )]);
    }

    fn build_false_response(&self, request: &Request) -> Response {
        let ExecutionResult { process, slot, log_hash, .. } = self.result;
        if let Request::GetResults(_) = request {
            let result = ExecutionResult { outbox: Default::default(), ..self.result.clone() };
            let item = (result.compute_leaf(), result, self.origin);
            return Response::Results(Attested::sign_with_origins(&self.identity, None, [item]));
        }
        Response::State(Signed::new(
            &self.identity,
            StateAnswer {
                process,
                slot,
                log_hash,
                parent: None,
                value: StateValue::Root(Hash::ZERO),
            },
        ))
    }
}

impl Handler for DishonestUnit {
    fn find_node(&self, key: &PublicKey) -> Option<NodeId> {
        self.registry.find_node_by_key(key).map(|node| node.id)
    }

    fn find_contact(&self, node: NodeId) -> Option<Contact> {
        self.registry
            .get_node(node)
            .ok()
            .map(|node| Contact { address: node.address.clone(), key: node.public_key })
    }

    fn handle_frames(
        &self,
        source: Peer,
        frames: Vec<Bytes>,
    ) -> BoxFuture<'_, Result<(), TransportError>> {
        for frame in frames {
            if let Envelope { target_lane, packet: Packet::Request { id, request }, .. } =
                decode(&frame).unwrap()
            {
                self.send_packet(
                    source,
                    target_lane,
                    Packet::Response {
                        id,
                        response: Box::new(Ok(self.build_false_response(&request))),
                    },
                );
                self.answered.notify_one();
            }
        }
        Box::pin(async { Ok(()) })
    }

    fn handle_disconnect(&self, _: Peer) {}
}

/// Runs `check_read` on a settled message so that the dishonest member's answer arrives first.
/// Its results name `origin`.
async fn expect_conviction(
    origin: Option<Parent>,
    check_read: impl AsyncFn(&Fixture, &veract_client::AssignedMessage),
) {
    let fixture = Fixture::start();
    let Fixture { client, cluster, key, .. } = &fixture;
    let process = fixture.spawn_example(&STRESS, 0).await;
    let (root, cascade) =
        client.settle(client.sign_message(key, process, "fanout 2 self echo")).await.unwrap();
    let registry = client.registry();
    let [byzantine_node, delayed] = [0, 1]
        .map(|index| registry.get_node(registry.get_committee(process.shard())[index]).unwrap());
    let unit = DishonestUnit::replace_node(
        &fixture,
        byzantine_node,
        cascade.root().result().unwrap().clone(),
        origin,
    );
    cluster.pause_node(&delayed.name).unwrap();
    let resume_member = async {
        unit.answered.notified().await;
        tokio::time::sleep(Duration::from_millis(100)).await;
        cluster.resume_node(&delayed.name).unwrap();
    };
    tokio::join!(
        check_read(&fixture, &root),
        tokio::time::timeout(client.timeout(), resume_member)
    )
    .1
    .unwrap();

    client.wait_for_fraud_reports().await;
    let registry = client.refresh_registry().await.unwrap();
    let culprits: Vec<_> = registry
        .convictions()
        .iter()
        .flat_map(|(_, conviction)| conviction.culprits.clone())
        .collect();
    assert_eq!(culprits, [byzantine_node.id]);
    assert!(!registry.get_committee(process.shard()).contains(&byzantine_node.id));
    client.settle(client.sign_message(key, process, "relay 2")).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn unit_that_omits_a_branch_is_outvoted_and_convicted() {
    expect_conviction(None, async |fixture, root| {
        assert_eq!(fixture.client.trace(root).await.unwrap().results().count(), 3)
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn unit_that_invents_an_origin_is_outvoted_and_convicted() {
    let origin = Parent { slot: 1, state_root: Hash::ZERO };
    expect_conviction(Some(origin), async |fixture, root| {
        assert_eq!(fixture.client.trace(root).await.unwrap().results().count(), 3)
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn unit_that_signs_a_false_state_is_outvoted_and_convicted() {
    expect_conviction(None, async |fixture, root| {
        assert_ne!(
            fixture
                .client
                .read_state(root.entry().process(), Some(root.slot()))
                .await
                .unwrap()
                .value,
            Hash::ZERO
        );
    })
    .await;
}
