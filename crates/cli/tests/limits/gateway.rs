//! The memory that HTTP callers can make a node hold.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use serde_json::json;
use veract_gateway::view::Base64;
use veract_protocol::encode;
use veract_protocol::limits::MAX_MODULE_BYTES;

use crate::capped_cluster::CappedCluster;
use crate::guests::pad_module;

/// Sends one request, and returns the status and the connection with the rest of the response unread.
fn start_request(cluster: &CappedCluster, head: &str, body: &[u8]) -> (u16, TcpStream) {
    let address = cluster.get_node("scheduler-0").http_url.trim_start_matches("http://");
    let mut stream = TcpStream::connect(address).unwrap();
    let headers = format!("host: {address}\r\ncontent-type: application/json\r\n\r\n");
    // A refusal can close the connection before the request is written.
    _ = stream.write_all(&[head.as_bytes(), b"\r\n", headers.as_bytes(), body].concat());
    let mut status_line = [0; 12];
    stream.read_exact(&mut status_line).unwrap();
    (str::from_utf8(&status_line[9..]).unwrap().parse().unwrap(), stream)
}

fn start_get(cluster: &CappedCluster, path: &str) -> (u16, TcpStream) {
    start_request(cluster, &format!("GET /v1/{path} HTTP/1.1"), &[])
}

fn start_post(cluster: &CappedCluster, path: &str, size: usize, body: &[u8]) -> (u16, TcpStream) {
    start_request(cluster, &format!("POST /v1/{path} HTTP/1.1\r\ncontent-length: {size}"), body)
}

/// Runs `count` requests concurrently, and keeps their connections open.
fn start_requests(
    count: usize,
    start: impl Fn() -> (u16, TcpStream) + Sync,
) -> Vec<(u16, TcpStream)> {
    std::thread::scope(|scope| {
        let threads: Vec<_> = (0..count).map(|_| scope.spawn(&start)).collect();
        threads.into_iter().map(|thread| thread.join().unwrap()).collect()
    })
}

/// Returns 1 MB of text, which takes 6 MB in JSON.
fn build_control_characters() -> String {
    "\u{1}".repeat(1_000_000)
}

#[tokio::test(flavor = "multi_thread")]
async fn oversized_headers_and_bodies_are_refused() {
    let cluster = CappedCluster::start(400).await;
    for (size, expected) in [(60_000, 200), (200_000, 431)] {
        let head = format!("GET /v1/genesis HTTP/1.1\r\npadding: {}", "x".repeat(size));
        assert_eq!(start_request(&cluster, &head, &[]).0, expected);
    }
    let query = format!("processes/{}/query", cluster.process);
    for (path, limit, expected) in [
        (&*query, 1 << 20, 200),
        ("messages/batch", 8 << 20, 400),
        ("modules", 8 << 20, 400),
        ("fraud-proofs", 24 << 20, 400),
    ] {
        assert_eq!(start_post(&cluster, path, limit, &vec![b' '; limit]).0, expected, "{path}");
        assert_eq!(start_post(&cluster, path, 1 << 40, &[]).0, 413, "{path}");
    }
    assert_eq!(start_get(&cluster, "processes?count=1000").0, 200);
    assert_eq!(start_get(&cluster, "processes?count=65535").0, 400);
    cluster.assert_healthy().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn unread_downloads_use_bounded_memory() {
    let cluster = CappedCluster::start(1_000).await;
    let module = cluster.client.upload_module(pad_module(MAX_MODULE_BYTES)).await.unwrap();
    let downloads = start_requests(200, || start_get(&cluster, &format!("modules/{module}")));
    assert!(downloads.iter().any(|(status, _)| *status == 200));
    assert!(downloads.iter().all(|(status, _)| [200, 503].contains(status)));
    cluster.assert_healthy().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn unread_subscriptions_use_bounded_memory() {
    let cluster = CappedCluster::start(2_200).await;
    for _ in 0..3 {
        cluster.settle_command(format!("ignore {}", build_control_characters())).await;
    }
    let path = format!("processes/{}/log/events", cluster.process);
    let subscriptions = start_requests(150, || start_get(&cluster, &path));
    assert!(subscriptions.iter().any(|(status, _)| *status == 200));
    tokio::time::sleep(Duration::from_secs(3)).await;
    cluster.assert_healthy().await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "moves several GiB of results"]
async fn large_results_use_bounded_memory() {
    let cluster = CappedCluster::start(2_500).await;
    let submit_message = || {
        let command = format!("fanout 16 self echo {}", build_control_characters());
        let message = cluster.client.sign_message(&cluster.key, cluster.process, command);
        let body = json!({ "message": Base64(encode(&message).into()) }).to_string();
        start_post(&cluster, "messages?wait=true&timeout_ms=10000", body.len(), body.as_bytes())
    };
    assert_eq!(submit_message().0, 200);
    let responses = start_requests(24, submit_message);
    assert!(responses.iter().all(|(status, _)| [200, 503].contains(status)));
    drop(responses);

    let path = format!("processes/{}/dry-run?sender={}", cluster.process, cluster.key.public_key());
    let command = format!("fanout 16 self {}", build_control_characters());
    let responses =
        start_requests(64, || start_post(&cluster, &path, command.len(), command.as_bytes()));
    assert!(responses.iter().any(|(status, _)| *status == 200));
    cluster.assert_healthy().await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs 4 GiB of memory"]
async fn bundle_export_is_limited_by_process_memory() {
    let cluster = CappedCluster::start(2_000).await;
    for (command, expected) in [("grow 60000", 200), ("grow 300000", 503)] {
        cluster.settle_command(command).await;
        assert_eq!(
            start_get(&cluster, &format!("processes/{}/bundle", cluster.process)).0,
            expected
        );
    }
    cluster.assert_healthy().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn unread_downloads_do_not_keep_out_other_readers() {
    let cluster = CappedCluster::start(1_000).await;
    let module = cluster.client.upload_module(pad_module(MAX_MODULE_BYTES)).await.unwrap();
    let path = format!("modules/{module}");
    let _downloads = Vec::from_iter((0..32).map(|_| start_get(&cluster, &path)));
    assert_eq!(start_get(&cluster, &format!("processes/{}/log", cluster.process)).0, 200);
    cluster.assert_healthy().await;
}
