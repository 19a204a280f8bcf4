//! Adds the cause of an outage to the errors that it leads to.

use std::time::{Duration, Instant};

use axum::extract::{Request, State};
use axum::http::{StatusCode, header};
use axum::middleware::Next;
use axum::response::Response;
use veract_health::Assessor;

/// A quicker refusal is no timeout, and must not wait for a status scan.
const MIN_DIAGNOSED_WAIT: Duration = Duration::from_millis(200);
pub(crate) const MAX_ERROR_BYTES: usize = 64 << 10;

pub(crate) async fn append_outage_cause(
    State(assessor): State<Assessor>,
    request: Request,
    next: Next,
) -> Response {
    let start_time = Instant::now();
    let response = next.run(request).await;
    if response.status() != StatusCode::SERVICE_UNAVAILABLE
        || start_time.elapsed() < MIN_DIAGNOSED_WAIT
    {
        return response;
    }
    let assessment = assessor.get_assessment().await;
    let Some(outage) = assessment.find_outage() else { return response };
    let (mut parts, body) = response.into_parts();
    let bytes = axum::body::to_bytes(body, MAX_ERROR_BYTES).await.unwrap_or_default();
    let Ok(mut body) = serde_json::from_slice::<serde_json::Map<_, _>>(&bytes) else {
        return Response::from_parts(parts, bytes.into());
    };
    if let Some(serde_json::Value::String(error)) = body.get_mut("error") {
        *error = format!("{error}; the network has an outage: {outage}");
    }
    parts.headers.remove(header::CONTENT_LENGTH);
    Response::from_parts(parts, serde_json::Value::Object(body).to_string().into())
}
