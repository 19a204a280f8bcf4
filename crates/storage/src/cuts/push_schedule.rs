//! Makes all busy lanes push at the same instants, and the cut follow them (journal/storage-threads.md).
//!
//! A block's premises are older blocks of other lanes. So the pushes of one instant are closed, and one
//! cut covers them all. With independent phases, a block would also wait for each other lane's push.
//! The instants are the multiples of the push interval in block time, which all replicas share.

use veract_machine::{Instant, Pacer};
use veract_protocol::{LaneId, MILLISECOND, Registry, Timestamp};

/// The least average time between pushes, for each replica. Packets, not bytes, limit a large tier.
const PUSH_INTERVAL_PER_REPLICA: u64 = 200;
const MIN_PUSH_INTERVAL: u64 = 3 * MILLISECOND;
/// The estimate of block time may fall by this fraction of the interval at each push.
const DRIFT_DIVISOR: u64 = 128;
/// A lane without a block for this long is idle, and not late.
const MAX_LAG: u64 = 500 * MILLISECOND;

/// Returns `per_replica` microseconds for each replica of the cuts, and at least `minimum`.
pub fn scale_interval(registry: &Registry, per_replica: u64, minimum: u64) -> u64 {
    (registry.get_replicas(LaneId::CUTS).len() as u64 * per_replica).max(minimum)
}

pub fn get_push_interval(registry: &Registry) -> u64 {
    scale_interval(registry, PUSH_INTERVAL_PER_REPLICA, MIN_PUSH_INTERVAL)
}

/// When a lane's leader pushes. A quiet lane does so at once.
#[derive(Default)]
pub struct PushSchedule {
    pacer: Pacer,
    /// Present while blocks are unpushed.
    due_at: Option<Instant>,
    /// Block time minus the monotonic clock. It is the recent maximum, because the cut leader's
    /// time arrives with varying delays.
    clock_offset: u64,
}

impl PushSchedule {
    pub fn due_at(&self) -> Option<Instant> {
        self.due_at
    }

    /// Notes a block that was built `now`, and has `block_time`.
    pub fn add_block(&mut self, now: Instant, block_time: Timestamp, interval: u64) {
        let offset = block_time.saturating_sub(now);
        if offset > self.clock_offset || offset + interval < self.clock_offset {
            self.clock_offset = offset;
        }
        let is_quiet = now >= self.pacer.next_batch_at();
        let delay = if is_quiet { 0 } else { interval - (now + self.clock_offset) % interval };
        self.due_at.get_or_insert(now + delay);
    }

    /// Makes the unpushed blocks due.
    pub fn skip_delay(&mut self) {
        self.due_at = self.due_at.map(|_| 0);
    }

    pub fn record_push(&mut self, now: Instant, interval: u64) {
        self.due_at = None;
        self.clock_offset = self.clock_offset.saturating_sub(interval / DRIFT_DIVISOR);
        // A push at a common instant makes up for no earlier one, so the lane's debt stays bounded.
        if self.pacer.next_batch_at() < now + interval {
            self.pacer.record_batch(now, interval);
        }
    }
}

/// What a replica sees of a lane's pace.
#[derive(Clone, Copy)]
pub struct LanePace {
    last_block_time: Timestamp,
    /// The moving average of the time between blocks, in which a pause counts as at most `MAX_GAP`.
    average_gap: u64,
}

impl Default for LanePace {
    fn default() -> Self {
        Self { last_block_time: 0, average_gap: Self::MAX_GAP }
    }
}

impl LanePace {
    const MAX_GAP: u64 = 50 * MILLISECOND;

    pub fn add_block(&mut self, time: Timestamp) {
        let gap = time.saturating_sub(self.last_block_time).min(Self::MAX_GAP);
        *self = Self { last_block_time: time, average_gap: (3 * self.average_gap + gap) / 4 };
    }
}

/// Returns the microseconds for which a cut at `block_time` should still wait, after one at
/// `last_cut_time`. It waits for the latest pushes of the busy ones among `lanes`, for three quarters
/// of an interval at most. While older ones are missing too, there is one cut per interval: more
/// would only add to the work of a tier that is behind.
pub fn compute_cut_delay(
    lanes: impl Iterator<Item = LanePace>,
    (last_cut_time, block_time): (Timestamp, Timestamp),
    interval: u64,
) -> u64 {
    let (instant, phase) = (block_time / interval, block_time % interval);
    let is_busy = |lane: &LanePace| {
        lane.average_gap < interval / 2 && block_time < lane.last_block_time.saturating_add(MAX_LAG)
    };
    let get_delay = |lane: LanePace| match instant
        .saturating_sub(lane.last_block_time.saturating_add(interval / 2) / interval)
    {
        1 => (interval * 3 / 4).saturating_sub(phase),
        2.. if last_cut_time / interval == instant => interval - phase,
        _ => 0,
    };
    lanes.filter(is_busy).map(get_delay).max().unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use super::*;

    const INTERVAL: u64 = 20_000;

    #[test]
    fn quiet_lane_pushes_at_once_and_a_busy_one_at_multiples_of_the_interval() {
        let (mut schedule, offset, mut phases) = (PushSchedule::default(), 1_007_000, Vec::new());
        for now in (1_000_000..2_000_000).step_by(100) {
            if now % 3_500 == 0 {
                // The cut leader's time arrives up to 3 ms late.
                schedule.add_block(now, now + offset - now / 3_500 % 4 * 1_000, INTERVAL);
            }
            if schedule.due_at().is_some_and(|due_at| due_at <= now) {
                schedule.record_push(now, INTERVAL);
                phases.push((now, (now + offset) % INTERVAL));
            }
        }
        assert_eq!(phases[0].0, 1_001_000);
        assert!((50..=55).contains(&phases.len()), "{} pushes", phases.len());
        assert!(phases[8..].iter().all(|(_, phase)| *phase < 500), "{phases:?}");
    }

    #[test]
    fn cut_waits_only_for_a_busy_lane_and_only_for_part_of_an_interval() {
        let build_pace = |gap: usize, end: u64| {
            let mut pace = LanePace::default();
            (0..end).step_by(gap).for_each(|time| pace.add_block(time));
            pace
        };
        let get_delay = |pace, time| compute_cut_delay([pace].into_iter(), (0, time), INTERVAL);
        assert_eq!(get_delay(build_pace(3_500, 980_000), 1_002_000), 13_000);
        assert_eq!(get_delay(build_pace(3_500, 980_000), 1_016_000), 0);
        assert_eq!(get_delay(build_pace(3_500, 1_000_000), 1_002_000), 0);
        assert_eq!(get_delay(build_pace(35_000, 981_000), 1_002_000), 0);
    }

    #[test]
    fn late_lane_limits_cuts_to_one_per_interval_until_it_counts_as_idle() {
        let mut pace = LanePace::default();
        (0..900_000).step_by(3_500).for_each(|time| pace.add_block(time));
        let get_delay = |times| compute_cut_delay([pace].into_iter(), times, INTERVAL);
        assert_eq!(get_delay((999_000, 1_014_000)), 0);
        assert_eq!(get_delay((1_000_000, 1_014_000)), 6_000);
        assert_eq!(get_delay((2_000_000, 2_014_000)), 0);
    }
}
