//! A stream of messages: Python queues them, and a call yields their outcomes in pages.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use parking_lot::Mutex;
use pyo3::prelude::*;
use tokio::sync::{Notify, mpsc};
use tokio::task::JoinSet;
use veract_client::{
    AssignedMessage, Client, Completion, Event, EventKind, SlotInterfaces, StreamOptions,
};
use veract_protocol::{Bytes, ClientMessage, ProcessId};

use crate::call::Call;
use crate::failure::{Failure, Result};
use crate::input::{Data, Parsed};
use crate::key::SecretKey;
use crate::message::SignedMessage;
use crate::records::{build_cascade, build_entry};
use crate::value::{Value, record};

/// The limit of the payloads that wait for the stream's capacity.
const MAX_QUEUED_BYTES: usize = 16 << 20;
/// Python converts one page while the stream refills.
const MAX_PAGE_SIZE: usize = 512;

enum Item {
    Signed(ClientMessage),
    /// The task signs it, so that the message does not expire in the queue.
    Unsigned(veract_protocol::SecretKey, ProcessId, Bytes),
}

/// The messages without an outcome, by index.
type InFlight = Mutex<HashMap<u64, ClientMessage>>;

#[pyclass(frozen, module = "veract._native")]
pub struct StreamInput {
    items: mpsc::UnboundedSender<(Item, usize)>,
    queued_bytes: Arc<AtomicUsize>,
    wake_request: Arc<Notify>,
}

impl StreamInput {
    pub fn open(client: Client, options: StreamOptions) -> Result<(Self, Call)> {
        let (items, mut queue) = mpsc::unbounded_channel();
        let input = Self { items, queued_bytes: Arc::default(), wake_request: Arc::default() };
        let wake_request = input.wake_request.clone();
        let (queued_bytes, in_flight) = (input.queued_bytes.clone(), Arc::<InFlight>::default());
        let (submitter, mut events) = client.open_stream(options);
        let submitted = in_flight.clone();
        let submit_items = async move {
            let mut index = 0;
            while let Some((item, byte_count)) = queue.recv().await {
                let message = match item {
                    Item::Signed(message) => message,
                    Item::Unsigned(key, process, payload) => {
                        submitter.wait_for_capacity(byte_count).await;
                        client.get_recent_registry().await;
                        client.sign_message(&key, process, payload)
                    }
                };
                submitted.lock().insert(index, message.clone());
                submitter.submit(message, index).await;
                queued_bytes.fetch_sub(byte_count, Relaxed);
                index += 1;
            }
        };
        let call = Call::start(|emitter| async move {
            // Dropping the set aborts its task.
            let mut tasks = JoinSet::new();
            tasks.spawn(submit_items);
            let mut collector = Collector { options, in_flight, assigned: HashMap::new() };
            // Each outcome frees its capacity at once, so no queued message waits for a slow reader.
            // Python bounds this channel, because it counts the messages that it has not read.
            let (outcome_sender, mut outcomes) = mpsc::unbounded_channel();
            let collect_outcomes = async move {
                while let Some(event) = events.receive().await {
                    collector.apply_event(event).map(|outcome| outcome_sender.send(outcome));
                }
            };
            let emit_pages = async {
                loop {
                    let mut page = Vec::new();
                    tokio::select! {
                        count = outcomes.recv_many(&mut page, MAX_PAGE_SIZE) => if count == 0 { return },
                        () = wake_request.notified() => {}
                    }
                    emitter.emit_value(Value::List(page)).await;
                }
            };
            tokio::join!(collect_outcomes, emit_pages);
            Ok(Value::None)
        })?;
        Ok((input, call))
    }

    fn push_item(&self, item: Item, byte_count: usize) {
        self.queued_bytes.fetch_add(byte_count, Relaxed);
        // The call reports the end of its task.
        _ = self.items.send((item, byte_count));
    }
}

#[pymethods]
impl StreamInput {
    fn push_signed(&self, message: &SignedMessage) {
        self.push_item(Item::Signed(message.0.clone()), message.0.body.payload.len());
    }

    fn push_unsigned(&self, key: &SecretKey, process: Parsed<ProcessId>, payload: Data) {
        let byte_count = payload.0.len();
        self.push_item(Item::Unsigned(key.0.clone(), process.0, payload.0), byte_count);
    }

    /// Returns the size of `payload`, or the error that `push_unsigned` would raise.
    #[staticmethod]
    fn measure_unsigned(process: Parsed<ProcessId>, payload: Data) -> usize {
        _ = process;
        payload.0.len()
    }

    /// Makes the call yield a page, which may be empty.
    fn wake_reader(&self) {
        self.wake_request.notify_one();
    }

    fn is_full(&self) -> bool {
        self.queued_bytes.load(Relaxed) >= MAX_QUEUED_BYTES
    }
}

struct Collector {
    options: StreamOptions,
    in_flight: Arc<InFlight>,
    assigned: HashMap<u64, AssignedMessage>,
}

impl Collector {
    /// Returns the outcome of the message, if `event` is its last.
    fn apply_event(&mut self, Event { tag, kind, .. }: Event) -> Option<Value> {
        let (entry, cascade, error) = match kind {
            EventKind::Assigned(assigned) if self.options.completion == Completion::Settled => {
                self.assigned.insert(tag, assigned);
                return None;
            }
            EventKind::Assigned(assigned) => {
                (Some(build_entry(assigned.entry(), None, &Default::default())), None, None)
            }
            EventKind::Settled(cascade) => {
                let assigned = self.assigned.remove(&tag).expect("its assignment came first");
                let interfaces = SlotInterfaces::default();
                (None, Some(build_cascade(assigned.entry(), &cascade, &interfaces)), None)
            }
            EventKind::Failed(error) => {
                let entry = self
                    .assigned
                    .remove(&tag)
                    .map(|item| build_entry(item.entry(), None, &Default::default()));
                (entry, None, Some(error))
            }
        };
        let message = self.in_flight.lock().remove(&tag).expect("a message has one last event");
        let error = error.map(|error| Failure::from(error).with_message(message));
        Some(record!(Submission(tag, entry, cascade, error)))
    }
}
