//! Connections that carry concurrent requests.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use foldhash::HashMap;
use futures::future::{BoxFuture, FutureExt, Shared};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use veract_packets::{Envelope, Packet, Request, Response};
use veract_protocol::{Error, LaneId, NodeId, Registry, Result, decode, encode};
use veract_transport::{FrameReceiver, FrameSender, TransportError};

use super::DEFAULT_TIMEOUT;
use super::peer::Peers;

/// A node closes a connection whose unread responses exceed its queue, so large ones are limited.
const MAX_BULK_REQUESTS: usize = 8;
const MAX_INTERACTIVE_REQUESTS: usize = 1_024;
const MAX_WAITING_REQUESTS: usize = 16_384;
/// A request waits while this much is queued on its connection.
const MAX_QUEUED_BYTES: usize = 8 << 20;
/// A request leaves the queue of a full window once the node has answered nothing for this long.
const QUEUE_STALL_TIMEOUT: Duration = Duration::from_secs(1);
/// Larger responses are decoded on a task of their own.
const MAX_INLINE_DECODE_BYTES: usize = 64 << 10;

/// Each class has its own connection to a node, so a status poll never waits behind a log page.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum TrafficClass {
    Interactive,
    Bulk,
    /// Requests that a node holds until an event.
    Waiting,
}

impl TrafficClass {
    pub fn from_request(request: &Request) -> Self {
        match request {
            Request::ReadLog { .. }
            | Request::ReadFeed { .. }
            | Request::ReadFeedPage(_)
            | Request::ReadBlocks { .. }
            | Request::GetCursors { .. }
            | Request::GetBlob(_)
            | Request::GetObjects(_)
            | Request::UploadModule(_)
            | Request::UploadSignedModule(..)
            | Request::RepeatRevocations(_)
            | Request::SubmitFraudProof(_) => Self::Bulk,
            Request::WaitForSlot { .. } => Self::Waiting,
            _ => Self::Interactive,
        }
    }
}

pub(crate) fn encode_frame(lane: LaneId, packet: Packet) -> Bytes {
    encode(&Envelope { source_lane: lane, target_lane: lane, packet }).into()
}

fn convert_error(error: TransportError) -> Error {
    Error::Unavailable(error.to_string())
}

/// A request at the node. It stays in the window until its response, even if its caller has left,
/// because the node still works on it.
struct Waiter {
    response: oneshot::Sender<Result<Response>>,
    sent_at: Instant,
    _permit: OwnedSemaphorePermit,
}

/// The state that a connection shares with its reading task.
struct Exchanges {
    /// `None` once the connection has closed.
    waiters: Mutex<Option<HashMap<u64, Waiter>>>,
    /// When the connection opened, or last delivered a response.
    progressed_at: Mutex<Instant>,
    /// When a response that is still incomplete last grew.
    chunk_received_at: Mutex<Option<Instant>>,
    /// Present if response times are samples of the node's round trip.
    estimator: Option<(Peers, NodeId)>,
}

pub(super) struct Connection {
    sender: FrameSender,
    exchanges: Arc<Exchanges>,
    window: Arc<Semaphore>,
    /// Held by the first queued request, so that a long queue has one timer.
    stall_watch: tokio::sync::Mutex<()>,
    next_request_id: AtomicU64,
}

impl Connection {
    async fn open(
        peers: Peers,
        registry: Arc<Registry>,
        node: NodeId,
        class: TrafficClass,
    ) -> Result<Arc<Self>> {
        let (sender, receiver) = peers.dial_node(&registry, node).await?;
        let exchanges = Arc::new(Exchanges {
            waiters: Mutex::new(Some(HashMap::default())),
            progressed_at: Mutex::new(Instant::now()),
            chunk_received_at: Mutex::default(),
            estimator: (class == TrafficClass::Interactive).then_some((peers, node)),
        });
        tokio::spawn(exchanges.clone().read_responses(receiver));
        let window = Arc::new(Semaphore::new(match class {
            TrafficClass::Interactive => MAX_INTERACTIVE_REQUESTS,
            TrafficClass::Bulk => MAX_BULK_REQUESTS,
            TrafficClass::Waiting => MAX_WAITING_REQUESTS,
        }));
        Ok(Arc::new(Self {
            sender,
            exchanges,
            window,
            stall_watch: Default::default(),
            next_request_id: AtomicU64::new(0),
        }))
    }

    /// Returns `None` unless a part of a response has arrived.
    pub fn get_last_chunk_time(&self) -> Option<Instant> {
        *self.exchanges.chunk_received_at.lock()
    }

    pub async fn send_packet(&self, lane: LaneId, packet: Packet) -> Result<()> {
        self.sender.wait_until_drained(MAX_QUEUED_BYTES).await.map_err(convert_error)?;
        self.sender.send(encode_frame(lane, packet)).map_err(convert_error)
    }

    /// Waits for room in the window, for as long as the node keeps answering other requests.
    pub async fn reserve_window(self: Arc<Self>) -> Result<Reservation> {
        let permit = tokio::select! {
            biased;
            permit = self.window.clone().acquire_owned() => permit.expect("the semaphore is never closed"),
            () = self.wait_for_stall() => {
                return Err(Error::Overloaded("the node answers none of its requests".to_owned()));
            }
        };
        self.sender.wait_until_drained(MAX_QUEUED_BYTES).await.map_err(convert_error)?;
        Ok(Reservation { connection: self, permit })
    }

    async fn wait_for_stall(&self) {
        let queued_at = Instant::now();
        let _guard = self.stall_watch.lock().await;
        let get_silent_time = || self.exchanges.progressed_at.lock().max(queued_at).elapsed();
        while let Some(delay) = QUEUE_STALL_TIMEOUT.checked_sub(get_silent_time()) {
            tokio::time::sleep(delay).await;
        }
    }

    async fn send_request(
        &self,
        lane: LaneId,
        request: Request,
        permit: OwnedSemaphorePermit,
    ) -> Result<Response> {
        let closed =
            || convert_error(self.sender.check_open().err().unwrap_or(TransportError::Closed));
        let id = self.next_request_id.fetch_add(1, Ordering::Relaxed);
        let (response, receiver) = oneshot::channel();
        let waiter = Waiter { response, sent_at: Instant::now(), _permit: permit };
        self.exchanges.waiters.lock().as_mut().ok_or_else(closed)?.insert(id, waiter);
        let frame = encode_frame(lane, Packet::Request { id, request: Box::new(request) });
        self.sender.send(frame).map_err(convert_error)?;
        let mut guard = WaiterGuard { exchanges: &self.exchanges, id, receiver: Some(receiver) };
        let response = guard.receiver.as_mut().expect("it was just set").await;
        guard.receiver = None;
        response.map_err(|_| closed())?
    }
}

/// Room for one request in a connection's window.
pub(super) struct Reservation {
    connection: Arc<Connection>,
    permit: OwnedSemaphorePermit,
}

impl Reservation {
    pub async fn send_request(self, lane: LaneId, request: Request) -> Result<Response> {
        self.connection.send_request(lane, request, self.permit).await
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.sender.close();
    }
}

/// Removes the waiter of a cancelled request that the node never answers.
struct WaiterGuard<'a> {
    exchanges: &'a Arc<Exchanges>,
    id: u64,
    receiver: Option<oneshot::Receiver<Result<Response>>>,
}

impl Drop for WaiterGuard<'_> {
    fn drop(&mut self) {
        let Some(receiver) = self.receiver.take() else { return };
        let (exchanges, id) = (self.exchanges.clone(), self.id);
        match Handle::try_current() {
            Ok(runtime) => drop(runtime.spawn(async move {
                drop(tokio::time::timeout(DEFAULT_TIMEOUT, receiver).await);
                exchanges.take_waiter(id);
            })),
            Err(_) => drop(exchanges.take_waiter(id)),
        }
    }
}

impl Exchanges {
    fn take_waiter(&self, id: u64) -> Option<Waiter> {
        self.waiters.lock().as_mut()?.remove(&id)
    }

    async fn read_responses(self: Arc<Self>, mut receiver: FrameReceiver) {
        let decoders = Arc::new(Semaphore::new(MAX_BULK_REQUESTS));
        let record_chunk = || *self.chunk_received_at.lock() = Some(Instant::now());
        while let Ok(frame) = receiver.receive_with_progress(&record_chunk).await {
            *self.chunk_received_at.lock() = None;
            if frame.len() > MAX_INLINE_DECODE_BYTES
                && let Ok(permit) = decoders.clone().try_acquire_owned()
            {
                let exchanges = self.clone();
                tokio::task::spawn_blocking(move || {
                    (exchanges.deliver_response(&frame), drop(permit))
                });
            } else {
                self.deliver_response(&frame);
            }
        }
        self.waiters.lock().take();
    }

    fn deliver_response(&self, frame: &[u8]) {
        if let Ok(Envelope { packet: Packet::Response { id, response }, .. }) = decode(frame)
            && let Some(waiter) = self.take_waiter(id)
        {
            let now = Instant::now();
            *self.progressed_at.lock() = now;
            if let Some((peers, node)) = &self.estimator {
                peers.record_response(*node, now - waiter.sent_at);
            }
            // The caller may have been cancelled meanwhile.
            let _ = waiter.response.send(*response);
        }
    }
}

/// Concurrent callers share one attempt to connect, which continues if they are cancelled.
pub(super) type Dial = Shared<BoxFuture<'static, Result<Arc<Connection>>>>;

/// Opens connections on demand and replaces closed ones.
pub(super) struct ConnectionPool {
    peers: Peers,
    dials: Mutex<HashMap<(NodeId, TrafficClass), Dial>>,
}

impl ConnectionPool {
    pub fn new(peers: Peers) -> Self {
        Self { peers, dials: Mutex::default() }
    }

    pub fn get_connection(
        &self,
        registry: &Arc<Registry>,
        node: NodeId,
        class: TrafficClass,
    ) -> Dial {
        let is_usable = |dial: &&Dial| {
            dial.peek().is_none_or(|outcome| {
                outcome.as_ref().is_ok_and(|connection| connection.sender.check_open().is_ok())
            })
        };
        let mut dials = self.dials.lock();
        if let Some(dial) = dials.get(&(node, class)).filter(is_usable) {
            return dial.clone();
        }
        let dial =
            Connection::open(self.peers.clone(), registry.clone(), node, class).boxed().shared();
        tokio::spawn(dial.clone());
        dials.insert((node, class), dial.clone());
        dial
    }
}
