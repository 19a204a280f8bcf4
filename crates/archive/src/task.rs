//! The results of the machine's tasks.

use std::{collections::BTreeMap, sync::Arc};

use veract_log_store::ArchiveFile;
use veract_protocol::{Bytes, Height, LaneId, NodeId};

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
    /// With the file whose fragment could not be read.
    Answered(NodeId, Body, Option<FileId>),
    Sealed(Result<(Version, Arc<EncodedFile>)>),
    Verified(Result<()>),
    /// With the last archived and the last sealed height when the search began.
    NextFileFound(LaneId, Result<Option<ArchiveFile>>, (Height, Height)),
    OldVersionsFound(Result<Vec<Version>>),
    /// With the number of their run.
    ChunksDecoded(u64, Bytes),
    /// With the number of its request.
    CopyDecoded(u64, Bytes),
    CopyWritten(Result<()>),
    /// With the height at which the next attempt starts if this one has failed.
    SegmentRepaired(Result<()>, Height),
    DeletionPlanned(Result<Option<DeletionPlan>>),
    /// The next versions that the check of a drain asks for.
    DrainVersionsRead(Result<Vec<Version>>),
    /// The numbers of deleted segments and fragments, and the page of those fragments.
    Deleted(Option<PageId>, Result<(u32, u32)>),
    /// The number of segments that a refilling node has discarded.
    Discarded(Result<u32>),
    RefillEnded(Result<()>),
    /// The next version that the check after `accept-data-loss` reads.
    LossVersionFound(LaneId, Result<Option<Version>>),
    LossRecorded(LaneId, Result<()>),
    /// The task lacks bytes of the archive, and runs again once they are fetched.
    Suspended(ResumableTask),
}

/// Returns `None` if it lacks bytes of the archive.
pub type ResumableTask = Box<dyn FnMut() -> Option<TaskResult> + Send>;

/// What a node may delete if `versions` are redundant: `fragments`, or without any the segments
/// within their files, which then leave no gap.
#[derive(Default)]
pub struct DeletionPlan {
    pub versions: Vec<Version>,
    pub fragments: Vec<FragmentId>,
}

/// What one page of the catalog requires of this node.
#[derive(Default)]
pub struct PageCheck {
    pub counts: BTreeMap<Layout, FileCounts>,
    pub stored_bytes: u64,
    /// Whether it has a fragment that a complete version replaces.
    pub has_surplus: bool,
    /// Whether one of `missing` has blocks that it has deleted.
    pub lacks_deleted_file: bool,
    /// The complete versions whose fragment it lacks.
    pub missing: Vec<Version>,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct FileCounts {
    pub file_count: u64,
    pub missing_count: u64,
}
