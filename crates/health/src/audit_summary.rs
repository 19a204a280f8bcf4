//! How far the network is audited, according to the auditors' unsigned reports.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use veract_protocol::{MILLISECOND, NodeRole, Timestamp};

use crate::StatusScan;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AuditSummary {
    pub auditor_count: usize,
    /// The lanes that are in no auditor's partition. The other fields do not cover them.
    pub unaudited_lane_count: usize,
    /// Every block that was certified before this time has been replayed. 0 before the first.
    pub audited_time: Timestamp,
    pub lag_ms: u64,
    pub unpublished_proof_count: u32,
    pub missing_delivery_count: u32,
}

/// Returns `None` if no lane has an auditor.
pub(crate) fn summarize_audit(status_scan: &StatusScan) -> Option<AuditSummary> {
    let answers = status_scan.list_answers().filter(|(node, _)| node.role == NodeRole::Storage);
    let mut reports = Vec::from_iter(answers.flat_map(|(_, answer)| &answer.observation.auditors));
    reports.sort_by_key(|report| report.audited_time);
    let reports =
        BTreeMap::from_iter(reports.into_iter().map(|report| (report.instance_id, report)));
    let find_time = |lane| {
        let covering = reports.values().filter(|report| report.share.contains(lane));
        covering.map(|report| report.audited_time).max()
    };
    let times = Vec::from_iter(status_scan.registry.parameters().lanes().map(find_time));
    let audited_time = (*times.iter().flatten().min()?).min(status_scan.time);
    Some(AuditSummary {
        auditor_count: reports.len(),
        unaudited_lane_count: times.iter().filter(|time| time.is_none()).count(),
        audited_time,
        lag_ms: (status_scan.time - audited_time) / MILLISECOND,
        unpublished_proof_count: reports
            .values()
            .map(|report| report.unpublished_proof_count)
            .max()?,
        missing_delivery_count: reports
            .values()
            .map(|report| report.missing_delivery_count)
            .max()?,
    })
}
