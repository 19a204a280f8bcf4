//! Errors that prevent a report. Violations and unsettled messages are part of a report instead.

use std::io;

pub type Result<T, E = BenchError> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum BenchError {
    /// The options or the trace file are invalid.
    #[error("{0}")]
    InvalidInput(String),
    /// The machine or the network cannot support the run.
    #[error("{0}")]
    Unavailable(String),
    #[error(transparent)]
    Client(#[from] veract_client::ClientError),
    #[error(transparent)]
    Cluster(#[from] veract_cluster::ClusterError),
    #[error(transparent)]
    Config(#[from] veract_config::ConfigError),
    #[error("cannot {action}: {cause}")]
    Io { action: String, cause: io::Error },
}

impl BenchError {
    pub(crate) fn from_io(action: impl Into<String>) -> impl FnOnce(io::Error) -> Self {
        |cause| Self::Io { action: action.into(), cause }
    }
}
