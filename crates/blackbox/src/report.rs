//! The summary of a run: its verdict, and how much evidence the verdict rests on.

use std::collections::BTreeMap;

use serde::Serialize;
use veract_protocol::{MILLISECOND, Message, NodeId, SECOND, Timestamp};
use veract_verifier::AuditReport;

use crate::check::Verdict;
use crate::history::{Answer, History, Observation, Submission, Traffic};

/// Shorter pauses of the hot process are not listed.
const MIN_LISTED_GAP: u64 = 200 * MILLISECOND;

#[derive(Clone, Debug, Serialize)]
pub struct Report {
    pub passed: bool,
    pub violations: Verdict,
    /// The result of the product's own audit, unless it was skipped.
    pub audit: Option<AuditReport>,
    /// The faults that a local run injected.
    pub faults: Vec<String>,
    pub start_time_us: Timestamp,
    pub duration_s: f64,
    /// Entries with a timestamp inside the load interval, per second.
    pub messages_per_second: u64,
    pub slot_count: usize,
    pub delivery_count: usize,
    pub timer_entry_count: usize,
    pub assignment_count: usize,
    pub settlement_count: usize,
    pub abandoned_cascade_count: usize,
    /// Messages that were sent while storage had no valid majority.
    pub outage_message_count: usize,
    pub upgrade_count: usize,
    pub feed_result_count: usize,
    pub answer_counts: BTreeMap<&'static str, usize>,
    pub refused_read_count: usize,
    pub convicted_nodes: Vec<String>,
    /// The median, 99th percentile and maximum over the watched cascades.
    pub settlement_ms: [u64; 3],
    /// Their 99th percentile by the second in which they were sent.
    pub settlement_p99_by_second_ms: Vec<u64>,
    /// Each long pause between assignments of the hot process: start in seconds, length in ms.
    pub hot_gaps: Vec<(u64, u64)>,
}

impl Report {
    pub fn new(history: &History, violations: Verdict, audit: Option<AuditReport>) -> Self {
        let interval = &history.load_interval;
        let duration_s = (interval.end - interval.start) as f64 / SECOND as f64;
        let entries = history.processes.iter().flat_map(|log| &log.entries);
        let count_messages = |predicate: fn(&Message) -> bool| {
            entries.clone().filter(|entry| predicate(&entry.message)).count()
        };
        let count_submissions = |predicate: &dyn Fn(&Submission) -> bool| {
            history.submissions.iter().filter(|submission| predicate(submission)).count()
        };
        let timely_count =
            entries.clone().filter(|entry| interval.contains(&entry.timestamp)).count();
        let mut answer_counts = BTreeMap::new();
        for observation in &history.observations {
            *answer_counts.entry(observation.answer.get_name()).or_default() += 1;
        }
        let get_name = |node: &NodeId| match history.genesis.nodes.get(usize::from(node.0)) {
            Some(descriptor) => descriptor.name.clone(),
            None => node.to_string(),
        };
        let latencies = group_settlement_latencies(history);
        let is_audit_clean =
            audit.as_ref().is_none_or(|audit| audit.is_complete && audit.violation_count == 0);
        Self {
            passed: violations.is_empty() && is_audit_clean,
            violations,
            audit,
            faults: Vec::new(),
            start_time_us: interval.start,
            duration_s,
            messages_per_second: (timely_count as f64 / duration_s) as u64,
            slot_count: count_messages(|_| true),
            delivery_count: count_messages(|message| matches!(message, Message::Delivery(_))),
            timer_entry_count: count_messages(|message| matches!(message, Message::Timer(_))),
            assignment_count: count_submissions(&|sent| sent.assignment.is_some()),
            settlement_count: count_submissions(&|sent| sent.settlement.is_some()),
            abandoned_cascade_count: count_submissions(&|sent| {
                sent.traffic == Traffic::AbandonedCascade
            }),
            outage_message_count: count_submissions(&|sent| {
                history.outages.iter().any(|outage| outage.contains(&sent.sent_at))
            }),
            upgrade_count: history.upgrades.upgrades.len(),
            feed_result_count: history.observations.iter().map(count_feed_results).sum(),
            answer_counts,
            refused_read_count: history.refused_read_count,
            convicted_nodes: history.accused_nodes.iter().map(get_name).collect(),
            settlement_ms: compute_percentiles(latencies.values().flatten().copied().collect()),
            settlement_p99_by_second_ms: latencies
                .into_values()
                .map(|second| compute_percentiles(second)[1])
                .collect(),
            hot_gaps: list_hot_gaps(history),
        }
    }
}

fn count_feed_results(observation: &Observation) -> usize {
    if let Answer::Results { results, .. } = &observation.answer { results.len() } else { 0 }
}

/// Returns the milliseconds of the settled cascades, by the second in which they were sent.
fn group_settlement_latencies(history: &History) -> BTreeMap<u64, Vec<u64>> {
    let mut latencies = BTreeMap::<_, Vec<_>>::new();
    for sent in history.submissions.iter().filter(|sent| sent.traffic == Traffic::Cascade) {
        let second = sent.sent_at.saturating_sub(history.load_interval.start) / SECOND;
        latencies.entry(second).or_default().extend(
            sent.settlement.as_ref().map(|settlement| {
                settlement.received_at.saturating_sub(sent.sent_at) / MILLISECOND
            }),
        );
    }
    latencies
}

fn compute_percentiles(mut latencies: Vec<u64>) -> [u64; 3] {
    latencies.sort_unstable();
    let last_index = latencies.len().saturating_sub(1);
    [50, 99, 100].map(|percent| latencies.get(last_index * percent / 100).copied().unwrap_or(0))
}

fn list_hot_gaps(history: &History) -> Vec<(u64, u64)> {
    let messages = history.submissions.iter().filter(|sent| sent.traffic == Traffic::Hot);
    let mut times = Vec::from_iter(messages.filter_map(|sent| Some(sent.assignment?.received_at)));
    times.sort_unstable();
    let gaps = times.array_windows().filter(|[start, end]| end - start >= MIN_LISTED_GAP);
    let describe_gap = |[start, end]: &[Timestamp; 2]| {
        (start.saturating_sub(history.load_interval.start) / SECOND, (end - start) / MILLISECOND)
    };
    gaps.map(describe_gap).collect()
}
