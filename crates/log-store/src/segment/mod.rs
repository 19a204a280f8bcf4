//! A sealed, immutable range of one lane's blocks. See journal/decisions/storage-layout.md.
//!
//! The file holds one logical stream, cut into frames that are compressed and checksummed
//! separately. The stream has the encoded blocks in height order, then the postings (the stream
//! offset of each entry, grouped by process), then the Merkle nodes that those blocks complete.
//! An index row locates a posting as if the blocks were canonical, as they are in version 1. So index
//! runs stay valid when a segment is rewritten, in whichever encoding peers supply its blocks.

mod dictionary;
mod indexed_block;
mod process_directory;
mod reader;
pub(crate) mod tables;
mod writer;

use borsh::{BorshDeserialize, BorshSerialize};
use veract_protocol::{Hash, Height};

use self::dictionary::Dictionary;
pub(crate) use self::indexed_block::{IndexedBlock, get_message_prefix};
pub(crate) use self::reader::{Segment, SegmentCursor};
pub(crate) use self::writer::SegmentBuilder;
use crate::files::Format;

const SEGMENT_FORMAT: Format = Format { magic: *b"VRCT-SEG", version: 2 };
const VERSION_1_FORMAT: Format = Format { version: 1, ..SEGMENT_FORMAT };
/// A segment with opaque blocks. Its postings are incomplete, so no index run refers to it.
const OPAQUE_FORMAT: Format = Format { magic: *b"VRCT-OPQ", version: 1 };
const ARCHIVE_FILE_FORMAT: Format = Format { magic: *b"VRCT-ARC", version: 1 };
const POSTING_BYTES: u32 = 4;
const NODE_BYTES: u32 = 32;

#[derive(BorshSerialize, BorshDeserialize)]
struct SegmentFooter {
    first_height: Height,
    /// The lane's Merkle root at the segment's last block. It identifies the contents.
    root: Hash,
    frame_bytes: u32,
    /// The file offset of each frame, and of the end of the last.
    frame_offsets: Vec<u32>,
    /// The stream offset of each block, and of the end of the last.
    block_offsets: Vec<u32>,
    /// The stream offset of the Merkle nodes.
    nodes_offset: u32,
}

/// What follows the footer since version 2, whose blocks are compact.
#[derive(BorshSerialize, BorshDeserialize)]
struct FooterExtension {
    /// The size that the blocks would have in the canonical encoding. It wraps.
    canonical_size: u32,
    dictionary: Dictionary,
}

/// Ties a frame's checksum to its segment and position.
fn compute_frame_salt(root: &Hash, frame_index: usize) -> u64 {
    u64::from_le_bytes(root.0.as_chunks().0[0]) ^ frame_index as u64
}
