//! Command failures and their exit codes.
//!
//! There is no blanket conversion into [`Failure`]: every fallible call states which exit code it
//! means, through [`Classify`] or a `From` implementation for a typed error.

use serde::Serialize;

/// The result of a subcommand.
pub type CommandResult<T = ()> = Result<T, Failure>;

/// What the caller should conclude. The discriminant is the process exit code.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum FailureKind {
    /// A verification or check failed.
    CheckFailed = 1,
    /// Bad usage or input; a retry fails the same way.
    InvalidInput = 2,
    /// The network is unavailable, or the outcome is unknown.
    Unavailable = 3,
}

/// An error with its exit code.
#[derive(Debug)]
pub struct Failure {
    pub kind: FailureKind,
    pub error: anyhow::Error,
}

impl Failure {
    /// Exit code 1.
    pub fn check_failed(error: impl Into<anyhow::Error>) -> Self {
        Self { kind: FailureKind::CheckFailed, error: error.into() }
    }

    /// Exit code 2.
    pub fn invalid_input(error: impl Into<anyhow::Error>) -> Self {
        Self { kind: FailureKind::InvalidInput, error: error.into() }
    }

    /// Exit code 3.
    pub fn unavailable(error: impl Into<anyhow::Error>) -> Self {
        Self { kind: FailureKind::Unavailable, error: error.into() }
    }
}

impl From<veract_config::ConfigError> for Failure {
    fn from(error: veract_config::ConfigError) -> Self {
        // Neither a script nor a supervisor retries after the exit code of invalid input.
        if error.is_transient() { Self::unavailable(error) } else { Self::invalid_input(error) }
    }
}

impl From<veract_cluster::ClusterError> for Failure {
    fn from(error: veract_cluster::ClusterError) -> Self {
        use veract_cluster::ClusterError::{Config, NotFound, UnknownNode};
        match error {
            Config(error) => error.into(),
            NotFound(_) | UnknownNode(_) => Self::invalid_input(error),
            _ => Self::unavailable(error),
        }
    }
}

impl From<veract_node::NodeError> for Failure {
    fn from(error: veract_node::NodeError) -> Self {
        use veract_node::NodeError::{Config, Excluded, InvalidLogFilter, Unregistered};
        match error {
            Config(error) => error.into(),
            InvalidLogFilter { .. } | Unregistered(_) | Excluded { .. } => {
                Self::invalid_input(error)
            }
            _ => Self::unavailable(error),
        }
    }
}

/// Attaches an exit code to the error of a `Result`.
pub trait Classify<T> {
    /// Exit code 1 on error.
    fn or_check_failed(self) -> CommandResult<T>;
    /// Exit code 2 on error.
    fn or_invalid_input(self) -> CommandResult<T>;
    /// Exit code 3 on error.
    fn or_unavailable(self) -> CommandResult<T>;
}

impl<T, E: Into<anyhow::Error>> Classify<T> for Result<T, E> {
    fn or_check_failed(self) -> CommandResult<T> {
        self.map_err(Failure::check_failed)
    }

    fn or_invalid_input(self) -> CommandResult<T> {
        self.map_err(Failure::invalid_input)
    }

    fn or_unavailable(self) -> CommandResult<T> {
        self.map_err(Failure::unavailable)
    }
}
