//! Estimates from relayed results whether a cascade has finished.
//!
//! The estimate only controls admission, so it trusts the connection instead of a signature. A result
//! counts once two units have reported it, so one dishonest unit cannot keep a cascade open.

use smallvec::SmallVec;
use veract_protocol::{ExecutionResult, NodeId};

/// A longer cascade counts as finished after this many distinct results.
const MAX_TRACKED_RESULTS: usize = 64;

/// What a scheduler compares of one unit's result.
#[derive(Clone, Copy)]
pub struct Report {
    pub unit: NodeId,
    pub message_prefix: [u8; 4],
    pub child_count: u16,
}

impl Report {
    pub fn new(unit: NodeId, result: &ExecutionResult) -> Self {
        let child_count = result.outbox.len().try_into().unwrap_or(u16::MAX);
        Self { unit, message_prefix: result.message_id.0.as_chunks().0[0], child_count }
    }
}

#[derive(Default)]
pub struct Progress {
    /// The first report of each distinct result, and whether that result is counted.
    reports: SmallVec<[(Report, bool); 12]>,
    executed_count: usize,
    child_count: usize,
}

impl Progress {
    /// Returns whether `report` makes a result count. With a `threshold` of 1, the first does.
    pub fn add_report(&mut self, report: Report, threshold: usize) -> bool {
        let index = self.reports.iter().rposition(|(first, _)| {
            (first.message_prefix, first.child_count) == (report.message_prefix, report.child_count)
        });
        let index = index.unwrap_or_else(|| {
            self.reports.push((report, false));
            self.reports.len() - 1
        });
        let (first, is_counted) = &mut self.reports[index];
        if *is_counted || (threshold > 1 && first.unit == report.unit) {
            return false;
        }
        *is_counted = true;
        self.executed_count += 1;
        self.child_count += usize::from(report.child_count);
        true
    }

    pub fn is_finished(&self) -> bool {
        self.executed_count > self.child_count || self.reports.len() >= MAX_TRACKED_RESULTS
    }
}
