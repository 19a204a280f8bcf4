//! Temporary copies of the files in which many processes' entries are looked up.
//!
//! An entry is a small part of its chunk, and the loads after the loss of a committee need entries of every
//! chunk, in random order. A copy transfers and decodes each byte once (journal/decisions/archived-loads.md).

use std::{collections::BTreeMap, io, sync::Arc};

use parking_lot::RwLock;
use veract_log_store::{ArchiveDisk, DiskFile};
use veract_protocol::{Bytes, Hash, SECOND};
use veract_state_machine::Instant;

use crate::{error::Result, options::ArchiveOptions, version::Version};

/// The misses of a file are counted over this time.
const COUNTING_INTERVAL: u64 = 10 * SECOND;
/// It does not depend on use, so it also bounds the writes that readers can cause, and the effect of damage.
const COPY_LIFETIME: u64 = 300 * SECOND;
/// The copies that are being fetched or written. Each takes the size of its file in memory.
const MAX_PENDING_COUNT: usize = 12;

#[derive(Clone)]
pub enum LocalCopy {
    /// Reads wait for it, and request no chunks.
    Requested,
    /// It is being written.
    InMemory(Bytes),
    OnDisk(Arc<dyn DiskFile>),
}

impl LocalCopy {
    pub fn is_readable(&self) -> bool {
        !matches!(self, Self::Requested)
    }
}

struct CopyState {
    /// `None` after an error of the disk. The file is then read by chunks until `expires_at`.
    copy: Option<LocalCopy>,
    byte_count: u64,
    /// `None` while it is pending.
    expires_at: Option<Instant>,
}

/// Files are named by the root of their fragments.
#[derive(Default)]
struct State {
    copies: BTreeMap<Hash, CopyState>,
    miss_counts: BTreeMap<Hash, u32>,
    /// The requests that the machine has not taken yet.
    queue: Vec<Arc<Version>>,
    next_reset: Instant,
}

impl State {
    fn count_bytes(&self) -> u64 {
        self.copies.values().map(|state| state.byte_count).sum()
    }
}

pub struct LocalCopies {
    disk: ArchiveDisk,
    min_miss_count: u32,
    max_bytes: u64,
    state: RwLock<State>,
}

impl LocalCopies {
    pub fn new(disk: ArchiveDisk, options: &ArchiveOptions) -> Self {
        let (min_miss_count, max_bytes) = (options.copy_miss_count, options.max_copy_bytes);
        Self { disk, min_miss_count, max_bytes, state: RwLock::default() }
    }

    pub fn get_copy(&self, version: &Version) -> Option<LocalCopy> {
        self.state.read().copies.get(&version.fragments_root)?.copy.clone()
    }

    /// Fills `buffer` from `offset` of the file, which has those bytes. Returns `false` if it has no
    /// copy, or its disk fails. Blocking.
    pub fn read_at(&self, version: &Version, offset: u64, buffer: &mut [u8]) -> io::Result<bool> {
        match self.get_copy(version) {
            None => Ok(false),
            Some(LocalCopy::Requested) => Err(io::ErrorKind::WouldBlock.into()),
            Some(LocalCopy::InMemory(bytes)) => {
                buffer.copy_from_slice(&bytes[offset as usize..][..buffer.len()]);
                Ok(true)
            }
            Some(LocalCopy::OnDisk(file)) => {
                let Err(error) = file.read_at(offset, buffer) else { return Ok(true) };
                tracing::warn!(%error, "cannot read the local copy of a file of the archive");
                if let Some(state) = self.state.write().copies.get_mut(&version.fragments_root) {
                    state.copy.take_if(|copy| matches!(copy, LocalCopy::OnDisk(_)));
                }
                Ok(false)
            }
        }
    }

    /// Counts a lookup that has lacked bytes of `version`, and requests a copy after enough. Blocking.
    pub fn record_miss(&self, version: &Arc<Version>) {
        let (root, byte_count) = (version.fragments_root, u64::from(version.file_bytes));
        let mut state = self.state.write();
        let miss_count = state.miss_counts.entry(root).or_default();
        *miss_count = miss_count.saturating_add(1);
        if *miss_count < self.min_miss_count || !self.can_add_copy(&state, version) {
            return;
        }
        state.miss_counts.remove(&root);
        let total_bytes = state.count_bytes() + byte_count;
        drop(state);
        // The copies must not take the space that new blocks need during their lifetime.
        if self.disk.check_space(2 * total_bytes).is_err() {
            return;
        }
        let mut state = self.state.write();
        if self.can_add_copy(&state, version) {
            let copy = Some(LocalCopy::Requested);
            state.copies.insert(root, CopyState { copy, byte_count, expires_at: None });
            state.queue.push(version.clone());
        }
    }

    fn can_add_copy(&self, state: &State, version: &Version) -> bool {
        let copies = &state.copies;
        !copies.contains_key(&version.fragments_root)
            && copies.len() < self.disk.get_max_temporary_file_count()
            && copies.values().filter(|state| state.expires_at.is_none()).count()
                < MAX_PENDING_COUNT
            && state.count_bytes() + u64::from(version.file_bytes) <= self.max_bytes
    }

    /// Returns the new requests. Also drops the copies and the counts that have expired at `now`.
    pub fn take_requests(&self, now: Instant) -> Vec<Arc<Version>> {
        let mut state = self.state.write();
        if now >= state.next_reset {
            state.next_reset = now + COUNTING_INTERVAL;
            state.miss_counts.clear();
            state.copies.retain(|_, state| state.expires_at.is_none_or(|time| now < time));
        }
        std::mem::take(&mut state.queue)
    }

    /// Ends the request for `version`, with the `bytes` of its file or without.
    pub fn finish_request(&self, version: &Version, bytes: Option<Bytes>) {
        match bytes {
            Some(bytes) => self.set_copy(version, Some(LocalCopy::InMemory(bytes)), None),
            None => _ = self.state.write().copies.remove(&version.fragments_root),
        }
    }

    /// Moves the copy of `version`, which is `bytes`, to the disk, or else drops it. Blocking.
    pub fn write_copy(&self, version: &Version, bytes: &[u8], now: Instant) -> Result<()> {
        let file = self.disk.write_temporary_file(bytes);
        let copy = file.as_ref().ok().cloned().map(LocalCopy::OnDisk);
        self.set_copy(version, copy, Some(now + COPY_LIFETIME));
        Ok(file.map(drop)?)
    }

    fn set_copy(&self, version: &Version, copy: Option<LocalCopy>, expires_at: Option<Instant>) {
        let copies = &mut self.state.write().copies;
        let state = copies.get_mut(&version.fragments_root).expect("a pending copy stays listed");
        (state.copy, state.expires_at) = (copy, expires_at);
    }
}
