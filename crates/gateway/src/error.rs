//! The JSON form and HTTP status of failures.

use std::collections::BTreeMap;
use std::error::Error;

use axum::Json;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use serde::Serialize;
use utoipa::openapi::{Content, Ref, RefOr, ResponseBuilder};
use utoipa::{IntoResponses, ToSchema};
use veract_client::{ClientError, ErrorKind};

/// The longest plain-text error that is copied into a JSON error.
const MAX_PLAIN_ERROR_BYTES: usize = 4_096;

pub(crate) type ApiResult<T> = Result<T, ApiError>;

/// What the caller should conclude.
#[derive(Clone, Copy, Debug, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub(crate) enum ErrorCode {
    InvalidInput,
    NotFound,
    HistoryChanged,
    Unavailable,
}

#[derive(Clone, Debug, Serialize, ToSchema)]
pub(crate) struct ErrorBody {
    /// Names the cause. It has no proof.
    error: String,
    kind: ErrorCode,
}

#[derive(Clone, Debug, thiserror::Error)]
#[error("{}", body.error)]
pub(crate) struct ApiError {
    status: StatusCode,
    pub body: ErrorBody,
}

impl ApiError {
    pub fn new(status: StatusCode, error: impl ToString) -> Self {
        let kind = match status {
            StatusCode::NOT_FOUND => ErrorCode::NotFound,
            StatusCode::CONFLICT => ErrorCode::HistoryChanged,
            StatusCode::REQUEST_TIMEOUT | StatusCode::TOO_MANY_REQUESTS => ErrorCode::Unavailable,
            _ if status.is_client_error() => ErrorCode::InvalidInput,
            _ => ErrorCode::Unavailable,
        };
        Self { status, body: ErrorBody { error: error.to_string(), kind } }
    }

    pub fn from_unavailable(error: impl ToString) -> Self {
        Self::new(StatusCode::SERVICE_UNAVAILABLE, error)
    }

    /// Recovers the error with which a stream failed.
    pub fn from_stream_error(error: axum::Error) -> Self {
        let mut causes = std::iter::successors(Some(&error as &dyn Error), |&cause| cause.source());
        let original = causes.find_map(|cause| cause.downcast_ref::<Self>());
        original.map_or_else(|| Self::from_unavailable(&error), Self::clone)
    }

    /// Returns the last event of a stream that fails. Its data is the error's body.
    pub fn to_event(&self) -> String {
        format!("event: error\ndata: {}\n\n", serde_json::json!(self.body))
    }

    pub fn from_invalid_input(error: veract_protocol::Error) -> Self {
        Self::new(StatusCode::BAD_REQUEST, error)
    }
}

impl From<ClientError> for ApiError {
    fn from(error: ClientError) -> Self {
        let status = match (&error, error.kind()) {
            (ClientError::NotFound(_), _) => StatusCode::NOT_FOUND,
            (ClientError::HistoryChanged(_) | ClientError::LaneHistoryChanged { .. }, _) => {
                StatusCode::CONFLICT
            }
            (_, ErrorKind::InvalidInput) => StatusCode::BAD_REQUEST,
            (_, ErrorKind::CheckFailed) => StatusCode::BAD_GATEWAY,
            (_, ErrorKind::Unavailable) => StatusCode::SERVICE_UNAVAILABLE,
        };
        Self::new(status, error)
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        (self.status, Json(self.body)).into_response()
    }
}

impl IntoResponses for ApiError {
    fn responses() -> BTreeMap<String, RefOr<utoipa::openapi::Response>> {
        let descriptions = [
            ("404", "This gateway did not find the item. That does not prove its absence."),
            ("409", "The log does not contain the cursor, as after a restore from a backup."),
            ("4XX", "Invalid input. A retry fails in the same way."),
            ("5XX", "Unavailable or overloaded. The outcome is unknown; repeat the same request."),
        ];
        let build_response = |(status, description): (&str, &str)| {
            let content = Content::new(Some(Ref::from_schema_name(ErrorBody::name())));
            (
                status.to_owned(),
                ResponseBuilder::new()
                    .description(description)
                    .content("application/json", content)
                    .into(),
            )
        };
        descriptions.into_iter().map(build_response).collect()
    }
}

/// Gives the plain-text rejections of axum's extractors the same form as every other error.
pub(crate) async fn convert_plain_error(response: Response) -> Response {
    let status = response.status();
    let is_json = response
        .headers()
        .get(header::CONTENT_TYPE)
        .is_some_and(|value| value == "application/json");
    if !status.is_client_error() || is_json {
        return response;
    }
    match axum::body::to_bytes(response.into_body(), MAX_PLAIN_ERROR_BYTES).await {
        Ok(text) if !text.is_empty() => {
            ApiError::new(status, String::from_utf8_lossy(&text)).into_response()
        }
        _ => ApiError::new(status, status).into_response(),
    }
}
