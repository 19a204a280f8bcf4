//! The results of the machine's tasks.

use std::{collections::BTreeMap, sync::Arc};

use veract_log_store::ArchiveFile;
use veract_protocol::{Height, LaneId, NodeId};

use crate::{
    catalog::CatalogUpdate,
    coding::EncodedFile,
    error::Result,
    fragments::FragmentId,
    message::Body,
    version::{FileId, Layout, PageId, Version},
};

/// The result of a task that an [`ArchiveMachine`](crate::ArchiveMachine) has spawned.
pub struct Completion(pub(crate) TaskResult);

pub enum TaskResult {
    CatalogUpdated(Result<CatalogUpdate>),
    PagesChecked(Vec<(PageId, Result<PageCheck>)>),
    /// Whether the fragment is durable.
    FragmentConfirmed(FragmentId, Result<bool>),
    FragmentStored(FragmentId, Result<()>),
    /// The bytes that were read, and whether they were the last of their page or damaged.
    Scrubbed {
        byte_count: u64,
        ends_page: bool,
        is_damaged: bool,
    },
    ChunksRead(NodeId, Body, Option<FileId>),
    Sealed(Result<(Version, Arc<EncodedFile>)>),
    Verified(Result<()>),
    /// With the last archived and the last sealed height when the search began.
    NextFileFound(LaneId, Result<Option<ArchiveFile>>, (Height, Height)),
    OldVersionsFound(Result<Vec<Version>>),
}

/// What one page of the catalog requires of this node.
#[derive(Default)]
pub struct PageCheck {
    pub counts: BTreeMap<Layout, FileCounts>,
    pub stored_bytes: u64,
    /// The complete versions whose fragment it lacks.
    pub missing: Vec<Version>,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct FileCounts {
    pub file_count: u64,
    pub missing_count: u64,
}
