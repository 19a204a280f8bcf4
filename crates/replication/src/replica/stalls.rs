//! Compares the replicas' wakeup latencies, and tells a leader that stalls to hand over
//! (journal/decisions/stalling-nodes.md).

use veract_protocol::{LaneId, NodeId, SECOND};
use veract_state_machine::{StallDetector, StallHistory, is_stalling};

use super::Replica;
use crate::{clock::Uptime, wire::WakeupReport};

/// A node's peak latency halves in this time. Roles thus avoid the nodes that stall now and then.
const PEAK_HALF_LIFE: u64 = 3 * SECOND;
/// The peak of a leader that has handed over stays this long, since it may stall only while it leads.
const PEAK_HOLD_TIME: u64 = 60 * SECOND;

#[derive(Default)]
pub(super) struct StallState {
    latency: u32,
    /// The latency from which the peak decays, and from when.
    peak: (u32, Uptime),
    /// From the leader that has last asked this replica to campaign.
    pub inherited_history: StallHistory,
    /// Follows this replica's last term as leader.
    pub detector: StallDetector,
    /// On the leader, the median of the replicas' peaks.
    median_peak: u32,
}

impl StallState {
    pub fn set_latency(&mut self, now: Uptime, latency: u32) {
        self.latency = latency;
        if latency >= self.build_report(now).peak {
            self.peak = (latency, self.peak.1.max(now));
        }
    }

    pub fn build_report(&self, now: Uptime) -> WakeupReport {
        let halving_count = (now.saturating_sub(self.peak.1) / PEAK_HALF_LIFE).min(31);
        WakeupReport { latency: self.latency, peak: self.peak.0 >> halving_count }
    }

    pub fn begin_term(&mut self, now: Uptime) {
        self.detector = StallDetector::new(now, std::mem::take(&mut self.inherited_history));
    }

    pub fn hold_peak(&mut self, now: Uptime) {
        self.peak = (self.build_report(now).peak, now + PEAK_HOLD_TIME);
    }
}

/// Returns the value that exceeds one in `divisor` of the others, or 0 if there is none.
fn get_quantile(values: impl Iterator<Item = u32>, divisor: usize) -> u32 {
    let mut values = Vec::from_iter(values);
    let last_index = values.len().checked_sub(1);
    last_index.map_or(0, |index| *values.select_nth_unstable(index / divisor).1)
}

impl Replica {
    /// Returns what `node` has last said about its wakeups. Only a leader knows that of other nodes.
    pub fn get_wakeup_report(&self, node: NodeId) -> WakeupReport {
        match node == self.identity.node_id {
            true => self.stalls.build_report(self.clock.uptime),
            false => self.peers.get(&node).map(|peer| peer.header.wakeups).unwrap_or_default(),
        }
    }

    /// On the leader, returns whether `node` has recently stalled far more than most replicas.
    pub fn has_stalled(&self, node: NodeId) -> bool {
        is_stalling(self.get_wakeup_report(node).peak, self.stalls.median_peak)
    }

    /// On the leader, returns whether a role would be worse off on `successor` than on its `holder`.
    /// The median alone does not show that when half of the replicas stall.
    pub fn has_more_stalls(&self, successor: NodeId, holder: NodeId) -> bool {
        let [successor_peak, holder_peak] =
            [successor, holder].map(|node| self.get_wakeup_report(node).peak);
        is_stalling(successor_peak, holder_peak) || self.has_stalled(successor)
    }

    /// On the leader, returns whether `successor` would stall far less in a role than its `holder` does.
    pub fn has_fewer_stalls(&self, successor: NodeId, holder: NodeId) -> bool {
        let [successor_report, holder_report] =
            [successor, holder].map(|node| self.get_wakeup_report(node));
        is_stalling(holder_report.latency, successor_report.peak) && !self.has_stalled(successor)
    }

    /// On the leader, returns the latency that a role of `holder` can expect on another node: the lower
    /// quartile of the others' peaks, or that of the other leaders, which shows the effect of the load.
    pub fn compute_stall_reference(&self, holder: NodeId) -> u32 {
        let others = || self.list_wakeup_reports().filter(|(node, ..)| *node != holder);
        let leaders = others().filter(|(_, is_leader, _)| *is_leader);
        get_quantile(others().map(|(.., report)| report.peak), 4)
            .max(get_quantile(leaders.map(|(.., report)| report.latency), 4))
    }

    /// On the leader, returns each responsive replica, whether it leads a lane or this log, and its report.
    fn list_wakeup_reports(&self) -> impl Iterator<Item = (NodeId, bool, WakeupReport)> {
        let own_id = self.identity.node_id;
        let peers = self.list_other_replicas().filter_map(|node| {
            let header = &self.get_responsive_peer(node)?.header;
            Some((node, header.other_roles.leads_lane, header.wakeups))
        });
        peers.chain([(own_id, true, self.get_wakeup_report(own_id))])
    }

    /// Call it on the leader, in each heartbeat interval.
    pub(super) fn sample_stalls(&mut self) {
        self.stalls.median_peak =
            get_quantile(self.list_wakeup_reports().map(|(.., report)| report.peak), 2);
        let reference = self.compute_stall_reference(self.identity.node_id);
        self.stalls.detector.add_sample(self.clock.uptime, self.stalls.latency, reference);
    }

    /// Whether this leader should hand over. No message waits for the control lane. A lane of this node
    /// moves first, because the next cut leader would have to measure it again.
    pub(super) fn is_stall_transfer_due(&self) -> bool {
        let detector = &self.stalls.detector;
        self.lane != LaneId::CONTROL
            && (detector.is_move_due() && !self.other_roles.leads_lane
                || detector.is_move_overdue())
    }
}
