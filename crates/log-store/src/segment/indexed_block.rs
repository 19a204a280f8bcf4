//! An encoded block with everything that the indexes need from it.

use std::io;

use borsh::BorshDeserialize;
use bytes::Bytes;
use veract_protocol::{
    CompactEntry, Entry, Hash, HashedBlock, Height, MessageId, ProcessId, RecordKey, Slot, Term,
};

pub(crate) struct IndexedBlock {
    pub height: Height,
    pub term: Term,
    pub hash: Hash,
    pub bytes: Bytes,
    /// The size of the canonical encoding, which unlike that of `bytes` is the same on all replicas.
    pub canonical_size: u32,
    pub entries: Vec<IndexedEntry>,
    pub record_keys: Vec<RecordKey>,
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
        }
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
