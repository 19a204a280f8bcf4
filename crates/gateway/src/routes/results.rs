//! Pages of attested results, and subscriptions to them as server-sent events.

use axum::extract::{Path, Query, State};
use axum::http::HeaderMap;
use axum::response::sse::{Event, KeepAlive, Sse};
use axum::response::{IntoResponse, Response};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};
use veract_client::{Client, ResultFilter, ResultPage, ResultReader};
use veract_protocol::Slot;

use super::log::get_resumed_slot;
use super::processes::ProcessPath;
use crate::encoding::Base64;
use crate::error::{ApiError, ApiResult};
use crate::limits::{run_serialization, serialize_response};
use crate::view::SlotResultView;

/// The size of a result's JSON and proof, without its outputs.
const RESULT_OVERHEAD_BYTES: usize = 1_024;

#[derive(Clone, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub(super) struct ResultParameters {
    /// The first slot; by default 1. In a subscription, a `Last-Event-ID` header overrides it.
    from: Option<u64>,
    /// The last slot; by default there is none.
    to: Option<u64>,
    /// List only the results that have an event with this tag.
    tag: Option<String>,
    /// List only the results in which the message or a timer failed.
    #[serde(default)]
    failed: bool,
    /// Leave out the readable results, which repeat the proof's content.
    #[serde(default)]
    proof_only: bool,
}

#[derive(Serialize, ToSchema)]
pub(super) struct ResultsResponse {
    /// The last slot that the gateway knows. It may be stale, and has no proof.
    last_slot: u64,
    /// The `from` of the next page.
    next_slot: u64,
    /// Those of the page that match the filters. Empty with `proof_only`.
    results: Vec<SlotResultView>,
    /// `Vec<Attested<ExecutionResult>>`, for every slot of the page.
    results_proof: Base64,
}

impl ResultsResponse {
    fn new(page: &ResultPage, parameters: ResultParameters) -> Self {
        let ResultParameters { from, tag, failed, proof_only, .. } = parameters;
        let filter = ResultFilter { tags: Vec::from_iter(tag), is_failure_only: failed };
        let results = page.results.iter().filter(|result| !proof_only && filter.is_match(result));
        Self {
            last_slot: page.last_slot,
            next_slot: page.results.last().map_or(from.unwrap_or(1), |result| result.slot + 1),
            results: results.map(|result| (&**result).into()).collect(),
            results_proof: Base64::encode(&page.build_proofs()),
        }
    }
}

/// Get the results of a prefix of a slot range, which is empty beyond the head
#[utoipa::path(get, path = "/v1/processes/{process}/results", tag = "processes", params(ProcessPath, ResultParameters),
    responses((status = OK, body = ResultsResponse), ApiError))]
pub(super) async fn get_results(
    State(client): State<Client>,
    Path(path): Path<ProcessPath>,
    Query(parameters): Query<ResultParameters>,
) -> ApiResult<Response> {
    let slots = parameters.from.unwrap_or(1)..=parameters.to.unwrap_or(Slot::MAX);
    let mut reader = client.open_results(path.process, slots)?;
    let mut page = reader.read_page().await?.unwrap_or_default();
    page.last_slot = reader.head_slot();
    serialize_response(estimate_page_size(&page), move || ResultsResponse::new(&page, parameters))
        .await
}

/// Follow the results of a process
///
/// Each event's data is a page of results, and its id is the page's last slot. The stream ends
/// after `to`, or with an event named `error` if the committee stays unreachable.
#[utoipa::path(get, path = "/v1/processes/{process}/results/events", tag = "processes",
    params(ProcessPath, ResultParameters),
    responses((status = OK, body = ResultsResponse, content_type = "text/event-stream"), ApiError))]
pub(super) async fn subscribe_results(
    State(client): State<Client>,
    Path(path): Path<ProcessPath>,
    Query(parameters): Query<ResultParameters>,
    headers: HeaderMap,
) -> ApiResult<impl IntoResponse> {
    client.get_head(path.process).await?;
    let first_slot = get_resumed_slot(&headers).or(parameters.from).unwrap_or(1);
    let reader =
        client.open_results(path.process, first_slot..=parameters.to.unwrap_or(Slot::MAX))?;
    let read_event = move |mut reader: ResultReader| {
        let parameters = parameters.clone();
        async move {
            let page = match reader.wait_for_page().await {
                Ok(page) => page?,
                Err(error) => return Some((Err(axum::Error::new(error)), reader)),
            };
            let event = Event::default().id(page.results.last()?.slot.to_string());
            let event = run_serialization(estimate_page_size(&page), move || {
                event.json_data(ResultsResponse::new(&page, parameters))
            });
            Some((event.await.ok()?, reader))
        }
    };
    Ok(Sse::new(futures::stream::unfold(reader, read_event)).keep_alive(KeepAlive::default()))
}

fn estimate_page_size(page: &ResultPage) -> usize {
    page.results.iter().map(|result| RESULT_OVERHEAD_BYTES + result.estimate_output_bytes()).sum()
}
