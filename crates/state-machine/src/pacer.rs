//! Spaces batches by load: a few may follow each other at once, but not for long.

use veract_protocol::policy::TokenBucket;

use crate::Instant;

/// Batches that may be ahead of the average rate. Without them, two messages that happen to arrive
/// together on a nearly idle node would wait as long as under full load.
const BURST_BATCH_COUNT: u64 = 3;

/// A token bucket for batches, whose fixed cost is their packets and signatures.
#[derive(Clone, Copy, Debug, Default)]
pub struct Pacer(TokenBucket);

impl Pacer {
    pub fn next_batch_at(&self) -> Instant {
        self.0.get_ready_time()
    }

    /// Records a batch. On average, batches are then at least `interval` microseconds apart.
    pub fn record_batch(&mut self, now: Instant, interval: u64) {
        // A batch needs a positive balance, which the added microsecond leaves after a whole burst.
        self.0.set_burst_period(BURST_BATCH_COUNT * interval + 1).take_time(now, interval);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn burst_is_followed_by_the_average_interval_and_recovers_when_idle() {
        let mut pacer = Pacer::default();
        let mut send_batches = |start: Instant| {
            [(); 6].map(|()| {
                let now = start.max(pacer.next_batch_at());
                pacer.record_batch(now, 100);
                now - start
            })
        };
        assert_eq!(send_batches(1_000), [0, 0, 0, 0, 100, 200]);
        assert_eq!(send_batches(9_000), [0, 0, 0, 0, 100, 200]);
    }
}
