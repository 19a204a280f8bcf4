//! Errors of local clusters.

use std::path::PathBuf;
use std::time::Duration;

use veract_config::ConfigError;

pub type Result<T> = std::result::Result<T, ClusterError>;

#[derive(Debug, thiserror::Error)]
pub enum ClusterError {
    #[error(transparent)]
    Config(#[from] ConfigError),
    #[error("{} holds no cluster; `veract cluster up` creates one", .0.display())]
    NotFound(PathBuf),
    #[error("the cluster has no node named {0}")]
    UnknownNode(String),
    #[error("node {0} is not running")]
    NotRunning(String),
    #[error(
        "cannot reserve {port_count} loopback ports; move or delete the directories of unused clusters"
    )]
    PortsExhausted { port_count: usize },
    #[error(
        "node {name} already runs at {http_url} from another copy of this directory; copies share \
         their ports and keys, so stop that cluster first"
    )]
    RunningElsewhere { name: String, http_url: String },
    #[error("node {name} cannot listen on {address}: {error}")]
    Listen { name: String, address: std::net::SocketAddr, error: std::io::Error },
    #[error("cannot signal node {name}: {error}")]
    Signal { name: String, error: std::io::Error },
    #[error("node {name} exited: {last_line} (full log: {})", log_file.display())]
    Exited { name: String, last_line: String, log_file: PathBuf },
    #[error("node {name} is not ready after {timeout:?}: {reason}")]
    NotReady { name: String, timeout: Duration, reason: String },
    #[error("node {name} is still running {timeout:?} after SIGKILL")]
    StillRunning { name: String, timeout: Duration },
}
