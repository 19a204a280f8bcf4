//! The results of every process of an owner or a module.

use axum::extract::{Query, State};
use axum::response::Response;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};
use veract_client::{AttestedResult, Client, FeedItem, ProcessFilter};
use veract_protocol::{Hash, PublicKey};

use super::results::RESULT_OVERHEAD_BYTES;
use crate::encoding::Base64;
use crate::error::{ApiError, ApiResult};
use crate::limits::serialize_response;
use crate::view::FeedItemView;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub(super) struct FeedParameters {
    /// The public key that spawned the processes or their first ancestors.
    #[param(value_type = Option<String>)]
    owner: Option<PublicKey>,
    /// The hash of the module that they now run.
    #[param(value_type = Option<String>)]
    module: Option<Hash>,
    /// A `cursor` of this route. The request fails with 409 if a restore has lost it.
    after: Option<String>,
}

#[derive(Serialize, ToSchema)]
pub(super) struct FeedResponse {
    results: Vec<FeedItemView>,
    /// The `after` of the next page.
    cursor: String,
    /// Whether the page reached the last certified blocks. Otherwise an empty page has a successor too.
    at_end: bool,
    /// `Vec<Attested<ExecutionResult>>`, for every result of the page.
    results_proof: Base64,
}

/// Get the next results of every process of an owner or a module
#[utoipa::path(get, path = "/v1/results", tag = "processes", params(FeedParameters),
    responses((status = OK, body = FeedResponse), ApiError))]
pub(super) async fn get_feed_page(
    State(client): State<Client>,
    Query(FeedParameters { owner, module, after }): Query<FeedParameters>,
) -> ApiResult<Response> {
    let after = after.map(|text| text.parse()).transpose().map_err(ApiError::from_invalid_input)?;
    let mut feed = client.open_process_feed(ProcessFilter { owner, module }, after)?;
    let items = feed.advance().await?;
    let (cursor, at_end) = (feed.cursor().to_string(), feed.is_at_end());
    let estimate_size = |item: &FeedItem| {
        RESULT_OVERHEAD_BYTES + cursor.len() + item.result().estimate_output_bytes()
    };
    serialize_response(items.iter().map(estimate_size).sum(), move || {
        let proofs = AttestedResult::build_proofs(items.iter().flat_map(|item| &item.attestations));
        let results = items.iter().map(Into::into).collect();
        FeedResponse { results, cursor, at_end, results_proof: Base64::encode(&proofs) }
    })
    .await
}
