//! Reads that bypass the page cache, which can hold an intact copy of bytes that the device has lost.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use parking_lot::Mutex;

use super::DiskFile;
use super::read_only::refuse_write;
use super::volume::{Volume, discard_pages};

/// `O_DIRECT` needs offsets, lengths and addresses that are multiples of the logical block size.
const ALIGNMENT_BYTES: usize = 4096;
/// The size of one read. The kernel does not read ahead, and ext4 blocks the file's writers meanwhile.
const READ_AHEAD_BYTES: usize = 128 << 10;

/// A read-only handle that keeps the result of its last read of the device.
pub(super) struct UncachedFile {
    file: File,
    volume: Arc<Volume>,
    buffer: Mutex<ReadBuffer>,
}

struct ReadBuffer {
    /// [`READ_AHEAD_BYTES`] from its first aligned address on.
    bytes: Vec<u8>,
    /// The file offsets of the valid bytes.
    offsets: Range<u64>,
}

impl UncachedFile {
    pub fn open(path: &Path, volume: Arc<Volume>) -> io::Result<Self> {
        let file = volume.write_timer.run_write(|| File::open(path))?;
        if set_direct_io(&file, true).is_err() {
            // The file system has no `O_DIRECT`.
            discard_pages(&file);
        }
        let bytes = vec![0; READ_AHEAD_BYTES + ALIGNMENT_BYTES];
        Ok(Self { file, volume, buffer: ReadBuffer { bytes, offsets: 0..0 }.into() })
    }

    /// Makes `buffer` hold the byte at `offset`. A read error counts only within `required_length`.
    fn fill_buffer(
        &self,
        buffer: &mut ReadBuffer,
        offset: u64,
        required_length: usize,
    ) -> io::Result<()> {
        let skipped_length = (offset % ALIGNMENT_BYTES as u64) as usize;
        let start = offset - skipped_length as u64;
        let min_length = (skipped_length + required_length).next_multiple_of(ALIGNMENT_BYTES);
        buffer.offsets = 0..0;
        let mut read_bytes = |length: usize| {
            let bytes = &mut buffer.get_aligned_bytes()[..length.min(READ_AHEAD_BYTES)];
            self.volume.write_timer.run_write(|| self.file.read_at(bytes, start))
        };
        let length = read_bytes(READ_AHEAD_BYTES).or_else(|error| {
            // Some file systems accept the flag, and refuse the reads or need a larger alignment.
            if error.kind() == ErrorKind::InvalidInput {
                set_direct_io(&self.file, false)?;
                discard_pages(&self.file);
            }
            read_bytes(min_length)
        })?;
        buffer.offsets = start..start + length as u64;
        if length > skipped_length { Ok(()) } else { Err(ErrorKind::UnexpectedEof.into()) }
    }
}

impl ReadBuffer {
    fn get_aligned_bytes(&mut self) -> &mut [u8] {
        let start = self.bytes.as_ptr().addr().wrapping_neg() % ALIGNMENT_BYTES;
        &mut self.bytes[start..start + READ_AHEAD_BYTES]
    }
}

impl DiskFile for UncachedFile {
    fn read_at(&self, mut offset: u64, mut output: &mut [u8]) -> io::Result<()> {
        let buffer = &mut *self.buffer.lock();
        while !output.is_empty() {
            if !buffer.offsets.contains(&offset) {
                self.fill_buffer(buffer, offset, output.len())?;
            }
            let Range { start, end } = buffer.offsets;
            let bytes = &buffer.get_aligned_bytes()[..(end - start) as usize];
            let length = io::Read::read(&mut &bytes[(offset - start) as usize..], output)?;
            (offset, output) = (offset + length as u64, &mut output[length..]);
        }
        Ok(())
    }

    fn get_length(&self) -> io::Result<u64> {
        Ok(self.file.metadata()?.len())
    }

    fn write_at(&self, _offset: u64, _bytes: &[u8]) -> io::Result<()> {
        refuse_write()
    }

    fn sync_data(&self) -> io::Result<()> {
        refuse_write()
    }

    fn truncate(&self, _length: u64) -> io::Result<()> {
        refuse_write()
    }
}

#[cfg(target_os = "linux")]
fn set_direct_io(file: &File, is_enabled: bool) -> io::Result<()> {
    use rustix::fs::{OFlags, fcntl_setfl};
    Ok(fcntl_setfl(file, if is_enabled { OFlags::DIRECT } else { OFlags::empty() })?)
}

#[cfg(not(target_os = "linux"))]
fn set_direct_io(_file: &File, _is_enabled: bool) -> io::Result<()> {
    Err(ErrorKind::Unsupported.into())
}
