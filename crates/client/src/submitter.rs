//! The two halves of a stream.

use std::sync::Arc;
use std::time::Instant;

use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use veract_protocol::{ClientMessage, MessageId};

use crate::stream::{QueuedEvent, Subscriber};
use crate::{Client, Completion, Event, StreamOptions};

/// A message uses one more unit of a stream's capacity for each this many payload bytes.
const BYTES_PER_CAPACITY_UNIT: usize = 4 << 10;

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
        let StreamOptions { completion, timeout, .. } = self.options;
        let permit = self.acquire_capacity(message.body.payload.len()).await;
        if completion == Completion::Settled {
            // The registry at submission decides which committees count.
            self.client.prepare_submission(message.target.shard()).await;
        }
        let registry = self.client.load_shard(message.target.shard()).await;
        let subscriber = Subscriber {
            completion,
            submitted_at: Instant::now(),
            timeout,
            message_id,
            tag,
            events: self.events.clone(),
            permit,
        };
        self.client.dispatch_message(registry, message, subscriber);
        message_id
    }

    /// Waits until the stream has the capacity for a message of `payload_bytes`. A single sender that
    /// signs only then has no message expire while the stream is full.
    pub async fn wait_for_capacity(&self, payload_bytes: usize) {
        drop(self.acquire_capacity(payload_bytes).await);
    }

    async fn acquire_capacity(&self, payload_bytes: usize) -> OwnedSemaphorePermit {
        let unit_count =
            (1 + payload_bytes / BYTES_PER_CAPACITY_UNIT).min(self.options.capacity as usize);
        let permit = self.capacity.clone().acquire_many_owned(unit_count as u32).await;
        permit.expect("the semaphore is never closed")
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

    /// Returns an event that has already happened, if there is one.
    pub fn try_receive(&mut self) -> Option<Event> {
        self.0.try_recv().ok().map(|(event, _)| event)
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
