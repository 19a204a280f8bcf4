//! Measures how old a replica's log is. The restart gate shows that only once.

use veract_protocol::{Height, SECOND};

use super::Replica;
use crate::clock::Uptime;

/// It outlasts an election across continents.
const MAX_LOG_AGE: u64 = 3 * SECOND;

#[derive(Default)]
pub(super) struct LagMeter {
    /// The last time as of which the log has every block that a leader had announced.
    current_at: Uptime,
    /// The next height to reach, and when a leader had announced it.
    target: (Height, Uptime),
}

impl Replica {
    pub(super) fn measure_lag(&mut self) {
        let (now, committed_height) = (self.clock.uptime, self.get_committed_height());
        let has_leader = self.get_leader().is_some();
        let meter = &mut self.lag_meter;
        if has_leader && committed_height >= meter.target.0.min(self.announced_height) {
            let is_current = committed_height >= self.announced_height;
            meter.current_at = if is_current { now } else { meter.target.1 };
            meter.target = (self.announced_height, now);
        }
    }

    pub(super) fn is_behind(&self) -> bool {
        self.clock.get_elapsed(self.lag_meter.current_at) > MAX_LOG_AGE
    }
}
