//! Encodes a leaf or group as its difference from the one at the same position of an earlier state.

use std::hash::BuildHasher;
use std::sync::Arc;

use foldhash::quality::FixedState;
use veract_protocol::{Hash, ObjectDifference, PatchPiece};

use super::export::{Content, StateManifest, StateObject};
use super::objects::{GROUP_HEADER_BYTES, LEAF_HEADER_BYTES};
use crate::Process;
use crate::memory::{CHUNK_BYTES, CHUNKS_PER_LEAF, Leaf, iterate_bits, locate_child};

/// Short hashes of a leaf's chunks. A collision gives a difference that its receiver refuses.
#[derive(Clone, Copy)]
struct LeafFingerprints {
    mask: u16,
    chunks: [u32; CHUNKS_PER_LEAF],
}

impl LeafFingerprints {
    fn new(leaf: &Leaf) -> Self {
        let mut chunks = [0; CHUNKS_PER_LEAF];
        for (fingerprint, chunk) in chunks.iter_mut().zip(&leaf.chunks) {
            *fingerprint = FixedState::default().hash_one(chunk) as u32;
        }
        Self { mask: leaf.mask, chunks }
    }
}

/// What differences need of a state, without its contents: at most 7 KiB per MiB. The default is empty.
#[derive(Default)]
pub struct PatchBase {
    pub manifest: StateManifest,
    /// Those of each leaf of each group of `manifest`.
    fingerprints: Vec<Arc<[LeafFingerprints]>>,
}

impl PatchBase {
    /// Reads only the leaves of `state` that differ from those of `previous`.
    pub fn new(state: &Process, previous: &Self) -> Self {
        let (manifest, tree) = (state.get_manifest(), state.to_tree());
        let groups = tree.iterate_groups().zip(&manifest.groups);
        let fingerprints = groups.map(|((group_index, group), (_, hashes))| {
            if let Some(rank) = previous.manifest.locate_group(group_index)
                && previous.manifest.groups[rank].1.hash == hashes.hash
            {
                return previous.fingerprints[rank].clone();
            }
            let leaves = iterate_bits(group.mask).zip(&group.leaves).zip(&hashes.leaf_hashes);
            let fingerprints = leaves.map(|((position, leaf), hash)| {
                match previous.get_leaf(group_index, position) {
                    Some((previous_hash, fingerprints)) if previous_hash == *hash => *fingerprints,
                    _ => LeafFingerprints::new(&leaf.node),
                }
            });
            fingerprints.collect()
        });
        Self { fingerprints: fingerprints.collect(), manifest }
    }

    /// Returns `None` unless `object` shares a child with this state's object at its position.
    pub fn build_difference(&self, object: &StateObject) -> Option<ObjectDifference> {
        let (base, pieces) = match &object.content {
            Content::Leaf { group_index, position, leaf } => {
                let (hash, old) = self.get_leaf(*group_index, *position)?;
                let new = LeafFingerprints::new(leaf);
                let ranks = match_children((old.mask, &old.chunks), (new.mask, &new.chunks));
                (hash, build_pieces(object, LEAF_HEADER_BYTES, CHUNK_BYTES, &ranks)?)
            }
            Content::Group { group_index, hashes: new } => {
                let old = self.manifest.get_group(*group_index)?;
                let ranks =
                    match_children((old.mask, &old.leaf_hashes), (new.mask, &new.leaf_hashes));
                (old.hash, build_pieces(object, GROUP_HEADER_BYTES, size_of::<Hash>(), &ranks)?)
            }
            _ => return None,
        };
        Some(ObjectDifference { base, pieces })
    }

    fn get_leaf(&self, group_index: usize, position: usize) -> Option<(Hash, &LeafFingerprints)> {
        let group_rank = self.manifest.locate_group(group_index)?;
        let hashes = &self.manifest.groups[group_rank].1;
        let rank = locate_child(hashes.mask, position).ok()?;
        Some((hashes.leaf_hashes[rank], &self.fingerprints[group_rank][rank]))
    }
}

/// Returns, for each new child, the rank of the old one at its position if they are equal.
fn match_children<Mask: Into<u64> + Copy, Child: Eq>(
    (old_mask, old_children): (Mask, &[Child]),
    (new_mask, new_children): (Mask, &[Child]),
) -> Vec<Option<usize>> {
    let find_rank = |(position, child)| {
        locate_child(old_mask, position).ok().filter(|rank| &old_children[*rank] == child)
    };
    iterate_bits(new_mask).zip(new_children).map(find_rank).collect()
}

/// Copies the children that have an entry in `old_ranks`, and returns `None` if there is none.
fn build_pieces(
    object: &StateObject,
    header_bytes: usize,
    child_bytes: usize,
    old_ranks: &[Option<usize>],
) -> Option<Vec<PatchPiece>> {
    old_ranks.iter().find(|rank| rank.is_some())?;
    let mut bytes = object.to_bytes();
    let mut pieces = vec![PatchPiece::Literal(bytes.split_to(header_bytes))];
    for run in old_ranks.chunk_by(|left, right| left.map(|rank| rank + 1) == *right) {
        let children = bytes.split_to(run.len() * child_bytes);
        pieces.push(run[0].map_or(PatchPiece::Literal(children), |rank| PatchPiece::Copied {
            offset: (header_bytes + rank * child_bytes) as u16,
            length: (run.len() * child_bytes) as u16,
        }));
    }
    Some(pieces)
}
