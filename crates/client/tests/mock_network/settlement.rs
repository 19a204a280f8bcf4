//! Settlement: out-of-order, missing and false results.

use veract_client::{Cascade, ClientError, EventKind, StreamOptions};
use veract_packets::Holder;
use veract_protocol::{Attested, NodeId, NodeRole, ShardId};

use crate::model::build_process;
use crate::server::MockNetwork;
use crate::{SHORT_TIMEOUT, sign_tree};

#[tokio::test]
async fn pushed_results_settle_even_when_children_arrive_first() {
    let (network, client) = MockNetwork::start();
    network.update(|model| model.is_served = |_| false);
    let (_, cascade) = client.settle(sign_tree(&client, 4)).await.unwrap();
    assert_eq!(
        (cascade.messages().len(), cascade.get_depth(), cascade.is_settled()),
        (15, 4, true)
    );
    let count_leaves = |proof: &Attested<_>| proof.verify(&client.registry()).unwrap().len();
    assert!(Cascade::build_proofs([&cascade]).iter().map(count_leaves).sum::<usize>() >= 2 * 15);
    network.wait_until(|model| model.watches.is_empty()).await;
}

#[tokio::test]
async fn results_that_the_scheduler_omits_are_pulled() {
    let (network, client) = MockNetwork::start();
    network.update(|model| model.is_relayed = |result| result.process != build_process(2));
    assert_eq!(client.settle(sign_tree(&client, 4)).await.unwrap().1.messages().len(), 15);
    network.update(|model| model.is_relayed = |_| false);
    assert_eq!(client.settle(sign_tree(&client, 4)).await.unwrap().1.messages().len(), 15);
}

#[tokio::test]
async fn cascade_with_an_unavailable_branch_is_never_settled() {
    let (network, client) = MockNetwork::start();
    network.update(|model| {
        model.is_relayed = |result| result.process != build_process(2);
        model.is_served = model.is_relayed;
    });
    let (client, message) = (client.with_timeout(SHORT_TIMEOUT), sign_tree(&client, 2));
    let error = client.settle(message.clone()).await.unwrap_err();
    assert!(
        matches!(&error, ClientError::Unsettled { slot: 1, cause, .. } if cause.starts_with("2 of 3")),
        "{error}"
    );
    let root = client.find_message(message.compute_id(), None).await.unwrap();
    let (cascade, timeout_error) = client.trace_partially(&root).await.unwrap();
    assert_eq!((cascade.results().count(), cascade.is_settled()), (2, false));
    assert!(timeout_error.is_some());
}

#[tokio::test]
async fn trace_of_a_settled_message_fails_while_no_unit_answers() {
    let (network, client) = MockNetwork::start();
    let assigned = client.submit(sign_tree(&client, 1)).await.unwrap();
    network.update(|model| model.is_served = |_| false);
    let trace = client.with_timeout(SHORT_TIMEOUT).trace(&assigned).await;
    assert!(matches!(trace, Err(ClientError::Timeout { .. })), "{trace:?}");
    network.update(|model| model.is_served = |_| true);
    assert!(client.trace(&assigned).await.unwrap().is_settled());
}

#[tokio::test]
async fn empty_outbox_from_one_member_and_all_outsiders_is_not_accepted() {
    let (network, client) = MockNetwork::start();
    let registry = client.registry();
    let honest = &registry.get_committee(ShardId(0))[1..];
    let byzantine_nodes = registry
        .nodes()
        .iter()
        .filter(|node| node.role == NodeRole::Compute && !honest.contains(&node.id));
    network.update(|model| model.byzantine_nodes = byzantine_nodes.map(|node| node.id).collect());
    let (root, cascade) = client.settle(sign_tree(&client, 2)).await.unwrap();
    assert_eq!(cascade.messages().len(), 3);
    assert_eq!(client.trace(&root).await.unwrap().results().count(), 3);
}

#[tokio::test]
async fn watch_moves_to_the_new_holder() {
    let (network, client) = MockNetwork::start();
    network.update(|model| {
        model.is_relayed = |_| false;
        model.is_served = |_| false;
    });
    let (submitter, mut events) = client.open_stream(StreamOptions::default());
    submitter.submit(sign_tree(&client, 2), 7).await;
    assert!(matches!(events.receive().await.unwrap().kind, EventKind::Assigned(_)));
    network.update(|model| model.holder = Holder { scheduler: NodeId(2), epoch: 2 });
    network
        .wait_until(|model| model.watches.values().any(|(scheduler, ..)| *scheduler == NodeId(2)))
        .await;
    network.update(|model| model.is_served = |_| true);
    drop(submitter);
    let event = events.receive().await.unwrap();
    assert!(event.tag == 7 && matches!(event.kind, EventKind::Settled(_)));
    assert!(events.receive().await.is_none());
}

#[tokio::test]
async fn cascade_above_the_output_limit_is_abandoned() {
    let (network, client) = MockNetwork::start();
    network.update(|model| {
        model.is_relayed = |_| false;
        model.output = vec![0; veract_protocol::limits::MAX_OUTPUT_BYTES].into();
    });
    let error = client.settle(sign_tree(&client, 7)).await.map(drop).unwrap_err();
    assert!(error.to_string().contains("cascade output size"), "{error}");
}
