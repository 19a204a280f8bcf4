//! Connections that carry concurrent requests.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, oneshot};
use veract_protocol::wire::{Envelope, Packet, Request, Response};
use veract_protocol::{Error, LaneId, NodeId, Registry, Result, decode, encode};
use veract_transport::{Connector, FrameReceiver, FrameSender, TransportError};

/// A node closes a connection whose unread responses exceed its queue, so large ones are limited.
const MAX_BULK_REQUESTS: usize = 8;
const MAX_INTERACTIVE_REQUESTS: usize = 1_024;
const MAX_WAITING_REQUESTS: usize = 16_384;
/// A request waits while this much is queued on its connection.
const MAX_QUEUED_BYTES: usize = 8 << 20;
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
            | Request::ReadBlocks { .. }
            | Request::GetCursors { .. }
            | Request::GetBlob(_)
            | Request::GetObjects(_)
            | Request::UploadModule(_)
            | Request::UploadSignedModule(..)
            | Request::SubmitFraudProof(_) => Self::Bulk,
            Request::WaitForSlot { .. } => Self::Waiting,
            _ => Self::Interactive,
        }
    }
}

pub(crate) fn encode_frame(lane: LaneId, packet: Packet) -> Bytes {
    encode(&Envelope { source_lane: lane, target_lane: lane, packet }).into()
}

/// Opens a connection on which the peer has proved the registered key of `node`.
pub(crate) async fn dial_node(
    registry: &Registry,
    node: NodeId,
) -> Result<(FrameSender, FrameReceiver)> {
    let node = registry.get_node(node)?;
    let connection =
        Connector::anonymous(registry.network_id()).connect(&node.address, node.public_key).await;
    connection
        .map_err(|error| Error::Unavailable(format!("cannot connect to {}: {error}", node.address)))
}

fn convert_error(error: TransportError) -> Error {
    Error::Unavailable(error.to_string())
}

/// The callers that wait for a response; `None` once the connection has closed.
type Waiters = Mutex<Option<HashMap<u64, oneshot::Sender<Result<Response>>>>>;

struct Connection {
    sender: FrameSender,
    waiters: Arc<Waiters>,
    request_permits: Semaphore,
    next_request_id: AtomicU64,
}

impl Connection {
    async fn open(registry: &Registry, node: NodeId, class: TrafficClass) -> Result<Self> {
        let (sender, receiver) = dial_node(registry, node).await?;
        let waiters = Arc::new(Mutex::new(Some(HashMap::default())));
        tokio::spawn(read_responses(receiver, waiters.clone()));
        let request_permits = Semaphore::new(match class {
            TrafficClass::Interactive => MAX_INTERACTIVE_REQUESTS,
            TrafficClass::Bulk => MAX_BULK_REQUESTS,
            TrafficClass::Waiting => MAX_WAITING_REQUESTS,
        });
        Ok(Self { sender, waiters, request_permits, next_request_id: AtomicU64::new(0) })
    }

    async fn send_packet(&self, lane: LaneId, packet: Packet) -> Result<()> {
        self.sender.wait_until_drained(MAX_QUEUED_BYTES).await.map_err(convert_error)?;
        self.sender.send(encode_frame(lane, packet)).map_err(convert_error)
    }

    async fn send_request(&self, lane: LaneId, request: Request) -> Result<Response> {
        let closed = || convert_error(TransportError::Closed);
        let _permit = self.request_permits.acquire().await;
        let id = self.next_request_id.fetch_add(1, Ordering::Relaxed);
        let (waiter, response) = oneshot::channel();
        self.waiters.lock().as_mut().ok_or_else(closed)?.insert(id, waiter);
        let _guard = WaiterGuard { waiters: &self.waiters, id };
        self.send_packet(lane, Packet::Request { id, request: Box::new(request) }).await?;
        response.await.map_err(|_| closed())?
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.sender.close();
    }
}

/// Removes the waiter of a cancelled request.
struct WaiterGuard<'a> {
    waiters: &'a Waiters,
    id: u64,
}

impl Drop for WaiterGuard<'_> {
    fn drop(&mut self) {
        take_waiter(self.waiters, self.id);
    }
}

fn take_waiter(waiters: &Waiters, id: u64) -> Option<oneshot::Sender<Result<Response>>> {
    waiters.lock().as_mut()?.remove(&id)
}

async fn read_responses(mut receiver: FrameReceiver, waiters: Arc<Waiters>) {
    while let Ok(frame) = receiver.receive().await {
        // Each decoding task holds a reference, so the count bounds the frames in memory.
        if frame.len() > MAX_INLINE_DECODE_BYTES && Arc::strong_count(&waiters) <= MAX_BULK_REQUESTS
        {
            let waiters = waiters.clone();
            tokio::task::spawn_blocking(move || deliver_response(&frame, &waiters));
        } else {
            deliver_response(&frame, &waiters);
        }
    }
    waiters.lock().take();
}

fn deliver_response(frame: &[u8], waiters: &Waiters) {
    if let Ok(Envelope { packet: Packet::Response { id, response }, .. }) = decode(frame)
        && let Some(waiter) = take_waiter(waiters, id)
    {
        // The caller may have been cancelled meanwhile.
        let _ = waiter.send(*response);
    }
}

/// Locked while dialing, so that concurrent callers share one connection.
type ConnectionCell = Arc<tokio::sync::Mutex<Option<Arc<Connection>>>>;

/// Opens connections on demand and replaces closed ones.
#[derive(Default)]
pub(super) struct ConnectionPool {
    cells: Mutex<HashMap<(NodeId, TrafficClass), ConnectionCell>>,
}

impl ConnectionPool {
    pub async fn send_request(
        &self,
        registry: &Registry,
        node: NodeId,
        lane: LaneId,
        request: Request,
    ) -> Result<Response> {
        let connection =
            self.get_connection(registry, node, TrafficClass::from_request(&request)).await?;
        connection.send_request(lane, request).await
    }

    /// Sends a packet that has no response.
    pub async fn send_packet(
        &self,
        registry: &Registry,
        node: NodeId,
        lane: LaneId,
        packet: Packet,
    ) -> Result<()> {
        self.get_connection(registry, node, TrafficClass::Bulk)
            .await?
            .send_packet(lane, packet)
            .await
    }

    async fn get_connection(
        &self,
        registry: &Registry,
        node: NodeId,
        class: TrafficClass,
    ) -> Result<Arc<Connection>> {
        let cell = self.cells.lock().entry((node, class)).or_default().clone();
        let mut cell = cell.lock().await;
        if let Some(connection) =
            cell.as_ref().filter(|connection| connection.sender.check_open().is_ok())
        {
            return Ok(connection.clone());
        }
        // Boxed, so that the handshake's state does not enlarge the future of every request.
        let connection = Box::pin(Connection::open(registry, node, class)).await?;
        Ok(cell.insert(Arc::new(connection)).clone())
    }
}
