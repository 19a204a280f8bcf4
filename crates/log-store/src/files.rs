//! What all file formats share: the versioned envelope, and atomic, gradual file creation.

use std::collections::BTreeSet;
use std::io::{self, BufWriter, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::{Condvar, Mutex};

use crate::checksum::{append_record, compute_record_header, parse_record};
use crate::disk::{Disk, DiskFile, Placement, PooledDisk};
use crate::error::{Result, StoreError, add_file_name, create_damage_error, ignore_damage};
use crate::options::OpenFileLimits;
use crate::pacing::{MIN_STEP_BYTES, Pacer};
use crate::removed_files::RemovedFiles;

const TEMPORARY_SUFFIX: &str = ".tmp";

/// A file format and its version.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Format {
    pub magic: [u8; 8],
    pub version: u32,
}

/// Counts detections of damaged data. Clones share the count.
#[derive(Clone, Default)]
pub(crate) struct DamageCounter(Arc<AtomicU64>);

impl DamageCounter {
    pub fn record_damage(&self) {
        self.0.fetch_add(1, Ordering::Relaxed);
    }

    pub fn get_count(&self) -> u64 {
        self.0.load(Ordering::Relaxed)
    }
}

/// The files that calls are replacing. Two writers of one would rename each other's temporary file.
#[derive(Default)]
struct NameLocks {
    names: Mutex<BTreeSet<String>>,
    release: Condvar,
}

impl NameLocks {
    fn run_exclusively<T>(&self, name: &str, write: impl FnOnce() -> T) -> T {
        self.release.wait_while(&mut self.names.lock(), |names| !names.insert(name.to_owned()));
        let result = write();
        self.names.lock().remove(name);
        self.release.notify_all();
        result
    }
}

/// A disk, and the network whose files it holds.
#[derive(Clone)]
pub(crate) struct Files {
    pub disk: Arc<dyn Disk>,
    /// The same disk.
    pool: Arc<PooledDisk>,
    pub limits: OpenFileLimits,
    pub network_id: [u8; 32],
    pub pacer: Arc<Pacer>,
    pub removed: Arc<RemovedFiles>,
    pub damage_counter: DamageCounter,
    name_locks: Arc<NameLocks>,
    /// Whether [`Self::open_file`] reads through the page cache.
    is_cached: bool,
}

impl Files {
    pub fn new(disk: Arc<dyn Disk>, network_id: [u8; 32]) -> Self {
        Self::with_limits(disk, network_id, OpenFileLimits::default())
    }

    pub fn with_limits(disk: Arc<dyn Disk>, network_id: [u8; 32], limits: OpenFileLimits) -> Self {
        let pool = Arc::new(PooledDisk::new(disk, limits.pooled_count));
        Self {
            disk: pool.clone(),
            pool,
            limits,
            network_id,
            pacer: Arc::default(),
            removed: Arc::default(),
            damage_counter: DamageCounter::default(),
            name_locks: Arc::default(),
            is_cached: true,
        }
    }

    /// Returns the same files, which it opens with [`Disk::open_uncached_file`]. Every scrub reads those.
    pub fn bypass_cache(&self) -> Self {
        Self { is_cached: false, ..self.clone() }
    }

    pub fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        if self.is_cached { self.disk.open_file(name) } else { self.disk.open_uncached_file(name) }
    }

    /// Like [`Self::open_file`], for a file that is never written again. Its handle may be kept for
    /// any time, because it holds no descriptor of its own while the file has its name.
    pub fn open_immutable_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        if self.is_cached { self.pool.open_pooled_file(name) } else { self.open_file(name) }
    }

    /// Frees a `file` whose removal is durable, later and in steps. Every reader of it must use a
    /// clone of `file`. Blocking.
    pub fn add_removed_file(&self, file: Arc<dyn DiskFile>) {
        self.removed.add_file(self, file);
    }

    /// Leaves the disk to the message path between two steps of background work.
    pub fn yield_disk(&self, seen_sync_count: &mut u64) {
        self.disk.pause_thread(self.pacer.compute_pause(seen_sync_count));
    }

    /// Appends an envelope: one record with the format, the network id and `body`.
    pub fn append_envelope(&self, output: &mut Vec<u8>, format: Format, body: impl BorshSerialize) {
        append_record(output, 0, |output| (format, self.network_id, body).serialize(output))
            .expect("writing to a Vec cannot fail");
    }

    /// Returns the body of the envelope at the start of `bytes`, or `None` if it is damaged. An
    /// intact envelope of another network or version is an error, so that it is never overwritten.
    pub fn parse_envelope<T: BorshDeserialize>(
        &self,
        file_name: &str,
        format: Format,
        bytes: &[u8],
    ) -> Result<Option<T>> {
        let Ok(mut payload) = parse_record(bytes, 0) else { return Ok(None) };
        match <(Format, [u8; 32])>::deserialize(&mut payload) {
            Ok((found, _)) if found.magic != format.magic => Ok(None),
            Ok((found, _)) if found.version != format.version => {
                Err(StoreError::UnsupportedVersion {
                    file_name: file_name.to_owned(),
                    found: found.version,
                    expected: format.version,
                })
            }
            Ok((_, network_id)) if network_id != self.network_id => Err(StoreError::WrongNetwork {
                file_name: file_name.to_owned(),
                found: hex::encode(network_id),
                expected: hex::encode(self.network_id),
            }),
            Ok(_) => Ok(borsh::from_slice(payload).ok()),
            Err(_) => Ok(None),
        }
    }

    /// Atomically and durably replaces file `name` with one envelope, which it encodes in parts.
    /// Only a restart reads it, so it stays out of the page cache. Calls with one `name` take turns.
    pub fn write_value(&self, name: &str, format: Format, body: impl BorshSerialize) -> Result<()> {
        let payload = (format, self.network_id, body);
        self.name_locks.run_exclusively(name, || {
            let mut writer = self.create_writer(name, Placement::Primary)?;
            writer.is_cached = false;
            let mut writer = BufWriter::new(writer);
            writer.write_all(&compute_record_header(0, &payload)?)?;
            payload.serialize(&mut writer)?;
            Ok(writer.into_inner().map_err(io::Error::from)?.commit()?)
        })
    }

    /// Reads a file of [`Self::write_value`]. Returns `None` if it is missing or damaged.
    pub fn read_value<T: BorshDeserialize>(&self, name: &str, format: Format) -> Result<Option<T>> {
        self.parse_envelope(name, format, &self.read_bytes(name)?)
    }

    /// Returns the bytes of the file `name`, or none if it is missing.
    pub fn read_bytes(&self, name: &str) -> Result<Vec<u8>> {
        let bytes = ignore_damage(self.open_file(name).and_then(|file| file.read_all()));
        Ok(bytes.map_err(add_file_name(name))?.unwrap_or_default())
    }

    /// Opens a file of [`FileWriter::commit_with_footer`]. Such files can be rebuilt or fetched,
    /// so a foreign one counts as damage.
    pub fn open_with_footer<T: BorshDeserialize>(
        &self,
        name: &str,
        format: Format,
    ) -> io::Result<(Arc<dyn DiskFile>, T)> {
        let file = self.open_immutable_file(name)?;
        self.read_footer(&*file, name, format).map(|footer| (file, footer))
    }

    /// Reads the footer of `file`, whose `name` only appears in errors.
    pub fn read_footer<T: BorshDeserialize>(
        &self,
        file: &dyn DiskFile,
        name: &str,
        format: Format,
    ) -> io::Result<T> {
        let create_error = || create_damage_error(format!("file {name} has no valid footer"));
        let footer_end = file.get_length()?.checked_sub(4).ok_or_else(create_error)?;
        let footer_length: u32 = borsh::from_slice(&file.read_range(footer_end, 4)?)?;
        let footer_start = footer_end.checked_sub(footer_length.into()).ok_or_else(create_error)?;
        let bytes = file.read_range(footer_start, footer_length as usize)?;
        let footer = self
            .parse_envelope(name, format, &bytes)
            .map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))?;
        footer.ok_or_else(create_error)
    }

    /// Starts a file that replaces `name` when it is committed.
    pub fn create_writer(&self, name: &str, placement: Placement) -> io::Result<FileWriter> {
        let temporary_name = format!("{name}{TEMPORARY_SUFFIX}");
        Ok(FileWriter {
            file: Some(self.disk.create_file(&temporary_name, placement)?),
            files: self.clone(),
            name: name.to_owned(),
            temporary_name,
            buffer: Vec::new(),
            written_bytes: 0,
            seen_sync_count: 0,
            is_cached: true,
            is_committed: false,
        })
    }

    /// Returns the stems of the files in `directory` that end in `suffix`, and removes the
    /// temporary files that a crash left there. Only for recovery, when no writer is active.
    pub fn recover_directory(&self, directory: &str, suffix: &str) -> io::Result<Vec<String>> {
        let mut stems = Vec::new();
        for name in self.disk.list_files(directory)? {
            if name.ends_with(TEMPORARY_SUFFIX) {
                self.disk.remove_file(&format!("{directory}/{name}"))?;
            }
            stems.extend(name.strip_suffix(suffix).map(str::to_owned));
        }
        Ok(stems)
    }
}

/// Writes a new file under a temporary name. Dropping it uncommitted removes the file.
pub(crate) struct FileWriter {
    files: Files,
    /// `None` from [`Self::close_descriptor`] until the next write.
    file: Option<Arc<dyn DiskFile>>,
    name: String,
    temporary_name: String,
    buffer: Vec<u8>,
    written_bytes: u64,
    seen_sync_count: u64,
    /// Whether the written bytes stay in the page cache.
    pub is_cached: bool,
    is_committed: bool,
}

impl FileWriter {
    /// Returns the file offset of the next appended byte.
    pub fn get_offset(&self) -> u64 {
        self.written_bytes + self.buffer.len() as u64
    }

    /// Appends whatever `write_bytes` appends to its argument.
    pub fn append_with(
        &mut self,
        write_bytes: impl FnOnce(&mut Vec<u8>) -> io::Result<()>,
    ) -> io::Result<()> {
        if self.buffer.len() >= self.files.pacer.get_step_bytes() {
            self.write_back(self.buffer.len() - self.buffer.len() % MIN_STEP_BYTES)?;
        }
        write_bytes(&mut self.buffer)
    }

    /// For a writer that is kept between calls. All that it has written is synced, so no error is lost.
    pub fn close_descriptor(&mut self) {
        self.file = None;
    }

    /// Makes the file durable under its final name. After an error it may have that name too.
    pub fn commit(mut self) -> io::Result<()> {
        self.write_back(self.buffer.len())?;
        self.files.disk.rename_file(&self.temporary_name, &self.name)?;
        self.is_committed = true;
        Ok(())
    }

    /// Appends an envelope and its length, then commits. Returns the file length.
    pub fn commit_with_footer(
        mut self,
        format: Format,
        footer: impl BorshSerialize,
    ) -> io::Result<u64> {
        let start = self.buffer.len();
        self.files.append_envelope(&mut self.buffer, format, footer);
        let footer_length = (self.buffer.len() - start) as u32;
        self.buffer.extend_from_slice(&footer_length.to_le_bytes());
        let file_length = self.get_offset();
        self.commit().map(|()| file_length)
    }

    /// Makes the first `length` bytes of the buffer durable, in steps, so that the write-ahead log's
    /// fsync never queues behind a large writeback.
    fn write_back(&mut self, length: usize) -> io::Result<()> {
        let file = match &mut self.file {
            Some(file) => file,
            None => self.file.insert(self.files.disk.open_file(&self.temporary_name)?),
        };
        for chunk in self.buffer[..length].chunks(self.files.pacer.get_step_bytes()) {
            if self.written_bytes > 0 {
                self.files.yield_disk(&mut self.seen_sync_count);
            }
            file.write_at(self.written_bytes, chunk)?;
            file.sync_data()?;
            if !self.is_cached {
                file.discard_cache();
            }
            self.written_bytes += chunk.len() as u64;
        }
        self.buffer.drain(..length);
        Ok(())
    }
}

impl Write for FileWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.append_with(|output| output.write_all(bytes)).map(|()| bytes.len())
    }

    /// Does nothing: only [`Self::commit`] makes the bytes visible.
    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Drop for FileWriter {
    fn drop(&mut self) {
        if !self.is_committed {
            // Best effort: the next writer of the same name replaces a leftover file.
            let _ = self.files.disk.remove_file(&self.temporary_name);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::disk::MemoryDisk;

    #[test]
    fn writer_continues_after_closing_its_descriptor() {
        let files = Files::new(Arc::new(MemoryDisk::new(0)), [0; 32]);
        let mut writer = files.create_writer("file", Placement::Primary).unwrap();
        let parts = [1, 2, 3].map(|byte| vec![byte; files.pacer.get_step_bytes() + 1]);
        for part in &parts {
            writer.write_all(part).unwrap();
            writer.close_descriptor();
        }
        writer.commit().unwrap();
        assert!(files.open_file("file").unwrap().read_all().unwrap() == parts.concat());
    }
}
