//! Tuning parameters. Any of them may change between restarts.

use veract_protocol::NodeId;

use crate::compression::Compression;
use crate::error::{Result, StoreError};

const KIB: usize = 1 << 10;
const MIB: usize = 1 << 20;
/// Up to this many lanes each get the default segment and cache sizes.
const FULL_SIZE_LANE_COUNT: usize = 6;
/// With more replicas, each serves so few of a lane's reads that caching its segments costs more
/// than it saves (journal/decisions/compact-blocks.md).
const MAX_CACHING_REPLICA_COUNT: usize = 16;
const MAX_SIZE_DIVISOR: usize = 4;

/// The descriptors that a store keeps between calls, besides those of its write-ahead log.
#[derive(Clone, Copy, Debug)]
pub struct OpenFileLimits {
    /// For index runs, row files and segments. The others are reopened when they are read.
    pub pooled_count: usize,
    /// For removed files without readers, whose space is freed in steps.
    pub removed_count: usize,
    /// For the archive's local copies, which have no names.
    pub temporary_count: usize,
}

impl OpenFileLimits {
    /// Divides `descriptor_count` among the three kinds.
    pub fn from_total(descriptor_count: usize) -> Self {
        let share = descriptor_count / 8;
        Self { pooled_count: 5 * share, removed_count: share, temporary_count: 2 * share }
    }
}

impl Default for OpenFileLimits {
    /// Fits a command that runs with the lowest common open-file limit, which is 256.
    fn default() -> Self {
        Self::from_total(128)
    }
}

/// Sizes and limits of a [`Store`](crate::Store).
#[derive(Clone, Debug)]
pub struct StoreOptions {
    /// A lane is sealed when its committed, unsealed blocks reach this size. Unsealed blocks stay
    /// in memory and are replayed on restart. Also the size of an object pack. At most 1 GiB.
    pub segment_bytes: usize,
    /// The store reports itself full while the committed, unsealed blocks of all lanes exceed this size.
    pub max_backlog_bytes: u64,
    /// The unit of compression in a segment. Reading one entry decompresses one frame.
    pub frame_bytes: usize,
    /// The codec for new segments.
    pub compression: Compression,
    /// Whether new segments stay in the page cache. Otherwise only what is read enters it.
    pub caches_segments: bool,
    /// The size that write-ahead log files grow to under load. The first is a sixteenth of it.
    pub wal_file_bytes: usize,
    /// Past this size, lanes that keep the oldest write-ahead log file in use are moved off it.
    pub max_wal_bytes: usize,
    /// The canonical size of the decoded blocks that each lane keeps for `get_cached_block`.
    pub block_cache_bytes: usize,
    /// The size of each of two shared caches: index pages, and older decoded blocks.
    pub read_cache_bytes: usize,
    /// Each lane keeps the Merkle nodes of at least this many recent blocks in memory.
    pub resident_tree_blocks: u64,
    /// A lane keeps the hashes of this many of its last deleted blocks, for the checks of premises.
    pub archived_hash_count: u64,
    /// The store reports itself full when the data directory has less free space than this.
    pub reserve_bytes: u64,
    /// How much a maintenance call with no other work reads to look for damage.
    pub scrub_bytes: usize,
    pub open_file_limits: OpenFileLimits,
}

impl Default for StoreOptions {
    fn default() -> Self {
        Self {
            segment_bytes: 32 * MIB,
            max_backlog_bytes: 512 * MIB as u64,
            frame_bytes: 8 * KIB,
            compression: Compression::Lz4,
            caches_segments: true,
            wal_file_bytes: 16 * MIB,
            max_wal_bytes: 256 * MIB,
            block_cache_bytes: 8 * MIB,
            read_cache_bytes: 32 * MIB,
            resident_tree_blocks: 32_768,
            archived_hash_count: 65_536,
            reserve_bytes: 128 * MIB as u64,
            scrub_bytes: 8 * MIB,
            open_file_limits: OpenFileLimits::default(),
        }
    }
}

impl StoreOptions {
    /// Offsets in segments and packs have 32 bits.
    pub(crate) fn validate(&self) -> Result<()> {
        let sizes = [
            ("segment_bytes", self.segment_bytes),
            ("frame_bytes", self.frame_bytes),
            ("wal_file_bytes", self.wal_file_bytes),
        ];
        match sizes.into_iter().find(|(_, value)| !(KIB..=1024 * MIB).contains(value)) {
            Some((name, value)) => Err(StoreError::InvalidOption { name, value }),
            None => Ok(()),
        }
    }

    /// The defaults with a segment size between 24 and 32 MiB that depends on `node`, so that the
    /// replicas of a lane do not seal and merge at the same time. With a large `lane_count`, segments
    /// and block caches shrink, down to a quarter. Each lane has `replica_count` replicas.
    pub fn for_node(node: NodeId, lane_count: usize, replica_count: usize) -> Self {
        let defaults = Self::default();
        let reduction_bytes = usize::from(node.0) % 5 * 2 * MIB;
        let divisor = lane_count.div_ceil(FULL_SIZE_LANE_COUNT).clamp(1, MAX_SIZE_DIVISOR);
        Self {
            segment_bytes: (defaults.segment_bytes - reduction_bytes) / divisor,
            block_cache_bytes: defaults.block_cache_bytes / divisor,
            caches_segments: replica_count <= MAX_CACHING_REPLICA_COUNT,
            ..defaults
        }
    }

    /// Sizes so small that a few hundred messages exercise sealing, recycling and index merges.
    pub fn for_simulation() -> Self {
        Self {
            segment_bytes: 16 * KIB,
            max_backlog_bytes: 64 * MIB as u64,
            frame_bytes: 2 * KIB,
            compression: Compression::Lz4,
            caches_segments: true,
            wal_file_bytes: 16 * KIB,
            max_wal_bytes: 128 * KIB,
            block_cache_bytes: 16 * KIB,
            read_cache_bytes: 64 * KIB,
            resident_tree_blocks: 16,
            archived_hash_count: 64,
            reserve_bytes: 64 * KIB as u64,
            scrub_bytes: 64 * KIB,
            open_file_limits: OpenFileLimits::from_total(512),
        }
    }
}
