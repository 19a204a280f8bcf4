//! The receiving half of a connection.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use tokio::io::{AsyncRead, ReadBuf};
use tokio::net::TcpStream;
use tokio::net::tcp::OwnedReadHalf;
use tokio::runtime::Handle;
use veract_protocol::NetworkId;
use veract_protocol::limits::MAX_FRAME_BYTES;

use crate::budget::Reservation;
use crate::error::TransportError;
use crate::frame::FrameDecoder;
use crate::handshake::{Hello, MAX_HELLO_BYTES};
use crate::sender::FrameSender;
use crate::session::Session;

const READ_BYTES: usize = 128 << 10;

thread_local! {
    /// One read buffer per thread instead of one per connection: a node may have 1,000 peers.
    static READ_BUFFER: RefCell<Vec<u8>> = RefCell::new(vec![0; READ_BYTES]);
}

/// Receives frames in order. Dropping it closes the connection.
pub struct FrameReceiver {
    pub(crate) session: Arc<Session>,
    pub(crate) decoder: FrameDecoder,
    socket: OwnedReadHalf,
    frames: VecDeque<Bytes>,
    /// The network that the next frame, a hello, must name.
    pub(crate) expected_hello: Option<NetworkId>,
}

impl FrameReceiver {
    /// Wraps `stream`, on which `tls` has completed its handshake.
    pub(crate) fn new(stream: TcpStream, tls: rustls::Connection) -> Result<Self, TransportError> {
        let (session, socket) = Session::new(stream, tls);
        let mut decoder = FrameDecoder::new(MAX_FRAME_BYTES);
        decoder.hello_limit = Some(MAX_HELLO_BYTES);
        let mut receiver =
            Self { session, decoder, socket, frames: VecDeque::new(), expected_hello: None };
        // The handshake's last read may have included frames.
        receiver.decode_ciphertext(&[])?;
        Ok(receiver)
    }

    pub(crate) fn create_sender(
        &self,
        queue_limit: usize,
        reservation: Reservation,
    ) -> FrameSender {
        let sender = FrameSender::new(queue_limit, reservation);
        sender.attach_session(self.session.clone(), Handle::current());
        sender
    }

    /// Waits for the next frame. Cancelling the future loses nothing.
    pub async fn receive(&mut self) -> Result<Bytes, TransportError> {
        poll_fn(|context| self.poll_frames(context)).await?;
        Ok(self.frames.pop_front().expect("poll_frames left a frame"))
    }

    /// Like [`Self::receive`], and calls `on_progress` whenever an incomplete frame has grown.
    pub async fn receive_with_progress(
        &mut self,
        on_progress: impl Fn(),
    ) -> Result<Bytes, TransportError> {
        poll_fn(|context| {
            let byte_count = self.decoder.count_partial_bytes();
            let poll = self.poll_frames(context);
            if self.decoder.count_partial_bytes() > byte_count {
                on_progress();
            }
            poll
        })
        .await?;
        self.receive().await
    }

    /// Waits for a frame, and returns all that arrived with it. Cancelling loses nothing.
    pub async fn receive_batch(&mut self) -> Result<Vec<Bytes>, TransportError> {
        poll_fn(|context| self.poll_frames(context)).await?;
        Ok(std::mem::take(&mut self.frames).into())
    }

    fn poll_frames(&mut self, context: &mut Context<'_>) -> Poll<Result<(), TransportError>> {
        while self.frames.is_empty() {
            if let Some(reason) = self.session.get_close_reason() {
                return Poll::Ready(Err(reason.clone()));
            }
            let read = READ_BUFFER.with_borrow_mut(|buffer| self.poll_socket(context, buffer));
            if let Err(error) = ready!(read) {
                self.session.close(error);
            }
        }
        Poll::Ready(Ok(()))
    }

    fn poll_socket(
        &mut self,
        context: &mut Context<'_>,
        buffer: &mut [u8],
    ) -> Poll<Result<(), TransportError>> {
        let mut buffer = ReadBuf::new(buffer);
        // After a short read, `poll_read` waits for readiness instead of reading until EAGAIN.
        ready!(Pin::new(&mut self.socket).poll_read(context, &mut buffer))?;
        Poll::Ready(match buffer.filled() {
            [] => Err(TransportError::Closed),
            ciphertext => self.decode_ciphertext(ciphertext),
        })
    }

    fn decode_ciphertext(&mut self, ciphertext: &[u8]) -> Result<(), TransportError> {
        let decoding =
            self.session.decrypt(ciphertext, |bytes| self.decoder.decode(bytes, &mut self.frames));
        if let Some(network_id) = self.expected_hello
            && let Some(hello) = self.frames.pop_front()
        {
            self.expected_hello = None;
            Hello::parse(&hello, network_id).inspect_err(|_| self.frames.clear())?;
        }
        decoding
    }
}

impl Drop for FrameReceiver {
    fn drop(&mut self) {
        self.session.close(TransportError::Closed);
    }
}
