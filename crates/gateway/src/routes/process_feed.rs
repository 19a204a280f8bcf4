//! The results of every process of an owner or a module.

use std::time::Duration;

use axum::extract::{Query, State};
use axum::http::{HeaderMap, StatusCode};
use axum::response::sse::{Event, KeepAlive, Sse};
use axum::response::{IntoResponse, Response};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout_at};
use utoipa::{IntoParams, ToSchema};
use veract_client::{Client, ClientError, FeedItem, ProcessFeed, ProcessFilter, ResultFilter};
use veract_packets::FeedPage;
use veract_protocol::{Hash, PublicKey, get_encoded_size};

use super::results::RESULT_OVERHEAD_BYTES;
use crate::encoding::Base64;
use crate::error::{ApiError, ApiResult};
use crate::limits::{run_serialization, serialize_response};
use crate::view::FeedItemView;

pub(super) const FEED_BUFFER_BYTES: usize = 16 << 20;
/// A response takes further pages of its range of blocks until they have this size.
const TARGET_PROOF_BYTES: usize = 8 << 20;
/// It waits this long for those pages, so that the caller's timeout does not discard the first ones.
const MAX_EXTENSION_TIME: Duration = Duration::from_secs(3);

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub(super) struct FeedParameters {
    /// The public key that spawned the processes or their first ancestors.
    #[param(value_type = Option<String>)]
    owner: Option<PublicKey>,
    /// The hash of the module that ran the slots.
    #[param(value_type = Option<String>)]
    module: Option<Hash>,
    /// A `cursor` of this feed. The request fails with 409 if a restore has lost it. In a
    /// subscription, a `Last-Event-ID` header overrides it.
    after: Option<String>,
    /// List only the results that have an event with this tag.
    tag: Option<String>,
    /// Further such tags, as a JSON array of strings.
    tags: Option<String>,
    /// List only the results in which the message or a timer failed.
    #[serde(default)]
    failed: bool,
    /// Adds `proof`, whose signatures cover this number, instead of the readable results.
    nonce: Option<u64>,
}

impl FeedParameters {
    fn open_feed(self, client: &Client) -> ApiResult<ProcessFeed> {
        let Self { owner, module, after, tag, tags, failed, nonce } = self;
        let tags = tags.map(|text| serde_json::from_str::<Vec<String>>(&text)).transpose();
        let tags = tags.map_err(|error| {
            let cause = format!("tags is not a JSON array of strings: {error}");
            ApiError::new(StatusCode::BAD_REQUEST, cause)
        })?;
        let tags = tag.into_iter().chain(tags.into_iter().flatten()).collect();
        let after =
            after.map(|text| text.parse()).transpose().map_err(ApiError::from_invalid_input)?;
        let results = ResultFilter { tags, is_failure_only: failed };
        let mut feed = client.open_process_feed(ProcessFilter { owner, module }, results, after)?;
        feed.set_buffer_bytes(FEED_BUFFER_BYTES);
        nonce.inspect(|nonce| feed.collect_proofs(*nonce));
        Ok(feed)
    }
}

#[derive(Serialize, ToSchema)]
pub(super) struct FeedResponse {
    /// Empty if the request has a `nonce`.
    results: Vec<FeedItemView>,
    /// The `after` of the next page.
    cursor: String,
    /// Whether the feed has reached `heights`. Otherwise an empty page has a successor too.
    at_end: bool,
    /// The height of each lane when the request began. It has no proof.
    heights: Vec<u64>,
    /// `Vec<FeedPage>`, which is empty without a `nonce`. With one, a changed history is a page and no error.
    proof: Base64,
}

/// Returns the size of a response's content, and the function that builds it.
fn prepare_response(
    feed: &ProcessFeed,
    items: Vec<FeedItem>,
    proofs: Vec<FeedPage>,
) -> (usize, impl FnOnce() -> FeedResponse + use<>) {
    let (cursor, at_end) = (feed.cursor().to_string(), feed.is_at_end());
    let heights = feed.end_heights().to_vec();
    let byte_count = estimate_item_bytes(feed, &items) + count_bytes(&proofs);
    (byte_count, move || {
        let results = items.iter().map(Into::into).collect();
        FeedResponse { results, cursor, at_end, heights, proof: Base64::encode(&proofs) }
    })
}

fn estimate_item_bytes(feed: &ProcessFeed, items: &[FeedItem]) -> usize {
    let overhead_bytes = RESULT_OVERHEAD_BYTES + feed.cursor().to_string().len();
    items.iter().map(|item| overhead_bytes + item.row.result.estimate_output_bytes()).sum()
}

fn count_bytes(pages: &[FeedPage]) -> usize {
    pages.iter().map(|page| page.rows.len()).sum()
}

/// Get the next results of every process of an owner or a module
#[utoipa::path(get, path = "/v1/results", tag = "processes", params(FeedParameters),
    responses((status = OK, body = FeedResponse), ApiError))]
pub(super) async fn get_feed_page(
    State(client): State<Client>,
    Query(parameters): Query<FeedParameters>,
) -> ApiResult<Response> {
    let has_nonce = parameters.nonce.is_some();
    let mut feed = parameters.open_feed(&client)?;
    let (mut items, mut proofs) = (Vec::new(), Vec::new());
    let (mut byte_count, mut outcome) = (0, feed.advance().await);
    let deadline = Instant::now() + MAX_EXTENSION_TIME;
    loop {
        let pages = feed.take_proofs();
        byte_count += get_encoded_size(&pages);
        proofs.extend(pages);
        match outcome {
            Err(ClientError::LaneHistoryChanged { .. }) if has_nonce => break,
            Ok(_) if has_nonce => {}
            outcome => {
                let new_items = outcome?;
                byte_count += estimate_item_bytes(&feed, &new_items);
                items.extend(new_items);
            }
        }
        // Units continue their replays best from the end of a round.
        if !feed.is_within_round() || byte_count >= TARGET_PROOF_BYTES {
            break;
        }
        let Ok(next_outcome) = timeout_at(deadline, feed.advance()).await else { break };
        outcome = next_outcome;
    }
    let (byte_count, build_response) = prepare_response(&feed, items, proofs);
    serialize_response(byte_count, build_response).await
}

/// Follow the results of every process of an owner or a module
///
/// Each event's data is a page of readable results, and its id is the page's `cursor`. The stream ends
/// with an event named `error` if a committee stays unreachable or the history changes.
#[utoipa::path(get, path = "/v1/results/events", tag = "processes", params(FeedParameters),
    responses((status = OK, body = FeedResponse, content_type = "text/event-stream"), ApiError))]
pub(super) async fn subscribe_feed(
    State(client): State<Client>,
    Query(mut parameters): Query<FeedParameters>,
    headers: HeaderMap,
) -> ApiResult<Response> {
    if parameters.nonce.is_some() {
        let cause = "a subscription has no proofs; pass the nonce to /v1/results";
        return Err(ApiError::new(StatusCode::BAD_REQUEST, cause));
    }
    if let Some(id) = headers.get("last-event-id").filter(|id| !id.is_empty()) {
        parameters.after = Some(id.to_str().unwrap_or_default().to_owned());
    }
    let mut feed = parameters.open_feed(&client)?;
    // A lost cursor is then a status, on which an `EventSource` stops reconnecting.
    let first_items = Some(feed.advance().await?);
    let read_event = async |(mut feed, first_items): (ProcessFeed, Option<Vec<FeedItem>>)| {
        let items = match first_items {
            Some(items) => Ok(items),
            None => feed.wait_for_page().await.map_err(ApiError::from),
        };
        let event = match items {
            Ok(items) => {
                let event = Event::default().id(feed.cursor().to_string());
                let (byte_count, build_response) = prepare_response(&feed, items, Vec::new());
                run_serialization(byte_count, || event.json_data(build_response())).await.ok()?
            }
            Err(error) => Err(axum::Error::new(error)),
        };
        Some((event, (feed, None)))
    };
    let events = futures::stream::unfold((feed, first_items), read_event);
    Ok(Sse::new(events).keep_alive(KeepAlive::default()).into_response())
}
