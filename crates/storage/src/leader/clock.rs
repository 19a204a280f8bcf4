//! The clock behind a leader's timeouts.
//!
//! A leader must not blame its peers for its own delay, because each failover adds to its load. Votes
//! wait in the same queues as heartbeats and proposals, so the commit latency measures that delay.

use std::collections::VecDeque;

use veract_machine::Instant;
use veract_protocol::{Height, MILLISECOND};

const TICK_INTERVAL: u64 = 20 * MILLISECOND;
/// While a block has waited `n` times this long for its certificate, timeouts are `n` times longer.
const NOMINAL_COMMIT_LATENCY: u64 = 50 * MILLISECOND;

/// Microseconds for which a leader has been responsive.
pub type Uptime = u64;

pub struct Clock {
    uptime: Uptime,
    last_tick: Instant,
    /// The uncertified blocks of this term, and when each was built.
    blocks: VecDeque<(Height, Instant)>,
}

impl Clock {
    pub fn new(now: Instant) -> Self {
        Self { uptime: 0, last_tick: now, blocks: VecDeque::new() }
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

    /// Ticks, and returns the increase of the uptime. A pause of the leader counts as two ticks.
    pub fn advance_to(&mut self, now: Instant, certified_height: Height) -> u64 {
        while self.blocks.pop_front_if(|(height, _)| *height <= certified_height).is_some() {}
        let latency = self.blocks.front().map_or(0, |(_, built_at)| now - built_at);
        let elapsed = (now - self.last_tick).min(2 * TICK_INTERVAL) * NOMINAL_COMMIT_LATENCY
            / latency.max(NOMINAL_COMMIT_LATENCY);
        (self.uptime, self.last_tick) = (self.uptime + elapsed, now);
        elapsed
    }
}
