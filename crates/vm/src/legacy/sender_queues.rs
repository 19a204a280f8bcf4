//! The order of the messages that were deferred by entries without the flag `ARRIVAL_ORDER`.
//!
//! A deferred message waits in the process's own outbox. Its sender's later messages could reach the
//! log first, so they are deferred behind it. The state holds only each queue's sequence numbers.

use borsh::{BorshDeserialize, BorshSerialize};
use veract_protocol::{Controller, Deferral};

/// The queues that are not empty, by the last byte of their senders' keys or ids.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct DeferredQueues(Vec<(u8, SequenceRange)>);

#[derive(Clone, Copy, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
struct SequenceRange {
    /// The next message to handle.
    start: u64,
    /// The next message to defer.
    end: u64,
    /// No message of the controller has this sequence number or a higher one. Senders share queues,
    /// and the messages of others must not delay the controller's operations.
    controller_end: u64,
}

impl DeferredQueues {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn is_valid(&self) -> bool {
        self.0.is_sorted_by(|left, right| left.0 < right.0)
            && self.0.iter().all(|(_, range)| range.start < range.end && range.end < 1 << 56)
            && self.0.iter().all(|(_, range)| range.controller_end <= range.end)
    }

    pub fn count_messages(&self) -> u64 {
        self.0.iter().map(|(_, range)| range.end - range.start).sum()
    }

    pub fn has_queue(&self, sender: Controller) -> bool {
        self.find_queue(sender).is_ok()
    }

    pub fn has_controller_message(&self, controller: Controller) -> bool {
        let range = self.find_queue(controller).map(|index| self.0[index].1);
        range.is_ok_and(|range| range.start < range.controller_end)
    }

    /// Records that any message now in the queue of `controller` may be its own.
    pub fn mark_controller_queue(&mut self, controller: Controller) {
        let Ok(index) = self.find_queue(controller) else { return };
        let range = &mut self.0[index].1;
        range.controller_end = range.end;
    }

    pub fn is_next(&self, Deferral { sender, sequence, .. }: Deferral) -> bool {
        self.find_queue(sender).is_ok_and(|index| self.0[index].1.start == sequence)
    }

    /// Returns the sequence number of the new message.
    pub fn push_message(&mut self, sender: Controller) -> u64 {
        let index = self.find_queue(sender).unwrap_or_else(|index| {
            self.0.insert(index, (get_queue_id(sender), SequenceRange::default()));
            index
        });
        let range = &mut self.0[index].1;
        range.end += 1;
        range.end - 1
    }

    pub fn pop_message(&mut self, sender: Controller) {
        let Ok(index) = self.find_queue(sender) else { return };
        let range = &mut self.0[index].1;
        range.start += 1;
        if range.start == range.end {
            self.0.remove(index);
        }
    }

    fn find_queue(&self, sender: Controller) -> Result<usize, usize> {
        self.0.binary_search_by_key(&get_queue_id(sender), |queue| queue.0)
    }
}

fn get_queue_id(sender: Controller) -> u8 {
    match sender {
        Controller::Key(key) => key.0[31],
        Controller::Process(process) => process.0[23],
    }
}
