//! The single connection between this node and one other, whichever of them dialed it.
//!
//! One task dials, accepts, reads and reports disconnects in sequence, so frames of an old
//! connection never follow its disconnect. When both nodes dial at once, the connection dialed by
//! the lower node id is kept.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};
use veract_protocol::{Backoff, MILLISECOND, NodeId};
use veract_state_machine::Peer;

use super::{Endpoint, LinkHistory};
use crate::budget::Reservation;
use crate::error::{Refusal, TransportError};
use crate::handshake::{Connection, Request};
use crate::receiver::FrameReceiver;
use crate::sender::FrameSender;

/// The maximum bounds the delay until a node that is back, or a healed partition, is noticed.
const DIAL_BACKOFF: Backoff = Backoff::new(10 * MILLISECOND, 500 * MILLISECOND);
/// The attempt after which the delay reaches half of that maximum.
const WARNING_ATTEMPT_COUNT: u32 = 6;
/// How long a node whose dial lost the tie-break waits for the peer's dial.
const DUPLICATE_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_PENDING_REQUESTS: usize = 4;

pub(super) struct Link {
    state: Mutex<State>,
    /// Signalled when a frame is queued without a connection.
    demand: Notify,
    requests: mpsc::Sender<Box<Request>>,
    pub history: Mutex<LinkHistory>,
}

struct State {
    /// Replaced just before each disconnect is reported.
    sender: FrameSender,
    is_connected: bool,
}

impl State {
    fn new(endpoint: &Endpoint) -> Self {
        let sender = FrameSender::new(endpoint.limits.node_queue_bytes, Reservation::default());
        Self { sender, is_connected: false }
    }
}

impl Link {
    pub fn start(endpoint: Arc<Endpoint>, peer: NodeId) -> Arc<Self> {
        let (request_sender, requests) = mpsc::channel(MAX_PENDING_REQUESTS);
        let state = Mutex::new(State::new(&endpoint));
        let link = Arc::new(Self {
            state,
            demand: Notify::new(),
            requests: request_sender,
            history: Mutex::default(),
        });
        let runtime = endpoint.select_runtime(peer);
        let task = LinkTask { endpoint, peer, link: link.clone(), nonce: 0, attempt_count: 0 };
        runtime.spawn(task.run(requests));
        link
    }

    /// Queues `frame`, and returns the sender to flush if the link is connected. The lock is held
    /// throughout, so that a discarded frame always precedes a disconnect report.
    pub fn enqueue(&self, frame: Bytes) -> Option<FrameSender> {
        let state = self.state.lock();
        let is_queued = state.sender.enqueue(frame).is_ok();
        if !state.is_connected {
            self.demand.notify_one();
        }
        (is_queued && state.is_connected).then(|| state.sender.clone())
    }

    pub fn find_connected_sender(&self) -> Option<FrameSender> {
        let state = self.state.lock();
        state.is_connected.then(|| state.sender.clone())
    }

    /// Passes an inbound connection from the peer to the link's task, or drops it if several wait.
    pub fn offer_request(&self, request: Request) {
        let _ = self.requests.try_send(Box::new(request));
    }

    async fn wait_for_demand(&self) -> Result<(), TransportError> {
        let sender = self.state.lock().sender.clone();
        while sender.get_queued_bytes() == 0 {
            sender.check_open()?;
            self.demand.notified().await;
        }
        Ok(())
    }
}

type Requests = mpsc::Receiver<Box<Request>>;

struct LinkTask {
    endpoint: Arc<Endpoint>,
    peer: NodeId,
    link: Arc<Link>,
    /// Identifies this side's attempts since the last disconnect.
    nonce: u64,
    /// The attempts since the last working connection, from which the delay before the next dial follows.
    /// Inbound connections are accepted meanwhile.
    attempt_count: u32,
}

impl LinkTask {
    async fn run(mut self, mut requests: Requests) {
        let mut replacement: Option<Box<Request>> = None;
        loop {
            self.nonce = veract_protocol::generate_nonce();
            let connection = match replacement.take() {
                Some(request) => request.accept(self.nonce).await,
                None => self.establish_connection(&mut requests).await,
            };
            self.attempt_count = self.attempt_count.saturating_add(1);
            self.link.history.lock().dial_failure_time =
                connection.is_err().then(std::time::Instant::now);
            match connection {
                Ok(connection) => {
                    replacement = self.serve_connection(connection, &mut requests).await
                }
                Err(error) => self.log_dial_failure(&error),
            }
            *self.link.state.lock() = State::new(&self.endpoint);
            self.endpoint.handler.handle_disconnect(Peer::Node(self.peer));
        }
    }

    /// Warns once per outage, when it has lasted longer than nodes take to start together.
    fn log_dial_failure(&self, error: &TransportError) {
        if self.attempt_count == WARNING_ATTEMPT_COUNT {
            tracing::warn!(peer = self.peer.0, %error, "cannot connect to node");
        } else {
            tracing::debug!(peer = self.peer.0, %error, "cannot connect to node");
        }
    }

    /// Waits for an inbound connection, and dials once a frame is queued and the backoff is over.
    async fn establish_connection(
        &self,
        requests: &mut Requests,
    ) -> Result<Connection, TransportError> {
        let delay = (self.attempt_count.checked_sub(1))
            .map_or(Duration::ZERO, |count| DIAL_BACKOFF.get_duration(count));
        let dial_time = Instant::now() + delay.mul_f32(rand::random_range(0.5..1.0));
        let dial_due = async {
            tokio::time::sleep_until(dial_time).await;
            self.link.wait_for_demand().await
        };
        tokio::select! {
            biased;
            Some(request) = requests.recv() => return request.accept(self.nonce).await,
            result = dial_due => result?,
        }
        let mut dial = Box::pin(self.dial_peer());
        loop {
            tokio::select! {
                result = &mut dial => return result,
                Some(request) = requests.recv() => {
                    if self.peer < self.endpoint.node {
                        return request.accept(self.nonce).await;
                    }
                    request.refuse(Refusal::DuplicateConnection).await;
                }
            }
        }
    }

    async fn dial_peer(&self) -> Result<Connection, TransportError> {
        let contact = self.endpoint.handler.find_contact(self.peer);
        let contact = contact.ok_or(TransportError::UnregisteredNode(self.peer))?;
        let result = self.endpoint.connector.dial(&contact.address, contact.key, self.nonce).await;
        if let Err(TransportError::Refused(Refusal::UnregisteredKey)) = result {
            self.endpoint.handler.handle_key_refusal(self.peer);
        }
        if let Err(TransportError::Refused(Refusal::DuplicateConnection)) = result {
            sleep(DUPLICATE_TIMEOUT).await;
        }
        result
    }

    /// Uses `connection` until it fails, or until the peer replaces it with the returned request.
    async fn serve_connection(
        &mut self,
        connection: Connection,
        requests: &mut Requests,
    ) -> Option<Box<Request>> {
        let Connection { mut receiver, peer_link_nonce } = connection;
        let start_time = Instant::now();
        let sender = {
            let mut state = self.link.state.lock();
            state.is_connected = true;
            state.sender.clone()
        };
        if let Some(frame) = self.endpoint.handler.build_first_frame(self.peer) {
            sender.enqueue_first(frame);
        }
        let session = receiver.session.clone();
        sender.attach_session(session.clone(), self.endpoint.worker_runtime.clone());
        let mut worker_task = JoinSet::new();
        let (error, replacement) = tokio::select! {
            Err(error) = self.read_frames(&mut receiver, &mut worker_task) => {
                (error, None)
            }
            error = session.detect_stalls() => (error, None),
            request = wait_for_replacement(requests, peer_link_nonce) => {
                (TransportError::Closed, request)
            }
        };
        tracing::info!(peer = self.peer.0, %error, "node disconnected");
        sender.close_with(error);
        // No frame may follow the report of the disconnect.
        worker_task.shutdown().await;
        self.link.history.lock().replacement_count += u64::from(replacement.is_some());
        self.endpoint.counters.node_disconnects.fetch_add(1, Ordering::Relaxed);
        if start_time.elapsed() > Duration::from_micros(DIAL_BACKOFF.max_delay) {
            self.attempt_count = 0;
        }
        replacement
    }

    /// Delivers frames until the connection fails. `worker_task` holds at most one delivery.
    async fn read_frames(
        &self,
        receiver: &mut FrameReceiver,
        worker_task: &mut JoinSet<Result<(), TransportError>>,
    ) -> Result<Infallible, TransportError> {
        let source = Peer::Node(self.peer);
        loop {
            let frames = receiver.receive_batch().await?;
            if self.endpoint.handler.has_time_for_frames(frames.iter().map(Bytes::len).sum()) {
                self.endpoint.deliver_frames(source, frames).await?;
                continue;
            }
            let endpoint = self.endpoint.clone();
            let delivery = async move { endpoint.deliver_frames(source, frames).await };
            worker_task.spawn_on(delivery, &self.endpoint.worker_runtime);
            let outcome = worker_task.join_next().await.and_then(Result::ok);
            outcome.unwrap_or(Err(TransportError::Closed))?;
        }
    }
}

/// Returns the first request made after the peer gave up the current connection. One with the same
/// nonce is the late half of a simultaneous dial.
async fn wait_for_replacement(requests: &mut Requests, current_nonce: u64) -> Option<Box<Request>> {
    loop {
        let request = requests.recv().await?;
        if request.connection.peer_link_nonce != current_nonce {
            return Some(request);
        }
        request.refuse(Refusal::DuplicateConnection).await;
    }
}
