//! Bounds the memory of concurrent requests, separately for each class of routes.

use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::extract::{DefaultBodyLimit, Request, State};
use axum::http::StatusCode;
use axum::middleware::{self, Next};
use axum::response::Response;
use http_body_util::BodyExt;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;
use utoipa_axum::router::OpenApiRouter;
use veract_client::Client;
use veract_protocol::limits::check_limit;

use crate::error::{ApiError, ApiResult};

/// The estimated memory of the requests of one class.
const CLASS_BUDGET_BYTES: usize = 256 << 20;
/// Time that a request waits for its share of the budget before it is refused.
const ADMISSION_TIMEOUT: Duration = Duration::from_secs(2);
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
}

impl RouteClass {
    pub fn limit_routes(self, routes: OpenApiRouter<Client>) -> OpenApiRouter<Client> {
        let budget = Arc::new(Semaphore::new(CLASS_BUDGET_BYTES));
        routes
            .route_layer(DefaultBodyLimit::max(self.max_body_bytes))
            .route_layer(middleware::from_fn_with_state((self, budget), admit_request))
    }
}

async fn admit_request(
    State((class, budget)): State<(RouteClass, Arc<Semaphore>)>,
    request: Request,
    next: Next,
) -> ApiResult<Response> {
    let (parts, body) = request.into_parts();
    let (bytes, mut reservation) = read_body(body, class.max_body_bytes, &budget).await?;
    reservation.merge(reserve_bytes(&budget, class.overhead_bytes).await?);
    let request = Request::from_parts(parts, bytes.into());
    let response = tokio::time::timeout(HANDLER_TIMEOUT, next.run(request)).await;
    let response = response
        .map_err(|_| ApiError::from_unavailable(format!("no answer within {HANDLER_TIMEOUT:?}")))?;
    let response_bytes = u32::try_from(response.body().size_hint().lower()).unwrap_or(u32::MAX);
    let extension = budget
        .try_acquire_many_owned(response_bytes.saturating_sub(reservation.num_permits() as u32));
    reservation.merge(extension.map_err(|_| {
        ApiError::from_unavailable(format!(
            "overloaded: no memory for a response of {response_bytes} bytes"
        ))
    })?);
    // The closure holds the reservation until the body has been written or dropped.
    let hold_reservation = move |error| {
        let _reservation = &reservation;
        error
    };
    Ok(response.map(|body| Body::new(body.map_err(hold_reservation))))
}

/// Charges `budget` only for the bytes that have arrived, so that a stalled request holds none of it.
async fn read_body(
    mut body: Body,
    max_bytes: usize,
    budget: &Arc<Semaphore>,
) -> ApiResult<(Vec<u8>, OwnedSemaphorePermit)> {
    let (mut bytes, mut reservation) = (Vec::new(), reserve_bytes(budget, 0).await?);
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
        reservation.merge(reserve_bytes(budget, data.len()).await?);
        bytes.extend_from_slice(&data);
        let extension = Duration::from_secs(data.len() as u64) / MIN_BODY_BYTES_PER_SECOND;
        deadline = (deadline + extension).min(Instant::now() + BODY_READ_TIMEOUT);
    }
}

async fn reserve_bytes(
    budget: &Arc<Semaphore>,
    byte_count: usize,
) -> ApiResult<OwnedSemaphorePermit> {
    let reservation = budget.clone().acquire_many_owned(byte_count as u32);
    match tokio::time::timeout(ADMISSION_TIMEOUT, reservation).await {
        Ok(Ok(reservation)) => Ok(reservation),
        _ => {
            Err(ApiError::from_unavailable("overloaded: too many concurrent requests of this kind"))
        }
    }
}
