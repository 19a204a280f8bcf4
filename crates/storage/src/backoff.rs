//! A period that doubles with each fault that soon follows the last.

use veract_protocol::SECOND;

use crate::clock::Uptime;

const MAX_DOUBLING_COUNT: u32 = 8;
/// The time after a period during which another fault doubles it.
const PROBATION: u64 = 60 * SECOND;

#[derive(Clone, Copy, Default)]
pub struct Backoff {
    fault_count: u32,
    ends_at: Uptime,
}

impl Backoff {
    pub fn is_active(&self, now: Uptime) -> bool {
        now < self.ends_at
    }

    /// Starts a period of at least `min_period`, and returns its length. A fault during the period
    /// continues the same outage, so it does not double the period.
    pub fn add_fault(&mut self, now: Uptime, min_period: u64) -> u64 {
        if now >= self.ends_at + PROBATION {
            self.fault_count = 0;
        }
        self.fault_count += u32::from(!self.is_active(now));
        let period = min_period << (self.fault_count - 1).min(MAX_DOUBLING_COUNT);
        self.ends_at = self.ends_at.max(now + period);
        self.ends_at - now
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_fault_during_probation_doubles_the_period() {
        let mut backoff = Backoff::default();
        for (second, expected_end) in [(0, 5), (3, 8), (8, 18), (77, 97), (157, 162)] {
            backoff.add_fault(second * SECOND, 5 * SECOND);
            assert_eq!(backoff.ends_at, expected_end * SECOND, "fault at {second} s");
        }
    }
}
