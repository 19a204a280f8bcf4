//! The chunks that reads of the store have needed, and those that they wait for.

use std::{
    collections::{BTreeMap, VecDeque},
    io::{self, ErrorKind},
    ops::Range,
    sync::Arc,
};

use parking_lot::Mutex;
use veract_log_store::{ArchiveFile, ArchivedBytes};
use veract_protocol::{Bytes, Hash, hash_object};

use crate::version::Version;

/// A read that follows a resident chunk requests this many further ones.
const READ_AHEAD_CHUNK_COUNT: u64 = 32;
/// A file's footer precedes its last four bytes, so a read of those requests this many chunks.
const FOOTER_CHUNK_COUNT: u64 = 4;

/// The cache is busy while requests exceed this fraction of it.
const BUSY_DIVISOR: usize = 128;

/// A chunk of a data fragment: the root of its version, the fragment's index, and its own.
type ChunkId = (Hash, u16, u32);

enum ChunkState {
    Requested,
    Resident(Bytes),
    /// Reads fail at once until the machine clears this.
    Failed,
}

/// Consecutive chunks of one data fragment.
#[derive(Clone, Debug)]
pub struct ChunkRun {
    pub version: Arc<Version>,
    pub index: u16,
    pub chunks: Range<u32>,
}

impl ChunkRun {
    fn list_ids(&self) -> impl Iterator<Item = ChunkId> {
        self.chunks.clone().map(|chunk| (self.version.fragments_root, self.index, chunk))
    }

    fn byte_count(&self) -> usize {
        self.chunks.len() * self.version.layout.chunk_bytes as usize
    }
}

#[derive(Default)]
struct CacheState {
    chunks: BTreeMap<ChunkId, ChunkState>,
    /// The resident runs, oldest first.
    resident: VecDeque<ChunkRun>,
    resident_bytes: usize,
    /// The requested runs that the machine has not taken yet.
    queue: VecDeque<ChunkRun>,
    /// Of all requested runs.
    requested_bytes: usize,
    failed: Vec<ChunkRun>,
}

pub struct ReadCache {
    /// Requests may have half as many bytes.
    max_bytes: usize,
    state: Mutex<CacheState>,
}

impl ReadCache {
    pub fn new(max_bytes: usize) -> Self {
        Self { max_bytes, state: Mutex::default() }
    }

    pub fn take_requests(&self) -> VecDeque<ChunkRun> {
        std::mem::take(&mut self.state.lock().queue)
    }

    /// Ends the request `run`, with its `bytes` or without.
    pub fn finish_request(&self, run: ChunkRun, bytes: Option<Bytes>) {
        let state = &mut *self.state.lock();
        state.requested_bytes -= run.byte_count();
        let Some(bytes) = bytes else {
            state.chunks.extend(run.list_ids().map(|id| (id, ChunkState::Failed)));
            return state.failed.push(run);
        };
        let chunks = bytes.chunks(run.version.layout.chunk_bytes as usize);
        state.chunks.extend(
            run.list_ids().zip(chunks.map(|chunk| ChunkState::Resident(bytes.slice_ref(chunk)))),
        );
        state.resident_bytes += run.byte_count();
        state.resident.push_back(run);
        while state.resident_bytes > self.max_bytes
            && let Some(oldest) = state.resident.pop_front()
        {
            state.resident_bytes -= oldest.byte_count();
            oldest.list_ids().for_each(|id| _ = state.chunks.remove(&id));
        }
    }

    /// Lets reads request the chunks of failed requests again.
    pub fn clear_failures(&self) {
        let state = &mut *self.state.lock();
        for run in std::mem::take(&mut state.failed) {
            run.list_ids().for_each(|id| _ = state.chunks.remove(&id));
        }
    }
}

/// The bytes of one version, which are those of its data fragments.
pub struct CachedFile {
    pub version: Arc<Version>,
    pub cache: Arc<ReadCache>,
}

impl CachedFile {
    /// Returns the number of the chunk with the byte at `offset`, counted through all data fragments,
    /// and the offset within that chunk.
    fn locate_byte(&self, offset: u64) -> (u64, usize) {
        let (fragment_bytes, chunk_bytes) =
            (self.version.fragment_bytes() as u64, u64::from(self.version.layout.chunk_bytes));
        let (index, offset) = (offset / fragment_bytes, offset % fragment_bytes);
        (
            index * u64::from(self.version.chunk_count()) + offset / chunk_bytes,
            (offset % chunk_bytes) as usize,
        )
    }

    fn get_chunk_id(&self, number: u64) -> ChunkId {
        let chunk_count = u64::from(self.version.chunk_count());
        (self.version.fragments_root, (number / chunk_count) as u16, (number % chunk_count) as u32)
    }

    /// Returns the chunks with bytes of `range` that are within the file.
    fn locate_range(&self, range: Range<u64>) -> Range<u64> {
        let end = range.end.min(self.length());
        if range.start < end {
            self.locate_byte(range.start).0..self.locate_byte(end - 1).0 + 1
        } else {
            0..0
        }
    }

    /// Returns whether all of `numbers` are resident. Beyond the limit on requests, it adds none.
    fn request_chunks(&self, state: &mut CacheState, numbers: Range<u64>) -> bool {
        let mut is_resident = true;
        for id @ (root, index, chunk) in numbers.map(|number| self.get_chunk_id(number)) {
            let known = state.chunks.get(&id);
            is_resident &= matches!(known, Some(ChunkState::Resident(_)));
            if known.is_some() || state.requested_bytes >= self.cache.max_bytes / 2 {
                continue;
            }
            state.chunks.insert(id, ChunkState::Requested);
            state.requested_bytes += self.version.layout.chunk_bytes as usize;
            let is_continued = |run: &&mut ChunkRun| {
                (run.version.fragments_root, run.index, run.chunks.end) == (root, index, chunk)
                    && (run.chunks.len() as u64) < READ_AHEAD_CHUNK_COUNT
            };
            match state.queue.back_mut().filter(is_continued) {
                Some(run) => run.chunks.end += 1,
                None => state.queue.push_back(ChunkRun {
                    version: self.version.clone(),
                    index,
                    chunks: chunk..chunk + 1,
                }),
            }
        }
        is_resident
    }
}

impl ArchivedBytes for CachedFile {
    fn file(&self) -> ArchiveFile {
        self.version.file
    }

    fn id(&self) -> Hash {
        // The same fragments may be encoded again for other holders.
        let Version { fragments_root, layout, .. } = &*self.version;
        hash_object(&[&fragments_root.0[..], &layout.membership.to_le_bytes()].concat())
    }

    fn length(&self) -> u64 {
        self.version.file_bytes.into()
    }

    fn is_cache_busy(&self) -> bool {
        self.cache.state.lock().requested_bytes > self.cache.max_bytes / BUSY_DIVISOR
    }

    fn request_range(&self, range: Range<u64>) -> bool {
        let (numbers, state) = (self.locate_range(range), &mut *self.cache.state.lock());
        if self.request_chunks(state, numbers.clone()) {
            return true;
        }
        let end_number = self.locate_range(0..u64::MAX).end;
        let is_resident = |number: u64| {
            matches!(state.chunks.get(&self.get_chunk_id(number)), Some(ChunkState::Resident(_)))
        };
        if numbers.end == end_number {
            self.request_chunks(state, end_number.saturating_sub(FOOTER_CHUNK_COUNT)..end_number);
        } else if (numbers.start.saturating_sub(2)..numbers.start)
            .filter(|number| is_resident(*number))
            .count()
            == 2
        {
            self.request_chunks(
                state,
                numbers.end..end_number.min(numbers.end + READ_AHEAD_CHUNK_COUNT),
            );
        }
        false
    }

    fn read_at(&self, offset: u64, mut buffer: &mut [u8]) -> io::Result<()> {
        let range = offset..offset.saturating_add(buffer.len() as u64);
        if range.end > self.length() {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        self.request_range(range.clone());
        let (mut start, state) = (self.locate_byte(offset).1, self.cache.state.lock());
        for number in self.locate_range(range) {
            match state.chunks.get(&self.get_chunk_id(number)) {
                Some(ChunkState::Resident(bytes)) => {
                    _ = io::Write::write(&mut buffer, &bytes[std::mem::take(&mut start)..])?
                }
                Some(ChunkState::Failed) => {
                    let ArchiveFile { lane, first_height, last_height, .. } = self.version.file;
                    return Err(io::Error::other(format!(
                        "the storage nodes that answer have too few fragments of blocks {first_height} to {last_height} of lane {lane}"
                    )));
                }
                Some(ChunkState::Requested) | None => return Err(ErrorKind::WouldBlock.into()),
            }
        }
        Ok(())
    }
}
