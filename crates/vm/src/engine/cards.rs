//! The host's side of the write barrier: the card table in an instance's control memory.

use std::ops::Range;

use crate::memory::{CHUNK_BYTES, iterate_bits};
use crate::rewrite::node_local::{CHUNK_CARDS_OFFSET, REGION_BYTES, REGION_CARDS_OFFSET};

const CHUNKS_PER_REGION: usize = REGION_BYTES / CHUNK_BYTES;

/// Marks the chunks of the non-empty byte range `addresses`, as the barrier does for guest writes.
pub fn mark_range(control: &mut [u8], addresses: Range<usize>) {
    for chunk_index in addresses.start / CHUNK_BYTES..addresses.end.div_ceil(CHUNK_BYTES) {
        control[CHUNK_CARDS_OFFSET + chunk_index] = 1;
        control[REGION_CARDS_OFFSET + chunk_index / CHUNKS_PER_REGION] = 1;
    }
}

/// Clears the cards of the first `chunk_count` chunks and appends the indexes of the marked chunks
/// to `dirty_chunks`, in ascending order.
pub fn drain_marked_chunks(control: &mut [u8], chunk_count: usize, dirty_chunks: &mut Vec<usize>) {
    let (header, chunk_cards) = control.split_at_mut(CHUNK_CARDS_OFFSET);
    let region_count = chunk_count.div_ceil(CHUNKS_PER_REGION).next_multiple_of(64);
    drain_cards(&mut header[REGION_CARDS_OFFSET..][..region_count], |region| {
        let start = region * CHUNKS_PER_REGION;
        let cards = &mut chunk_cards[start..start + CHUNKS_PER_REGION];
        drain_cards(cards, |position| dirty_chunks.push(start + position));
    });
}

/// Clears `cards`, whose length is a multiple of 64, and visits the position of each marked one.
fn drain_cards(cards: &mut [u8], mut visit: impl FnMut(usize)) {
    for (line_index, line) in cards.as_chunks_mut::<64>().0.iter_mut().enumerate() {
        let words = line.as_chunks::<8>().0.iter().map(|word| u64::from_le_bytes(*word));
        if words.clone().fold(0, |union, word| union | word) == 0 {
            continue;
        }
        for (word_index, word) in words.enumerate() {
            iterate_bits(word).for_each(|bit| visit(line_index * 64 + word_index * 8 + bit / 8));
        }
        line.fill(0);
    }
}
