//! One lane's log of blocks: sealed segments, then a tail in memory and in the write-ahead log.

mod accepted_losses;
mod archive_files;
mod archived;
mod base;
mod blocks;
mod boundary_nodes;
mod entries;
mod fingerprint_index;
mod lookup;
mod manifest;
mod manifest_pages;
mod opaque;
mod operation;
mod outline;
mod prefix;
mod proofs;
mod recent_blocks;
mod repair;
mod row_files;
mod salvage;
mod scrub;
mod sealing;
mod slots;
mod snapshot;
mod spanning_nodes;
mod state;
mod tail;
mod tree;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use veract_protocol::{Certificate, Hash, HashedBlock, Height, LaneId, Term};

use self::accepted_losses::LossRecord;
pub(crate) use self::accepted_losses::{has_accepted_loss, read_retained_node};
pub use self::archived::ArchiveLoss;
pub(crate) use self::archived::ArchivedPrefix;
use self::archived::ArchivedState;
pub use self::base::{LogBase, SkippedBlocks};
pub(crate) use self::blocks::scan_recent_segments;
use self::manifest::get_lane_path;
pub(crate) use self::manifest::{Manifest, get_segment_name, list_sealed_lanes, read_manifests};
pub(crate) use self::operation::Operation;
pub use self::outline::LaneOutline;
pub use self::repair::HeightSet;
use self::repair::SegmentDamage;
use self::row_files::RowFileState;
pub use self::row_files::{RowFileReceiver, RowFileWriter};
pub(crate) use self::row_files::{get_row_file_name, verify_row_file};
use self::scrub::ScrubCursor;
pub(crate) use self::sealing::compute_nodes;
pub use self::snapshot::StoredSnapshot;
pub(crate) use self::snapshot::{get_snapshot_name, list_snapshot_rows};
pub(crate) use self::state::LaneState;
pub use self::tree::NodePosition;
pub(crate) use self::tree::{count_nodes, get_peaks, locate_node};
use crate::archive_reader::ArchiveAccess;
use crate::cache::Cache;
use crate::disk::Placement;
use crate::error::Result;
use crate::files::Files;
use crate::index::{Index, PageCache, list_run_files};
use crate::segment::{IndexedBlock, Segment};
use crate::wal::Wal;
use crate::{StoreOptions, StoreStatistics};

const INDEX_DIRECTORY: &str = "index";
const MAX_OPEN_SEGMENT_COUNT: usize = 128;
const TYPICAL_BLOCK_BYTES: usize = 16 << 10;

/// What the lanes of one store share.
pub(crate) struct SharedResources {
    pub files: Files,
    pub options: StoreOptions,
    pub wal: Wal,
    pub page_cache: Arc<PageCache>,
    pub archive: ArchiveAccess,
    /// The committed, unsealed blocks of all lanes, as of the last sync or maintenance task.
    pub backlog_bytes: AtomicU64,
    /// The lanes that have been opened.
    lane_count: AtomicU64,
    /// By lane, segment number and the lane's segment generation.
    open_segments: Cache<(LaneId, u32, u64), Arc<Segment>>,
    /// Committed blocks that were read after they had left their lane's cache.
    decoded_blocks: Cache<(LaneId, Height), Arc<HashedBlock>>,
}

impl SharedResources {
    pub fn new(files: Files, options: StoreOptions, wal: Wal) -> Self {
        Self {
            page_cache: Arc::new(PageCache::new(options.read_cache_bytes)),
            archive: ArchiveAccess::new(),
            backlog_bytes: AtomicU64::new(0),
            lane_count: AtomicU64::new(0),
            open_segments: Cache::new(MAX_OPEN_SEGMENT_COUNT, 1),
            decoded_blocks: Cache::new(options.read_cache_bytes, TYPICAL_BLOCK_BYTES),
            files,
            options,
            wal,
        }
    }
}

/// A handle to one lane's log. Clones share the log.
///
/// Changes are visible at once and durable after the next [`Store::sync`](crate::Store::sync).
/// Reads cover uncommitted blocks too, so callers bound them by their certified height.
#[derive(Clone)]
pub struct LaneLog(Arc<Lane>);

struct Lane {
    id: LaneId,
    shared: Arc<SharedResources>,
    /// Never held during I/O.
    state: RwLock<LaneState>,
    index: Index,
    /// See [`LaneLog::set_indexed`].
    is_indexed: AtomicBool,
    /// See [`LaneLog::set_standby`].
    is_standby: AtomicBool,
    archived: ArchivedState,
    damaged_segments: Mutex<BTreeMap<u32, SegmentDamage>>,
    /// Merkle nodes of the segments whose loss is accepted.
    retained_nodes: Mutex<BTreeMap<NodePosition, Hash>>,
    /// What the disk has of those losses.
    saved_losses: Mutex<LossRecord>,
    /// The number of salvaged blocks on the disk.
    saved_salvage_count: AtomicUsize,
    /// Rises when a segment file is replaced, which invalidates the lane's open segments.
    segment_generation: AtomicU64,
    /// Held by whoever writes the lane's segments, index or manifest.
    maintenance: Mutex<ScrubCursor>,
    /// The manifest of a seal that has written its segment and run. If its write fails, a copy may
    /// be on the disk all the same, so the retry writes only this manifest again.
    pending_manifest: Mutex<Option<Arc<Manifest>>>,
    snapshot_lock: Mutex<()>,
    row_files: RowFileState,
}

impl LaneLog {
    /// Returns a log whose index has no runs yet; see [`Self::load_index`].
    pub(crate) fn new(shared: Arc<SharedResources>, state: LaneState) -> Self {
        let index_directory = get_lane_path(state.lane, INDEX_DIRECTORY);
        shared.lane_count.fetch_add(1, Ordering::Relaxed);
        Self(Arc::new(Lane {
            id: state.lane,
            index: Index::new(&shared.files, &shared.page_cache, index_directory),
            shared,
            state: RwLock::new(state),
            is_indexed: AtomicBool::new(true),
            is_standby: AtomicBool::new(false),
            archived: ArchivedState::default(),
            damaged_segments: Mutex::default(),
            retained_nodes: Mutex::default(),
            saved_losses: Mutex::default(),
            saved_salvage_count: AtomicUsize::new(0),
            segment_generation: AtomicU64::new(0),
            maintenance: Mutex::default(),
            pending_manifest: Mutex::default(),
            snapshot_lock: Mutex::default(),
            row_files: RowFileState::default(),
        }))
    }

    /// Opens the index runs that were built from the sealed segments, and removes all other runs.
    pub(crate) fn load_index(&self) -> Result<()> {
        let manifest = self.get_manifest();
        let is_current = |number, source_id| manifest.get_source_id(number) == source_id;
        Ok(self.0.index.load_runs(manifest.get_segment_count(), is_current)?)
    }

    /// Appends `block`.
    ///
    /// # Panics
    /// If its height is not `get_last_height() + 1`.
    pub fn append(&self, block: Arc<HashedBlock>) {
        self.append_block(block, false);
    }

    /// Like [`Self::append`], but until the next call of that, committed blocks are not cached.
    pub fn append_as_follower(&self, block: Arc<HashedBlock>) {
        self.append_block(block, true);
    }

    fn append_block(&self, block: Arc<HashedBlock>, is_following: bool) {
        let indexed = IndexedBlock::new(&block);
        let mut state = self.0.state.write();
        state.recent_blocks.is_following = is_following;
        state.append(&self.0.shared.wal, indexed, Some(block));
        let _evicted_blocks = state.evict_cached_blocks(self.0.shared.options.block_cache_bytes);
        drop(state);
    }

    /// Removes the blocks above `height`.
    ///
    /// # Panics
    /// If one of them is committed.
    pub fn truncate_after(&self, height: Height) {
        self.0.state.write().truncate_after(&self.0.shared.wal, height);
    }

    /// Replaces the lane's opaque metadata.
    pub fn set_metadata(&self, metadata: Bytes) {
        self.0.state.write().set_metadata(&self.0.shared.wal, metadata);
    }

    /// Returns the last metadata. After damage to the write-ahead log it may be absent, or older
    /// or newer than the blocks.
    pub fn get_metadata(&self) -> Option<Bytes> {
        self.0.state.read().metadata.as_ref().map(|(metadata, _)| metadata.clone())
    }

    /// Stores a certificate, whose signatures the caller has verified, and marks its blocks
    /// committed. It is ignored if it is below the stored one or its root is not in this log.
    pub fn set_certificate(&self, certificate: Certificate) {
        self.0.state.write().set_certificate(&self.0.shared.wal, certificate);
    }

    /// Returns the highest stored certificate. The log holds all of its blocks.
    pub fn get_certificate(&self) -> Option<Certificate> {
        self.0.state.read().certificate.as_ref().map(|(certificate, _)| certificate.clone())
    }

    /// Marks the present blocks up to `height` committed, so that they can be sealed before a
    /// certificate covers them. The mark itself is not stored.
    pub fn set_committed_height(&self, height: Height) {
        let mut state = self.0.state.write();
        state.set_committed_height(height);
        let _evicted_blocks = state.evict_cached_blocks(self.0.shared.options.block_cache_bytes);
        drop(state);
    }

    /// Returns the height below which [`Self::truncate_after`] must not go.
    pub fn get_committed_height(&self) -> Height {
        self.0.state.read().committed_height
    }

    /// Returns the height of the last block, or 0.
    pub fn get_last_height(&self) -> Height {
        self.0.state.read().get_last_height()
    }

    /// Returns the term of a block, 0 for height 0, and `None` above the last height.
    pub fn get_term(&self, height: Height) -> Option<Term> {
        self.0.state.read().get_term(height)
    }

    /// Returns the height of the last block whose term is below `term`, or 0.
    pub fn find_height_before_term(&self, term: Term) -> Height {
        let state = self.0.state.read();
        let index = state.term_starts.partition_point(|(_, other)| *other < term);
        state.term_starts.get(index).map_or(state.get_last_height(), |(height, _)| height - 1)
    }

    /// Returns a recent block without I/O or decoding.
    pub fn get_cached_block(&self, height: Height) -> Option<Arc<HashedBlock>> {
        self.0.state.read().recent_blocks.get_block(height)
    }

    pub(crate) fn add_statistics(&self, statistics: &mut StoreStatistics) {
        statistics.index_bytes += self.0.index.get_stored_bytes();
        statistics.damaged_segment_count += self.0.damaged_segments.lock().len() as u64;
        let deleted_bytes = self.get_archived_prefix().deleted_bytes;
        let LaneState { manifest, tail, .. } = &*self.0.state.read();
        statistics.segment_count += u64::from(manifest.get_segment_count());
        statistics.sealed_entry_count += manifest.entry_count;
        statistics.segment_bytes += manifest.stored_bytes.saturating_sub(deleted_bytes);
        statistics.unsealed_bytes += tail.count_bytes(tail.get_block_count());
        statistics.entry_count +=
            manifest.entry_count + tail.count_entries(tail.get_block_count()) as u64;
    }

    fn get_manifest(&self) -> Arc<Manifest> {
        self.0.state.read().manifest.clone()
    }
}

/// Returns the files of `lane` that can be rebuilt or fetched: its boundary nodes, salvaged blocks and index runs.
/// A run beyond the first `indexed_count` segments is left out: such a segment may lack postings in a
/// copy, or may yet be sealed with other blocks than `manifest` has.
pub(crate) fn list_derived_files(
    files: &Files,
    lane: LaneId,
    manifest: &Manifest,
    indexed_count: u32,
) -> Result<Vec<(String, Placement)>> {
    let directory = get_lane_path(lane, INDEX_DIRECTORY);
    let mut names = list_run_files(files, &directory, indexed_count)?;
    let boundaries = (0..manifest.get_segment_count())
        .map(|number| (boundary_nodes::get_boundary_name(lane, number), Placement::Primary));
    names.extend(boundaries);
    names.push((salvage::get_salvage_name(lane), Placement::Primary));
    Ok(names)
}
