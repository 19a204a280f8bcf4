//! Spreads background disk work over time, so that an fsync of the write-ahead log waits for at
//! most one small step of it. Steps grow with the backlog, so that sealing keeps up with any load
//! that the disk can take, however long an fsync lasts. See journal/decisions/pauses.md.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

/// The bytes that a step writes and syncs while sealing has no backlog.
pub(crate) const MIN_STEP_BYTES: usize = 256 << 10;
const MAX_STEP_BYTES: usize = 16 << 20;
/// A step takes this fraction of the bytes by which the fullest lane exceeds two segments.
const STEP_DIVISOR: u64 = 2;
/// The pause after a step while sealing has no backlog.
const MAX_PAUSE_MICROSECONDS: u64 = 8_000;

/// What the message path tells background work.
#[derive(Default)]
pub(crate) struct Pacer {
    sync_count: AtomicU64,
    pause_microseconds: AtomicU64,
    overdue_bytes: AtomicU64,
}

impl Pacer {
    pub fn record_sync(&self) {
        self.sync_count.fetch_add(1, Relaxed);
    }

    /// Records that the fullest lane has `sealable_bytes`. Pauses shorten from one segment on and
    /// end at two, where steps start to grow.
    pub fn record_backlog(&self, sealable_bytes: u64, segment_bytes: u64) {
        let slack_bytes = (2 * segment_bytes).saturating_sub(sealable_bytes).min(segment_bytes);
        let pause_microseconds = MAX_PAUSE_MICROSECONDS * slack_bytes / segment_bytes;
        self.pause_microseconds.store(pause_microseconds, Relaxed);
        self.overdue_bytes.store(sealable_bytes.saturating_sub(2 * segment_bytes), Relaxed);
    }

    /// Whether a lane has more than two segments to seal.
    pub fn is_overdue(&self) -> bool {
        self.overdue_bytes.load(Relaxed) > 0
    }

    /// Returns the size of the next step, a multiple of [`MIN_STEP_BYTES`].
    pub fn get_step_bytes(&self) -> usize {
        let bytes = (self.overdue_bytes.load(Relaxed) / STEP_DIVISOR).min(MAX_STEP_BYTES as u64);
        (bytes as usize).max(1).next_multiple_of(MIN_STEP_BYTES)
    }

    /// Returns the pause before a task's next step, and updates the task's `seen_sync_count`.
    /// There is no pause if the message path has not synced since the last call.
    pub fn compute_pause(&self, seen_sync_count: &mut u64) -> Duration {
        let sync_count = self.sync_count.load(Relaxed);
        match std::mem::replace(seen_sync_count, sync_count) == sync_count {
            true => Duration::ZERO,
            false => Duration::from_micros(self.pause_microseconds.load(Relaxed)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pause_shortens_with_the_backlog_and_is_zero_without_syncs() {
        let (pacer, mut seen_sync_count) = (Pacer::default(), 0);
        for (sealable_bytes, expected_ms) in [(0, 8), (100, 8), (150, 4), (200, 0), (900, 0)] {
            pacer.record_sync();
            pacer.record_backlog(sealable_bytes, 100);
            assert_eq!(pacer.compute_pause(&mut seen_sync_count).as_millis(), expected_ms);
            assert_eq!(pacer.compute_pause(&mut seen_sync_count), Duration::ZERO);
        }
    }
}
