//! Finds the peers whose misconduct a machine keeps counting. A single case can be an honest delay.

use std::collections::{BTreeMap, VecDeque};

use veract_config::LaneReport;
use veract_health::Misconduct;
use veract_protocol::{LaneId, NodeId};

/// Each kind, with the gauges of its last culprit and its count, and the count from which a rise matters.
const SOURCES: [(Misconduct, &str, &str, u64); 2] = [
    (Misconduct::InvalidProposals, "storage_refused_scheduler", "storage_refused_grants", 1),
    (Misconduct::OmittedPremises, "scheduler_premise_omitter", "scheduler_omitted_premises", 20),
];
/// A peer is accused while `MIN_RISE_COUNT` of this many samples have a rise.
const SAMPLE_COUNT: usize = 20;
const MIN_RISE_COUNT: usize = 2;

#[derive(Default)]
pub(super) struct ConductTracker {
    counts: BTreeMap<(LaneId, Misconduct), u64>,
    /// For each sample, the culprits whose count rose. One delay can cause a rise in every lane.
    rises: VecDeque<Vec<(Misconduct, NodeId, LaneId)>>,
}

impl ConductTracker {
    pub fn record_sample(&mut self, lanes: &[LaneReport]) {
        let mut rises = Vec::new();
        for report in lanes {
            for (misconduct, node_gauge, count_gauge, minimum) in SOURCES {
                let count = report.get_gauge(count_gauge);
                let previous = self.counts.insert((report.lane, misconduct), count).unwrap_or(0);
                if count > previous && count >= minimum {
                    rises.push((
                        misconduct,
                        NodeId(report.get_gauge(node_gauge) as u16),
                        report.lane,
                    ));
                }
            }
        }
        self.rises.push_front(rises);
        self.rises.truncate(SAMPLE_COUNT);
    }

    pub fn list_accusations(&self) -> Vec<(Misconduct, NodeId)> {
        let mut rises = Vec::from_iter(self.rises.iter().flatten().copied());
        rises.sort_unstable();
        let groups = rises.chunk_by(PartialEq::eq).filter(|group| group.len() >= MIN_RISE_COUNT);
        groups.map(|group| (group[0].0, group[0].1)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn record_refusals(tracker: &mut ConductTracker, scheduler: u64, count: u64) -> Vec<NodeId> {
        let gauges = [("storage_refused_scheduler", scheduler), ("storage_refused_grants", count)];
        tracker.record_sample(&[LaneReport {
            lane: LaneId(0),
            unready_reason: None,
            gauges: gauges.map(|(name, value)| (name.to_owned(), value)).into(),
            counters: BTreeMap::new(),
        }]);
        tracker.list_accusations().into_iter().map(|(_, node)| node).collect()
    }

    #[test]
    fn only_a_repetition_accuses_and_only_for_a_while() {
        let mut tracker = ConductTracker::default();
        for (scheduler, count) in [(1, 1), (2, 2), (2, 2)] {
            assert_eq!(record_refusals(&mut tracker, scheduler, count), []);
        }
        for _ in 3..SAMPLE_COUNT {
            assert_eq!(record_refusals(&mut tracker, 1, 3), [NodeId(1)]);
        }
        assert_eq!(record_refusals(&mut tracker, 1, 3), []);
    }
}
