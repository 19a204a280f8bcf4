//! The rows of a lane's index.

use veract_protocol::{Height, ProcessId, RecordKey, Slot};

use crate::index::{Table, join_fields};

/// Rows of [`SlotRangeRow`].
pub(crate) const PROCESS_TABLE: Table<44> = Table(0);
/// Rows of message id prefix (6) and height (6). The block confirms a match.
pub(crate) const MESSAGE_TABLE: Table<12> = Table(1);
/// Rows of record key (41) and height (8).
pub(crate) const RECORD_TABLE: Table<49> = Table(2);

pub(crate) const MESSAGE_PREFIX_BYTES: usize = 6;

/// Consecutive slots of one process in one segment. Rows sort by process, then `last_slot`.
pub(crate) struct SlotRangeRow {
    pub process: ProcessId,
    pub last_slot: Slot,
    pub slot_count: u32,
    pub segment_number: u32,
    /// The stream offset that the first slot's posting would have after canonical blocks.
    pub postings_offset: u32,
}

impl SlotRangeRow {
    pub fn get_first_slot(&self) -> Slot {
        self.last_slot - u64::from(self.slot_count - 1)
    }

    pub fn encode(&self) -> [u8; 44] {
        join_fields(&[
            &self.process.0,
            &self.last_slot.to_be_bytes(),
            &self.slot_count.to_be_bytes(),
            &self.segment_number.to_be_bytes(),
            &self.postings_offset.to_be_bytes(),
        ])
    }

    pub fn decode(row: &[u8; 44]) -> Self {
        Self {
            process: ProcessId(get_field(row, 0)),
            last_slot: u64::from_be_bytes(get_field(row, 24)),
            slot_count: u32::from_be_bytes(get_field(row, 32)),
            segment_number: u32::from_be_bytes(get_field(row, 36)),
            postings_offset: u32::from_be_bytes(get_field(row, 40)),
        }
    }
}

/// Returns a message row as a number, which sorts faster than bytes.
pub(crate) fn pack_message_row(message_prefix: u64, height: Height) -> u128 {
    u128::from(message_prefix >> 16) << 48 | u128::from(height)
}

pub(crate) fn encode_message_row(packed_row: u128) -> [u8; 12] {
    get_field(&packed_row.to_be_bytes(), 4)
}

pub(crate) fn decode_message_height(row: &[u8; 12]) -> Height {
    u64::from_be_bytes(join_fields(&[&[0; 2], &row[MESSAGE_PREFIX_BYTES..]]))
}

pub(crate) fn encode_record_row(key: &RecordKey, height: Height) -> [u8; 49] {
    join_fields(&[&key.0, &height.to_be_bytes()])
}

pub(crate) fn decode_record_row(row: [u8; 49]) -> (RecordKey, Height) {
    (RecordKey(get_field(&row, 0)), u64::from_be_bytes(get_field(&row, 41)))
}

fn get_field<const N: usize>(row: &[u8], offset: usize) -> [u8; N] {
    join_fields(&[&row[offset..offset + N]])
}
