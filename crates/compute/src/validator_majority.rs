//! Requests that one stale or dishonest replica must not decide.

use std::{collections::BTreeSet, future::ready};

use futures::{StreamExt, stream::FuturesUnordered};
use veract_packets::{Request, Response};
use veract_protocol::{LaneId, NodeId};

use crate::{
    storage::{self, REQUEST_TIMEOUT},
    tasks::Io,
};

/// Returns the answers of the first majority of the validators of `lane`, or of all that answer if those
/// are fewer. Avoided replicas come last.
pub async fn request_from_majority(
    io: &Io,
    lane: LaneId,
    request: Request,
) -> Vec<(NodeId, Response)> {
    let mut replicas = BTreeSet::from_iter(io.registry().get_validators(lane).iter().copied());
    let majority = replicas.len() / 2 + 1;
    // It may be of an earlier replica set, which the lane still uses.
    replicas.extend(storage::select_replica(io, lane));
    let ask_replica = |replica| {
        let response =
            storage::request_from_node(io, lane, replica, request.clone(), REQUEST_TIMEOUT);
        async move { Some((replica, response.await.ok()?)) }
    };
    let responses = FuturesUnordered::from_iter(replicas.into_iter().map(ask_replica));
    let mut answers: Vec<_> = responses.filter_map(ready).take(majority).collect().await;
    let now = io.now();
    answers.sort_by_key(|(replica, _)| io.replicas.lock().get_penalty(lane, *replica, now));
    answers
}
