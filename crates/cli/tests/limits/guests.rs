//! The limits of messages, guests, modules and cascades.

use veract_client::{ClientError, get_wall_time};
use veract_examples::COUNTER;
use veract_packets::Request;
use veract_protocol::limits::{MAX_MODULE_BYTES, MAX_PAYLOAD_BYTES};
use veract_protocol::{Body, ClientMessage, Error, LaneId, SECOND, Status};

use crate::capped_cluster::{CappedCluster, get_root_status};

/// Returns the counter module, extended to `size` bytes by a custom section.
pub fn pad_module(size: usize) -> Vec<u8> {
    let section_size = size - COUNTER.bytes.len() - 5;
    let encode_digit =
        |index| (section_size >> (7 * index)) as u8 & 0x7f | u8::from(index < 3) << 7;
    let mut module = [COUNTER.bytes, &[0], &[0, 1, 2, 3].map(encode_digit)].concat();
    module.resize(size, 0);
    module
}

#[tokio::test(flavor = "multi_thread")]
async fn guest_limits_end_in_a_status() {
    let cluster = CappedCluster::start(600).await;
    let repeat_send = |count| "send-bytes 1048576 self;".repeat(count);
    let cases = [
        (format!("echo {}", "x".repeat(MAX_PAYLOAD_BYTES - 5)), Status::Success),
        ("send-bytes 50000000 self".to_owned(), Status::LimitExceeded),
        ("fanout 4096 self".to_owned(), Status::Success),
        ("fanout 4000000000 self".to_owned(), Status::LimitExceeded),
        (repeat_send(16), Status::Success),
        (repeat_send(10_000), Status::LimitExceeded),
        ("recurse 200".to_owned(), Status::Success),
        ("recurse 4000000000".to_owned(), Status::StackOverflow),
        ("grow 2000000".to_owned(), Status::Aborted),
    ];
    for (command, expected) in cases {
        let cascade = cluster.settle_command(command.clone()).await;
        assert_eq!(get_root_status(&cascade), expected, "{command:.40}");
    }
    cluster.assert_healthy().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn expiry_and_module_size_are_limited() {
    let cluster = CappedCluster::start(600).await;
    let CappedCluster { client, key, process, .. } = &cluster;
    let submit_with_ttl = |seconds: u64| {
        let (network_id, body) = (client.registry().network_id(), Body::from_payload(""));
        let expires_at = get_wall_time().saturating_add(seconds.saturating_mul(SECOND));
        client.submit(ClientMessage::sign(network_id, key, *process, 0, expires_at, body))
    };
    submit_with_ttl(600).await.unwrap();
    let error = submit_with_ttl(u64::MAX).await.unwrap_err();
    assert!(matches!(error, ClientError::Rejected(Error::LimitExceeded { .. })), "{error}");

    let module = client.upload_module(pad_module(MAX_MODULE_BYTES)).await.unwrap();
    let counter = client.spawn(key, module, None, "").await.unwrap();
    assert_eq!(client.query(counter, None, "").await.unwrap().value.status, Status::Success);
    let upload = Request::UploadModule(pad_module(30 << 20).into());
    let response = client.request_node(cluster.get_node("storage-0").id, LaneId::CONTROL, upload);
    assert!(matches!(response.await, Err(Error::LimitExceeded { .. })));
    cluster.assert_healthy().await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "spends the highest fuel limit on three units"]
async fn endless_loop_runs_out_of_fuel() {
    let cluster = CappedCluster::start(300).await;
    for (count, expected) in [(100_000_000, Status::Success), (u64::MAX, Status::OutOfFuel)] {
        assert_eq!(
            get_root_status(&cluster.settle_command(format!("spin {count}")).await),
            expected
        );
    }
    cluster.assert_healthy().await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "schedules 300,000 messages"]
async fn client_stops_following_a_large_cascade() {
    let cluster = CappedCluster::start(800).await;
    assert_eq!(cluster.settle_command("multiply 15").await.messages().len(), 65_535);
    let message = cluster.client.sign_message(&cluster.key, cluster.process, "multiply 17");
    let error = cluster.client.settle(message).await.unwrap_err();
    assert!(error.to_string().contains("cascade message count"), "{error}");
    cluster.assert_healthy().await;
}
