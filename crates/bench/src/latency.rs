//! Exact latency percentiles, grouped by the second of the intended send time.

use std::fmt;

use serde::Serialize;
use veract_protocol::{MILLISECOND, SECOND};

/// Nearest-rank percentiles in milliseconds. A request that never completed has infinite latency,
/// which JSON shows as `null`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Percentiles {
    pub p50: f64,
    pub p99: f64,
    pub p999: f64,
    pub max: f64,
}

impl Percentiles {
    /// `latencies_us` holds those of the `request_count` requests that completed.
    pub(crate) fn compute(mut latencies_us: Vec<u32>, request_count: u64) -> Self {
        if request_count == 0 {
            return Self::default();
        }
        latencies_us.sort_unstable();
        let [p50, p99, p999, max] = [500, 990, 999, 1_000].map(|per_mille| {
            let index = (request_count * per_mille).div_ceil(1_000) as usize - 1;
            latencies_us.get(index).map_or(f64::INFINITY, |&latency| convert_to_ms(latency.into()))
        });
        Self { p50, p99, p999, max }
    }
}

impl fmt::Display for Percentiles {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { p50, p99, p999, max } = self;
        write!(formatter, "p50 {p50:.1}  p99 {p99:.1}  p99.9 {p999:.1}  max {max:.1} ms")
    }
}

pub(crate) fn convert_to_ms(microseconds: u64) -> f64 {
    microseconds as f64 / MILLISECOND as f64
}

/// A request's intended send time and completion time, in microseconds from the start of the run.
#[derive(Clone, Copy, Debug)]
pub struct Interval {
    pub start_us: u64,
    pub end_us: u64,
}

impl Interval {
    pub fn get_latency_us(self) -> u32 {
        self.end_us.saturating_sub(self.start_us).try_into().unwrap_or(u32::MAX)
    }
}

/// One value for each second of a run.
#[derive(Default)]
pub struct Series<T>(pub Vec<T>);

impl<T: Default + Clone> Series<T> {
    pub fn get_mut_at(&mut self, offset_us: u64) -> &mut T {
        let second = (offset_us / SECOND) as usize;
        if second >= self.0.len() {
            self.0.resize(second + 1, T::default());
        }
        &mut self.0[second]
    }

    pub fn get_second(&self, second: usize) -> T {
        self.0.get(second).cloned().unwrap_or_default()
    }
}

/// Returns the longest time during which some request was outstanding and none completed.
pub(crate) fn find_longest_gap_us(mut intervals: Vec<Interval>) -> u64 {
    intervals.sort_unstable_by_key(|interval| interval.end_us);
    let (mut longest_gap_us, mut earliest_start_us) = (0, u64::MAX);
    while let Some(interval) = intervals.pop() {
        earliest_start_us = earliest_start_us.min(interval.start_us);
        let previous_end_us = intervals.last().map_or(0, |previous| previous.end_us);
        longest_gap_us = longest_gap_us
            .max(interval.end_us.saturating_sub(previous_end_us.max(earliest_start_us)));
    }
    longest_gap_us
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn incomplete_requests_have_infinite_latency() {
        let latencies_us = (1..=998).rev().map(|latency| latency * 1_000).collect();
        let expected =
            Percentiles { p50: 500.0, p99: 990.0, p999: f64::INFINITY, max: f64::INFINITY };
        assert_eq!(Percentiles::compute(latencies_us, 1_000), expected);
    }

    #[test]
    fn gap_excludes_idle_time_and_includes_overtaken_requests() {
        let find_gap = |pairs: &[(u64, u64)]| {
            find_longest_gap_us(
                pairs.iter().map(|&(start_us, end_us)| Interval { start_us, end_us }).collect(),
            )
        };
        assert_eq!(find_gap(&[(0, 5), (1_000, 1_007)]), 7);
        assert_eq!(find_gap(&[(0, 5), (10, 502), (499, 500)]), 490);
    }
}
