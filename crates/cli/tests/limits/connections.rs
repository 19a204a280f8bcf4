//! The limits of client connections, with packets that the Rust client would not send.

use std::time::Duration;

use futures::future::join_all;
use veract_packets::{Envelope, Packet, Request};
use veract_protocol::limits::{MAX_BATCH_ITEMS, MAX_MODULE_BYTES, MAX_PAYLOAD_BYTES};
use veract_protocol::{Bytes, CascadeId, Error, LaneId, MessageId, decode, encode};
use veract_transport::{Connector, FrameReceiver, FrameSender};

use crate::capped_cluster::{ANONYMOUS_LOAD_CAP_MIB, CappedCluster};
use crate::guests::pad_module;

const LANE: LaneId = LaneId(0);
const ROLES: [&str; 3] = ["scheduler-0", "compute-0", "storage-0"];

async fn connect_client(cluster: &CappedCluster, name: &str) -> (FrameSender, FrameReceiver) {
    let (node, network_id) = (cluster.get_node(name), cluster.client.registry().network_id());
    Connector::anonymous(network_id).connect(&node.address, node.public_key).await.unwrap()
}

fn encode_frame(lane: LaneId, packet: Packet) -> Bytes {
    encode(&Envelope { source_lane: lane, target_lane: lane, packet }).into()
}

fn encode_request(lane: LaneId, request: Request) -> Bytes {
    encode_frame(lane, Packet::Request { id: 0, request: request.into() })
}

/// Repeats `frame` for a second on each of `connection_count` connections, and reads nothing.
async fn flood_node(cluster: &CappedCluster, name: &str, connection_count: usize, frame: &Bytes) {
    let flood_connection = async |_| {
        let (sender, _receiver) = connect_client(cluster, name).await;
        let repeat_frame = async {
            while sender.wait_until_drained(1 << 20).await.is_ok()
                && sender.send(frame.clone()).is_ok()
            {
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
        };
        _ = tokio::time::timeout(Duration::from_secs(1), repeat_frame).await;
        sender.close();
    };
    join_all((0..connection_count).map(flood_connection)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn oversized_lists_and_payloads_are_refused() {
    let cluster = CappedCluster::start(600).await;
    let CappedCluster { client, key, process, .. } = &cluster;
    // The spawn has settled with two of three members, and this one may still compile the module.
    let (unit, request) =
        (cluster.get_node("compute-0").id, Request::GetResults(vec![(*process, 1)]));
    let wait_for_result = async {
        while client.request_node(unit, LANE, request.clone()).await.is_err() {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(30), wait_for_result).await.unwrap();
    for (count, payload_bytes, is_valid) in
        [(MAX_BATCH_ITEMS, MAX_PAYLOAD_BYTES, true), (1_000_000, 30 << 20, false)]
    {
        let payload = Bytes::from(vec![b' '; payload_bytes]);
        let query = Some(payload.clone());
        for (name, request) in [
            ("storage-0", Request::GetHeads(vec![*process; count])),
            ("compute-0", Request::GetResults(vec![(*process, 1); count])),
            ("compute-0", Request::ReadState { process: *process, slot: 1, query }),
        ] {
            match client.request_node(cluster.get_node(name).id, LANE, request).await {
                Ok(_) => assert!(is_valid),
                Err(error) => {
                    assert!(!is_valid && matches!(error, Error::LimitExceeded { .. }), "{error}")
                }
            }
        }
        let (sender, mut receiver) = connect_client(&cluster, "scheduler-0").await;
        let messages = vec![client.sign_message(key, *process, payload)];
        sender.send(encode_frame(LANE, Packet::Submit { messages, watch: false })).unwrap();
        let reply = decode::<Envelope>(&receiver.receive().await.unwrap()).unwrap().packet;
        assert_eq!(matches!(reply, Packet::Assigned(_)), is_valid);
    }
    cluster.assert_healthy().await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "sends several GiB"]
async fn floods_of_the_largest_frames_use_bounded_memory() {
    let cluster = CappedCluster::start(2_000).await;
    let message = cluster.client.sign_message(&cluster.key, cluster.process, vec![b' '; 7_000]);
    let frames = [
        encode_request(LaneId::CONTROL, Request::PutObjects(vec![Bytes::new(); 8_000_000])),
        encode_frame(LANE, Packet::Watch(vec![CascadeId([0; 16]); 2_000_000])),
        encode_frame(LANE, Packet::Submit { messages: vec![message; 4_096], watch: true }),
    ];
    for frame in &frames {
        for name in ROLES {
            flood_node(&cluster, name, 12, frame).await;
            flood_node(&cluster, name, 64, frame).await;
        }
    }
    cluster.assert_healthy().await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "requests several GiB"]
async fn unread_responses_use_bounded_memory() {
    let cluster = CappedCluster::start(ANONYMOUS_LOAD_CAP_MIB).await;
    let module = cluster.client.upload_module(pad_module(MAX_MODULE_BYTES)).await.unwrap();
    let download = encode_request(LaneId::CONTROL, Request::GetBlob(module));
    flood_node(&cluster, "storage-0", 400, &download).await;
    let (process, sender) = (cluster.process, cluster.key.public_key());
    let payload = "send-bytes 1048576 self;".repeat(16).into();
    let dry_run = encode_request(
        LANE,
        Request::DryRun { process, slot: 1, min_timestamp: 0, sender, payload },
    );
    flood_node(&cluster, "compute-0", 400, &dry_run).await;
    cluster.assert_healthy().await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "opens 14,000 connections"]
async fn idle_connections_far_above_the_limits_starve_nobody() {
    rlimit::increase_nofile_limit(20_000).unwrap();
    let cluster = CappedCluster::start(600).await;
    let (node, mut clients, mut sockets) =
        (cluster.get_node("scheduler-0"), Vec::new(), Vec::new());
    for _ in 0..80 {
        clients.extend(join_all((0..100).map(|_| connect_client(&cluster, "scheduler-0"))).await);
    }
    for address in [&node.address, node.http_url.trim_start_matches("http://")] {
        sockets.extend((0..3_000).map(|_| std::net::TcpStream::connect(address).unwrap()));
    }
    cluster.assert_healthy().await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "sends 12 million cascade ids"]
async fn watches_far_above_the_limits_use_bounded_memory() {
    let cluster = CappedCluster::start(1_000).await;
    let watch_cascades = async |_| {
        let (sender, receiver) = connect_client(&cluster, "scheduler-0").await;
        for _ in 0..100 {
            let generate_id = |_| CascadeId::new(cluster.process, MessageId(rand::random()));
            let packet = Packet::Watch((0..MAX_BATCH_ITEMS).map(generate_id).collect());
            sender.send(encode_frame(LANE, packet)).unwrap();
            sender.wait_until_drained(1 << 20).await.unwrap();
        }
        (sender, receiver)
    };
    let _connections = join_all((0..30).map(watch_cascades)).await;
    cluster.assert_healthy().await;
}
