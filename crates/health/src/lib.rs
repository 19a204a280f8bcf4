//! Whether a message can settle, and if not, the cause and the remedy.
//!
//! Each node describes itself in an [`Observation`]. [`StatusScan::collect`] gathers those and the
//! lanes' statuses, and [`StatusScan::assess`] turns them into the one [`Assessment`] that `/ready`,
//! `network status`, the metrics, the explorer and clients' errors show. None of it is signed.

mod archive_rules;
mod assessment;
mod assessor;
mod audit_summary;
mod conduct_rules;
mod counters;
mod drain_rules;
mod growth_rules;
mod latency_rules;
mod node_rules;
mod observation;
mod policy_rules;
mod process_rules;
mod rules;
mod settlement_rules;
mod site_rules;
mod status_scan;
mod validator_rules;

pub use archive_rules::find_spare_shortage;
pub use assessment::{Assessment, Problem, ProblemKind, Severity};
pub use assessor::{Assessor, TimedAssessment, fetch_assessment};
pub use audit_summary::AuditSummary;
pub use counters::DISTURBANCE_COUNTERS;
pub use drain_rules::{fetch_archive_objection, find_drain_objection};
pub use growth_rules::describe_idle_nodes;
pub use node_rules::{describe_drain, describe_pending_succession, list_local_problems};
pub use observation::{
    Disks, LaneLatencies, Latency, MAX_STALLS_PER_SHARD, Misconduct, ObjectRepair, Observation,
    ProcessStall, StallCause, Volume,
};
pub use status_scan::{Answer, StatusScan, fetch_answer, is_version_mismatch};
pub use validator_rules::list_unready_lanes;
pub use veract_packets::LaneReadiness;
