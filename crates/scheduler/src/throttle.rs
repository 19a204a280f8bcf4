//! Slows the admission of client messages while execution is behind.
//!
//! Each client message starts a cascade. If all are admitted under overload, every hop waits behind
//! new cascades and few finish (journal/overload.md).

use std::collections::VecDeque;

use foldhash::HashSet;
use veract_machine::Instant;
use veract_protocol::{CascadeId, MILLISECOND};

/// The network is congested while the oldest probe has waited this long for a result.
const MAX_EXECUTION_LAG: u64 = 250 * MILLISECOND;
/// Under congestion, clients keep this many messages per interval.
const RESERVED_MESSAGE_COUNT: usize = 4;
const RESERVED_INTERVAL: u64 = 20 * MILLISECOND;
const MAX_PROBE_COUNT: usize = 4_096;

#[derive(Default)]
pub struct ClientThrottle {
    /// One cascade of each proposal since the latest with a result, and its admission time.
    probes: VecDeque<(CascadeId, Instant)>,
    probed_cascades: HashSet<CascadeId>,
    next_admission: Instant,
}

impl ClientThrottle {
    /// The time from which the quota is positive.
    pub fn next_admission(&self) -> Instant {
        self.next_admission
    }

    /// Returns how many client messages a proposal may take at `now`.
    pub fn get_quota(&self, now: Instant) -> usize {
        if now < self.next_admission {
            0
        } else if self.is_congested(now) {
            RESERVED_MESSAGE_COUNT
        } else {
            usize::MAX
        }
    }

    /// Records a proposal that starts `cascade`, among others.
    pub fn record_admission(&mut self, now: Instant, cascade: CascadeId) {
        if self.is_congested(now) {
            self.next_admission = now + RESERVED_INTERVAL;
        }
        if self.probes.len() == MAX_PROBE_COUNT {
            self.remove_oldest_probe();
        }
        self.probes.push_back((cascade, now));
        self.probed_cascades.insert(cascade);
    }

    /// A result also ends all earlier probes, so one slow process does not count as congestion.
    pub fn record_result(&mut self, cascade: CascadeId) {
        while self.probed_cascades.contains(&cascade) {
            self.remove_oldest_probe();
        }
    }

    fn is_congested(&self, now: Instant) -> bool {
        self.probes.front().is_some_and(|(_, admitted_at)| now >= admitted_at + MAX_EXECUTION_LAG)
    }

    fn remove_oldest_probe(&mut self) {
        if let Some((cascade, _)) = self.probes.pop_front() {
            self.probed_cascades.remove(&cascade);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lag_leaves_the_reserved_share_until_a_later_message_executes() {
        let mut throttle = ClientThrottle::default();
        throttle.record_admission(0, CascadeId([1; 16]));
        assert_eq!(throttle.get_quota(MAX_EXECUTION_LAG - 1), usize::MAX);
        assert_eq!(throttle.get_quota(MAX_EXECUTION_LAG), RESERVED_MESSAGE_COUNT);
        throttle.record_admission(MAX_EXECUTION_LAG, CascadeId([2; 16]));
        assert_eq!(throttle.get_quota(MAX_EXECUTION_LAG + 1), 0);
        assert_eq!(throttle.get_quota(throttle.next_admission()), RESERVED_MESSAGE_COUNT);
        throttle.record_result(CascadeId([2; 16]));
        assert_eq!(throttle.get_quota(throttle.next_admission()), usize::MAX);
    }
}
