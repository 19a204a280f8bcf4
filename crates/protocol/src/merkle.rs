//! Merkle trees with the shape of RFC 9162, and proofs for any set of leaves.
//!
//! Leaves are domain-tagged digests, so they are not hashed again. A proof lists, from left to
//! right, the roots of the largest subtrees that contain no proven leaf.

use std::{convert::Infallible, ops::Range};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Domain, Error, Hash, Result, encoding::deserialize_batch, ensure, hash_value};

pub fn hash_node(left: &Hash, right: &Hash) -> Hash {
    hash_value(Domain::MerkleNode, &(left, right))
}

/// Returns the parent of each pair of `nodes`, without a last node that has no sibling.
fn hash_pairs(nodes: &[Hash]) -> Vec<Hash> {
    nodes.as_chunks().0.iter().map(|[left, right]| hash_node(left, right)).collect()
}

/// Returns the first leaf of the right subtree. `range` has at least two leaves.
fn find_split(range: &Range<u64>) -> u64 {
    range.start + (1 << (range.end - range.start - 1).ilog2())
}

pub fn compute_root(leaves: &[Hash]) -> Hash {
    match leaves {
        [] => Hash::ZERO,
        [leaf] => *leaf,
        _ => {
            let (left, right) = leaves.split_at(find_split(&(0..leaves.len() as u64)) as usize);
            hash_node(&compute_root(left), &compute_root(right))
        }
    }
}

/// A stored append-only tree, from which roots and proofs of any earlier size are computed.
pub trait NodeSource {
    type Error;

    /// Returns the root of the complete subtree over leaves `index << level .. (index + 1) << level`.
    fn get_node(&self, level: u32, index: u64) -> Result<Hash, Self::Error>;

    /// Returns the root over `range`, which is a prefix of the leaves or a subtree of one.
    fn get_range_root(&self, range: Range<u64>) -> Result<Hash, Self::Error> {
        let length = range.end - range.start;
        if length == 0 {
            return Ok(Hash::ZERO);
        }
        if length.is_power_of_two() {
            return self.get_node(length.ilog2(), range.start / length);
        }
        let split = find_split(&range);
        let left = self.get_range_root(range.start..split)?;
        Ok(hash_node(&left, &self.get_range_root(split..range.end)?))
    }

    /// Proves the ascending leaf `indexes` in the tree over the first `leaf_count` leaves.
    fn prove_leaves(&self, leaf_count: u64, indexes: &[u64]) -> Result<Vec<Hash>, Self::Error> {
        let mut proof = Vec::new();
        let mut stack = vec![(0..leaf_count, indexes)];
        while let Some((range, indexes)) = stack.pop() {
            if indexes.is_empty() {
                proof.push(self.get_range_root(range)?);
            } else if (indexes.len() as u64) < range.end - range.start {
                let split = find_split(&range);
                let (left, right) =
                    indexes.split_at(indexes.partition_point(|index| *index < split));
                stack.extend([(split..range.end, right), (range.start..split, left)]);
            }
        }
        Ok(proof)
    }
}

/// Returns the root that `proof` and `leaves`, in ascending index order, imply.
pub fn compute_proven_root(
    leaf_count: u64,
    leaves: &[(u64, Hash)],
    proof: &[Hash],
) -> Result<Hash> {
    fn fold_range(range: Range<u64>, leaves: &[(u64, Hash)], proof: &mut &[Hash]) -> Option<Hash> {
        match leaves {
            [] => proof.split_off_first().copied(),
            [(_, leaf)] if range.end - range.start == 1 => Some(*leaf),
            _ => {
                let split = find_split(&range);
                let (left, right) = leaves.split_at(leaves.partition_point(|leaf| leaf.0 < split));
                let left = fold_range(range.start..split, left, proof)?;
                Some(hash_node(&left, &fold_range(split..range.end, right, proof)?))
            }
        }
    }

    ensure!(
        leaves.is_sorted_by(|left, right| left.0 < right.0)
            && leaves.last().is_some_and(|leaf| leaf.0 < leaf_count),
        InvalidProof,
        "leaf indexes must be present, ascending and below the leaf count {leaf_count}"
    );
    let mut remaining = proof;
    fold_range(0..leaf_count, leaves, &mut remaining).filter(|_| remaining.is_empty()).ok_or_else(
        || Error::InvalidProof(format!("Merkle proof has the wrong length, {}", proof.len())),
    )
}

/// Returns the root over the first `leaf_count` leaves, given a valid `proof` whose first leaf follows them.
pub fn compute_prefix_root(leaf_count: u64, proof: &[Hash]) -> Hash {
    let peaks = proof.iter().copied().take(leaf_count.count_ones() as usize);
    peaks.rev().reduce(|right, left| hash_node(&left, &right)).unwrap_or(Hash::ZERO)
}

/// Some leaves of a batch, with the proof that links them to its root.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Pruned<T> {
    pub leaf_count: u16,
    /// Leaf index and value, in ascending index order.
    #[borsh(deserialize_with = "deserialize_batch")]
    pub items: Vec<(u16, T)>,
    pub proof: Vec<Hash>,
}

impl<T> Pruned<T> {
    /// Returns the batch with every leaf present.
    pub fn from_values(values: impl IntoIterator<Item = T>) -> Self {
        let values = values.into_iter().enumerate();
        let items = Vec::from_iter(values.map(|(index, value)| (index as u16, value)));
        let leaf_count = u16::try_from(items.len()).expect("batches respect MAX_BATCH_ITEMS");
        Self { leaf_count, items, proof: Vec::new() }
    }

    pub fn values(&self) -> impl ExactSizeIterator<Item = &T> {
        self.items.iter().map(|(_, value)| value)
    }

    /// Returns the implied root. `leaves` holds the leaf hash of each item, in order.
    pub fn compute_root(&self, leaves: &[Hash]) -> Result<Hash> {
        assert_eq!(leaves.len(), self.items.len(), "one leaf hash per item");
        let indexes = self.items.iter().map(|(index, _)| u64::from(*index));
        let leaves: Vec<_> = indexes.zip(leaves.iter().copied()).collect();
        compute_proven_root(self.leaf_count.into(), &leaves, &self.proof)
    }

    /// Keeps the items that `convert` maps to a value and moves the others into the proof.
    ///
    /// Returns `None` if no item remains. `self` has passed [`Pruned::compute_root`].
    pub fn filter_map<U>(
        &self,
        get_leaf: impl Fn(&T) -> Hash,
        convert: impl FnMut(&T) -> Option<U>,
    ) -> Option<Pruned<U>> {
        self.filter_map_indexed(|_, value| get_leaf(value), convert)
    }

    /// Like [`Pruned::filter_map`], but `get_leaf` also receives the leaf index.
    pub(crate) fn filter_map_indexed<U>(
        &self,
        get_leaf: impl Fn(u16, &T) -> Hash,
        mut convert: impl FnMut(&T) -> Option<U>,
    ) -> Option<Pruned<U>> {
        let items: Vec<_> = self
            .items
            .iter()
            .filter_map(|(index, value)| Some((*index, convert(value)?)))
            .collect();
        items.first()?;
        let mut kept = items.iter().peekable();
        let leaves: Vec<_> = (self.items.iter())
            .map(|(index, value)| {
                let is_dropped = kept.next_if(|item| item.0 == *index).is_none();
                (u64::from(*index), is_dropped.then(|| get_leaf(*index, value)))
            })
            .collect();
        let mut proof = Vec::new();
        narrow_proof(0..self.leaf_count.into(), &leaves, &mut self.proof.as_slice(), &mut proof)?;
        Some(Pruned { leaf_count: self.leaf_count, items, proof })
    }

    /// Returns one part for each of `selections`, which hold ascending indexes into `items`. Unlike
    /// repeated calls of [`Pruned::filter_map`], it hashes each node once. `leaves` holds the leaf
    /// hash of each item. Returns `None` if the proof is too short.
    pub fn split<'a>(
        &self,
        leaves: &[Hash],
        selections: impl Iterator<Item = &'a [usize]>,
    ) -> Option<Vec<Self>>
    where
        T: Clone,
    {
        let indexes = self.items.iter().map(|(index, _)| u64::from(*index));
        let leaves = Vec::from_iter(indexes.zip(leaves.iter().copied()));
        let mut tree = PartialTree(Vec::with_capacity(2 * leaves.len() + self.proof.len()));
        let root =
            tree.add_range(0..self.leaf_count.into(), &leaves, &mut self.proof.as_slice())?;
        let build_part = |selection: &[usize]| {
            let items = Vec::from_iter(selection.iter().map(|index| self.items[*index].clone()));
            let mut proof = Vec::new();
            tree.prove_items(root, &items, &mut proof);
            Self { leaf_count: self.leaf_count, items, proof }
        };
        Some(selections.map(build_part).collect())
    }
}

struct PartialNode {
    hash: Hash,
    /// The first leaf of the right child, and the indexes of both children, if they are known.
    children: Option<(u64, [usize; 2])>,
}

/// The nodes that a pruned batch determines.
struct PartialTree(Vec<PartialNode>);

impl PartialTree {
    /// Adds the subtree of `range`, and returns the index of its root.
    fn add_range(
        &mut self,
        range: Range<u64>,
        leaves: &[(u64, Hash)],
        proof: &mut &[Hash],
    ) -> Option<usize> {
        let (hash, children) = match leaves {
            [] => (*proof.split_off_first()?, None),
            [(_, leaf), ..] if range.end - range.start <= 1 => (*leaf, None),
            _ => {
                let split = find_split(&range);
                let (left, right) = leaves.split_at(leaves.partition_point(|leaf| leaf.0 < split));
                let left = self.add_range(range.start..split, left, proof)?;
                let right = self.add_range(split..range.end, right, proof)?;
                (hash_node(&self.0[left].hash, &self.0[right].hash), Some((split, [left, right])))
            }
        };
        self.0.push(PartialNode { hash, children });
        Some(self.0.len() - 1)
    }

    fn prove_items<T>(&self, node: usize, items: &[(u16, T)], proof: &mut Vec<Hash>) {
        match self.0[node] {
            PartialNode { hash, .. } if items.is_empty() => proof.push(hash),
            PartialNode { children: Some((split, [left, right])), .. } => {
                let count = items.partition_point(|(index, _)| u64::from(*index) < split);
                self.prove_items(left, &items[..count], proof);
                self.prove_items(right, &items[count..], proof);
            }
            _ => {}
        }
    }
}

/// Appends to `output` the proof for the leaves of `range` that have no hash, and returns whether
/// there is one. If there is none, the proof is the single root of `range`.
fn narrow_proof(
    range: Range<u64>,
    leaves: &[(u64, Option<Hash>)],
    input: &mut &[Hash],
    output: &mut Vec<Hash>,
) -> Option<bool> {
    match leaves {
        [] => output.push(*input.split_off_first()?),
        [(_, leaf), ..] if range.end - range.start <= 1 => match leaf {
            Some(hash) => output.push(*hash),
            None => return Some(true),
        },
        _ => {
            let split = find_split(&range);
            let (left, right) = leaves.split_at(leaves.partition_point(|leaf| leaf.0 < split));
            let has_left = narrow_proof(range.start..split, left, input, output)?;
            if narrow_proof(split..range.end, right, input, output)? || has_left {
                return Some(true);
            }
            let (right, left) = (output.pop()?, output.pop()?);
            output.push(hash_node(&left, &right));
        }
    }
    Some(false)
}

/// A tree in memory.
#[derive(Clone, Debug)]
pub struct Tree {
    /// `levels[k]` holds the roots of the complete subtrees of `2^k` leaves.
    levels: Vec<Vec<Hash>>,
}

impl Tree {
    pub fn new(leaves: Vec<Hash>) -> Self {
        let build_parents = |level: &Vec<Hash>| (level.len() > 1).then(|| hash_pairs(level));
        Self { levels: std::iter::successors(Some(leaves), build_parents).collect() }
    }

    pub fn leaves(&self) -> &[Hash] {
        &self.levels[0]
    }

    pub fn root(&self) -> Hash {
        let Ok(root) = self.get_range_root(0..self.leaves().len() as u64);
        root
    }

    /// Adds the proof to `items`, which are in ascending leaf order.
    pub fn prune<T>(&self, items: Vec<(u16, T)>) -> Pruned<T> {
        let leaf_count =
            u16::try_from(self.leaves().len()).expect("batches respect MAX_BATCH_ITEMS");
        let indexes: Vec<_> = items.iter().map(|(index, _)| u64::from(*index)).collect();
        let Ok(proof) = self.prove_leaves(leaf_count.into(), &indexes);
        Pruned { leaf_count, items, proof }
    }
}

impl NodeSource for Tree {
    type Error = Infallible;

    fn get_node(&self, level: u32, index: u64) -> Result<Hash, Infallible> {
        Ok(self.levels[level as usize][index as usize])
    }
}
