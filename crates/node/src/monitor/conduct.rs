//! Finds the peers whose misconduct a machine keeps counting. A single case can be an honest delay.

use std::collections::{BTreeMap, VecDeque};

use veract_config::LaneReport;
use veract_health::Misconduct;
use veract_protocol::{LaneId, NodeId};

/// Each kind, with the gauges of its last culprit and its count, the count from which a rise matters,
/// and the number of rises that one stands for.
const SOURCES: [(Misconduct, &str, &str, u64, usize); 3] = [
    (Misconduct::InvalidProposals, "storage_refused_scheduler", "storage_refused_grants", 1, 1),
    (
        Misconduct::InvalidProposals,
        "storage_false_proposer",
        "storage_false_proposals",
        1,
        MIN_RISE_COUNT,
    ),
    (Misconduct::OmittedPremises, "scheduler_premise_omitter", "scheduler_omitted_premises", 20, 1),
];
/// A peer is accused while `MIN_RISE_COUNT` of this many samples have a rise.
const SAMPLE_COUNT: usize = 20;
const MIN_RISE_COUNT: usize = 2;

#[derive(Default)]
pub(super) struct ConductTracker {
    counts: BTreeMap<(LaneId, &'static str), u64>,
    /// For each sample, the culprits whose count rose. One delay can cause a rise in every lane.
    rises: VecDeque<Vec<(Misconduct, NodeId, LaneId)>>,
}

impl ConductTracker {
    pub fn record_sample(&mut self, lanes: &[LaneReport]) {
        let mut rises = Vec::new();
        for report in lanes {
            for (misconduct, node_gauge, count_gauge, minimum, weight) in SOURCES {
                let count = report.get_gauge(count_gauge);
                let previous = self.counts.insert((report.lane, count_gauge), count).unwrap_or(0);
                if count > previous && count >= minimum {
                    rises.extend(std::iter::repeat_n(
                        (misconduct, NodeId(report.get_gauge(node_gauge) as u16), report.lane),
                        weight,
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
        record_gauges(tracker, gauges)
    }

    fn record_gauges(tracker: &mut ConductTracker, gauges: [(&str, u64); 2]) -> Vec<NodeId> {
        tracker.record_sample(&[LaneReport {
            lane: LaneId(0),
            unready_reason: None,
            gauges: gauges.map(|(name, value)| (name.to_owned(), value)).into(),
            counters: BTreeMap::new(),
        }]);
        tracker.list_accusations().into_iter().map(|(_, node)| node).collect()
    }

    #[test]
    fn first_false_proposal_accuses() {
        let gauges = [("storage_false_proposer", 3), ("storage_false_proposals", 1)];
        assert_eq!(record_gauges(&mut ConductTracker::default(), gauges), [NodeId(3)]);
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
