//! Finds the peers whose misconduct a machine keeps counting. A single case can be an honest delay.

use std::collections::{BTreeMap, VecDeque};

use veract_config::LaneReport;
use veract_health::Misconduct;
use veract_protocol::{LaneId, NodeId};
use veract_state_machine::{Violation, ViolationCount};

/// A peer is accused while `MIN_RISE_COUNT` of this many samples have a rise.
const SAMPLE_COUNT: usize = 20;
const MIN_RISE_COUNT: usize = 2;

#[derive(Default)]
pub(super) struct ConductTracker {
    counts: BTreeMap<(LaneId, Violation), u64>,
    /// For each sample, the culprits whose count rose. One delay can cause a rise in every lane.
    rises: VecDeque<Vec<(Misconduct, NodeId, LaneId)>>,
}

impl ConductTracker {
    pub fn record_sample(&mut self, lanes: &[LaneReport]) {
        let (mut rises, mut counts) = (Vec::new(), BTreeMap::new());
        for report in lanes {
            for &ViolationCount { kind, node, count } in &report.condition.violations {
                // The count from which a rise matters, and the number of rises that one stands for.
                let (misconduct, minimum, weight) = match kind {
                    // An honest proposal is refused too if load delays it. The others are false proposals.
                    Violation::RefusedGrant => continue,
                    Violation::FalseProposal => (Misconduct::InvalidProposals, 1, MIN_RISE_COUNT),
                    Violation::OmittedPremise => (Misconduct::OmittedPremises, 20, 1),
                };
                counts.insert((report.lane, kind), count);
                if Some(&count) > self.counts.get(&(report.lane, kind)) && count >= minimum {
                    rises.extend(std::iter::repeat_n((misconduct, node, report.lane), weight));
                }
            }
        }
        self.counts = counts;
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

    fn record_omissions(tracker: &mut ConductTracker, unit: u16, count: u64) -> Vec<NodeId> {
        let (kind, node) = (Violation::OmittedPremise, NodeId(unit));
        record_violation(tracker, ViolationCount { kind, node, count })
    }

    fn record_violation(tracker: &mut ConductTracker, violation: ViolationCount) -> Vec<NodeId> {
        let (unready_reason, condition, gauges, counters) = Default::default();
        let mut report =
            LaneReport { lane: LaneId(0), unready_reason, condition, gauges, counters };
        report.condition.violations.push(violation);
        tracker.record_sample(&[report]);
        tracker.list_accusations().into_iter().map(|(_, node)| node).collect()
    }

    #[test]
    fn first_false_proposal_accuses() {
        let violation =
            ViolationCount { kind: Violation::FalseProposal, node: NodeId(3), count: 1 };
        assert_eq!(record_violation(&mut ConductTracker::default(), violation), [NodeId(3)]);
    }

    #[test]
    fn refusals_of_late_proposals_accuse_nobody() {
        let mut tracker = ConductTracker::default();
        for count in 1..=SAMPLE_COUNT as u64 {
            let violation =
                ViolationCount { kind: Violation::RefusedGrant, node: NodeId(3), count };
            assert_eq!(record_violation(&mut tracker, violation), []);
        }
    }

    #[test]
    fn only_a_repetition_accuses_and_only_for_a_while() {
        let mut tracker = ConductTracker::default();
        for (unit, count) in [(1, 21), (2, 22), (2, 22)] {
            assert_eq!(record_omissions(&mut tracker, unit, count), []);
        }
        for _ in 3..SAMPLE_COUNT {
            assert_eq!(record_omissions(&mut tracker, 1, 23), [NodeId(1)]);
        }
        assert_eq!(record_omissions(&mut tracker, 1, 23), []);
    }
}
