//! A token bucket that allows debt, so that an item of any size passes eventually.

use crate::SECOND;

/// The bucket holds the tokens of this many microseconds.
const BURST_PERIOD: u64 = SECOND;

/// Times are microseconds on any monotonic clock.
#[derive(Clone, Copy, Debug, Default)]
pub struct TokenBucket {
    /// Tokens per second.
    rate: u64,
    /// When the bucket is full again.
    full_at: u64,
}

impl TokenBucket {
    /// Sets the tokens per second. Another rate than the current one fills the bucket.
    pub fn set_rate(&mut self, rate: u64) -> &mut Self {
        if self.rate != rate {
            *self = Self { rate, full_at: 0 };
        }
        self
    }

    /// Returns the time from which the bucket has tokens.
    pub fn get_ready_time(&self) -> u64 {
        (self.full_at + 1).saturating_sub(BURST_PERIOD)
    }

    pub fn has_tokens(&self, now: u64) -> bool {
        self.get_ready_time() <= now
    }

    pub fn is_half_full(&self, now: u64) -> bool {
        self.full_at < now + BURST_PERIOD / 2
    }

    pub fn is_full(&self, now: u64) -> bool {
        self.full_at <= now
    }

    pub fn take_tokens(&mut self, now: u64, count: u64) {
        self.full_at = self.full_at.max(now) + (count * SECOND).div_ceil(self.rate.max(1));
    }
}
