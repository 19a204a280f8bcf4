//! An encoded block with everything that the indexes need from it.

use bytes::Bytes;
use veract_protocol::{
    Hash, HashedBlock, Height, MessageId, ProcessId, Record, RecordKey, Slot, get_encoded_size,
};

/// Borsh writes an enum's variant in one byte and a vector's length in four.
const TAG_BYTES: usize = 1;
const LENGTH_BYTES: usize = 4;

pub(crate) struct IndexedBlock {
    pub height: Height,
    pub term: u64,
    pub hash: Hash,
    pub bytes: Bytes,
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
        let entry_count = block.proposals().map(|(_, proposal)| proposal.entries.len()).sum();
        let mut entries = Vec::with_capacity(entry_count);
        let mut offset = get_encoded_size(&block.metadata) + LENGTH_BYTES;
        for record in &block.records {
            let Record::Proposal(proposal) = record else {
                offset += get_encoded_size(record);
                continue;
            };
            offset += TAG_BYTES + get_encoded_size(&(proposal.header, proposal.signature));
            offset += LENGTH_BYTES;
            for entry in &proposal.entries {
                entries.push(IndexedEntry {
                    process: entry.process(),
                    slot: entry.slot,
                    message_prefix: get_message_prefix(entry.message_id()),
                    offset: offset as u32,
                });
                offset += get_encoded_size(entry);
            }
            offset += get_encoded_size(&proposal.evidence);
        }
        assert_eq!(offset, block.bytes().len(), "entry offsets follow the encoding of Block");
        let height = block.height();
        Self {
            height,
            term: block.metadata.term,
            hash: block.hash(),
            bytes: block.bytes().clone(),
            entries,
            record_keys: block.records.iter().filter_map(|record| record.get_key(height)).collect(),
        }
    }
}

/// Returns the first eight bytes of `message_id` as a big-endian number.
pub(crate) fn get_message_prefix(message_id: MessageId) -> u64 {
    u64::from_be_bytes(message_id.0.as_chunks().0[0])
}
