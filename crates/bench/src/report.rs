//! The report of `market` and `chain`. `docs/benchmarks.md` defines each field.

use std::fmt;

use serde::Serialize;
use veract_protocol::SECOND;

use crate::audit::Findings;
use crate::driver::{Nonces, Recording};
use crate::latency::{convert_to_ms, find_longest_gap_us};
use crate::network::RoleMemory;
use crate::{Fault, FaultReport, OldResultReport, Percentiles};

const MAX_REPORTED_VIOLATIONS: usize = 100;

/// The measurements of one generator. In `chain`, a bid is the first message of a chain.
#[derive(Clone, Debug, Default, Serialize)]
pub struct LoadReport {
    pub seed: u64,
    pub process_count: usize,
    pub setup_s: f64,
    pub duration_s: f64,
    pub messages_per_second: f64,
    pub message_count: u64,
    pub bid_count: u64,
    pub accepted_bid_count: u64,
    pub unsettled_count: u64,
    /// Why the first unsettled bid failed.
    pub first_error: Option<String>,
    pub median_cascade_depth: usize,
    pub assignment_ms: Percentiles,
    pub settlement_ms: Percentiles,
    pub non_hot_settlement_ms: Percentiles,
    pub worst_second_p99_ms: f64,
    pub hot_assignment_gap_ms: f64,
    /// This and the next two are `None` unless every node runs on this machine.
    pub cpu_us_per_message: Option<f64>,
    pub stored_bytes_per_message: Option<f64>,
    pub node_memory_bytes: Option<u64>,
    pub role_memory_bytes: Option<RoleMemory>,
    /// Those of the local cluster's auditor, which the nodes' figures exclude. `None` if it does not run.
    pub auditor_cpu_us_per_message: Option<f64>,
    pub auditor_memory_bytes: Option<u64>,
    pub fault: Option<Fault>,
    pub fault_node: Option<String>,
    pub fault_period: Option<FaultReport>,
    pub queries: Option<SideLoadReport>,
    pub neighbor: Option<SideLoadReport>,
    pub cold_auctions: Option<SideLoadReport>,
    pub churn: Option<SideLoadReport>,
    pub old_results: Option<OldResultReport>,
    pub audit: AuditStatus,
    pub violations: Vec<String>,
    /// This generator's bids that got no assignment.
    pub unassigned_nonces: Nonces,
    /// The bids of all generators that the audit found in no log.
    pub absent_nonces: Nonces,
    pub seconds: Vec<SecondReport>,
}

/// Whether `violations` is the outcome of an audit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum AuditStatus {
    #[default]
    Skipped,
    Passed,
    /// It passes if no other generator holds an assignment for an absent bid.
    Conditional,
    Failed,
}

/// The bids whose intended send time lies in one second of the run.
#[derive(Clone, Debug, Serialize)]
pub struct SecondReport {
    pub second: usize,
    pub bid_count: u64,
    pub assignment_p99_ms: f64,
    pub settlement_p50_ms: f64,
    pub settlement_p99_ms: f64,
    pub node_memory_bytes: Option<u64>,
    pub role_memory_bytes: Option<RoleMemory>,
    #[serde(flatten)]
    pub samples: Option<Samples>,
}

/// The latencies of those bids of a second that were assigned, and of those that settled.
#[derive(Clone, Debug, Serialize)]
pub struct Samples {
    pub assignment_us: Vec<u32>,
    pub settlement_us: Vec<u32>,
}

/// The queries or the neighbor's messages that ran beside the bids.
#[derive(Clone, Debug, Serialize)]
pub struct SideLoadReport {
    pub count: u64,
    pub failed_count: u64,
    pub latency_ms: Percentiles,
}

impl From<Recording> for SideLoadReport {
    fn from(recording: Recording) -> Self {
        let count = recording.get_request_count();
        let latency_ms = Percentiles::compute(recording.settlement_latencies.0.concat(), count);
        Self { count, failed_count: count - recording.get_settled_count(), latency_ms }
    }
}

impl LoadReport {
    /// Fills the fields that the client's events determine.
    pub(crate) fn from_recording(
        recording: Recording,
        duration_us: u64,
        with_samples: bool,
    ) -> Self {
        let bid_count = recording.get_request_count();
        let seconds: Vec<_> = (0..recording.request_counts.0.len())
            .map(|second| summarize_second(&recording, second, with_samples))
            .collect();
        let elapsed_s = duration_us.max(recording.last_event_us).max(1) as f64 / SECOND as f64;
        let is_hot_process_stalled =
            recording.hot_request_count > recording.hot_assignments.len() as u64;
        Self {
            duration_s: duration_us as f64 / SECOND as f64,
            messages_per_second: recording.message_count as f64 / elapsed_s,
            message_count: recording.message_count,
            bid_count,
            unsettled_count: bid_count - recording.get_settled_count(),
            first_error: recording.first_error.as_ref().map(ToString::to_string),
            median_cascade_depth: find_median_depth(&recording),
            assignment_ms: Percentiles::compute(
                recording.assignment_latencies.0.concat(),
                bid_count,
            ),
            settlement_ms: Percentiles::compute(
                recording.settlement_latencies.0.concat(),
                bid_count,
            ),
            non_hot_settlement_ms: Percentiles::compute(
                recording.non_hot_latencies,
                bid_count - recording.hot_request_count,
            ),
            worst_second_p99_ms: seconds
                .iter()
                .map(|second| second.settlement_p99_ms)
                .fold(0.0, f64::max),
            hot_assignment_gap_ms: if is_hot_process_stalled {
                f64::INFINITY
            } else {
                convert_to_ms(find_longest_gap_us(recording.hot_assignments))
            },
            seconds,
            ..Self::default()
        }
    }

    /// `is_own` tells whether this generator sent the bid with a nonce.
    pub(crate) fn set_findings(&mut self, findings: Findings, is_own: impl Fn(u64) -> bool) {
        let Findings { mut violations, absent_nonces } = findings;
        let unexplained = absent_nonces.difference(&self.unassigned_nonces);
        let (lost, foreign): (Vec<u64>, Vec<u64>) = unexplained.partition(|nonce| is_own(**nonce));
        violations.extend(
            lost.iter().map(|nonce| format!("bid {nonce} has an assignment, but is in no log")),
        );
        self.audit = match (violations.is_empty(), foreign.is_empty()) {
            (false, _) => AuditStatus::Failed,
            (true, false) => AuditStatus::Conditional,
            (true, true) => AuditStatus::Passed,
        };
        self.absent_nonces = absent_nonces;
        if violations.len() > MAX_REPORTED_VIOLATIONS {
            let omitted_count = violations.drain(MAX_REPORTED_VIOLATIONS..).len();
            violations.push(format!("{omitted_count} more violations are omitted"));
        }
        self.violations = violations;
    }

    /// Returns why the run failed, if it did.
    pub fn find_failure(&self) -> Option<String> {
        let side_failure = self.list_side_loads().find(|(_, load)| load.failed_count > 0);
        if self.unsettled_count > 0 {
            let cause = self.first_error.as_deref().unwrap_or("they timed out before submission");
            Some(format!(
                "{} of {} bids did not settle: {cause}",
                self.unsettled_count, self.bid_count
            ))
        } else if let Some(violation) = self.violations.first() {
            Some(format!("the audit failed: {violation}"))
        } else if self.audit == AuditStatus::Conditional {
            Some(format!(
                "{} bids are in no log; merge-reports.py checks that their generators hold no assignment",
                self.absent_nonces.len()
            ))
        } else {
            side_failure.map(|(name, load)| {
                format!("{name}: {} of {} requests failed", load.failed_count, load.count)
            })
        }
    }

    fn list_side_loads(&self) -> impl Iterator<Item = (&str, &SideLoadReport)> {
        let loads = [
            ("queries", self.queries.as_ref()),
            ("neighbor", self.neighbor.as_ref()),
            ("cold auctions", self.cold_auctions.as_ref()),
            ("churn", self.churn.as_ref()),
            ("old results", self.old_results.as_ref().map(|report| &report.reads)),
        ];
        loads.into_iter().filter_map(|(name, load)| Some((name, load?)))
    }
}

impl fmt::Display for LoadReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            seed,
            process_count,
            duration_s,
            bid_count,
            accepted_bid_count,
            unsettled_count,
            ..
        } = self;
        let mut rows = vec![
            ("run", format!("{process_count} processes for {duration_s:.1} s, seed {seed}")),
            ("throughput", format!("{:.0} messages/s", self.messages_per_second)),
            (
                "bids",
                format!(
                    "{bid_count} sent, {accepted_bid_count} accepted, {unsettled_count} unsettled"
                ),
            ),
            ("cascade depth", format!("median {}", self.median_cascade_depth)),
            ("assignment", self.assignment_ms.to_string()),
            ("settlement", self.settlement_ms.to_string()),
            ("worst second", format!("p99 {:.1} ms", self.worst_second_p99_ms)),
            ("hot process", format!("longest assignment gap {:.1} ms", self.hot_assignment_gap_ms)),
        ];
        rows.extend(
            self.cpu_us_per_message
                .map(|cpu_us| ("node CPU", format!("{cpu_us:.1} µs per message"))),
        );
        rows.extend(
            self.stored_bytes_per_message
                .map(|bytes| ("storage", format!("{bytes:.0} bytes per message"))),
        );
        rows.extend(
            self.node_memory_bytes.map(|bytes| ("node memory", format!("{} MiB", bytes >> 20))),
        );
        rows.extend(self.auditor_cpu_us_per_message.zip(self.auditor_memory_bytes).map(
            |(cpu_us, bytes)| {
                ("auditor", format!("{cpu_us:.1} µs of CPU per message, {} MiB", bytes >> 20))
            },
        ));
        if let Some(period) = &self.fault_period {
            rows.extend(period.list_rows());
            let latencies =
                self.seconds.iter().map(|second| format!("{:.0}", second.settlement_p99_ms));
            rows.push(("p99 by second", format!("{} ms", Vec::from_iter(latencies).join(" "))));
        }
        rows.extend(self.list_side_loads().map(|(name, load)| {
            (
                name,
                format!("{} sent, {} failed, {}", load.count, load.failed_count, load.latency_ms),
            )
        }));
        let cpu_ms = self.old_results.as_ref().and_then(|report| report.cpu_ms_per_read);
        rows.extend(cpu_ms.map(|cpu_ms| ("their node CPU", format!("{cpu_ms:.1} ms per read"))));
        rows.push(("audit", format!("{:?}", self.audit).to_lowercase()));
        write_rows(formatter, rows, &self.violations)
    }
}

/// Writes aligned name and value pairs, then one row per violation.
pub(crate) fn write_rows(
    formatter: &mut fmt::Formatter<'_>,
    mut rows: Vec<(&str, String)>,
    violations: &[String],
) -> fmt::Result {
    rows.extend(violations.iter().map(|violation| ("violation", violation.clone())));
    let lines: Vec<_> = rows.iter().map(|(name, value)| format!("{name:17}{value}")).collect();
    formatter.write_str(&lines.join("\n"))
}

fn summarize_second(recording: &Recording, second: usize, with_samples: bool) -> SecondReport {
    let bid_count = recording.request_counts.get_second(second);
    let settlement =
        Percentiles::compute(recording.settlement_latencies.get_second(second), bid_count);
    SecondReport {
        second,
        bid_count,
        assignment_p99_ms: Percentiles::compute(
            recording.assignment_latencies.get_second(second),
            bid_count,
        )
        .p99,
        settlement_p50_ms: settlement.p50,
        settlement_p99_ms: settlement.p99,
        node_memory_bytes: None,
        role_memory_bytes: None,
        samples: with_samples.then(|| Samples {
            assignment_us: recording.assignment_latencies.get_second(second),
            settlement_us: recording.settlement_latencies.get_second(second),
        }),
    }
}

fn find_median_depth(recording: &Recording) -> usize {
    let mut depths = recording
        .depth_counts
        .iter()
        .flat_map(|(&depth, &count)| std::iter::repeat_n(depth, count as usize));
    depths.nth(recording.get_settled_count() as usize / 2).unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn absent_bid_passes_only_if_its_generator_holds_no_assignment() {
        // This generator sent the even nonces, and got no assignment for 2 and 4.
        for (absent, expected) in [
            (vec![], AuditStatus::Passed),
            (vec![2], AuditStatus::Passed),
            (vec![2, 3], AuditStatus::Conditional),
            (vec![2, 3, 6], AuditStatus::Failed),
        ] {
            let mut report =
                LoadReport { unassigned_nonces: [2, 4].into(), ..LoadReport::default() };
            let findings =
                Findings { absent_nonces: Nonces::from_iter(absent), ..Findings::default() };
            report.set_findings(findings, |nonce| nonce % 2 == 0);
            assert_eq!(report.audit, expected, "{:?}", report.absent_nonces);
            assert_eq!(report.find_failure().is_none(), expected == AuditStatus::Passed);
        }
    }
}
