//! Why a node did not start, or stopped.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;

use veract_config::ConfigError;
use veract_protocol::{NodeStatus, PublicKey};
use veract_transport::TransportError;

#[derive(Debug, thiserror::Error)]
pub enum NodeError {
    #[error(transparent)]
    Config(#[from] ConfigError),
    #[error("invalid log filter {filter:?}: {reason}")]
    InvalidLogFilter { filter: String, reason: String },
    #[error("the node is already running: another process has locked {}", .0.display())]
    AlreadyRunning(PathBuf),
    #[error("public key {0} is not in the registry; see `veract network add-node`")]
    Unregistered(PublicKey),
    #[error("node {name} has registry status {status:?}, so other nodes refuse its key")]
    Excluded { name: String, status: NodeStatus },
    #[error("cannot listen on {address}: {error}")]
    Listen { address: SocketAddr, error: io::Error },
    #[error("cannot reach the node at {address}: {error}")]
    Unreachable { address: SocketAddr, error: TransportError },
    #[error(
        "the open-file limit is {actual}, and a node needs at least {minimum}; raise it with \
         `ulimit -n` or systemd's LimitNOFILE"
    )]
    OpenFileLimit { actual: usize, minimum: usize },
    #[error("cannot start the runtime: {0}")]
    Runtime(io::Error),
    #[error("cannot open data directory {}: {reason}", path.display())]
    DataDirectory { path: PathBuf, reason: String },
    #[error("cannot restart after the network's recovery: {0}; start the node again")]
    Restart(io::Error),
    #[error("node halted: {0}")]
    Halted(String),
}

/// Maps the failed read of a file that the node can write again to `None`, unless that file may be
/// intact. It could then hold the only evidence of a rollback or of a membership change.
pub(crate) fn ignore_invalid_file<T>(
    result: Result<T, ConfigError>,
) -> Result<Option<T>, ConfigError> {
    match result {
        Err(error) if !error.is_unreadable_file() => {
            tracing::warn!(%error, "ignoring a file");
            Ok(None)
        }
        result => result.map(Some),
    }
}
