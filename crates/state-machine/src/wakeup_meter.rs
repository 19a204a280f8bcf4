//! Measures how long a runnable thread of a node waits for a core (journal/decisions/stalling-nodes.md).
//!
//! That shows stopped processes, stolen CPU time and long run queues alike, and does not depend on
//! distance. A node reports its own value, so a low one must never override another measurement.

use veract_protocol::MILLISECOND;

use crate::Instant;

/// The time for which the measuring thread sleeps.
pub const WAKEUP_INTERVAL: u64 = 10 * MILLISECOND;
/// The mean is over this many periods of this length.
const PERIOD_COUNT: usize = 8;
const PERIOD: u64 = 250 * MILLISECOND;
/// The mean counts only as far as one of this many latest periods confirms it.
const LATEST_PERIOD_COUNT: usize = 3;
/// A node is stalling when its latency exceeds `STALL_FACTOR * reference + STALL_MARGIN`.
const STALL_FACTOR: u64 = 2;
const STALL_MARGIN: u64 = MILLISECOND / 2;

/// Returns whether a node with the wakeup `latency` is far worse than one with `reference`.
pub fn is_stalling(latency: u32, reference: u32) -> bool {
    u64::from(latency) > compute_stall_limit(reference)
}

pub(crate) fn compute_stall_limit(reference: u32) -> u64 {
    STALL_FACTOR * u64::from(reference) + STALL_MARGIN
}

#[derive(Default)]
pub struct WakeupMeter {
    /// The number of each recent period, and the integral of the wait over it.
    periods: [(u64, u64); PERIOD_COUNT],
}

impl WakeupMeter {
    /// Records a wakeup at `now` that came `delay` microseconds late.
    pub fn record_wakeup(&mut self, now: Instant, delay: u64) {
        let number = now / PERIOD;
        let period = &mut self.periods[number as usize % PERIOD_COUNT];
        if period.0 != number {
            *period = (number, 0);
        }
        // It also stands for the wakeups that were due meanwhile, which would have waited half as long.
        let duration = WAKEUP_INTERVAL.max((WAKEUP_INTERVAL + delay) / 2);
        period.1 = period.1.saturating_add(delay.saturating_mul(duration));
    }

    /// Returns the mean wait in microseconds. It leaves out the worst period, so that a single pause
    /// counts for nothing, and falls soon after the stalls have ended.
    pub fn get_latency(&self, now: Instant) -> u32 {
        let list_waits = |period_count: usize| {
            let is_recent = |number: u64| number + period_count as u64 > now / PERIOD;
            let mut waits = self
                .periods
                .map(|(number, wait)| if is_recent(number) { wait / PERIOD } else { 0 });
            waits.sort_unstable();
            waits
        };
        let ([others @ .., _], [.., latest_max]) =
            (list_waits(PERIOD_COUNT), list_waits(LATEST_PERIOD_COUNT));
        let mean = others.iter().sum::<u64>() / others.len() as u64;
        mean.min(latest_max).try_into().unwrap_or(u32::MAX)
    }
}

#[cfg(test)]
mod tests {
    use veract_protocol::SECOND;

    use super::*;

    /// Runs the measuring thread for 3 s on a node that stops for the first `stop_time` of each `period`.
    fn measure_stalls(stop_time: u64, period: u64) -> (WakeupMeter, Instant) {
        let (mut meter, mut now) = (WakeupMeter::default(), 0);
        while now < 3 * SECOND {
            let due_at = now + WAKEUP_INTERVAL;
            now = due_at + stop_time.saturating_sub(due_at % period);
            meter.record_wakeup(now, now - due_at);
        }
        (meter, now)
    }

    #[test]
    fn repeated_stalls_count_until_they_end() {
        for (stop_time, period, expected) in
            [(15_000, 30_000, 2_500..5_000), (60_000, 100_000, 14_000..22_000)]
        {
            let (meter, now) = measure_stalls(stop_time, period);
            let latency = meter.get_latency(now);
            assert!(expected.contains(&latency), "{latency} us with stalls of {stop_time} us");
            assert!(is_stalling(latency, 200) && !is_stalling(latency, latency / 2));
            assert_eq!(meter.get_latency(now + 3 * PERIOD), 0);
        }
    }

    #[test]
    fn single_pause_does_not_count() {
        let mut meter = WakeupMeter::default();
        meter.record_wakeup(3_600 * SECOND, 3_000 * SECOND);
        assert_eq!(meter.get_latency(3_600 * SECOND), 0);
    }
}
