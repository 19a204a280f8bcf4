//! The time of new blocks. It follows the voters' wall clocks, and never decreases or stops.

use veract_machine::Instant;
use veract_protocol::{SECOND, Timestamp};

/// A larger step forward is followed only once it has lasted for [`JUMP_CONFIRMATION_TIME`],
/// because no block can take it back.
const MAX_IMMEDIATE_JUMP: u64 = 60 * SECOND;
const JUMP_CONFIRMATION_TIME: u64 = 30 * SECOND;
/// While block time is ahead of the clocks it advances this many times slower, until they meet.
const SLOWDOWN_FACTOR: u64 = 2;

#[derive(Default)]
pub(crate) struct BlockClock {
    /// A reading and when it was taken.
    anchor: Option<(Timestamp, Instant)>,
    is_ahead: bool,
    jump_started_at: Option<Instant>,
}

impl BlockClock {
    /// Returns `None` until the clock has followed a leader or a median.
    pub fn read_time(&self, now: Instant) -> Option<Timestamp> {
        self.extrapolate(now, if self.is_ahead { SLOWDOWN_FACTOR } else { 1 })
    }

    /// Adopts the `median` of the wall clocks, as a leader whose last block has `block_time`.
    pub fn follow_median(&mut self, now: Instant, median: Timestamp, block_time: Timestamp) {
        let current = self.read_time(now);
        let is_jump = current.is_some_and(|time| median > time.saturating_add(MAX_IMMEDIATE_JUMP));
        let started_at = self.jump_started_at.unwrap_or(now);
        self.jump_started_at = is_jump.then_some(started_at);
        let target = if is_jump && now < started_at + JUMP_CONFIRMATION_TIME { 0 } else { median };
        let time = current.unwrap_or(0).max(block_time).max(target);
        (self.anchor, self.is_ahead) = (Some((time, now)), time > median);
    }

    /// Adopts the `time` in a leader's message, which may have been delayed.
    pub fn follow_leader(&mut self, now: Instant, time: Timestamp) {
        let lower_bound = self.extrapolate(now, SLOWDOWN_FACTOR).unwrap_or(0);
        *self = Self { anchor: Some((time.max(lower_bound), now)), ..Self::default() };
    }

    fn extrapolate(&self, now: Instant, divisor: u64) -> Option<Timestamp> {
        let (time, instant) = self.anchor?;
        Some(time.saturating_add(now.saturating_sub(instant) / divisor))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: u64 = 3_600 * SECOND;

    /// Follows clocks that are `offset` ahead during `seconds`, and returns the clock's own offset.
    fn run_clock(clock: &mut BlockClock, seconds: std::ops::Range<u64>, offset: u64) -> u64 {
        let end = (seconds.end - 1) * SECOND;
        seconds
            .for_each(|second| clock.follow_median(second * SECOND, second * SECOND + offset, 0));
        clock.read_time(end).unwrap() - end
    }

    #[test]
    fn brief_jump_is_ignored_and_a_lasting_one_is_followed() {
        let mut clock = BlockClock::default();
        assert_eq!(run_clock(&mut clock, 0..10, 0), 0);
        assert_eq!(run_clock(&mut clock, 10..39, HOUR), 0);
        assert_eq!(run_clock(&mut clock, 39..50, 0), 0);
        assert_eq!(run_clock(&mut clock, 50..81, HOUR), HOUR);
    }

    #[test]
    fn time_that_is_ahead_advances_at_half_speed_until_the_clocks_meet_it() {
        let mut clock = BlockClock::default();
        clock.follow_median(0, 0, HOUR);
        assert_eq!(run_clock(&mut clock, 1..3_601, 0), HOUR / 2);
        assert_eq!(run_clock(&mut clock, 3_601..7_300, 0), 0);
    }
}
