//! Expected failures, for known issues of the README.

#[macro_use]
#[path = "../../../cli/tests/known_issues/expect_failure.rs"]
mod expect_failure;

use veract_client::ClientError;
use veract_protocol::policy::Scope;
use veract_protocol::testing::derive_key;
use veract_protocol::wire::{Holder, Response};
use veract_protocol::{Error, NodeId, SECOND};

use crate::model::{INITIAL_LEADER, SchedulerBehavior, build_process};
use crate::server::MockNetwork;

/// The client reaches neither the data lanes' new leader nor the scheduler that it has appointed.
#[tokio::test]
async fn pause_is_not_confirmed_by_the_holder_that_a_deposed_leader_names() {
    const NEW_LEADER: NodeId = NodeId(12);
    const NEW_HOLDER: Holder = Holder { scheduler: NodeId(1), epoch: 2 };
    let (network, client) = MockNetwork::start();
    network.update(|model| {
        (model.paused, model.holder) = ([NEW_LEADER, NEW_HOLDER.scheduler].into(), NEW_HOLDER);
        model.alter_response = |node, response| match response {
            Response::Status(status) if node == INITIAL_LEADER => {
                status.holders.fill(Some(Holder { scheduler: NodeId(0), epoch: 1 }))
            }
            Response::Status(status) if !status.holders.is_empty() => {
                (status.leader, status.certified_time) = (Some(NEW_LEADER), 1)
            }
            _ => {}
        };
    });
    let key = derive_key("owner");
    let outcome = client.pause(&key, Scope::Owner(key.public_key())).await;
    assert!(matches!(outcome, Ok(_) | Err(ClientError::Timeout { .. })), "{outcome:?}");
    expect_failure!(assert!(outcome.is_err()));
}

/// A step of this machine's clock is modelled as the opposite step of all nodes' clocks.
#[tokio::test]
async fn message_is_assigned_right_after_a_step_of_the_clock() {
    let (network, client) = MockNetwork::start();
    let key = derive_key("sender");
    network.update(|model| model.behavior = SchedulerBehavior::RejectExpired);
    client.send(&key, build_process(0), "").await.unwrap();
    client.synchronize().await.unwrap();
    network.update(|model| {
        let nodes = model.ledger.registry.nodes().iter();
        model.clock_errors = nodes.map(|node| (node.id, 3_600 * SECOND as i64)).collect();
    });
    let outcome = client.send(&key, build_process(0), "").await.map(|assigned| assigned.slot());
    assert!(
        matches!(outcome, Ok(_) | Err(ClientError::Rejected(Error::Expired { .. }))),
        "{outcome:?}"
    );
    expect_failure!(assert!(outcome.is_ok(), "{outcome:?}"));
}
