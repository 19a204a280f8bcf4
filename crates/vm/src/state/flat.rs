//! A state as one byte string, for a cache of the host that has computed it.
//!
//! Unlike the state DAG it needs no hash of the memory, and a packed memory stays packed. It is no
//! public format, and nothing ties it to a state root: the caller authenticates the bytes, and
//! needs a new version of its own format when this one, or the layout of a packed memory, changes.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use veract_protocol::{Hash, hash_object};

use super::restore::restore_process;
use crate::Process;
use crate::memory::{CHUNK_BYTES, Leaf, SparseMemory, iterate_bits};
use crate::packed::ProcessMemory;

impl Process {
    /// Appends the objects of this state without its memory, then the packed chunks, then the leaves.
    pub fn encode_flat(&self, output: &mut Vec<u8>) {
        let mut header = self.fork();
        let memory = header.guest.as_mut().map(|guest| std::mem::take(&mut guest.memory));
        let memory = memory.unwrap_or_default();
        let objects = Vec::from_iter(header.export_objects(None).map(|(_, bytes)| bytes));
        append_value(output, &(objects, memory.get_packed_lines()));
        for (group_index, group) in memory.tree.iterate_groups() {
            for (position, leaf) in iterate_bits(group.mask).zip(&group.leaves) {
                append_value(output, &(group_index as u16, position as u8, leaf.node.mask));
                output.extend_from_slice(leaf.node.chunks.as_flattened());
            }
        }
    }

    /// Decodes the output of [`Self::encode_flat`].
    pub fn decode_flat(mut bytes: &[u8]) -> Option<Self> {
        let objects = Vec::<Vec<u8>>::deserialize(&mut bytes).ok()?;
        let (packed_count, packed_lines) = <(u8, Vec<u8>)>::deserialize(&mut bytes).ok()?;
        let hashes = Vec::from_iter(objects.iter().map(|object| hash_object(object)));
        let find_object = |hash: Hash| objects.get(hashes.iter().position(|other| *other == hash)?);
        let mut process = restore_process(*hashes.last()?, find_object).ok()?;
        let mut leaves = Vec::new();
        while !bytes.is_empty() {
            let (group_index, position, mask) = <(u16, u8, u16)>::deserialize(&mut bytes).ok()?;
            let chunks = bytes.split_off(..mask.count_ones() as usize * CHUNK_BYTES)?;
            let leaf = Leaf { mask, chunks: chunks.as_chunks().0.to_vec(), ..Leaf::default() };
            leaves.push(((group_index.into(), position.into()), Arc::new(leaf)));
        }
        if let Some(guest) = &mut process.guest {
            guest.memory = match leaves.is_empty() {
                true => ProcessMemory::from_packed_lines(packed_count, &packed_lines),
                false => SparseMemory::from_leaves(leaves).into(),
            };
            guest.update_residence();
        }
        Some(process)
    }
}

fn append_value(output: &mut Vec<u8>, value: &impl BorshSerialize) {
    value.serialize(output).expect("writing to a vector cannot fail");
}
