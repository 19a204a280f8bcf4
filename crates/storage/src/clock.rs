//! The clock behind a leader's timeouts.
//!
//! A leader must not blame its peers for its own delay, because each failover adds to its load. Votes
//! wait in the same queues as heartbeats and proposals, so the commit latency measures that delay.

use std::collections::VecDeque;

use veract_protocol::{Height, MILLISECOND};
use veract_state_machine::{BaseLatency, Instant};

pub const TICK_INTERVAL: u64 = 20 * MILLISECOND;
/// While a block has waited `n` times the nominal latency for its certificate, timeouts are `n` times
/// longer. That is this, or twice the latency of a recent commit that met no queue.
const MIN_NOMINAL_LATENCY: u64 = 50 * MILLISECOND;

/// Microseconds for which a leader has been responsive.
pub type Uptime = u64;

/// How long the lane's blocks wait for their certificates, in microseconds.
#[derive(Clone, Copy, Default)]
pub struct CommitLag {
    /// Of the oldest uncertified block; 0 if there is none.
    pub age: u64,
    /// Of the last certified block.
    pub last_latency: u64,
    /// Of a recent commit that met no queue; 0 before the first.
    pub base_latency: u64,
    /// The latency up to which a commit counts as unhindered.
    pub nominal_latency: u64,
}

pub struct Clock {
    uptime: Uptime,
    last_tick: Instant,
    /// The uncertified blocks of this term, and when each was built.
    blocks: VecDeque<(Height, Instant)>,
    base_latency: BaseLatency,
    /// That of only the oldest block of each commit.
    oldest_base_latency: BaseLatency,
    last_latency: u64,
}

impl Clock {
    pub fn new(now: Instant) -> Self {
        Self {
            uptime: 0,
            last_tick: now,
            blocks: VecDeque::new(),
            base_latency: BaseLatency::default(),
            oldest_base_latency: BaseLatency::default(),
            last_latency: 0,
        }
    }

    pub fn uptime(&self) -> Uptime {
        self.uptime
    }

    pub fn get_next_tick(&self) -> Instant {
        self.last_tick + TICK_INTERVAL
    }

    pub fn add_block(&mut self, now: Instant, height: Height) {
        self.blocks.push_back((height, now));
    }

    /// Returns the number of blocks up to `height` that were uncertified, and the sum of their latencies.
    pub fn record_certified(&mut self, now: Instant, height: Height) -> (u64, u64) {
        let (mut block_count, mut total_latency) = (0, 0);
        while let Some((_, built_at)) = self.blocks.pop_front_if(|(built, _)| *built <= height) {
            self.last_latency = now - built_at;
            self.base_latency.add_sample(now, self.last_latency);
            // The lag is the oldest block's age, which includes the waits for a push and a cut.
            if block_count == 0 {
                self.oldest_base_latency.add_sample(now, self.last_latency);
            }
            (block_count, total_latency) = (block_count + 1, total_latency + now - built_at);
        }
        (block_count, total_latency)
    }

    /// Forgets the uncertified blocks, which a new generation has voided or certified.
    pub fn clear_blocks(&mut self) {
        self.blocks.clear();
    }

    pub fn get_lag(&self, now: Instant) -> CommitLag {
        let oldest_latency = self.oldest_base_latency.get().unwrap_or(0);
        CommitLag {
            age: self.blocks.front().map_or(0, |(_, built_at)| now - built_at),
            last_latency: self.last_latency,
            base_latency: self.base_latency.get().unwrap_or(0),
            nominal_latency: MIN_NOMINAL_LATENCY.max(2 * oldest_latency),
        }
    }

    /// Ticks, and returns the increase of the uptime. A pause of the leader counts as two ticks.
    pub fn advance_to(&mut self, now: Instant) -> u64 {
        let CommitLag { age, nominal_latency, .. } = self.get_lag(now);
        let elapsed = (now - self.last_tick).min(2 * TICK_INTERVAL) * nominal_latency
            / age.max(nominal_latency);
        (self.uptime, self.last_tick) = (self.uptime + elapsed, now);
        elapsed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A large tier certifies every 20 ms, so the oldest block is always that much older than the newest.
    #[test]
    fn paced_commits_are_not_late() {
        let mut clock = Clock::new(0);
        for millisecond in 0..1_000 {
            let now = millisecond * MILLISECOND;
            clock.add_block(now, millisecond);
            if millisecond >= 60 && millisecond % 20 == 0 {
                clock.record_certified(now, millisecond - 25);
            }
            let CommitLag { age, nominal_latency, .. } = clock.get_lag(now);
            assert!(millisecond < 200 || 3 * age < 2 * nominal_latency, "{age} at {now}");
        }
    }
}
