//! Expected failures, for known issues of the README.

#[macro_use]
#[path = "../../../cli/tests/known_issues/expect_failure.rs"]
mod expect_failure;

use std::sync::{Arc, OnceLock};

use veract_protocol::wire::Response;
use veract_protocol::{Error, RegistryUpdate};

use crate::server::MockNetwork;
use crate::{SHORT_TIMEOUT, sign_tree};

#[tokio::test]
async fn trace_of_a_settled_message_fails_while_no_unit_answers() {
    let (network, client) = MockNetwork::start();
    let assigned = client.submit(sign_tree(&client, 1)).await.unwrap();
    network.update(|model| model.is_served = |_| false);
    let trace = client.with_timeout(SHORT_TIMEOUT).trace(&assigned).await;
    expect_failure!(assert!(trace.is_err()));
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
    expect_failure!(assert!(!matches!(outcome, Err(Error::InvalidProof(_))), "{outcome:?}"));
}
