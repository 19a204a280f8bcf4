//! Attests messages again for the leader of their lane, which decides which are corrections.

use std::collections::BTreeSet;

use futures::future::join_all;
use veract_packets::{Request, Response};
use veract_protocol::{Attested, LaneId};
use veract_state_machine::TaskKind;

use super::{batches::Leaf, split_batches};
use crate::{
    storage::{self, REQUEST_TIMEOUT},
    tasks::Io,
    validator_majority::request_from_majority,
};

/// Sends `leaves` to each node that one of a majority names as the leader of `lane`.
pub async fn submit_repairs(io: &Io, lane: LaneId, leaves: Vec<Leaf>) {
    let statuses = request_from_majority(io, lane, Request::GetStatus).await;
    let leaders = BTreeSet::from_iter(statuses.into_iter().filter_map(|answer| match answer.1 {
        Response::Status(status) => status.leader,
        _ => None,
    }));
    io.count("compute_repaired_messages", leaves.len() as u64);
    let sign_batches = move |io: &Io| {
        let batches = split_batches(&leaves, |(_, message, _)| message.estimate_size());
        let sign_batch =
            |batch: &[Leaf]| Attested::sign_with_origins(&io.identity, None, batch.to_vec());
        Vec::from_iter(batches.into_iter().map(sign_batch))
    };
    let batches = &io.run_on_worker(TaskKind::Read, sign_batches).await;
    let submit_batches = |leader| async move {
        for batch in batches {
            let request = Request::SubmitRepairs(batch.clone());
            storage::request_from_node(io, lane, leader, request, REQUEST_TIMEOUT).await.ok()?;
        }
        Some(())
    };
    join_all(leaders.into_iter().map(submit_batches)).await;
}
