//! Decides the fate of a message without its scheduler, whose refusals are only claims.

use std::time::Duration;

use veract_protocol::limits::{MAX_TIMESTAMP_SKEW, MAX_TTL, check_limit};
use veract_protocol::wire::{LaneStatus, Request};
use veract_protocol::{ClientMessage, Error, MessageId, NodeId, Signature};

use crate::request::{expect_response, verify_assignment};
use crate::{AssignedMessage, ClientError, Requester};

/// A resolution asks one node, and starts again with the current leader if that node is silent.
const LEADER_TIMEOUT: Duration = Duration::from_secs(2);

pub(super) enum Resolution {
    Assigned(AssignedMessage),
    /// The verdict on the copy of the message with `signature`.
    Failed {
        signature: Signature,
        error: ClientError,
    },
    /// The message has no known slot and may still get one.
    Unknown,
}

/// Looks for the assignment of `message`, which was submitted `age` ago, and checks the scheduler's `claim`.
pub(super) async fn resolve_message(
    requester: &Requester,
    message: &ClientMessage,
    claim: Option<Error>,
    age: Duration,
) -> Resolution {
    let (requester, message_id) = (requester.with_timeout(LEADER_TIMEOUT), message.compute_id());
    let fail = |error| Resolution::Failed { signature: message.signature, error };
    if let Some(Error::InvalidSignature(_)) = claim
        && let Err(error) = message.sender.verify(
            requester.registry().network_id(),
            message_id.into(),
            &message.signature,
        )
    {
        return fail(ClientError::Rejected(error));
    }
    let lane = requester.registry().get_lane(message.target.shard());
    let Ok((leader, status)) = requester.find_leader(lane).await else {
        return Resolution::Unknown;
    };
    // The check precedes the search, so a message that is stored in between is found, not refused.
    let failure = match claim {
        Some(Error::Expired { .. }) => check_expiry(message, message_id, &status, age),
        Some(claim) => confirm_claim(&requester, message, claim, leader, &status)
            .await
            .map(ClientError::Rejected),
        None => None,
    };
    let search = Request::FindMessage { message_id, process: Some(message.target) };
    let response = requester.request_node(leader, lane, search).await;
    match (
        response
            .and_then(|response| verify_assignment(&requester.registry(), response, message_id)),
        failure,
    ) {
        (Ok(assigned), _) => Resolution::Assigned(assigned),
        (Err(Error::NotFound(_)), Some(error)) => fail(error),
        _ => Resolution::Unknown,
    }
}

/// Returns the reason why `message` is inadmissible, if storage agrees with `claim`.
async fn confirm_claim(
    requester: &Requester,
    message: &ClientMessage,
    claim: Error,
    leader: NodeId,
    status: &LaneStatus,
) -> Option<Error> {
    let (target, spawn) = (message.target, message.body.spawn.as_deref());
    match claim {
        Error::UnknownProcess(_) | Error::ProcessExists(_) => {
            let lane = requester.registry().get_lane(target.shard());
            let response =
                requester.request_node(leader, lane, Request::GetHeads(vec![target])).await.ok()?;
            match (spawn, expect_response!(response, Heads).ok()?.first()?.is_spawned) {
                (None, false) => Some(Error::UnknownProcess(target)),
                (Some(_), true) => Some(Error::ProcessExists(target)),
                _ => None,
            }
        }
        Error::UnknownModule(_) => {
            let module = spawn?.module;
            (!requester.refresh_registry().await.ok()?.has_module(module))
                .then_some(Error::UnknownModule(module))
        }
        Error::LimitExceeded { .. } => check_limit(
            "time to expiry in microseconds",
            message.expires_at.saturating_sub(status.time),
            MAX_TTL,
        )
        .err(),
        _ => None,
    }
}

/// Returns the error for a `message` that the leader with `status` does not have, once it has expired.
fn check_expiry(
    message: &ClientMessage,
    message_id: MessageId,
    status: &LaneStatus,
    age: Duration,
) -> Option<ClientError> {
    let expires_at = message.expires_at;
    let error = Error::Expired { expires_at, minimum: status.time };
    if status.certified_time > expires_at {
        // Block time never decreases, so the leader has every block that could hold the message.
        return Some(ClientError::Rejected(error));
    }
    if status.time <= expires_at.saturating_add(MAX_TIMESTAMP_SKEW) {
        return None;
    }
    // An idle lane certifies no later block. Only a submission after the expiry surely stored nothing.
    let submission_time = status.time.saturating_sub(age.as_micros() as u64);
    Some(if submission_time > expires_at {
        ClientError::Rejected(error)
    } else {
        ClientError::OutcomeUnknown {
            message_id,
            cause: format!("{error}, and storage reports no slot for it"),
        }
    })
}
