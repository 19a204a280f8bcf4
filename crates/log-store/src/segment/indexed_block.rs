//! An encoded block with everything that the indexes need from it.

use std::io;
use std::sync::Arc;

use borsh::BorshDeserialize;
use bytes::Bytes;
use veract_protocol::{
    BlockSummary, CompactEntry, Entry, Hash, HashedBlock, Height, MessageId, ProcessId, RecordKey,
    Slot, Term,
};

use crate::error::create_damage_error;

pub(crate) struct IndexedBlock {
    pub height: Height,
    pub term: Term,
    pub hash: Hash,
    pub bytes: Bytes,
    /// The size of the canonical encoding, which unlike that of `bytes` is the same on all replicas.
    pub canonical_size: u32,
    pub entries: Vec<IndexedEntry>,
    pub record_keys: Vec<RecordKey>,
    /// Whether it was never decoded. It then lists no entries and keys, and has no canonical size.
    pub is_opaque: bool,
}

pub(crate) struct IndexedEntry {
    pub process: ProcessId,
    pub slot: Slot,
    pub message_prefix: u64,
    /// Where the entry's encoding starts in the block's.
    pub offset: u32,
}

impl IndexedBlock {
    pub fn new(block: &HashedBlock) -> Self {
        let mut entries = Vec::with_capacity(block.entry_offsets().len());
        entries.extend(block.entries().zip(block.entry_offsets()).map(|(entry, &offset)| {
            IndexedEntry {
                process: entry.process(),
                slot: entry.slot,
                message_prefix: get_message_prefix(entry.message_id()),
                offset,
            }
        }));
        let height = block.height();
        Self {
            height,
            term: block.metadata.term,
            hash: block.hash(),
            bytes: block.bytes().clone(),
            canonical_size: block.canonical_size() as u32,
            entries,
            record_keys: block
                .without_evidence()
                .records
                .iter()
                .filter_map(|record| record.get_key(height))
                .collect(),
            is_opaque: false,
        }
    }

    pub fn new_opaque(summary: &BlockSummary, bytes: Bytes) -> Self {
        let (BlockSummary { metadata, hash, .. }, (entries, record_keys)) =
            (summary, Default::default());
        let (height, term) = (metadata.height, metadata.term);
        Self {
            height,
            term,
            hash: *hash,
            bytes,
            canonical_size: 0,
            entries,
            record_keys,
            is_opaque: true,
        }
    }

    /// Returns `block`, decoded if it is opaque.
    pub fn decode_opaque(block: Arc<Self>) -> io::Result<Arc<Self>> {
        if !block.is_opaque {
            return Ok(block);
        }
        let decoded = HashedBlock::decode(block.bytes.clone()).map_err(create_damage_error)?;
        Ok(Arc::new(Self::new(&decoded)))
    }

    /// Decodes the entry at `offset`, which is that of one of `entries`.
    pub fn read_entry(&self, offset: u32) -> io::Result<Entry> {
        Ok(CompactEntry::deserialize(&mut &self.bytes[offset as usize..])?.0)
    }
}

/// Returns the first eight bytes of `message_id` as a big-endian number.
pub(crate) fn get_message_prefix(message_id: MessageId) -> u64 {
    u64::from_be_bytes(message_id.0.as_chunks().0[0])
}
