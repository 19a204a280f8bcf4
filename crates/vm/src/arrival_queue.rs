//! The order of the messages that wait for the end of a pause, for due timers or for each other.
//!
//! A deferred message waits in the process's own outbox. The state holds only sequence numbers.

use borsh::{BorshDeserialize, BorshSerialize};
use veract_protocol::{Deferral, Timestamp};

/// Lower sequence numbers belong to [`crate::deferred::DeferredQueues`].
const FIRST_SEQUENCE: u64 = 1 << 56;

/// The deferred messages of all senders. A state has no empty queue.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct ArrivalQueue {
    /// The next message to handle.
    start: u64,
    /// The next message to defer.
    end: u64,
    /// No message of the controller has this sequence number or a higher one.
    controller_end: u64,
    /// The same for the controller's control actions alone.
    control_end: u64,
    /// The time that the guest sees. No message in the queue arrived earlier.
    pub timestamp: Timestamp,
}

impl ArrivalQueue {
    pub fn new(timestamp: Timestamp) -> Self {
        let (start, end) = (FIRST_SEQUENCE, FIRST_SEQUENCE);
        Self { start, end, controller_end: 0, control_end: 0, timestamp }
    }

    /// Whether a queue of this kind has numbered `deferral`.
    pub fn is_origin_of(deferral: Deferral) -> bool {
        deferral.sequence >= FIRST_SEQUENCE
    }

    pub fn is_valid(&self) -> bool {
        (FIRST_SEQUENCE..self.end).contains(&self.start)
            && self.end < 2 * FIRST_SEQUENCE
            && self.controller_end.max(self.control_end) <= self.end
    }

    pub fn count_messages(&self) -> u64 {
        self.end - self.start
    }

    pub fn is_next(&self, deferral: Deferral) -> bool {
        deferral.sequence == self.start
    }

    pub fn has_controller_message(&self) -> bool {
        self.start < self.controller_end
    }

    pub fn has_control_action(&self) -> bool {
        self.start < self.control_end
    }

    /// Records that any message now in the queue may be the controller's, and if `is_control` a control action.
    pub fn mark_controller(&mut self, is_control: bool) {
        self.controller_end = self.end;
        if is_control {
            self.control_end = self.end;
        }
    }

    /// Returns the sequence number of the new message.
    pub fn push_message(&mut self) -> u64 {
        self.end += 1;
        self.end - 1
    }

    pub fn pop_message(&mut self) {
        self.start += 1;
    }
}
