//! Sizes and limits. A version records those that a reader needs, so any may change between starts.

use veract_protocol::{LaneId, Registry};

/// With fewer storage nodes, every node keeps a full copy.
const MIN_TIER_SIZE: usize = 10;

#[derive(Clone, Debug)]
pub struct ArchiveOptions {
    /// A file ends with the block at which its blocks reach this size.
    pub file_bytes: usize,
    /// The unit in which fragments are hashed and read. A multiple of 64.
    pub chunk_bytes: u32,
    /// A smaller replica set archives no further blocks.
    pub min_tier_size: usize,
    /// The bytes of its fragments that a node checks per second.
    pub scrub_bytes: u64,
    /// The size of the chunks that reads have fetched. Half of it must hold the largest block.
    pub read_cache_bytes: usize,
    /// A node copies a whole file once this many lookups of entries have lacked its bytes within seconds.
    pub copy_miss_count: u32,
    /// The size of those copies. They also take at most half of the disk's free space beyond its reserve.
    pub max_copy_bytes: u64,
    /// The age, in microseconds, from which a complete version replaces this node's segments and its
    /// fragments of earlier versions. With `None` it keeps them. A node takes it from its settings.
    pub delay: Option<u64>,
    /// Replaces the interval between a lane's snapshots. Only blocks before the last one are deleted.
    pub snapshot_bytes: Option<usize>,
}

impl Default for ArchiveOptions {
    fn default() -> Self {
        Self {
            file_bytes: 32 << 20,
            chunk_bytes: 16 << 10,
            min_tier_size: MIN_TIER_SIZE,
            scrub_bytes: 8 << 20,
            read_cache_bytes: 64 << 20,
            copy_miss_count: 128,
            max_copy_bytes: 16 << 30,
            delay: None,
            snapshot_bytes: None,
        }
    }
}

impl ArchiveOptions {
    /// Sizes so small that a few hundred messages fill several files, on a tier of any size.
    pub fn for_simulation() -> Self {
        Self {
            file_bytes: 24 << 10,
            chunk_bytes: 1 << 10,
            min_tier_size: 3,
            scrub_bytes: 64 << 10,
            read_cache_bytes: 1 << 20,
            copy_miss_count: 128,
            max_copy_bytes: 4 << 20,
            delay: None,
            snapshot_bytes: Some(48 << 10),
        }
    }

    /// Whether the network may have archived blocks. That stays true after its tier has shrunk.
    pub fn is_enabled(&self, registry: &Registry) -> bool {
        let sets = registry.get_replica_sets(LaneId::CUTS);
        sets.iter().any(|set| set.len() >= self.min_tier_size)
    }
}
