//! A process's linear memory, as a copy-on-write tree of the chunks that differ from the module's
//! image. Each node of the tree is one object of the state DAG and caches that object's hash.

use std::cell::Cell;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use smallvec::SmallVec;
use veract_protocol::Hash;

/// The unit of dirty tracking and of sparse storage.
pub const CHUNK_BYTES: usize = 1 << 10;
/// A leaf covers 16 KiB. It is the unit of hashing, of copy-on-write and of checkpoint storage.
pub const CHUNKS_PER_LEAF: usize = 16;
/// A group covers 1 MiB.
pub const LEAVES_PER_GROUP: usize = 64;
pub const CHUNKS_PER_GROUP: usize = CHUNKS_PER_LEAF * LEAVES_PER_GROUP;
pub const CHUNKS_PER_PAGE: usize = crate::limits::PAGE_BYTES / CHUNK_BYTES;

pub type Chunk = [u8; CHUNK_BYTES];

/// Identifies the contents of a tree node within this OS process: nodes at the same position with
/// the same version are equal, so an instance skips what it already holds. The default version
/// means "equal to the image". Versions never affect a result.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Version(u64);

impl Version {
    /// Returns an unused version. Threads reserve ranges, so they share no cache line.
    pub fn allocate() -> Self {
        const RANGE_LENGTH: u64 = 1 << 20;
        static NEXT_RANGE_START: AtomicU64 = AtomicU64::new(RANGE_LENGTH);
        thread_local!(static NEXT_VERSION: Cell<u64> = const { Cell::new(0) });
        let mut version = NEXT_VERSION.get();
        if version.is_multiple_of(RANGE_LENGTH) {
            version = NEXT_RANGE_START.fetch_add(RANGE_LENGTH, Ordering::Relaxed);
        }
        NEXT_VERSION.set(version + 1);
        Self(version)
    }
}

/// The path from the root to a chunk.
#[derive(Clone, Copy)]
pub struct ChunkPath {
    pub group: usize,
    pub leaf: usize,
    pub chunk: usize,
}

impl ChunkPath {
    pub fn from_index(chunk_index: usize) -> Self {
        Self {
            group: chunk_index / CHUNKS_PER_GROUP,
            leaf: chunk_index / CHUNKS_PER_LEAF % LEAVES_PER_GROUP,
            chunk: chunk_index % CHUNKS_PER_LEAF,
        }
    }

    pub fn to_index(self) -> usize {
        self.group * CHUNKS_PER_GROUP + self.leaf * CHUNKS_PER_LEAF + self.chunk
    }
}

/// Iterates over the positions of the set bits of `mask`, in ascending order.
pub fn iterate_bits(mask: impl Into<u64>) -> impl Iterator<Item = usize> {
    let mut mask = mask.into();
    std::iter::from_fn(move || {
        let position = (mask != 0).then(|| mask.trailing_zeros() as usize)?;
        mask &= mask - 1;
        Some(position)
    })
}

/// Locates child `position` in a list that holds one element for each set bit of `mask`, with the
/// result convention of `slice::binary_search`.
pub fn locate_child(mask: impl Into<u64>, position: usize) -> Result<usize, usize> {
    let (mask, bit) = (mask.into(), 1 << position);
    let rank = (mask & (bit - 1)).count_ones() as usize;
    if mask & bit != 0 { Ok(rank) } else { Err(rank) }
}

/// Holds one chunk for each set bit of `mask`. A leaf in a tree is never empty.
#[derive(Clone, Default)]
pub struct Leaf {
    pub mask: u16,
    pub chunks: Vec<Chunk>,
    pub hash: OnceLock<Hash>,
}

impl Leaf {
    /// Returns the change in the chunk count.
    fn set_chunk(&mut self, position: usize, contents: Option<&Chunk>) -> isize {
        self.hash.take();
        match (locate_child(self.mask, position), contents) {
            (Ok(rank), Some(contents)) => {
                self.chunks[rank].copy_from_slice(contents);
                0
            }
            (Ok(rank), None) => {
                self.chunks.remove(rank);
                self.mask ^= 1 << position;
                -1
            }
            (Err(rank), Some(contents)) => {
                // Spare capacity would be multiplied by the number of processes.
                self.chunks.reserve_exact(1);
                self.chunks.insert(rank, *contents);
                self.mask ^= 1 << position;
                1
            }
            (Err(_), None) => 0,
        }
    }
}

/// A child pointer. The version is beside it, so a comparison does not load the child.
#[derive(Clone, Default)]
pub struct Versioned<T> {
    pub version: Version,
    pub node: Arc<T>,
}

/// The hashes of a group and of its leaves, which outlive the group in a checkpoint manifest.
pub struct GroupHashes {
    pub hash: Hash,
    pub mask: u64,
    pub leaf_hashes: Vec<Hash>,
}

/// Holds one leaf for each set bit of `mask`. A group in a tree is never empty.
#[derive(Clone, Default)]
pub struct Group {
    pub mask: u64,
    pub leaves: SmallVec<[Versioned<Leaf>; 4]>,
    pub hashes: OnceLock<Arc<GroupHashes>>,
}

impl Group {
    pub fn get_leaf(&self, position: usize) -> Option<&Versioned<Leaf>> {
        locate_child(self.mask, position).ok().map(|rank| &self.leaves[rank])
    }

    fn set_chunk(&mut self, path: ChunkPath, contents: Option<&Chunk>, version: Version) -> isize {
        self.hashes.take();
        let rank = locate_child(self.mask, path.leaf).unwrap_or_else(|rank| {
            self.leaves.insert(rank, Versioned::default());
            self.mask ^= 1 << path.leaf;
            rank
        });
        self.leaves[rank].version = version;
        let leaf = Arc::make_mut(&mut self.leaves[rank].node);
        let count_change = leaf.set_chunk(path.chunk, contents);
        if leaf.mask == 0 {
            self.leaves.remove(rank);
            self.mask ^= 1 << path.leaf;
        }
        count_change
    }
}

/// The chunks of a linear memory that differ from the module's image. A clone shares all nodes.
#[derive(Clone, Default)]
pub struct SparseMemory {
    version: Version,
    chunk_count: u32,
    leaf_count: u32,
    groups: SmallVec<[Option<Versioned<Group>>; 2]>,
}

impl SparseMemory {
    /// Builds a memory from non-empty leaves in ascending order of `(group, leaf position)`.
    pub fn from_leaves(leaves: impl IntoIterator<Item = ((usize, usize), Arc<Leaf>)>) -> Self {
        let (mut memory, version) = (Self::default(), Version::allocate());
        for ((group_index, position), node) in leaves {
            memory.chunk_count += node.chunks.len() as u32;
            memory.leaf_count += 1;
            let group = memory.get_group_for_update(group_index, version);
            group.mask |= 1 << position;
            group.leaves.push(Versioned { version, node });
        }
        memory
    }

    pub fn get_version(&self) -> Version {
        self.version
    }

    pub fn get_chunk_count(&self) -> usize {
        self.chunk_count as usize
    }

    /// Returns the size of the leaves' ranges, which bounds what the memory occupies in an instance.
    pub fn get_covered_bytes(&self) -> usize {
        self.leaf_count as usize * CHUNKS_PER_LEAF * CHUNK_BYTES
    }

    /// Returns an exclusive upper bound of the indexes of non-empty groups.
    pub fn get_group_bound(&self) -> usize {
        self.groups.len()
    }

    pub fn get_group(&self, group_index: usize) -> Option<&Versioned<Group>> {
        self.groups.get(group_index)?.as_ref()
    }

    pub fn iterate_groups(&self) -> impl Iterator<Item = (usize, &Group)> {
        let groups = self.groups.iter().enumerate();
        groups.filter_map(|(index, group)| Some((index, &*group.as_ref()?.node)))
    }

    /// Returns the number of leaves that `other` does not share.
    pub fn count_unshared_leaves(&self, other: &Self) -> usize {
        let count_in_group = |(index, group): (usize, &Group)| {
            let Some(other) = other.get_group(index) else { return group.leaves.len() };
            if std::ptr::eq(group, &*other.node) {
                return 0;
            }
            if group.mask == other.node.mask {
                let pairs = group.leaves.iter().zip(&other.node.leaves);
                return pairs.filter(|(left, right)| !Arc::ptr_eq(&left.node, &right.node)).count();
            }
            let is_unshared = |(position, leaf): &(usize, &Versioned<Leaf>)| {
                other
                    .node
                    .get_leaf(*position)
                    .is_none_or(|other| !Arc::ptr_eq(&leaf.node, &other.node))
            };
            iterate_bits(group.mask).zip(&group.leaves).filter(is_unshared).count()
        };
        self.iterate_groups().map(count_in_group).sum()
    }

    /// Returns the chunk at `chunk_index`, or `None` if it equals the image.
    pub fn get_chunk(&self, chunk_index: usize) -> Option<&Chunk> {
        let path = ChunkPath::from_index(chunk_index);
        let leaf = &self.get_group(path.group)?.node.get_leaf(path.leaf)?.node;
        locate_child(leaf.mask, path.chunk).ok().map(|rank| &leaf.chunks[rank])
    }

    /// Stores `contents`, where `None` means "equal to the image". All calls that share `version`
    /// must precede any clone or load of this memory.
    pub fn set_chunk(&mut self, chunk_index: usize, contents: Option<&Chunk>, version: Version) {
        let path = ChunkPath::from_index(chunk_index);
        let group = self.get_group_for_update(path.group, version);
        let previous_leaf_count = group.leaves.len() as u32;
        let count_change = group.set_chunk(path, contents, version);
        let leaf_count = group.leaves.len() as u32;
        if group.mask == 0 {
            self.groups[path.group] = None;
        }
        self.chunk_count = self.chunk_count.wrapping_add_signed(count_change as i32);
        self.leaf_count = self.leaf_count + leaf_count - previous_leaf_count;
    }

    fn get_group_for_update(&mut self, group_index: usize, version: Version) -> &mut Group {
        if self.groups.len() <= group_index {
            self.groups.resize(group_index + 1, None);
        }
        let group = self.groups[group_index].get_or_insert_default();
        (self.version, group.version) = (version, version);
        Arc::make_mut(&mut group.node)
    }
}
