//! How fast a volume fills, and how long its writes take.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use veract_protocol::compute_moving_average;

/// The fill rate is measured over one to two of these periods.
const FILL_RATE_PERIOD: Duration = Duration::from_secs(30);
/// The weight of the earlier fsyncs against the latest in their mean time.
const SYNC_HISTORY_WEIGHT: u32 = 3;

/// The first period is left out, because a start allocates the write-ahead log once.
pub(super) struct FillRate {
    period_start_time: Instant,
    /// The free bytes at the start of the previous and of the current period.
    samples: [Option<(Instant, u64)>; 2],
}

impl FillRate {
    pub fn new(now: Instant) -> Self {
        Self { period_start_time: now, samples: [None; 2] }
    }

    /// Returns the bytes per second by which the free space falls; 0 until a whole period is known.
    pub fn record_sample(&mut self, now: Instant, available_bytes: u64) -> u64 {
        if now - self.period_start_time >= FILL_RATE_PERIOD {
            (self.period_start_time, self.samples) =
                (now, [self.samples[1], Some((now, available_bytes))]);
        }
        self.samples[0].map_or(0, |(time, bytes)| {
            bytes.saturating_sub(available_bytes) / (now - time).as_secs()
        })
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct WriteTimes {
    /// The age of the oldest call to the volume that has not returned.
    pub pending: Duration,
    /// The moving mean of the last few fsyncs.
    pub sync: Duration,
}

/// Shows a disk that blocks, which reports no error.
#[derive(Default)]
pub(super) struct WriteTimer {
    start_times: Mutex<Vec<Instant>>,
    sync_time: Mutex<Duration>,
}

impl WriteTimer {
    pub fn run_write<T>(&self, write: impl FnOnce() -> T) -> T {
        let start_time = Instant::now();
        self.start_times.lock().push(start_time);
        let result = write();
        let mut start_times = self.start_times.lock();
        if let Some(index) = start_times.iter().position(|time| *time == start_time) {
            start_times.swap_remove(index);
        }
        result
    }

    pub fn run_sync<T>(&self, sync: impl FnOnce() -> T) -> T {
        let start_time = Instant::now();
        let result = self.run_write(sync);
        let mut mean = self.sync_time.lock();
        *mean = compute_moving_average(*mean, start_time.elapsed(), SYNC_HISTORY_WEIGHT);
        result
    }

    pub fn get_times(&self) -> WriteTimes {
        let pending = self.start_times.lock().iter().min().map(Instant::elapsed);
        WriteTimes { pending: pending.unwrap_or_default(), sync: *self.sync_time.lock() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn allocation_at_the_start_is_no_fill_rate() {
        let start_time = Instant::now();
        let mut rate = FillRate::new(start_time);
        for second in 0..200 {
            let available_bytes = (1 << 40) - second.min(2) * (300 << 20) - second * 1_000;
            let actual =
                rate.record_sample(start_time + Duration::from_secs(second), available_bytes);
            assert_eq!(actual, if second < 60 { 0 } else { 1_000 }, "second {second}");
        }
    }
}
