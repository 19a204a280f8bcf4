//! Replays the longest intact chain of write-ahead log files and removes the rest.

use super::WalPosition;
use super::file::{
    FileEnd, WAL_DIRECTORY, WAL_FORMAT, WAL_SUFFIX, WalFile, WalHeader, get_file_name,
};
use super::pool::RetiredFile;
use crate::checksum::scan_records;
use crate::error::{Result, ignore_damage};
use crate::files::Files;

const MAX_HEADER_BYTES: u64 = 512;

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
    mut apply_record: impl FnMut(WalPosition, &[u8]) -> Result<()>,
) -> Result<RecoveredLog> {
    let stems = files.recover_directory(WAL_DIRECTORY, WAL_SUFFIX)?;
    let sequences: Vec<u64> = stems.iter().filter_map(|stem| stem.parse().ok()).collect();
    let mut headers = Vec::new();
    for &sequence in &sequences {
        headers.extend(read_header(files, sequence)?);
    }

    let next_sequence = sequences.last().map_or(1, |sequence| sequence + 1);
    let mut log = RecoveredLog { next_sequence, ..RecoveredLog::default() };
    for (index, header) in headers.iter().enumerate() {
        let expected_end = headers.get(index + 1).map(|next| next.previous_end);
        let max_offset = expected_end.filter(|end| end.sequence == header.sequence);
        let max_offset = max_offset.map_or(u64::MAX, |end| end.offset);
        replay_file(files, header.sequence, max_offset, &mut log, &mut apply_record)?;
        if expected_end.is_some() && log.end.offset != max_offset {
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

/// Returns `None` for an unused file, whose header is zeros or that of its former name, and for a
/// damaged header.
fn read_header(files: &Files, sequence: u64) -> Result<Option<WalHeader>> {
    let file = WalFile::open(files, sequence)?;
    let length = file.length.min(MAX_HEADER_BYTES) as usize;
    let bytes = ignore_damage(file.handle.read_range(0, length))?.unwrap_or_default();
    let header = files.parse_envelope(&get_file_name(sequence), WAL_FORMAT, &bytes)?;
    Ok(header.filter(|header: &WalHeader| header.sequence == sequence))
}

fn replay_file(
    files: &Files,
    sequence: u64,
    max_offset: u64,
    log: &mut RecoveredLog,
    apply_record: &mut impl FnMut(WalPosition, &[u8]) -> Result<()>,
) -> Result<()> {
    let file = WalFile::open(files, sequence)?;
    // A killed process leaves records that are readable but not durable, and the caller treats
    // everything that it recovers as durable.
    file.handle.sync_data()?;
    let bytes = ignore_damage(file.handle.read_all())?.unwrap_or_default();
    let header_end = scan_records(&bytes, 0, 0).next().map_or(0, |(_, end)| end);
    log.end = FileEnd { sequence, offset: header_end as u64 };
    for (payload, end) in scan_records(&bytes, header_end, sequence) {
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
