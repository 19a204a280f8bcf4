//! Tells an endless loop of timers for past times from a chain that ends.

use borsh::{BorshDeserialize, BorshSerialize};
use veract_protocol::Timestamp;

/// After this many consecutive slots without progress, every due timer counts as part of a loop.
const MAX_STALLED_SLOT_COUNT: u8 = 16;

/// What the timers have done since none was due. Progress is finite, so a loop ends up without any.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct TimerProgress {
    /// Firing a started timer up to this sequence number is progress.
    last_sequence: u64,
    /// So is firing one with a later wake time than this.
    wake_time: Timestamp,
    stalled_slot_count: u8,
    /// Whether a loop is known, so that it need not stall the process again.
    pub has_loop: bool,
}

impl TimerProgress {
    pub fn new(last_sequence: u64, has_loop: bool) -> Self {
        Self { last_sequence, wake_time: 0, stalled_slot_count: 0, has_loop }
    }

    pub fn is_stalled(&self) -> bool {
        self.stalled_slot_count >= MAX_STALLED_SLOT_COUNT
    }

    /// Records that a timer fires, and returns whether that is progress.
    pub fn record_timer(&mut self, wake_time: Timestamp, sequence: u64) -> bool {
        let is_progress =
            wake_time > self.wake_time || (1..=self.last_sequence).contains(&sequence);
        self.wake_time = self.wake_time.max(wake_time);
        is_progress
    }

    /// Records a slot that left a timer due.
    pub fn record_slot(&mut self, has_progress: bool, has_moved_timer: bool) {
        self.has_loop |= has_moved_timer;
        if !self.is_stalled() {
            self.stalled_slot_count = if has_progress { 0 } else { self.stalled_slot_count + 1 };
        }
    }
}
