//! Detects a loop that polls, by setting timers for the current time, within one slot.
//!
//! A later message waits until a byte limit has let through all that the loop has sent.

use crate::timers::{DEFAULT_SEQUENCE, TimerId};

/// A chain with fewer generations is no loop, whatever it sends.
const MIN_GENERATION_COUNT: usize = 16;
const MIN_MESSAGE_COUNT: usize = 512;
const MIN_SENT_BYTES: usize = 128 << 10;

/// Measures a slot's consecutive calls of repeated timers for its own time.
#[derive(Default)]
pub struct LoopDetector {
    generation_count: usize,
    /// The last timer's sequence number at the start of the current generation.
    generation_sequence: u64,
    message_count: usize,
    sent_bytes: usize,
}

impl LoopDetector {
    pub fn has_loop(&self) -> bool {
        self.generation_count >= MIN_GENERATION_COUNT
            && (self.message_count >= MIN_MESSAGE_COUNT || self.sent_bytes >= MIN_SENT_BYTES)
    }

    /// Records the call of the timer `id`, before which the last timer had `last_sequence`.
    pub fn record_call(
        &mut self,
        id: TimerId,
        last_sequence: u64,
        message_count: usize,
        sent_bytes: usize,
    ) {
        if id.sequence == DEFAULT_SEQUENCE || id.sequence > self.generation_sequence {
            self.generation_count += 1;
            self.generation_sequence = last_sequence;
        }
        self.message_count += message_count;
        self.sent_bytes += sent_bytes;
    }
}
