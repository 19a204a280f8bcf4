//! An auditor's progress: as JSON, as metrics, and as a report to the network.

use std::sync::Arc;
use std::time::Duration;

use axum::{Json, Router, extract::State, http::header::CONTENT_TYPE, routing::get};
use futures::future::join_all;
use parking_lot::Mutex;
use serde::Serialize;
use veract_client::{Client, get_wall_time};
use veract_packets::{AuditorReport, Request};
use veract_protocol::{LaneId, LaneShare, MILLISECOND, NodeRole, NodeStatus};
use veract_verifier::FollowerProgress;

pub(crate) const REPORT_INTERVAL: Duration = Duration::from_secs(1);
/// A status scan asks every node, so a few suffice.
const REPORT_RECEIVER_COUNT: usize = 5;

#[derive(Clone, Debug, Default, Serialize)]
pub struct Status {
    #[serde(flatten)]
    pub progress: FollowerProgress,
    /// The age of `audited_time`.
    pub lag_ms: u64,
    /// Like the next two, since this process started.
    pub compared_result_count: u64,
    pub submitted_proof_count: u64,
    /// Statements that differ from replay, and against which no proof exists.
    pub unprovable_count: u64,
    /// Statements that differ from replay, and are not settled yet.
    pub suspect_count: usize,
    /// Frauds whose proof exceeds a limit, or was refused.
    pub unpublished_proof_count: usize,
    /// Messages and timers that are 2 s late, although no rule holds them.
    pub overdue_delivery_count: usize,
    /// Messages and timers that have waited for the delivery timeout, although no rule holds them.
    pub missing_delivery_count: usize,
}

#[derive(Default)]
pub(crate) struct SharedStatus {
    pub status: Mutex<Status>,
    /// That of the latest session.
    pub client: Mutex<Option<Client>>,
}

impl SharedStatus {
    pub fn get_status(&self) -> Status {
        let now = self
            .client
            .lock()
            .as_ref()
            .map_or_else(get_wall_time, |client| client.get_network_time());
        let status = self.status.lock().clone();
        Status { lag_ms: now.saturating_sub(status.progress.audited_time) / MILLISECOND, ..status }
    }

    pub async fn send_reports(self: Arc<Self>, share: LaneShare) {
        let instance_id = rand::random();
        loop {
            let (status, client) = (self.get_status(), self.client.lock().clone());
            let saturate = |count: usize| count.try_into().unwrap_or(u32::MAX);
            let request = Request::ReportAudit(AuditorReport {
                instance_id,
                share,
                audited_time: status.progress.audited_time,
                unpublished_proof_count: saturate(status.unpublished_proof_count),
                missing_delivery_count: saturate(status.missing_delivery_count),
            });
            let send_report = async {
                let client = client?.with_timeout(REPORT_INTERVAL);
                let registry = client.registry();
                let receivers = (registry.nodes().iter())
                    .filter(|node| {
                        (node.role, node.status) == (NodeRole::Storage, NodeStatus::Active)
                    })
                    .take(REPORT_RECEIVER_COUNT);
                let requests = receivers
                    .map(|node| client.request_node(node.id, LaneId::CONTROL, request.clone()));
                tokio::time::timeout(REPORT_INTERVAL, join_all(requests)).await.ok()
            };
            let is_starting = status.progress.audited_time == 0;
            let delay = if is_starting { REPORT_INTERVAL / 5 } else { REPORT_INTERVAL };
            tokio::join!(send_report, tokio::time::sleep(delay));
        }
    }

    pub fn create_router(self: Arc<Self>) -> Router {
        let get_status = async |State(shared): State<Arc<Self>>| Json(shared.get_status());
        let get_metrics = async |State(shared): State<Arc<Self>>| {
            ([(CONTENT_TYPE, "text/plain; version=0.0.4")], shared.get_status().format_metrics())
        };
        Router::new()
            .route("/status", get(get_status))
            .route("/metrics", get(get_metrics))
            .with_state(self)
    }
}

impl Status {
    fn format_metrics(&self) -> String {
        let FollowerProgress {
            audited_time, slot_count, skipped_slot_count, resident_bytes, ..
        } = self.progress;
        let metrics = [
            (
                "audited_timestamp_seconds",
                "Blocks certified before this time are replayed.",
                audited_time as f64 / 1e6,
            ),
            ("lag_seconds", "The age of the audited time.", self.lag_ms as f64 / 1e3),
            (
                "slow_processes",
                "Processes that are replayed apart.",
                self.progress.slow_process_count as f64,
            ),
            ("slots_total", "Replayed slots.", slot_count as f64),
            (
                "skipped_slots_total",
                "Slots that this host could not replay.",
                skipped_slot_count as f64,
            ),
            (
                "compared_results_total",
                "Signed results compared with replay.",
                self.compared_result_count as f64,
            ),
            (
                "submitted_proofs_total",
                "Fraud proofs that the network accepted.",
                self.submitted_proof_count as f64,
            ),
            ("unprovable_total", "False statements without a proof.", self.unprovable_count as f64),
            ("suspects", "Statements that are being investigated.", self.suspect_count as f64),
            (
                "unpublished_proofs",
                "Frauds whose proof exceeds a limit or was refused.",
                self.unpublished_proof_count as f64,
            ),
            (
                "overdue_deliveries",
                "Messages and timers that are late.",
                self.overdue_delivery_count as f64,
            ),
            (
                "missing_deliveries",
                "Messages and timers past the delivery timeout.",
                self.missing_delivery_count as f64,
            ),
            ("resident_bytes", "States and unmatched messages in memory.", resident_bytes as f64),
        ];
        let format_metric = |(name, help, value): (&str, &str, f64)| {
            let kind = if name.ends_with("_total") { "counter" } else { "gauge" };
            let name = format!("veract_auditor_{name}");
            format!("# HELP {name} {help}\n# TYPE {name} {kind}\n{name} {value}\n")
        };
        metrics.map(format_metric).concat()
    }
}
