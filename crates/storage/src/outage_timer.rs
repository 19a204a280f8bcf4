//! Decides when a lane whose shards lack schedulers or compute units tries another leader.
//!
//! A leader cannot tell workers that are down from workers that cannot reach it. So the replicas take
//! turns, and the turns grow longer while no move helps.

use veract_protocol::{Backoff, SECOND};

use crate::{
    clock::Uptime,
    exclusion::{Exclusion, create_periods},
};

/// The minimum exceeds the time in which substitutes replace failed workers.
const OUTAGE_TIMEOUT: Backoff = Backoff::new(6 * SECOND, 48 * SECOND);
const MOVES_PER_DOUBLING: u32 = 2;
/// The period for which a lane that works does not return to a leader that it has left.
const AVOIDANCE_BACKOFF: Backoff = create_periods(60 * SECOND);

#[derive(Clone, Default)]
pub struct OutageTimer {
    /// Since when the lane has had an unserved shard under its present leader.
    started_at: Option<Uptime>,
    /// The moves since `avoidance` began.
    move_count: u32,
    avoidance: Exclusion,
}

impl OutageTimer {
    /// If the lane must move now, returns the time for which it avoids its present leader.
    pub fn check_service(&mut self, now: Uptime, is_served: bool) -> Option<u64> {
        if !self.is_avoidance_active(now) {
            self.move_count = 0;
        }
        self.started_at = (!is_served).then_some(self.started_at.unwrap_or(now));
        let timeout = OUTAGE_TIMEOUT.get_delay(self.move_count / MOVES_PER_DOUBLING);
        self.started_at.take_if(|start| now >= *start + timeout)?;
        self.move_count += 1;
        Some(self.avoidance.add_fault(now, AVOIDANCE_BACKOFF))
    }

    /// Gives a new leader the whole timeout.
    pub fn restart_timeout(&mut self) {
        self.started_at = None;
    }

    pub fn is_avoidance_active(&self, now: Uptime) -> bool {
        self.avoidance.is_active(now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn moves_become_rare_although_each_is_followed_by_a_moment_of_service() {
        let (mut timer, mut move_times) = (OutageTimer::default(), Vec::new());
        for second in 0..250 {
            if timer.check_service(second * SECOND, false).is_some() {
                move_times.push(second);
                timer.check_service(second * SECOND, true);
            }
        }
        assert_eq!(move_times, [6, 13, 26, 39, 64, 89, 138, 187, 236]);
    }
}
