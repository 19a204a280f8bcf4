//! A period that doubles with each fault that soon follows the last.

use veract_protocol::{Backoff, SECOND};

/// The time after a period during which another fault doubles it.
pub const PROBATION: u64 = 60 * SECOND;

/// Each `now` is a reading of the same monotonic clock, in microseconds.
#[derive(Clone, Copy, Default)]
pub struct Exclusion {
    pub fault_count: u32,
    /// The end of the probation.
    pub expires_at: u64,
}

/// Returns the periods from `min_period` to 256 times that.
pub const fn create_periods(min_period: u64) -> Backoff {
    Backoff::new(min_period, min_period << 8)
}

impl Exclusion {
    pub fn get_remaining_time(&self, now: u64) -> u64 {
        self.expires_at.saturating_sub(now + PROBATION)
    }

    pub fn is_active(&self, now: u64) -> bool {
        self.get_remaining_time(now) > 0
    }

    /// Starts one of `periods`, and returns the remaining time. A fault during the period continues
    /// the same outage, so it does not double the period.
    pub fn add_fault(&mut self, now: u64, periods: Backoff) -> u64 {
        if now >= self.expires_at {
            self.fault_count = 0;
        }
        self.fault_count = self.fault_count.saturating_add((!self.is_active(now)).into());
        self.expires_at = self.expires_at.max(now + get_lifetime(periods, self.fault_count));
        self.get_remaining_time(now)
    }

    /// Ends the period, and starts its probation.
    pub fn end_period(&mut self, now: u64) {
        self.expires_at = now + PROBATION;
    }
}

/// Returns the length of the period and the probation after `fault_count` faults.
pub fn get_lifetime(periods: Backoff, fault_count: u32) -> u64 {
    periods.get_delay(fault_count.saturating_sub(1)) + PROBATION
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_fault_during_probation_doubles_the_period() {
        let mut exclusion = Exclusion::default();
        for (second, expected_end) in [(0, 5), (3, 8), (8, 18), (77, 97), (157, 162)] {
            exclusion.add_fault(second * SECOND, create_periods(5 * SECOND));
            assert_eq!(
                exclusion.get_remaining_time(0),
                expected_end * SECOND,
                "fault at {second} s"
            );
        }
    }
}
