//! Log pages, and subscriptions as server-sent events.

use axum::Json;
use axum::extract::{Path, Query, State};
use axum::http::HeaderMap;
use axum::response::sse::{Event, KeepAlive, Sse};
use axum::response::{IntoResponse, Response};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};
use veract_client::{Client, Cursor, LogEntries, LogReader};
use veract_protocol::{LogPage, Slot};

use super::processes::ProcessPath;
use super::start::Start;
use crate::encoding::Base64;
use crate::error::{ApiError, ApiResult};
use crate::limits::{run_serialization, serialize_response};
use crate::view::EntryView;

#[derive(Serialize, ToSchema)]
pub(super) struct LogResponse {
    /// The last slot that the gateway knows. It may be stale, and has no proof.
    last_slot: u64,
    /// The `after` of the next page. Null if this page is empty and had none.
    #[schema(value_type = Option<String>)]
    cursor: Option<Cursor>,
    /// Empty with `proof_only`.
    entries: Vec<EntryView>,
    /// `LogPage`.
    proof: Base64,
}

impl LogResponse {
    fn new(page: LogEntries, cursor: Option<Cursor>, is_proof_only: bool) -> Self {
        let entries = page.entries.iter().filter(|_| !is_proof_only);
        let entries = entries.map(|entry| EntryView::new(entry, &page.marks)).collect();
        Self {
            last_slot: page.last_slot,
            cursor,
            entries,
            proof: Base64::encode(&page.into_page()),
        }
    }
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub(super) struct LogParameters {
    /// The first slot; by default 1.
    from: Option<u64>,
    /// A `cursor`, instead of `from`. The request fails with 409 unless the log contains it.
    #[param(value_type = Option<String>)]
    after: Option<Cursor>,
    /// The last slot; by default the end of the log.
    to: Option<u64>,
    /// Include every scheduler and committee signature in the proof.
    #[serde(default)]
    provenance: bool,
    /// Leave out the readable entries, which repeat the proof's content.
    #[serde(default)]
    proof_only: bool,
}

/// Get a prefix of a slot range, which is empty beyond the head
#[utoipa::path(get, path = "/v1/processes/{process}/log", tag = "processes", params(ProcessPath, LogParameters),
    responses((status = OK, body = LogResponse), ApiError))]
pub(super) async fn get_log(
    State(client): State<Client>,
    Path(path): Path<ProcessPath>,
    Query(parameters): Query<LogParameters>,
) -> ApiResult<Response> {
    let start = Start::from_parameters(parameters.from, parameters.after)?;
    if start.is_after(parameters.to) {
        start.check_cursor(&client, path.process).await?;
        let last_slot = client.get_head(path.process).await?.slot;
        let page = LogPage { entries: Vec::new(), anchor: None, provenance: Vec::new(), last_slot };
        let (cursor, proof) = (start.cursor, Base64::encode(&page));
        return Ok(
            Json(LogResponse { last_slot, cursor, entries: Vec::new(), proof }).into_response()
        );
    }
    let slots = start.slot..=parameters.to.unwrap_or(Slot::MAX);
    let mut page = client.read_log(path.process, slots, parameters.provenance).await?;
    if page.entries.first().map(|entry| entry.previous)
        != start.cursor.map(|cursor| cursor.log_hash)
    {
        start.check_cursor(&client, path.process).await?;
    }
    let cursor = page.entries.last().map(Cursor::from).or(start.cursor);
    if page.last_slot == 0 {
        client.get_head(path.process).await?;
    }
    if !parameters.proof_only {
        page.marks = client.find_entry_marks(&page.entries).await;
    }
    serialize_response(estimate_page_size(&page), move || {
        LogResponse::new(page, cursor, parameters.proof_only)
    })
    .await
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub(super) struct SubscriptionParameters {
    /// The first slot; by default 1. A `Last-Event-ID` header overrides it and `after`.
    from: Option<u64>,
    /// A `cursor`, instead of `from`. The request fails with 409 unless the log contains it.
    #[param(value_type = Option<String>)]
    after: Option<Cursor>,
    /// Leave out the readable entries, which repeat the proof's content.
    #[serde(default)]
    proof_only: bool,
}

/// Follow a log
///
/// Each event's data is a log page, and its id is the page's `cursor`. If storage stays
/// unreachable or the history changes, the stream ends with an event named `error`.
#[utoipa::path(get, path = "/v1/processes/{process}/log/events", tag = "processes",
    params(ProcessPath, SubscriptionParameters),
    responses((status = OK, body = LogResponse, content_type = "text/event-stream"), ApiError))]
pub(super) async fn subscribe_log(
    State(client): State<Client>,
    Path(path): Path<ProcessPath>,
    Query(parameters): Query<SubscriptionParameters>,
    headers: HeaderMap,
) -> ApiResult<impl IntoResponse> {
    let start = Start::from_parameters(parameters.from, parameters.after)?;
    let start = Start::from_last_event_id(&headers)?.unwrap_or(start);
    start.check_cursor(&client, path.process).await?;
    client.get_head(path.process).await?;
    let mut reader = client.open_log(path.process, start.slot.max(1)..=Slot::MAX);
    start.cursor.inspect(|cursor| reader.seek_after(*cursor));
    if parameters.proof_only {
        reader.skip_marks();
    }
    let read_event = move |mut reader: LogReader| async move {
        let page = match reader.wait_for_page().await {
            Ok(page) => page?,
            Err(error) => return Some((Err(axum::Error::new(ApiError::from(error))), reader)),
        };
        let cursor = reader.cursor()?;
        let event = Event::default().id(cursor.to_string());
        let event = run_serialization(estimate_page_size(&page), move || {
            event.json_data(LogResponse::new(page, Some(cursor), parameters.proof_only))
        });
        Some((event.await.ok()?, reader))
    };
    let events = futures::stream::unfold(reader, read_event);
    Ok(Sse::new(events).keep_alive(KeepAlive::default()))
}

fn estimate_page_size(page: &LogEntries) -> usize {
    page.entries.iter().map(|entry| entry.message.estimate_size()).sum()
}
