//! How far a fault and its end raised the latency, and for how long.

use std::ops::Range;

use serde::Serialize;
use veract_protocol::SECOND;

use crate::SecondReport;

/// A second's p99 is normal within this factor of the p99 before the fault.
const NORMAL_LATENCY_FACTOR: f64 = 1.5;

pub(crate) struct InjectedFault {
    pub nodes: Vec<String>,
    pub start_us: u64,
    pub end_us: Option<u64>,
}

#[derive(Clone, Debug, Serialize)]
pub struct FaultReport {
    pub nodes: Vec<String>,
    pub start_s: f64,
    /// `None` if the fault outlasted the load.
    pub end_s: Option<f64>,
    /// The median of the settlement p99 of the seconds before the fault.
    pub normal_p99_ms: Option<f64>,
    pub during: PhaseReport,
    pub after: Option<PhaseReport>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct PhaseReport {
    pub worst_second_p99_ms: f64,
    /// The time until every further second of the phase is normal; `None` if its last one is not.
    pub recovery_s: Option<f64>,
}

impl FaultReport {
    pub(crate) fn new(fault: InjectedFault, seconds: &[SecondReport]) -> Self {
        let latencies: Vec<_> = seconds.iter().map(|second| second.settlement_p99_ms).collect();
        Self::from_latencies(fault, &latencies)
    }

    fn from_latencies(fault: InjectedFault, latencies: &[f64]) -> Self {
        let InjectedFault { nodes, start_us, end_us } = fault;
        let convert = |offset_us: u64| offset_us as f64 / SECOND as f64;
        let (start_s, end_s) = (convert(start_us), end_us.map(convert));
        let mut earlier: Vec<_> = latencies.iter().copied().take(start_s as usize).collect();
        earlier.sort_by(f64::total_cmp);
        // The lower median, because the fault also delays the last bids before it.
        let normal_p99_ms = earlier.get(earlier.len().saturating_sub(1) / 2).copied();
        let summarize = |phase| summarize_phase(latencies, phase, normal_p99_ms);
        let during = summarize(start_s..end_s.unwrap_or(f64::INFINITY));
        let after = end_s.map(|end_s| summarize(end_s..f64::INFINITY));
        Self { nodes, start_s, end_s, normal_p99_ms, during, after }
    }

    pub(crate) fn list_rows(&self) -> Vec<(&'static str, String)> {
        let format_phase = |start_s: f64, phase: PhaseReport| {
            let recovery = (phase.recovery_s).map_or("not back to normal".to_owned(), |time| {
                format!("normal after {time:.1} s")
            });
            let worst_ms = phase.worst_second_p99_ms;
            format!("at {start_s:.1} s: worst second's p99 {worst_ms:.1} ms, {recovery}")
        };
        let mut rows = vec![
            ("failed node", self.nodes.join(", ")),
            ("fault", format_phase(self.start_s, self.during)),
        ];
        let end = self.end_s.zip(self.after);
        rows.extend(end.map(|(end_s, phase)| ("fault's end", format_phase(end_s, phase))));
        rows
    }
}

/// Summarizes the `latencies` of the seconds that overlap `phase`.
fn summarize_phase(latencies: &[f64], phase: Range<f64>, normal_ms: Option<f64>) -> PhaseReport {
    let first_second = phase.start as usize;
    let end_second = (phase.end.ceil() as usize).min(latencies.len());
    let latencies = latencies.get(first_second..end_second).unwrap_or_default();
    let recovery_s = normal_ms.and_then(|normal_ms| {
        match latencies.iter().rposition(|latency| *latency > NORMAL_LATENCY_FACTOR * normal_ms) {
            None => Some(0.0),
            Some(index) if index + 1 == latencies.len() => None,
            Some(index) => Some((first_second + index + 1) as f64 - phase.start),
        }
    });
    PhaseReport { worst_second_p99_ms: latencies.iter().copied().fold(0.0, f64::max), recovery_s }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn recovery_ends_with_the_last_slow_second_of_each_phase() {
        let latencies = [90.0, 40.0, 38.0, 900.0, 50.0, 70.0, 60.0, 41.0, 61.0];
        let fault = InjectedFault { nodes: vec![], start_us: 3_500_000, end_us: Some(7 * SECOND) };
        let report = FaultReport::from_latencies(fault, &latencies);
        assert_eq!(report.normal_p99_ms, Some(40.0));
        assert_eq!(
            report.during,
            PhaseReport { worst_second_p99_ms: 900.0, recovery_s: Some(2.5) }
        );
        assert_eq!(report.after, Some(PhaseReport { worst_second_p99_ms: 61.0, recovery_s: None }));
    }
}
