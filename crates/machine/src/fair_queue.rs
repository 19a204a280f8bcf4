//! A bounded queue that serves its peers round-robin.

use std::collections::{BTreeMap, VecDeque};

use veract_protocol::{Result, ensure};

use crate::Peer;

/// The total, in peer limits, above which only clients with an empty queue are admitted.
const SHARED_LIMIT_FACTOR: usize = 8;

struct PeerQueue<T> {
    items: VecDeque<(T, usize)>,
    byte_count: usize,
}

/// Each peer has its own limit. Clients also share a total limit, from which nodes are exempt, so
/// no number of clients can displace a node's items.
pub struct FairQueue<T> {
    peer_byte_limit: usize,
    /// No queue is empty.
    queues: BTreeMap<Peer, PeerQueue<T>>,
    /// The keys of `queues` in service order.
    rotation: VecDeque<Peer>,
    byte_count: usize,
}

impl<T> FairQueue<T> {
    pub fn new(peer_byte_limit: usize) -> Self {
        Self { peer_byte_limit, queues: BTreeMap::new(), rotation: VecDeque::new(), byte_count: 0 }
    }

    pub fn byte_count(&self) -> usize {
        self.byte_count
    }

    pub fn is_empty(&self) -> bool {
        self.rotation.is_empty()
    }

    /// Adds an item of `size` bytes, or refuses it with `Overloaded`.
    pub fn push(&mut self, peer: Peer, size: usize, item: T) -> Result<()> {
        let peer_bytes = self.queues.get(&peer).map_or(0, |queue| queue.byte_count);
        let total_limit = match peer {
            Peer::Client(_) if peer_bytes > 0 => SHARED_LIMIT_FACTOR * self.peer_byte_limit,
            Peer::Client(_) => 2 * SHARED_LIMIT_FACTOR * self.peer_byte_limit,
            _ => usize::MAX,
        };
        ensure!(
            peer_bytes < self.peer_byte_limit && self.byte_count < total_limit,
            Overloaded,
            "{} bytes are queued, {peer_bytes} of them from this connection",
            self.byte_count
        );
        let queue = self.queues.entry(peer).or_insert_with(|| {
            self.rotation.push_back(peer);
            PeerQueue { items: VecDeque::new(), byte_count: 0 }
        });
        queue.items.push_back((item, size));
        queue.byte_count += size;
        self.byte_count += size;
        Ok(())
    }

    /// Drops the items of `peer`.
    pub fn remove_peer(&mut self, peer: Peer) {
        if let Some(queue) = self.queues.remove(&peer) {
            self.byte_count -= queue.byte_count;
            self.rotation.retain(|other| *other != peer);
        }
    }

    /// The peers that have items, nodes first.
    pub fn peers(&self) -> impl Iterator<Item = Peer> {
        self.queues.keys().copied()
    }

    /// Like [`FairQueue::pop`] among the peers that are `is_eligible`, but serves a client only
    /// while no such node has an item.
    pub fn pop_nodes_first(&mut self, is_eligible: impl Fn(Peer) -> bool) -> Option<T> {
        let node = self
            .peers()
            .take_while(|peer| matches!(peer, Peer::Node(_)))
            .find(|peer| is_eligible(*peer));
        if let Some(node) = node {
            return self.pop_at(self.rotation.iter().rposition(|peer| *peer == node)?);
        }
        // Skipped peers lose their turn, so that the next call does not examine them again.
        self.rotation.rotate_left(self.rotation.iter().position(|peer| is_eligible(*peer))?);
        self.pop()
    }

    pub fn pop(&mut self) -> Option<T> {
        self.pop_at(0)
    }

    /// Takes the first item of the peer at `index` in the rotation.
    fn pop_at(&mut self, index: usize) -> Option<T> {
        let peer = self.rotation.remove(index)?;
        let queue = self.queues.get_mut(&peer)?;
        let (item, size) = queue.items.pop_front()?;
        queue.byte_count -= size;
        self.byte_count -= size;
        if queue.items.is_empty() {
            self.queues.remove(&peer);
        } else {
            self.rotation.push_back(peer);
        }
        Some(item)
    }
}
