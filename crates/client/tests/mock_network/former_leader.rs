//! Readers and a leader that has lost its lane.

use veract_packets::{Request, Response};
use veract_protocol::{LaneId, NodeId};

use crate::feed::read_rows;
use crate::model::INITIAL_LEADER;
use crate::server::MockNetwork;
use crate::sign_tree;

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
