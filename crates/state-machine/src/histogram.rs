//! Latency histograms, kept as ordinary counters.

use crate::Context;

/// The upper bound of each bucket but the last, in microseconds.
pub const LATENCY_BUCKET_BOUNDS: [u64; 13] = [
    1_000, 2_500, 5_000, 10_000, 25_000, 50_000, 100_000, 250_000, 500_000, 1_000_000, 2_500_000,
    5_000_000, 10_000_000,
];

pub struct LatencyHistogram {
    pub name: &'static str,
    /// The counter of each bucket. They are not cumulative.
    pub bucket_counters: [&'static str; LATENCY_BUCKET_BOUNDS.len() + 1],
    /// The counter of the sum of all latencies, in microseconds.
    pub sum_counter: &'static str,
}

/// Defines a [`LatencyHistogram`]. A node exports it as `veract_NAME_seconds` from its first use on.
#[macro_export]
macro_rules! define_histogram {
    ($name:literal) => {
        $crate::define_histogram!($name, 0 1 2 3 4 5 6 7 8 9 10 11 12 13)
    };
    ($name:literal, $($index:literal)*) => {
        $crate::LatencyHistogram {
            name: $name,
            bucket_counters: [$(concat!($name, "_bucket_", $index)),*],
            sum_counter: concat!($name, "_sum_microseconds"),
        }
    };
}

/// From a client message's arrival at its scheduler until its assignment is certified.
pub const ASSIGNMENT_LATENCY: LatencyHistogram = define_histogram!("assignment");
/// From a proposal's signature until its receipt.
pub const COMMIT_LATENCY: LatencyHistogram = define_histogram!("commit");
/// From the signature of a client message's slot until the scheduler has its cascade's last result.
pub const SETTLEMENT_LATENCY: LatencyHistogram = define_histogram!("settlement");
pub const LATENCY_HISTOGRAMS: [LatencyHistogram; 3] =
    [ASSIGNMENT_LATENCY, COMMIT_LATENCY, SETTLEMENT_LATENCY];

impl<C> Context<C> {
    /// Adds the time since each of `start_times` to `histogram`.
    pub fn observe_latencies(
        &mut self,
        histogram: &LatencyHistogram,
        start_times: impl IntoIterator<Item = crate::Instant>,
    ) {
        let (mut counts, mut sum) = ([0; LATENCY_BUCKET_BOUNDS.len() + 1], 0);
        for start_time in start_times {
            let latency = self.now.saturating_sub(start_time);
            counts[LATENCY_BUCKET_BOUNDS.partition_point(|bound| *bound < latency)] += 1;
            sum += latency;
        }
        let counters = histogram.bucket_counters.into_iter().zip(counts);
        for (name, amount) in counters.chain([(histogram.sum_counter, sum)]) {
            if amount > 0 {
                self.count(name, amount);
            }
        }
    }
}
