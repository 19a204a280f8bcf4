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
        Self::with_burst_period(SECOND)
    }
}

impl TokenBucket {
    /// Returns a bucket with a short burst, because other owners wait behind all of it in each hop.
    pub fn for_bulk_traffic() -> Self {
        Self::with_burst_period(10 * MILLISECOND)
    }

    /// Returns a full bucket that holds the tokens of `burst_period`.
    pub fn with_burst_period(burst_period: u64) -> Self {
        Self { rate: 0, full_at: 0, burst_period }
    }

    /// Changes the capacity, and keeps the time at which the bucket is full.
    pub fn set_burst_period(&mut self, burst_period: u64) -> &mut Self {
        self.burst_period = burst_period;
        self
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
        self.take_time(now, self.get_refill_time(count));
    }

    /// Takes the tokens that the bucket gains in `refill_time`, whatever its rate.
    pub fn take_time(&mut self, now: u64, refill_time: u64) {
        self.full_at = self.full_at.max(now) + refill_time;
    }

    /// Like [`Self::take_time`], unless the bucket would be in debt. Returns whether it took them.
    pub fn try_take_time(&mut self, now: u64, refill_time: u64) -> bool {
        let is_covered =
            self.full_at.max(now).saturating_add(refill_time) <= now + self.burst_period;
        if is_covered {
            self.take_time(now, refill_time);
        }
        is_covered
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refused_request_takes_no_tokens() {
        let mut bucket = TokenBucket::with_burst_period(100);
        let requests = [(500, 60), (500, 41), (500, u64::MAX), (500, 40), (509, 10), (510, 10)];
        let results = requests.map(|(now, refill_time)| bucket.try_take_time(now, refill_time));
        assert_eq!(results, [true, false, false, true, false, true]);
    }
}
