//! Attestations in the compact encoding. A block has each premise and origin once.

use std::io;

use borsh::BorshDeserialize;

use super::primitives::{
    ReferenceReader, ReferenceWriter, read_list, read_number, write_number, write_value,
};
use crate::{
    BlockId, Evidence, GenerationNumber, Hash, LaneId, NodeId, Origins, Parent, Premise,
    limits::{MAX_BATCH_ITEMS, check_limit},
    merkle::Pruned,
};

/// The item count with the flags, the signer and the signature.
pub const MIN_EVIDENCE_BYTES: usize = 1 + 1 + 64;

/// An attestation starts with one number: its item count, followed by these bits.
const FLAG_BIT_COUNT: u32 = 4;
/// The batch has a leaf count, leaf indexes and a proof. Otherwise its items are all its leaves.
const PRUNED_FLAG: u64 = 1 << 0;
const PREMISE_FLAG: u64 = 1 << 1;
const ORIGINS_MASK: u64 = 0b11 << 2;
const NO_ORIGINS: u64 = 0 << 2;
const EMPTY_ORIGINS: u64 = 1 << 2;
const LISTED_ORIGINS: u64 = 2 << 2;

/// Encodes indexes that mostly count up, as the zigzag distance from the previous one plus 1.
#[derive(Default)]
struct IndexSequence {
    expected: u16,
}

impl IndexSequence {
    fn write_index(&mut self, output: &mut Vec<u8>, index: u16) {
        let distance = index.wrapping_sub(self.expected).cast_signed();
        write_number(output, ((distance << 1) ^ (distance >> 15)).cast_unsigned().into());
        self.expected = index.wrapping_add(1);
    }

    #[inline]
    fn read_index(&mut self, input: &mut &[u8]) -> io::Result<u16> {
        let zigzag: u16 = read_number(input)?;
        let index = self.expected.wrapping_add((zigzag >> 1) ^ (zigzag & 1).wrapping_neg());
        self.expected = index.wrapping_add(1);
        Ok(index)
    }
}

#[derive(Default)]
pub struct EvidenceWriter {
    premises: ReferenceWriter<(LaneId, u64, Hash, GenerationNumber)>,
    generations: ReferenceWriter<GenerationNumber>,
    origins: ReferenceWriter<(u64, Hash)>,
}

impl EvidenceWriter {
    pub fn write_evidence(&mut self, output: &mut Vec<u8>, evidence: &Evidence) {
        let Evidence { signer, signature, origins, premise, batch } = evidence;
        let is_pruned = !batch.proof.is_empty()
            || !batch.items.iter().map(|(leaf_index, _)| *leaf_index).eq(0..batch.leaf_count);
        let origins_flags = match origins {
            None => NO_ORIGINS,
            Some(Origins(origins)) if origins.is_empty() => EMPTY_ORIGINS,
            Some(_) => LISTED_ORIGINS,
        };
        let flags = (u64::from(is_pruned) * PRUNED_FLAG)
            | (u64::from(premise.is_some()) * PREMISE_FLAG)
            | origins_flags;
        write_number(output, (batch.items.len() as u64) << FLAG_BIT_COUNT | flags);
        write_number(output, signer.0.into());
        write_value(output, signature);
        if let Some(Premise { block: BlockId { lane, height, hash }, generation }) = *premise {
            let key = (lane, height, hash, generation);
            self.premises.write_reference(output, key, |output, _| {
                write_value(output, &hash);
                write_number(output, lane.0.into());
                write_number(output, height);
                self.generations.write_reference(output, generation, |output, generation| {
                    write_number(output, generation.0);
                });
            });
        }
        let (mut leaf_indexes, mut entry_indexes) = <(IndexSequence, IndexSequence)>::default();
        for (leaf_index, entry_index) in &batch.items {
            if is_pruned {
                leaf_indexes.write_index(output, *leaf_index);
            }
            entry_indexes.write_index(output, *entry_index);
        }
        if is_pruned {
            write_number(output, batch.leaf_count.into());
            write_number(output, batch.proof.len() as u64);
            batch.proof.iter().for_each(|hash| write_value(output, hash));
        }
        if let Some(Origins(origins)) = origins.as_ref().filter(|origins| !origins.0.is_empty()) {
            let mut leaf_indexes = IndexSequence::default();
            write_number(output, origins.len() as u64);
            for (leaf_index, Parent { slot, state_root }) in origins {
                leaf_indexes.write_index(output, *leaf_index);
                self.origins.write_reference(output, (*slot, *state_root), |output, _| {
                    write_number(output, *slot);
                    write_value(output, state_root);
                });
            }
        }
    }
}

#[derive(Default)]
pub struct EvidenceReader {
    premises: ReferenceReader<Premise>,
    generations: ReferenceReader<GenerationNumber>,
    origins: ReferenceReader<Parent>,
}

impl EvidenceReader {
    pub fn read_evidence(&mut self, input: &mut &[u8]) -> io::Result<Evidence> {
        let flags: u64 = read_number(input)?;
        let item_count = usize::try_from(flags >> FLAG_BIT_COUNT).map_err(io::Error::other)?;
        let signer = NodeId(read_number(input)?);
        let signature = BorshDeserialize::deserialize(input)?;
        let premise = (flags & PREMISE_FLAG != 0).then(|| self.read_premise(input)).transpose()?;
        let is_pruned = flags & PRUNED_FLAG != 0;
        let (mut leaf_indexes, mut entry_indexes) = <(IndexSequence, IndexSequence)>::default();
        let mut leaf_count = 0_u16;
        let items = read_list(input, item_count, 1, |input| {
            let leaf_index = if is_pruned { leaf_indexes.read_index(input)? } else { leaf_count };
            leaf_count = leaf_count.wrapping_add(1);
            Ok((leaf_index, entry_indexes.read_index(input)?))
        })?;
        let mut batch = Pruned { leaf_count, items, proof: Vec::new() };
        if is_pruned {
            batch.leaf_count = read_number(input)?;
            let hash_count = read_number(input)?;
            batch.proof = read_list(input, hash_count, size_of::<Hash>(), Hash::deserialize)?;
        }
        let origins = match flags & ORIGINS_MASK {
            NO_ORIGINS => None,
            EMPTY_ORIGINS => Some(Origins::default()),
            LISTED_ORIGINS => Some(self.read_origins(input)?),
            _ => return Err(io::Error::other(format!("attestation has unknown flags in {flags}"))),
        };
        Ok(Evidence { signer, signature, origins, premise, batch })
    }

    fn read_premise(&mut self, input: &mut &[u8]) -> io::Result<Premise> {
        self.premises.read_reference(input, |input| {
            let hash = Hash::deserialize(input)?;
            let block =
                BlockId { lane: LaneId(read_number(input)?), height: read_number(input)?, hash };
            let generation = self
                .generations
                .read_reference(input, |input| read_number(input).map(GenerationNumber))?;
            Ok(Premise { block, generation })
        })
    }

    fn read_origins(&mut self, input: &mut &[u8]) -> io::Result<Origins> {
        let (count, mut leaf_indexes) = (read_number(input)?, IndexSequence::default());
        check_limit("origin count", count, MAX_BATCH_ITEMS).map_err(io::Error::other)?;
        let read_parent = |input: &mut &[u8]| {
            Ok(Parent { slot: read_number(input)?, state_root: Hash::deserialize(input)? })
        };
        let origins = read_list(input, count, 2, |input| {
            Ok((leaf_indexes.read_index(input)?, self.origins.read_reference(input, read_parent)?))
        });
        origins.map(Origins)
    }
}
