//! Dispute bundles.

use std::time::Duration;

use axum::body::Bytes;
use axum::extract::{Path, Query, State};
use serde::Deserialize;
use tokio::sync::Semaphore;
use utoipa::{IntoParams, ToSchema};
use veract_client::{AssignedMessage, Client};
use veract_protocol::limits::check_limit;
use veract_protocol::{Delivery, Message, MessageId, ProcessId, Slot};
use veract_verifier::{Level, Proof, Verdict, Verifier};

use super::messages::MessagePath;
use super::processes::{ProcessPath, SlotParameters};
use crate::encoding::Binary;
use crate::error::{ApiError, ApiResult};

/// An export restores and replays a process, so a node runs one at a time.
static EXPORT_PERMITS: Semaphore = Semaphore::const_new(1);
const QUEUE_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_CASCADE_MESSAGES: usize = 1_000;
/// One request searches this many slots for refuted messages.
pub(super) const MAX_SEARCHED_SLOTS: u64 = 1 << 20;

type Position = (MessageId, ProcessId, Slot);

#[derive(Clone, Copy, Default, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub(super) enum LevelParameter {
    #[default]
    Segment,
    Full,
}

impl From<LevelParameter> for Level {
    fn from(level: LevelParameter) -> Self {
        match level {
            LevelParameter::Segment => Self::Segment,
            LevelParameter::Full => Self::Full,
        }
    }
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub(super) struct BundleParameters {
    /// By default, the last certified slot.
    slot: Option<u64>,
    /// Whether the replay starts at the previous checkpoint, which is the default, or at slot 1.
    #[serde(default)]
    #[param(inline)]
    level: LevelParameter,
    /// Leave out the proofs of the process's refuted messages.
    #[serde(default)]
    replay_only: bool,
}

/// Download the file that verifies a slot offline
#[utoipa::path(get, path = "/v1/processes/{process}/bundle", tag = "processes", params(ProcessPath, BundleParameters),
    responses((status = OK, body = Binary, content_type = "application/octet-stream"), ApiError))]
pub(super) async fn get_bundle(
    State(client): State<Client>,
    Path(path): Path<ProcessPath>,
    Query(BundleParameters { slot, level, replay_only }): Query<BundleParameters>,
) -> ApiResult<Binary> {
    let slot = client.pin_slot(path.process, slot).await?;
    export_proof(&client, (!replay_only).then_some(level), move |verifier| {
        let (bundle, verdict) = verifier.export_bundle(path.process, Some(slot), level.into())?;
        Ok((Proof::Bundle(bundle.into()), Verdict::Bundle(verdict)))
    })
    .await
}

/// Run a query, whose payload is the request body, and download the file that verifies its answer offline
#[utoipa::path(post, path = "/v1/processes/{process}/query/file", tag = "processes", params(ProcessPath, SlotParameters),
    request_body(content = Binary, content_type = "application/octet-stream"),
    responses((status = OK, body = Binary, content_type = "application/octet-stream"), ApiError))]
pub(super) async fn export_answer(
    State(client): State<Client>,
    Path(path): Path<ProcessPath>,
    Query(parameters): Query<SlotParameters>,
    payload: Bytes,
) -> ApiResult<Binary> {
    let answer = client.query(path.process, parameters.slot, payload.clone()).await?;
    let file = client.export_answer(payload, &answer).await;
    Ok(Binary(file.map_err(ApiError::from_unavailable)?.into()))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub(super) struct CascadeBundleParameters {
    /// The message's target. It speeds up the search.
    #[param(value_type = Option<String>)]
    process: Option<ProcessId>,
    /// Whether each replay starts at the previous checkpoint, which is the default, or at slot 1.
    #[serde(default)]
    #[param(inline)]
    level: LevelParameter,
}

/// Download the file that verifies the whole cascade of a message offline, once it is settled
#[utoipa::path(get, path = "/v1/messages/{message_id}/bundle", tag = "messages", params(MessagePath, CascadeBundleParameters),
    responses((status = OK, body = Binary, content_type = "application/octet-stream"), ApiError))]
pub(super) async fn get_cascade_bundle(
    State(client): State<Client>,
    Path(path): Path<MessagePath>,
    Query(CascadeBundleParameters { process, level }): Query<CascadeBundleParameters>,
) -> ApiResult<Binary> {
    let assigned = client.find_message(path.message_id, process).await?;
    let first = find_first_message(&client, &assigned).await?;
    if first.is_some() || matches!(assigned.entry().message, Message::Timer(_)) {
        // The cascade of a forged message may never settle, so this precedes the wait.
        check_senders(&client, path.message_id).await?;
    }
    let mut messages = list_descendants(&client, first.as_ref().unwrap_or(&assigned)).await;
    let is_included =
        |messages: &Vec<Position>| messages.iter().any(|(id, ..)| *id == path.message_id);
    if first.is_some() && !messages.as_ref().is_ok_and(is_included) {
        // A part of a cascade that is too large or unsettled still verifies, and is reported as a part.
        messages = list_descendants(&client, &assigned).await;
    }
    let messages = messages?;
    export_proof(&client, Some(level), move |verifier| {
        let (cascade, verdict) = verifier.export_cascade(&messages, level.into())?;
        Ok((Proof::Cascade(cascade.into()), Verdict::Cascade(verdict)))
    })
    .await
}

/// Returns the start of the cascade of a delivery, unless the chain is longer than an export.
async fn find_first_message(
    client: &Client,
    assigned: &AssignedMessage,
) -> ApiResult<Option<AssignedMessage>> {
    let mut entry = assigned.entry().clone();
    for depth in 0..MAX_CASCADE_MESSAGES {
        let Message::Delivery(Delivery { source, source_slot, .. }) = entry.message else {
            if depth == 0 {
                break;
            }
            return Ok(Some(client.find_message(entry.message_id(), Some(entry.process())).await?));
        };
        let page = client.read_log(source, source_slot..=source_slot, false).await?;
        entry = page.entries.into_iter().next().ok_or_else(|| {
            ApiError::from_unavailable(format!(
                "the log of process {source} lacks slot {source_slot}, which message {} names as its sender",
                entry.message_id()
            ))
        })?;
    }
    Ok(None)
}

/// Refuses a forged message, whose descendants alone would make a valid file.
async fn check_senders(client: &Client, message_id: MessageId) -> ApiResult<()> {
    let check = move |verifier: &Verifier| verifier.verify_senders(message_id, Level::Segment);
    run_replay(client, check).await?.map_err(|error| match error {
        veract_verifier::Error::Invalid(cause) => ApiError::from_invalid_input(cause),
        error => convert_export_error(error),
    })
}

/// Returns `assigned` and all its descendants, once they are settled.
async fn list_descendants(client: &Client, assigned: &AssignedMessage) -> ApiResult<Vec<Position>> {
    let cascade = client.wait_for_settlement(assigned).await?;
    check_limit("cascade message count", cascade.messages().len(), MAX_CASCADE_MESSAGES)
        .map_err(convert_export_error)?;
    let results = cascade.messages().iter().filter_map(|message| message.result());
    Ok(results.map(|result| (result.message_id, result.process, result.slot)).collect())
}

async fn export_proof(
    client: &Client,
    refutation_level: Option<LevelParameter>,
    build_proof: impl FnOnce(&Verifier) -> veract_verifier::Result<(Proof, Verdict)> + Send + 'static,
) -> ApiResult<Binary> {
    let export = run_replay(client, move |verifier| {
        let (mut proof, mut verdict) = build_proof(verifier)?;
        if let Some(level) = refutation_level {
            // Otherwise colluders could keep a process's states from being exported.
            _ = verifier.add_refutations(
                (&mut proof, &mut verdict),
                level.into(),
                MAX_SEARCHED_SLOTS,
            );
        }
        verifier.encode_proof(proof)
    });
    Ok(Binary(export.await?.map_err(convert_export_error)?.into()))
}

/// Runs `operation` once no other export does.
pub(super) async fn run_replay<T: Send + 'static>(
    client: &Client,
    operation: impl FnOnce(&Verifier) -> veract_verifier::Result<T> + Send + 'static,
) -> ApiResult<veract_verifier::Result<T>> {
    let Ok(Ok(permit)) = tokio::time::timeout(QUEUE_TIMEOUT, EXPORT_PERMITS.acquire()).await else {
        return Err(ApiError::from_unavailable("overloaded: other bundles are being exported"));
    };
    // The closure owns the permit, because it keeps running if the caller disconnects.
    let replay = client.run_verifier(move |verifier| {
        let _permit = permit;
        operation(verifier)
    });
    Ok(replay.await)
}

fn convert_export_error(error: impl std::fmt::Display) -> ApiError {
    ApiError::from_unavailable(format!("{error}; `veract dispute export` has higher limits"))
}
