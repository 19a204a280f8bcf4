//! Intended send times.

use rand::RngExt;
use veract_protocol::SECOND;

use super::Random;
use crate::LoadOptions;

/// A Poisson process conditioned on its count in each second: arrivals cluster at random, and the
/// offered rate is exact even in a short run.
#[derive(Clone, Copy)]
pub struct Arrivals {
    pub duration_us: u64,
    requests_per_second: f64,
    burst_factor: f64,
    burst_interval_s: u64,
    burst_duration_s: u64,
}

impl Arrivals {
    pub fn new(options: &LoadOptions, messages_per_request: usize) -> Self {
        Self {
            duration_us: options.get_duration_us(),
            requests_per_second: options.rate / messages_per_request as f64,
            burst_factor: options.burst_factor,
            burst_interval_s: options.burst_interval.into(),
            burst_duration_s: options.burst_duration.into(),
        }
    }

    pub fn with_constant_rate(requests_per_second: f64, duration_us: u64) -> Self {
        Self {
            duration_us,
            requests_per_second,
            burst_factor: 1.0,
            burst_interval_s: 1,
            burst_duration_s: 0,
        }
    }

    pub fn get_count(self) -> u64 {
        self.list_seconds().map(|(_, count)| count).sum()
    }

    /// Returns ascending offsets from the start of the run, in microseconds.
    pub fn generate_offsets(self, mut random: Random) -> impl Iterator<Item = u64> + Send {
        self.list_seconds().flat_map(move |(range_us, count)| {
            let mut offsets: Vec<_> =
                (0..count).map(|_| random.random_range(range_us.clone())).collect();
            offsets.sort_unstable();
            offsets
        })
    }

    /// Returns the offset range and the number of arrivals of each second.
    fn list_seconds(self) -> impl Iterator<Item = (std::ops::Range<u64>, u64)> {
        let mut total = 0.0_f64;
        (0..self.duration_us.div_ceil(SECOND)).map(move |second| {
            let range_us = second * SECOND..self.duration_us.min((second + 1) * SECOND);
            let is_burst =
                second % self.burst_interval_s + self.burst_duration_s >= self.burst_interval_s;
            let rate = self.requests_per_second * if is_burst { self.burst_factor } else { 1.0 };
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

    #[test]
    fn each_second_has_its_exact_count() {
        let options =
            parse_test_options("--rate 1000 --duration 4.5 --burst-factor 3 --burst-interval 3");
        let offsets: Vec<_> =
            Arrivals::new(&options, 10).generate_offsets(TEST_IDENTITY.derive_random("")).collect();
        assert!(offsets.is_sorted());
        let counts: Vec<_> = offsets
            .chunk_by(|left, right| left / SECOND == right / SECOND)
            .map(<[_]>::len)
            .collect();
        assert_eq!(counts, [100, 100, 300, 100, 50]);
    }
}
