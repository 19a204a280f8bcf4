//! Transfers that take longer than the hedge delay.

use std::sync::atomic::Ordering;
use std::time::Duration;

use veract_packets::Request;
use veract_protocol::testing::derive_key;

use crate::model::{INITIAL_LEADER, build_process};
use crate::proxy::{Link, Uplink};
use crate::server::MockNetwork;
use crate::sign_tree;

const ROUND_TRIP: Duration = Duration::from_millis(2);
const TIMEOUT: Duration = Duration::from_secs(120);
/// A stall of this machine can cause a hedge, so one attempt without any suffices.
const MAX_ATTEMPT_COUNT: usize = 4;

#[tokio::test]
async fn module_is_sent_once_over_a_slow_uplink() {
    const MODULE_BYTES: usize = 1 << 20;
    let mut byte_counts = Vec::new();
    for _ in 0..MAX_ATTEMPT_COUNT {
        let uplink = Uplink::default();
        let (network, client) =
            MockNetwork::start_with_links(ROUND_TRIP, uplink.clone(), Link::default());
        *uplink.link.lock().await = Duration::from_micros(2);
        let client = client.with_timeout(TIMEOUT);
        let is_upload = |request: &_| matches!(request, Request::UploadModule(_));
        // The mock registers no module, so only the first arrival is awaited.
        tokio::select! {
            biased;
            () = network.wait_until(|model| model.requests.iter().any(is_upload)) => {}
            _ = client.upload_module(vec![0; MODULE_BYTES]) => {}
        }
        let byte_count = uplink.byte_count.load(Ordering::Relaxed);
        assert!(byte_count > MODULE_BYTES);
        if byte_count < MODULE_BYTES * 3 / 2 {
            return;
        }
        byte_counts.push(byte_count);
    }
    panic!("a module of {MODULE_BYTES} bytes was sent as {byte_counts:?} bytes");
}

#[tokio::test]
async fn large_module_passes_a_paused_leader_before_its_transmission_time() {
    let (network, client) = MockNetwork::start();
    // The transmission time of the second module is 256 s, and `wait_until` allows 20 s.
    let client = client.with_timeout(5 * TIMEOUT);
    let replicas = client.registry().get_replicas(veract_protocol::LaneId::CONTROL).to_vec();
    let successor = replicas.into_iter().find(|node| *node != INITIAL_LEADER).unwrap();
    // The first upload opens the connection.
    for size in [1, 8 << 20] {
        let is_upload =
            |request: &_| matches!(request, Request::UploadModule(blob) if blob.len() == size);
        tokio::select! {
            biased;
            () = network.wait_until(|model| model.requests.iter().any(is_upload)) => {}
            _ = client.upload_module(vec![0; size]) => {}
        }
        network.update(|model| {
            assert!(model.requests.iter().any(is_upload));
            model.paused.insert(INITIAL_LEADER);
            model.leader = successor;
        });
    }
}

#[tokio::test]
async fn arriving_results_are_not_requested_from_a_further_unit() {
    let mut request_counts = Vec::new();
    for _ in 0..MAX_ATTEMPT_COUNT {
        let downlink = Link::default();
        let (network, client) = MockNetwork::start_with_downlink(ROUND_TRIP, downlink.clone());
        network.update(|model| {
            model.max_result_count = 4;
            (0..4).for_each(|_| _ = model.store_message(sign_tree(&client, 1).into()));
            for result in model.results.values_mut() {
                result.outcome.output = vec![0; 100_000].into();
            }
        });
        *downlink.lock().await = Duration::from_micros(3);
        let client = client.with_timeout(TIMEOUT);
        let page = client.open_results(build_process(0), 1..=4).unwrap().read_page().await;
        assert_eq!(page.unwrap().unwrap().results.len(), 4);
        let is_read = |request: &&_| matches!(request, Request::GetResults(_));
        let request_count = network.update(|model| model.requests.iter().filter(is_read).count());
        if request_count == client.registry().min_threshold() {
            return;
        }
        request_counts.push(request_count);
    }
    panic!("the page was requested from {request_counts:?} units");
}

/// An escalation would send further copies while the first is still in transmission.
#[tokio::test]
async fn message_is_sent_once_over_a_slow_uplink() {
    const PAYLOAD_BYTES: usize = 256 << 10;
    let uplink = Uplink::default();
    let (_network, client) =
        MockNetwork::start_with_links(ROUND_TRIP, uplink.clone(), Link::default());
    let (client, key) = (client.with_timeout(TIMEOUT), derive_key("sender"));
    client.send(&key, build_process(0), vec![0]).await.unwrap();
    // 55 KiB/s, above the gateway's minimum rate.
    *uplink.link.lock().await = Duration::from_micros(18);
    uplink.byte_count.store(0, Ordering::Relaxed);
    client.send(&key, build_process(0), vec![0; PAYLOAD_BYTES]).await.unwrap();
    let byte_count = uplink.byte_count.load(Ordering::Relaxed);
    assert!(byte_count < PAYLOAD_BYTES * 3 / 2, "{byte_count} bytes were sent");
}
