//! The chunks of one leaf, without their all-zero lines.
//!
//! A small process uses a few hundred bytes of each chunk, so this saves most of its memory. It
//! affects no hash or stored object. See journal/pauses.md.

use std::ops::Range;
use std::sync::OnceLock;

use veract_protocol::Hash;

use super::{CHUNK_BYTES, CHUNKS_PER_LEAF, Chunk, iterate_bits};

const LINE_BYTES: usize = CHUNK_BYTES / u16::BITS as usize;
const ZERO_LINE: Line = [0; LINE_BYTES];

type Line = [u8; LINE_BYTES];

/// The contents of a chunk: one line for each set bit of `line_mask`, and zeros elsewhere.
#[derive(Clone, Copy)]
pub struct ChunkRef<'a> {
    line_mask: u16,
    lines: &'a [Line],
}

impl<'a> From<&'a Chunk> for ChunkRef<'a> {
    fn from(chunk: &'a Chunk) -> Self {
        Self { line_mask: u16::MAX, lines: chunk.as_chunks().0 }
    }
}

impl<'a> ChunkRef<'a> {
    pub fn get_first_line(self) -> &'a Line {
        if self.line_mask & 1 == 0 { &ZERO_LINE } else { &self.lines[0] }
    }

    pub fn copy_to(self, chunk: &mut Chunk) {
        if self.line_mask == u16::MAX {
            return chunk.copy_from_slice(self.lines.as_flattened());
        }
        chunk.fill(0);
        for (position, line) in iterate_bits(self.line_mask).zip(self.lines) {
            chunk.as_chunks_mut().0[position] = *line;
        }
    }

    pub fn to_chunk(self) -> Chunk {
        let mut chunk = [0; CHUNK_BYTES];
        self.copy_to(&mut chunk);
        chunk
    }
}

/// Holds one chunk for each set bit of `mask`. A leaf in a tree is never empty.
#[derive(Clone, Default)]
pub struct Leaf {
    pub mask: u16,
    /// The non-zero lines of the chunk at each position; none for an absent chunk.
    line_masks: [u16; CHUNKS_PER_LEAF],
    /// In ascending order of address.
    lines: Vec<Line>,
    pub hash: OnceLock<Hash>,
}

impl Leaf {
    /// Builds the leaf with `hash` from one of `chunks` for each set bit of `mask`.
    pub fn from_chunks(mask: u16, chunks: &[Chunk], hash: Hash) -> Self {
        let lines = Vec::with_capacity(size_of_val(chunks) / LINE_BYTES);
        let mut leaf = Self { lines, ..Self::default() };
        for (position, chunk) in iterate_bits(mask).zip(chunks) {
            leaf.set_chunk(position, Some(chunk));
        }
        leaf.lines.shrink_to_fit();
        Self { hash: hash.into(), ..leaf }
    }

    pub fn get_chunk(&self, position: usize) -> Option<ChunkRef<'_>> {
        (self.mask & (1 << position) != 0).then(|| ChunkRef {
            line_mask: self.line_masks[position],
            lines: &self.lines[self.locate_lines(position)],
        })
    }

    /// Iterates over the position and contents of each chunk, in ascending order.
    pub fn iterate_chunks(&self) -> impl Iterator<Item = (usize, ChunkRef<'_>)> {
        let mut remaining = self.lines.as_slice();
        iterate_bits(self.mask).map(move |position| {
            let line_mask = self.line_masks[position];
            let lines;
            (lines, remaining) = remaining.split_at(line_mask.count_ones() as usize);
            (position, ChunkRef { line_mask, lines })
        })
    }

    /// Returns the change in the chunk count.
    pub(super) fn set_chunk(&mut self, position: usize, contents: Option<&Chunk>) -> isize {
        self.hash.take();
        let source: &[Line] = contents.map_or(&[], |chunk| chunk.as_chunks().0);
        let line_mask = compute_line_mask(source);
        let (range, line_count) = (self.locate_lines(position), line_mask.count_ones() as usize);
        if line_count != range.len() {
            // Spare capacity would be multiplied by the number of processes.
            self.lines.reserve_exact(line_count.saturating_sub(range.len()));
            self.lines.splice(range.clone(), std::iter::repeat_n(ZERO_LINE, line_count));
        }
        for (line, index) in self.lines[range.start..].iter_mut().zip(iterate_bits(line_mask)) {
            *line = source[index];
        }
        self.line_masks[position] = line_mask;
        let was_present = self.mask & (1 << position) != 0;
        self.mask ^= u16::from(was_present != contents.is_some()) << position;
        isize::from(contents.is_some()) - isize::from(was_present)
    }

    fn locate_lines(&self, position: usize) -> Range<usize> {
        let count_lines = |mask: &u16| mask.count_ones() as usize;
        let start = self.line_masks[..position].iter().map(count_lines).sum();
        start..start + count_lines(&self.line_masks[position])
    }
}

fn compute_line_mask(lines: &[Line]) -> u16 {
    let is_nonzero = |line: &Line| {
        line.as_chunks().0.iter().fold(0, |bits, word| bits | u64::from_ne_bytes(*word)) != 0
    };
    lines.iter().rev().fold(0, |mask, line| mask << 1 | u16::from(is_nonzero(line)))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn leaf_returns_the_chunks_that_were_set_and_stores_no_zero_line() {
        let mut random = StdRng::seed_from_u64(1);
        let (mut leaf, mut expected) = (Leaf::default(), BTreeMap::new());
        for _ in 0..2_000 {
            let (position, mut chunk) = (random.random_range(0..CHUNKS_PER_LEAF), [0; CHUNK_BYTES]);
            for _ in 1..1 << random.random_range(0..9) {
                chunk[random.random_range(0..CHUNK_BYTES)] = random.random();
            }
            let (contents, previous_count) =
                (random.random_bool(0.8).then_some(chunk), expected.len());
            expected.remove(&position);
            expected.extend(contents.map(|chunk| (position, chunk)));
            let count_change = leaf.set_chunk(position, contents.as_ref());
            assert_eq!(previous_count.wrapping_add_signed(count_change), expected.len());
            assert_eq!(leaf.get_chunk(position).map(ChunkRef::to_chunk), contents);
            let chunks = leaf.iterate_chunks().map(|(index, chunk)| (index, chunk.to_chunk()));
            assert_eq!(BTreeMap::from_iter(chunks), expected);
            assert!(!leaf.lines.contains(&ZERO_LINE));
        }
    }
}
