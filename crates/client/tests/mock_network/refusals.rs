//! Nothing is invalid on the word of a deposed leader.

use veract_client::{ClientError, get_wall_time};
use veract_packets::Holder;
use veract_protocol::testing::derive_key;
use veract_protocol::{Body, ClientMessage, Error, NodeId, SECOND};

use crate::model::{INITIAL_LEADER, Model, SchedulerBehavior, build_process};
use crate::server::MockNetwork;
use crate::{SHORT_TIMEOUT, sign_tree};

/// The initial leader has missed every block, and does not know that it is deposed.
fn depose_leader(model: &mut Model) {
    (model.stale_nodes, model.leader) = ([INITIAL_LEADER].into(), NodeId(12));
}

#[tokio::test]
async fn slot_that_a_deposed_leader_lacks_is_read() {
    for slot in [None, Some(1)] {
        let (network, client) = MockNetwork::start();
        client.submit(sign_tree(&client, 1)).await.unwrap();
        network.update(depose_leader);
        assert_eq!(client.read_state(build_process(0), slot).await.unwrap().slot, 1);
    }
}

#[tokio::test]
async fn slot_that_a_deposed_leader_lacks_is_not_refused_by_the_verifier() {
    let (network, client) = MockNetwork::start();
    client.submit(sign_tree(&client, 1)).await.unwrap();
    network.update(depose_leader);
    let verification = client.run_verifier(|verifier| {
        let options = veract_verifier::ReplayOptions { slot: Some(2), ..Default::default() };
        verifier.verify_process(build_process(0), &options).map(drop)
    });
    let expected = Error::SlotBeyondHead { slot: 2, last_slot: 1 };
    assert_eq!(verification.await, Err(veract_verifier::Error::Source(expected)));
}

#[tokio::test]
async fn stored_message_that_a_deposed_leader_lacks_is_not_refused() {
    let expires_at = get_wall_time() - 10 * SECOND;
    let cases = [
        (Error::UnknownProcess(build_process(0)), get_wall_time() + 60 * SECOND),
        (Error::Expired { expires_at, minimum: expires_at + 1 }, expires_at),
    ];
    for (claim, expires_at) in cases {
        let (network, client) = MockNetwork::start();
        let (network_id, key) = (client.registry().network_id(), derive_key("sender"));
        let body = Body::from_payload("");
        let message = ClientMessage::sign(network_id, &key, build_process(0), 0, expires_at, body);
        client.get_lane_status(client.registry().get_lane(message.target.shard())).await.unwrap();
        network.update(|model| {
            model.ledger.time = expires_at - 5 * SECOND;
            model.store_message(message.clone().into());
            model.behavior = SchedulerBehavior::Reject(claim);
            depose_leader(model);
        });
        assert_eq!(client.submit(message).await.unwrap().slot(), 1);
    }
}

#[tokio::test]
async fn short_log_is_not_invalid_input_without_a_majority() {
    let (network, client) = MockNetwork::start();
    client.submit(sign_tree(&client, 1)).await.unwrap();
    network.update(|model| model.paused = [11, 12, 13].map(NodeId).into());
    let client = client.with_timeout(SHORT_TIMEOUT);
    let (slot, head) =
        tokio::join!(client.pin_slot(build_process(0), Some(2)), client.get_head(build_process(1)));
    for (error, expected_text) in [(slot.unwrap_err(), "slot 2"), (head.unwrap_err(), "unknown")] {
        assert!(
            matches!(&error, ClientError::NotFound(text) if text.contains(expected_text)),
            "{error}"
        );
    }
}

/// The first scheduler still holds a copy, which it may assign once the process is spawned.
#[tokio::test]
async fn unknown_process_is_no_verdict_while_a_copy_is_unanswered() {
    let (network, client) = MockNetwork::start();
    network.update(|model| model.behavior = SchedulerBehavior::Ignore);
    let replace_holder = async {
        network.wait_until(|model| !model.submitted.is_empty()).await;
        network.update(|model| {
            model.behavior = SchedulerBehavior::Reject(Error::UnknownProcess(build_process(0)));
            model.holder = Holder { scheduler: NodeId(1), epoch: 2 };
        });
    };
    let error = tokio::join!(client.submit(sign_tree(&client, 1)), replace_holder).0.unwrap_err();
    assert!(
        matches!(&error, ClientError::OutcomeUnknown { cause, .. } if cause.contains("unknown process")),
        "{error}"
    );
}

#[tokio::test]
async fn repair_covers_the_slots_that_the_leader_omits() {
    let (network, client) = MockNetwork::start();
    for _ in 0..2 {
        client.submit(sign_tree(&client, 1)).await.unwrap();
    }
    network.update(|model| {
        model.alter_response = |_, response| {
            if let veract_packets::Response::Heads(heads) = response {
                heads[0].slot = 1
            }
        }
    });
    assert_eq!(client.repair_process(build_process(0), 1).await.unwrap(), 2);
}
