//! A backlog drains as fast as the network answers.

use std::time::{Duration, Instant};

use veract_client::{
    Client, Completion, EventKind, EventReceiver, StreamOptions, Submitter, get_wall_time,
};
use veract_packets::Request;
use veract_protocol::testing::derive_key;
use veract_protocol::{Body, ClientMessage, Error, SECOND};

use crate::model::{SchedulerBehavior, build_process};
use crate::server::MockNetwork;

fn sign_messages(client: &Client, count: u64) -> Vec<ClientMessage> {
    let key = &derive_key("client");
    let (network_id, expires_at) = (client.registry().network_id(), get_wall_time() + 200 * SECOND);
    let sign_message = |nonce| {
        let body = Body::from_payload(vec![0]);
        ClientMessage::sign(network_id, key, build_process(0), nonce, expires_at, body)
    };
    (0..count).map(sign_message).collect()
}

fn store_messages(network: &MockNetwork, messages: &[ClientMessage]) {
    network.update(|model| {
        messages.iter().for_each(|message| drop(model.store_message(message.clone().into())))
    });
}

fn open_stream(client: &Client, completion: Completion) -> (Submitter, EventReceiver) {
    let timeout = Duration::from_secs(60);
    client.open_stream(StreamOptions { completion, capacity: u32::MAX, timeout })
}

async fn count_settlements(client: &Client, messages: Vec<ClientMessage>) -> u64 {
    let (submitter, mut events) = open_stream(client, Completion::Settled);
    for (tag, message) in (0..).zip(messages) {
        submitter.submit(message, tag).await;
    }
    drop(submitter);
    let mut count = 0;
    while let Some(event) = events.receive().await {
        count += u64::from(matches!(event.kind, EventKind::Settled(_)));
    }
    count
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn stored_messages_are_resolved_in_batches() {
    const STORED_COUNT: u64 = 3_000;
    let (network, client) = MockNetwork::start();
    network.update(|model| model.max_result_count = 512);
    let messages = sign_messages(&client, STORED_COUNT);
    store_messages(&network, &messages);
    assert_eq!(count_settlements(&client, messages).await, STORED_COUNT);
    let is_lookup = |request: &&Request| {
        matches!(request, Request::FindMessage { .. } | Request::FindAssignments(_))
    };
    let lookup_count = network.update(|model| model.requests.iter().filter(is_lookup).count());
    assert!(lookup_count < STORED_COUNT as usize / 10, "{lookup_count} look-ups");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn large_backlog_does_not_slow_the_resolution_of_sent_messages() {
    const STORED_COUNT: usize = 2_000;
    let (network, client) = MockNetwork::start();
    network.update(|model| model.behavior = SchedulerBehavior::IgnoreNew);
    let mut messages = sign_messages(&client, STORED_COUNT as u64);
    store_messages(&network, &messages);
    // The scheduler ignores these, so they need no valid signature.
    let template = messages[0].clone();
    messages
        .extend((1..250_000).map(|index| ClientMessage { nonce: index << 32, ..template.clone() }));
    let (submitter, mut events) = open_stream(&client, Completion::Assigned);
    network.update(|model| model.paused.insert(model.holder.scheduler));
    for (tag, message) in (0..).zip(messages) {
        submitter.submit(message, tag).await;
    }
    // A new grant makes the client send the oldest messages again.
    network.update(|model| {
        model.paused.clear();
        model.holder.epoch += 1;
    });
    let started_at = Instant::now();
    for _ in 0..STORED_COUNT {
        assert!(matches!(events.receive().await.unwrap().kind, EventKind::Assigned(_)));
    }
    // At 64 for each scan of the backlog, this takes 31 s.
    assert!(started_at.elapsed() < Duration::from_secs(15), "{:?}", started_at.elapsed());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn stored_messages_that_have_expired_need_no_reports() {
    const STORED_COUNT: u64 = 1_000;
    let (network, client) = MockNetwork::start();
    let claim = Error::Expired { expires_at: 0, minimum: 1 };
    network.update(|model| {
        (model.behavior, model.max_result_count) = (SchedulerBehavior::Reject(claim), 512)
    });
    let messages = sign_messages(&client, STORED_COUNT);
    store_messages(&network, &messages);
    assert_eq!(count_settlements(&client, messages).await, STORED_COUNT);
    let is_report = |request: &&Request| matches!(request, Request::GetReport(_));
    let report_count = network.update(|model| model.requests.iter().filter(is_report).count());
    assert!(report_count < STORED_COUNT as usize / 10, "{report_count} requests for reports");
}
