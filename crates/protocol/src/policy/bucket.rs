//! A token bucket that allows debt, so that an item of any size passes eventually.

use crate::{MILLISECOND, SECOND};

/// Times are microseconds on any monotonic clock.
#[derive(Clone, Copy, Debug)]
pub struct TokenBucket {
    /// Tokens per second.
    rate: u64,
    /// When the bucket is full again.
    full_at: u64,
    /// The bucket holds the tokens of this time.
    burst_period: u64,
}

impl Default for TokenBucket {
    fn default() -> Self {
        Self { rate: 0, full_at: 0, burst_period: SECOND }
    }
}

impl TokenBucket {
    /// Returns a bucket with a short burst, because other owners wait behind all of it in each hop.
    pub fn for_bulk_traffic() -> Self {
        Self { burst_period: 10 * MILLISECOND, ..Self::default() }
    }

    /// Sets the tokens per second. Another rate than the current one fills the bucket.
    pub fn set_rate(&mut self, rate: u64) -> &mut Self {
        if self.rate != rate {
            (self.rate, self.full_at) = (rate, 0);
        }
        self
    }

    /// Returns the time from which the bucket has tokens.
    pub fn get_ready_time(&self) -> u64 {
        (self.full_at + 1).saturating_sub(self.burst_period)
    }

    pub fn has_tokens(&self, now: u64) -> bool {
        self.get_ready_time() <= now
    }

    pub fn is_half_full(&self, now: u64) -> bool {
        self.full_at < now + self.burst_period / 2
    }

    pub fn is_full(&self, now: u64) -> bool {
        self.full_at <= now
    }

    pub fn take_tokens(&mut self, now: u64, count: u64) {
        self.full_at = self.full_at.max(now) + self.get_refill_time(count);
    }

    /// Returns the time in which the bucket gains `count` tokens.
    pub(super) fn get_refill_time(&self, count: u64) -> u64 {
        (count * SECOND).div_ceil(self.rate.max(1))
    }

    /// Returns the refill time of those of `count` tokens that exceed half of the bucket.
    pub(super) fn get_excess_time(&self, count: u64) -> u64 {
        self.get_refill_time(count).saturating_sub(self.burst_period / 2)
    }
}
