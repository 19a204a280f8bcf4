//! Checkpoint objects that some of their holders lack.

use std::time::Instant;

use veract_client::ClientError;
use veract_packets::Response;
use veract_protocol::{Bytes, hash_object};

use crate::model::build_process;
use crate::server::MockNetwork;

const OBJECT: Bytes = Bytes::from_static(b"object");

/// A verifier tries each earlier checkpoint in turn.
#[tokio::test]
async fn freed_objects_are_not_found_while_a_holder_is_unavailable() {
    for is_paused in [true, false] {
        let ((network, client), process) = (MockNetwork::start(), build_process(0));
        let holder = client.registry().get_object_holders(process)[0];
        network.update(|model| match is_paused {
            true => model.paused.insert(holder),
            false => model.overloaded.insert(holder),
        });
        let started_at = Instant::now();
        for _ in 0..100 {
            let result = client.get_objects(process, &[hash_object(&OBJECT)]).await;
            assert!(matches!(result, Err(ClientError::NotFound(_))), "{result:?}");
            assert!(started_at.elapsed() < client.timeout());
        }
    }
}

#[tokio::test]
async fn holder_that_has_timed_out_is_asked_if_no_other_answers() {
    let ((network, client), process) = (MockNetwork::start(), build_process(0));
    let (holders, hashes) = (client.registry().get_object_holders(process), [hash_object(&OBJECT)]);
    network.update(|model| model.paused.insert(holders[0]));
    client.get_objects(process, &hashes).await.unwrap_err();
    network.update(|model| {
        model.paused = holders[1..].iter().copied().collect();
        model.alter_response = |_, response| {
            if let Response::Objects(objects) = response {
                objects.fill(Some(OBJECT));
            }
        };
    });
    assert_eq!(client.get_objects(process, &hashes).await.unwrap(), [OBJECT]);
}
