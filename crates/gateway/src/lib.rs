//! The HTTP/JSON API that every node serves.
//!
//! A gateway is not trusted. Each answer has readable fields and, in base64, the canonical encoding
//! of its proof, which callers verify against the genesis file. The gateway itself gets its data
//! through a verifying [`Client`].

mod budget;
mod diagnosis;
mod encoding;
mod error;
mod event_source;
mod explorer;
mod limits;
mod routes;
pub mod view;

use std::time::Duration;

use axum::http::{HeaderValue, Method, header};
use axum::routing::get;
use axum::{Extension, Json, Router, middleware};
use tower_http::cors::{Any, CorsLayer};
use tower_http::set_header::SetResponseHeaderLayer;
use utoipa::OpenApi;
use utoipa_axum::router::OpenApiRouter;
use veract_client::Client;
use veract_health::Assessor;

pub use crate::limits::CLIENT_LIMITS;

const PREFLIGHT_MAX_AGE: Duration = Duration::from_secs(7_200);

#[derive(OpenApi)]
#[openapi(
    info(
        title = "Veract gateway",
        description = "A gateway is not trusted: verify each `proof`, the base64 of a canonical (Borsh) \
                       encoding, against your own genesis file. Ids and hashes are hexadecimal, and \
                       times are microseconds since the Unix epoch."
    ),
    components(schemas(error::ErrorBody))
)]
struct ApiDocument;

/// Returns the explorer at `/` and the routes under `/v1`.
pub fn create_router(client: Client, assessor: Assessor) -> Router {
    let (router, document) = OpenApiRouter::with_openapi(ApiDocument::openapi())
        .merge(routes::create_routes())
        .split_for_parts();
    // Any origin may call: the API has no cookies or other ambient authority.
    let cors = CorsLayer::new()
        .allow_origin(Any)
        .allow_headers(Any)
        .allow_methods([Method::GET, Method::POST]);
    router
        .route("/", explorer::create_explorer_route(client.registry().genesis()))
        .route("/v1/openapi.json", get(Json(document)))
        .layer(middleware::map_response(error::convert_plain_error))
        .layer(middleware::from_fn_with_state(assessor.clone(), diagnosis::append_outage_cause))
        .layer(middleware::from_fn(event_source::convert_transient_error))
        .layer(Extension(assessor))
        .layer(SetResponseHeaderLayer::overriding(
            header::X_CONTENT_TYPE_OPTIONS,
            HeaderValue::from_static("nosniff"),
        ))
        .layer(cors.max_age(PREFLIGHT_MAX_AGE))
        .with_state(client)
}
