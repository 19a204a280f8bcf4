//! The evidence behind a refusal.

use axum::Json;
use axum::extract::{Query, State};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};
use veract_client::Client;
use veract_protocol::{MessageId, ProcessId, ReportQuery};

use crate::encoding::Base64;
use crate::error::{ApiError, ApiResult};

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub(super) struct ReportParameters {
    /// A random number. The reports are later than its choice.
    nonce: u64,
    /// Selects the lane of this process; by default the control lane.
    #[param(value_type = Option<String>)]
    process: Option<ProcessId>,
    /// A message to `process`.
    #[param(value_type = Option<String>)]
    message_id: Option<MessageId>,
}

#[derive(Serialize, ToSchema)]
pub(super) struct ReportsResponse {
    /// The last slot of `process`; 0 for an empty log.
    last_slot: u64,
    /// Null if the message has no slot.
    message_slot: Option<u64>,
    /// `Vec<Signed<LaneReport>>`.
    proof: Base64,
}

/// Get fresh signed reports of a majority of a lane's replicas
///
/// They prove that a process, slot, message or registry record did not exist when `nonce` was chosen.
#[utoipa::path(get, path = "/v1/reports", tag = "network", params(ReportParameters),
    responses((status = OK, body = ReportsResponse), ApiError))]
pub(super) async fn get_reports(
    State(client): State<Client>,
    Query(ReportParameters { nonce, process, message_id }): Query<ReportParameters>,
) -> ApiResult<Json<ReportsResponse>> {
    if process.is_none() && message_id.is_some() {
        let error = veract_protocol::Error::Malformed("message_id needs process".to_owned());
        return Err(ApiError::from_invalid_input(error));
    }
    let quorum = client.read_reports(ReportQuery { nonce, process, message_id }).await?;
    Ok(Json(ReportsResponse {
        last_slot: quorum.get_last_slot(),
        message_slot: quorum.get_message_slot(),
        proof: Base64::encode(&quorum.reports()),
    }))
}
