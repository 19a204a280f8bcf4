//! Tracks which state an instance's linear memory holds, so that loading another state copies only
//! the leaves that differ.

use super::module::MemoryImage;
use crate::memory::{
    CHUNK_BYTES, CHUNKS_PER_GROUP, CHUNKS_PER_LEAF, Chunk, ChunkPath, Group, LEAVES_PER_GROUP,
    Leaf, SparseMemory, Version, Versioned, iterate_bits,
};
use crate::packed::ProcessMemory;

#[derive(Clone, Copy, Default)]
struct LeafView {
    version: Version,
    mask: u16,
}

impl LeafView {
    fn from_leaf(leaf: Option<&Versioned<Leaf>>) -> Self {
        leaf.map_or_else(Self::default, |leaf| Self { version: leaf.version, mask: leaf.node.mask })
    }
}

#[derive(Default)]
struct GroupView {
    version: Version,
    mask: u64,
    /// The leaves that were ever written, and so occupy physical memory.
    written_mask: u64,
    /// Empty until the group is first written.
    leaves: Vec<LeafView>,
}

impl GroupView {
    fn set_header(&mut self, group: Option<&Versioned<Group>>) {
        self.version = group.map(|group| group.version).unwrap_or_default();
        self.mask = group.map_or(0, |group| group.node.mask);
    }

    fn load_group(
        &mut self,
        group: Option<&Versioned<Group>>,
        first_chunk: usize,
        image: &MemoryImage,
        chunks: &mut [Chunk],
    ) {
        let previous_mask = self.mask;
        self.set_header(group);
        for position in iterate_bits(previous_mask | self.mask) {
            let leaf = group.and_then(|group| group.node.get_leaf(position));
            let previous = self.leaves[position];
            if previous.version == leaf.map(|leaf| leaf.version).unwrap_or_default() {
                continue;
            }
            let current = LeafView::from_leaf(leaf);
            self.leaves[position] = current;
            let leaf_start = first_chunk + position * CHUNKS_PER_LEAF;
            let contents = leaf.map_or(&[][..], |leaf| &leaf.node.chunks);
            for (chunk, contents) in iterate_bits(current.mask).zip(contents) {
                chunks[leaf_start + chunk].copy_from_slice(contents);
            }
            for chunk in iterate_bits(previous.mask & !current.mask) {
                chunks[leaf_start + chunk].copy_from_slice(image.get_chunk(leaf_start + chunk));
            }
        }
    }
}

/// The versions and masks of the [`SparseMemory`] that a linear memory equals between transactions.
/// It holds no reference to the tree, so it neither keeps nodes alive nor forces a copy on write.
#[derive(Default)]
pub struct MemoryView {
    version: Version,
    groups: Vec<GroupView>,
    written_leaf_count: usize,
    /// The chunks that a packed memory has changed. While there are any, the viewed tree is empty.
    pub packed_indexes: Vec<usize>,
}

impl MemoryView {
    pub fn get_version(&self) -> Version {
        self.version
    }

    /// Returns an upper bound of the physical memory that loads and guest writes have touched.
    pub fn get_written_bytes(&self) -> usize {
        self.written_leaf_count * CHUNKS_PER_LEAF * CHUNK_BYTES
    }

    /// Makes `chunks` equal to `memory`. `chunks` must cover both the old and the new state.
    pub fn load_memory(
        &mut self,
        memory: &ProcessMemory,
        image: &MemoryImage,
        chunks: &mut [Chunk],
    ) {
        let mut next_indexes = memory.iterate_packed().map(|packed| packed.index).peekable();
        for index in self.packed_indexes.drain(..) {
            while next_indexes.next_if(|next| *next < index).is_some() {}
            if next_indexes.peek() != Some(&index) {
                chunks[index].copy_from_slice(image.get_chunk(index));
            }
        }
        self.load_tree(&memory.tree, image, chunks);
        for packed in memory.iterate_packed() {
            packed.write_to(&mut chunks[packed.index]);
            self.packed_indexes.push(packed.index);
            let path = ChunkPath::from_index(packed.index);
            self.get_group_for_write(path.group, 1 << path.leaf);
        }
    }

    fn load_tree(&mut self, memory: &SparseMemory, image: &MemoryImage, chunks: &mut [Chunk]) {
        if self.version == memory.get_version() {
            return;
        }
        self.version = memory.get_version();
        for index in 0..self.groups.len().max(memory.get_group_bound()) {
            let group = memory.get_group(index);
            let loaded_version =
                self.groups.get(index).map(|view| view.version).unwrap_or_default();
            if loaded_version != group.map(|group| group.version).unwrap_or_default() {
                let view =
                    self.get_group_for_write(index, group.map_or(0, |group| group.node.mask));
                view.load_group(group, index * CHUNKS_PER_GROUP, image, chunks);
            }
        }
    }

    /// Records that the guest wrote the chunk at `chunk_index` and that, by a commit or a rollback,
    /// the linear memory and `memory` agree on it again.
    pub fn record_write(&mut self, memory: &SparseMemory, chunk_index: usize) {
        let path = ChunkPath::from_index(chunk_index);
        let group = memory.get_group(path.group);
        self.version = memory.get_version();
        let view = self.get_group_for_write(path.group, 1 << path.leaf);
        view.set_header(group);
        view.leaves[path.leaf] =
            LeafView::from_leaf(group.and_then(|group| group.node.get_leaf(path.leaf)));
    }

    fn get_group_for_write(&mut self, group_index: usize, leaf_mask: u64) -> &mut GroupView {
        if self.groups.len() <= group_index {
            self.groups.resize_with(group_index + 1, GroupView::default);
        }
        let view = &mut self.groups[group_index];
        let new_leaf_mask = leaf_mask & !view.written_mask;
        if new_leaf_mask != 0 {
            view.leaves.resize(LEAVES_PER_GROUP, LeafView::default());
            view.written_mask |= new_leaf_mask;
            self.written_leaf_count += new_leaf_mask.count_ones() as usize;
        }
        view
    }
}
