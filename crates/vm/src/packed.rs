//! The memory of a small process in one allocation, without its all-zero lines.
//!
//! A tree of a few chunks takes about seven allocations, each of which is a cache miss when the
//! process runs and a copy after a fork. See journal/decisions/vm-state.md.

use std::borrow::Cow;
use std::sync::Arc;

use veract_protocol::prefetch_value;

use crate::memory::{CHUNK_BYTES, Chunk, SparseMemory, Version, iterate_bits};

const LINE_BYTES: usize = CHUNK_BYTES / u16::BITS as usize;
/// A chunk's index and its mask of non-zero lines, 16 bits each.
const DESCRIPTOR_BYTES: usize = 4;
const MAX_PACKED_CHUNK_COUNT: usize = LINE_BYTES / DESCRIPTOR_BYTES;
/// Every commit packs the whole memory again, so a larger one is cheaper as a tree.
const MAX_PACKED_LINE_COUNT: usize = 96;
/// Sizes are rounded up to this many lines, so that most commits reuse the allocation.
const ALLOCATION_STEP_LINES: usize = 4;

type Line = [u8; LINE_BYTES];

/// Chunks that differ from the module's image.
#[derive(Clone)]
struct PackedChunks {
    chunk_count: u8,
    /// A line of descriptors, then the non-zero lines of each chunk, then padding.
    lines: Arc<[Line]>,
}

/// One chunk of a packed memory.
pub struct PackedChunk<'a> {
    pub index: usize,
    mask: u16,
    lines: &'a [Line],
}

impl PackedChunk<'_> {
    pub fn write_to(&self, chunk: &mut Chunk) {
        chunk.fill(0);
        for (position, line) in iterate_bits(self.mask).zip(self.lines) {
            chunk.as_chunks_mut().0[position] = *line;
        }
    }
}

fn find_nonzero_lines(chunk: &Chunk) -> u16 {
    chunk.as_chunks::<LINE_BYTES>().0.iter().rfold(0, |mask, line| {
        let union =
            line.as_chunks().0.iter().fold(0, |union, word| union | u64::from_ne_bytes(*word));
        mask << 1 | u16::from(union != 0)
    })
}

/// A process's linear memory. Invariant: `packed` is `None` unless `tree` is empty.
///
/// The representation never affects a result or a hash.
#[derive(Clone, Default)]
pub struct ProcessMemory {
    pub tree: SparseMemory,
    packed: Option<PackedChunks>,
}

impl ProcessMemory {
    /// Whether the tree is unused.
    pub fn is_packed(&self) -> bool {
        self.tree.get_chunk_count() == 0
    }

    pub fn get_packed_bytes(&self) -> usize {
        self.packed.as_ref().map_or(0, |packed| size_of_val(&*packed.lines))
    }

    /// Returns the number of packed chunks, and their lines with the descriptors.
    pub fn get_packed_lines(&self) -> (u8, &[u8]) {
        let packed = self.packed.as_ref();
        packed.map_or((0, &[]), |packed| (packed.chunk_count, packed.lines.as_flattened()))
    }

    /// The inverse of [`Self::get_packed_lines`].
    pub fn from_packed_lines(chunk_count: u8, lines: &[u8]) -> Self {
        let build_chunks = || PackedChunks { chunk_count, lines: lines.as_chunks().0.into() };
        Self { tree: SparseMemory::default(), packed: (!lines.is_empty()).then(build_chunks) }
    }

    pub fn prefetch_packed(&self) {
        self.packed.iter().for_each(|packed| prefetch_value(&*packed.lines));
    }

    pub fn iterate_packed(&self) -> impl Iterator<Item = PackedChunk<'_>> {
        let (descriptors, mut lines): (&[[u8; DESCRIPTOR_BYTES]], &[Line]) = match &self.packed {
            Some(packed) => {
                (&packed.lines[0].as_chunks().0[..packed.chunk_count.into()], &packed.lines[1..])
            }
            None => (&[], &[]),
        };
        descriptors.iter().map(move |descriptor| {
            let descriptor = u32::from_le_bytes(*descriptor);
            let (index, mask) = ((descriptor >> u16::BITS) as usize, descriptor as u16);
            let (chunk_lines, rest) = lines.split_at(mask.count_ones() as usize);
            lines = rest;
            PackedChunk { index, mask, lines: chunk_lines }
        })
    }

    /// Replaces the packed chunks by those of `chunks` at the ascending `indexes`. If they are too large, it
    /// returns false and leaves the memory empty. Requires [`Self::is_packed`].
    pub fn pack_chunks(&mut self, chunks: &[Chunk], indexes: &[usize]) -> bool {
        let previous = self.packed.take();
        if indexes.len() > MAX_PACKED_CHUNK_COUNT
            || indexes.iter().any(|index| *index > u16::MAX.into())
        {
            return false;
        }
        let (mut masks, mut line_count) = ([0; MAX_PACKED_CHUNK_COUNT], 1);
        for (mask, index) in masks.iter_mut().zip(indexes) {
            *mask = find_nonzero_lines(&chunks[*index]);
            line_count += mask.count_ones() as usize;
        }
        if line_count > MAX_PACKED_LINE_COUNT {
            return false;
        }
        let line_count = line_count.next_multiple_of(ALLOCATION_STEP_LINES);
        let is_reusable =
            |lines: &Arc<[Line]>| lines.len() == line_count && Arc::strong_count(lines) == 1;
        let mut lines = (previous.map(|packed| packed.lines).filter(is_reusable))
            .unwrap_or_else(|| std::iter::repeat_n([0; LINE_BYTES], line_count).collect());
        let (output, mut length) = (Arc::make_mut(&mut lines), 1);
        for (rank, (&index, mask)) in indexes.iter().zip(masks).enumerate() {
            output[0].as_chunks_mut().0[rank] =
                ((index as u32) << u16::BITS | u32::from(mask)).to_le_bytes();
            for position in iterate_bits(mask) {
                output[length] = chunks[index].as_chunks().0[position];
                length += 1;
            }
        }
        self.packed = Some(PackedChunks { chunk_count: indexes.len() as u8, lines });
        true
    }

    /// Returns the whole memory as a tree, which is the form that is hashed and stored.
    pub fn to_tree(&self) -> Cow<'_, SparseMemory> {
        let (mut tree, version) = (Cow::Borrowed(&self.tree), Version::allocate());
        for packed in self.iterate_packed() {
            let mut chunk = [0; CHUNK_BYTES];
            packed.write_to(&mut chunk);
            tree.to_mut().set_chunk(packed.index, Some(&chunk), version);
        }
        tree
    }
}

impl From<SparseMemory> for ProcessMemory {
    fn from(tree: SparseMemory) -> Self {
        Self { tree, packed: None }
    }
}
