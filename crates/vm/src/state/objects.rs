//! Encodings of the state DAG's leaf and group objects.

use std::sync::{Arc, OnceLock};

use veract_protocol::{Hash, hash_object};

use crate::memory::{CHUNK_BYTES, Group, GroupHashes, Leaf};

/// First byte of a root object.
pub const ROOT_TAG: u8 = b'R';
const GROUP_TAG: u8 = b'G';
const LEAF_TAG: u8 = b'L';
/// The tag and the mask precede the children.
pub const GROUP_HEADER_BYTES: usize = 1 + size_of::<u64>();
pub const LEAF_HEADER_BYTES: usize = 1 + size_of::<u16>();

pub fn encode_leaf(leaf: &Leaf) -> Vec<u8> {
    [&[LEAF_TAG][..], &leaf.mask.to_le_bytes(), leaf.chunks.as_flattened()].concat()
}

/// Decodes the leaf object `bytes`, whose hash is `hash`.
pub fn decode_leaf(hash: Hash, bytes: &[u8]) -> Option<Leaf> {
    let (mask, body) = bytes.strip_prefix(&[LEAF_TAG])?.split_first_chunk()?;
    let mask = u16::from_le_bytes(*mask);
    let chunks = split_children::<CHUNK_BYTES>(body, mask.count_ones())?.to_vec();
    Some(Leaf { mask, chunks, hash: OnceLock::from(hash) })
}

pub fn encode_group(mask: u64, leaf_hashes: &[Hash]) -> Vec<u8> {
    let mut bytes = [&[GROUP_TAG][..], &mask.to_le_bytes()].concat();
    leaf_hashes.iter().for_each(|hash| bytes.extend_from_slice(&hash.0));
    bytes
}

/// Decodes the group object `bytes`, whose hash is `hash`.
pub fn decode_group(hash: Hash, bytes: &[u8]) -> Option<GroupHashes> {
    let (mask, body) = bytes.strip_prefix(&[GROUP_TAG])?.split_first_chunk()?;
    let mask = u64::from_le_bytes(*mask);
    let leaf_hashes = split_children(body, mask.count_ones())?.iter().copied().map(Hash).collect();
    Some(GroupHashes { hash, mask, leaf_hashes })
}

/// Splits `body` into exactly `child_count` children. An object without children is malformed.
fn split_children<const LENGTH: usize>(body: &[u8], child_count: u32) -> Option<&[[u8; LENGTH]]> {
    (child_count > 0 && body.len() == child_count as usize * LENGTH).then_some(body.as_chunks().0)
}

/// Returns the hashes of `group`, computing only those that a write has invalidated.
pub fn get_group_hashes(group: &Group) -> &Arc<GroupHashes> {
    group.hashes.get_or_init(|| {
        let leaves = group.leaves.iter().map(|leaf| &leaf.node);
        let leaf_hashes: Vec<Hash> =
            leaves.map(|leaf| *leaf.hash.get_or_init(|| hash_object(&encode_leaf(leaf)))).collect();
        let hash = hash_object(&encode_group(group.mask, &leaf_hashes));
        Arc::new(GroupHashes { hash, mask: group.mask, leaf_hashes })
    })
}
