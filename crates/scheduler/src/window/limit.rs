//! Adapts the number of open cascades to the rate at which the network executes their messages.

use veract_protocol::MILLISECOND;

pub const MIN_LIMIT: usize = 512;
pub const MAX_LIMIT: usize = 8_192;
/// By Little's law, the limit is reached only once the mean hop takes this long. That is below the
/// timeouts after which units resend and replicas campaign.
const TARGET_HOP_TIME: u64 = 200 * MILLISECOND;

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

    /// Moves the limit towards the results of [`TARGET_HOP_TIME`], if the `elapsed` time had any.
    pub fn update_value(&mut self, elapsed: u64) {
        let target = std::mem::take(&mut self.result_count) * TARGET_HOP_TIME / elapsed;
        if target > 0 {
            self.value = ((3 * self.value + target as usize) / 4).clamp(MIN_LIMIT, MAX_LIMIT);
        }
    }

    pub fn increase_value(&mut self, amount: usize) {
        self.value = MAX_LIMIT.min(self.value + amount);
    }
}
