//! Coalesces the results that are relayed to a client.
//!
//! A cascade cannot settle before the result of a leaf, which is a message without an outbox. Other
//! results therefore wait for the next leaf, and share its network packet (journal/scale.md).

use std::collections::BTreeMap;

use veract_machine::{Instant, Peer};
use veract_protocol::{Attested, ExecutionResult, MILLISECOND};

/// The longest wait of a result. It is well below the time after which a client fetches results.
const MAX_RESULT_DELAY: u64 = 50 * MILLISECOND;
/// Time after a leaf during which nothing waits, since a parent's result can arrive after it.
const UNBUFFERED_PERIOD: u64 = 10 * MILLISECOND;
const MAX_BUFFERED_BYTES_PER_CLIENT: usize = 32 << 10;

type Results = Attested<ExecutionResult>;

#[derive(Default)]
struct ClientBuffer {
    batches: Vec<Results>,
    byte_count: usize,
    /// When `batches` are due, or, if there are none, when the unbuffered period ends.
    deadline: Instant,
}

#[derive(Default)]
pub struct ResultBuffer {
    clients: BTreeMap<Peer, ClientBuffer>,
    /// At most the earliest deadline in `clients`.
    deadline: Option<Instant>,
}

impl ResultBuffer {
    /// Adds `results`, and returns the batches to send to `client` now.
    pub fn push_results(&mut self, now: Instant, client: Peer, results: Results) -> Vec<Results> {
        let buffer = self.clients.entry(client).or_default();
        let mut is_due = true;
        if results.batch.values().any(|result| result.outbox.is_empty()) {
            buffer.deadline = now + UNBUFFERED_PERIOD;
        } else if !buffer.batches.is_empty() || now >= buffer.deadline {
            if buffer.batches.is_empty() {
                (buffer.deadline, buffer.byte_count) = (now + MAX_RESULT_DELAY, 0);
            }
            buffer.byte_count += veract_protocol::get_encoded_size(&results);
            is_due = buffer.byte_count >= MAX_BUFFERED_BYTES_PER_CLIENT;
        }
        buffer.batches.push(results);
        self.deadline = Some(self.deadline.unwrap_or(Instant::MAX).min(buffer.deadline));
        if is_due { std::mem::take(&mut buffer.batches) } else { Vec::new() }
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        self.deadline
    }

    /// Removes the batches that have waited for [`MAX_RESULT_DELAY`].
    pub fn take_due(&mut self, now: Instant) -> Vec<(Peer, Results)> {
        if self.deadline.is_none_or(|deadline| now < deadline) {
            return Vec::new();
        }
        let mut due = Vec::new();
        for (client, buffer) in self.clients.extract_if(.., |_, buffer| now >= buffer.deadline) {
            due.extend(buffer.batches.into_iter().map(|results| (client, results)));
        }
        self.deadline = self.clients.values().map(|buffer| buffer.deadline).min();
        due
    }
}
