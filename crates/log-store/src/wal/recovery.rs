//! Reads the write-ahead log at a start. Nothing with records is changed before all of it has been
//! read, and nothing with records that were not replayed is deleted.

use std::io;

use super::WalPosition;
use super::file::{
    DIRECTORY_FORMAT, FileEnd, Nonce, VERSION_FILE_SEQUENCE, WAL_DIRECTORY, WAL_SUFFIX, WalFile,
    WalHeader, find_header_end, get_file_name, parse_sequences,
};
use super::pool::RetiredFile;
use super::upgrade::{SealedBlockScanner, find_imitated_records};
use super::usage::{FileUsage, classify_file, has_intact_envelope};
use super::writer::WalWriter;
use crate::disk::Placement;
use crate::error::{Result, StoreError, add_file_name};
use crate::files::Files;

/// Replaces [`WAL_SUFFIX`] in the name of a file that is kept only for the operator.
const QUARANTINE_SUFFIX: &str = ".damaged";

/// What a replay does at a damaged record or a missing file.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum DamagePolicy {
    /// Continues at the next intact record.
    Skip,
    /// Ends the log, so that the result is a prefix of the changes.
    Stop,
}

/// The files of the log, as the disk holds them.
pub(crate) struct StoredLog {
    /// The files that belong to the log, oldest first. A header is `None` if it is damaged.
    chain: Vec<(u64, Option<WalHeader>)>,
    /// The files that never received a durable record.
    unused_sequences: Vec<u64>,
    /// All other files, including those that an earlier recovery dropped and failed to remove.
    used_sequences: Vec<u64>,
    pub(super) next_sequence: u64,
}

/// What a replay found.
#[derive(Default)]
pub(crate) struct RecoveredLog {
    /// Whether records that were durable are unreadable.
    pub is_damaged: bool,
    pub(super) retired_files: Vec<RetiredFile>,
    pub(super) end: FileEnd,
    pub(super) next_position: WalPosition,
    /// The last file that the log still needs although it is damaged or precedes a gap.
    pub(super) damaged_sequence: Option<u64>,
    /// The replayed files that hold a damaged record.
    partial_sequences: Vec<u64>,
    /// The nonce of the last file, if that has records of the current version.
    resumable_nonce: Option<Nonce>,
}

impl StoredLog {
    /// Makes the files durable, and reads their headers.
    pub fn open(files: &Files) -> Result<Self> {
        let stems = files.recover_directory(WAL_DIRECTORY, WAL_SUFFIX)?;
        let sequences = parse_sequences(stems.iter().map(String::as_str));
        let stems = files.recover_directory(WAL_DIRECTORY, QUARANTINE_SUFFIX)?;
        let quarantined = parse_sequences(stems.iter().map(String::as_str));
        let mut log = Self {
            chain: Vec::new(),
            unused_sequences: Vec::new(),
            used_sequences: Vec::new(),
            next_sequence: sequences.last().max(quarantined.last()).map_or(1, |last| last + 1),
        };
        // Each header names its predecessor, so the chain is followed from its end.
        let mut previous_sequence = u64::MAX;
        for &sequence in sequences.iter().rev() {
            let name = get_file_name(sequence);
            let read_start = || {
                let file = WalFile::open(files, sequence)?;
                file.handle.sync_and_discard_cache()?;
                file.read_start()
            };
            let bytes = read_start().map_err(add_file_name(&name))?;
            let header = WalHeader::parse(files, sequence, &bytes)?;
            let usage = if header.is_some() || sequence == previous_sequence {
                FileUsage::Used
            } else if has_intact_envelope(&bytes) {
                FileUsage::Unused
            } else {
                let content = files.disk.open_file(&name).and_then(|file| file.read_all());
                classify_file(files, sequence, &content.map_err(add_file_name(&name))?)
            };
            if usage == FileUsage::Unused {
                log.unused_sequences.push(sequence);
                continue;
            }
            log.used_sequences.push(sequence);
            if usage == FileUsage::Used && sequence <= previous_sequence {
                log.chain.insert(0, (sequence, header));
                previous_sequence = header.map_or(sequence, |header| header.previous_end.sequence);
            }
        }
        write_version_file(files, &log.list_headers(u64::MAX))?;
        Ok(log)
    }

    /// Passes each surviving record to `apply_record`, in order. It changes no file.
    pub fn replay(
        &self,
        files: &Files,
        policy: DamagePolicy,
        scan_sealed_blocks: SealedBlockScanner,
        mut apply_record: impl FnMut(WalPosition, &[u8]) -> Result<()>,
    ) -> Result<RecoveredLog> {
        let mut log = RecoveredLog::default();
        for (index, &(sequence, header)) in self.chain.iter().enumerate() {
            let next_header = self.chain.get(index + 1).and_then(|(_, header)| *header);
            let next_start = next_header.map(|header| header.previous_end);
            let mut is_intact = next_start.is_none_or(|end| end.sequence == sequence);
            if let Some(header) = header {
                let end_offset = match next_start.filter(|end| end.sequence == sequence) {
                    Some(end) => Some(end.offset),
                    None if header.nonce.is_some() => None,
                    None => {
                        let headers = self.list_headers(sequence);
                        find_imitated_records(files, &headers, scan_sealed_blocks)?
                    }
                };
                is_intact &=
                    log.replay_file(files, &header, end_offset, policy, &mut apply_record)?;
            }
            if header.is_none() || !is_intact {
                log.is_damaged = true;
                if policy == DamagePolicy::Stop {
                    break;
                }
                log.damaged_sequence = log.retired_files.last().map(|file| file.sequence);
            }
        }
        Ok(log)
    }

    /// Keeps under another name the files with records that `log` has not replayed.
    pub(super) fn quarantine_files(&self, files: &Files, log: &RecoveredLog) -> Result<()> {
        let quarantined = files.recover_directory(WAL_DIRECTORY, QUARANTINE_SUFFIX)?;
        let quarantined = parse_sequences(quarantined.iter().map(String::as_str));
        // Newest first, so that an interruption leaves the start of the chain.
        for &sequence in &self.used_sequences {
            let name = get_file_name(sequence);
            let new_name = name.replace(WAL_SUFFIX, QUARANTINE_SUFFIX);
            if log.retired_files.iter().all(|file| file.sequence != sequence) {
                files.disk.rename_file(&name, &new_name)?;
            } else if log.partial_sequences.contains(&sequence) && !quarantined.contains(&sequence)
            {
                let mut writer = files.create_writer(&new_name, Placement::Primary)?;
                io::Write::write_all(&mut writer, &files.disk.open_file(&name)?.read_all()?)?;
                writer.commit()?;
            } else {
                continue;
            }
            tracing::warn!(
                file = new_name,
                "kept a write-ahead log file that was not replayed whole"
            );
        }
        Ok(())
    }

    /// Renames the newest unused file, if there is one, so that it is the next file of the log.
    pub(super) fn reuse_unused_file(&self, files: &Files) -> Option<io::Result<WalFile>> {
        let name = get_file_name(*self.unused_sequences.first()?);
        let renamed = files.disk.rename_file(&name, &get_file_name(self.next_sequence));
        Some(renamed.and_then(|()| WalFile::open(files, self.next_sequence)))
    }

    pub(super) fn remove_unused_files(&self, files: &Files) -> Result<()> {
        for &sequence in &self.unused_sequences {
            files.disk.remove_file(&get_file_name(sequence))?;
        }
        Ok(())
    }

    /// Returns the intact headers of the files up to `last_sequence`.
    fn list_headers(&self, last_sequence: u64) -> Vec<WalHeader> {
        let files = self.chain.iter().filter(|(sequence, _)| *sequence <= last_sequence);
        files.filter_map(|(_, header)| *header).collect()
    }
}

impl RecoveredLog {
    /// Returns a writer that continues the last file, unless the log is damaged or the file refuses writes.
    pub(super) fn resume_last_file(&mut self, files: &Files) -> Option<WalWriter> {
        let nonce = self.resumable_nonce.filter(|_| !self.is_damaged)?;
        let (file, offset) = (WalFile::open(files, self.end.sequence).ok()?, self.end.offset);
        // Records of a torn batch may follow, and they have the same nonce.
        file.handle.write_at(offset, &vec![0; (file.length - offset) as usize]).ok()?;
        file.handle.sync_data().ok()?;
        self.retired_files.pop();
        Some(WalWriter::resume(files.clone(), file, nonce, offset))
    }

    /// Replays the records before `end_offset`, which is `None` if no later file names it. Returns
    /// whether all durable ones were intact.
    fn replay_file(
        &mut self,
        files: &Files,
        header: &WalHeader,
        end_offset: Option<u64>,
        policy: DamagePolicy,
        apply_record: &mut impl FnMut(WalPosition, &[u8]) -> Result<()>,
    ) -> Result<bool> {
        let (sequence, name) = (header.sequence, get_file_name(header.sequence));
        let bytes = files.disk.open_file(&name).and_then(|file| file.read_all());
        let mut bytes = bytes.map_err(add_file_name(&name))?;
        let (length, mut offset) = (bytes.len() as u64, find_header_end(&bytes));
        bytes.truncate(end_offset.map_or(bytes.len(), |end| end as usize));
        let (mut start, mut is_intact) = (Some(offset), true);
        while let Some(start_offset) = start {
            for (payload, range) in header.scan_records_from(&bytes, start_offset) {
                if !payload.is_empty() {
                    apply_record(self.next_position, payload)?;
                    self.next_position += 1;
                }
                offset = range.end;
            }
            let is_damaged = match end_offset {
                Some(end_offset) => (offset as u64) < end_offset,
                None => header.has_batch_after(&bytes, offset),
            };
            is_intact &= !is_damaged;
            start = (header.find_records_after(&bytes, offset).next())
                .filter(|_| is_damaged && policy == DamagePolicy::Skip)
                .map(|(_, start_offset)| start_offset);
        }
        if !is_intact {
            self.partial_sequences.push(sequence);
        }
        let is_current =
            header.scan_records(&bytes).next().is_some_and(|(payload, _)| payload.is_empty());
        self.resumable_nonce = header.nonce.filter(|_| is_current);
        self.end = FileEnd { sequence, offset: offset as u64 };
        let (end_offset, end_position) = (self.end.offset, self.next_position);
        self.retired_files.push(RetiredFile { sequence, length, end_offset, end_position });
        Ok(is_intact)
    }
}

/// Durably closes the directory to earlier releases. Precedes every other write.
fn write_version_file(files: &Files, headers: &[WalHeader]) -> Result<()> {
    let name = get_file_name(VERSION_FILE_SEQUENCE);
    match files.read_value::<()>(&name, DIRECTORY_FORMAT) {
        Ok(Some(())) => return Ok(()),
        Ok(None) | Err(StoreError::UnsupportedVersion { found: 2..=4, .. }) => {}
        Err(error) => return Err(error),
    }
    match files.write_value(&name, DIRECTORY_FORMAT, ()) {
        // A full disk still opens if release 0.1 refuses another file. Later releases refuse the
        // first new header or entry, and the next start writes the file.
        Err(_) if headers.iter().any(|header| header.nonce.is_some()) => Ok(()),
        result => result,
    }
}
