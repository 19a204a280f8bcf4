//! An object of a checkpoint, encoded as its difference from another one.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Bytes, Hash, hash_object, limits::deserialize_list};

/// The patches of one request.
pub const MAX_PATCH_COUNT: usize = 64;
/// A group of a state has 64 children and a header.
const MAX_PIECE_COUNT: usize = 65;
/// Twice a leaf of a state, so that a request expands to at most 2 MiB.
const MAX_PATCHED_BYTES: usize = 32 << 10;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum PatchPiece {
    /// A range of the base object.
    Copied {
        offset: u16,
        length: u16,
    },
    Literal(Bytes),
}

/// The object `hash`, for a node that has it or its base.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ObjectPatch {
    pub hash: Hash,
    /// `None` only asks the node to keep its copy.
    pub difference: Option<ObjectDifference>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ObjectDifference {
    pub base: Hash,
    #[borsh(deserialize_with = "deserialize_list::<MAX_PIECE_COUNT, _>")]
    pub pieces: Vec<PatchPiece>,
}

impl ObjectDifference {
    /// Returns the concatenation of the pieces, if that is the object `hash`.
    pub fn build_object(&self, base: &[u8], hash: Hash) -> Option<Bytes> {
        let mut object = Vec::with_capacity(base.len().min(MAX_PATCHED_BYTES));
        for piece in &self.pieces {
            let bytes = match piece {
                PatchPiece::Copied { offset, length } => {
                    base.get(usize::from(*offset)..)?.get(..usize::from(*length))?
                }
                PatchPiece::Literal(bytes) => bytes,
            };
            if object.len() + bytes.len() > MAX_PATCHED_BYTES {
                return None;
            }
            object.extend_from_slice(bytes);
        }
        (hash_object(&object) == hash).then(|| object.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_object(pieces: Vec<PatchPiece>, base: &[u8], expected: &[u8]) -> Option<Bytes> {
        ObjectDifference { base: hash_object(base), pieces }
            .build_object(base, hash_object(expected))
    }

    #[test]
    fn difference_builds_only_the_named_object_within_the_limit() {
        let copy_range = |offset, length| PatchPiece::Copied { offset, length };
        let pieces = vec![copy_range(2, 2), PatchPiece::Literal("x".into()), copy_range(0, 1)];
        assert_eq!(build_object(pieces.clone(), b"abcd", b"cdxa").unwrap(), "cdxa");
        assert_eq!(build_object(pieces, b"abce", b"cdxa"), None);
        assert_eq!(build_object(vec![copy_range(2, 3)], b"abcd", b"cd"), None);
        let pieces = vec![copy_range(0, 1 << 14); 3];
        assert_eq!(build_object(pieces, &[0; 1 << 14], &[0; 3 << 14]), None);
    }
}
