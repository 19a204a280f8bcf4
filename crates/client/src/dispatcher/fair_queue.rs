//! A queue that signing keys share equally, because a gateway's users share its dispatchers.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;

use foldhash::HashMap;
use veract_protocol::{CascadeId, PublicKey};

/// A key's turn lasts for this many items, so that neighbouring items can share a packet or a proof.
const ITEMS_PER_TURN: usize = 16;

/// Serves the keys in turn. Each key's items keep their order.
#[derive(Default)]
pub(super) struct FairQueue {
    /// No queue is empty.
    queues: HashMap<PublicKey, VecDeque<CascadeId>>,
    /// The keys of `queues`. The first has the turn.
    senders: VecDeque<PublicKey>,
    turn_item_count: usize,
}

impl FairQueue {
    pub fn is_empty(&self) -> bool {
        self.senders.is_empty()
    }

    pub fn push_item(&mut self, sender: PublicKey, cascade: CascadeId) {
        let queue = self.queues.entry(sender).or_insert_with(|| {
            self.senders.push_back(sender);
            VecDeque::new()
        });
        queue.push_back(cascade);
    }

    pub fn pop_item(&mut self) -> Option<CascadeId> {
        if self.turn_item_count == ITEMS_PER_TURN {
            self.end_turn();
        }
        let Entry::Occupied(mut queue) = self.queues.entry(*self.senders.front()?) else {
            unreachable!("each of senders has a queue")
        };
        let cascade = queue.get_mut().pop_front();
        self.turn_item_count += 1;
        if queue.get().is_empty() {
            queue.remove();
            self.senders.pop_front();
            self.turn_item_count = 0;
        }
        cascade
    }

    /// Removes up to `max_count` items, and at most `get_quota` of each key. It visits only keys
    /// that yield an item or have no quota.
    pub fn take_items(
        &mut self,
        max_count: usize,
        get_quota: impl Fn(&PublicKey) -> usize,
    ) -> Vec<CascadeId> {
        let mut items = Vec::new();
        for _ in 0..self.senders.len() {
            let Some(sender) = self.senders.front().copied().filter(|_| items.len() < max_count)
            else {
                break;
            };
            let queue = self.queues.get_mut(&sender).expect("each of senders has a queue");
            let count = queue.len().min(get_quota(&sender)).min(max_count - items.len());
            items.extend(queue.drain(..count));
            if queue.is_empty() {
                self.queues.remove(&sender);
                self.senders.pop_front();
                self.turn_item_count = 0;
            } else {
                self.end_turn();
            }
        }
        items
    }

    pub fn retain(&mut self, is_kept: impl Fn(&CascadeId) -> bool) {
        self.queues.retain(|_, queue| {
            queue.retain(&is_kept);
            !queue.is_empty()
        });
        self.senders.retain(|sender| self.queues.contains_key(sender));
        self.turn_item_count = 0;
    }

    fn end_turn(&mut self) {
        self.senders.rotate_left(1);
        self.turn_item_count = 0;
    }
}

#[cfg(test)]
mod tests {
    use veract_protocol::{MessageId, ShardId};

    use super::*;

    fn build_queue(counts: &[u16]) -> FairQueue {
        let mut queue = FairQueue::default();
        for (sender, count) in (0..).zip(counts) {
            for index in 0..*count {
                let shard = ShardId(1_000 * u16::from(sender) + index);
                let cascade = CascadeId::from_shard(shard, MessageId([0; 32]));
                queue.push_item(PublicKey([sender; 32]), cascade);
            }
        }
        queue
    }

    fn drain_queue(mut queue: FairQueue) -> Vec<u16> {
        std::iter::from_fn(|| queue.pop_item()).map(|cascade| cascade.shard().0).collect()
    }

    #[test]
    fn keys_take_turns_and_keep_their_order() {
        let expected = (0..16).chain(1_000..1_002).chain(2_000..2_016).chain(16..20);
        assert_eq!(drain_queue(build_queue(&[20, 2, 17])), Vec::from_iter(expected.chain([2_016])));
    }

    #[test]
    fn quotas_and_the_total_limit_the_taken_items() {
        let mut queue = build_queue(&[2, 1, 3, 1]);
        let taken = queue.take_items(3, |sender| if sender.0[0] == 0 { 0 } else { 5 });
        let shards = Vec::from_iter(taken.iter().map(|cascade| cascade.shard().0));
        assert_eq!(shards, [1_000, 2_000, 2_001]);
        queue.retain(|cascade| cascade.shard().0 != 3_000);
        assert_eq!(drain_queue(queue), [0, 1, 2_002]);
    }
}
