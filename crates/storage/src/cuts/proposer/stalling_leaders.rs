//! Moves lanes off the nodes whose threads wait long for a core (journal/decisions/stalling-nodes.md).
//!
//! Such a move is optional: it voids no block, excludes no node, and needs a far better successor.

use veract_protocol::NodeId;
use veract_replication::Replica;
use veract_state_machine::StallDetector;

use super::leader_monitor::LeaderMonitor;
use crate::{Context, clock::Uptime};

/// How well a node suits a lane, best first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum StallRank {
    Suitable,
    /// The present leader, which stays unless another node is suitable.
    Leaving,
    Unsuitable,
}

#[derive(Default)]
pub struct StallingLeaders {
    /// Indexed by lane.
    detectors: Vec<StallDetector>,
    /// Whether the last generation is so recent that no move is due.
    pub is_postponed: bool,
}

impl StallingLeaders {
    pub fn set_lane_count(&mut self, lane_count: usize) {
        self.detectors.resize_with(lane_count, StallDetector::default);
    }

    /// Follows the new leader of the lane with `index`.
    pub fn begin_tenure(&mut self, now: Uptime, index: usize) {
        self.detectors[index] = StallDetector::new(now, self.detectors[index].build_history());
    }

    pub fn add_samples(&mut self, now: Uptime, replica: &Replica, monitors: &[LeaderMonitor]) {
        for (detector, LeaderMonitor { leader, .. }) in self.detectors.iter_mut().zip(monitors) {
            let latency = replica.get_wakeup_report(leader.node).latency;
            detector.add_sample(now, latency, replica.compute_stall_reference(leader.node));
        }
    }

    pub fn is_move_due(&self, index: usize) -> bool {
        self.detectors[index].is_move_due() && !self.is_postponed
    }

    /// Ranks `node` for the lane with `index`, which has `leader`.
    pub fn rank_node(
        &self,
        replica: &Replica,
        index: usize,
        leader: Option<NodeId>,
        node: NodeId,
    ) -> StallRank {
        let is_suitable = match (leader, self.detectors[index].is_move_useful()) {
            (Some(leader), true) if leader == node => return StallRank::Leaving,
            (Some(leader), true) => replica.has_fewer_stalls(node, leader),
            (Some(leader), false) => leader == node || !replica.has_more_stalls(node, leader),
            (None, _) => !replica.has_stalled(node),
        };
        if is_suitable { StallRank::Suitable } else { StallRank::Unsuitable }
    }

    /// Returns whether stalls are a reason why the lane with `index` passes from `leader` to `successor`,
    /// and logs that.
    pub fn report_move(
        &self,
        context: &mut Context,
        replica: &Replica,
        index: usize,
        (leader, successor): (NodeId, NodeId),
    ) -> bool {
        let detector = &self.detectors[index];
        if detector.is_move_useful() {
            tracing::info!(
                lane = index,
                %leader,
                wakeup_latency = detector.latency,
                reference = detector.reference,
                %successor,
                successor_peak = replica.get_wakeup_report(successor).peak,
                "a lane leaves a leader that stalls"
            );
            context.count("storage_stalling_leader_moves", 1);
        }
        detector.is_move_useful()
    }
}
