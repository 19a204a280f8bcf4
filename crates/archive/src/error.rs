//! Why a task of the archive failed. The machine retries every task.

use veract_log_store::StoreError;
use veract_protocol::LaneId;

use crate::version::Layout;

pub type Result<T, E = ArchiveError> = std::result::Result<T, E>;

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum ArchiveError {
    #[error(transparent)]
    Store(#[from] StoreError),
    /// Rebuild the catalog from the log of cuts.
    #[error("page {page_number} of the archive's catalog of lane {lane} is damaged")]
    DamagedCatalog { lane: LaneId, page_number: u32 },
    /// The fragments of a version are not the encoding of one file.
    #[error("the reconstructed file does not reproduce the root of its fragments")]
    InconsistentFragments,
    #[error("{layout:?} cannot encode a file of {file_bytes} bytes")]
    InvalidLayout { layout: Layout, file_bytes: usize },
}

impl From<std::io::Error> for ArchiveError {
    fn from(error: std::io::Error) -> Self {
        Self::Store(error.into())
    }
}
