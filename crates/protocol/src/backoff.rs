//! Exponential backoff.

/// A delay that doubles with each retry, up to a maximum. Delays are in microseconds.
#[derive(Clone, Copy, Debug)]
pub struct Backoff {
    pub min_delay: u64,
    pub max_delay: u64,
}

impl Backoff {
    pub const fn new(min_delay: u64, max_delay: u64) -> Self {
        Self { min_delay, max_delay }
    }

    /// Returns `min_delay` after `doubling_count` doublings, and at most `max_delay`.
    pub fn get_delay(self, doubling_count: u32) -> u64 {
        self.min_delay.saturating_mul(2_u64.saturating_pow(doubling_count)).min(self.max_delay)
    }

    /// Like [`Self::get_delay`], for the clocks of `std` and `tokio`.
    pub fn get_duration(self, doubling_count: u32) -> std::time::Duration {
        std::time::Duration::from_micros(self.get_delay(doubling_count))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delay_doubles_up_to_the_maximum_without_overflow() {
        let delays =
            [0, 1, 2, 3, 63, 64, u32::MAX].map(|count| Backoff::new(6, 30).get_delay(count));
        assert_eq!(delays, [6, 12, 24, 30, 30, 30, 30]);
    }
}
