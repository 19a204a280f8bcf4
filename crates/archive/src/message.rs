//! What the archive machines of storage nodes send each other. Senders repeat what gets no answer.

use std::{collections::BTreeMap, ops::Range};

use borsh::{BorshDeserialize, BorshSerialize};
use veract_log_store::ArchiveFile;
use veract_protocol::{Hash, Height, LaneId, NodeId, RecoveryEpoch, Signature, decode};

use crate::{
    coding::ProvenChunks,
    fragments::FragmentId,
    record::ArchiveClaim,
    version::{FileId, Layout, Version},
};

/// The content of a `Packet::Archive`.
#[derive(Clone, Debug)]
pub struct Message(pub(crate) Body);

impl Message {
    pub fn decode(bytes: &[u8]) -> veract_protocol::Result<Self> {
        decode(bytes).map(Self)
    }
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Body {
    /// To all storage nodes, periodically.
    Report(Report),
    /// Coordinator to a member. The reply is `Sealed` or `SealFailed`.
    Seal(SealRequest),
    Sealed(Version),
    /// Coordinator to a member: reconstruct the open version of the file from the fragments of `holders`.
    Verify {
        id: FileId,
        holders: Vec<NodeId>,
    },
    /// To the coordinator, about the open version of the file.
    Signed {
        id: FileId,
        claim: ArchiveClaim,
        signature: Signature,
    },
    /// The reply is `Chunks`. Unless `accepts_unstored`, it comes from the receiver's disk, and from a fragment without known damage.
    ReadChunks {
        request_id: u64,
        fragment: FragmentId,
        chunks: Range<u32>,
        accepts_unstored: bool,
    },
    /// Before a deletion or a drain. The reply is `Fragments`, with those of these versions that are intact on the receiver's disk.
    ListFragments {
        query_id: u64,
        versions: Vec<(FileId, Hash)>,
    },
    Fragments {
        query_id: u64,
        fragments: Vec<FragmentId>,
    },
    /// `None` if the sender lacks them.
    Chunks {
        request_id: u64,
        chunks: Option<ProvenChunks>,
    },
    /// The sender could not build the file, for example because it has deleted its blocks.
    SealFailed(FileId),
    /// Replaces `Chunks` after an error that does not show whether the sender has them.
    ReadFailed {
        request_id: u64,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SealRequest {
    pub number: u32,
    pub file: ArchiveFile,
    pub layout: Layout,
}

impl SealRequest {
    pub fn id(&self) -> FileId {
        FileId { lane: self.file.lane, number: self.number }
    }

    pub fn matches(&self, version: &Version) -> bool {
        (self.number, self.file, self.layout) == (version.number, version.file, version.layout)
    }
}

/// The epoch of a node's registry, and the height of the log of cuts that its catalog reflects. Heights
/// repeat after a recovery, and those of an abandoned log may be higher.
pub type CatalogPosition = (RecoveryEpoch, Height);
/// The first and the last height of consecutive blocks.
pub type HeightBounds = (Height, Height);

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Report {
    /// Whether the sender follows the log of cuts, and has space for fragments.
    pub is_available: bool,
    /// For each lane of which it has deleted segments, the heights for which it depends on the archive.
    pub deleted_heights: BTreeMap<LaneId, Vec<HeightBounds>>,
    pub catalog_position: CatalogPosition,
    /// The layouts in which it lacks a fragment of a complete version. `None` until it has checked all.
    pub incomplete_layouts: Option<Vec<Layout>>,
    /// Some complete versions, by their roots, of which the nodes that answer have too few fragments.
    pub lost_versions: Vec<(FileId, Hash)>,
    /// The blocks of those.
    pub lost_heights: Vec<(LaneId, HeightBounds)>,
    /// Whether it is refilling an empty disk, and has no fragment yet.
    pub is_empty: bool,
    /// Changes at each start, and whenever it finds that it has lost a fragment.
    pub disk_epoch: u64,
    /// The replica sets that each of its later deletions will consider. It is 0 unless the sender is
    /// current, and has no accepted loss in a data lane.
    pub set_count: u32,
}
