//! The byte stream that carries a state from the old module of an upgrade to the new one.
//!
//! Its buffers are on the stack, because a state may have left no memory to allocate.

#[cfg(not(test))]
use crate::abi::{read_state, write_state};
#[cfg(test)]
use crate::testing::{read_state, write_state};
use crate::{Context, Process, Result, abi};

const BUFFER_BYTES: usize = 1 << 10;
/// Starts the export of a JavaScript module whose `exportState` ran while an `await` was pending.
const PENDING_AWAIT_MARK: &[u8] = b"veract-javascript\x01\x7f\x02B";

/// Receives the state in [`Process::export_state`]. The bytes are outside the process's memory.
pub struct StateWriter {
    buffer: [u8; BUFFER_BYTES],
    buffered_length: usize,
    flushed_length: u64,
    /// The bytes from the first unfilled length on, which the host cannot receive yet.
    withheld_bytes: Vec<u8>,
}

#[cfg_attr(not(feature = "serde"), allow(dead_code))]
impl StateWriter {
    pub(crate) fn new() -> Self {
        let buffer = [0; BUFFER_BYTES];
        Self { buffer, buffered_length: 0, flushed_length: 0, withheld_bytes: Vec::new() }
    }

    pub fn write_bytes(&mut self, bytes: &[u8]) -> Result {
        self.append_bytes(bytes);
        Ok(())
    }

    pub(crate) fn count_bytes(&self) -> u64 {
        self.flushed_length + self.buffered_length as u64
    }

    #[inline]
    pub(crate) fn append_bytes(&mut self, bytes: &[u8]) {
        match self.buffer[self.buffered_length..].get_mut(..bytes.len()) {
            Some(target) => {
                target.copy_from_slice(bytes);
                self.buffered_length += bytes.len();
            }
            None => self.flush_with(bytes),
        }
    }

    /// Appends `marker` and `bytes` with one check of the capacity.
    #[inline(always)]
    pub(crate) fn append_marked<const LENGTH: usize>(&mut self, marker: u8, bytes: [u8; LENGTH]) {
        let mut start = self.buffered_length;
        if start >= BUFFER_BYTES - LENGTH {
            self.flush_with(&[]);
            start = 0;
        }
        self.buffer[start] = marker;
        self.buffer[start + 1..start + 1 + LENGTH].copy_from_slice(&bytes);
        self.buffered_length = start + 1 + LENGTH;
    }

    /// Appends `marker` and four bytes, and returns their index for [`Self::fill_length`].
    pub(crate) fn reserve_length(&mut self, marker: u8) -> usize {
        self.flush_with(&[]);
        self.withheld_bytes.extend([marker, 0, 0, 0, 0]);
        self.flushed_length += 5;
        self.withheld_bytes.len() - 4
    }

    /// Fills the last length that is still reserved.
    pub(crate) fn fill_length(&mut self, index: usize, length: u32) {
        self.withheld_bytes[index..index + 4].copy_from_slice(&length.to_be_bytes());
        if index == 1 {
            write_to_host(&std::mem::take(&mut self.withheld_bytes));
        }
    }

    /// Passes on the buffer and then `bytes`. An empty write tells the host that an empty state is intended.
    #[inline(never)]
    pub(crate) fn flush_with(&mut self, bytes: &[u8]) {
        for part in [&self.buffer[..std::mem::take(&mut self.buffered_length)], bytes] {
            self.flushed_length += part.len() as u64;
            match self.withheld_bytes.is_empty() {
                true => write_to_host(part),
                false => self.withheld_bytes.extend_from_slice(part),
            }
        }
    }
}

fn write_to_host(bytes: &[u8]) {
    // SAFETY: the host only reads the range, which is live for the call.
    unsafe { write_state(bytes.as_ptr(), bytes.len()) };
}

/// Supplies the state in [`Process::migrate`]. A migration that leaves bytes unread fails.
pub struct StateReader {
    /// Its unread bytes are those from `start` on, and end at `offset` of the state.
    buffer: [u8; BUFFER_BYTES],
    start: usize,
    offset: usize,
    size: usize,
    /// Whether a nil is known not to stand for `Some(None)` or `Some(())`.
    #[cfg_attr(not(feature = "serde"), allow(dead_code))]
    pub(crate) is_none_exact: bool,
}

#[cfg_attr(not(feature = "serde"), allow(dead_code))]
impl StateReader {
    pub(crate) fn new(size: usize) -> Self {
        Self {
            buffer: [0; BUFFER_BYTES],
            start: BUFFER_BYTES,
            offset: 0,
            size,
            is_none_exact: false,
        }
    }

    /// Lets the migration succeed although the old module lacks the export `veract_lossless`, as those
    /// of earlier SDKs do. Check its source first: such a module can omit a value without an error,
    /// such as a `#[serde(skip)]` field, and the migration cannot notice that.
    pub fn accept_unmarked_export(&mut self) {
        abi::accept_unmarked_export();
    }

    /// The number of unread bytes.
    pub fn remaining_bytes(&self) -> usize {
        self.size - self.offset + (BUFFER_BYTES - self.start)
    }

    /// Fills `buffer`.
    pub fn read_bytes(&mut self, buffer: &mut [u8]) -> Result {
        // SAFETY: `buffer` has that length.
        let copied = unsafe { self.copy_bytes(buffer.as_mut_ptr(), buffer.len()) };
        copied.ok_or_else(|| "the exported state is shorter than expected".into())
    }

    pub fn read_array<const LENGTH: usize>(&mut self) -> Result<[u8; LENGTH]> {
        let mut bytes = [0; LENGTH];
        self.read_bytes(&mut bytes).map(|()| bytes)
    }

    /// Discards the unread bytes.
    pub fn skip_remainder(&mut self) {
        (self.start, self.offset) = (BUFFER_BYTES, self.size);
    }

    pub(crate) fn get_offset(&self) -> usize {
        self.size - self.remaining_bytes()
    }

    /// Continues at `offset`, which is at most the size.
    pub(crate) fn seek(&mut self, offset: usize) {
        match offset.checked_sub(self.get_offset()).filter(|_| offset <= self.offset) {
            Some(distance) => self.start += distance,
            None => (self.start, self.offset) = (BUFFER_BYTES, offset),
        }
    }

    /// Returns the next `length` bytes, if they exist and fit in the buffer.
    #[inline(always)]
    pub(crate) fn peek_bytes(&mut self, length: usize) -> Option<&[u8]> {
        if length > BUFFER_BYTES - self.start {
            self.refill_buffer();
        }
        self.buffer.get(self.start..)?.get(..length)
    }

    #[inline(always)]
    pub(crate) fn skip_peeked(&mut self, length: usize) {
        self.start += length;
    }

    #[inline(always)]
    pub(crate) fn take_array<const LENGTH: usize>(&mut self) -> Option<[u8; LENGTH]> {
        let bytes = *self.peek_bytes(LENGTH)?.first_chunk()?;
        self.skip_peeked(LENGTH);
        Some(bytes)
    }

    pub(crate) fn take_vector(&mut self, length: usize) -> Option<Vec<u8>> {
        let mut bytes = Vec::with_capacity(length.min(self.remaining_bytes()));
        // SAFETY: the copy succeeds only if `length` is within the capacity, and initializes it.
        unsafe {
            self.copy_bytes(bytes.as_mut_ptr(), length)?;
            bytes.set_len(length);
        }
        Some(bytes)
    }

    /// Writes nothing if fewer than `length` bytes remain.
    ///
    /// # Safety
    ///
    /// Otherwise `target` must be valid for writes of `length` bytes.
    unsafe fn copy_bytes(&mut self, target: *mut u8, length: usize) -> Option<()> {
        let remaining_bytes = self.remaining_bytes().checked_sub(length)?;
        if length <= BUFFER_BYTES / 2 {
            // SAFETY: the source has `length` bytes, and the caller guarantees the target.
            unsafe { target.copy_from_nonoverlapping(self.peek_bytes(length)?.as_ptr(), length) };
            self.skip_peeked(length);
        } else {
            (self.start, self.offset) = (BUFFER_BYTES, self.size - remaining_bytes);
            // SAFETY: the host writes `length` bytes, and the caller guarantees the target.
            unsafe { read_state(self.offset - length, target, length) };
        }
        Some(())
    }

    /// Reads the unread bytes again, followed by as many as fit.
    #[inline(never)]
    fn refill_buffer(&mut self) {
        let remaining_bytes = self.remaining_bytes();
        let (offset, length) = (self.size - remaining_bytes, remaining_bytes.min(BUFFER_BYTES));
        (self.start, self.offset) = (BUFFER_BYTES - length, offset + length);
        // SAFETY: the host writes `length` bytes, which the buffer has from `start` on.
        unsafe { read_state(offset, self.buffer[self.start..].as_mut_ptr(), length) };
    }
}

#[inline(never)]
pub(crate) fn export_state(process: &impl Process) -> Result {
    let mut writer = StateWriter::new();
    process.export_state(&mut writer)?;
    writer.flush_with(&[]);
    Ok(())
}

#[inline(never)]
pub(crate) fn migrate_state<P: Process>(context: &Context, payload: &[u8]) -> Result<P> {
    let mut size = 0;
    // SAFETY: the host writes the four bytes of `size`.
    unsafe { abi::read_state_size(&mut size) };
    let mut reader = StateReader::new(size as usize);
    crate::ensure!(
        reader.peek_bytes(PENDING_AWAIT_MARK.len()) != Some(PENDING_AWAIT_MARK),
        "the old module has a pending await: upgrade once none is, or first to a JavaScript \
         module that calls previous.abandonAwaits()"
    );
    let process = P::migrate(context, &mut reader, payload)?;
    let unread_bytes = reader.remaining_bytes();
    crate::ensure!(unread_bytes == 0, "{unread_bytes} bytes of the exported state were not read");
    Ok(process)
}
