//! The round-trip estimate from which the client's timeouts follow, and its backoff.

use std::time::{Duration, SystemTime};

use veract_protocol::{Timestamp, compute_moving_average};

/// Scheduling delay that any exchange may take beyond its round trip.
const SLACK: Duration = Duration::from_millis(20);
/// Assumed until the client has measured a round trip to any node.
const INITIAL_ROUND_TRIP: Duration = Duration::from_millis(50);
/// Time, beyond its round trips, in which a healthy lane answers a look-up or elects a leader.
const ELECTION_ALLOWANCE: Duration = Duration::from_millis(1_500);
pub(crate) const MAX_BACKOFF: Duration = Duration::from_secs(1);
/// The slowest uplink, in bytes per second, on which nothing is sent again during its own upload.
const MIN_UPLOAD_RATE: f64 = 32_768.0;

/// Returns the transmission time of `byte_count` bytes at [`MIN_UPLOAD_RATE`].
pub(crate) fn compute_max_upload_time(byte_count: usize) -> Duration {
    Duration::from_secs_f64(byte_count as f64 / MIN_UPLOAD_RATE)
}

/// Estimates the response time of one node, as TCP does (RFC 6298).
#[derive(Clone, Copy, Debug)]
pub(crate) struct RoundTripEstimator {
    /// The shortest sample, which is the path's delay without any queue.
    minimum: Duration,
    /// False while `minimum` is that of a TCP handshake, which a proxy may have answered.
    has_response: bool,
    smoothed: Duration,
    variation: Duration,
}

impl Default for RoundTripEstimator {
    fn default() -> Self {
        Self::new(INITIAL_ROUND_TRIP)
    }
}

impl RoundTripEstimator {
    pub fn new(sample: Duration) -> Self {
        Self { minimum: sample, has_response: false, smoothed: sample, variation: sample / 2 }
    }

    /// One sample counts for two hedge delays at most, so that a pause of the node is soon forgotten.
    pub fn add_sample(&mut self, sample: Duration) {
        if !std::mem::replace(&mut self.has_response, true) {
            self.minimum = self.minimum.max(4 * INITIAL_ROUND_TRIP);
        }
        self.minimum = self.minimum.min(sample);
        let sample = sample.min(self.minimum.max(2 * self.get_hedge_delay()));
        self.variation = compute_moving_average(self.variation, self.smoothed.abs_diff(sample), 3);
        self.smoothed = compute_moving_average(self.smoothed, sample, 7);
    }

    /// Returns the time after which a response is late. It grows with the node's load, and also
    /// covers the two round trips of a handshake.
    pub fn get_hedge_delay(&self) -> Duration {
        2 * (self.smoothed + SLACK.max(4 * self.variation))
    }

    /// Returns the time of a step that involves a second node, such as an assignment, without load.
    pub fn get_step_time(&self) -> Duration {
        SLACK + 2 * self.minimum
    }

    /// Returns the timeout of a look-up that may have to connect to two nodes.
    pub fn get_lookup_timeout(&self) -> Duration {
        ELECTION_ALLOWANCE + 8 * self.minimum
    }
}

/// The pause before a retry. It is a share of the time already spent without progress, so retries
/// thin out geometrically and need no state.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Backoff {
    /// Waits for something that retries do not delay, such as an election or the next hop.
    Recovery,
    /// Waits for a node to which each retry is more work.
    Overload,
}

impl Backoff {
    /// The jitter keeps callers that failed together from returning together.
    pub fn get_delay(self, stalled_time: Duration) -> Duration {
        let (delay, max_delay) = match self {
            Self::Recovery => (stalled_time / 10, MAX_BACKOFF / 4),
            Self::Overload => (stalled_time, MAX_BACKOFF),
        };
        delay.clamp(SLACK / 2, max_delay).mul_f32(rand::random_range(0.5..1.0))
    }
}

/// Returns this machine's wall clock in microseconds since the Unix epoch.
pub fn get_wall_time() -> Timestamp {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |elapsed| elapsed.as_micros() as Timestamp)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn estimate_from(samples: impl IntoIterator<Item = u64>) -> RoundTripEstimator {
        let mut samples = samples.into_iter().map(Duration::from_millis);
        let mut estimator = RoundTripEstimator::new(samples.next().unwrap());
        samples.for_each(|sample| estimator.add_sample(sample));
        estimator
    }

    #[test]
    fn hedge_delay_follows_the_round_trip_and_the_load() {
        for (path_ms, response_ms) in [(0, 0), (150, 150), (0, 800)] {
            let estimator = estimate_from([0, path_ms].into_iter().chain([response_ms; 100]));
            let expected = Duration::from_millis(2 * response_ms + 40);
            assert!(estimator.get_hedge_delay().abs_diff(expected) < SLACK, "{estimator:?}");
            assert_eq!(estimator.get_step_time(), Duration::from_millis(2 * path_ms + 20));
        }
    }

    #[test]
    fn one_response_after_a_long_pause_barely_delays_later_hedges() {
        assert!(estimate_from([1, 1, 1, 60_000]).get_hedge_delay() < Duration::from_millis(250));
    }
}
