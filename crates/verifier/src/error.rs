//! Why a verification did not succeed.

use veract_protocol as protocol;
use veract_vm::{HostError, LoadError, RestoreError};

pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Only [`Error::Invalid`] is a verdict on the data. After the others, nothing is known.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The data failed a check.
    #[error(transparent)]
    Invalid(#[from] protocol::Error),
    /// The data source did not supply the data, or the request names data that it does not have.
    #[error(transparent)]
    Source(protocol::Error),
    /// The data may be true, but the check exceeds its budget or would trust a discredited state.
    #[error(transparent)]
    Inconclusive(protocol::Error),
    /// This machine could not run the replay, for example for lack of memory.
    #[error("replay failed on this host: {0}")]
    Host(String),
    /// This machine's engine, or this version, cannot run a module that storage has accepted.
    #[error("module cannot be compiled on this host: {0}")]
    Compilation(String),
}

impl From<Error> for protocol::Error {
    fn from(error: Error) -> Self {
        match error {
            Error::Invalid(error) | Error::Source(error) | Error::Inconclusive(error) => error,
            Error::Host(_) | Error::Compilation(_) => Self::Unavailable(error.to_string()),
        }
    }
}

/// Returns the error for data that contradicts what it claims to prove.
pub(crate) fn build_invalid_proof(cause: impl Into<String>) -> Error {
    protocol::Error::InvalidProof(cause.into()).into()
}

pub(crate) fn build_inconclusive(cause: String) -> Error {
    Error::Inconclusive(protocol::Error::Refused(cause))
}

impl From<HostError> for Error {
    fn from(error: HostError) -> Self {
        match error {
            HostError::Engine(_)
            | HostError::BudgetExceeded
            | HostError::GrowthExceeded
            | HostError::ModuleNotLoaded(_) => Self::Host(error.to_string()),
            HostError::CompilationFailed { reason, .. } => Self::Compilation(reason),
            _ => build_invalid_proof(error.to_string()),
        }
    }
}

impl From<LoadError> for Error {
    fn from(error: LoadError) -> Self {
        match error {
            LoadError::Invalid(error) => Self::Compilation(error.to_string()),
            LoadError::Host(error) => error.into(),
        }
    }
}

impl From<RestoreError> for Error {
    fn from(error: RestoreError) -> Self {
        build_invalid_proof(error.to_string())
    }
}
