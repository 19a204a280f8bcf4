//! A block of a data lane as a replica receives it: decoded, or opaque.

use std::sync::Arc;

use veract_protocol::{BatchSigners, BlockMetadata, BlockSummary, Bytes, HashedBlock};

/// What the machine of the cuts keeps of an uncommitted block.
#[derive(Clone)]
pub struct ListedBlock {
    pub summary: Arc<BlockSummary>,
    pub byte_count: usize,
    /// Whether this node has made every admission check on it, and so may sign for it.
    pub is_checked: bool,
}

impl ListedBlock {
    pub fn new(block: &HashedBlock) -> Self {
        Self {
            summary: BlockSummary::new(block).into(),
            byte_count: block.bytes().len(),
            is_checked: true,
        }
    }

    pub fn metadata(&self) -> &BlockMetadata {
        &self.summary.metadata
    }
}

#[derive(Clone)]
pub enum LaneBlock {
    /// Its schedulers' signatures are verified.
    Decoded(Arc<HashedBlock>),
    /// `signers` have signed that `summary` is that of `bytes`.
    Opaque { summary: Arc<BlockSummary>, bytes: Bytes, signers: BatchSigners },
}

impl LaneBlock {
    pub fn metadata(&self) -> &BlockMetadata {
        match self {
            Self::Decoded(block) => &block.metadata,
            Self::Opaque { summary, .. } => &summary.metadata,
        }
    }

    pub fn bytes(&self) -> &Bytes {
        match self {
            Self::Decoded(block) => block.bytes(),
            Self::Opaque { bytes, .. } => bytes,
        }
    }

    pub fn to_listed(&self) -> ListedBlock {
        match self {
            Self::Decoded(block) => ListedBlock::new(block),
            Self::Opaque { summary, bytes, .. } => {
                ListedBlock { summary: summary.clone(), byte_count: bytes.len(), is_checked: false }
            }
        }
    }
}
