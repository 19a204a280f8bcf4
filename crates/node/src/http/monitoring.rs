//! `/health`, `/ready`, `/status` and `/metrics`.

use std::sync::Arc;

use axum::extract::State;
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router};

use super::metrics::format_metrics;
use crate::monitor::Monitor;

pub(crate) fn create_monitoring_router(monitor: Arc<Monitor>) -> Router {
    Router::new()
        .route("/health", get("ok\n"))
        .route("/ready", get(get_readiness))
        .route("/status", get(get_status))
        .route("/metrics", get(get_metrics))
        .with_state(monitor)
}

async fn get_readiness(State(monitor): State<Arc<Monitor>>) -> impl IntoResponse {
    let (state, assessment) = tokio::join!(monitor.get_state(), monitor.assessor.get_assessment());
    match state.find_obstacle(&assessment) {
        None => (StatusCode::OK, "ready\n".to_owned()),
        Some(problem) => (StatusCode::SERVICE_UNAVAILABLE, format!("{problem}\n")),
    }
}

async fn get_status(State(monitor): State<Arc<Monitor>>) -> Response {
    Json(&monitor.get_state().await.snapshot.report).into_response()
}

async fn get_metrics(State(monitor): State<Arc<Monitor>>) -> impl IntoResponse {
    let (state, assessment) = tokio::join!(monitor.get_state(), monitor.assessor.get_assessment());
    let busiest = monitor.busiest.lock().clone();
    ([(CONTENT_TYPE, "text/plain; version=0.0.4")], format_metrics(&state, &assessment, &busiest))
}
