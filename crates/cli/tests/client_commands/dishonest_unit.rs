//! Mocks with real compute units' keys lie to a client or a scheduler, and are convicted.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::future::BoxFuture;
use serde_json::{Value, json};
use tokio::runtime::Handle;
use veract_examples::STRESS;
use veract_packets::{Envelope, Packet, Request, Response};
use veract_protocol::*;
use veract_state_machine::Peer;
use veract_transport::{Contact, Endpoint, EndpointOptions, Handler, Limits, TransportError};

use crate::Fixture;
use crate::gateway::{Gateway, read_json};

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

/// Lets two members of the source's committee forge the message of its slot 2, before it has that slot.
/// Returns the id of the forged message. The members then only send heartbeats.
async fn forge_delivery(fixture: &Fixture, source: ProcessId, target: ProcessId) -> MessageId {
    let (client, registry) = (&fixture.client, fixture.client.registry());
    let (_, cascade) =
        client.settle(client.sign_message(&fixture.key, target, "echo")).await.unwrap();
    let forged = Message::Delivery(Delivery {
        source,
        source_slot: 2,
        outbox_index: 0,
        target,
        sequence: 1,
        cascade: CascadeId([0; 16]),
        body: Body::from_payload("echo forged"),
    });
    let scheduler = Peer::Node(registry.get_home(target.shard()).unwrap());
    let colluders = registry.get_committee(source.shard())[..2].iter().map(|member| {
        let (node, result) = (registry.get_node(*member).unwrap(), cascade.root().result());
        DishonestUnit::replace_node(fixture, node, result.unwrap().clone(), None)
    });
    let colluders = Vec::from_iter(colluders);
    let send_until_scheduled = async {
        while client.get_head(target).await.unwrap().slot < 3 {
            for unit in &colluders {
                let packet = Packet::Deliver(Attested::sign(&unit.identity, vec![forged.clone()]));
                unit.send_packet(scheduler, registry.get_lane(target.shard()), packet);
            }
            tokio::time::sleep(HEARTBEAT_INTERVAL).await;
        }
    };
    tokio::time::timeout(client.timeout(), send_until_scheduled).await.unwrap();
    forged.compute_id()
}

#[tokio::test(flavor = "multi_thread")]
async fn forged_message_is_corrected_and_named_by_every_reader() {
    let fixture = Fixture::start_with_units(6, None);
    let Fixture { client, key, .. } = &fixture;
    let source = fixture.spawn_example(&STRESS, 0).await;
    let target = fixture.spawn_example(&STRESS, 1).await;
    let forged_id = forge_delivery(&fixture, source, target).await.to_string();
    let command = format!("send {target} echo true");
    let sender = client.submit(client.sign_message(key, source, command)).await.unwrap();
    let process = &target.to_string();
    let get_refuted_slots =
        |arguments: &[&str]| fixture.run_json(arguments)["refuted_slots"].take();
    assert_eq!(get_refuted_slots(&["dispute", "export", process, "--out", "early"]), json!([]));

    fixture.run_json(&["dispute", "refute", &forged_id, "--out", "proof"]);
    fixture.run_json(&["dispute", "submit", "proof"]);
    fixture.run_json(&["dispute", "repair", &source.to_string()]);
    let read_lines = |command| {
        let text = fixture.run_text(&[command, process, "--json"]);
        Vec::from_iter(text.lines().map(|line| serde_json::from_str::<Value>(line).unwrap()))
    };
    let list_marked = |lines: &[Value], mark| {
        Vec::from_iter(
            lines.iter().filter(|line| line[mark] == true).map(|line| line["slot"].clone()),
        )
    };
    let (entries, results) = (read_lines("log"), read_lines("results"));
    assert_eq!((entries.len(), &entries[3]["payload"]), (4, &json!("echo true")));
    assert_eq!(list_marked(&entries, "is_correction"), [4]);
    assert_eq!(list_marked(&entries, "is_refuted"), [3]);
    assert_eq!(list_marked(&results, "is_refuted"), [3]);
    let feed = fixture.run_text(&["results", "--owner", &key.public_key().to_string(), "--json"]);
    let feed = Vec::from_iter(feed.lines().map(|line| serde_json::from_str(line).unwrap()));
    assert_eq!(list_marked(&feed, "is_refuted"), [3]);
    assert!(fixture.run_text(&["log", process]).contains("\nrefuted  3/4"));
    assert!(fixture.run_text(&["verify", process]).contains("\nrefuted     slot 3: compute-"));

    let gateway = Gateway::new(&client.registry().nodes()[0]);
    let bundle = gateway.get(&format!("processes/{process}/bundle")).into_body().read_to_vec();
    fixture.write_file("downloaded", &bundle.unwrap());
    let correction_id = entries[3]["message_id"].as_str().unwrap();
    for arguments in [
        &["verify", process][..],
        &["verify", process, "--level", "attested"],
        &["verify", process, "--level", "segment"],
        &["verify", "--message", correction_id],
        &["dispute", "export", process, "--out", "bundle"],
        &["verify", "--file", "bundle", "--offline"],
        &["verify", "--file", "downloaded", "--offline"],
        &["verify", "--file", "early"],
    ] {
        assert_eq!(get_refuted_slots(arguments), json!([3]), "{arguments:?}");
    }
    assert_eq!(get_refuted_slots(&["verify", process, "--slot", "2"]), json!([]));
    assert_eq!(
        get_refuted_slots(&["verify", "--message", &sender.entry().message_id().to_string()]),
        json!([])
    );
    let output =
        fixture.build_command(&["verify", "--message", &forged_id, "--json"]).output().unwrap();
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!((output.status.code(), &report["refuted_slots"]), (Some(1), &json!([3])));
    let listed = read_json(gateway.get(&format!("processes/{process}/refuted")), 200);
    assert_eq!(
        listed["refuted_messages"],
        fixture.run_json(&["verify", process])["refuted_messages"]
    );
    assert_eq!(listed["trusted_source_states"], json!([]));
    assert_eq!(listed["disputed_slots"], json!([]));
    assert_eq!(
        read_json(gateway.get(&format!("processes/{process}/refuted?level=full")), 200),
        listed
    );
    assert_eq!(fixture.run_json(&["trace", &forged_id])["settled"], true);
    assert_eq!(fixture.run_json(&["audit"])["refuted_count"], 1);
    assert_every_page_marks_slot_3(&fixture, &gateway, target, &forged_id).await;
}

async fn assert_every_page_marks_slot_3(
    fixture: &Fixture,
    gateway: &Gateway,
    process: ProcessId,
    forged_id: &str,
) {
    let (client, owner) = (&fixture.client, fixture.key.public_key());
    let list_marks = |items: &Value| {
        let items = items.as_array().unwrap().iter();
        let items = items.filter(|item| item.get("process").is_none_or(|id| *id == json!(process)));
        Vec::from_iter(items.map(|item| item.get("is_refuted").cloned()))
    };
    for (path, field) in [
        (format!("processes/{process}/log"), "entries"),
        (format!("processes/{process}/results"), "results"),
    ] {
        let marks = list_marks(&read_json(gateway.get(&path), 200)[field]);
        assert_eq!(marks, [None, None, Some(json!(true)), None], "{path}");
    }
    let (mut path, mut marks) = (format!("results?owner={owner}"), Vec::new());
    while marks.len() < 4 {
        let page = read_json(gateway.get(&path), 200);
        marks.extend(list_marks(&page["results"]));
        path = format!("results?owner={owner}&after={}", page["cursor"].as_str().unwrap());
    }
    assert_eq!(marks, [None, None, Some(json!(true)), None]);
    assert_eq!(read_json(gateway.get(&format!("messages/{forged_id}")), 200)["is_refuted"], true);
    let cascade = read_json(gateway.get(&format!("messages/{forged_id}/cascade")), 200);
    for cascade in [cascade["cascade"].clone(), fixture.run_json(&["trace", forged_id])] {
        assert_eq!(cascade["messages"][0]["is_refuted"], true, "{cascade}");
    }
    assert!(fixture.run_text(&["trace", forged_id]).contains("\n1  refuted  "));

    client.get_current_registry().await.unwrap();
    let expected = [false, false, true, false].map(Some);
    let log = client.open_log(process, 1..=4).read_page().await.unwrap().unwrap();
    let results = client.open_results(process, 1..=4).unwrap().read_page().await.unwrap().unwrap();
    for marks in [log.marks, results.marks] {
        assert_eq!([1, 2, 3, 4].map(|slot| marks.is_refuted(process, slot)), expected);
    }
    let (filter, mut marks) = (Default::default(), Vec::new());
    let mut feed = client.open_process_feed(filter, Default::default(), None).unwrap();
    while let Some(items) = feed.read_page().await.unwrap() {
        let items = items.iter().filter(|item| item.row.result.process == process);
        marks.extend(items.map(|item| item.is_refuted));
    }
    assert_eq!(marks, expected);
}
