//! A dispatcher's delays. Each follows from the round trip to its nodes and from the lane's load.

use std::time::Duration;

use veract_protocol::compute_moving_average;

use crate::timing::RoundTripEstimator;

/// A scheduler that leaves a message unassigned for this long is escalated against.
const MIN_ESCALATION_DELAY: Duration = Duration::from_secs(1);
/// Limits the effect of a failover on the average assignment latency.
const MAX_LATENCY_SAMPLE: Duration = Duration::from_millis(200);

#[derive(Clone, Copy)]
pub(super) struct Pacing {
    /// The time of an assignment on an idle network, with the slack of a busy machine.
    pub step_time: Duration,
    /// The moving average of the time from a submission to its assignment.
    assignment_latency: Duration,
}

impl Default for Pacing {
    fn default() -> Self {
        let step_time = RoundTripEstimator::default().get_step_time();
        Self { step_time, assignment_latency: Duration::ZERO }
    }
}

impl Pacing {
    pub fn record_assignment(&mut self, latency: Duration) {
        self.assignment_latency =
            compute_moving_average(self.assignment_latency, latency.min(MAX_LATENCY_SAMPLE), 31);
    }

    /// Returns the time without an assignment after which a message is overdue, and between status
    /// polls while one is. A commit takes longer on a lane with many replicas.
    pub fn get_poll_interval(&self, replica_count: usize) -> Duration {
        let commit_time = Duration::from_millis(replica_count as u64);
        self.step_time.max(commit_time).max(self.assignment_latency)
    }

    /// Returns the time without a result after which a cascade is stalled.
    pub fn get_stall_time(&self) -> Duration {
        8 * self.step_time
    }

    /// Returns the time without progress after which the client asks storage and the committees. A
    /// slow network has lost nothing and would only become slower, so it grows with the latency.
    pub fn get_pull_delay(&self, has_lost_packets: bool) -> Duration {
        self.step_time.max(2 * self.assignment_latency) * if has_lost_packets { 1 } else { 8 }
    }

    /// Returns the time without an assignment after which a message is escalated, each time.
    pub fn get_escalation_delay(&self) -> Duration {
        MIN_ESCALATION_DELAY.max(8 * self.step_time)
    }

    /// Returns the time between two escalations in one lane. Connected schedulers may just be slow.
    pub fn get_escalation_interval(&self, is_connected: bool) -> Duration {
        5 * self.step_time.max(if is_connected { self.assignment_latency } else { Duration::ZERO })
    }
}
