//! Decides whether a file without a header of its own has received records.

use super::file::{
    DIRECTORY_FORMAT, Nonce, VERSION_FILE_SEQUENCE, WAL_FORMAT, get_file_name, is_header_damaged,
};
use crate::checksum::{RECORD_HEADER_BYTES, parse_record};
use crate::files::Files;

/// The length of a header with a nonce.
const FIRST_RECORD_OFFSET: usize = 93;
/// The search checks every offset, so this bounds its time per byte. Markers, and the metadata and
/// certificates of a small tier, are shorter.
const MAX_SEARCHED_PAYLOAD_BYTES: usize = 512;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum FileUsage {
    /// A spare file, which may be damaged.
    Unused,
    /// It has records of one batch, which a crash or damage has left without the first sector.
    Torn,
    /// It has, or may have had, durable records.
    Used,
}

/// Classifies the file `sequence` with the content `bytes`, whose header does not parse.
pub(super) fn classify_file(files: &Files, sequence: u64, bytes: &[u8]) -> FileUsage {
    if has_intact_envelope(bytes) {
        return FileUsage::Unused;
    }
    let mut payloads = find_short_records(bytes, sequence).peekable();
    let has_records = payloads.peek().is_some()
        || parse_record(bytes.get(FIRST_RECORD_OFFSET..).unwrap_or_default(), sequence).is_ok();
    if is_header_damaged(bytes) {
        let is_spare = !has_records && has_intact_first_record(bytes);
        return if is_spare { FileUsage::Unused } else { FileUsage::Used };
    }
    if !has_records {
        return FileUsage::Unused;
    }
    // The first marker is in the header's sector, so this one starts a later batch.
    let has_marker = payloads.any(|payload| payload.len() == size_of::<Nonce>());
    // Releases before version 4 marked no batches.
    let name = get_file_name(VERSION_FILE_SEQUENCE);
    let has_format = |format| files.read_value::<()>(&name, format) == Ok(Some(()));
    let marks_batches = has_format(DIRECTORY_FORMAT) || has_format(WAL_FORMAT);
    if has_marker || !marks_batches { FileUsage::Used } else { FileUsage::Torn }
}

/// A recycled file starts with the header of its former name.
pub(super) fn has_intact_envelope(bytes: &[u8]) -> bool {
    parse_record(bytes, 0).is_ok()
}

/// Yields the payloads of the short records at any offset of `bytes` that verify under `sequence`.
/// A client can imitate those, so they are never replayed.
fn find_short_records(bytes: &[u8], sequence: u64) -> impl Iterator<Item = &[u8]> {
    let is_short = move |offset: &usize| {
        matches!(read_payload_length(bytes, *offset), Some(1..=MAX_SEARCHED_PAYLOAD_BYTES))
    };
    let offsets = (0..bytes.len()).filter(is_short);
    offsets.filter_map(move |offset| parse_record(&bytes[offset..], sequence).ok())
}

/// Whether the header is followed by zeros, or by two records with one nonce. Otherwise the damage
/// reaches beyond the header, and may have destroyed every record.
fn has_intact_first_record(bytes: &[u8]) -> bool {
    let read_nonce = |offset: usize| -> Option<&Nonce> {
        bytes.get(offset + RECORD_HEADER_BYTES..)?.first_chunk()
    };
    let second_nonce = read_payload_length(bytes, FIRST_RECORD_OFFSET)
        .and_then(|length| read_nonce(FIRST_RECORD_OFFSET + RECORD_HEADER_BYTES + length));
    read_nonce(FIRST_RECORD_OFFSET)
        .is_some_and(|nonce| *nonce == [0; _] || Some(nonce) == second_nonce)
}

fn read_payload_length(bytes: &[u8], offset: usize) -> Option<usize> {
    Some(u32::from_le_bytes(*bytes.get(offset..)?.first_chunk()?) as usize)
}
