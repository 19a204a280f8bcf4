//! Intended send times.

use rand::RngExt;
use veract_protocol::SECOND;

use super::Random;
use crate::LoadOptions;

/// A Poisson process conditioned on its count in each second: arrivals cluster at random, and the
/// offered rate is exact even in a short run.
pub struct Arrivals {
    pub duration_us: u64,
    /// The requests per second, for each second.
    rates: Vec<f64>,
}

impl Arrivals {
    pub fn new(options: &LoadOptions, messages_per_request: usize) -> Self {
        let LoadOptions { rate, burst_factor, burst_interval, burst_duration, .. } = *options;
        let mut phase_rates = (options.phases.iter())
            .flat_map(|phase| std::iter::repeat_n(phase.rate, phase.duration_s as usize));
        Self::from_rates(options.get_duration_us(), |second| {
            let interval = u64::from(burst_interval);
            let is_burst = second % interval + u64::from(burst_duration) >= interval;
            let rate = phase_rates.next().unwrap_or(rate) / messages_per_request as f64;
            rate * if is_burst { burst_factor } else { 1.0 }
        })
    }

    pub fn with_constant_rate(requests_per_second: f64, duration_us: u64) -> Self {
        Self::from_rates(duration_us, |_| requests_per_second)
    }

    fn from_rates(duration_us: u64, get_rate: impl FnMut(u64) -> f64) -> Self {
        Self { duration_us, rates: (0..duration_us.div_ceil(SECOND)).map(get_rate).collect() }
    }

    pub fn get_count(&self) -> u64 {
        self.list_seconds().map(|(_, count)| count).sum()
    }

    /// Returns ascending offsets from the start of the run, in microseconds.
    pub fn generate_offsets(&self, mut random: Random) -> impl Iterator<Item = u64> + Send {
        self.list_seconds().flat_map(move |(range_us, count)| {
            let mut offsets: Vec<_> =
                (0..count).map(|_| random.random_range(range_us.clone())).collect();
            offsets.sort_unstable();
            offsets
        })
    }

    /// Returns the offset range and the number of arrivals of each second.
    fn list_seconds(&self) -> impl Iterator<Item = (std::ops::Range<u64>, u64)> {
        let mut total = 0.0_f64;
        (0..).zip(&self.rates).map(move |(second, rate)| {
            let range_us = second * SECOND..self.duration_us.min((second + 1) * SECOND);
            let previous_total = total.ceil();
            total += rate * ((range_us.end - range_us.start) as f64 / SECOND as f64);
            (range_us, (total.ceil() - previous_total) as u64)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::options::parse_test_options;
    use crate::workload::TEST_IDENTITY;

    fn count_arrivals_by_second(flags: &str) -> Vec<usize> {
        let arrivals = Arrivals::new(&parse_test_options(flags), 10);
        let offsets: Vec<_> = arrivals.generate_offsets(TEST_IDENTITY.derive_random("")).collect();
        assert!(offsets.is_sorted());
        offsets.chunk_by(|left, right| left / SECOND == right / SECOND).map(<[_]>::len).collect()
    }

    #[test]
    fn each_second_has_its_exact_count() {
        let flags = "--rate 1000 --duration 4.5 --burst-factor 3 --burst-interval 3";
        assert_eq!(count_arrivals_by_second(flags), [100, 100, 300, 100, 50]);
    }

    #[test]
    fn phases_set_the_rates_and_the_duration() {
        assert_eq!(
            count_arrivals_by_second("--phases 1000:2,3000:1,500:2"),
            [100, 100, 300, 50, 50]
        );
    }
}
