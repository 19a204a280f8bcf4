//! The chunks that reads of the store have needed, and those that they wait for.
//!
//! A read needs all its chunks at once, and is repeated until it has them. So it keeps them in a
//! [`ReadLease`], from which no other read evicts them.

use std::{
    cell::Cell,
    collections::{BTreeMap, VecDeque},
    io::{self, ErrorKind},
    ops::Range,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, Ordering},
    },
};

use parking_lot::Mutex;
use veract_log_store::{ArchiveFile, ArchivedBytes, IoErrorClass};
use veract_protocol::{Bytes, Hash, hash_object};

use crate::{local_copies::LocalCopies, version::Version};

/// A read that follows a resident chunk requests this many further ones.
const READ_AHEAD_CHUNK_COUNT: u64 = 32;
/// A file's footer precedes its last four bytes, so a read of those requests this many chunks.
const FOOTER_CHUNK_COUNT: u64 = 4;
/// Replaces that number unless the cache is busy. The process directory precedes the footer, and is read next.
const TAIL_CHUNK_COUNT: u64 = 16;

/// The cache is busy while requests exceed this fraction of it.
const BUSY_DIVISOR: usize = 128;

/// A chunk of a data fragment: the root of its version, the fragment's index, and its own.
type ChunkId = (Hash, u16, u32);

/// It is empty while it is requested. With an error, reads fail at once until the machine clears it.
type Chunk = Arc<OnceLock<Result<Bytes, IoErrorClass>>>;

/// A lease below this fraction of the cache is small. Large leases leave half of the limit to those.
const SMALL_LEASE_DIVISOR: usize = 128;

thread_local! {
    /// The lease whose read this thread runs. The store's calls carry no context of their caller.
    static CURRENT_LEASE: Cell<Option<u64>> = const { Cell::new(None) };
}

/// Keeps the chunks of one read over its repetitions. While all leases together exceed the size of the
/// cache, only the oldest requests further chunks, so it ends and frees its own.
pub struct ReadLease {
    cache: Arc<ReadCache>,
    /// Later leases have greater numbers.
    number: u64,
}

#[derive(Default)]
struct LeaseState {
    chunks: BTreeMap<ChunkId, Chunk>,
    byte_count: usize,
    is_refused: bool,
}

impl ReadLease {
    pub(crate) fn new(cache: Arc<ReadCache>) -> Self {
        Self { number: cache.lease_count.fetch_add(1, Ordering::Relaxed), cache }
    }

    pub fn run_read<T>(&self, read: impl FnOnce() -> T) -> T {
        CURRENT_LEASE.set(Some(self.number));
        let result = read();
        CURRENT_LEASE.set(None);
        result
    }

    /// Returns whether a read since the last call could not request a chunk because of older leases.
    pub fn take_refusal(&self) -> bool {
        let leases = &mut self.cache.state.lock().leases;
        leases.get_mut(&self.number).is_some_and(|lease| std::mem::take(&mut lease.is_refused))
    }
}

impl Drop for ReadLease {
    fn drop(&mut self) {
        let state = &mut *self.cache.state.lock();
        state.leased_bytes -= state.leases.remove(&self.number).map_or(0, |lease| lease.byte_count);
    }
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
    chunks: BTreeMap<ChunkId, Chunk>,
    /// Those that have needed a chunk, by number.
    leases: BTreeMap<u64, LeaseState>,
    leased_bytes: usize,
    /// The resident runs, oldest first.
    resident: VecDeque<ChunkRun>,
    resident_bytes: usize,
    /// The requested runs that the machine has not taken yet.
    queue: VecDeque<ChunkRun>,
    /// Of all requested runs.
    requested_bytes: usize,
    failed: Vec<ChunkRun>,
}

impl CacheState {
    fn get_chunk(&self, id: &ChunkId) -> Option<&Chunk> {
        let lease = CURRENT_LEASE.get().and_then(|number| self.leases.get(&number));
        lease.and_then(|lease| lease.chunks.get(id)).or_else(|| self.chunks.get(id))
    }

    fn is_resident(&self, id: &ChunkId) -> bool {
        self.get_chunk(id).is_some_and(|chunk| matches!(chunk.get(), Some(Ok(_))))
    }

    /// Whether this thread's read may have a further chunk.
    fn can_extend_lease(&mut self, max_bytes: usize) -> bool {
        let Some(number) = CURRENT_LEASE.get() else { return true };
        let is_small =
            self.leases.entry(number).or_default().byte_count < max_bytes / SMALL_LEASE_DIVISOR;
        self.leased_bytes < max_bytes << u8::from(is_small)
            || self.leases.keys().next() == Some(&number)
    }

    fn get_current_lease(&mut self) -> Option<&mut LeaseState> {
        self.leases.get_mut(&CURRENT_LEASE.get()?)
    }

    /// Adds the chunk `id` to the lease of this thread's read, if the cache knows it.
    fn extend_lease(&mut self, id: ChunkId, byte_count: usize) {
        if let Some(chunk) = self.get_chunk(&id).cloned()
            && let Some(lease) = self.get_current_lease()
            && lease.chunks.insert(id, chunk).is_none()
        {
            lease.byte_count += byte_count;
            self.leased_bytes += byte_count;
        }
    }
}

pub struct ReadCache {
    /// Requests may have half as many bytes.
    max_bytes: usize,
    state: Mutex<CacheState>,
    lease_count: AtomicU64,
}

impl ReadCache {
    pub fn new(max_bytes: usize) -> Self {
        Self { max_bytes, state: Mutex::default(), lease_count: AtomicU64::new(0) }
    }

    pub fn take_requests(&self) -> VecDeque<ChunkRun> {
        std::mem::take(&mut self.state.lock().queue)
    }

    /// Ends the request `run`, with its `bytes` or the class of its failure.
    pub fn finish_request(&self, run: ChunkRun, bytes: Result<Bytes, IoErrorClass>) {
        let state = &mut *self.state.lock();
        state.requested_bytes -= run.byte_count();
        // Each chunk is a copy, because a lease may keep it without the rest of its run.
        let mut parts =
            bytes.iter().flat_map(|bytes| bytes.chunks(run.version.layout.chunk_bytes as usize));
        for id in run.list_ids() {
            let class = bytes.as_ref().err().copied().unwrap_or(IoErrorClass::Inconclusive);
            let chunk = parts.next().map(Bytes::copy_from_slice).ok_or(class);
            state.chunks[&id].set(chunk).expect("a request ends once");
        }
        if bytes.is_err() {
            return state.failed.push(run);
        }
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
    pub copies: Arc<LocalCopies>,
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
        let (mut is_resident, chunk_bytes) = (true, self.version.layout.chunk_bytes as usize);
        for id in numbers.map(|number| self.get_chunk_id(number)) {
            is_resident &= state.is_resident(&id);
            let is_known = state.get_chunk(&id).is_some();
            if !state.can_extend_lease(self.cache.max_bytes) {
                state.get_current_lease().expect("only a lease is refused").is_refused |= !is_known;
                continue;
            }
            if !is_known && state.requested_bytes < self.cache.max_bytes / 2 {
                self.queue_chunk(state, id);
            }
            state.extend_lease(id, chunk_bytes);
        }
        is_resident
    }

    fn queue_chunk(&self, state: &mut CacheState, id @ (root, index, chunk): ChunkId) {
        state.chunks.insert(id, Chunk::default());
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

    fn is_local(&self) -> bool {
        self.copies.get_copy(&self.version).is_some_and(|copy| copy.is_readable())
    }

    fn record_lookup_miss(&self) {
        self.copies.record_miss(&self.version);
    }

    fn request_range(&self, range: Range<u64>) -> bool {
        if let Some(copy) = self.copies.get_copy(&self.version) {
            return copy.is_readable();
        }
        let tail_count = if self.is_cache_busy() { FOOTER_CHUNK_COUNT } else { TAIL_CHUNK_COUNT };
        let (numbers, state) = (self.locate_range(range), &mut *self.cache.state.lock());
        if self.request_chunks(state, numbers.clone()) {
            return true;
        }
        let end_number = self.locate_range(0..u64::MAX).end;
        let is_resident = |number: u64| state.is_resident(&self.get_chunk_id(number));
        if numbers.end == end_number {
            self.request_chunks(state, end_number.saturating_sub(tail_count)..end_number);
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
        if self.copies.read_at(&self.version, offset, buffer)? {
            return Ok(());
        }
        self.request_range(range.clone());
        let (mut start, state) = (self.locate_byte(offset).1, self.cache.state.lock());
        for number in self.locate_range(range) {
            match state.get_chunk(&self.get_chunk_id(number)).and_then(|chunk| chunk.get()) {
                Some(Ok(bytes)) => {
                    _ = io::Write::write(&mut buffer, &bytes[std::mem::take(&mut start)..])?
                }
                Some(Err(class)) => {
                    let ArchiveFile { lane, first_height, last_height, .. } = self.version.file;
                    return Err(class.create_error(ErrorKind::Other, format!(
                        "the storage nodes that answer have too few fragments of blocks {first_height} to {last_height} of lane {lane}"
                    )));
                }
                None => return Err(ErrorKind::WouldBlock.into()),
            }
        }
        Ok(())
    }
}
