//! A scheduler's recent latencies, compared with its usual ones.

use std::collections::{BTreeMap, VecDeque};

use veract_config::{LaneReport, NodeReport};
use veract_health::{LaneLatencies, Latency};
use veract_protocol::{LaneId, MILLISECOND};
use veract_state_machine::{
    ASSIGNMENT_LATENCY, COMMIT_LATENCY, LatencyHistogram, SETTLEMENT_LATENCY,
};

/// A latency is reported once this many of the last [`INTERVAL_COUNT`] intervals have measured it.
const MIN_MEASURED_COUNT: usize = 3;
const INTERVAL_COUNT: usize = 6;
/// The usual latency rises by this fraction in each slower interval: 36-fold in an hour of seconds.
const USUAL_GROWTH_DIVISOR: u64 = 1_000;
const HISTOGRAMS: [LatencyHistogram; 3] = [COMMIT_LATENCY, ASSIGNMENT_LATENCY, SETTLEMENT_LATENCY];

/// The means of one histogram between successive samples, in microseconds.
#[derive(Default)]
struct Series {
    count: u64,
    sum: u64,
    means: VecDeque<Option<u64>>,
    usual: Option<u64>,
}

impl Series {
    fn record_totals(&mut self, count: u64, sum: u64) {
        let mean = sum.saturating_sub(self.sum).checked_div(count.saturating_sub(self.count));
        (self.count, self.sum) = (count.max(self.count), sum.max(self.sum));
        if self.means.len() == INTERVAL_COUNT {
            self.means.pop_front();
        }
        self.means.push_back(mean);
        let raised = self.usual.map(|usual| usual + usual.div_ceil(USUAL_GROWTH_DIVISOR));
        self.usual = mean.map(|mean| mean.min(raised.unwrap_or(mean))).or(self.usual);
    }

    /// Returns the lowest of the last few means, so that a single slow interval does not count.
    fn get_latency(&self) -> Option<Latency> {
        let means = Vec::from_iter(self.means.iter().rev().flatten().take(MIN_MEASURED_COUNT));
        let recent = means.iter().min().filter(|_| means.len() == MIN_MEASURED_COUNT)?;
        Some(Latency { recent_ms: **recent / MILLISECOND, usual_ms: self.usual? / MILLISECOND })
    }
}

#[derive(Default)]
pub(super) struct LatencyTracker(BTreeMap<LaneId, [Series; HISTOGRAMS.len()]>);

impl LatencyTracker {
    pub fn record_sample(&mut self, report: &NodeReport) {
        let has_commits =
            |lane: &&LaneReport| lane.counters.contains_key(COMMIT_LATENCY.sum_counter);
        for lane in report.lanes.iter().filter(has_commits) {
            let get_counter = |name: &str| lane.counters.get(name).copied().unwrap_or(0);
            for (series, histogram) in
                self.0.entry(lane.lane).or_default().iter_mut().zip(&HISTOGRAMS)
            {
                let count = histogram.bucket_counters.into_iter().map(get_counter).sum();
                series.record_totals(count, get_counter(histogram.sum_counter));
            }
        }
    }

    pub fn list_latencies(&self) -> Vec<LaneLatencies> {
        let convert_lane = |(lane, series): (&LaneId, &[Series; 3])| {
            let [commit, assignment, settlement] = series.each_ref().map(Series::get_latency);
            Some(LaneLatencies { lane: *lane, commit: commit?, assignment, settlement })
        };
        self.0.iter().filter_map(convert_lane).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_lasting_rise_is_reported_and_it_ends_with_the_first_fast_interval() {
        let mut series = Series::default();
        let mut record_mean = |mean_ms: Option<u64>| {
            let (count, sum) = mean_ms.map_or((0, 0), |mean| (2, 2 * mean * MILLISECOND));
            series.record_totals(series.count + count, series.sum + sum);
            series.get_latency().map(|latency| (latency.recent_ms, latency.usual_ms))
        };
        assert_eq!(
            [5, 5, 900, 900].map(Some).map(&mut record_mean),
            [None, None, Some((5, 5)), Some((5, 5))]
        );
        assert_eq!(
            [None, Some(800), Some(6)].map(&mut record_mean),
            [Some((5, 5)), Some((800, 5)), Some((6, 5))]
        );
        assert_eq!([None; INTERVAL_COUNT].map(record_mean)[INTERVAL_COUNT - 1], None);
    }
}
