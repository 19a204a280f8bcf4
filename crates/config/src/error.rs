//! Errors in operator files.

use std::fmt::Display;
use std::io;
use std::path::{Path, PathBuf};

pub type Result<T> = std::result::Result<T, ConfigError>;

#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    #[error("cannot {operation} {}: {error}", path.display())]
    Io { operation: &'static str, path: PathBuf, error: io::Error },
    #[error("invalid file {}: {reason}", path.display())]
    InvalidFile { path: PathBuf, reason: String },
    #[error("{} already exists and is never overwritten", .0.display())]
    AlreadyExists(PathBuf),
    #[error(
        "key file {0} does not exist; correct the path, or for a new identity run `veract key \
         generate --out {0}`"
    )]
    MissingKeyFile(PathBuf),
    #[error("{} has no backup.toml, so it is no backup or its copy was interrupted", .0.display())]
    IncompleteBackup(PathBuf),
    #[error("{path} {cause}. For a local file of that name, write ./{path}")]
    NonlocalPath { path: PathBuf, cause: &'static str },
    #[error("invalid network layout: {0}")]
    InvalidLayout(String),
}

impl ConfigError {
    /// Returns a function for `map_err` that names the failed `operation` and its `path`.
    pub fn from_io(operation: &'static str, path: &Path) -> impl FnOnce(io::Error) -> Self {
        move |error| Self::Io { operation, path: path.to_owned(), error }
    }

    /// Whether the state of a disk or of the host is the cause, so that a later attempt may succeed.
    pub fn is_transient(&self) -> bool {
        use io::ErrorKind::{AlreadyExists, PermissionDenied};
        use io::ErrorKind::{InvalidFilename, InvalidInput, IsADirectory, NotADirectory, NotFound};
        let Self::Io { error, .. } = self else { return false };
        let is_wrong_path = matches!(
            error.kind(),
            AlreadyExists
                | InvalidFilename
                | InvalidInput
                | IsADirectory
                | NotADirectory
                | NotFound
                | PermissionDenied
        );
        // The errors of `tempfile` keep their kind, and lose their code.
        let is_full =
            matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded);
        is_full || (error.raw_os_error().is_some() && !is_wrong_path)
    }

    /// Whether a read has failed although the file may exist and be intact.
    pub fn is_unreadable_file(&self) -> bool {
        self.is_transient()
            || matches!(self, Self::Io { error, .. } if error.kind() == io::ErrorKind::PermissionDenied)
    }

    pub(crate) fn invalid_file(path: &Path, reason: impl Display) -> Self {
        Self::InvalidFile { path: path.to_owned(), reason: reason.to_string() }
    }
}
