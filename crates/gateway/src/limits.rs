//! Bounds the memory of concurrent requests, separately for each class of routes.

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use axum::Json;
use axum::body::{Body, BodyDataStream, HttpBody};
use axum::extract::{DefaultBodyLimit, Request, State};
use axum::http::{HeaderValue, StatusCode, header::CONTENT_LENGTH};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use futures::{StreamExt, stream};
use http_body_util::BodyExt;
use parking_lot::Mutex;
use serde::Serialize;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;
use utoipa_axum::router::OpenApiRouter;
use veract_client::{Client, ClientLimits};
use veract_protocol::limits::check_limit;
use veract_verifier::{DEFAULT_MAX_FUEL, ExportLimits};

use crate::budget::{Budget, CHUNK_BYTES};
use crate::error::{ApiError, ApiResult};

/// The limits for a gateway's client, which shares the memory of a node and serves anonymous callers.
pub const CLIENT_LIMITS: ClientLimits = ClientLimits {
    max_pushed_bytes: 128 << 20,
    max_pulled_bytes: 128 << 20,
    max_process_memory_bytes: 64 << 20,
    export: ExportLimits { max_log_bytes: 48 << 20, max_fuel: DEFAULT_MAX_FUEL },
};

/// JSON can take ten times the size of its content before a budget is charged for it. So a node
/// converts only this much content at a time, or one larger response.
const SERIALIZATION_BUDGET_BYTES: usize = 16 << 20;
static SERIALIZATION_BUDGET: Semaphore = Semaphore::const_new(SERIALIZATION_BUDGET_BYTES);
/// Less content is converted at once, on the thread of its connection.
const MAX_INLINE_CONTENT_BYTES: usize = 256 << 10;

/// The estimated memory of the requests of one class.
const CLASS_BUDGET_BYTES: usize = 256 << 20;
const PATH_BUDGET_BYTES: usize = CLASS_BUDGET_BYTES / 4;
const MIN_BODY_BYTES_PER_SECOND: u32 = 32 << 10;
/// The time by which a request body may fall behind that rate.
const BODY_READ_TIMEOUT: Duration = Duration::from_secs(10);
/// The longest time from admission to the response's headers.
const HANDLER_TIMEOUT: Duration = Duration::from_secs(120);

/// Routes that share a memory budget, so that one class cannot starve another.
#[derive(Clone, Copy)]
pub(crate) struct RouteClass {
    pub max_body_bytes: usize,
    /// The memory that a request is assumed to need beside its body.
    pub overhead_bytes: usize,
    /// Whether the requests for one path may hold only [`PATH_BUDGET_BYTES`]. They can
    /// all wait for the backlog of one process.
    pub has_path_shares: bool,
}

impl RouteClass {
    pub const fn new(max_body_bytes: usize, overhead_bytes: usize) -> Self {
        Self { max_body_bytes, overhead_bytes, has_path_shares: false }
    }

    pub fn limit_routes(self, routes: OpenApiRouter<Client>) -> OpenApiRouter<Client> {
        let [requests, events] = [(); 2].map(|()| Arc::new(Budget::new(CLASS_BUDGET_BYTES)));
        let budgets = Budgets { requests, events, paths: Arc::default() };
        routes
            .route_layer(DefaultBodyLimit::max(self.max_body_bytes))
            .route_layer(middleware::from_fn_with_state((self, budgets), admit_request))
    }
}

#[derive(Clone)]
struct Budgets {
    requests: Arc<Budget>,
    /// For the events of streams. Idle streams can use up `requests`, and must not starve each other.
    events: Arc<Budget>,
    /// The shares of the paths that have a request in a handler.
    paths: Arc<Mutex<HashMap<String, Weak<Budget>>>>,
}

impl Budgets {
    fn get_path_budget(&self, path: &str) -> Arc<Budget> {
        let mut paths = self.paths.lock();
        paths.retain(|_, budget| budget.strong_count() > 0);
        let entry = paths.entry(path.to_ascii_lowercase()).or_default();
        entry.upgrade().unwrap_or_else(|| {
            let budget = Arc::new(Budget::new(PATH_BUDGET_BYTES));
            *entry = Arc::downgrade(&budget);
            budget
        })
    }
}

async fn admit_request(
    State((class, budgets)): State<(RouteClass, Budgets)>,
    request: Request,
    next: Next,
) -> ApiResult<Response> {
    let (parts, body) = request.into_parts();
    let path_budget = class.has_path_shares.then(|| budgets.get_path_budget(parts.uri.path()));
    let _path_reservation = match &path_budget {
        Some(budget) => Some(budget.reserve_bytes(class.overhead_bytes).await?),
        None => None,
    };
    let Budgets { requests: budget, events, .. } = budgets;
    let (bytes, mut reservation) = read_body(body, class.max_body_bytes, &budget).await?;
    reservation.merge(budget.reserve_bytes(class.overhead_bytes).await?);
    let request = Request::from_parts(parts, bytes.into());
    let response = tokio::time::timeout(HANDLER_TIMEOUT, next.run(request)).await;
    let response = response
        .map_err(|_| ApiError::from_unavailable(format!("no answer within {HANDLER_TIMEOUT:?}")))?;
    let (mut parts, body) = response.into_parts();
    if body.size_hint().exact().is_some() {
        let bytes = body.collect().await.map_err(ApiError::from_unavailable)?.to_bytes();
        let body = if bytes.len() <= CHUNK_BYTES {
            budget.charge_bytes(bytes, reservation)?.into()
        } else {
            parts.headers.insert(CONTENT_LENGTH, bytes.len().into());
            Body::from_stream(budget.start_transfer(bytes, reservation)?)
        };
        return Ok(Response::from_parts(parts, body));
    }
    // nginx otherwise holds events back until its buffer is full.
    parts.headers.insert("x-accel-buffering", HeaderValue::from_static("no"));
    Ok(Response::from_parts(parts, charge_events(body, reservation, events)))
}

/// Keeps `reservation` while the stream lasts, and ends it with an error event if it fails or an
/// event is beyond `budget`.
fn charge_events(body: Body, reservation: OwnedSemaphorePermit, budget: Arc<Budget>) -> Body {
    let charge_next = move |state: Option<(BodyDataStream, OwnedSemaphorePermit)>| {
        let budget = budget.clone();
        async move {
            let (mut events, reservation) = state?;
            let event = events.next().await?.map_err(ApiError::from_stream_error);
            let empty = budget.create_empty_reservation();
            Some(match event.and_then(|event| budget.start_transfer(event, empty)) {
                Ok(chunks) => (chunks.left_stream(), Some((events, reservation))),
                Err(error) => (stream::iter([Ok(error.to_event().into())]).right_stream(), None),
            })
        }
    };
    let events = stream::unfold(Some((body.into_data_stream(), reservation)), charge_next);
    Body::from_stream(events.flatten())
}

/// Runs `serialize`, which converts `content_bytes` of encoded data to JSON.
pub(crate) async fn run_serialization<T: Send + 'static>(
    content_bytes: usize,
    serialize: impl FnOnce() -> T + Send + 'static,
) -> ApiResult<T> {
    if content_bytes <= MAX_INLINE_CONTENT_BYTES {
        return Ok(serialize());
    }
    let reservation = SERIALIZATION_BUDGET
        .acquire_many(content_bytes.min(SERIALIZATION_BUDGET_BYTES) as u32)
        .await;
    let task = tokio::task::spawn_blocking(move || {
        let _reservation = reservation;
        serialize()
    });
    task.await.map_err(ApiError::from_unavailable)
}

/// Returns the JSON of the value that `build` makes from `content_bytes` of encoded data.
pub(crate) async fn serialize_response<T: Serialize>(
    content_bytes: usize,
    build: impl FnOnce() -> T + Send + 'static,
) -> ApiResult<Response> {
    run_serialization(content_bytes, || Json(build()).into_response()).await
}

/// Charges `budget` only for the bytes that have arrived, so that a stalled request holds none of it.
async fn read_body(
    mut body: Body,
    max_bytes: usize,
    budget: &Budget,
) -> ApiResult<(Vec<u8>, OwnedSemaphorePermit)> {
    let (mut bytes, mut reservation) = (Vec::new(), budget.create_empty_reservation());
    let mut deadline = Instant::now() + BODY_READ_TIMEOUT;
    loop {
        let total_bytes = body.size_hint().lower().saturating_add(bytes.len() as u64);
        check_limit("request body size in bytes", total_bytes, max_bytes as u64)
            .map_err(|error| ApiError::new(StatusCode::PAYLOAD_TOO_LARGE, error))?;
        let frame = tokio::time::timeout_at(deadline, body.frame()).await.map_err(|_| {
            let reason =
                format!("the request body is slower than {MIN_BODY_BYTES_PER_SECOND} bytes/s");
            ApiError::new(StatusCode::REQUEST_TIMEOUT, reason)
        })?;
        let Some(frame) = frame else { return Ok((bytes, reservation)) };
        let frame = frame.map_err(|error| ApiError::new(StatusCode::BAD_REQUEST, error))?;
        let data = frame.into_data().unwrap_or_default();
        reservation.merge(budget.reserve_bytes(data.len()).await?);
        bytes.extend_from_slice(&data);
        let extension = Duration::from_secs(data.len() as u64) / MIN_BODY_BYTES_PER_SECOND;
        deadline = (deadline + extension).min(Instant::now() + BODY_READ_TIMEOUT);
    }
}
