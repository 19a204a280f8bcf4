//! Reads the write-ahead log of a running store into memory.

use super::file::{
    FileEnd, VERSION_FILE_SEQUENCE, WAL_DIRECTORY, WAL_SUFFIX, WalHeader, find_header_end,
    get_file_name, parse_sequences,
};
use super::usage::{FileUsage, classify_file};
use crate::error::{Result, StoreError, ignore_damage};
use crate::files::Files;

/// Files by name.
pub(crate) type CapturedFiles = Vec<(String, Vec<u8>)>;

/// Runs `read_other_files`, and returns its result with the log's valid records from before that
/// call until after it. Returns `None` if the log changed too much meanwhile, or has a gap.
///
/// A file that is released before the call is superseded by manifests and records from before the
/// call. A manifest that the call reads follows an fsync of all earlier records of all lanes.
pub(crate) fn capture_log<T>(
    files: &Files,
    read_other_files: impl FnOnce() -> Result<T>,
) -> Result<Option<(T, CapturedFiles)>> {
    let list_sequences = || -> Result<_> {
        let names = files.disk.list_files(WAL_DIRECTORY)?;
        Ok(parse_sequences(names.iter().filter_map(|name| name.strip_suffix(WAL_SUFFIX))))
    };
    let read_file =
        |name: &str| ignore_damage(files.disk.open_file(name).and_then(|file| file.read_all()));
    let oldest_sequence = list_sequences()?.first().copied();
    let other_files = read_other_files()?;
    let sequences = list_sequences()?;
    if sequences.first().copied() != oldest_sequence {
        return Ok(None);
    }
    let (mut captured, mut end, mut has_unused_file) = (Vec::new(), None::<FileEnd>, false);
    let mut last_damaged_header = None;
    for sequence in sequences {
        let name = get_file_name(sequence);
        let Some(mut bytes) = read_file(&name)? else { return Ok(None) };
        // A file is renamed before it is overwritten.
        if ignore_damage(files.disk.open_file(&name))?.is_none() {
            return Ok(None);
        }
        let Some(header) = WalHeader::parse(files, sequence, &bytes)? else {
            if classify_file(files, sequence, &bytes) == FileUsage::Used {
                return Ok(None);
            }
            has_unused_file = true;
            continue;
        };
        let expected = header.previous_end;
        let has_gap =
            |end: FileEnd| end.sequence != expected.sequence || end.offset < expected.offset;
        if has_unused_file || end.is_some_and(has_gap) {
            return Ok(None);
        }
        let last_record = header.scan_records(&bytes).last();
        let end_offset = last_record.map_or(find_header_end(&bytes), |(_, range)| range.end);
        last_damaged_header = has_later_records(&header, &bytes, end_offset).then_some(header);
        bytes.truncate(end_offset);
        bytes.shrink_to_fit();
        end = Some(FileEnd { sequence, offset: bytes.len() as u64 });
        captured.push((name, bytes));
    }
    // No header names the end of the last file. Its invalid record may also have been read too early.
    if let Some((header, end)) = last_damaged_header.zip(end) {
        let file_name = get_file_name(end.sequence);
        let Some(bytes) = read_file(&file_name)? else { return Ok(None) };
        if header.scan_records_from(&bytes, end.offset as usize).next().is_none() {
            return match ignore_damage(files.disk.open_file(&file_name))? {
                Some(_) => Err(StoreError::DamagedSource { file_name }),
                None => Ok(None),
            };
        }
    }
    let name = get_file_name(VERSION_FILE_SEQUENCE);
    captured.splice(..0, read_file(&name)?.map(|bytes| (name, bytes)));
    Ok(Some((other_files, captured)))
}

/// Whether the file `bytes` has a record that was written after the one at `offset` was durable.
/// Earlier releases marked no batches, so in their files every later record counts.
fn has_later_records(header: &WalHeader, bytes: &[u8], offset: usize) -> bool {
    match header.scan_records(bytes).next() {
        Some(([], _)) => header.has_batch_after(bytes, offset),
        _ => header.find_records_after(bytes, offset).next().is_some(),
    }
}
