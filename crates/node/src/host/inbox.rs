//! The events that wait for one machine.
//!
//! Each [`Queue`] has its own limits, and every round takes from all, so none can starve another.

use std::collections::VecDeque;
use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use veract_protocol::MILLISECOND;
use veract_state_machine::{Address, Instant, Machine, Peer};

/// The queues in the order in which a round serves them. It indexes the following limits.
#[derive(Clone, Copy)]
pub(super) enum Queue {
    /// The nodes of `Role::PRIORITY_ROLE`.
    PriorityNodes,
    /// Also the events that no peer has caused.
    Nodes,
    Clients,
}

const CAPACITY_BYTES: [usize; 3] = [16 << 20, 64 << 20, 8 << 20];
/// The bytes and the microseconds after which a round takes no more events of a queue, so that
/// `flush` and timers run during a flood. A short packet can cost much time.
const ROUND_LIMITS: [(usize, u64); 3] =
    [(4 << 20, 5 * MILLISECOND), (4 << 20, 5 * MILLISECOND), (512 << 10, MILLISECOND)];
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
    /// A disconnect shares the queue of its peer's packets, and so keeps its position among them.
    pub fn get_peer(&self) -> Option<Peer> {
        match self {
            Self::Input { from: Address { peer, .. }, .. } | Self::Disconnect(peer) => Some(*peer),
            Self::Completion(_) | Self::Flush => None,
        }
    }

    fn get_size(&self) -> usize {
        match self {
            Self::Input { permit: Some(permit), .. } => permit.num_permits(),
            _ => PACKET_OVERHEAD_BYTES,
        }
    }
}

pub(super) struct Inbox<M: Machine> {
    /// The events of each [`Queue`], with their times of arrival.
    queues: [VecDeque<(Instant, Event<M>)>; 3],
}

impl<M: Machine> Inbox<M> {
    pub fn new() -> Self {
        Self { queues: Default::default() }
    }

    pub fn is_empty(&self) -> bool {
        self.queues.iter().all(VecDeque::is_empty)
    }

    pub fn push(&mut self, queue: Queue, now: Instant, event: Event<M>) {
        self.queues[queue as usize].push_back((now, event));
    }

    /// Moves all events of `later` behind those of this inbox.
    pub fn append(&mut self, later: &mut Self) {
        self.queues.iter_mut().zip(&mut later.queues).for_each(|(own, later)| own.append(later));
    }

    /// Passes one round's events to `handle_event`, each with the microseconds that it has waited.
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
pub(super) struct InboxCapacity([Arc<Semaphore>; 3]);

impl InboxCapacity {
    pub fn new() -> Self {
        Self(CAPACITY_BYTES.map(|byte_count| Arc::new(Semaphore::new(byte_count))))
    }

    pub fn try_reserve(&self, queue: Queue, frame_length: usize) -> Option<OwnedSemaphorePermit> {
        let (semaphore, byte_count) = self.select_semaphore(queue, frame_length);
        semaphore.try_acquire_many_owned(byte_count).ok()
    }

    /// Waits in arrival order, so one busy connection cannot keep others out.
    pub async fn reserve(&self, queue: Queue, frame_length: usize) -> OwnedSemaphorePermit {
        let (semaphore, byte_count) = self.select_semaphore(queue, frame_length);
        semaphore.acquire_many_owned(byte_count).await.expect("the semaphore is never closed")
    }

    pub fn get_used_bytes(&self) -> usize {
        let queues = CAPACITY_BYTES.iter().zip(&self.0);
        queues.map(|(capacity, semaphore)| capacity - semaphore.available_permits()).sum()
    }

    /// A frame larger than the capacity takes all of it.
    fn select_semaphore(&self, queue: Queue, frame_length: usize) -> (Arc<Semaphore>, u32) {
        let byte_count = (frame_length + PACKET_OVERHEAD_BYTES).min(CAPACITY_BYTES[queue as usize]);
        (self.0[queue as usize].clone(), byte_count as u32)
    }
}
