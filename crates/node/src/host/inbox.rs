//! The events that wait for one machine.
//!
//! Nodes and clients have separate queues and byte limits, and every round takes from both, so
//! neither can starve the other.

use std::collections::VecDeque;
use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use veract_machine::{Address, Machine, Peer};

const NODE_CAPACITY_BYTES: usize = 64 << 20;
const CLIENT_CAPACITY_BYTES: usize = 8 << 20;
/// A round ends at these sizes, so that `flush` and timers run during a flood.
const NODE_ROUND_BYTES: usize = 4 << 20;
const CLIENT_ROUND_BYTES: usize = 512 << 10;
/// What a queued packet costs beyond its encoding.
const PACKET_OVERHEAD_BYTES: usize = 512;

pub(super) enum Event<M: Machine> {
    /// `permit` is `None` for a packet that the node sent to itself.
    Input {
        from: Address,
        input: M::Input,
        permit: Option<OwnedSemaphorePermit>,
    },
    Completion(M::Completion),
    Disconnect(Peer),
    /// Causes a `flush` and nothing else.
    Flush,
}

impl<M: Machine> Event<M> {
    fn get_size(&self) -> usize {
        match self {
            Self::Input { permit: Some(permit), .. } => permit.num_permits(),
            _ => PACKET_OVERHEAD_BYTES,
        }
    }
}

pub(super) struct Inbox<M: Machine> {
    node_events: VecDeque<Event<M>>,
    client_events: VecDeque<Event<M>>,
}

impl<M: Machine> Inbox<M> {
    pub fn new() -> Self {
        Self { node_events: VecDeque::new(), client_events: VecDeque::new() }
    }

    pub fn is_empty(&self) -> bool {
        self.node_events.is_empty() && self.client_events.is_empty()
    }

    /// A disconnect shares the queue of its peer's packets, and so keeps its position among them.
    pub fn push(&mut self, event: Event<M>) {
        match event {
            Event::Input { from: Address { peer: Peer::Client(_), .. }, .. }
            | Event::Disconnect(Peer::Client(_)) => self.client_events.push_back(event),
            _ => self.node_events.push_back(event),
        }
    }

    /// Moves the next round's events to `events`, those of nodes first.
    pub fn take_round(&mut self, events: &mut Vec<Event<M>>) {
        let queues = [
            (&mut self.node_events, NODE_ROUND_BYTES),
            (&mut self.client_events, CLIENT_ROUND_BYTES),
        ];
        for (queue, max_bytes) in queues {
            let mut byte_count = 0;
            while byte_count < max_bytes
                && let Some(event) = queue.pop_front()
            {
                byte_count += event.get_size();
                events.push(event);
            }
        }
    }
}

/// The free space of an inbox. A connection that waits for it is not read, so TCP slows its sender.
pub(super) struct InboxCapacity {
    for_nodes: Arc<Semaphore>,
    for_clients: Arc<Semaphore>,
}

impl InboxCapacity {
    pub fn new() -> Self {
        Self {
            for_nodes: Arc::new(Semaphore::new(NODE_CAPACITY_BYTES)),
            for_clients: Arc::new(Semaphore::new(CLIENT_CAPACITY_BYTES)),
        }
    }

    pub fn try_reserve(&self, peer: Peer, frame_length: usize) -> Option<OwnedSemaphorePermit> {
        let (semaphore, byte_count) = self.select_semaphore(peer, frame_length);
        semaphore.try_acquire_many_owned(byte_count).ok()
    }

    /// Waits in arrival order, so one busy connection cannot keep others out.
    pub async fn reserve(&self, peer: Peer, frame_length: usize) -> OwnedSemaphorePermit {
        let (semaphore, byte_count) = self.select_semaphore(peer, frame_length);
        semaphore.acquire_many_owned(byte_count).await.expect("the semaphore is never closed")
    }

    pub fn get_used_bytes(&self) -> usize {
        NODE_CAPACITY_BYTES + CLIENT_CAPACITY_BYTES
            - self.for_nodes.available_permits()
            - self.for_clients.available_permits()
    }

    /// A frame larger than the capacity takes all of it.
    fn select_semaphore(&self, peer: Peer, frame_length: usize) -> (Arc<Semaphore>, u32) {
        let (semaphore, capacity) = match peer {
            Peer::Client(_) => (&self.for_clients, CLIENT_CAPACITY_BYTES),
            Peer::Node(_) | Peer::Operator => (&self.for_nodes, NODE_CAPACITY_BYTES),
        };
        (semaphore.clone(), (frame_length + PACKET_OVERHEAD_BYTES).min(capacity) as u32)
    }
}
