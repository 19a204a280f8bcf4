//! Readers and a leader that has lost its lane.

use std::sync::Arc;

use veract_client::{Client, ErrorKind, NetworkSource, ProcessFilter, Requester};
use veract_packets::{Request, Response};
use veract_protocol::{LaneId, NodeId};
use veract_verifier::DataSource;

use crate::feed::read_rows;
use crate::model::{INITIAL_LEADER, build_process};
use crate::server::MockNetwork;
use crate::{SHORT_TIMEOUT, sign_tree};

/// The former leader still answers, names its successor, and has none of the lane's blocks.
#[tokio::test]
async fn backfill_does_not_end_at_the_height_of_a_deposed_leader() {
    let (network, client) = MockNetwork::start();
    client.submit(sign_tree(&client, 1)).await.unwrap();
    assert_eq!(read_rows(&client).await.unwrap().len(), 1);
    network.update(|model| {
        model.leader = NodeId(INITIAL_LEADER.0 + 1);
        model.alter_response = |node, response| match response {
            Response::Status(status) if node == INITIAL_LEADER => status.height = 0,
            _ => {}
        };
    });
    network.update(|model| model.requests.clear());
    // A backfill may fail, but it must not succeed below the lane's height.
    let has_failed = read_rows(&client).await.is_err();
    let is_complete = network.update(|model| {
        let height = model.ledger.get_height(LaneId(0));
        model.requests.iter().any(|request| {
            matches!(request, Request::ReadFeedPage(query) if query.last_height >= height)
        })
    });
    assert!(has_failed || is_complete);
}

/// Returns a client whose cached leader has none of the lane's blocks, and still names itself.
async fn start_beside_stale_leader() -> (Arc<MockNetwork>, Client) {
    let (network, client) = MockNetwork::start();
    client.get_lane_status(LaneId(0)).await.unwrap();
    network.update(|model| {
        (0..3).for_each(|_| drop(model.store_message(sign_tree(&client, 1).into())));
        (model.stale_nodes, model.leader) = ([INITIAL_LEADER].into(), NodeId(INITIAL_LEADER.0 + 1));
        model.max_result_count = 10;
    });
    (network, client)
}

#[tokio::test]
async fn list_of_processes_does_not_come_from_a_stale_leader() {
    let (_network, client) = start_beside_stale_leader().await;
    let page = client.find_processes(ProcessFilter::default(), None).await.unwrap();
    assert_eq!(Vec::from_iter(page.processes.iter().map(|item| item.0)), [build_process(0)]);
}

#[tokio::test]
async fn range_with_a_last_slot_does_not_end_at_a_stale_head() {
    let (network, client) = start_beside_stale_leader().await;
    // The plain heads and pages of every replica but one end at slot 1.
    network.update(|model| {
        model.stale_nodes.clear();
        model.max_head_slot = 1;
        model.alter_response = |node, response| {
            if let Response::Log(page) = response
                && node != NodeId(INITIAL_LEADER.0 + 4)
            {
                page.last_slot = 1;
                page.entries.retain(|entry| entry.slot == 1);
            }
        };
    });
    let mut results = client.open_results(build_process(0), 2..=3).unwrap();
    assert_eq!(results.read_page().await.unwrap().unwrap().results[0].slot, 2);
    let mut log = client.open_log(build_process(0), 2..=3);
    assert_eq!(log.read_page().await.unwrap().unwrap().entries[0].slot, 2);
}

#[tokio::test]
async fn height_for_a_verifier_needs_a_majority() {
    let (network, client) = start_beside_stale_leader().await;
    let confirm_height = async || {
        let source = NetworkSource::new(Requester::clone(&client.with_timeout(SHORT_TIMEOUT)));
        tokio::task::spawn_blocking(move || source.confirm_height(LaneId(0))).await.unwrap()
    };
    let expected = network.update(|model| model.ledger.get_height(LaneId(0)));
    assert_eq!(confirm_height().await.unwrap().height(), expected);
    let others = (1..4).map(|offset| NodeId(INITIAL_LEADER.0 + offset));
    network.update(|model| model.paused.extend(others));
    assert!(confirm_height().await.unwrap_err().is_retryable());
    let client = client.with_timeout(SHORT_TIMEOUT);
    let list = client.find_processes(ProcessFilter::default(), None).await;
    assert_eq!(list.unwrap_err().kind(), ErrorKind::Unavailable);
}
