//! Finds the objects in the bytes of a pack.

use veract_protocol::{Hash, hash_object};

use crate::checksum::{RECORD_HEADER_BYTES, parse_record};
use crate::compression::{decompress_into, get_original_length};

const DATA_OFFSET: usize = RECORD_HEADER_BYTES + size_of::<Hash>();
/// No object of a state is larger. It bounds the work for each offset behind damage.
const MAX_RECOVERED_OBJECT_BYTES: usize = 1 << 20;

/// Iterates over the offset, hash and whole record of each intact object of `pack`.
///
/// Behind damage the boundaries of records are unknown, and an object's bytes may imitate a record.
/// So from there on it tries every offset, and accepts only objects that match their hashes.
pub(super) fn list_records(pack: &[u8]) -> impl Iterator<Item = (usize, Hash, &[u8])> {
    let envelope = get_record(pack);
    let (mut offset, mut is_behind_damage) = (envelope.map_or(0, <[u8]>::len), envelope.is_none());
    std::iter::from_fn(move || {
        while let Some(bytes) = pack.get(offset..).filter(|bytes| bytes.len() > DATA_OFFSET) {
            let hash = Hash(*bytes[RECORD_HEADER_BYTES..].first_chunk()?);
            let record = match is_behind_damage {
                true => get_verified_record(bytes, hash),
                false => get_record(bytes).filter(|record| record.len() > DATA_OFFSET),
            };
            let record_offset = offset;
            offset += record.map_or(1, <[u8]>::len);
            match record {
                Some(record) => return Some((record_offset, hash, record)),
                None => is_behind_damage = true,
            }
        }
        None
    })
}

/// Replaces `object` with the one in `record`, which [`list_records`] has returned.
pub(super) fn decode_object(record: &[u8], object: &mut Vec<u8>) -> std::io::Result<()> {
    decompress_into(&record[DATA_OFFSET..], object)
}

fn get_record(bytes: &[u8]) -> Option<&[u8]> {
    Some(&bytes[..RECORD_HEADER_BYTES + parse_record(bytes, 0).ok()?.len()])
}

/// Returns the record at the start of `bytes`, if it holds the object with `hash`.
fn get_verified_record(bytes: &[u8], hash: Hash) -> Option<&[u8]> {
    let payload_length = u32::from_le_bytes(*bytes.first_chunk()?) as usize;
    let data = bytes.get(DATA_OFFSET..RECORD_HEADER_BYTES + payload_length)?;
    get_original_length(data).filter(|length| *length <= MAX_RECOVERED_OBJECT_BYTES)?;
    let (record, mut object) = (get_record(bytes)?, Vec::new());
    decode_object(record, &mut object).ok()?;
    (hash_object(&object) == hash).then_some(record)
}
