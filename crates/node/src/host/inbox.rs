//! The events that wait for one machine.
//!
//! Nodes and clients have separate queues and limits, and every round takes from both, so neither
//! can starve the other.

use std::collections::VecDeque;
use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use veract_protocol::MILLISECOND;
use veract_state_machine::{Address, Instant, Machine, Peer};

const NODE_CAPACITY_BYTES: usize = 64 << 20;
const CLIENT_CAPACITY_BYTES: usize = 8 << 20;
/// The bytes and the microseconds after which a round takes no more events of nodes and of clients,
/// so that `flush` and timers run during a flood. A short packet can cost much time.
const ROUND_LIMITS: [(usize, u64); 2] = [(4 << 20, 5 * MILLISECOND), (512 << 10, MILLISECOND)];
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
    /// The events of nodes, and those of clients, each with its time of arrival.
    queues: [VecDeque<(Instant, Event<M>)>; 2],
}

impl<M: Machine> Inbox<M> {
    pub fn new() -> Self {
        Self { queues: Default::default() }
    }

    pub fn is_empty(&self) -> bool {
        self.queues.iter().all(VecDeque::is_empty)
    }

    /// A disconnect shares the queue of its peer's packets, and so keeps its position among them.
    pub fn push(&mut self, now: Instant, event: Event<M>) {
        let is_from_client = matches!(
            event,
            Event::Input { from: Address { peer: Peer::Client(_), .. }, .. }
                | Event::Disconnect(Peer::Client(_))
        );
        self.queues[usize::from(is_from_client)].push_back((now, event));
    }

    /// Moves all events of `later` behind those of this inbox.
    pub fn append(&mut self, later: &mut Self) {
        self.queues.iter_mut().zip(&mut later.queues).for_each(|(own, later)| own.append(later));
    }

    /// Passes one round's events to `handle_event`, those of nodes first, each with the
    /// microseconds that it has waited.
    pub fn drain_round(
        &mut self,
        read_clock: impl Fn() -> Instant,
        mut handle_event: impl FnMut(Event<M>, u64),
    ) {
        let mut now = read_clock();
        for (queue, (max_bytes, max_time)) in self.queues.iter_mut().zip(ROUND_LIMITS) {
            let (mut byte_count, deadline) = (0, now + max_time);
            while byte_count < max_bytes
                && now < deadline
                && let Some((arrival, event)) = queue.pop_front()
            {
                byte_count += event.get_size();
                handle_event(event, now.saturating_sub(arrival));
                now = read_clock();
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
