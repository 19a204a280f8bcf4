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

#[cfg(test)]
mod tests {
    use veract_protocol::{
        Bytes, CascadeId, NodeId, Outcome, Parameters, ShardId, Status,
        testing::{TestNetwork, derive_key},
    };

    use super::*;

    const CLIENT: Peer = Peer::Operator;

    fn build_results(child_count: usize, output_bytes: usize) -> Results {
        let mut network = TestNetwork::new(Parameters::default());
        let module = network.upload_module(b"module");
        let spawn = network.sign_spawn(&derive_key("client"), ShardId(0), module, b"");
        let (process, message_id) = (spawn.target, spawn.compute_id());
        let output = Bytes::from(vec![0; output_bytes]);
        let result = ExecutionResult {
            process,
            slot: 1,
            log_hash: module,
            message_id,
            cascade: CascadeId::new(process, message_id),
            outcome: Outcome { status: Status::Success, fuel_used: 0, output },
            outbox: vec![(process, message_id); child_count].into(),
        };
        Attested::sign(&network.get_identity(NodeId(0)), vec![result])
    }

    #[test]
    fn parents_are_sent_with_the_next_leaf_and_shortly_after_it() {
        let mut buffer = ResultBuffer::default();
        assert_eq!(buffer.push_results(1, CLIENT, build_results(1, 0)).len(), 0);
        assert_eq!(buffer.push_results(2, CLIENT, build_results(0, 0)).len(), 2);
        assert_eq!(buffer.push_results(3, CLIENT, build_results(1, 0)).len(), 1);
        assert_eq!(
            buffer.push_results(2 + UNBUFFERED_PERIOD, CLIENT, build_results(1, 0)).len(),
            0
        );
    }

    #[test]
    fn delay_and_size_of_a_buffer_are_bounded() {
        let mut buffer = ResultBuffer::default();
        buffer.push_results(0, CLIENT, build_results(1, 0));
        assert_eq!(buffer.get_deadline(), Some(MAX_RESULT_DELAY));
        assert_eq!(buffer.take_due(MAX_RESULT_DELAY - 1).len(), 0);
        assert_eq!(buffer.take_due(MAX_RESULT_DELAY).len(), 1);
        assert_eq!(buffer.get_deadline(), None);
        let large = build_results(1, MAX_BUFFERED_BYTES_PER_CLIENT);
        assert_eq!(buffer.push_results(MAX_RESULT_DELAY, CLIENT, large).len(), 1);
    }
}
