//! The sending half of a connection.
//!
//! There is no writer task on the fast path. The thread that flushes becomes the writer: it
//! encrypts everything queued and writes it with one system call. Threads that flush meanwhile
//! return at once and leave their frames to it. A task takes over only when the socket buffer is
//! full or the backlog is long.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::Notify;

use crate::budget::Reservation;
use crate::error::TransportError;
use crate::frame::FrameQueue;
use crate::session::Session;

/// Plaintext bytes per system call.
const WRITE_BYTES: usize = 64 << 10;
/// System calls that a flushing thread makes before it leaves the rest to a task.
const MAX_INLINE_WRITES: usize = 4;

/// Sends frames in order without ever blocking. Clones share the connection, and any thread may
/// use them. Dropping the [`crate::FrameReceiver`] closes the connection.
#[derive(Clone)]
pub struct FrameSender(Arc<Shared>);

struct Shared {
    state: Mutex<State>,
    /// Signalled when the queue shrinks or the connection closes.
    progress: Notify,
}

struct State {
    queue: FrameQueue,
    /// `None` while an endpoint is still dialing.
    session: Option<Arc<Session>>,
    /// Writes backlogs. It is set with `session`.
    runtime: Option<Handle>,
    /// Whether a writer exists. It clears this only after it finds the queue empty.
    has_writer: bool,
    close_reason: Option<TransportError>,
    sent_bytes: u64,
}

impl State {
    fn check_open(&self) -> Result<(), TransportError> {
        let session_reason = self.session.as_ref().and_then(|session| session.get_close_reason());
        session_reason.or(self.close_reason.as_ref()).map_or(Ok(()), |reason| Err(reason.clone()))
    }
}

impl FrameSender {
    /// Creates a sender that queues frames until [`Self::attach_session`].
    pub(crate) fn new(queue_limit: usize, reservation: Reservation) -> Self {
        let state = State {
            queue: FrameQueue::new(queue_limit, reservation),
            session: None,
            runtime: None,
            has_writer: false,
            close_reason: None,
            sent_bytes: 0,
        };
        Self(Arc::new(Shared { state: Mutex::new(state), progress: Notify::new() }))
    }

    /// Starts writing to `session`, or closes it if this sender is already closed.
    pub(crate) fn attach_session(&self, session: Arc<Session>, runtime: Handle) {
        let mut state = self.0.state.lock();
        if let Some(reason) = &state.close_reason {
            session.close(reason.clone());
        }
        (state.session, state.runtime) = (Some(session), Some(runtime));
        drop(state);
        self.flush();
    }

    /// Queues `frame` until the next [`Self::flush`]. A full queue closes the connection, so the
    /// peer always receives a prefix of the frames sent.
    pub fn enqueue(&self, frame: Bytes) -> Result<(), TransportError> {
        let mut state = self.0.state.lock();
        state.check_open()?;
        let result = state.queue.push(frame);
        result.inspect_err(|error| self.close_locked(&mut state, error.clone()))
    }

    /// Queues `frame` ahead of all others. It must precede [`Self::attach_session`].
    pub(crate) fn enqueue_first(&self, frame: Bytes) {
        let mut state = self.0.state.lock();
        if let Err(error) = state.queue.push_first(frame) {
            self.close_locked(&mut state, error);
        }
    }

    /// Writes the queued frames. A failure surfaces at the receiver and at later sends.
    pub fn flush(&self) {
        let Some(session) = self.claim_writer() else { return };
        match self.write_inline(&session) {
            Ok(None) => {}
            Ok(Some(unwritten)) => {
                let (sender, runtime) = (self.clone(), self.0.state.lock().runtime.clone());
                runtime.expect("a session is attached").spawn(async move {
                    if let Err(error) = sender.write_backlog(&session, unwritten).await {
                        sender.close_with(error.into());
                    }
                });
            }
            Err(error) => self.close_with(error.into()),
        }
    }

    /// [`Self::enqueue`], then [`Self::flush`].
    pub fn send(&self, frame: Bytes) -> Result<(), TransportError> {
        self.enqueue(frame).map(|()| self.flush())
    }

    /// Returns the number of bytes that wait in the queue.
    pub fn get_queued_bytes(&self) -> usize {
        self.0.state.lock().queue.get_byte_count()
    }

    /// Waits until at most `max_bytes` are queued: backpressure for a producer of many frames.
    pub async fn wait_until_drained(&self, max_bytes: usize) -> Result<(), TransportError> {
        loop {
            let progress = self.0.progress.notified();
            self.check_open()?;
            if self.get_queued_bytes() <= max_bytes {
                return Ok(());
            }
            self.flush();
            progress.await;
        }
    }

    /// Fails with the reason if the connection has ended.
    pub fn check_open(&self) -> Result<(), TransportError> {
        self.0.state.lock().check_open()
    }

    /// Closes the connection and discards the queue.
    pub fn close(&self) {
        self.close_with(TransportError::Closed);
    }

    pub(crate) fn close_with(&self, reason: TransportError) {
        self.close_locked(&mut self.0.state.lock(), reason);
    }

    pub(crate) fn get_sent_bytes(&self) -> u64 {
        self.0.state.lock().sent_bytes
    }

    fn close_locked(&self, state: &mut State, reason: TransportError) {
        if let Some(session) = &state.session {
            session.close(reason.clone());
        }
        state.close_reason.get_or_insert(reason);
        state.queue.clear();
        self.0.progress.notify_waiters();
    }

    fn claim_writer(&self) -> Option<Arc<Session>> {
        let mut state = self.0.state.lock();
        if state.has_writer || state.queue.is_empty() {
            return None;
        }
        let session = state.session.clone()?;
        state.has_writer = true;
        Some(session)
    }

    /// Encrypts the next part of the queue. `None` means that the caller is no longer the writer.
    fn take_ciphertext(&self, session: &Session) -> io::Result<Option<Vec<u8>>> {
        let mut state = self.0.state.lock();
        if state.queue.is_empty() {
            state.has_writer = false;
            return Ok(None);
        }
        let plaintext = state.queue.take_bytes(WRITE_BYTES);
        state.sent_bytes += plaintext.len() as u64;
        drop(state);
        self.0.progress.notify_waiters();
        session.encrypt(&plaintext).map(Some)
    }

    /// Returns the unwritten ciphertext, possibly empty, if the caller is still the writer.
    fn write_inline(&self, session: &Session) -> io::Result<Option<Vec<u8>>> {
        for _ in 0..MAX_INLINE_WRITES {
            let Some(mut ciphertext) = self.take_ciphertext(session)? else { return Ok(None) };
            session.write_nonblocking(&mut ciphertext)?;
            if !ciphertext.is_empty() {
                return Ok(Some(ciphertext));
            }
        }
        Ok(Some(Vec::new()))
    }

    async fn write_backlog(&self, session: &Session, unwritten: Vec<u8>) -> io::Result<()> {
        session.write_all(unwritten).await?;
        while let Some(ciphertext) = self.take_ciphertext(session)? {
            session.write_all(ciphertext).await?;
            tokio::task::yield_now().await;
        }
        Ok(())
    }
}
