//! Bounds the memory of concurrent requests, separately for each class of routes.

use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::extract::{DefaultBodyLimit, Request, State};
use axum::http::StatusCode;
use axum::middleware::{self, Next};
use axum::response::Response;
use http_body_util::BodyExt;
use tokio::sync::Semaphore;
use tower_http::timeout::RequestBodyTimeoutLayer;
use utoipa_axum::router::OpenApiRouter;
use veract_client::Client;
use veract_protocol::limits::check_limit;

use crate::error::{ApiError, ApiResult};

/// The estimated memory of the requests of one class.
const CLASS_BUDGET_BYTES: usize = 256 << 20;
/// Time that a request waits for its share of the budget before it is refused.
const ADMISSION_TIMEOUT: Duration = Duration::from_secs(2);
/// The longest pause inside a request body.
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
            .route_layer(RequestBodyTimeoutLayer::new(BODY_READ_TIMEOUT))
            .route_layer(middleware::from_fn_with_state((self, budget), admit_request))
    }
}

async fn admit_request(
    State((class, budget)): State<(RouteClass, Arc<Semaphore>)>,
    request: Request,
    next: Next,
) -> ApiResult<Response> {
    let max_body_bytes = class.max_body_bytes as u64;
    let body_bytes = request.body().size_hint().upper().unwrap_or(max_body_bytes);
    check_limit("request body size in bytes", body_bytes, max_body_bytes)
        .map_err(|error| ApiError::new(StatusCode::PAYLOAD_TOO_LARGE, error))?;
    let reservation =
        budget.clone().acquire_many_owned(body_bytes as u32 + class.overhead_bytes as u32);
    let Ok(Ok(mut reservation)) = tokio::time::timeout(ADMISSION_TIMEOUT, reservation).await else {
        return Err(ApiError::from_unavailable(
            "overloaded: too many concurrent requests of this kind",
        ));
    };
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
