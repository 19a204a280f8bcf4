//! What identifies a file, and one encoding of it.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use veract_log_store::ArchiveFile;
use veract_protocol::{Hash, LaneId, NodeId};

/// The files that share a page of the catalog, and a pack on each node.
pub const FILES_PER_PAGE: u32 = 128;
/// A fragment's length is a multiple of this, so that any range of chunks can be decoded alone.
pub const SYMBOL_BLOCK_BYTES: u32 = 64;
/// Bounds the memory that a version makes a node allocate.
const MAX_ENCODED_BYTES: u64 = 1 << 30;
const MAX_FRAGMENT_COUNT: u16 = 4_096;
const MAX_CHUNK_BYTES: u32 = 1 << 20;

/// A lane's files are numbered from 0, in the order of their blocks.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct FileId {
    pub lane: LaneId,
    pub number: u32,
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct PageId {
    pub lane: LaneId,
    pub number: u32,
}

impl FileId {
    pub fn page(self) -> PageId {
        PageId { lane: self.lane, number: self.number / FILES_PER_PAGE }
    }

    pub(crate) fn row_index(self) -> usize {
        (self.number % FILES_PER_PAGE) as usize
    }
}

impl PageId {
    /// Returns the name of the page's file with `suffix`.
    pub fn get_file_name(self, suffix: &str) -> String {
        format!("archive/lane-{}/{:08}{suffix}", self.lane, self.number)
    }
}

/// How a file is divided, and among which nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Layout {
    /// The index of the replica set whose members get the first fragments.
    pub membership: u32,
    /// `k`: any fragments of this number reconstruct the file. The first `k` are its bytes.
    pub data_count: u16,
    /// It includes the spare indexes, which nodes take that join later.
    pub fragment_count: u16,
    pub chunk_bytes: u32,
}

/// One encoding of a file. All versions of a file hold the same blocks, possibly in other bytes.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Version {
    pub number: u32,
    pub file: ArchiveFile,
    pub file_bytes: u32,
    pub layout: Layout,
    /// The Merkle root over the fragments' roots, each of which is that of a fragment's chunks.
    pub fragments_root: Hash,
    /// The node that has encoded it, and serves all fragments until it is complete.
    pub sealer: NodeId,
}

impl Layout {
    /// Whether a file of `file_bytes` can be encoded in this layout.
    pub fn is_valid_for(&self, file_bytes: usize) -> bool {
        (1..self.fragment_count).contains(&self.data_count)
            && self.fragment_count <= MAX_FRAGMENT_COUNT
            && (1..=MAX_CHUNK_BYTES).contains(&self.chunk_bytes)
            && self.chunk_bytes.is_multiple_of(SYMBOL_BLOCK_BYTES)
            && (1..=MAX_ENCODED_BYTES).contains(
                &(self.get_fragment_bytes(file_bytes) as u64 * u64::from(self.fragment_count)),
            )
    }

    pub fn get_fragment_bytes(&self, file_bytes: usize) -> usize {
        file_bytes.div_ceil(self.data_count.into()).next_multiple_of(SYMBOL_BLOCK_BYTES as usize)
    }
}

impl Version {
    pub fn id(&self) -> FileId {
        FileId { lane: self.file.lane, number: self.number }
    }

    pub fn fragment_bytes(&self) -> usize {
        self.layout.get_fragment_bytes(self.file_bytes as usize)
    }

    /// The chunks of one fragment. Only the last may be shorter than `chunk_bytes`.
    pub fn chunk_count(&self) -> u32 {
        self.fragment_bytes().div_ceil(self.layout.chunk_bytes as usize) as u32
    }

    /// Returns the bytes of `chunks` within a fragment; `None` unless it has them and they are any.
    pub fn locate_chunks(&self, chunks: &Range<u32>) -> Option<Range<usize>> {
        let get_offset = |chunk: u32| {
            (chunk as usize * self.layout.chunk_bytes as usize).min(self.fragment_bytes())
        };
        (!chunks.is_empty() && chunks.end <= self.chunk_count())
            .then(|| get_offset(chunks.start)..get_offset(chunks.end))
    }
}
