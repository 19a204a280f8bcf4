//! A queue that serves its flows round-robin.

use std::{
    collections::{BTreeMap, VecDeque},
    marker::PhantomData,
};

use veract_protocol::{Result, ensure};

use crate::Peer;

/// The total, in flow limits, above which only clients without a queued item are admitted.
const SHARED_LIMIT_FACTOR: usize = 8;

/// Holds the items of one flow, each with its size, and decides their order.
pub trait FlowItems<T>: Default {
    fn push_item(&mut self, size: usize, item: T);

    /// Iterates over the items that may be taken next, in service order. There is one unless the flow is empty.
    fn list_heads<'a>(&'a self) -> impl Iterator<Item = &'a T>
    where
        T: 'a;

    /// Takes the item at `index` of [`Self::list_heads`].
    fn pop_head(&mut self, index: usize) -> Option<(T, usize)>;

    fn list_items<'a>(&'a self) -> impl Iterator<Item = &'a T>
    where
        T: 'a;

    /// Whether the user of `item` holds less than its share of `byte_limit`, if several share the flow.
    fn is_below_share(&self, _item: &T, _byte_limit: usize) -> bool {
        false
    }
}

/// First in, first out.
impl<T> FlowItems<T> for VecDeque<(T, usize)> {
    fn push_item(&mut self, size: usize, item: T) {
        self.push_back((item, size));
    }

    fn list_heads<'a>(&'a self) -> impl Iterator<Item = &'a T>
    where
        T: 'a,
    {
        self.list_items().take(1)
    }

    fn pop_head(&mut self, _index: usize) -> Option<(T, usize)> {
        self.pop_front()
    }

    fn list_items<'a>(&'a self) -> impl Iterator<Item = &'a T>
    where
        T: 'a,
    {
        self.iter().map(|(item, _)| item)
    }
}

#[derive(Default)]
struct FlowQueue<Q> {
    items: Q,
    byte_count: usize,
}

/// A flow is the items with one key: by default, those of one peer.
pub struct FairQueue<T, K = Peer, Q = VecDeque<(T, usize)>> {
    flow_byte_limit: usize,
    /// No queue is empty.
    queues: BTreeMap<K, FlowQueue<Q>>,
    /// The keys of `queues` in service order.
    rotation: VecDeque<K>,
    byte_count: usize,
    item_type: PhantomData<T>,
}

impl<T, K: Copy + Ord, Q: FlowItems<T>> Default for FairQueue<T, K, Q> {
    /// Returns a queue for [`FairQueue::push_unlimited`].
    fn default() -> Self {
        Self::new(0)
    }
}

impl<T, K: Copy + Ord, Q: FlowItems<T>> FairQueue<T, K, Q> {
    pub fn new(flow_byte_limit: usize) -> Self {
        let (queues, rotation) = Default::default();
        Self { flow_byte_limit, queues, rotation, byte_count: 0, item_type: PhantomData }
    }

    pub fn byte_count(&self) -> usize {
        self.byte_count
    }

    pub fn is_empty(&self) -> bool {
        self.rotation.is_empty()
    }

    /// Iterates over the flows in key order, each with the items that it may yield next.
    pub fn heads(&self) -> impl Iterator<Item = (K, &T)> {
        (self.queues.iter())
            .flat_map(|(key, queue)| queue.items.list_heads().map(move |item| (*key, item)))
    }

    pub fn flow_count(&self) -> usize {
        self.rotation.len()
    }

    /// Iterates over the first item of each flow, in service order.
    pub fn list_heads_in_turn(&self) -> impl Iterator<Item = &T> {
        self.rotation.iter().filter_map(|key| self.get_head(key))
    }

    /// Iterates over all items.
    pub fn items(&self) -> impl Iterator<Item = &T> {
        self.queues.values().flat_map(|queue| queue.items.list_items())
    }

    pub fn get_head(&self, key: &K) -> Option<&T> {
        self.find_flow(key)?.list_heads().next()
    }

    pub fn find_flow(&self, key: &K) -> Option<&Q> {
        self.queues.get(key).map(|queue| &queue.items)
    }

    pub fn get_flow_bytes(&self, key: &K) -> usize {
        self.queues.get(key).map_or(0, |queue| queue.byte_count)
    }

    /// Adds an item of `size` bytes, for a caller that bounds its items by other means.
    pub fn push_unlimited(&mut self, key: K, size: usize, item: T) {
        let queue = self.queues.entry(key).or_insert_with(|| {
            self.rotation.push_back(key);
            FlowQueue::default()
        });
        queue.items.push_item(size, item);
        queue.byte_count += size;
        self.byte_count += size;
    }

    pub fn pop(&mut self) -> Option<T> {
        Some(self.pop_at(0, 0)?.0)
    }

    /// Like [`FairQueue::pop`], among the [`FairQueue::heads`] that are `is_eligible`.
    pub fn pop_eligible(&mut self, is_eligible: impl Fn(K, &T) -> bool) -> Option<(K, T)> {
        let (index, head_index) = (self.rotation.iter().enumerate())
            .find_map(|(index, key)| Some((index, self.find_eligible_head(*key, &is_eligible)?)))?;
        // Skipped flows lose their turn, so that the next call does not examine them again.
        self.rotation.rotate_left(index);
        Some((self.rotation[0], self.pop_at(0, head_index)?.0))
    }

    fn find_eligible_head(&self, key: K, is_eligible: impl Fn(K, &T) -> bool) -> Option<usize> {
        self.queues[&key].items.list_heads().position(|item| is_eligible(key, item))
    }

    /// Takes the head at `head_index` of the flow at `index` in the rotation, and returns it with its size.
    pub fn pop_at(&mut self, index: usize, head_index: usize) -> Option<(T, usize)> {
        let key = self.rotation.remove(index)?;
        let queue = self.queues.get_mut(&key)?;
        let (item, size) = queue.items.pop_head(head_index)?;
        queue.byte_count -= size;
        self.byte_count -= size;
        if queue.items.list_heads().next().is_none() {
            self.queues.remove(&key);
        } else {
            self.rotation.push_back(key);
        }
        debug_assert_eq!(self.rotation.len(), self.queues.len(), "each flow has one turn");
        debug_assert!(
            !self.is_empty() || self.byte_count == 0,
            "byte_count is not 0 without items"
        );
        Some((item, size))
    }
}

/// For keys that belong to a peer, and that are ordered by it first.
impl<T, K: Copy + Ord + Into<Peer>, Q: FlowItems<T>> FairQueue<T, K, Q> {
    /// Adds an item of `size` bytes, or refuses it with `Overloaded`. Each flow has its own limit. Clients
    /// also share a total limit, from which nodes are exempt, so no number of clients displaces a node's items.
    /// A user below its share of a flow may exceed both limits, so the flow's other users do not displace it.
    pub fn push(&mut self, key: K, size: usize, item: T) -> Result<()> {
        let (flow_bytes, flow_limit) = (self.get_flow_bytes(&key), self.flow_byte_limit);
        let (peer, shared_limit) = (key.into(), SHARED_LIMIT_FACTOR * flow_limit);
        let is_below_share = || match self.find_flow(&key) {
            Some(items) => items.is_below_share(&item, flow_limit),
            None => Q::default().is_below_share(&item, flow_limit),
        };
        let is_within_flow =
            flow_bytes < flow_limit || (flow_bytes < 2 * flow_limit && is_below_share());
        let has_items = || {
            let neighbors = [self.queues.range(..key).next_back(), self.queues.range(key..).next()];
            neighbors.into_iter().flatten().any(|(other, _)| (*other).into() == peer)
        };
        let is_within_total = !matches!(peer, Peer::Client(_))
            || self.byte_count < shared_limit
            || (self.byte_count < shared_limit * 3 / 2 && is_below_share())
            || (self.byte_count < 2 * shared_limit && !has_items());
        ensure!(
            is_within_flow && is_within_total,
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
        let is_of_node = |key: &&K| matches!((**key).into(), Peer::Node(_));
        let node_head = (self.queues.keys().take_while(is_of_node))
            .find_map(|key| Some((*key, self.find_eligible_head(*key, &is_eligible)?)));
        match node_head {
            Some((key, head_index)) => {
                let index = self.rotation.iter().rposition(|other| *other == key)?;
                Some((key, self.pop_at(index, head_index)?.0))
            }
            None => self.pop_eligible(is_eligible),
        }
    }
}
