//! Reads: replica failover, altered data and committee quorums.

use std::sync::Arc;

use veract_client::{ClientError, ErrorKind, NetworkSource};
use veract_packets::Response;
use veract_protocol::{Error, LaneId, MessageId, NodeId, ShardId, Slot, Term};
use veract_verifier::{DataSource, LogDetail};

use crate::model::{INITIAL_LEADER, build_process};
use crate::server::MockNetwork;
use crate::{SHORT_TIMEOUT, sign_tree};

fn alter_timestamp(response: &mut Response) {
    if let Response::Log(page) = response {
        page.entries[0].timestamp += 1;
    }
}

#[tokio::test]
async fn paused_leader_is_replaced() {
    let (network, client) = MockNetwork::start();
    assert_eq!(client.get_lane_status(LaneId(0)).await.unwrap().leader, Some(INITIAL_LEADER));
    network.update(|model| (model.paused, model.leader) = ([INITIAL_LEADER].into(), NodeId(12)));
    assert_eq!(client.get_lane_status(LaneId(0)).await.unwrap().leader, Some(NodeId(12)));
}

#[tokio::test]
async fn head_comes_from_the_new_leader_rather_than_a_lagging_replica() {
    let (network, client) = MockNetwork::start();
    client.submit(sign_tree(&client, 1)).await.unwrap();
    network.update(|model| {
        (model.paused, model.leader) = ([INITIAL_LEADER].into(), NodeId(12));
        model.alter_response = |node, response| match response {
            Response::Heads(heads) if node != NodeId(12) => heads[0].slot = 0,
            _ => {}
        };
    });
    assert_eq!(client.get_head(build_process(0)).await.unwrap().slot, 1);
}

#[tokio::test]
async fn altered_log_is_never_returned() {
    let (network, client) = MockNetwork::start();
    let assigned = client.submit(sign_tree(&client, 1)).await.unwrap();
    network.update(|model| {
        model.alter_response = |node, response| {
            if node.0 < 11 {
                alter_timestamp(response)
            }
        }
    });
    for _ in 0..10 {
        assert_eq!(
            client.read_log(build_process(0), 1..=1, true).await.unwrap().entries,
            [assigned.entry().clone()]
        );
    }
    network.update(|model| model.alter_response = |_, response| alter_timestamp(response));
    assert_eq!(
        client.read_log(build_process(0), 1..=1, false).await.unwrap_err().kind(),
        ErrorKind::CheckFailed
    );
}

#[tokio::test]
async fn reader_pages_through_the_log_and_follows_it() {
    let (_network, client) = MockNetwork::start();
    for _ in 0..3 {
        client.submit(sign_tree(&client, 1)).await.unwrap();
    }
    let (mut reader, mut slots) = (client.open_log(build_process(0), 1..=Slot::MAX), Vec::new());
    while let Some(page) = reader.read_page().await.unwrap() {
        slots.extend(page.entries.iter().map(|entry| (entry.slot, page.last_slot)));
    }
    assert_eq!(slots, [(1, 3), (2, 3), (3, 3)]);
    let (page, assigned) =
        tokio::join!(reader.wait_for_page(), client.submit(sign_tree(&client, 1)));
    assert_eq!(page.unwrap().unwrap().entries, [assigned.unwrap().entry().clone()]);
}

#[tokio::test]
async fn missing_message_is_unknown_rather_than_absent() {
    let (_network, client) = MockNetwork::start();
    let error = client.find_message(MessageId([1; 32]), None).await.unwrap_err();
    assert!(
        matches!(error, ClientError::NotFound(_)) && error.kind() == ErrorKind::Unavailable,
        "{error}"
    );
}

#[tokio::test]
async fn state_needs_threshold_matching_answers() {
    let (network, client) = MockNetwork::start();
    let expected_root = client.submit(sign_tree(&client, 1)).await.unwrap().entry().log_hash();
    let committee = client.registry().get_committee(ShardId(0)).to_vec();
    for member in &committee {
        network
            .update(|model| (model.byzantine_nodes, model.paused) = ([*member].into(), [].into()));
        assert_eq!(client.read_state(build_process(0), None).await.unwrap().value, expected_root);
        network
            .update(|model| (model.byzantine_nodes, model.paused) = ([].into(), [*member].into()));
        assert_eq!(client.read_state(build_process(0), None).await.unwrap().value, expected_root);
    }
    network.update(|model| model.byzantine_nodes = [committee[0]].into());
    let error =
        client.with_timeout(SHORT_TIMEOUT).read_state(build_process(0), None).await.unwrap_err();
    assert_eq!(error.kind(), ErrorKind::Unavailable);
}

#[tokio::test]
async fn state_of_another_log_than_the_stored_one_is_refused() {
    let (network, client) = MockNetwork::start();
    client.submit(sign_tree(&client, 1)).await.unwrap();
    network.update(|model| {
        model.alter_response = |_, response| {
            if let Response::Heads(heads) = response {
                heads[0].log_hash.0[0] ^= 1;
            }
        }
    });
    let error = client.read_state(build_process(0), None).await.unwrap_err();
    assert_eq!(error.kind(), ErrorKind::CheckFailed, "{error}");
}

#[tokio::test]
async fn answer_to_another_request_is_refused() {
    let (_network, client) = MockNetwork::start();
    client.submit(sign_tree(&client, 1)).await.unwrap();
    // The mock answers a query with a state root.
    let error = client
        .with_timeout(SHORT_TIMEOUT)
        .query(build_process(0), None, "balance")
        .await
        .unwrap_err();
    assert!(error.to_string().contains("another request"), "{error}");
}

#[tokio::test]
async fn unknown_process_and_slot_beyond_the_head_are_refused() {
    let (_network, client) = MockNetwork::start();
    client.submit(sign_tree(&client, 1)).await.unwrap();
    let error = client.read_state(build_process(0), Some(2)).await.unwrap_err();
    assert_eq!(error, ClientError::Rejected(Error::SlotBeyondHead { slot: 2, last_slot: 1 }));
    for process in [build_process(1), build_process(u16::MAX)] {
        assert_eq!(
            client.read_state(process, None).await.unwrap_err(),
            ClientError::Rejected(Error::UnknownProcess(process))
        );
    }
}

#[tokio::test]
async fn prefetching_reader_returns_each_slot_once() {
    let (_network, client) = MockNetwork::start();
    for _ in 0..25 {
        client.submit(sign_tree(&client, 1)).await.unwrap();
    }
    let (mut reader, mut slots) = (client.open_log(build_process(0), 2..=24), Vec::new());
    while let Some(page) = reader.read_page().await.unwrap() {
        slots.extend(page.entries.iter().map(|entry| entry.slot));
    }
    assert_eq!(slots, Vec::from_iter(2..=24));
}

#[tokio::test]
async fn concurrent_queries_share_requests_and_one_byzantine_node_changes_no_answer() {
    let (network, client) = MockNetwork::start();
    let committee = client.registry().get_committee(ShardId(0)).to_vec();
    for byzantine_node in [None].into_iter().chain(committee.into_iter().map(Some)) {
        network.update(|model| model.byzantine_nodes = byzantine_node.into_iter().collect());
        // A new head makes the cached answers of the previous pass stale.
        let log_hash = client.submit(sign_tree(&client, 1)).await.unwrap().entry().log_hash();
        network.update(|model| model.requests.clear());
        let queries = (0..100).map(|index| client.query(build_process(0), None, vec![index]));
        for (index, answer) in (0..).zip(futures::future::try_join_all(queries).await.unwrap()) {
            assert_eq!((&answer.value.output[..], answer.log_hash), (&[index][..], log_hash));
            assert!(answer.statements.iter().all(|signed| Some(signed.signer) != byzantine_node));
        }
        let request_count = network.update(|model| model.requests.len());
        assert!(byzantine_node.is_some() || request_count < 100, "{request_count} requests");
    }
}

#[tokio::test]
async fn verifier_gets_no_page_of_a_replica_that_has_missed_a_recovery() {
    let (network, client) = MockNetwork::start();
    let registry = network.update(|model| {
        model.ledger.record_recovery(1);
        model.ledger.grant_lane(LaneId(0), NodeId(0));
        model.store_message(sign_tree(&client, 1).into());
        model.alter_response = |node, response| match response {
            Response::Log(page) if node != NodeId(12) => {
                let certificate = &mut page.anchor.as_mut().unwrap().proof.lane_proof.certificate;
                Arc::make_mut(&mut Arc::make_mut(certificate).certificate).vote.term = Term(1);
            }
            _ => {}
        };
        Arc::new(model.ledger.registry.clone())
    });
    client.adopt_registry(registry.clone());
    let source = NetworkSource::new((*client).clone());
    let read_pages = move || {
        for _ in 0..10 {
            let page = source.read_log(build_process(0), 1, 1, LogDetail::Entries).unwrap();
            page.verify(&registry, build_process(0), 1, false).unwrap();
        }
    };
    tokio::task::spawn_blocking(read_pages).await.unwrap();
}

#[tokio::test]
async fn results_of_another_log_than_the_stored_one_are_refused() {
    for lost_slot in [None, Some(1), Some(3)] {
        let (network, client) = MockNetwork::start();
        network.update(|model| {
            (0..3).for_each(|_| _ = model.store_message(sign_tree(&client, 1).into()));
            model.max_result_count = 3;
            if let Some(slot) = lost_slot {
                model.results.get_mut(&(build_process(0), slot)).unwrap().log_hash.0[0] ^= 1;
            }
        });
        let page = client.open_results(build_process(0), 1..=3).unwrap().read_page().await;
        match lost_slot {
            None => assert_eq!(page.unwrap().unwrap().results.len(), 3),
            Some(slot) => {
                let error = page.unwrap_err().to_string();
                assert!(error.contains(&format!("for slot {slot}, but storage has")), "{error}");
            }
        }
    }
}

#[tokio::test]
async fn state_of_another_log_than_the_stored_one_is_refused_before_the_head() {
    let (network, client) = MockNetwork::start();
    let process = build_process(0);
    network.update(|model| {
        (0..3).for_each(|_| _ = model.store_message(sign_tree(&client, 1).into()));
        model.results.get_mut(&(process, 1)).unwrap().log_hash.0[0] ^= 1;
    });
    client.read_state(process, Some(2)).await.unwrap();
    let error = client.read_state(process, Some(1)).await.unwrap_err().to_string();
    assert!(error.contains("for slot 1, but storage has"), "{error}");
}
