//! Reads the write-ahead log of a running store into memory.

use super::file::{
    FileEnd, VERSION_FILE_SEQUENCE, WAL_DIRECTORY, WAL_SUFFIX, WalHeader, find_header_end,
    get_file_name, parse_sequences,
};
use crate::error::{Result, ignore_damage};
use crate::files::Files;

/// Files by name.
pub(crate) type CapturedFiles = Vec<(String, Vec<u8>)>;

/// Runs `read_other_files`, and returns its result with the log's valid records from before that
/// call until after it. Returns `None` if the log changed too much meanwhile, or is damaged.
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
    for sequence in sequences {
        let name = get_file_name(sequence);
        let Some(mut bytes) = read_file(&name)? else { return Ok(None) };
        // A file is renamed before it is overwritten.
        if ignore_damage(files.disk.open_file(&name))?.is_none() {
            return Ok(None);
        }
        let Some(header) = WalHeader::parse(files, sequence, &bytes)? else {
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
        bytes.truncate(last_record.map_or(find_header_end(&bytes), |(_, range)| range.end));
        bytes.shrink_to_fit();
        end = Some(FileEnd { sequence, offset: bytes.len() as u64 });
        captured.push((name, bytes));
    }
    let name = get_file_name(VERSION_FILE_SEQUENCE);
    captured.splice(..0, read_file(&name)?.map(|bytes| (name, bytes)));
    Ok(Some((other_files, captured)))
}
