//! The messages in a log that their sources never sent.

use axum::Json;
use axum::extract::{Path, Query, State};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};
use veract_client::{Client, RefutedMessages};

use super::bundle::{LevelParameter, MAX_SEARCHED_SLOTS, run_replay};
use super::processes::ProcessPath;
use crate::error::{ApiError, ApiResult};

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub(super) struct RefutedParameters {
    /// The first slot; by default 1.
    from: Option<u64>,
    /// The last slot; by default the last certified one.
    to: Option<u64>,
    /// With `full`, every source is replayed from slot 1, and no message stays disputed.
    #[serde(default)]
    #[param(inline)]
    level: LevelParameter,
}

#[derive(Serialize, ToSchema)]
struct RefutedMessageView {
    slot: u64,
    /// Its cascade route lists what has followed from it.
    message_id: String,
    cascade: String,
    /// The process and slot that it names as its sender.
    source: String,
    source_slot: u64,
    attesters: Vec<u16>,
    /// For a deferred copy, the slot of the forged message, which the three fields above describe.
    #[serde(skip_serializing_if = "Option::is_none")]
    original_slot: Option<u64>,
}

#[derive(Serialize, ToSchema)]
struct TrustedStateView {
    process: String,
    slot: u64,
    state_root: String,
    signers: Vec<u16>,
}

#[derive(Serialize, ToSchema)]
pub(super) struct RefutedResponse {
    /// The last slot that was searched. One request searches at most 1,048,576.
    to: u64,
    refuted_slots: Vec<u64>,
    refuted_messages: Vec<RefutedMessageView>,
    /// The disputed messages without a verdict, which only a checkpoint yields.
    disputed_slots: Vec<u64>,
    /// Those checkpoints. If they are true, so are the messages.
    trusted_source_states: Vec<TrustedStateView>,
}

/// List the messages that convicted compute units have forged
///
/// Only a replay from slot 1 refutes a message. The process's bundle has the proofs.
#[utoipa::path(get, path = "/v1/processes/{process}/refuted", tag = "processes", params(ProcessPath, RefutedParameters),
    responses((status = OK, body = RefutedResponse), ApiError))]
pub(super) async fn list_refuted_messages(
    State(client): State<Client>,
    Path(path): Path<ProcessPath>,
    Query(RefutedParameters { from, to, level }): Query<RefutedParameters>,
) -> ApiResult<Json<RefutedResponse>> {
    let from = from.unwrap_or(1).max(1);
    let to =
        client.pin_slot(path.process, to).await?.min(from.saturating_add(MAX_SEARCHED_SLOTS - 1));
    let mut refuted = RefutedMessages::default();
    if client.get_current_registry().await?.has_disputes() {
        let search = run_replay(&client, move |verifier| {
            verifier.find_refuted_messages(path.process, from..=to, level.into())
        });
        refuted = search.await?.map_err(|error| ApiError::from_unavailable(error.to_string()))?;
    }
    let messages = refuted.refuted_messages.into_iter().map(|message| RefutedMessageView {
        slot: message.slot,
        message_id: message.message_id.to_string(),
        cascade: message.cascade.to_string(),
        source: message.source.to_string(),
        source_slot: message.source_slot,
        attesters: message.attesters.iter().map(|node| node.0).collect(),
        original_slot: message.original_slot,
    });
    let states = refuted.trusted_source_states.into_iter().map(|state| TrustedStateView {
        process: state.process.to_string(),
        slot: state.slot,
        state_root: state.state_root.to_string(),
        signers: state.signers.iter().map(|node| node.0).collect(),
    });
    Ok(Json(RefutedResponse {
        to,
        refuted_slots: refuted.refuted_slots,
        refuted_messages: messages.collect(),
        disputed_slots: refuted.disputed_slots,
        trusted_source_states: states.collect(),
    }))
}
