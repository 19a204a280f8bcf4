//! Keeps a browser's `EventSource` reconnecting during an outage. The HTML standard closes it for
//! good at any status but 200.

use axum::extract::Request;
use axum::http::{StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};

use crate::diagnosis::MAX_ERROR_BYTES;

const EVENT_STREAM: &str = "text/event-stream";

/// Turns a transient failure of a subscription into a stream that ends with an event named `error`.
pub(crate) async fn convert_transient_error(request: Request, next: Next) -> Response {
    let is_event_source = request.uri().path().ends_with("/events")
        && request.headers().get(header::ACCEPT).is_some_and(|accept| accept == EVENT_STREAM);
    let response = next.run(request).await;
    let status = response.status();
    // An item that a replica lacks is "not found" only while no majority confirms its absence.
    let is_transient = status.is_server_error()
        || [StatusCode::NOT_FOUND, StatusCode::TOO_MANY_REQUESTS].contains(&status);
    if !(is_event_source && is_transient) {
        return response;
    }
    let body =
        axum::body::to_bytes(response.into_body(), MAX_ERROR_BYTES).await.unwrap_or_default();
    let headers = [(header::CONTENT_TYPE, EVENT_STREAM), (header::CACHE_CONTROL, "no-cache")];
    (headers, [b"event: error\ndata: ", &body[..], b"\n\n"].concat()).into_response()
}
