//! The streaming API: many signed messages in flight, with an event for each step of each.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use veract_protocol::{Assignment, ClientMessage, HashedEntry, MessageId, ProposalSlice, Slot};

use crate::pruning::prune_batches;
use crate::{Cascade, Client, ClientError};

/// A message uses one more unit of a stream's capacity for each this many payload bytes.
const BYTES_PER_CAPACITY_UNIT: usize = 4 << 10;

/// The step after which the client stops following a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Completion {
    Assigned,
    Settled,
}

#[derive(Clone, Copy, Debug)]
pub struct StreamOptions {
    pub completion: Completion,
    /// The most messages between submission and the receipt of their last event. Each 4 KiB of
    /// payload counts as one more message.
    pub capacity: u32,
    /// Time from submission until a message that has not completed fails.
    pub timeout: Duration,
}

impl Default for StreamOptions {
    fn default() -> Self {
        Self {
            completion: Completion::Settled,
            capacity: 65_536,
            timeout: Duration::from_secs(120),
        }
    }
}

/// A message's entry in a verified assignment.
#[derive(Clone, Debug)]
pub struct AssignedMessage {
    assignment: Arc<Assignment>,
    index: usize,
}

impl AssignedMessage {
    /// Returns every entry of `assignment`, which the caller has verified.
    pub(crate) fn split_assignment(assignment: Arc<Assignment>) -> impl Iterator<Item = Self> {
        (0..assignment.slice.entries.items.len())
            .map(move |index| Self { assignment: assignment.clone(), index })
    }

    pub fn entry(&self) -> &HashedEntry {
        &self.assignment.slice.entries.items[self.index].1
    }

    pub fn slot(&self) -> Slot {
        self.entry().slot
    }

    /// Returns the proofs for `messages`. Those of one proposal share one, with its signatures.
    pub fn build_proofs(messages: &[Self]) -> Vec<Assignment> {
        let items = messages.iter().map(|message| (&*message.assignment, message.index));
        prune_batches(
            items,
            |assignment| &assignment.slice.entries,
            |whole, keep| {
                let entries = whole.slice.entries.filter_map(HashedEntry::log_hash, keep)?;
                Some(Assignment {
                    slice: ProposalSlice { entries, ..whole.slice },
                    proof: whole.proof.clone(),
                })
            },
        )
    }

    /// Returns the proof for this message alone.
    pub fn to_assignment(&self) -> Assignment {
        self.assignment
            .extract_message(self.entry().message_id())
            .expect("the verified assignment holds the entry")
    }
}

#[derive(Debug)]
pub struct Event {
    /// The value given to [`Submitter::submit`].
    pub tag: u64,
    pub message_id: MessageId,
    /// When the client finished verifying this step.
    pub verified_at: Instant,
    pub kind: EventKind,
}

/// A message gets `Assigned`, then `Settled` under [`Completion::Settled`]. `Failed` ends it at any point.
#[derive(Clone, Debug)]
pub enum EventKind {
    Assigned(AssignedMessage),
    Settled(Cascade),
    Failed(ClientError),
}

/// A message's last event carries its share of the capacity, which bounds the event queue.
type QueuedEvent = (Event, Option<OwnedSemaphorePermit>);

/// Where the events of one submitted message go.
pub(crate) struct Subscriber {
    pub completion: Completion,
    pub submitted_at: Instant,
    pub timeout: Duration,
    pub message_id: MessageId,
    tag: u64,
    events: mpsc::UnboundedSender<QueuedEvent>,
    permit: OwnedSemaphorePermit,
}

impl Subscriber {
    pub fn is_cancelled(&self) -> bool {
        self.events.is_closed()
    }

    pub fn send_event(&self, kind: EventKind) {
        // Dropping the receiver cancels its messages.
        let _ = self.events.send((self.build_event(kind), None));
    }

    pub fn send_last_event(self, kind: EventKind) {
        let _ = self.events.send((self.build_event(kind), Some(self.permit)));
    }

    fn build_event(&self, kind: EventKind) -> Event {
        Event { tag: self.tag, message_id: self.message_id, verified_at: Instant::now(), kind }
    }
}

/// The sending half of a stream. Clones share its capacity and its receiver.
#[derive(Clone)]
pub struct Submitter {
    client: Client,
    options: StreamOptions,
    capacity: Arc<Semaphore>,
    events: mpsc::UnboundedSender<QueuedEvent>,
}

impl Submitter {
    /// Submits `message`, whose events carry `tag`. Concurrent messages may take slots in any order.
    ///
    /// This waits while the stream is full, so another task must be receiving the events.
    pub async fn submit(&self, message: ClientMessage, tag: u64) -> MessageId {
        let message_id = message.compute_id();
        let StreamOptions { completion, capacity, timeout } = self.options;
        let unit_count =
            (1 + message.body.payload.len() / BYTES_PER_CAPACITY_UNIT).min(capacity as usize);
        let permit = self.capacity.clone().acquire_many_owned(unit_count as u32).await;
        if completion == Completion::Settled {
            // The registry at submission decides which committees count.
            self.client.prepare_submission(message.target.shard()).await;
        }
        let subscriber = Subscriber {
            completion,
            submitted_at: Instant::now(),
            timeout,
            message_id,
            tag,
            events: self.events.clone(),
            permit: permit.expect("the semaphore is never closed"),
        };
        self.client.dispatch_message(message, subscriber);
        message_id
    }
}

/// The receiving half of a stream. Dropping it stops the retries of the stream's messages.
pub struct EventReceiver(mpsc::UnboundedReceiver<QueuedEvent>);

impl EventReceiver {
    /// Returns `None` once every [`Submitter`] is dropped and every message has had its last event.
    /// Cancelling the future loses nothing.
    pub async fn receive(&mut self) -> Option<Event> {
        self.0.recv().await.map(|(event, _)| event)
    }
}

impl Client {
    /// Opens a stream. All streams of a client share its connections and batches.
    pub fn open_stream(&self, mut options: StreamOptions) -> (Submitter, EventReceiver) {
        options.capacity = options.capacity.max(1);
        let (events, receiver) = mpsc::unbounded_channel();
        let capacity = Arc::new(Semaphore::new(options.capacity as usize));
        (Submitter { client: self.clone(), options, capacity, events }, EventReceiver(receiver))
    }
}
