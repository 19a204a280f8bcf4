//! A queue that serves its flows round-robin.

use std::collections::{BTreeMap, VecDeque};

use veract_protocol::{Result, ensure};

use crate::Peer;

/// The total, in flow limits, above which only clients without a queued item are admitted.
const SHARED_LIMIT_FACTOR: usize = 8;

struct FlowQueue<T> {
    items: VecDeque<(T, usize)>,
    byte_count: usize,
}

/// A flow is the items with one key: by default, those of one peer.
pub struct FairQueue<T, K = Peer> {
    flow_byte_limit: usize,
    /// No queue is empty.
    queues: BTreeMap<K, FlowQueue<T>>,
    /// The keys of `queues` in service order.
    rotation: VecDeque<K>,
    byte_count: usize,
}

impl<T, K: Copy + Ord> Default for FairQueue<T, K> {
    /// Returns a queue for [`FairQueue::push_unlimited`].
    fn default() -> Self {
        Self::new(0)
    }
}

impl<T, K: Copy + Ord> FairQueue<T, K> {
    pub fn new(flow_byte_limit: usize) -> Self {
        Self { flow_byte_limit, queues: BTreeMap::new(), rotation: VecDeque::new(), byte_count: 0 }
    }

    pub fn byte_count(&self) -> usize {
        self.byte_count
    }

    pub fn is_empty(&self) -> bool {
        self.rotation.is_empty()
    }

    /// Iterates over the flows in key order, each with its first item.
    pub fn heads(&self) -> impl Iterator<Item = (K, &T)> {
        self.queues.iter().map(|(key, queue)| (*key, &queue.items[0].0))
    }

    /// Iterates over all items.
    pub fn items(&self) -> impl Iterator<Item = &T> {
        self.queues.values().flat_map(|queue| &queue.items).map(|(item, _)| item)
    }

    pub fn get_head(&self, key: &K) -> Option<&T> {
        self.queues.get(key).map(|queue| &queue.items[0].0)
    }

    /// Adds an item of `size` bytes, for a caller that bounds its items by other means.
    pub fn push_unlimited(&mut self, key: K, size: usize, item: T) {
        let queue = self.queues.entry(key).or_insert_with(|| {
            self.rotation.push_back(key);
            FlowQueue { items: VecDeque::new(), byte_count: 0 }
        });
        queue.items.push_back((item, size));
        queue.byte_count += size;
        self.byte_count += size;
    }

    pub fn pop(&mut self) -> Option<T> {
        self.pop_at(0)
    }

    /// Like [`FairQueue::pop`], among the flows whose key and first item are `is_eligible`.
    pub fn pop_eligible(&mut self, is_eligible: impl Fn(K, &T) -> bool) -> Option<(K, T)> {
        let mut keys = self.rotation.iter();
        let index = keys.position(|key| is_eligible(*key, &self.queues[key].items[0].0))?;
        // Skipped flows lose their turn, so that the next call does not examine them again.
        self.rotation.rotate_left(index);
        Some((self.rotation[0], self.pop()?))
    }

    /// Takes the first item of the flow at `index` in the rotation.
    fn pop_at(&mut self, index: usize) -> Option<T> {
        let key = self.rotation.remove(index)?;
        let queue = self.queues.get_mut(&key)?;
        let (item, size) = queue.items.pop_front()?;
        queue.byte_count -= size;
        self.byte_count -= size;
        if queue.items.is_empty() {
            self.queues.remove(&key);
        } else {
            self.rotation.push_back(key);
        }
        debug_assert_eq!(self.rotation.len(), self.queues.len(), "each flow has one turn");
        debug_assert!(
            !self.is_empty() || self.byte_count == 0,
            "byte_count is not 0 without items"
        );
        Some(item)
    }
}

/// For keys that belong to a peer, and that are ordered by it first.
impl<T, K: Copy + Ord + Into<Peer>> FairQueue<T, K> {
    /// Adds an item of `size` bytes, or refuses it with `Overloaded`. Each flow has its own limit. Clients
    /// also share a total limit, from which nodes are exempt, so no number of clients displaces a node's items.
    pub fn push(&mut self, key: K, size: usize, item: T) -> Result<()> {
        let flow_bytes = self.queues.get(&key).map_or(0, |queue| queue.byte_count);
        let (peer, shared_limit) = (key.into(), SHARED_LIMIT_FACTOR * self.flow_byte_limit);
        let has_items = || {
            let neighbors = [self.queues.range(..key).next_back(), self.queues.range(key..).next()];
            neighbors.into_iter().flatten().any(|(other, _)| (*other).into() == peer)
        };
        let is_within_total = !matches!(peer, Peer::Client(_))
            || self.byte_count < shared_limit
            || (self.byte_count < 2 * shared_limit && !has_items());
        ensure!(
            flow_bytes < self.flow_byte_limit && is_within_total,
            Overloaded,
            "{} bytes are queued, {flow_bytes} of them from this connection",
            self.byte_count
        );
        self.push_unlimited(key, size, item);
        Ok(())
    }

    /// Drops the items of `peer`.
    pub fn remove_peer(&mut self, peer: Peer) {
        self.rotation.retain(|key| (*key).into() != peer);
        for (_, queue) in self.queues.extract_if(.., |key, _| (*key).into() == peer) {
            self.byte_count -= queue.byte_count;
        }
    }

    /// Like [`FairQueue::pop_eligible`], but serves a client only while no eligible node has an item.
    pub fn pop_nodes_first(&mut self, is_eligible: impl Fn(K, &T) -> bool) -> Option<(K, T)> {
        let is_of_node = |(key, _): &(K, &T)| matches!((*key).into(), Peer::Node(_));
        let node_head =
            self.heads().take_while(is_of_node).find(|(key, item)| is_eligible(*key, item));
        match node_head {
            Some((key, _)) => {
                Some((key, self.pop_at(self.rotation.iter().rposition(|other| *other == key)?)?))
            }
            None => self.pop_eligible(is_eligible),
        }
    }
}
