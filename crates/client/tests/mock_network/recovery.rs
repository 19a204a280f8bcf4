//! A client that learns of a recovery, and replicas that have missed it.

use std::sync::Arc;
use std::time::Duration;

use veract_client::{Client, ErrorKind, EventKind, NetworkSource, StreamOptions};
use veract_packets::Request;
use veract_protocol::*;
use veract_verifier::DataSource;

use crate::model::{Model, build_process};
use crate::server::MockNetwork;
use crate::sign_tree;

const EPOCH: RecoveryEpoch = 1;
const LANE: LaneId = LaneId(0);

/// Stores `message` and a checkpoint of its slot in the current history of `model`.
fn store_with_checkpoint(model: &mut Model, message: &ClientMessage) {
    let log_hash = model.store_message(message.clone().into()).entries().next().unwrap().log_hash();
    let checkpoint = Checkpoint {
        process: message.target,
        slot: 1,
        log_hash,
        state_root: Hash::ZERO,
        parent: None,
    };
    let counted = CountedCheckpoint { checkpoint, registry_version: 0, signatures: Vec::new() };
    let proof = model.ledger.append_block(LANE, vec![Record::Checkpoint(counted.clone())]);
    model.checkpoint = Some(CertifiedCheckpoint { counted, proof });
}

/// Asserts that `read` waits for a proof of the recovered history, although every replica first
/// answers the requests that match `is_read` from the abandoned one.
async fn assert_read_skips_stale_replicas(
    is_read: fn(&Request) -> bool,
    read: fn(&NetworkSource, MessageId) -> Result<LaneProof>,
) {
    let (network, client) = MockNetwork::start();
    let message = sign_tree(&client, 1);
    let mut recovered = network.update(|model| Model::new(model.ledger.clone()));
    recovered.ledger.record_recovery(EPOCH);
    store_with_checkpoint(&mut recovered, &message);
    network.update(|model| store_with_checkpoint(model, &message));
    client.adopt_registry(Arc::new(recovered.ledger.registry.clone()));

    let source = NetworkSource::new(veract_client::Requester::clone(&client));
    let task = tokio::task::spawn_blocking(move || read(&source, message.compute_id()));
    let replica_count = client.registry().get_replicas(LANE).len();
    let count_reads =
        |model: &Model| model.requests.iter().filter(|request| is_read(request)).count();
    network.wait_until(|model| task.is_finished() || count_reads(model) > replica_count).await;
    network.update(|model| *model = recovered);
    let proof = task.await.unwrap().unwrap();
    assert_eq!(get_term_epoch(proof.certificate.certificate.vote.term), EPOCH);
}

#[tokio::test]
async fn search_for_a_message_skips_replicas_that_missed_a_recovery() {
    assert_read_skips_stale_replicas(
        |request| matches!(request, Request::FindMessage { .. }),
        |source, message_id| {
            let assignment = source.find_message(message_id, Some(build_process(0)))?;
            Ok(assignment.expect("both histories have the message").proof.lane_proof)
        },
    )
    .await;
}

#[tokio::test]
async fn read_of_blocks_skips_replicas_that_missed_a_recovery() {
    assert_read_skips_stale_replicas(
        |request| matches!(request, Request::ReadBlocks { .. }),
        |source, _| Ok(source.read_blocks(LANE, 1, 1)?.proof),
    )
    .await;
}

#[tokio::test]
async fn proof_of_a_checkpoint_skips_replicas_that_missed_a_recovery() {
    assert_read_skips_stale_replicas(
        |request| matches!(request, Request::ProveCheckpoint { .. }),
        |source, _| Ok(source.prove_checkpoint(build_process(0), 1)?.proof.lane_proof),
    )
    .await;
}

/// The recovered registry has the version number of the abandoned one.
#[tokio::test]
async fn settlement_has_no_result_of_a_history_with_an_equal_registry_version() {
    let (network, client) = MockNetwork::start();
    let mut recovered = network.update(|model| Model::new(model.ledger.clone()));
    recovered.ledger.record_recovery(EPOCH);
    recovered.output = Bytes::from_static(b"recovered");
    network.update(|model| {
        model.ledger.upload_module(b"lost");
        assert_eq!(model.ledger.registry.version(), recovered.ledger.registry.version());
        client.adopt_registry(Arc::new(model.ledger.registry.clone()));
        model.output = Bytes::from_static(b"lost");
        model.is_relayed = |result| result.process != build_process(2);
        model.is_served = model.is_relayed;
    });
    let (submitter, mut events) = client.open_stream(StreamOptions::default());
    let message = sign_tree(&client, 2);
    submitter.submit(message.clone(), 0).await;
    assert!(matches!(events.receive().await.unwrap().kind, EventKind::Assigned(_)));
    // Only the attested result of the root names this child.
    let is_child_request = |request: &Request| matches!(request, Request::GetResults(slots) if slots.contains(&(build_process(2), 1)));
    network.wait_until(|model| model.requests.iter().any(is_child_request)).await;

    recovered.store_message(message.into());
    client.adopt_registry(Arc::new(recovered.ledger.registry.clone()));
    network.update(|model| *model = recovered);
    let cascade = match events.receive().await.unwrap().kind {
        EventKind::Settled(cascade) => cascade,
        EventKind::Failed(error) => panic!("{error}"),
        EventKind::Assigned(_) => panic!("the message was assigned twice"),
    };
    let outputs = cascade.results().map(|result| result.outcome.output.clone());
    assert_eq!(Vec::from_iter(outputs), ["recovered"; 3]);
}

/// Appends the record of a module, which every storage node then serves.
fn serve_module_record(model: &mut Model) {
    let change = RegistryChange::Module(hash_object(b"later"));
    let update = model.ledger.change_registry(change, Some(b"later".to_vec().into()));
    let nodes = model.ledger.registry.get_replicas(LaneId::CONTROL).iter();
    model.registries = nodes.map(|node| (*node, update.clone())).collect();
}

/// Starts a network that reports registry version 0, and a client that has version 1.
fn start_restored_network(reports_leader: bool) -> (Arc<MockNetwork>, Client) {
    let (network, client) = MockNetwork::start();
    network.update(|model| {
        serve_module_record(model);
        client.adopt_registry(Arc::new(model.ledger.registry.clone()));
        model.reports_leader = reports_leader;
    });
    (network, client)
}

#[tokio::test]
async fn current_registry_waits_for_the_records_of_a_recovery() {
    for reports_leader in [false, true] {
        let (network, client) = start_restored_network(reports_leader);
        let replica_count = client.registry().get_replicas(LaneId::CONTROL).len();
        let task = tokio::spawn(async move { client.get_current_registry().await });
        let is_repeated = |model: &Model| {
            let is_report = |request: &&Request| matches!(request, Request::GetReport(_));
            model.requests.iter().filter(is_report).count() > replica_count
        };
        network.wait_until(|model| task.is_finished() || is_repeated(model)).await;
        network.update(|model| (model.reports_leader, model.reported_registry_version) = (true, 1));
        assert_eq!(task.await.unwrap().unwrap().version(), 1);
    }
}

#[tokio::test]
async fn shorter_registry_without_a_leader_is_unavailable() {
    let (_network, client) = start_restored_network(false);
    let client = client.with_timeout(Duration::from_millis(1500));
    let error = client.get_current_registry().await.unwrap_err();
    assert_eq!(error.kind(), ErrorKind::Unavailable, "{error}");
    assert!(!error.to_string().contains(RESTORE_REMEDY), "{error}");
}

#[tokio::test]
async fn shorter_registry_that_persists_under_a_leader_is_a_loss() {
    let (_network, client) = start_restored_network(true);
    let error = client.get_current_registry().await.unwrap_err();
    assert_eq!(error.kind(), ErrorKind::CheckFailed, "{error}");
    assert!(error.to_string().contains(RESTORE_REMEDY), "{error}");
}

#[tokio::test]
async fn other_record_that_a_recovery_appends_is_a_loss() {
    let (network, client) = MockNetwork::start();
    network.update(|model| {
        let mut lost_ledger = model.ledger.clone();
        lost_ledger.upload_module(b"lost");
        client.adopt_registry(Arc::new(lost_ledger.registry));
        model.reports_leader = false;
    });
    let replica_count = client.registry().get_replicas(LaneId::CONTROL).len();
    let task = tokio::spawn(async move { client.get_current_registry().await });
    let is_report = |request: &&Request| matches!(request, Request::GetReport(_));
    network
        .wait_until(|model| model.requests.iter().filter(is_report).count() > replica_count)
        .await;
    network.update(|model| {
        serve_module_record(model);
        (model.reports_leader, model.reported_registry_version) = (true, 1);
    });
    let Err(error) = task.await.unwrap() else { panic!("the lost registry counts as current") };
    assert_eq!(error.kind(), ErrorKind::CheckFailed, "{error}");
    assert!(error.to_string().contains(RESTORE_REMEDY), "{error}");
}
