//! The store's error type, shaped by what the caller does next.

use std::io::{self, ErrorKind};
use std::ops::RangeInclusive;

use rustix::io::Errno;
use veract_protocol::{Height, LaneId};

/// The result of a store call.
pub type Result<T, E = StoreError> = std::result::Result<T, E>;

/// Why a store call failed.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum StoreError {
    /// Fetch the lane's damaged ranges from a peer, and pass them to `repair`.
    #[error("lane {lane} is damaged at heights {heights:?}")]
    Corrupt { lane: LaneId, heights: RangeInclusive<Height> },
    /// Retry after maintenance has run.
    #[error("the index of lane {lane} is damaged and is being rebuilt")]
    IndexRebuilding { lane: LaneId },
    /// Retry once the archive has fetched the bytes that this call has requested.
    #[error("the blocks are being fetched from the archive")]
    Fetching,
    /// The node has deleted the block, and does not know its file yet.
    #[error("block {height} of lane {lane} is in the archive, whose catalog is not loaded")]
    Archived { lane: LaneId, height: Height },
    /// A copy needs blocks that its source has deleted.
    #[error(
        "blocks {heights:?} of lane {lane} are only in the archive, and cannot be read from the network: {cause}"
    )]
    UnfetchedSegment { lane: LaneId, heights: RangeInclusive<Height>, cause: String },
    /// The request names a block that the log does not hold.
    #[error("height {height} is outside 1..={last_height} in lane {lane}")]
    HeightOutOfRange { lane: LaneId, height: Height, last_height: Height },
    /// Blocks passed to `repair` are not the ones that were sealed. Ask another peer.
    #[error("blocks for heights {heights:?} do not match the Merkle tree of lane {lane}")]
    RepairMismatch { lane: LaneId, heights: RangeInclusive<Height> },
    /// Nothing was lost. Retry when space has been freed.
    #[error("the disk is full")]
    Full,
    /// Durability is unknown, so the node must stop.
    #[error("the store stopped after a failed write or fsync of its write-ahead log: {cause}")]
    Poisoned { cause: String },
    /// The data directory was written under another genesis file.
    #[error("file {file_name} belongs to network {found}, not to {expected}")]
    WrongNetwork { file_name: String, found: String, expected: String },
    /// The data directory was written by another release.
    #[error("file {file_name} has format version {found}; this release reads version {expected}")]
    UnsupportedVersion { file_name: String, found: u32, expected: u32 },
    /// The directory is a copy, whose use the operator or its peers have to allow.
    #[error("the directory is a backup or was restored from one; start it with `veract node`")]
    Restored,
    /// The store to be copied cannot be read whole.
    #[error(
        "{file_name} is damaged; use another node or backup, or wait for the node to repair it"
    )]
    DamagedSource { file_name: String },
    /// A size in [`StoreOptions`](crate::StoreOptions) is out of range.
    #[error("store option {name} is {value}, but must be between 1 KiB and 1 GiB")]
    InvalidOption { name: &'static str, value: usize },
    /// Any other failure of the disk.
    #[error("disk operation failed: {cause}")]
    Io { class: IoErrorClass, cause: String },
}

/// What a failed call shows about the stored bytes.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum IoErrorClass {
    /// They are wrong or gone.
    Damage,
    /// The device has failed this call, and the next may succeed. That is a reason to write an equal
    /// copy, and never one to give up the contents.
    Device,
    /// They are in the archive, and each holder that responds has answered that it lacks its fragment
    /// or has supplied it, without reaching `k`.
    MissingFragments,
    /// Nothing. For example, the process lacks descriptors or memory, or a peer is silent.
    Inconclusive,
}

/// The payload of an [`io::Error`] whose class does not follow from its kind and OS error code.
#[derive(Debug, thiserror::Error)]
#[error("{cause}")]
struct ClassifiedError {
    class: IoErrorClass,
    cause: String,
}

impl IoErrorClass {
    pub fn from_error(error: &io::Error) -> Self {
        let classified = error.get_ref().and_then(|cause| cause.downcast_ref());
        match classified {
            Some(ClassifiedError { class, .. }) => *class,
            None if is_damage(error) => Self::Damage,
            None if is_unreadable(error) => Self::Device,
            None => Self::Inconclusive,
        }
    }

    /// Returns an error for which [`Self::from_error`] returns `self`.
    pub fn create_error(self, kind: ErrorKind, cause: String) -> io::Error {
        io::Error::new(kind, ClassifiedError { class: self, cause })
    }
}

impl StoreError {
    /// Wraps the failure of a layer that keeps no class.
    pub(crate) fn from_cause(cause: impl ToString) -> Self {
        Self::Io { class: IoErrorClass::Inconclusive, cause: cause.to_string() }
    }
}

impl From<io::Error> for StoreError {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            ErrorKind::StorageFull | ErrorKind::QuotaExceeded => Self::Full,
            ErrorKind::WouldBlock if error.raw_os_error().is_none() => Self::Fetching,
            _ => Self::Io { class: IoErrorClass::from_error(&error), cause: error.to_string() },
        }
    }
}

/// Whether a failed read shows that stored bytes are wrong or gone. An I/O error does not: the next
/// read may succeed.
pub(crate) fn is_damage(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::NotFound | ErrorKind::UnexpectedEof | ErrorKind::InvalidData)
}

/// Whether a failed read is damage or an error of the disk. It is a reason to write an equal copy of
/// the file, and never one to give up its contents.
pub(crate) fn is_unreadable(error: &io::Error) -> bool {
    let is_of_device = |errno| errno != Errno::INVAL && !is_resource_exhaustion(error);
    is_damage(error) || Errno::from_io_error(error).is_some_and(is_of_device)
}

/// Whether a failed read has found an intact file of another release.
pub(crate) fn is_unsupported_version(error: &io::Error) -> bool {
    let cause = error.get_ref().and_then(|cause| cause.downcast_ref());
    matches!(cause, Some(StoreError::UnsupportedVersion { .. }))
}

/// Whether the process or host lacks descriptors or memory, which says nothing about a disk.
pub(crate) fn is_resource_exhaustion(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::MFILE | Errno::NFILE | Errno::NOMEM))
}

/// Maps the errors of [`is_unreadable`] to `None` and keeps the others.
pub(crate) fn ignore_unreadable<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if is_unreadable(&error) => Ok(None),
        result => result.map(Some),
    }
}

/// Returns a function that names `file_name` in the error of a failed read.
pub(crate) fn add_file_name(file_name: &str) -> impl FnOnce(io::Error) -> io::Error {
    move |error| {
        let cause = format!("cannot read {file_name}: {error}");
        IoErrorClass::from_error(&error).create_error(error.kind(), cause)
    }
}

/// Maps damage to `None` and keeps other errors.
pub(crate) fn ignore_damage<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if is_damage(&error) => Ok(None),
        result => result.map(Some),
    }
}

pub(crate) fn create_damage_error(cause: impl ToString) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, cause.to_string())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn class_of_an_error_outlasts_its_file_name() {
        for (errno, expected) in [
            (Errno::NOENT, IoErrorClass::Damage),
            (Errno::IO, IoErrorClass::Device),
            (Errno::MFILE, IoErrorClass::Inconclusive),
            (Errno::NOMEM, IoErrorClass::Inconclusive),
            (Errno::INVAL, IoErrorClass::Inconclusive),
        ] {
            for error in [errno.into(), add_file_name("pack")(errno.into())] {
                let error = StoreError::from(error);
                assert!(matches!(error, StoreError::Io { class, .. } if class == expected));
            }
        }
    }
}
