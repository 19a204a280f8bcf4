//! Measures the part of the time that a machine spends in its rounds.

use veract_protocol::MILLISECOND;
use veract_state_machine::Instant;

const PERIOD: u64 = 200 * MILLISECOND;

#[derive(Default)]
pub(super) struct UtilizationMeter {
    period_start: Instant,
    busy_time: u64,
    percent: u8,
}

impl UtilizationMeter {
    /// Returns the utilization in the last complete period. Requires that no round is running.
    pub fn measure_percent(&mut self, now: Instant) -> u8 {
        let elapsed = now - self.period_start;
        if elapsed >= PERIOD {
            let percent = (100 * self.busy_time / elapsed) as u8;
            *self = Self { period_start: now, busy_time: 0, percent };
        }
        self.percent
    }

    pub fn record_round(&mut self, round_time: u64) {
        self.busy_time += round_time;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn utilization_follows_the_rounds_of_the_last_period() {
        let mut meter = UtilizationMeter::default();
        meter.record_round(PERIOD / 4);
        assert_eq!([PERIOD / 2, PERIOD].map(|now| meter.measure_percent(now)), [0, 25]);
        meter.record_round(3 * PERIOD);
        assert_eq!([4 * PERIOD, 5 * PERIOD].map(|now| meter.measure_percent(now)), [100, 0]);
    }
}
