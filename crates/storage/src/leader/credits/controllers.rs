//! The feedback loops behind a credit. Each sets one limit for all grants, so it cuts the largest first,
//! and a grant below an equal share never waits.

use std::ops::RangeInclusive;

use veract_packets::Credit;
use veract_protocol::{MILLISECOND, SECOND, compute_moving_average};
use veract_state_machine::Instant;

/// The time over which proposals are counted, and the longest interval between them.
pub const RATE_PERIOD: u64 = 100 * MILLISECOND;
/// The proposals per second that a lane leader handles.
const MAX_LANE_PROPOSAL_RATE: u64 = 3_000;
/// Those that a replica of all lanes handles, less one for each [`ENTRIES_PER_PROPOSAL_COST`] entries.
const NETWORK_PROPOSAL_RATES: RangeInclusive<u64> = 20_000..=68_000;
const ENTRIES_PER_PROPOSAL_COST: u64 = 6;
const MAX_GRANT_PROPOSAL_RATE: u64 = SECOND / Credit::FULL.proposal_interval;
/// Proposals are spaced by this fraction of the lag beyond its target. The budget spaces them by at
/// most this fraction of the target, so a lag with another cause costs little.
const LAG_DIVISOR: u64 = 4;
/// Longer intervals add more to each hop than their larger proposals save.
const MAX_BURST_INTERVAL: u64 = 20 * MILLISECOND;
/// The time constant, in periods, with which a burst is forgotten.
const BURST_PERIOD_COUNT: u64 = 32;
/// A lane carries a load spike after this many periods within the target lag. Any other period halves the count.
const CARRIED_PERIOD_COUNT: u64 = 20;

/// The time constant of a window's usual usage, in ticks of the leader. That is 5 s.
const USUAL_TICK_COUNT: u64 = 256;

/// In microseconds.
#[derive(Clone, Copy)]
pub struct Lag {
    pub actual: u64,
    pub target: u64,
}

/// Returns the highest limit, at most `limit`, under which `usages` sum up to at most `total`.
fn find_fair_limit(usages: impl Iterator<Item = u64>, limit: u64, mut total: u64) -> u64 {
    let mut usages = Vec::from_iter(usages);
    usages.sort_unstable_by(|left, right| right.cmp(left));
    while let Some(smallest) = usages.pop() {
        let share = total / (usages.len() as u64 + 1);
        if smallest > share {
            return share.min(limit);
        }
        total -= smallest;
    }
    limit
}

/// The limit of each grant's uncertified bytes that keeps the lag near a target.
pub struct Window {
    pub limit: u64,
    changed_at: Instant,
    reduced_at: Instant,
    /// The highest lag and the highest usage of a grant since `changed_at`.
    peak_lag: u64,
    peak_usage: u64,
    /// The moving average of all grants' usage while nothing limits it, times [`USUAL_TICK_COUNT`].
    usual_usage_sum: u64,
}

impl Default for Window {
    fn default() -> Self {
        Self {
            limit: Credit::FULL.delivery_bytes,
            changed_at: 0,
            reduced_at: 0,
            peak_lag: 0,
            peak_usage: 0,
            usual_usage_sum: 0,
        }
    }
}

impl Window {
    /// Records the total `usage` of a tick without a queue.
    pub fn record_usual_usage(&mut self, usage: u64) {
        if self.limit == Credit::FULL.delivery_bytes {
            self.usual_usage_sum += usage;
            self.usual_usage_sum -= self.usual_usage_sum / USUAL_TICK_COUNT;
        }
    }

    /// Changes the limit at most once per commit. Returns whether it shrank, and `None` if it is not due.
    pub fn update_limit(
        &mut self,
        now: Instant,
        Lag { actual, target }: Lag,
        minimum: u64,
        usages: impl Iterator<Item = u64> + Clone,
    ) -> Option<bool> {
        let highest = usages.clone().max().unwrap_or(0);
        (self.peak_lag, self.peak_usage) =
            (self.peak_lag.max(actual), self.peak_usage.max(highest));
        // Only a block that was built after a change shows its effect.
        let last_change = if actual > target { self.reduced_at } else { self.changed_at };
        // What a client message causes shows only later, so a limit that binds grows slowly.
        let is_binding = 2 * self.peak_usage >= self.limit;
        let min_wait = if is_binding { 2 * RATE_PERIOD } else { RATE_PERIOD / 2 };
        if now < last_change + actual.max(min_wait) {
            return None;
        }
        let limit = if actual > target {
            let total: u64 = usages.clone().map(|usage| usage.min(self.limit)).sum();
            let reduced = (total * target / actual).clamp(total / 2, total - total / 8);
            find_fair_limit(usages, self.limit.min(highest), reduced)
        } else {
            let min_lag = if is_binding { target * 7 / 8 } else { target / 4 };
            // The lane has carried its usual usage before, so a fault must not hold it below that.
            let usual_limit = self.limit * self.usual_usage_sum
                / USUAL_TICK_COUNT
                / usages.sum::<u64>().max(self.peak_usage).max(1);
            (self.limit * target / self.peak_lag.clamp(min_lag, target))
                .max(usual_limit.min(2 * self.limit))
        };
        let limit = limit.clamp(minimum, Credit::FULL.delivery_bytes);
        let reduced_at = if actual > target { now } else { self.reduced_at };
        *self = Self { limit, changed_at: now, reduced_at, peak_lag: 0, peak_usage: 0, ..*self };
        Some(actual > target)
    }
}

/// Returns the proposals per second of a lane with `entry_rate`, if the other lanes are as busy.
pub fn compute_max_budget(lane_count: u16, entry_rate: u64) -> u64 {
    let (lane_count, rates) = (u64::from(lane_count), NETWORK_PROPOSAL_RATES);
    let network_rate =
        rates.end().saturating_sub(entry_rate * lane_count / ENTRIES_PER_PROPOSAL_COST);
    MAX_LANE_PROPOSAL_RATE.min(network_rate.max(*rates.start()) / lane_count).max(1)
}

/// The proposals per second of each grant.
pub struct ProposalRate {
    limit: u64,
    /// The moving average of the lane's entries per second, while the lag is within its target. It starts
    /// high, so that the backlog which a new leader meets is no burst.
    usual_entry_rate: u64,
    /// The same over the last few periods, and in the last one, at any time.
    pub recent_entry_rate: u64,
    last_entry_rate: u64,
    /// The recent peak of the interval that a load spike has needed. If the interval fell with the lag,
    /// the queue would form again at once.
    burst_interval: u64,
    /// It counts towards [`CARRIED_PERIOD_COUNT`] during a load spike.
    carried_period_count: u64,
}

impl Default for ProposalRate {
    fn default() -> Self {
        Self {
            limit: MAX_GRANT_PROPOSAL_RATE,
            usual_entry_rate: 2 * MAX_LANE_PROPOSAL_RATE,
            recent_entry_rate: 0,
            last_entry_rate: 0,
            burst_interval: 0,
            carried_period_count: 0,
        }
    }
}

impl ProposalRate {
    pub fn get_interval(&self, Lag { actual, target }: Lag) -> u64 {
        let interval = (SECOND / self.limit).min(target / LAG_DIVISOR);
        // Without a burst, fewer proposals seldom reduce a moderate lag, and each hop pays for them.
        let is_urgent = self.is_burst() || actual > 3 * target;
        let divisor = if is_urgent { LAG_DIVISOR } else { 3 * LAG_DIVISOR };
        let interval = interval.max(self.burst_interval + actual.saturating_sub(target) / divisor);
        interval.clamp(Credit::FULL.proposal_interval, RATE_PERIOD)
    }

    /// Whether the lane's load has risen by half.
    pub fn is_burst(&self) -> bool {
        2 * self.recent_entry_rate > 3 * self.usual_entry_rate
    }

    pub fn is_load_spike(&self) -> bool {
        self.burst_interval > 0
    }

    /// `queue_delay` is the lag beyond the nominal latency, and `entry_rate` a lower bound of the rate
    /// in the current period. A load spike starts with a queue at 2.5 times the usual rate.
    pub fn record_queue_delay(&mut self, queue_delay: u64, entry_rate: u64) {
        let entry_rate = entry_rate.max(self.last_entry_rate);
        if self.is_load_spike() || 2 * entry_rate > 5 * self.usual_entry_rate {
            self.burst_interval = queue_delay.clamp(self.burst_interval, MAX_BURST_INTERVAL);
        }
    }

    /// Ends a period in which the grants had the proposal `rates`, and the lane `entry_rate`.
    pub fn update_rate(&mut self, (entry_rate, budget): (u64, u64), lag: Lag, rates: Vec<u64>) {
        self.last_entry_rate = entry_rate;
        self.recent_entry_rate = compute_moving_average(self.recent_entry_rate, entry_rate, 2);
        let is_burst = self.is_burst();
        let decayed = self.burst_interval - self.burst_interval / BURST_PERIOD_COUNT;
        self.burst_interval =
            if is_burst && decayed > Credit::FULL.proposal_interval { decayed } else { 0 };
        // A load that the lane carries becomes its usual one, or ordinary delays would prolong a spike for ever.
        self.carried_period_count = match self.is_load_spike() && lag.actual <= lag.target {
            true => self.carried_period_count + 1,
            false => self.carried_period_count / 2,
        };
        let is_carried = !self.is_load_spike() || self.carried_period_count >= CARRIED_PERIOD_COUNT;
        if lag.actual <= lag.target && is_carried {
            let weight = if is_burst { BURST_PERIOD_COUNT } else { BURST_PERIOD_COUNT / 2 };
            self.usual_entry_rate =
                ((weight - 1) * self.usual_entry_rate + entry_rate + weight / 2) / weight;
        }
        // A scheduler that ignores its credit does not reduce that of the others.
        let rates = rates.iter().map(|rate| self.limit.min(*rate));
        let total: u64 = rates.clone().sum();
        self.limit = match total > budget {
            true => find_fair_limit(rates, self.limit, budget),
            false => self.limit * budget / total.max(1),
        }
        .clamp(1, MAX_GRANT_PROPOSAL_RATE);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NO_LAG: Lag = Lag { actual: 60 * MILLISECOND, target: 120 * MILLISECOND };

    #[test]
    fn fair_limit_cuts_only_the_largest_usages() {
        for (total, expected) in [(200, 500), (110, 80), (50, 20), (15, 5)] {
            assert_eq!(find_fair_limit([100, 10, 20].into_iter(), 500, total), expected);
        }
    }

    /// A hot process across regions, whose messages wait for the window after a fault has closed it.
    #[test]
    fn window_soon_returns_to_its_usual_usage() {
        const USUAL_BYTES: u64 = 64 << 10;
        let (mut window, lag) = (Window::default(), Lag { actual: 400_000, target: 650_000 });
        (0..1_000).for_each(|_| window.record_usual_usage(USUAL_BYTES));
        window.limit = 256;
        let mut run_until = |seconds: std::ops::Range<u64>| {
            for now in (seconds.start * SECOND..seconds.end * SECOND).step_by(20_000) {
                window.update_limit(now, lag, 256, [window.limit].into_iter());
            }
            window.limit
        };
        assert!(run_until(0..4) >= USUAL_BYTES);
        assert!(run_until(4..5) < 2 * USUAL_BYTES);
    }

    /// A load that starts from idle, on hosts whose commits often take 20 ms longer than nominal.
    #[test]
    fn lasting_load_ends_a_load_spike() {
        let mut rate = ProposalRate::default();
        let mut run_load = |entry_rate, period_count| {
            for _ in 0..period_count {
                rate.record_queue_delay(MAX_BURST_INTERVAL, entry_rate);
                rate.update_rate((entry_rate, 3_000), NO_LAG, vec![50; 2]);
            }
            rate.get_interval(NO_LAG)
        };
        run_load(0, 100);
        assert!(run_load(3_000, 40) > MAX_BURST_INTERVAL / 2);
        assert_eq!(run_load(3_000, 40), Credit::FULL.proposal_interval);
    }

    /// Twenty grants, as in a lane of 1,000 nodes at the ordinary load and at twice that.
    #[test]
    fn lane_budget_spaces_proposals_only_above_the_ordinary_load() {
        let mut rate = ProposalRate::default();
        for (demand, expected_interval) in [(117, 1_200), (234, SECOND / 120), (117, 1_200)] {
            let max_budget = compute_max_budget(20, demand * 3_000 / 117);
            (0..30).for_each(|_| rate.update_rate((0, max_budget), NO_LAG, vec![demand; 20]));
            assert_eq!(rate.get_interval(NO_LAG), expected_interval, "at {demand} per second");
        }
    }
}
