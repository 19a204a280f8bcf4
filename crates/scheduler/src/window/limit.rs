//! Adapts the number of open cascades to the rate at which the network executes their messages.

use veract_protocol::{MILLISECOND, compute_moving_average};

pub const MIN_LIMIT: usize = 512;
pub const MAX_LIMIT: usize = 8_192;
/// By Little's law, the limit is reached only once the mean hop takes this long. That is below the
/// timeouts after which units resend and replicas campaign.
const TARGET_HOP_TIME: u64 = 200 * MILLISECOND;
/// A cascade's results follow its commits, so across continents they take longer without any queue.
const COMMITS_PER_HOP_TIME: u64 = 5;

pub struct Limit {
    value: usize,
    /// Since the last update.
    result_count: u64,
}

impl Default for Limit {
    fn default() -> Self {
        Self { value: MIN_LIMIT, result_count: 0 }
    }
}

impl Limit {
    pub fn value(&self) -> usize {
        self.value
    }

    pub fn count_result(&mut self) {
        self.result_count += 1;
    }

    /// Moves the limit towards the results of the target time, if the `elapsed` time had any.
    /// `commit_latency` is that of a commit that meets no queue.
    pub fn update_value(&mut self, elapsed: u64, commit_latency: u64) {
        let hop_time = TARGET_HOP_TIME.max(COMMITS_PER_HOP_TIME * commit_latency);
        let scale = |limit: usize| limit * hop_time as usize / TARGET_HOP_TIME as usize;
        let target = std::mem::take(&mut self.result_count) * hop_time / elapsed;
        if target > 0 {
            self.value = compute_moving_average(self.value, target as usize, 3);
        }
        self.value = self.value.clamp(scale(MIN_LIMIT).min(MAX_LIMIT), MAX_LIMIT);
    }

    pub fn increase_value(&mut self, amount: usize) {
        self.value = MAX_LIMIT.min(self.value + amount);
    }
}
