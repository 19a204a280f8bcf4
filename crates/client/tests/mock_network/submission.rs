//! Assignment: retries, failover, escalation and the checks on rejections.

use std::time::{Duration, Instant};

use futures::FutureExt;
use veract_client::{ClientError, Completion, EventKind, StreamOptions, get_wall_time};
use veract_packets::{Holder, Request};
use veract_protocol::testing::derive_key;
use veract_protocol::{Body, ClientMessage, Error, NodeId, SECOND};
use veract_verifier::{Vm, verify_fraud_proof};

use crate::model::{Model, SchedulerBehavior, build_process};
use crate::server::MockNetwork;
use crate::{SHORT_TIMEOUT, sign_tree};

#[tokio::test]
async fn failover_resends_the_same_bytes_without_waiting_for_escalation() {
    let (network, client) = MockNetwork::start();
    network.update(|model| model.behavior = SchedulerBehavior::Ignore);
    let message = sign_tree(&client, 1);
    let replace_holder = async {
        network.wait_until(|model| !model.submitted.is_empty()).await;
        network.update(|model| {
            (model.behavior, model.holder) =
                (SchedulerBehavior::Honest, Holder { scheduler: NodeId(1), epoch: 2 })
        });
        Instant::now()
    };
    let (assigned, replaced_at) = tokio::join!(client.submit(message.clone()), replace_holder);
    assert_eq!(assigned.unwrap().slot(), 1);
    assert!(replaced_at.elapsed() < Duration::from_millis(700), "{:?}", replaced_at.elapsed());
    network.update(|model| assert_eq!(model.submitted, [message.clone(), message]));
}

#[tokio::test]
async fn repeated_and_concurrent_submissions_get_the_original_slot() {
    let (_network, client) = MockNetwork::start();
    let message = sign_tree(&client, 2);
    let (assigned, settled) =
        tokio::join!(client.submit(message.clone()), client.settle(message.clone()));
    let (repeated, cascade) = client.settle(message).await.unwrap();
    assert_eq!([assigned.unwrap().slot(), settled.unwrap().0.slot(), repeated.slot()], [1; 3]);
    assert_eq!(cascade.messages().len(), 3);
}

#[tokio::test]
async fn scheduler_cannot_deny_a_stored_message() {
    let (network, client) = MockNetwork::start();
    let claims = [
        Error::UnknownProcess(build_process(0)),
        Error::InvalidSignature("false claim".to_owned()),
        Error::Expired { expires_at: 0, minimum: 1 },
        Error::Malformed("false claim".to_owned()),
        Error::Overloaded("false claim".to_owned()),
        Error::DuplicateMessage { slot: 99 },
    ];
    for (expected_slot, claim) in (1..).zip(claims) {
        network.update(|model| model.behavior = SchedulerBehavior::StoreAndReject(claim));
        assert_eq!(client.submit(sign_tree(&client, 1)).await.unwrap().slot(), expected_slot);
    }
}

#[tokio::test]
async fn ignored_or_falsely_rejected_message_is_escalated() {
    let (network, client) = MockNetwork::start();
    let behaviors = [
        SchedulerBehavior::Ignore,
        SchedulerBehavior::Reject(Error::UnknownProcess(build_process(0))),
    ];
    for (expected_slot, behavior) in (1..).zip(behaviors) {
        network.update(|model| (model.behavior, model.accepts_escalations) = (behavior, true));
        assert_eq!(client.settle(sign_tree(&client, 2)).await.unwrap().0.slot(), expected_slot);
    }
}

#[tokio::test]
async fn unconfirmed_rejection_is_an_unknown_outcome_and_is_retried_with_backoff() {
    let (network, client) = MockNetwork::start();
    network.update(|model| {
        model.behavior = SchedulerBehavior::Reject(Error::Overloaded("queue is full".to_owned()))
    });
    let error = client.with_timeout(SHORT_TIMEOUT).submit(sign_tree(&client, 1)).await.unwrap_err();
    assert!(
        matches!(&error, ClientError::OutcomeUnknown { cause, .. } if cause.contains("queue is full")),
        "{error}"
    );
    let attempt_count = network.update(|model| model.submitted.len());
    assert!((2..25).contains(&attempt_count), "{attempt_count} attempts");
}

#[tokio::test]
async fn unknown_outcome_names_no_uncertified_slot() {
    let (network, client) = MockNetwork::start();
    network.update(|model| {
        model.behavior = SchedulerBehavior::Reject(Error::DuplicateMessage { slot: 99 })
    });
    let error = client.with_timeout(SHORT_TIMEOUT).submit(sign_tree(&client, 1)).await.unwrap_err();
    let ClientError::OutcomeUnknown { cause, .. } = error else { panic!("{error}") };
    assert!(cause.contains("no certificate") && !cause.contains("slot 99"), "{cause}");
}

#[tokio::test]
async fn true_rejections_are_confirmed() {
    let (network, client) = MockNetwork::start();
    let mut forged = sign_tree(&client, 1);
    forged.signature.0[0] ^= 1;
    let (network_id, expires_at) = (client.registry().network_id(), get_wall_time() - 10 * SECOND);
    let expired = ClientMessage::sign(
        network_id,
        &derive_key("sender"),
        build_process(0),
        0,
        expires_at,
        Body::from_payload(""),
    );
    let cases = [
        (forged, Error::InvalidSignature(String::new())),
        (expired, Error::Expired { expires_at, minimum: 0 }),
        (sign_tree(&client, 1), Error::UnknownProcess(build_process(0))),
    ];
    for (message, claim) in cases {
        network.update(|model| model.behavior = SchedulerBehavior::Reject(claim.clone()));
        let error = client.submit(message).await.unwrap_err();
        let is_claimed = |cause| std::mem::discriminant(cause) == std::mem::discriminant(&claim);
        assert!(matches!(&error, ClientError::Rejected(cause) if is_claimed(cause)), "{error}");
    }
}

#[tokio::test]
async fn expired_message_is_rejected_although_its_scheduler_is_silent() {
    let (network, client) = MockNetwork::start();
    network.update(|model| model.behavior = SchedulerBehavior::Ignore);
    let (network_id, expires_at) = (client.registry().network_id(), get_wall_time() - 10 * SECOND);
    let (key, body) = (derive_key("sender"), Body::from_payload(""));
    let expired = ClientMessage::sign(network_id, &key, build_process(0), 0, expires_at, body);
    let error = client.submit(expired).await.unwrap_err();
    assert!(matches!(error, ClientError::Rejected(Error::Expired { .. })), "{error}");
}

/// No message is stored, as if all were inadmissible. The scheduler gets a copy of 16 messages
/// with each escalation, so the copies count those.
#[tokio::test]
async fn last_message_of_a_batch_is_in_one_of_the_first_escalations() {
    let (network, client) = MockNetwork::start();
    network.update(|model| model.behavior = SchedulerBehavior::Ignore);
    let submissions = (0..500).map(|_| client.submit(sign_tree(&client, 1)));
    // The client asks for the verdict on an expired message when it escalates it.
    let (network_id, expires_at) = (client.registry().network_id(), get_wall_time() - 10 * SECOND);
    let (key, body) = (derive_key("sender"), Body::from_payload(""));
    let last = ClientMessage::sign(network_id, &key, build_process(0), 0, expires_at, body);
    let submit_last = async {
        network.wait_until(|model| model.submitted.len() >= 500).await;
        client.submit(last).await.unwrap_err()
    };
    tokio::select! {
        _ = futures::future::join_all(submissions) => panic!("the submissions have ended"),
        error = submit_last => assert!(matches!(error, ClientError::Rejected(_)), "{error}"),
    }
    let copy_count = network.update(|model| model.submitted.len()) - 501;
    assert!(copy_count < 480, "{copy_count} copies preceded the last message's escalation");
}

#[tokio::test]
async fn forged_copy_does_not_fail_the_genuine_message() {
    let (network, client) = MockNetwork::start();
    network.update(|model| {
        model.behavior = SchedulerBehavior::Reject(Error::InvalidSignature(String::new()))
    });
    network.update(|model| model.accepts_escalations = true);
    let genuine = sign_tree(&client, 1);
    let mut forged = genuine.clone();
    forged.signature.0[0] ^= 1;
    let (_, assigned) = tokio::join!(client.submit(forged), client.submit(genuine.clone()));
    assert_eq!(assigned.unwrap().entry().message, genuine.into());
}

#[tokio::test]
async fn uncertified_assignment_is_refused_and_yields_a_fraud_proof() {
    let (network, client) = MockNetwork::start();
    network.update(|model| model.behavior = SchedulerBehavior::Equivocate);
    assert_eq!(client.submit(sign_tree(&client, 1)).await.unwrap().slot(), 2);
    client.wait_for_fraud_reports().await;
    let find_proof = |model: &mut Model| {
        model.requests.iter().find_map(|request| match request {
            Request::SubmitFraudProof(file) => Some(file.clone()),
            _ => None,
        })
    };
    let conviction = verify_fraud_proof(
        &client.registry(),
        [],
        &Vm::new(client.registry().parameters()).unwrap(),
        &network.update(find_proof).unwrap(),
    );
    assert_eq!(conviction.unwrap().culprits, [NodeId(0)]);
}

#[tokio::test]
async fn stream_blocks_at_its_capacity_until_events_are_received() {
    let (network, client) = MockNetwork::start();
    let options =
        StreamOptions { completion: Completion::Assigned, capacity: 3, ..StreamOptions::default() };
    let (submitter, mut events) = client.open_stream(options);
    for tag in 0..3 {
        submitter.submit(sign_tree(&client, 1), tag).await;
    }
    network.wait_until(|model| model.submitted.len() == 3).await;
    assert!(submitter.submit(sign_tree(&client, 1), 3).now_or_never().is_none());
    let event = events.receive().await.unwrap();
    assert!(
        matches!(event.kind, EventKind::Assigned(assigned) if assigned.slot() == event.tag + 1)
    );
    assert!(submitter.submit(sign_tree(&client, 1), 3).now_or_never().is_some());
}
