//! Pauses, throttles, limits and admission. The registry proves them.

use axum::Json;
use axum::extract::{Query, State};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};
use veract_client::Client;
use veract_protocol::policy::PolicyView;
use veract_protocol::{PublicKey, decode};

use super::NoParameters;
use crate::encoding::Base64;
use crate::error::{ApiError, ApiResult};

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub(super) struct PolicyParameters {
    /// Omits the rules that cannot apply to this owner.
    #[param(value_type = Option<String>)]
    owner: Option<PublicKey>,
}

#[derive(Serialize, ToSchema)]
pub(super) struct PolicyResponse {
    registry_version: u64,
    /// The result of `veract policy show --json`: `closed`, `owners` and `processes`.
    #[schema(value_type = Object)]
    policy: PolicyView,
}

/// Get the pauses, throttles, limits and admitted keys, which the registry proves
#[utoipa::path(get, path = "/v1/policy", tag = "policy", params(PolicyParameters),
    responses((status = OK, body = PolicyResponse), ApiError))]
pub(super) async fn get_policy(
    State(client): State<Client>,
    Query(parameters): Query<PolicyParameters>,
) -> ApiResult<Json<PolicyResponse>> {
    let registry = client.refresh_registry().await?;
    let policy = registry.policy().build_view(parameters.owner);
    Ok(Json(PolicyResponse { registry_version: registry.version(), policy }))
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct CommandRequest {
    /// `PolicyCommand`.
    command: Base64,
    /// `PolicyConfirmation`. It is required if the administrator has changed what the signer may do
    /// since the signer's last command.
    confirmation: Option<Base64>,
}

#[derive(Serialize, ToSchema)]
pub(super) struct CommandResponse {
    /// A registry version that includes the command.
    registry_version: u64,
}

/// Submit a signed command: pause, resume, bound, unthrottle, limit, admit, open or close
#[utoipa::path(post, path = "/v1/policy/commands", tag = "policy", request_body = CommandRequest,
    responses((status = OK, body = CommandResponse), ApiError))]
pub(super) async fn submit_command(
    State(client): State<Client>,
    _: Query<NoParameters>,
    Json(request): Json<CommandRequest>,
) -> ApiResult<Json<CommandResponse>> {
    let command = decode(&request.command.0).map_err(ApiError::from_invalid_input)?;
    let confirmation = request.confirmation.map(|bytes| decode(&bytes.0)).transpose();
    let confirmation = confirmation.map_err(ApiError::from_invalid_input)?;
    let registry_version = client.submit_confirmed_policy_command(command, confirmation).await?;
    Ok(Json(CommandResponse { registry_version }))
}
