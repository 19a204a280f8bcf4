//! Decides when a role should leave a node that stalls (journal/decisions/stalling-nodes.md).
//!
//! A move has a fixed cost, and stalls cost their size times their duration. So the detector is a
//! cumulative sum: severe stalls move a role within seconds, and slight ones only if they last.

use veract_protocol::{Backoff, MILLISECOND, SECOND};

use crate::{Instant, is_stalling, wakeup_meter::compute_stall_limit};

/// The most that a latency counts above or below its limit, and the time in which that much moves a role.
const MAX_EXCESS: u64 = 3 * MILLISECOND / 4;
const MIN_STALL_TIME: u64 = 2 * SECOND;
const MOVE_THRESHOLD: u64 = MAX_EXCESS * MIN_STALL_TIME;
const MAX_SUM: u64 = MOVE_THRESHOLD * 3 / 2;
/// After this time in a role, a node's latency includes the effect of that role's work.
const TRIAL_PERIOD: u64 = 2 * MIN_STALL_TIME;
/// The least tenure after each further move that has not helped: the role's work is then the cause.
const TENURE_BACKOFF: Backoff = Backoff::new(20 * SECOND, 1_280 * SECOND);

/// What the next holder of a role inherits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StallHistory {
    /// The consecutive moves for stalls, of which none is known to have helped.
    pub move_count: u8,
    /// The wakeup latency of the previous holder.
    pub predecessor_latency: u32,
}

/// Follows one node's tenure of one role.
#[derive(Clone, Debug, Default)]
pub struct StallDetector {
    history: StallHistory,
    started_at: Instant,
    sampled_at: Instant,
    /// The last sample: the holder's wakeup latency, and that of the nodes with which it compares.
    pub latency: u32,
    pub reference: u32,
    /// The integral over time of the latency's excess over its limit.
    sum: u64,
}

impl StallDetector {
    pub fn new(now: Instant, history: StallHistory) -> Self {
        Self { history, started_at: now, sampled_at: now, ..Self::default() }
    }

    pub fn add_sample(&mut self, now: Instant, latency: u32, reference: u32) {
        let elapsed = now - std::mem::replace(&mut self.sampled_at, now);
        (self.latency, self.reference) = (latency, reference);
        let change =
            u64::from(latency).abs_diff(compute_stall_limit(reference)).min(MAX_EXCESS) * elapsed;
        self.sum = match is_stalling(latency, reference) {
            true => (self.sum + change).min(MAX_SUM),
            false => self.sum.saturating_sub(change),
        };
        let tenure = now - self.started_at;
        if tenure >= TRIAL_PERIOD && is_stalling(self.history.predecessor_latency, latency)
            || tenure >= 2 * self.get_min_tenure()
        {
            self.history = StallHistory::default();
        }
    }

    /// Whether the holder keeps the role, because the last move is not known to have helped.
    pub fn is_on_hold(&self) -> bool {
        self.sampled_at < self.started_at + self.get_min_tenure()
    }

    /// Whether the role should move along with another, which has paid for the pause.
    pub fn is_move_useful(&self) -> bool {
        self.has_reached(MOVE_THRESHOLD / 2) && !self.is_on_hold()
    }

    pub fn is_move_due(&self) -> bool {
        self.has_reached(MOVE_THRESHOLD) && !self.is_on_hold()
    }

    /// Whether the role should not even wait for another role of its node to move first.
    pub fn is_move_overdue(&self) -> bool {
        self.has_reached(MAX_SUM) && !self.is_on_hold()
    }

    /// Returns the history for a successor that takes the role now, for whatever reason.
    pub fn build_history(&self) -> StallHistory {
        match self.has_reached(MOVE_THRESHOLD / 2) {
            true => StallHistory {
                move_count: self.history.move_count.saturating_add(1),
                predecessor_latency: self.latency,
            },
            false => StallHistory::default(),
        }
    }

    fn has_reached(&self, sum: u64) -> bool {
        self.sum >= sum && is_stalling(self.latency, self.reference)
    }

    fn get_min_tenure(&self) -> u64 {
        let doubling_count = self.history.move_count.checked_sub(1);
        doubling_count.map_or(0, |count| TENURE_BACKOFF.get_delay(count.into()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the seconds of the moves in 200 s. `get_latency` takes the second and the holder's index.
    fn list_move_times(get_latency: impl Fn(u64, usize) -> u32) -> Vec<u64> {
        let (mut detector, mut times) = (StallDetector::default(), Vec::new());
        for now in (0..200 * SECOND).step_by(SECOND as usize / 10) {
            detector.add_sample(now, get_latency(now / SECOND, times.len()), 200);
            if detector.is_move_due() {
                times.push(now / SECOND);
                detector = StallDetector::new(now, detector.build_history());
            }
        }
        times
    }

    #[test]
    fn slight_stalls_must_last_longer_than_severe_ones() {
        for (latency, expected) in
            [(900, &[][..]), (1_050, &[10]), (1_300, &[3]), (4_000, &[2]), (90_000, &[2])]
        {
            let get_latency = |_, holder| if holder == 0 { latency } else { 200 };
            assert_eq!(list_move_times(get_latency), expected, "latency {latency}");
        }
        assert_eq!(list_move_times(|second, _| if second % 4 == 0 { 90_000 } else { 100 }), [0; 0]);
    }

    #[test]
    fn moves_become_rare_only_if_they_do_not_help() {
        assert_eq!(list_move_times(|_, _| 4_000), [2, 22, 62, 142]);
        let get_latency = |second, holder| match second / 10 == holder as u64 && holder < 3 {
            true => 4_000,
            false => 200,
        };
        assert_eq!(list_move_times(get_latency), [2, 11, 21]);
    }
}
