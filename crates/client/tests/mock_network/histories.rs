//! Verification beside a storage node that has missed a recovery which lost registry records.

use std::sync::{Arc, OnceLock};

use veract_client::{Client, ClientError, ErrorKind};
use veract_packets::{Request, Response};
use veract_protocol::{
    Error, LaneId, NodeId, RESTORE_REMEDY, RegistryChange, RegistryUpdate, hash_object,
};

use crate::model::{INITIAL_LEADER, Model, build_process};
use crate::server::MockNetwork;
use crate::{SHORT_TIMEOUT, sign_tree};

const STALE_NODE: NodeId = NodeId(INITIAL_LEADER.0 + 4);

/// Returns the update from genesis of a history with the upload of `module`, which the ledger lacks.
fn build_other_history(model: &Model, module: &[u8]) -> RegistryUpdate {
    model.ledger.clone().change_registry(RegistryChange::Module(hash_object(module)), None)
}

/// Makes [`STALE_NODE`] serve `stale`, and every other storage node `current`.
fn serve_registries(model: &mut Model, stale: RegistryUpdate, current: &RegistryUpdate) {
    let current_nodes = (INITIAL_LEADER.0..STALE_NODE.0).map(|id| (NodeId(id), current.clone()));
    model.registries = current_nodes.chain([(STALE_NODE, stale)]).collect();
}

fn start_recovered_network() -> (Arc<MockNetwork>, Client) {
    let (network, client) = MockNetwork::start();
    network.update(|model| {
        let (stale, current) =
            (build_other_history(model, b"lost"), model.ledger.record_recovery(1));
        serve_registries(model, stale, &current);
    });
    (network, client)
}

/// Gives `client` the registry of [`STALE_NODE`], as if that had responded first.
fn adopt_stale_registry(network: &MockNetwork, client: &Client) {
    let update = network.update(|model| model.registries[&STALE_NODE].clone());
    client.adopt_registry(Arc::new(client.registry().apply_update(&update).unwrap()));
}

async fn run_failing_check(client: &Client) -> veract_verifier::Result<()> {
    client.run_verifier(|_| Err(Error::InvalidProof("violation".into()).into())).await
}

#[tokio::test]
async fn abandoned_registry_of_a_stale_replica_gives_no_verdict() {
    static RECOVERY: OnceLock<RegistryUpdate> = OnceLock::new();
    let (network, client) = MockNetwork::start();
    network.update(|model| {
        let mut abandoned = model.ledger.clone();
        abandoned.upload_module(b"lost");
        client.adopt_registry(Arc::new(abandoned.registry));
        RECOVERY.get_or_init(|| model.ledger.record_recovery(1));
        model.alter_response = |_, response| {
            if let Response::Registry(update) = response {
                *update = RECOVERY.get().cloned();
            }
        };
    });
    let outcome = client.run_verifier(|_| Ok(())).await.map_err(Error::from);
    assert!(matches!(outcome, Err(Error::Unavailable(_))), "{outcome:?}");
}

#[tokio::test]
async fn new_client_leaves_the_registry_of_a_stale_replica_and_finds_a_violation() {
    let (network, client) = start_recovered_network();
    let base = client.registry();
    adopt_stale_registry(&network, &client);
    assert_eq!(client.adopt_later_history(&base).await, Ok(true));
    let epoch = client.run_verifier(|verifier| Ok(verifier.get_registry().recovery_epoch()));
    assert_eq!(epoch.await, Ok(1));
    assert!(matches!(run_failing_check(&client).await, Err(veract_verifier::Error::Invalid(_))));
}

#[tokio::test]
async fn client_connects_to_the_recovered_history_after_a_stale_first_response() {
    let (network, client) = start_recovered_network();
    // Only the stale node responds, until the client asks for the records after its registry.
    let current_nodes = (INITIAL_LEADER.0..STALE_NODE.0).map(NodeId);
    network.update(|model| model.overloaded.extend(current_nodes));
    let resume_nodes = async {
        let is_later_request =
            |request: &_| matches!(request, Request::GetRegistry { after_version: 1 });
        network.wait_until(|model| model.requests.iter().any(is_later_request)).await;
        network.update(|model| model.overloaded.clear());
    };
    let genesis = client.registry().genesis().clone();
    let client = tokio::join!(Client::connect(genesis), resume_nodes).0.unwrap();
    assert_eq!(client.registry().recovery_epoch(), 1);
}

#[tokio::test]
async fn check_that_fails_across_a_recovery_gives_no_verdict() {
    let (network, client) = MockNetwork::start();
    let outcome = client.run_verifier(move |_| {
        network.update(|model| {
            let (stale, current) =
                (build_other_history(model, b"lost"), model.ledger.record_recovery(1));
            serve_registries(model, stale, &current);
        });
        Err::<(), _>(Error::InvalidProof("data of two histories".into()).into())
    });
    let outcome = outcome.await.map_err(Error::from);
    assert!(matches!(outcome, Err(Error::Unavailable(_))), "{outcome:?}");
}

#[tokio::test]
async fn fork_of_the_registry_without_a_recovery_is_invalid() {
    let (network, client) = MockNetwork::start();
    network.update(|model| {
        let [first, second] = [b"a", b"b"].map(|module| build_other_history(model, module));
        serve_registries(model, first, &second);
    });
    adopt_stale_registry(&network, &client);
    network.update(|model| _ = model.paused.insert(STALE_NODE));
    let outcome = client.run_verifier(|_| Ok(())).await.map_err(Error::from);
    assert!(matches!(outcome, Err(Error::InvalidProof(_))), "{outcome:?}");
}

#[tokio::test]
async fn uncertified_recovery_hides_no_violation() {
    let (network, client) = MockNetwork::start();
    network.update(|model| {
        let mut forged = model.ledger.clone().record_recovery(1);
        let certificate = &mut Arc::make_mut(&mut forged.proof.lane_proof.certificate).certificate;
        Arc::make_mut(certificate).signatures.truncate(1);
        let current = build_other_history(model, b"kept");
        serve_registries(model, forged, &current);
        // The forger is in every majority that responds.
        model.paused.extend([1, 2].map(|offset| NodeId(INITIAL_LEADER.0 + offset)));
    });
    assert!(matches!(run_failing_check(&client).await, Err(veract_verifier::Error::Invalid(_))));
}

#[tokio::test]
async fn trace_succeeds_after_a_stale_first_response() {
    let (network, client) = start_recovered_network();
    let message = sign_tree(&client, 2);
    let message_id = message.compute_id();
    network.update(|model| model.store_message(message.into()));
    let count_results = async |client: &Client| {
        let assigned = client.find_message(message_id, None).await?;
        client.trace(&assigned).await.map(|cascade| cascade.results().count())
    };
    let recovered_client = Client::new(network.update(|model| model.ledger.registry.clone()));
    assert_eq!(count_results(&recovered_client).await, Ok(3));

    adopt_stale_registry(&network, &client);
    let result_count = count_results(&client.with_timeout(SHORT_TIMEOUT)).await;
    assert_eq!(result_count, Ok(3));
}

/// Returns a client that relies on the upload of `b"lost"`, which a recovery has since lost.
async fn start_client_with_lost_module() -> (Arc<MockNetwork>, Client) {
    let (network, client) = MockNetwork::start();
    let stale = network.update(|model| {
        let stale = build_other_history(model, b"lost");
        serve_registries(model, stale.clone(), &stale);
        model.reports_served_registries = true;
        stale
    });
    client.load_latest_state().await.unwrap();
    assert_eq!(client.upload_module(&b"lost"[..]).await, Ok(hash_object(b"lost")));
    network.update(|model| {
        let current = model.ledger.record_recovery(1);
        serve_registries(model, stale, &current);
    });
    (network, client.with_timeout(SHORT_TIMEOUT))
}

#[track_caller]
fn assert_loss_is_named(error: ClientError) {
    assert_eq!(error.kind(), ErrorKind::CheckFailed, "{error}");
    assert!(error.to_string().contains(RESTORE_REMEDY), "{error}");
}

#[tokio::test]
async fn stale_replica_does_not_confirm_a_lost_module() {
    let (network, client) = start_client_with_lost_module().await;
    network.update(|model| model.leader = STALE_NODE);
    client.get_lane_status(LaneId::CONTROL).await.unwrap();
    assert_loss_is_named(client.upload_module(&b"lost"[..]).await.unwrap_err());
}

#[tokio::test]
async fn running_reader_ends_after_a_recovery_that_has_lost_a_registry_record() {
    let (network, client) = start_client_with_lost_module().await;
    network.update(|model| model.store_message(sign_tree(&client, 1).into()));
    let client = client.with_timeout(10 * SHORT_TIMEOUT);
    assert_loss_is_named(client.read_state(build_process(0), None).await.unwrap_err());
    assert_loss_is_named(client.get_head(build_process(0)).await.unwrap_err());

    // The caller accepts the loss.
    let recovered = client.load_current_history().await.unwrap();
    assert_eq!(recovered.recovery_epoch(), 1);
    assert_eq!(client.read_state(build_process(0), None).await.unwrap().slot, 1);
}
