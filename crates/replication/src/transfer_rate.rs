//! Bounds the duration of a large transfer by that of the last one.

use veract_protocol::SECOND;

use crate::timing::MAX_TRANSFER_TIME;

/// A transfer may take this many times as long as the last one did for its size.
const SLOWDOWN_FACTOR: u64 = 4;

/// The slowest rate that one connection is expected to have, while its sender serves others too.
#[derive(Clone, Copy)]
pub struct TransferRate {
    time_per_mebibyte: u64,
}

impl Default for TransferRate {
    /// Before the first measurement, a link that is too slow for any load.
    fn default() -> Self {
        Self { time_per_mebibyte: SECOND }
    }
}

impl TransferRate {
    /// Records that `byte_count` bytes, which must not be 0, took `duration` microseconds.
    pub fn record_transfer(&mut self, byte_count: usize, duration: u64) {
        self.time_per_mebibyte = SLOWDOWN_FACTOR * (duration << 20) / byte_count as u64;
    }

    /// Returns the microseconds for which `byte_count` bytes may delay the packets behind them.
    pub fn get_timeout(&self, byte_count: usize) -> u64 {
        self.time_per_mebibyte.saturating_mul(byte_count as u64).min(MAX_TRANSFER_TIME << 20) >> 20
    }
}
