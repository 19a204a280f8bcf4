//! Client messages that wait for a slot, served round-robin by connection.

use std::collections::{BTreeMap, VecDeque};

use veract_machine::Address;
use veract_protocol::{Message, MessageId, Result, ensure};

/// A connection with this much queued is refused, however empty the other queues are.
const MAX_CONNECTION_BYTES: usize = 4 << 20;
/// Above this total, only connections with an empty queue are served.
const SHARED_BYTES: usize = 32 << 20;
const MAX_TOTAL_BYTES: usize = 2 * SHARED_BYTES;

pub struct Submission {
    pub client: Address,
    pub message_id: MessageId,
    pub message: Message,
}

#[derive(Default)]
struct ConnectionQueue {
    submissions: VecDeque<Submission>,
    byte_count: usize,
}

#[derive(Default)]
pub struct ClientQueue {
    /// No queue is empty.
    connections: BTreeMap<Address, ConnectionQueue>,
    /// The keys of `connections` in service order.
    rotation: VecDeque<Address>,
    byte_count: usize,
}

impl ClientQueue {
    pub fn byte_count(&self) -> usize {
        self.byte_count
    }

    pub fn is_empty(&self) -> bool {
        self.rotation.is_empty()
    }

    pub fn push(&mut self, submission: Submission) -> Result<()> {
        let queued_bytes =
            self.connections.get(&submission.client).map_or(0, |queue| queue.byte_count);
        let total_limit = if queued_bytes == 0 { MAX_TOTAL_BYTES } else { SHARED_BYTES };
        ensure!(
            queued_bytes < MAX_CONNECTION_BYTES && self.byte_count < total_limit,
            Overloaded,
            "scheduler has {} bytes queued, {queued_bytes} of them from this connection",
            self.byte_count
        );
        if queued_bytes == 0 {
            self.rotation.push_back(submission.client);
        }
        let queue = self.connections.entry(submission.client).or_default();
        queue.byte_count += submission.message.estimate_size();
        self.byte_count += submission.message.estimate_size();
        queue.submissions.push_back(submission);
        Ok(())
    }

    pub fn pop(&mut self) -> Option<Submission> {
        let client = self.rotation.pop_front()?;
        let queue = self.connections.get_mut(&client)?;
        let submission = queue.submissions.pop_front()?;
        queue.byte_count -= submission.message.estimate_size();
        self.byte_count -= submission.message.estimate_size();
        if queue.submissions.is_empty() {
            self.connections.remove(&client);
        } else {
            self.rotation.push_back(client);
        }
        Some(submission)
    }
}
