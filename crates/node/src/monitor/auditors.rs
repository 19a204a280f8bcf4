//! The latest reports of the auditors.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use veract_packets::AuditorReport;
use veract_protocol::{Result, ensure};

/// An auditor reports every second.
const REPORT_LIFETIME: Duration = Duration::from_secs(5);
const MAX_AUDITOR_COUNT: usize = 256;

#[derive(Default)]
pub(super) struct AuditorTracker(BTreeMap<u64, (AuditorReport, Instant)>);

impl AuditorTracker {
    /// A flood of new reporters displaces none that keeps reporting.
    pub fn record_report(&mut self, report: AuditorReport) -> Result<()> {
        self.0.retain(|_, (_, time)| time.elapsed() < REPORT_LIFETIME);
        let has_room = self.0.len() < MAX_AUDITOR_COUNT || self.0.contains_key(&report.instance_id);
        ensure!(has_room, Overloaded, "{MAX_AUDITOR_COUNT} other auditors report to this node");
        self.0.insert(report.instance_id, (report, Instant::now()));
        Ok(())
    }

    pub fn list_reports(&self) -> Vec<AuditorReport> {
        let current = self.0.values().filter(|(_, time)| time.elapsed() < REPORT_LIFETIME);
        current.map(|(report, _)| *report).collect()
    }
}
