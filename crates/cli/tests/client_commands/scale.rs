//! The documented limits: many clients, large payloads, and deep and wide cascades.

use futures::future::try_join_all;
use veract_client::Client;
use veract_examples::{COUNTER, STRESS};
use veract_protocol::limits::MAX_PAYLOAD_BYTES;
use veract_protocol::{SecretKey, Status};

use crate::Fixture;

#[tokio::test(flavor = "multi_thread")]
async fn thousand_concurrent_clients_get_consecutive_slots() {
    // Each client has its own connections.
    rlimit::increase_nofile_limit(16_384).unwrap();
    let fixture = Fixture::start();
    let counter = fixture.spawn_example(&COUNTER, 0).await;
    let start_client = |_| {
        let client = Client::new(fixture.client.registry());
        tokio::spawn(async move {
            client.send(&SecretKey::generate(), counter, "").await.unwrap().slot()
        })
    };
    let mut slots = try_join_all((0..1_000).map(start_client)).await.unwrap();
    slots.sort_unstable();
    assert_eq!(slots, Vec::from_iter(2..=1_001));
    assert_eq!(fixture.client.query(counter, None, "").await.unwrap().value.output, "1000");
}

#[tokio::test(flavor = "multi_thread")]
async fn largest_payloads_settle_and_read_back() {
    let fixture = Fixture::start();
    let Fixture { client, key, .. } = &fixture;
    let counter = fixture.spawn_example(&COUNTER, 0).await;
    let messages =
        (0..40).map(|byte| client.sign_message(key, counter, vec![byte; MAX_PAYLOAD_BYTES]));
    let settled = try_join_all(messages.map(|message| client.settle(message))).await.unwrap();
    let mut expected: Vec<_> =
        settled.iter().map(|(assigned, _)| assigned.entry().clone()).collect();
    expected.sort_by_key(|entry| entry.slot);
    let (mut reader, mut entries) = (client.open_log(counter, 2..=u64::MAX), Vec::new());
    while let Some(page) = reader.read_page().await.unwrap() {
        entries.extend(page.entries);
    }
    assert!(entries == expected, "the log differs from the assignments");
}

#[tokio::test(flavor = "multi_thread")]
async fn deep_and_wide_cascades_settle_and_trace() {
    let fixture = Fixture::start();
    let client = fixture.client.with_timeout(std::time::Duration::from_secs(120));
    let (first, second) =
        (fixture.spawn_example(&STRESS, 0).await, fixture.spawn_example(&STRESS, 1).await);
    for (payload, expected_depth) in [
        (format!("relay 1000 {second} {first}"), 1_001),
        (format!("fanout 1000 {second} echo leaf"), 2),
    ] {
        let (root, cascade) =
            client.settle(client.sign_message(&fixture.key, first, payload)).await.unwrap();
        assert_eq!((cascade.messages().len(), cascade.get_depth()), (1_001, expected_depth));
        assert!(cascade.results().all(|result| result.outcome.status == Status::Success));
        assert!(client.trace(&root).await.unwrap().results().eq(cascade.results()));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 8)]
async fn burst_of_concurrent_queries_has_no_failure() {
    const QUERY_COUNT: usize = 100_000;
    let fixture = Fixture::start();
    let counter = fixture.spawn_example(&COUNTER, 0).await;
    let client = fixture.client.with_timeout(std::time::Duration::from_secs(120));
    let start_query = |_| {
        let client = client.clone();
        tokio::spawn(async move { client.query(counter, None, "").await.unwrap().value.output })
    };
    let outputs = try_join_all((0..QUERY_COUNT).map(start_query)).await.unwrap();
    assert!(outputs.iter().all(|output| output == "0"));
}

/// One read per message would take several times the limit.
#[tokio::test(flavor = "multi_thread")]
async fn large_cascade_verifies_with_batched_reads() {
    let fixture = Fixture::start();
    let client = fixture.client.with_timeout(std::time::Duration::from_secs(120));
    let (first, second) =
        (fixture.spawn_example(&STRESS, 0).await, fixture.spawn_example(&STRESS, 1).await);
    let message = client.sign_message(&fixture.key, first, format!("multiply 15 {second}"));
    let (root, cascade) = client.settle(message).await.unwrap();
    let (message_id, started_at) = (root.entry().message_id(), std::time::Instant::now());
    let verification = client.run_verifier(move |verifier| {
        verifier.verify_cascade(message_id, veract_verifier::Level::Segment)
    });
    let report = verification.await.unwrap();
    assert!(started_at.elapsed().as_secs() < 30, "{:?}", started_at.elapsed());
    let mut expected =
        Vec::from_iter(cascade.results().map(|result| (result.message_id, result.slot)));
    let mut actual = Vec::from_iter(report.messages.iter().map(|hop| (hop.message_id, hop.slot)));
    expected.sort_unstable();
    actual.sort_unstable();
    assert!(actual == expected && actual.len() == 65_535, "{} messages", actual.len());
}
