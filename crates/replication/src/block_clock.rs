//! The time of new blocks. It follows the voters' wall clocks, and never decreases or stops.

use std::ops::RangeInclusive;

use veract_protocol::{SECOND, Timestamp, limits::MAX_TIMESTAMP_SKEW};
use veract_state_machine::Instant;

use crate::timing::HEARTBEAT_INTERVAL;

/// A larger step forward is followed only once it has lasted for [`JUMP_CONFIRMATION_TIME`],
/// because no block can take it back.
const MAX_IMMEDIATE_JUMP: u64 = 60 * SECOND;
const JUMP_CONFIRMATION_TIME: u64 = 30 * SECOND;
/// While block time is ahead of the clocks it advances this many times slower, until they meet.
const SLOWDOWN_FACTOR: u64 = 2;
/// A follower whose own clock runs fast is set back once per this period of messages from the leader,
/// to at most [`MAX_FOLLOWER_LEAD`] beyond the latest time in them.
const CORRECTION_PERIOD: u64 = SECOND / 2;
const MAX_FOLLOWER_LEAD: u64 = SECOND / 4;
/// A gap of this length starts that period again, because the next messages may be as old as the gap.
const MIN_PAUSE: u64 = 8 * HEARTBEAT_INTERVAL;

#[derive(Default)]
pub(crate) struct BlockClock {
    /// A reading and when it was taken.
    anchor: Option<(Timestamp, Instant)>,
    /// By how much that reading was ahead of the wall clocks.
    lead: u64,
    /// Whether a majority of the voters showed `lead`. A follower has only an upper estimate.
    is_lead_confirmed: bool,
    jump_started_at: Option<Instant>,
    /// The elapsed part of the correction period, and the latest time that a leader has sent in it.
    correction: (u64, Timestamp),
    /// The time of the last block in the node's other log. No reading is lower.
    pub minimum_time: Timestamp,
    /// How much block time may have passed after the last block while it was ahead of the wall clocks.
    pub max_unrecorded_time: u64,
}

impl BlockClock {
    /// Returns `None` until the clock has followed a leader or a median.
    pub fn read_time(&self, now: Instant) -> Option<Timestamp> {
        self.extrapolate(now, if self.is_lead_confirmed { self.lead } else { 0 })
    }

    /// Whether block time is more than `margin` ahead of a majority of the wall clocks.
    pub fn is_ahead(&self, margin: u64) -> bool {
        self.is_lead_confirmed && self.lead > margin
    }

    /// Moves towards the range that holds the `median` of the wall clocks, as a leader whose last
    /// block has `block_time`.
    pub fn follow_median(
        &mut self,
        now: Instant,
        median: RangeInclusive<Timestamp>,
        block_time: Timestamp,
    ) {
        let (current, (lower_bound, upper_bound)) = (self.read_time(now), median.into_inner());
        let is_jump =
            current.is_some_and(|time| lower_bound > time.saturating_add(MAX_IMMEDIATE_JUMP));
        let started_at = self.jump_started_at.unwrap_or(now);
        self.jump_started_at = is_jump.then_some(started_at);
        let target =
            if is_jump && now < started_at + JUMP_CONFIRMATION_TIME { 0 } else { lower_bound };
        let was_ahead = block_time > upper_bound.saturating_add(MAX_TIMESTAMP_SKEW);
        let resumed_time = block_time + if was_ahead { self.max_unrecorded_time } else { 0 };
        let time =
            current.unwrap_or(self.minimum_time.max(resumed_time)).max(block_time).max(target);
        self.anchor = Some((time, now));
        (self.lead, self.is_lead_confirmed) = (time.saturating_sub(upper_bound), true);
    }

    /// Adopts the `time` in a leader's message, which may have been delayed. `wall_time` is the
    /// lower of the two nodes' wall clocks.
    pub fn follow_leader(&mut self, now: Instant, time: Timestamp, wall_time: Timestamp) {
        let interval = self.anchor.map_or(0, |(_, instant)| now.saturating_sub(instant));
        let (elapsed, latest_time) = self.correction;
        let elapsed = if interval < MIN_PAUSE { elapsed + interval } else { 0 };
        self.correction = (elapsed, latest_time.max(time));
        let mut time = time.max(self.extrapolate(now, self.lead).unwrap_or(0));
        if self.correction.0 >= CORRECTION_PERIOD {
            let (_, latest_time) = std::mem::take(&mut self.correction);
            time = time.min(latest_time.saturating_add(MAX_FOLLOWER_LEAD));
        }
        (self.anchor, self.jump_started_at) = (Some((time, now)), None);
        (self.lead, self.is_lead_confirmed) = (time.saturating_sub(wall_time), false);
    }

    /// Returns the time at `now` if the clock has been slow until it lost `lead`.
    fn extrapolate(&self, now: Instant, lead: u64) -> Option<Timestamp> {
        let (time, instant) = self.anchor?;
        let elapsed = now.saturating_sub(instant);
        let advance = (elapsed / SLOWDOWN_FACTOR).max(elapsed.saturating_sub(lead));
        Some(time.saturating_add(advance).max(self.minimum_time))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: u64 = 3_600 * SECOND;

    /// Follows clocks that are `offset` ahead during `seconds`, and returns the clock's own offset.
    fn run_clock(clock: &mut BlockClock, seconds: std::ops::Range<u64>, offset: u64) -> u64 {
        let end = (seconds.end - 1) * SECOND;
        for now in seconds.map(|second| second * SECOND) {
            clock.follow_median(now, now + offset..=now + offset, 0);
        }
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
    fn follower_with_a_fast_clock_stays_near_the_time_of_its_leader() {
        for rate_percent in [110, 220] {
            let mut clock = BlockClock::default();
            for time in (0..60 * SECOND).step_by(HEARTBEAT_INTERVAL as usize) {
                let now = time * rate_percent / 100;
                let lead = clock.read_time(now).unwrap_or(0).saturating_sub(time);
                assert!(lead < SECOND, "the lead is {lead} us at a rate of {rate_percent}%");
                clock.follow_leader(now, time, now + HOUR);
            }
        }
    }

    #[test]
    fn time_that_is_ahead_advances_at_half_speed_until_the_clocks_meet_it() {
        let mut clock = BlockClock::default();
        clock.follow_median(0, 0..=0, HOUR);
        assert_eq!(run_clock(&mut clock, 1..3_601, 0), HOUR / 2);
        assert_eq!(run_clock(&mut clock, 3_601..7_300, 0), 0);
    }
}
