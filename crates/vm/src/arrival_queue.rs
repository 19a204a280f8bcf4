//! The order of the messages that wait for the end of a pause, for due timers or for each other.
//!
//! A deferred message waits in the process's own outbox. The state holds only sequence numbers.
//!
//! A copy that finds more due timers than its slot fires returns to the end of the outbox, and so do all
//! copies behind it. Lest each of them cause such a rotation, fillers then precede them: empty messages
//! whose slots fire timers.

use borsh::{BorshDeserialize, BorshSerialize};
use veract_protocol::{Controller, Deferral, Timestamp};

/// Lower sequence numbers belong to [`crate::legacy::sender_queues::DeferredQueues`].
const FIRST_SEQUENCE: u64 = 1 << 56;
/// A filler's sequence number exceeds that of its message by this.
const FILLER_OFFSET: u64 = FIRST_SEQUENCE;
const MAX_FILLER_COUNT: u16 = 1_024;
/// After this many slots of timers without a message, every timer counts as part of a loop.
const STALLED_BATCH_COUNT: u16 = 16;
const MAX_SENDER_COUNT: usize = 1_024;

/// Bounds the sequence numbers of one sender's messages.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
struct SenderEnds {
    /// No message has this sequence number or a higher one.
    message_end: u64,
    /// The same for control actions alone.
    control_end: u64,
}

/// The deferred messages of all senders. A state has no empty queue.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct ArrivalQueue {
    /// The next message to handle.
    start: u64,
    /// The next message to defer.
    end: u64,
    controller_ends: SenderEnds,
    /// The time that the guest sees. No message in the queue arrived earlier.
    pub timestamp: Timestamp,
    /// The slots since the last handled message that left a timer due.
    batch_count: u16,
    /// Doubles with each rotation that timers cause.
    filler_limit: u16,
    /// The latest senders, in the order of their last messages.
    senders: Vec<(Controller, SenderEnds)>,
}

/// Returns the deferral of the message for which `deferral` is that of a filler, if it is one.
pub(crate) fn decode_filler(deferral: Deferral) -> Option<Deferral> {
    let sequence = deferral.sequence.checked_sub(FILLER_OFFSET)?;
    (sequence >= FIRST_SEQUENCE).then_some(Deferral { sequence, ..deferral })
}

/// Whether a message with `deferral` only fires timers, and repeats no message.
pub fn is_filler(deferral: Deferral) -> bool {
    decode_filler(deferral).is_some()
}

impl ArrivalQueue {
    pub fn new(timestamp: Timestamp) -> Self {
        let (start, end) = (FIRST_SEQUENCE, FIRST_SEQUENCE);
        let (controller_ends, batch_count, filler_limit, senders) = Default::default();
        Self { start, end, controller_ends, timestamp, batch_count, filler_limit, senders }
    }

    /// Whether a queue of this kind has numbered `deferral`.
    pub fn is_origin_of(deferral: Deferral) -> bool {
        deferral.sequence >= FIRST_SEQUENCE
    }

    pub fn is_valid(&self) -> bool {
        (FIRST_SEQUENCE..self.end).contains(&self.start)
            && self.end < 2 * FIRST_SEQUENCE
            && self.batch_count.max(self.filler_limit) <= MAX_FILLER_COUNT
            && self.senders.len() <= MAX_SENDER_COUNT
            && (self.senders.iter().map(|(_, ends)| ends).chain([&self.controller_ends]))
                .all(|ends| ends.message_end.max(ends.control_end) <= self.end)
    }

    pub fn count_messages(&self) -> u64 {
        self.end - self.start
    }

    pub fn is_next(&self, deferral: Deferral) -> bool {
        deferral.sequence == self.start
    }

    pub fn has_controller_message(&self) -> bool {
        self.start < self.controller_ends.message_end
    }

    pub fn has_control_action(&self) -> bool {
        self.start < self.controller_ends.control_end
    }

    pub fn set_controller(&mut self, controller: Option<Controller>) {
        self.controller_ends = controller.map(|sender| self.find_ends(sender)).unwrap_or_default();
    }

    fn find_ends(&self, sender: Controller) -> SenderEnds {
        match self.senders.iter().rfind(|(other, _)| *other == sender) {
            Some((_, ends)) => *ends,
            None if self.senders.len() < MAX_SENDER_COUNT => SenderEnds::default(),
            // An evicted sender's messages precede the last one of every listed sender.
            None => {
                let message_end = self.senders[0].1.message_end;
                SenderEnds { message_end, control_end: message_end }
            }
        }
    }

    /// Returns the sequence number of the new message.
    pub fn push_message(
        &mut self,
        sender: Controller,
        is_controller: bool,
        is_control: bool,
    ) -> u64 {
        self.end += 1;
        let earlier = if is_controller { self.controller_ends } else { self.find_ends(sender) };
        let control_end = if is_control { self.end } else { earlier.control_end };
        let ends = SenderEnds { message_end: self.end, control_end };
        if is_controller {
            self.controller_ends = ends;
        }
        self.senders.retain(|(other, _)| *other != sender);
        self.senders.push((sender, ends));
        if self.senders.len() > MAX_SENDER_COUNT {
            self.senders.remove(0);
        }
        self.end - 1
    }

    pub fn pop_message(&mut self) {
        self.start += 1;
        self.batch_count = 0;
    }

    /// Records a slot that left a timer due.
    pub fn record_batch(&mut self) {
        self.batch_count = MAX_FILLER_COUNT.min(self.batch_count + 1);
    }

    pub fn is_stalled(&self) -> bool {
        self.batch_count >= STALLED_BATCH_COUNT
    }

    /// Records that timers have made the next copy wait again.
    pub fn record_rotation(&mut self) {
        self.filler_limit = (2 * self.filler_limit).clamp(1, MAX_FILLER_COUNT);
    }

    /// Returns the deferrals of the fillers for a copy with `deferral` that waits again.
    pub fn list_fillers(&self, deferral: Deferral) -> impl Iterator<Item = Deferral> {
        let filler = Deferral { sequence: deferral.sequence + FILLER_OFFSET, ..deferral };
        std::iter::repeat_n(filler, self.batch_count.min(self.filler_limit).into())
    }
}
