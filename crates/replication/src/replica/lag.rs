//! Measures how old a replica's log is. The restart gate shows that only once.

use veract_protocol::{Height, SECOND};
use veract_state_machine::Context;

use super::Replica;
use crate::clock::Uptime;

/// It outlasts an election across continents.
const MAX_LOG_AGE: u64 = 3 * SECOND;
/// A replica is far behind when it lacks a certified block of this age.
const MAX_LAG_TIME: u64 = SECOND;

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

    /// Returns whether the log has lacked a certified block for long, whatever the cause. A majority has it.
    pub fn is_far_behind<C>(&self, context: &Context<C>) -> bool {
        self.get_lag_time() >= MAX_LAG_TIME
            || self.deferred_blocks().next().is_some_and(|block| {
                block.height() <= self.announced_height
                    && self.get_block_time(context)
                        >= block.metadata.time.saturating_add(MAX_LAG_TIME)
            })
    }

    /// Returns whether the log is far behind and not about to catch up, so that other nodes should
    /// take over this node's duties.
    pub fn is_stalled(&self) -> bool {
        self.get_lag_time() >= if self.can_write_blocks(true) { MAX_LOG_AGE } else { MAX_LAG_TIME }
    }

    /// Returns for how long the log has lacked the height that it must reach next.
    fn get_lag_time(&self) -> u64 {
        let (height, announced_at) = self.lag_meter.target;
        if self.get_committed_height() < height.min(self.announced_height) {
            self.clock.get_elapsed(announced_at)
        } else {
            0
        }
    }

    pub(super) fn is_behind(&self) -> bool {
        self.clock.get_elapsed(self.lag_meter.current_at) > MAX_LOG_AGE
    }
}
