//! Reads the write-ahead log in a cycle, to find damage while memory still holds every record that
//! the log needs. Maintenance then logs those records again, and removes the damaged file.

use std::io;

use super::Wal;
use super::file::{FileEnd, WalFile, get_file_name};
use crate::checksum::{RECORD_HEADER_BYTES, scan_records};
use crate::error::{create_damage_error, is_unreadable};
use crate::files::Files;

impl Wal {
    /// Checks about `max_bytes` of the durable records from `cursor` on, and advances `cursor`. No
    /// file may be released meanwhile.
    pub fn scrub(&self, files: &Files, cursor: &mut FileEnd, max_bytes: usize) -> io::Result<()> {
        let active_end = self.state.lock().durable_end;
        let mut remaining_bytes = max_bytes as u64;
        for end in self.pool.list_file_ends().into_iter().chain([active_end]) {
            let is_known = Some(end.sequence) <= self.pool.get_damaged_sequence();
            if is_known || end.sequence < cursor.sequence {
                continue;
            }
            if end.sequence > cursor.sequence {
                *cursor = FileEnd { sequence: end.sequence, offset: 0 };
            }
            while cursor.offset < end.offset {
                if remaining_bytes == 0 {
                    return Ok(());
                }
                match verify_records(files, end, cursor.offset, remaining_bytes) {
                    Ok(length) => {
                        cursor.offset += length;
                        remaining_bytes = remaining_bytes.saturating_sub(length);
                    }
                    Err(error) if is_unreadable(&error) => {
                        let (file, offset) = (get_file_name(end.sequence), cursor.offset);
                        tracing::warn!(file, offset, %error, "write-ahead log is damaged; repairing it");
                        files.damage_counter.record_damage();
                        self.pool.mark_damaged(end.sequence);
                        break;
                    }
                    Err(error) => return Err(error),
                }
            }
        }
        *cursor = FileEnd::default();
        self.pool.scrub_spare_files()
    }

    /// Starts a new file if the active one is damaged, so that the pool can release it.
    pub fn retire_damaged_file(&self) -> io::Result<()> {
        let damaged_sequence = self.pool.get_damaged_sequence();
        if damaged_sequence != Some(self.state.lock().durable_end.sequence) {
            return Ok(());
        }
        self.pool.ensure_spare_file()?;
        let mut state = self.state.lock();
        while damaged_sequence == Some(state.durable_end.sequence) {
            let end_position = state.durable_position;
            let Some(writer) = &mut state.writer else {
                self.commit_finished.wait(&mut state);
                continue;
            };
            writer.try_rotate(&self.pool, end_position);
            state.durable_end = writer.get_durable_end();
            break;
        }
        Ok(())
    }
}

/// Verifies the record at `offset` in the file of `end`, and those that follow within `max_bytes`.
/// Returns their length.
fn verify_records(files: &Files, end: FileEnd, offset: u64, max_bytes: u64) -> io::Result<u64> {
    // Opening the file anew shows whether it still has its name.
    let file = WalFile::open(&files.bypass_cache(), end.sequence)?.handle;
    let payload_length: u32 = borsh::from_slice(&file.read_range(offset, size_of::<u32>())?)?;
    let record_length = RECORD_HEADER_BYTES as u64 + u64::from(payload_length);
    let (salt, max_bytes) = if offset == 0 { (0, 0) } else { (end.sequence, max_bytes) };
    let end_offset = end.offset.min(offset + record_length.max(max_bytes));
    let bytes = file.read_range(offset, (end_offset - offset) as usize)?;
    let last_record = scan_records(&bytes, 0, salt).last();
    let length = last_record.map(|(_, end)| end as u64);
    length.ok_or_else(|| create_damage_error("record checksum mismatch"))
}
