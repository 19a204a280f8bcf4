//! Estimates the latency of a path without queueing.

use veract_protocol::SECOND;

use crate::Instant;

/// A sample counts for one to two periods, which outlasts a burst and follows a change of route.
const PERIOD: u64 = 5 * SECOND;

/// The minimum of recent samples.
#[derive(Clone, Copy, Debug, Default)]
pub struct BaseLatency {
    /// Of the current period and of the last earlier one that had a sample.
    minimums: [Option<u64>; 2],
    period_end: Instant,
}

impl BaseLatency {
    pub fn add_sample(&mut self, now: Instant, latency: u64) {
        if now >= self.period_end {
            (self.minimums, self.period_end) = ([None, self.minimums[0]], now + PERIOD);
        }
        self.minimums[0] = Some(self.minimums[0].map_or(latency, |minimum| minimum.min(latency)));
    }

    /// Returns `None` before the first sample.
    pub fn get(&self) -> Option<u64> {
        self.minimums.into_iter().flatten().min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn minimum_ignores_a_burst_and_follows_a_lasting_increase() {
        let mut latency = BaseLatency::default();
        for (second, sample, expected) in [(0, 9, 9), (1, 5, 5), (6, 90, 5), (11, 80, 80)] {
            latency.add_sample(second * SECOND, sample);
            assert_eq!(latency.get(), Some(expected), "at {second} s");
        }
    }
}
