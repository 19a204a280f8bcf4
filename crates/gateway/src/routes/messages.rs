//! Submission of signed messages, and their assignments and cascades.

use std::time::Duration;

use axum::Json;
use axum::extract::{Path, Query, State};
use axum::response::{IntoResponse, Response};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};
use veract_client::{AssignedMessage, Cascade, Client, Completion, EventKind, StreamOptions};
use veract_protocol::limits::check_limit;
use veract_protocol::{ClientMessage, MessageId, ProcessId, decode, get_encoded_size};

use crate::encoding::{Base64, deserialize_batch};
use crate::error::{ApiError, ApiResult, ErrorBody};
use crate::limits::serialize_response;
use crate::view::{AssignmentView, CascadeView, EntryView};

const MAX_TIMEOUT_MS: u64 = 100_000;
/// The signed results in one response. Their JSON then fits the memory budget of a route class.
const MAX_RESULT_BYTES: usize = 48 << 20;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub(super) struct SubmitParameters {
    /// Respond after settlement instead of after assignment.
    #[serde(default)]
    wait: bool,
    /// At most 100,000; by default 30,000.
    timeout_ms: Option<u64>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct SubmitRequest {
    /// A signed `ClientMessage`.
    message: Base64,
}

#[derive(Serialize, ToSchema)]
pub(super) struct MessageResponse {
    #[serde(flatten)]
    assignment: AssignmentView,
    /// `Assignment`.
    proof: Base64,
    /// Null after a submission without `wait`, like `results_proof`.
    cascade: Option<CascadeView>,
    /// `Vec<Attested<ExecutionResult>>`.
    results_proof: Option<Base64>,
}

impl MessageResponse {
    fn new(assigned: &AssignedMessage, cascade: Option<&Cascade>) -> Self {
        Self {
            assignment: assigned.entry().into(),
            proof: Base64::encode(&assigned.to_assignment()),
            cascade: cascade.map(Into::into),
            results_proof: cascade.map(|cascade| Base64::encode(&Cascade::build_proofs([cascade]))),
        }
    }
}

/// Submit a signed message
///
/// Repeating the request with the same bytes, at any gateway, returns the original assignment.
#[utoipa::path(post, path = "/v1/messages", tag = "messages", params(SubmitParameters),
    responses((status = OK, body = MessageResponse), ApiError))]
pub(super) async fn submit_message(
    State(client): State<Client>,
    Query(parameters): Query<SubmitParameters>,
    Json(request): Json<SubmitRequest>,
) -> ApiResult<Response> {
    let (client, message) =
        (apply_timeout(client, parameters.timeout_ms)?, decode_message(request.message)?);
    if parameters.wait {
        let (assigned, cascade) = client.settle(message).await?;
        return serialize_cascade(assigned, cascade).await;
    }
    Ok(Json(MessageResponse::new(&client.submit(message).await?, None)).into_response())
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct BatchRequest {
    /// At most 4,096 signed `ClientMessage`s. They may take slots in any order.
    #[serde(deserialize_with = "deserialize_batch")]
    messages: Vec<Base64>,
}

#[derive(Serialize, ToSchema)]
struct BatchItem {
    #[schema(value_type = String)]
    message_id: MessageId,
    /// Null without an assignment.
    slot: Option<u64>,
    settled: bool,
    failure: Option<ErrorBody>,
}

#[derive(Serialize, ToSchema)]
pub(super) struct BatchResponse {
    /// One item per message, in the order of the request.
    messages: Vec<BatchItem>,
    /// `Vec<Assignment>`. Messages of one proposal share an assignment and its signatures.
    proof: Base64,
    /// `Vec<Attested<ExecutionResult>>`, for the settled messages.
    results_proof: Base64,
}

/// Submit many signed messages, each of which succeeds or fails by itself
#[utoipa::path(post, path = "/v1/messages/batch", tag = "messages", params(SubmitParameters),
    responses((status = OK, body = BatchResponse), ApiError))]
pub(super) async fn submit_batch(
    State(client): State<Client>,
    Query(parameters): Query<SubmitParameters>,
    Json(request): Json<BatchRequest>,
) -> ApiResult<Response> {
    let messages: Vec<_> =
        request.messages.into_iter().map(decode_message).collect::<ApiResult<_>>()?;
    let (submitter, mut events) = client.open_stream(StreamOptions {
        completion: if parameters.wait { Completion::Settled } else { Completion::Assigned },
        // The body limit bounds the batch, and all of it is submitted before any event is read.
        capacity: u32::MAX,
        timeout: apply_timeout(client.clone(), parameters.timeout_ms)?.timeout(),
    });
    let mut items = Vec::with_capacity(messages.len());
    for (index, message) in (0..).zip(messages) {
        items.push(BatchItem {
            message_id: submitter.submit(message, index).await,
            slot: None,
            settled: false,
            failure: None,
        });
    }
    drop(submitter);
    let (mut assignments, mut cascades, mut result_bytes) = (Vec::new(), Vec::new(), 0);
    while let Some(event) = events.receive().await {
        let item = &mut items[event.tag as usize];
        match event.kind {
            EventKind::Assigned(assigned) => {
                item.slot = Some(assignments.push_mut(assigned).slot())
            }
            EventKind::Settled(cascade) => match add_result_bytes(result_bytes, &cascade) {
                Ok(total_bytes) => {
                    (item.settled, result_bytes) = (true, total_bytes);
                    cascades.push(cascade);
                }
                Err(error) => item.failure = Some(error.body),
            },
            EventKind::Failed(error) => item.failure = Some(ApiError::from(error).body),
        }
    }
    let build_response = move || BatchResponse {
        messages: items,
        proof: Base64::encode(&AssignedMessage::build_proofs(&assignments)),
        results_proof: Base64::encode(&Cascade::build_proofs(&cascades)),
    };
    serialize_response(result_bytes, build_response).await
}

#[derive(Deserialize, IntoParams)]
pub(super) struct MessagePath {
    #[param(value_type = String)]
    pub message_id: MessageId,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub(super) struct SearchParameters {
    /// The message's target. It speeds up the search.
    #[param(value_type = Option<String>)]
    process: Option<ProcessId>,
}

#[derive(Serialize, ToSchema)]
pub(super) struct EntryResponse {
    #[serde(flatten)]
    entry: EntryView,
    /// `Assignment`.
    proof: Base64,
}

/// Get the assignment of a message
#[utoipa::path(get, path = "/v1/messages/{message_id}", tag = "messages", params(MessagePath, SearchParameters),
    responses((status = OK, body = EntryResponse), ApiError))]
pub(super) async fn get_message(
    State(client): State<Client>,
    Path(path): Path<MessagePath>,
    Query(parameters): Query<SearchParameters>,
) -> ApiResult<Json<EntryResponse>> {
    let assigned = client.find_message(path.message_id, parameters.process).await?;
    let marks = client.find_entry_marks(std::slice::from_ref(assigned.entry())).await;
    Ok(Json(EntryResponse {
        entry: EntryView::new(assigned.entry(), &marks),
        proof: Base64::encode(&assigned.to_assignment()),
    }))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub(super) struct CascadeParameters {
    /// The message's target. It speeds up the search.
    #[param(value_type = Option<String>)]
    process: Option<ProcessId>,
    /// Respond only once the cascade is settled.
    #[serde(default)]
    wait: bool,
    /// Add the `timestamp` of each message, which `results_proof` does not cover.
    #[serde(default)]
    timestamps: bool,
    /// At most 100,000; by default 30,000.
    timeout_ms: Option<u64>,
}

/// Get a message and its descendants, with their attested results
#[utoipa::path(get, path = "/v1/messages/{message_id}/cascade", tag = "messages",
    params(MessagePath, CascadeParameters),
    responses((status = OK, body = MessageResponse), ApiError))]
pub(super) async fn get_cascade(
    State(client): State<Client>,
    Path(path): Path<MessagePath>,
    Query(parameters): Query<CascadeParameters>,
) -> ApiResult<Response> {
    let client = apply_timeout(client, parameters.timeout_ms)?;
    let assigned = client.find_message(path.message_id, parameters.process).await?;
    let mut cascade = if parameters.wait {
        client.wait_for_settlement(&assigned).await?
    } else {
        client.trace(&assigned).await?
    };
    if parameters.timestamps {
        client.add_timestamps(&mut cascade).await?;
    }
    serialize_cascade(assigned, cascade).await
}

async fn serialize_cascade(assigned: AssignedMessage, cascade: Cascade) -> ApiResult<Response> {
    let result_bytes = add_result_bytes(0, &cascade)?;
    serialize_response(result_bytes, move || MessageResponse::new(&assigned, Some(&cascade))).await
}

/// Adds the size of the signed results of `cascade` to `byte_count`. The error is not that of
/// invalid input, because the message has its slot.
fn add_result_bytes(byte_count: usize, cascade: &Cascade) -> ApiResult<usize> {
    let results = cascade.messages().iter().flat_map(|message| message.attestations());
    let total_bytes = byte_count + results.map(|result| get_encoded_size(&**result)).sum::<usize>();
    check_limit("size in bytes of the results in one response", total_bytes, MAX_RESULT_BYTES)
        .map_err(ApiError::from_unavailable)?;
    Ok(total_bytes)
}

fn decode_message(encoded: Base64) -> ApiResult<ClientMessage> {
    decode(&encoded.0).map_err(ApiError::from_invalid_input)
}

fn apply_timeout(client: Client, timeout_ms: Option<u64>) -> ApiResult<Client> {
    let Some(timeout_ms) = timeout_ms else { return Ok(client) };
    check_limit("timeout_ms", timeout_ms, MAX_TIMEOUT_MS).map_err(ApiError::from_invalid_input)?;
    Ok(client.with_timeout(Duration::from_millis(timeout_ms)))
}
