//! Replays the longest intact chain of write-ahead log files and removes the rest.

use std::ops::Range;

use super::WalPosition;
use super::file::{
    FileEnd, VERSION_FILE_SEQUENCE, WAL_DIRECTORY, WAL_FORMAT, WAL_SUFFIX, WalFile, WalHeader,
    find_header_end, get_file_name, parse_sequences,
};
use super::pool::RetiredFile;
use super::upgrade::{SealedBlockScanner, find_imitated_records};
use crate::error::{Result, StoreError, ignore_damage};
use crate::files::Files;

/// What recovery found.
#[derive(Default)]
pub(super) struct RecoveredLog {
    pub retired_files: Vec<RetiredFile>,
    pub end: FileEnd,
    pub next_position: WalPosition,
    pub next_sequence: u64,
}

/// Passes each surviving record to `apply_record` in order, and makes those records durable.
pub(super) fn recover_log(
    files: &Files,
    scan_sealed_blocks: SealedBlockScanner,
    mut apply_record: impl FnMut(WalPosition, &[u8]) -> Result<()>,
) -> Result<RecoveredLog> {
    let stems = files.recover_directory(WAL_DIRECTORY, WAL_SUFFIX)?;
    let sequences = parse_sequences(stems.iter().map(String::as_str));
    let mut headers = Vec::new();
    for &sequence in &sequences {
        headers.extend(WalHeader::read(files, sequence)?);
    }
    write_version_file(files, &headers)?;

    let next_sequence = sequences.last().map_or(1, |sequence| sequence + 1);
    let mut log = RecoveredLog { next_sequence, ..RecoveredLog::default() };
    for (index, header) in headers.iter().enumerate() {
        let expected_end = headers.get(index + 1).map(|next| next.previous_end);
        let max_offset = expected_end.filter(|end| end.sequence == header.sequence);
        let max_offset = match max_offset {
            Some(end) => end.offset,
            None if header.nonce.is_some() => u64::MAX,
            None => find_imitated_records(files, &headers[..=index], scan_sealed_blocks)?
                .unwrap_or(u64::MAX),
        };
        replay_file(files, header, max_offset, &mut log, &mut apply_record)?;
        if expected_end.is_some_and(|end| end != log.end) {
            let (file, offset) = (get_file_name(header.sequence), log.end.offset);
            tracing::warn!(file, offset, "write-ahead log is damaged; dropping later records");
            break;
        }
    }

    for &sequence in sequences.iter().rev() {
        if log.retired_files.iter().all(|file| file.sequence != sequence) {
            files.disk.remove_file(&get_file_name(sequence))?;
        }
    }
    Ok(log)
}

/// Durably closes the directory to earlier releases. Precedes every other write.
fn write_version_file(files: &Files, headers: &[WalHeader]) -> Result<()> {
    let name = get_file_name(VERSION_FILE_SEQUENCE);
    match files.read_value::<()>(&name, WAL_FORMAT) {
        Ok(Some(())) => return Ok(()),
        Ok(None) | Err(StoreError::UnsupportedVersion { found: 2, .. }) => {}
        Err(error) => return Err(error),
    }
    match files.write_value(&name, WAL_FORMAT, ()) {
        // A full disk still opens if release 0.1 refuses another file. Later releases refuse the
        // header that precedes the first new record.
        Err(_) if headers.iter().any(|header| header.nonce.is_some()) => Ok(()),
        result => result,
    }
}

fn replay_file(
    files: &Files,
    header: &WalHeader,
    max_offset: u64,
    log: &mut RecoveredLog,
    apply_record: &mut impl FnMut(WalPosition, &[u8]) -> Result<()>,
) -> Result<()> {
    let sequence = header.sequence;
    let file = WalFile::open(files, sequence)?;
    // A killed process leaves records that are readable but not durable, and the caller treats
    // everything that it recovers as durable.
    file.handle.sync_data()?;
    let bytes = ignore_damage(file.handle.read_all())?.unwrap_or_default();
    log.end = FileEnd { sequence, offset: find_header_end(&bytes) as u64 };
    for (payload, Range { end, .. }) in header.scan_records(&bytes) {
        if end as u64 > max_offset {
            break;
        }
        apply_record(log.next_position, payload)?;
        log.next_position += 1;
        log.end.offset = end as u64;
    }
    let end_position = log.next_position;
    log.retired_files.push(RetiredFile { sequence, length: file.length, end_position });
    Ok(())
}
