//! Merkle roots and proofs, on seeded random trees.

use rand::{RngExt, SeedableRng, rngs::StdRng};
use veract_protocol::{
    Hash, hash_object,
    merkle::{Pruned, Tree, compute_proven_root, compute_root, hash_node},
};

fn build_leaves(count: u16) -> Vec<Hash> {
    (0..count).map(|index| hash_object(&index.to_le_bytes())).collect()
}

#[test]
fn left_subtree_is_the_largest_power_of_two() {
    let leaves = build_leaves(5);
    let left = hash_node(&hash_node(&leaves[0], &leaves[1]), &hash_node(&leaves[2], &leaves[3]));
    assert_eq!(compute_root(&leaves), hash_node(&left, &leaves[4]));
}

#[test]
fn repeated_pruning_keeps_the_root_and_equals_a_direct_proof() {
    let mut random = StdRng::seed_from_u64(1);
    for count in 1..200 {
        let leaves = build_leaves(count);
        let tree = Tree::new(leaves.clone());
        let mut pruned = Pruned::from_values(leaves.clone());
        while let Some(smaller) =
            pruned.filter_map(|leaf| *leaf, |leaf| random.random_bool(0.6).then_some(*leaf))
        {
            pruned = smaller;
            let kept: Vec<_> = pruned.values().copied().collect();
            assert_eq!(pruned.compute_root(&kept), Ok(compute_root(&leaves)));
            assert_eq!(pruned, tree.prune(pruned.items.clone()));
        }
    }
}

#[test]
fn malformed_proofs_are_refused() {
    let leaf = Hash::ZERO;
    for (leaf_count, leaves, proof_length) in [
        (0, vec![(0, leaf)], 0),
        (2, vec![], 1),
        (2, vec![(2, leaf)], 1),
        (2, vec![(1, leaf), (1, leaf)], 1),
        (4, vec![(0, leaf)], 1),
        (4, vec![(0, leaf)], 3),
        (u64::MAX, vec![(7, leaf)], 10),
    ] {
        assert!(compute_proven_root(leaf_count, &leaves, &vec![leaf; proof_length]).is_err());
    }
}

#[test]
fn split_gives_the_parts_that_filtering_gives() {
    let get_leaf = |value: &usize| hash_object(&value.to_le_bytes());
    for (count, step) in (1..40).flat_map(|count| [(count, 1), (count, 3)]) {
        let whole = Pruned::from_values(Vec::from_iter(0..count));
        let batch =
            whole.filter_map(get_leaf, |value| (value % step == 0).then_some(*value)).unwrap();
        let leaves = Vec::from_iter(batch.values().map(get_leaf));
        let selections = [1, 2, 5].map(|stride| Vec::from_iter((0..leaves.len()).step_by(stride)));
        let expected = selections.iter().map(|selection| {
            batch
                .filter_map(get_leaf, |value| selection.contains(&(value / step)).then_some(*value))
        });
        let parts = batch.split(&leaves, selections.iter().map(Vec::as_slice));
        assert_eq!(parts, expected.collect(), "{count} leaves, one in {step} present");
    }
}
