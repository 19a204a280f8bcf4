//! Opening a connection: TCP, TLS, then one hello frame from the dialer and one in reply.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use rustls::pki_types::ServerName;
use rustls::sign::CertifiedKey;
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio_rustls::{TlsAcceptor, TlsConnector};
use veract_protocol::limits::MAX_FRAME_BYTES;
use veract_protocol::{NetworkId, PublicKey, SecretKey};

use crate::budget::Reservation;
use crate::error::{Refusal, TransportError, run_with_timeout};
use crate::frame::FrameQueue;
use crate::receiver::FrameReceiver;
use crate::resolver::{record_handshake_failure, resolve_address};
use crate::sender::FrameSender;
use crate::socket::{configure_socket, connect_any};
use crate::tls;

/// The version of the hello and of everything inside frames. Peers must agree on it.
pub const WIRE_VERSION: u16 = 7;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
pub(crate) const MAX_HELLO_BYTES: usize = 1024;

/// Every version of the hello starts with `version`, so that a mismatch can be named.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Hello {
    version: u16,
    network_id: NetworkId,
    /// Equal in the hellos that a node sends to one peer between two disconnects.
    link_nonce: u64,
    refusal: Option<Refusal>,
}

impl Hello {
    fn new(network_id: NetworkId, link_nonce: u64) -> Self {
        Self { version: WIRE_VERSION, network_id, link_nonce, refusal: None }
    }

    /// Checks the peer's hello, and returns its link nonce.
    pub fn parse(frame: &[u8], network_id: NetworkId) -> Result<u64, TransportError> {
        let describe = |error| TransportError::MalformedFrame(format!("invalid hello: {error}"));
        let version = u16::deserialize(&mut &*frame).map_err(describe)?;
        if version != WIRE_VERSION {
            return Err(TransportError::VersionMismatch {
                expected: WIRE_VERSION,
                actual: version,
            });
        }
        let hello: Self = borsh::from_slice(frame).map_err(describe)?;
        if hello.network_id != network_id {
            let (expected, actual) = (network_id, hello.network_id);
            return Err(TransportError::NetworkMismatch { expected, actual });
        }
        hello.refusal.map_or(Ok(hello.link_nonce), |refusal| Err(TransportError::Refused(refusal)))
    }

    /// Writes the hello. The connection must not have a sender yet.
    async fn send(&self, connection: &FrameReceiver) -> Result<(), TransportError> {
        let mut queue = FrameQueue::new(MAX_HELLO_BYTES, Reservation::default());
        queue.push(borsh::to_vec(self)?.into())?;
        let ciphertext = connection.session.encrypt(&queue.take_bytes(MAX_HELLO_BYTES))?;
        Ok(connection.session.write_all(ciphertext).await?)
    }
}

/// A connection on which the peer's hello has been checked.
pub(crate) struct Connection {
    pub receiver: FrameReceiver,
    pub peer_link_nonce: u64,
}

/// Opens connections to the nodes of one network.
#[derive(Clone)]
pub struct Connector {
    network_id: NetworkId,
    key: Option<Arc<CertifiedKey>>,
}

impl Connector {
    /// Creates a connector for a client, which presents no key.
    pub fn anonymous(network_id: NetworkId) -> Self {
        Self { network_id, key: None }
    }

    /// Creates a connector that authenticates as the node that registered `key`.
    pub fn authenticated(network_id: NetworkId, key: &SecretKey) -> Self {
        Self { network_id, key: Some(tls::convert_secret_key(key)) }
    }

    /// Connects to `address` (`host:port`), where the holder of `node_key` must answer.
    /// The sender's queue holds [`MAX_FRAME_BYTES`].
    pub async fn connect(
        &self,
        address: &str,
        node_key: PublicKey,
    ) -> Result<(FrameSender, FrameReceiver), TransportError> {
        let Connection { receiver, .. } =
            self.dial(address, node_key, veract_protocol::generate_nonce()).await?;
        Ok((receiver.create_sender(MAX_FRAME_BYTES, Reservation::default()), receiver))
    }

    /// Like [`Self::connect`], but saves a round trip: frames may follow the hello at once, and a
    /// mismatch or refusal closes the connection later. `record_round_trip` gets the time of the
    /// TCP handshake.
    pub async fn connect_pipelined(
        &self,
        address: &str,
        node_key: PublicKey,
        record_round_trip: impl FnOnce(Duration),
    ) -> Result<(FrameSender, FrameReceiver), TransportError> {
        let (stream, round_trip) = self.open_stream(address).await?;
        record_round_trip(round_trip);
        let peer_address = stream.peer_addr()?;
        let handshake =
            Box::pin(self.send_hello(stream, node_key, veract_protocol::generate_nonce()));
        let mut receiver = run_handshake(peer_address, handshake).await?;
        receiver.expected_hello = Some(self.network_id);
        Ok((receiver.create_sender(MAX_FRAME_BYTES, Reservation::default()), receiver))
    }

    pub(crate) async fn dial(
        &self,
        address: &str,
        node_key: PublicKey,
        link_nonce: u64,
    ) -> Result<Connection, TransportError> {
        let (stream, _) = self.open_stream(address).await?;
        let peer_address = stream.peer_addr()?;
        let handshake = async {
            let mut receiver = self.send_hello(stream, node_key, link_nonce).await?;
            let peer_link_nonce = Hello::parse(&receiver.receive().await?, self.network_id)?;
            Ok(Connection { receiver, peer_link_nonce })
        };
        // Boxed, so that the handshake's state does not enlarge every idle link's task.
        run_handshake(peer_address, Box::pin(handshake)).await
    }

    /// Returns a TCP connection, and the time of its TCP handshake.
    async fn open_stream(&self, address: &str) -> Result<(TcpStream, Duration), TransportError> {
        let (stream, round_trip) = connect_any(resolve_address(address).await?).await?;
        configure_socket(&stream)?;
        Ok((stream, round_trip))
    }

    async fn send_hello(
        &self,
        stream: TcpStream,
        node_key: PublicKey,
        link_nonce: u64,
    ) -> Result<FrameReceiver, TransportError> {
        let connector = TlsConnector::from(tls::build_client_config(self.key.as_ref(), node_key));
        // The key identifies the node. The name is neither sent nor checked.
        let server_name = ServerName::from(stream.peer_addr()?.ip());
        let (stream, tls) = connector.connect(server_name, stream).await?.into_inner();
        let receiver = FrameReceiver::new(stream, tls.into())?;
        Hello::new(self.network_id, link_nonce).send(&receiver).await?;
        Ok(receiver)
    }
}

async fn run_handshake<T>(
    peer_address: SocketAddr,
    handshake: impl Future<Output = Result<T, TransportError>>,
) -> Result<T, TransportError> {
    let outcome = run_with_timeout("handshake", HANDSHAKE_TIMEOUT, handshake).await;
    outcome.inspect_err(|_| record_handshake_failure(peer_address))
}

/// Runs the listening side of handshakes.
pub(crate) struct Acceptor {
    network_id: NetworkId,
    tls: TlsAcceptor,
}

impl Acceptor {
    pub fn new(network_id: NetworkId, key: &SecretKey) -> Self {
        let tls = tls::build_server_config(tls::convert_secret_key(key)).into();
        Self { network_id, tls }
    }

    /// Runs the handshake up to the reply, which the caller chooses.
    /// `find_runtime` returns the runtime that polls the socket of the node with a key.
    pub async fn read_request(
        &self,
        stream: TcpStream,
        find_runtime: impl FnOnce(&PublicKey) -> Option<Handle>,
    ) -> Result<Request, TransportError> {
        let handshake = async {
            let (mut stream, tls) = self.tls.accept(stream).await?.into_inner();
            let presented_key = tls.peer_certificates().and_then(<[_]>::first);
            let peer_key = presented_key.map(|der| tls::parse_public_key(der)).transpose()?;
            if let Some(runtime) = peer_key.as_ref().and_then(find_runtime) {
                let _runtime_guard = runtime.enter();
                stream = TcpStream::from_std(stream.into_std()?)?;
            }
            let receiver = FrameReceiver::new(stream, tls.into())?;
            let connection = self.read_hello(receiver).await?;
            Ok(Request { connection, peer_key, network_id: self.network_id })
        };
        run_with_timeout("handshake", HANDSHAKE_TIMEOUT, Box::pin(handshake)).await
    }

    async fn read_hello(&self, mut receiver: FrameReceiver) -> Result<Connection, TransportError> {
        match Hello::parse(&receiver.receive().await?, self.network_id) {
            Ok(peer_link_nonce) => Ok(Connection { receiver, peer_link_nonce }),
            Err(error) => {
                // The reply lets the dialer name the mismatch too.
                Hello::new(self.network_id, 0).send(&receiver).await?;
                Err(error)
            }
        }
    }
}

/// An inbound connection that waits for the reply to its hello.
pub(crate) struct Request {
    pub connection: Connection,
    /// The key whose possession the peer proved; `None` for a client.
    pub peer_key: Option<PublicKey>,
    network_id: NetworkId,
}

impl Request {
    pub async fn accept(self, link_nonce: u64) -> Result<Connection, TransportError> {
        Hello::new(self.network_id, link_nonce).send(&self.connection.receiver).await?;
        Ok(self.connection)
    }

    pub async fn refuse(self, refusal: Refusal) {
        let hello = Hello { refusal: Some(refusal), ..Hello::new(self.network_id, 0) };
        // The connection closes whether or not the reason arrives.
        let _ = hello.send(&self.connection.receiver).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hello_of_another_version_names_both_versions() {
        let error = Hello::parse(&[9, 0, 1, 2, 3], NetworkId([0; 32])).unwrap_err();
        assert_eq!(error.to_string(), "the peer uses wire version 9, expected 7");
    }
}
