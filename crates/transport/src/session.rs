//! An established TLS connection, shared by its receiver and whichever thread is sending.

use std::io::{self, BufRead, Write};
use std::net::Shutdown;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use socket2::SockRef;
use tokio::net::TcpStream;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::sync::Notify;

use crate::error::TransportError;
use crate::socket::follow_writes;

/// An upper bound on the bytes that TLS adds to the plaintext of one write.
const ENCRYPTION_OVERHEAD_BYTES: usize = 256;

pub(crate) struct Session {
    /// Held to encrypt or decrypt, never across a system call.
    tls: Mutex<rustls::Connection>,
    socket: OwnedWriteHalf,
    close_reason: OnceLock<TransportError>,
    /// Signalled by each write.
    writes: Notify,
}

impl Session {
    /// Wraps `stream`, on which `tls` has completed its handshake.
    pub fn new(stream: TcpStream, mut tls: rustls::Connection) -> (Arc<Self>, OwnedReadHalf) {
        // The frame queue bounds outgoing data.
        tls.set_buffer_limit(None);
        let (read_half, socket) = stream.into_split();
        let session = Self {
            tls: Mutex::new(tls),
            socket,
            close_reason: OnceLock::new(),
            writes: Notify::new(),
        };
        (Arc::new(session), read_half)
    }

    /// Returns the records for `plaintext`. They must reach the socket in the order of the calls.
    pub fn encrypt(&self, plaintext: &[u8]) -> io::Result<Vec<u8>> {
        let mut ciphertext = Vec::with_capacity(plaintext.len() + ENCRYPTION_OVERHEAD_BYTES);
        let mut tls = self.tls.lock();
        tls.writer().write_all(plaintext)?;
        while tls.wants_write() {
            tls.write_tls(&mut ciphertext)?;
        }
        Ok(ciphertext)
    }

    /// Passes buffered plaintext, then that of `ciphertext`, to `consume`.
    pub fn decrypt(
        &self,
        mut ciphertext: &[u8],
        mut consume: impl FnMut(&[u8]) -> Result<(), TransportError>,
    ) -> Result<(), TransportError> {
        let mut tls = self.tls.lock();
        loop {
            let mut reader = tls.reader();
            while let Ok(plaintext @ [_, ..]) = reader.fill_buf() {
                let length = plaintext.len();
                consume(plaintext)?;
                reader.consume(length);
            }
            if ciphertext.is_empty() {
                return Ok(());
            }
            // rustls reads nothing after the peer's close_notify alert.
            if tls.read_tls(&mut ciphertext)? == 0 {
                return Err(TransportError::Closed);
            }
            tls.process_new_packets()?;
        }
    }

    /// Writes what the socket buffer accepts, and removes it from `ciphertext`.
    pub fn write_nonblocking(&self, ciphertext: &mut Vec<u8>) -> io::Result<()> {
        self.writes.notify_one();
        match self.socket.try_write(ciphertext) {
            Ok(byte_count) => drop(ciphertext.drain(..byte_count)),
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
            Err(error) => return Err(error),
        }
        Ok(())
    }

    pub async fn write_all(&self, mut ciphertext: Vec<u8>) -> io::Result<()> {
        while !ciphertext.is_empty() {
            self.socket.writable().await?;
            self.write_nonblocking(&mut ciphertext)?;
        }
        Ok(())
    }

    /// Gives the connection the stall timeout of nodes, until it fails.
    pub async fn detect_stalls(&self) -> TransportError {
        let Err(error) = follow_writes(self.socket.as_ref(), &self.writes).await;
        error.into()
    }

    /// Shuts the socket down, which wakes the receiver. Returns the reason of the first call.
    pub fn close(&self, reason: TransportError) -> TransportError {
        let reason = self.close_reason.get_or_init(|| reason).clone();
        // This fails only if the socket is already disconnected.
        let _ = SockRef::from(self.socket.as_ref()).shutdown(Shutdown::Both);
        reason
    }

    pub fn get_close_reason(&self) -> Option<&TransportError> {
        self.close_reason.get()
    }
}
