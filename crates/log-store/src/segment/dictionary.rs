//! The process ids and grant hashes that recur throughout a segment.
//!
//! A frame has too few entries for its compressor to find those repeats, and larger frames make
//! reads slower. So the footer has each once, and frames refer to it (journal/decisions/compact-blocks.md).

use std::cmp::Reverse;
use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use veract_protocol::{Hash, HashedBlock, ProcessId};

use super::IndexedBlock;
use crate::error::create_damage_error;

/// Per kind of value. Opening a segment reads them all.
const MAX_VALUE_COUNT: usize = 1_024;
const SAMPLED_ENTRY_COUNT: usize = 8_192;
const SAMPLED_BLOCK_COUNT: usize = 32;
/// In a larger entry or block, ids and grants are not worth decoding it.
const MAX_SAMPLED_ENTRY_BYTES: u32 = 2 << 10;
const MAX_SAMPLED_BLOCK_BYTES: usize = 32 << 10;

/// A search looks up one word of a frame in every `STRIDE_BYTES`, so at least one in each value.
const WORD_BYTES: usize = 8;
const STRIDE_BYTES: usize = size_of::<ProcessId>() - WORD_BYTES;

/// Values are numbered through both lists, each of which has the most frequent first.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Dictionary {
    grants: Vec<Hash>,
    processes: Vec<ProcessId>,
}

/// Returns the most frequent of the `values` that occur more than once.
fn select_frequent_values<T: Copy + Ord + std::hash::Hash>(
    values: impl Iterator<Item = T>,
) -> Vec<T> {
    let mut counts = HashMap::<T, u32>::default();
    values.for_each(|value| *counts.entry(value).or_default() += 1);
    let mut counts = Vec::from_iter(counts.into_iter().filter(|(_, count)| *count > 1));
    counts.sort_unstable_by_key(|(value, count)| (Reverse(*count), *value));
    counts.iter().take(MAX_VALUE_COUNT).map(|(value, _)| *value).collect()
}

impl Dictionary {
    /// Selects the values from a sample of `blocks`.
    pub fn new(blocks: &[Arc<IndexedBlock>]) -> Self {
        let entry_count: usize = blocks.iter().map(|block| block.entries.len()).sum();
        let entries = blocks.iter().flat_map(|block| {
            let ends = block.entries.iter().skip(1).map(|next| next.offset);
            let ends = ends.chain([block.bytes.len() as u32]);
            block.entries.iter().zip(ends).map(move |(entry, end)| (block, entry.offset..end))
        });
        let messages = (entries.step_by(entry_count.div_ceil(SAMPLED_ENTRY_COUNT).max(1)))
            .filter(|(_, range)| range.end - range.start <= MAX_SAMPLED_ENTRY_BYTES)
            .filter_map(|(block, range)| Some(block.read_entry(range.start).ok()?.message));
        let processes = messages.flat_map(|message| [Some(message.target()), message.source()]);
        let sample =
            (blocks.iter().step_by(blocks.len().div_ceil(SAMPLED_BLOCK_COUNT))).filter(|block| {
                !block.entries.is_empty() && block.bytes.len() <= MAX_SAMPLED_BLOCK_BYTES
            });
        let sample = HashedBlock::decode_all(sample.map(|block| block.bytes.clone()).collect());
        let proposals = sample.iter().flatten().flat_map(|block| block.proposals());
        Self {
            grants: select_frequent_values(proposals.map(|(_, proposal)| proposal.header.grant)),
            processes: select_frequent_values(processes.flatten()),
        }
    }

    fn get_value(&self, number: usize) -> Option<&[u8]> {
        match number.checked_sub(self.grants.len()) {
            None => Some(&self.grants[number].0),
            Some(index) => Some(&self.processes.get(index)?.0),
        }
    }

    /// Replaces `frame` with the original of `input`, which [`Substitution::replace_values`] wrote.
    pub fn restore_values(&self, mut input: &[u8], frame: &mut Vec<u8>) -> io::Result<()> {
        let read_number =
            |input: &mut &[u8]| usize::try_from(leb128::read::unsigned(input).ok()?).ok();
        frame.clear();
        let mut restore_frame = || loop {
            let length = read_number(&mut input)?;
            frame.extend_from_slice(input.split_off(..length)?);
            if input.is_empty() {
                return Some(());
            }
            frame.extend_from_slice(self.get_value(read_number(&mut input)?)?);
        };
        restore_frame().ok_or_else(|| create_damage_error("frame does not match its dictionary"))
    }
}

/// Finds a dictionary's values in frames.
pub(super) struct Substitution<'a> {
    dictionary: &'a Dictionary,
    /// The number of a value that contains the word, and the word's offset in it.
    words: HashMap<u64, (u16, u8)>,
}

fn read_word(bytes: &[u8], offset: usize) -> Option<u64> {
    bytes.get(offset..)?.first_chunk::<WORD_BYTES>().copied().map(u64::from_le_bytes)
}

impl<'a> Substitution<'a> {
    pub fn new(dictionary: &'a Dictionary) -> Self {
        let value_count = dictionary.grants.len() + dictionary.processes.len();
        let mut words =
            HashMap::with_capacity_and_hasher(value_count * (STRIDE_BYTES + 1), Default::default());
        for (number, value) in (0..).zip((0..).map_while(|number| dictionary.get_value(number))) {
            let keys = (0..=STRIDE_BYTES).filter_map(|offset| read_word(value, offset));
            words.extend(keys.zip((0..).map(|offset| (number, offset))));
        }
        Self { dictionary, words }
    }

    /// Replaces `output` with the parts of `frame` between values, each after its length, and the
    /// numbers of those values.
    pub fn replace_values(&self, frame: &[u8], output: &mut Vec<u8>) -> io::Result<()> {
        let write_part = |output: &mut Vec<u8>, part: &[u8]| {
            leb128::write::unsigned(output, part.len() as u64)
                .map(|_| output.extend_from_slice(part))
        };
        output.clear();
        let (mut rest, mut position) = (frame, STRIDE_BYTES);
        while let Some(word) = read_word(rest, position) {
            if let Some(&(number, offset)) = self.words.get(&word)
                && let Some(value) = self.dictionary.get_value(number.into())
                && let (part, suffix) = rest.split_at(position - usize::from(offset))
                && let Some(suffix) = suffix.strip_prefix(value)
            {
                write_part(output, part)?;
                leb128::write::unsigned(output, number.into())?;
                (rest, position) = (suffix, 0);
            }
            position += STRIDE_BYTES;
        }
        write_part(output, rest)
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn values_are_replaced_at_every_offset_and_restored() {
        let random = &mut StdRng::seed_from_u64(1);
        let (grant, process) = (Hash(random.random()), ProcessId(random.random()));
        let dictionary = Dictionary { grants: vec![grant], processes: vec![process] };
        let (substitution, mut replaced, mut restored) =
            (Substitution::new(&dictionary), vec![], vec![]);
        let mut similar = process.0;
        similar[23] ^= 1;
        for length in 0..100 {
            let gap = Vec::from_iter((0..length).map(|_| random.random::<u8>()));
            let frame = [&gap, &process.0[..], &gap, &grant.0, &similar, &gap, &process.0].concat();
            substitution.replace_values(&frame, &mut replaced).unwrap();
            assert_eq!(replaced.len(), 3 * length + 24 + 4 + 3);
            dictionary.restore_values(&replaced, &mut restored).unwrap();
            assert_eq!(restored, frame);
        }
        for input in [&[][..], &[1], &[0, 2, 0], &[0, 0]] {
            assert!(dictionary.restore_values(input, &mut restored).is_err(), "{input:?}");
        }
    }
}
