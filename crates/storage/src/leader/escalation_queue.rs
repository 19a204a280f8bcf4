//! The escalated client messages for which the lane has no capacity yet: one for each connection, in
//! the order of arrival. Clients that collude with a scheduler would otherwise take all that becomes free.

use std::collections::BTreeMap;

use veract_protocol::{Message, MessageId, SECOND};
use veract_state_machine::Peer;

use crate::clock::Uptime;

/// Beyond this size the last messages are dropped. Their senders keep their positions.
const MAX_QUEUED_BYTES: usize = 4 << 20;
/// A sender loses its position if it does not escalate again within this time.
const POSITION_TIMEOUT: u64 = 10 * SECOND;

#[derive(Default)]
pub struct EscalationQueue {
    /// The position of each sender, and the time of its last escalation.
    positions: BTreeMap<Peer, (u64, Uptime)>,
    next_position: u64,
    /// By position.
    messages: BTreeMap<u64, (Peer, MessageId, Message)>,
    byte_count: usize,
}

impl EscalationQueue {
    pub fn is_empty(&self) -> bool {
        self.messages.is_empty()
    }

    /// Queues `message`, unless another of `sender` is queued.
    pub fn push(&mut self, now: Uptime, sender: Peer, message_id: MessageId, message: Message) {
        self.next_position += 1;
        let (position, time) = self.positions.entry(sender).or_insert((self.next_position, now));
        *time = now;
        self.messages.entry(*position).or_insert_with(|| {
            self.byte_count += message.estimate_size();
            (sender, message_id, message)
        });
        while self.byte_count > MAX_QUEUED_BYTES
            && let Some((_, (.., dropped))) = self.messages.pop_last()
        {
            self.byte_count -= dropped.estimate_size();
        }
    }

    pub fn pop(&mut self) -> Option<(Peer, MessageId, Message)> {
        let (_, (sender, message_id, message)) = self.messages.pop_first()?;
        self.positions.remove(&sender);
        self.byte_count -= message.estimate_size();
        debug_assert!(
            !self.is_empty() || self.byte_count == 0,
            "byte_count is not 0 without messages"
        );
        Some((sender, message_id, message))
    }

    pub fn remove_expired(&mut self, now: Uptime) {
        self.positions.retain(|_, (position, time)| {
            now < *time + POSITION_TIMEOUT || self.messages.contains_key(position)
        });
    }
}

#[cfg(test)]
mod tests {
    use veract_protocol::testing::{TestNetwork, derive_key};
    use veract_protocol::{Parameters, ProcessId, ShardId, hash_object};

    use super::*;

    #[test]
    fn sender_of_a_dropped_message_keeps_its_position() {
        let process = ProcessId::new(ShardId(0), hash_object(b""));
        let mut network = TestNetwork::new(Parameters::default());
        let message = network.sign_message(&derive_key("client"), process, &vec![0; 1 << 20]);
        let mut queue = EscalationQueue::default();
        for expected_client in 0..8 {
            for client in 0..8 {
                queue.push(0, Peer::Client(client), message.compute_id(), message.clone().into());
                assert!(queue.byte_count <= MAX_QUEUED_BYTES);
            }
            assert_eq!(queue.pop().unwrap().0, Peer::Client(expected_client));
        }
    }
}
