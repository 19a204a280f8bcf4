//! `/health`, `/ready`, `/status` and `/metrics`.

use std::sync::Arc;

use axum::extract::State;
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use axum::routing::get;
use axum::{Json, Router};
use tokio::sync::Mutex;
use veract_machine::Role;

use super::metrics::format_metrics;
use crate::host::{Host, Snapshot};

/// The lock admits one snapshot at a time, so a flood of requests occupies one thread.
type SnapshotSource = Arc<Mutex<dyn Fn() -> Snapshot + Send>>;

pub(crate) fn create_monitoring_router<R: Role>(host: Arc<Host<R>>) -> Router {
    let source: SnapshotSource = Arc::new(Mutex::new(move || host.take_snapshot()));
    Router::new()
        .route("/health", get("ok\n"))
        .route("/ready", get(get_readiness))
        .route("/status", get(get_status))
        .route("/metrics", get(get_metrics))
        .with_state(source)
}

async fn get_readiness(State(source): State<SnapshotSource>) -> impl IntoResponse {
    match take_snapshot(source).await.report.get_unready_reason() {
        None => (StatusCode::OK, "ready\n".to_owned()),
        Some(reason) => (StatusCode::SERVICE_UNAVAILABLE, reason + "\n"),
    }
}

async fn get_status(State(source): State<SnapshotSource>) -> impl IntoResponse {
    Json(take_snapshot(source).await.report)
}

async fn get_metrics(State(source): State<SnapshotSource>) -> impl IntoResponse {
    ([(CONTENT_TYPE, "text/plain; version=0.0.4")], format_metrics(&take_snapshot(source).await))
}

async fn take_snapshot(source: SnapshotSource) -> Snapshot {
    let source = source.lock_owned().await;
    tokio::task::spawn_blocking(move || (*source)()).await.expect("a panic aborts the process")
}
