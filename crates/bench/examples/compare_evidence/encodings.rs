//! Candidate encodings of a proposal's evidence. Each yields the same signed digests.

use borsh::{BorshDeserialize, BorshSerialize};
use veract_protocol::merkle::{Pruned, compute_proven_root, hash_node};
use veract_protocol::{Attested, Evidence, Hash, HashedEntry, Proposal};

pub trait Encoding: BorshSerialize + BorshDeserialize {
    fn from_proposal(proposal: &Proposal) -> Self;

    /// Returns the digest that each attestation's signature must cover.
    fn compute_digests(&self, entries: &[HashedEntry]) -> Vec<Hash>;
}

fn get_leaf(entries: &[HashedEntry], index: u16) -> Hash {
    entries[usize::from(index)].message_id().into()
}

fn compute_digest(evidence: &Evidence, entries: &[HashedEntry]) -> Hash {
    let leaves: Vec<_> = evidence.batch.values().map(|index| get_leaf(entries, *index)).collect();
    evidence.compute_digest(evidence.batch.compute_root(&leaves).expect("the log is valid"))
}

fn replace_batch<T, U>(source: &Attested<T>, items: Vec<(u16, U)>, proof: &[Hash]) -> Attested<U> {
    let batch = Pruned { leaf_count: source.batch.leaf_count, items, proof: proof.to_vec() };
    Attested { signer: source.signer, signature: source.signature, premise: source.premise, batch }
}

/// The log's format: a leaf index and an entry index for each message, and one proof for each batch.
pub type IndexPairs = Vec<Evidence>;

impl Encoding for IndexPairs {
    fn from_proposal(proposal: &Proposal) -> Self {
        proposal.evidence.clone()
    }

    fn compute_digests(&self, entries: &[HashedEntry]) -> Vec<Hash> {
        self.iter().map(|evidence| compute_digest(evidence, entries)).collect()
    }
}

/// Consecutive leaves in consecutive entries are one item: the first of each index, and a length.
pub type IndexRuns = Vec<Attested<(u16, u8)>>;

impl Encoding for IndexRuns {
    fn from_proposal(proposal: &Proposal) -> Self {
        let encode_runs = |evidence: &Evidence| {
            let runs =
                evidence.batch.items.chunk_by(|left, right| (left.0 + 1, left.1 + 1) == *right);
            let runs = runs.flat_map(|run| run.chunks(u8::MAX.into()));
            let items = runs.map(|run| (run[0].0, (run[0].1, run.len() as u8))).collect();
            replace_batch(evidence, items, &evidence.batch.proof)
        };
        proposal.evidence.iter().map(encode_runs).collect()
    }

    fn compute_digests(&self, entries: &[HashedEntry]) -> Vec<Hash> {
        let expand_run = |&(leaf, (entry, length)): &(u16, (u16, u8))| {
            (0..u16::from(length)).map(move |offset| (leaf + offset, entry + offset))
        };
        let hash_runs = |runs: &Attested<(u16, u8)>| {
            let items = runs.batch.items.iter().flat_map(expand_run).collect();
            compute_digest(&replace_batch(runs, items, &runs.batch.proof), entries)
        };
        self.iter().map(hash_runs).collect()
    }
}

/// Each message has its own Merkle path, so that it can be checked without its proposal.
pub type MessagePaths = Vec<Attested<(u16, Vec<Hash>)>>;

/// Appends the siblings within the leaves `start..end` to the paths of `items`, and returns their root.
fn extend_paths(
    (start, end): (u16, u16),
    items: &mut [(u16, (u16, Vec<Hash>))],
    proof: &mut &[Hash],
    entries: &[HashedEntry],
) -> Hash {
    match items {
        [] => *proof.split_off_first().expect("the log is valid"),
        [(_, (index, _))] if end - start == 1 => get_leaf(entries, *index),
        _ => {
            let split = start + (1 << (end - start - 1).ilog2());
            let (left, right) = items.split_at_mut(items.partition_point(|item| item.0 < split));
            let left_root = extend_paths((start, split), left, proof, entries);
            let right_root = extend_paths((split, end), right, proof, entries);
            left.iter_mut().for_each(|(_, (_, path))| path.push(right_root));
            right.iter_mut().for_each(|(_, (_, path))| path.insert(0, left_root));
            hash_node(&left_root, &right_root)
        }
    }
}

impl Encoding for MessagePaths {
    fn from_proposal(proposal: &Proposal) -> Self {
        let build_paths = |evidence @ Evidence { batch, .. }: &Evidence| {
            let mut items: Vec<_> =
                batch.items.iter().map(|&(leaf, entry)| (leaf, (entry, Vec::new()))).collect();
            extend_paths(
                (0, batch.leaf_count),
                &mut items,
                &mut &batch.proof[..],
                &proposal.entries,
            );
            replace_batch(evidence, items, &[])
        };
        proposal.evidence.iter().map(build_paths).collect()
    }

    fn compute_digests(&self, entries: &[HashedEntry]) -> Vec<Hash> {
        let hash_paths = |attested @ Attested { batch, .. }: &Attested<(u16, Vec<Hash>)>| {
            let mut roots = batch.items.iter().map(|(leaf, (entry, path))| {
                let leaves = [(u64::from(*leaf), get_leaf(entries, *entry))];
                compute_proven_root(batch.leaf_count.into(), &leaves, path)
                    .expect("the log is valid")
            });
            let root = roots.next().expect("evidence covers an entry");
            assert!(roots.all(|other| other == root), "paths of one batch give different roots");
            attested.compute_digest(root)
        };
        self.iter().map(hash_paths).collect()
    }
}
