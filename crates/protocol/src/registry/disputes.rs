//! Which scheduled messages the convictions have left without a credible attestation.
//!
//! A **disputed** message need not be false: a unit can convict itself after attesting true ones.
//! Only the replay of its source **refutes** it.

use super::{NodeStatus, Registry};
use crate::{Message, NodeId, ProcessId, Slot, Timer};

impl Registry {
    /// Whether any message may be disputed.
    pub fn has_disputes(&self) -> bool {
        let convictions = || self.convictions.iter().map(|(_, conviction)| conviction);
        convictions().any(|conviction| conviction.revoked_checkpoint.is_some())
            || self.count_convicted(self.nodes.iter().map(|node| node.id)) >= self.min_threshold()
    }

    /// Whether `message` is disputed, if `attesters` have attested it.
    pub fn is_disputed(&self, message: &Message, attesters: &[NodeId]) -> bool {
        let (source, slot) = match message {
            Message::Client(_) => return false,
            Message::Delivery(delivery) => (delivery.source, delivery.source_slot),
            // A false state can have a timer of any slot.
            Message::Timer(timer) => (timer.process, Slot::MAX),
        };
        self.follows_revocation(source, slot)
            || self.count_convicted(attesters.iter().copied()) >= self.get_threshold(source.shard())
    }

    /// Whether `message` is disputed for any attesters that could have authorized it.
    pub fn may_be_disputed(&self, message: &Message) -> bool {
        let Some(source) = message.source() else { return false };
        let mut committees = self.get_committees(source.shard()).iter();
        committees.any(|committee| self.is_disputed(message, &committee.members))
    }

    /// Whether any message of `source` may be disputed.
    pub fn may_have_disputes(&self, source: ProcessId) -> bool {
        self.may_be_disputed(&Message::Timer(Timer {
            process: source,
            source_slot: 0,
            wake_time: 0,
        }))
    }

    /// Honest units that restore a false checkpoint attest what follows from it.
    fn follows_revocation(&self, process: ProcessId, slot: Slot) -> bool {
        let mut revocations = self.convictions.iter().filter_map(|item| item.1.revoked_checkpoint);
        revocations.any(|revoked| revoked.0 == process && revoked.1 < slot)
    }

    fn count_convicted(&self, units: impl Iterator<Item = NodeId>) -> usize {
        units.filter(|unit| self.is_convicted(*unit)).count()
    }

    pub fn is_convicted(&self, node: NodeId) -> bool {
        self.get_node(node).is_ok_and(|node| node.status == NodeStatus::Convicted)
    }
}
