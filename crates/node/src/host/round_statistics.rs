//! Counts a machine's rounds by duration and its events by waiting time, and logs slow rounds.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use veract_protocol::{LaneId, MILLISECOND};
use veract_state_machine::{LATENCY_BUCKET_BOUNDS, LatencyHistogram, define_histogram};

/// Each counter's name, and the microseconds above which it counts a round.
const SLOW_ROUND_COUNTERS: [(&str, u64); 3] = [
    ("rounds_over_1ms", MILLISECOND),
    ("rounds_over_5ms", 5 * MILLISECOND),
    ("rounds_over_25ms", 25 * MILLISECOND),
];
const MIN_LOGGED_ROUND_TIME: u64 = 2 * MILLISECOND;
/// From an event's arrival in the inbox until the machine handles it.
const INBOX_WAIT: LatencyHistogram = define_histogram!("stage_inbox_wait");

#[derive(Default)]
pub(super) struct RoundStatistics {
    round_count: u64,
    busy_time: u64,
    slow_round_counts: [u64; SLOW_ROUND_COUNTERS.len()],
    wait_counts: [u64; LATENCY_BUCKET_BOUNDS.len() + 1],
    wait_time: u64,
    /// Reading it is a system call, so it is `None` unless slow rounds are logged.
    start_cpu_time: Option<Duration>,
}

impl RoundStatistics {
    pub fn begin_round(&mut self) {
        let is_logged = tracing::enabled!(target: "pauses", tracing::Level::DEBUG);
        self.start_cpu_time = is_logged.then(read_thread_cpu_time);
    }

    pub fn record_wait(&mut self, wait_time: u64) {
        self.wait_counts[LATENCY_BUCKET_BOUNDS.partition_point(|bound| *bound < wait_time)] += 1;
        self.wait_time += wait_time;
    }

    /// Records a round of `wall_us` microseconds, which began on the calling thread.
    pub fn end_round(&mut self, lane: LaneId, wall_us: u64) {
        self.round_count += 1;
        self.busy_time += wall_us;
        for (count, (_, threshold)) in self.slow_round_counts.iter_mut().zip(SLOW_ROUND_COUNTERS) {
            *count += u64::from(wall_us > threshold);
        }
        if let Some(start) = self.start_cpu_time.filter(|_| wall_us > MIN_LOGGED_ROUND_TIME) {
            let cpu_us = (read_thread_cpu_time() - start).as_micros() as u64;
            tracing::debug!(target: "pauses", %lane, wall_us, cpu_us, "slow round");
        }
    }

    pub fn list_counters(&self) -> impl Iterator<Item = (&'static str, u64)> + use<> {
        let names = SLOW_ROUND_COUNTERS.map(|(name, _)| name);
        let totals = [
            ("rounds", self.round_count),
            ("busy_microseconds", self.busy_time),
            // Unlike the histogram, these two are exported per lane.
            ("events", self.wait_counts.iter().sum()),
            ("event_wait_microseconds", self.wait_time),
            (INBOX_WAIT.sum_counter, self.wait_time),
        ];
        let waits = INBOX_WAIT.bucket_counters.into_iter().zip(self.wait_counts);
        (totals.into_iter().chain(names.into_iter().zip(self.slow_round_counts)))
            .chain(waits.filter(|(_, count)| *count > 0))
    }
}

fn read_thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}
