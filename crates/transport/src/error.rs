//! Why a connection could not be opened, or ended.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use veract_protocol::{NetworkId, NodeId};

/// A connection failure. Every variant leaves the connection closed.
#[derive(Clone, Debug, thiserror::Error)]
pub enum TransportError {
    #[error("{0}")]
    Io(Arc<io::Error>),
    #[error("TLS failure: {0}")]
    Tls(rustls::Error),
    #[error("the peer's public key is not the registered key of the node")]
    UnexpectedKey,
    #[error("{operation} timed out after {timeout:?}")]
    Timeout { operation: &'static str, timeout: Duration },
    #[error("the peer uses wire version {actual}, expected {expected}")]
    VersionMismatch { expected: u16, actual: u16 },
    #[error("the peer belongs to network {actual}, expected {expected}")]
    NetworkMismatch { expected: NetworkId, actual: NetworkId },
    #[error("connection refused: {0}")]
    Refused(Refusal),
    #[error("node {} is not in the registry", .0.0)]
    UnregisteredNode(NodeId),
    #[error("malformed frame: {0}")]
    MalformedFrame(String),
    #[error("frame of {length} bytes exceeds the limit of {limit} bytes")]
    FrameTooLarge { length: usize, limit: usize },
    #[error("the send queue exceeded its limit of {limit} bytes")]
    QueueOverflow { limit: usize },
    #[error("client connections exceeded their shared buffer limit of {limit} bytes")]
    BudgetExhausted { limit: usize },
    #[error("the connection was evicted to admit a new one")]
    Evicted,
    #[error("the connection was closed")]
    Closed,
}

/// Why a node refused a connection after the TLS handshake.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum Refusal {
    #[error("the dialing key is not in the registry")]
    UnregisteredKey,
    #[error("both nodes dialed at once and the other connection is kept")]
    DuplicateConnection,
}

impl From<rustls::Error> for TransportError {
    fn from(error: rustls::Error) -> Self {
        if error == crate::tls::UNEXPECTED_KEY { Self::UnexpectedKey } else { Self::Tls(error) }
    }
}

impl From<io::Error> for TransportError {
    fn from(error: io::Error) -> Self {
        match error.downcast::<rustls::Error>() {
            Ok(tls_error) => tls_error.into(),
            Err(error) => Self::Io(Arc::new(error)),
        }
    }
}

/// Runs `future`, and names `operation` in the error if it outlasts `timeout`.
pub(crate) async fn run_with_timeout<T>(
    operation: &'static str,
    timeout: Duration,
    future: impl Future<Output = Result<T, TransportError>>,
) -> Result<T, TransportError> {
    let result = tokio::time::timeout(timeout, future).await;
    result.unwrap_or(Err(TransportError::Timeout { operation, timeout }))
}
