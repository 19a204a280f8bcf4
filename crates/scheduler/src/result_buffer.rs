//! Coalesces the results that are relayed to a client, or forwarded to another scheduler.
//!
//! Results wait for one that completes a cascade, and share its network packet (journal/measurements/scale.md).

use std::collections::BTreeMap;

use veract_protocol::{Attested, ExecutionResult, MILLISECOND};
use veract_state_machine::{Instant, Peer};

use crate::window::Urgency;

/// The longest wait of a result. It is well below the time after which a client fetches results.
const MAX_RESULT_DELAY: u64 = 50 * MILLISECOND;
/// Most untracked results are a third member's, which a client needs only if another was false.
const UNTRACKED_RESULT_DELAY: u64 = 5 * MILLISECOND;
/// Units send their results together, after each commit.
const FORWARDING_DELAY: u64 = 2 * MILLISECOND;
/// Bounds the signatures that a client has yet to verify when a cascade completes.
const MAX_BUFFERED_BATCHES_PER_CLIENT: usize = 16;
const MAX_BUFFERED_BYTES_PER_CLIENT: usize = 32 << 10;

type Results = Attested<ExecutionResult>;

struct ClientBuffer {
    batches: Vec<Results>,
    byte_count: usize,
    /// When `batches` are due.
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
    pub fn push_results(
        &mut self,
        now: Instant,
        client: Peer,
        urgency: Urgency,
        results: Results,
    ) -> Vec<Results> {
        let deadline = match urgency {
            Urgency::Incomplete => now + MAX_RESULT_DELAY,
            Urgency::Untracked => now + UNTRACKED_RESULT_DELAY,
            Urgency::Forwarded => now + FORWARDING_DELAY,
            Urgency::Completing => now,
        };
        let empty = ClientBuffer { batches: Vec::new(), byte_count: 0, deadline };
        let buffer = self.clients.entry(client).or_insert(empty);
        buffer.deadline = buffer.deadline.min(deadline);
        if now < buffer.deadline {
            buffer.byte_count += veract_protocol::get_encoded_size(&results);
        }
        buffer.batches.push(results);
        if now < buffer.deadline
            && buffer.byte_count < MAX_BUFFERED_BYTES_PER_CLIENT
            && buffer.batches.len() < MAX_BUFFERED_BATCHES_PER_CLIENT
        {
            self.deadline = Some(self.deadline.unwrap_or(Instant::MAX).min(buffer.deadline));
            return Vec::new();
        }
        self.clients.remove(&client).map_or_else(Vec::new, |buffer| buffer.batches)
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        self.deadline
    }

    /// Removes the batches whose wait has ended.
    pub fn take_due(&mut self, now: Instant) -> Vec<(Peer, Vec<Results>)> {
        if self.deadline.is_none_or(|deadline| now < deadline) {
            return Vec::new();
        }
        let due = self.clients.extract_if(.., |_, buffer| now >= buffer.deadline);
        let due = due.map(|(client, buffer)| (client, buffer.batches)).collect();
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

    fn build_results(output_bytes: usize) -> Results {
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
            outbox: Default::default(),
            timers: Vec::new(),
            events: Vec::new(),
        };
        Attested::sign(&network.get_identity(NodeId(0)), vec![result])
    }

    #[test]
    fn results_are_sent_with_the_one_that_completes_a_cascade() {
        let mut buffer = ResultBuffer::default();
        let urgencies = [Urgency::Incomplete, Urgency::Completing, Urgency::Untracked];
        let sent_counts = urgencies
            .map(|urgency| buffer.push_results(0, CLIENT, urgency, build_results(0)).len());
        assert_eq!(sent_counts, [0, 2, 0]);
        assert_eq!(buffer.take_due(UNTRACKED_RESULT_DELAY).len(), 1);
    }

    #[test]
    fn delay_and_size_of_a_buffer_are_bounded() {
        let mut buffer = ResultBuffer::default();
        buffer.push_results(0, CLIENT, Urgency::Incomplete, build_results(0));
        assert_eq!(buffer.get_deadline(), Some(MAX_RESULT_DELAY));
        assert_eq!(buffer.take_due(MAX_RESULT_DELAY - 1).len(), 0);
        assert_eq!(buffer.take_due(MAX_RESULT_DELAY).len(), 1);
        assert_eq!(buffer.get_deadline(), None);
        let large = build_results(MAX_BUFFERED_BYTES_PER_CLIENT);
        assert_eq!(
            buffer.push_results(MAX_RESULT_DELAY, CLIENT, Urgency::Incomplete, large).len(),
            1
        );
    }
}
