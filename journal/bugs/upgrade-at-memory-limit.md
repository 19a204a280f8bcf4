# A state with a large hash table, or a deep one, could not be upgraded

Found by independent model testers of execution and of plain use.

## Symptom

A process at its memory limit with a `HashMap` of 300,000 accounts trapped in the migration. A search tree of 3,000 ascending prices, about 100 kB,
overflowed the stack in the export, so no new module could help.

## Cause

Serde reserves at most 1 MiB, so the table grew by rehashing, and held its old and new storage at once. Serde recurses once per level, and the
`Lossless` derive admitted recursive types, whose depth the senders choose.

## Fix

`read_value` allocates each `HashMap`, `HashSet`, `VecDeque` and `BinaryHeap` once, through the builders of `Lossless`.

A recursive state is a compile error: each type's constant depends on those of its fields. A larger stack would only move the depth at which the export fails.
A process of an earlier SDK whose state is already too deep still has to shrink it through its own messages.

## Tests

`hash_tables_queues_and_heaps_are_kept_and_allocated_once` in `sdk/rust-guest/src/state/tests.rs`, and a compile error in `scripts/test-interface.sh`.
The valid guest of that script had a recursive type, and now links its nodes by index.

## Cost

A recursive state needs `#[lossless(unchecked)]` on the recursive field, or indexes.
