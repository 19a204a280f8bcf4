//! Pages of attested results, and subscriptions to them as server-sent events.

use axum::extract::{Path, Query, State};
use axum::http::{HeaderMap, StatusCode};
use axum::response::sse::{Event, KeepAlive, Sse};
use axum::response::{IntoResponse, Response};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};
use veract_client::{Client, Cursor, ResultFilter, ResultPage, ResultReader};
use veract_protocol::{ProcessId, Slot};

use super::processes::ProcessPath;
use super::start::Start;
use crate::encoding::Base64;
use crate::error::{ApiError, ApiResult};
use crate::limits::{run_serialization, serialize_response};
use crate::view::SlotResultView;

/// The size of a result's JSON and proof, without its outputs.
pub(super) const RESULT_OVERHEAD_BYTES: usize = 1_024;

#[derive(Clone, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub(super) struct ResultParameters {
    /// The first slot; by default 1. In a subscription, a `Last-Event-ID` header overrides it and `after`.
    from: Option<u64>,
    /// A `cursor`, instead of `from`. The request fails with 409 unless the log contains it.
    #[param(value_type = Option<String>)]
    after: Option<Cursor>,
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
    /// The `from` of the next page. Unlike `cursor`, it names no history.
    next_slot: u64,
    /// The `after` of the next page. Null if this page is empty and had none.
    #[schema(value_type = Option<String>)]
    cursor: Option<Cursor>,
    /// Those of the page that match the filters. Empty with `proof_only`.
    results: Vec<SlotResultView>,
    /// `Vec<Attested<ExecutionResult>>`, for every slot of the page.
    results_proof: Base64,
    /// The previous log hash, timestamp and `flags` of the first slot's entry, which
    /// complete the preimage of its log hash. Null in an empty page.
    link_proof: Option<Base64>,
}

impl ResultsResponse {
    fn new(page: &ResultPage, parameters: ResultParameters) -> Self {
        let ResultParameters { from, after, tag, failed, proof_only, .. } = parameters;
        let filter = ResultFilter { tags: Vec::from_iter(tag), is_failure_only: failed };
        let results = page.results.iter().filter(|result| !proof_only && filter.is_match(result));
        let cursor = page.results.last().map(|result| Cursor::from(&**result)).or(after);
        Self {
            last_slot: page.last_slot,
            next_slot: cursor.map_or(from.unwrap_or(1), |cursor| cursor.slot + 1),
            cursor,
            results: results.map(|result| SlotResultView::new(result, &page.marks)).collect(),
            results_proof: Base64::encode(&page.build_proofs()),
            link_proof: (page.link)
                .map(|link| Base64::encode(&(link.previous, link.timestamp, link.flags))),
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
    let start = Start::from_parameters(parameters.from, parameters.after)?;
    let (page, last_slot) = if start.is_after(parameters.to) {
        start.check_cursor(&client, path.process).await?;
        (None, client.get_head(path.process).await?.slot)
    } else {
        let mut reader = open_reader(&client, path.process, start, &parameters)?;
        (reader.read_page().await?, reader.head_slot())
    };
    let mut page = page.unwrap_or_default();
    page.last_slot = last_slot;
    serialize_response(estimate_page_size(&page), move || ResultsResponse::new(&page, parameters))
        .await
}

/// Follow the results of a process
///
/// Each event's data is a page of results, and its id is the page's `cursor`. The stream ends
/// after `to`, or with an event named `error` if the committee stays unreachable or the history changes.
#[utoipa::path(get, path = "/v1/processes/{process}/results/events", tag = "processes",
    params(ProcessPath, ResultParameters),
    responses((status = OK, body = ResultsResponse, content_type = "text/event-stream"),
        (status = NO_CONTENT, description = "The subscriber has received slot `to`."), ApiError))]
pub(super) async fn subscribe_results(
    State(client): State<Client>,
    Path(path): Path<ProcessPath>,
    Query(parameters): Query<ResultParameters>,
    headers: HeaderMap,
) -> ApiResult<Response> {
    let start = Start::from_parameters(parameters.from, parameters.after)?;
    let resumption = Start::from_last_event_id(&headers)?;
    let start = resumption.unwrap_or(start);
    start.check_cursor(&client, path.process).await?;
    client.get_head(path.process).await?;
    // An `EventSource` reconnects whenever a stream ends, until it gets this status.
    if start.is_after(parameters.to)
        || (resumption.is_some() && parameters.to.is_some_and(|to| start.slot > to))
    {
        return Ok(StatusCode::NO_CONTENT.into_response());
    }
    let reader = open_reader(&client, path.process, start, &parameters)?;
    let read_event = move |mut reader: ResultReader| {
        let parameters = parameters.clone();
        async move {
            let page = match reader.wait_for_page().await {
                Ok(page) => page?,
                Err(error) => return Some((Err(axum::Error::new(ApiError::from(error))), reader)),
            };
            let event = Event::default().id(reader.cursor()?.to_string());
            let event = run_serialization(estimate_page_size(&page), move || {
                event.json_data(ResultsResponse::new(&page, parameters))
            });
            Some((event.await.ok()?, reader))
        }
    };
    Ok(Sse::new(futures::stream::unfold(reader, read_event))
        .keep_alive(KeepAlive::default())
        .into_response())
}

fn open_reader(
    client: &Client,
    process: ProcessId,
    start: Start,
    parameters: &ResultParameters,
) -> ApiResult<ResultReader> {
    let mut reader =
        client.open_results(process, start.slot..=parameters.to.unwrap_or(Slot::MAX))?;
    start.cursor.inspect(|cursor| reader.seek_after(*cursor));
    if parameters.proof_only {
        reader.skip_marks();
    }
    Ok(reader)
}

fn estimate_page_size(page: &ResultPage) -> usize {
    page.results.iter().map(|result| RESULT_OVERHEAD_BYTES + result.estimate_output_bytes()).sum()
}
