# Process state, rollback and instances

## Problem

One compute unit holds 200,000 processes, rolls back traps, and snapshots states of up to 1 GiB without
pausing them. Earlier prototypes measured a switch between processes: one default instance each fails at
16,370 (`vm.max_map_count`); Wasmtime's pooling allocator takes 28 µs; a full copy 5.7 µs; a pooled
instance with sparse 1 KiB chunks and a write barrier 1.6 µs. A rollback of 64 MiB took 4.8 ms by full
copy and 1.1 µs with an undo log.

## Choices

Only the chosen designs were built. `docs/vm.md` has their figures.

- **The state is the undo log.** The process owns a copy-on-write chunk tree, and an instance caches it.
  Commit, rollback, switching, forks, incremental roots and checkpoints all use that one tree. The price
  is a second copy of a resident state.
- **Card marking.** The old bytes are already in the tree, so the barrier saves nothing and needs no
  branch. A second level of cards keeps the scan at 4 KiB for 1 GiB.
- **Versions, not pointers.** An instance remembers a version for each leaf. Holding the nodes themselves
  would keep evicted states alive and force a copy on every write.
- **Shrinking by page protection.** A WebAssembly memory cannot shrink, and a new instance for 256 MiB takes
  210 ms, which every trap after a growth would pay. Protecting the extra pages takes about 30 µs for the
  whole message, and is the crate's only `unsafe` block. Explicit bounds checks would tax every load instead.
- **16 KiB objects over 1 KiB chunks.** Small chunks keep an idle counter under 8 KiB. Larger objects keep
  16 MiB at about 1,000 fetches. A change of 3 KiB then exports 61 to 97 kB.
- **The root covers the difference from the image**, so hashing and restoring need no module.

## Packed small states

A market process has about four chunks, mostly zeros, in seven allocations. Speculation forks it for
almost every message, and the first write then copied most of them. A state of up to 16 chunks and 6 KiB
of non-zero 64-byte lines is now one allocation, and becomes a tree only for hashing or when it grows.
A state that is restored from a checkpoint stays a tree. Commit `86cb6ff` dropped zero lines within the
tree instead; it kept the allocations, and was reverted without a timing.

| µs per market message, two alternate runs on a shared machine | Tree | Packed |
| --- | --- | --- |
| 3 processes | 1.6, 1.6 | 1.9, 2.1 |
| 200,000 processes | 3.6, 3.5 | 4.0, 2.8 |
| 8 threads with 25,000 each | 4.8, 4.2 | 3.4, 3.6 |

These runs neither fork nor prefetch. A compute unit [does both](cpu-per-message.md).

## What failed

- **Prefetching.** The aim was 1.5 µs per market message. Hot processes take 1.3 to 1.8 µs, but 200,000
  uniformly chosen ones take 3.5 to 3.8 µs. In the profile, copying takes 22% and walking the tree 10%,
  against 11% for guest code: these are cache misses. Reading the chunks ahead did not help. Alternate
  runs on a loaded machine gave 3.2, 4.7 and 3.2 µs without it, 3.4, 4.1 and 4.3 µs with one read per cache
  line, and 3.8, 3.3 and 4.0 µs with one per chunk. Smaller chunks are untried.
- **A missed mark.** A host call that wrote memory and also exhausted the fuel trapped before it marked its
  cards. The rollback left the bytes in the instance, and the next commit gave a wrong state root. Forty
  directed tests and the first 19 seeds of the wasmi comparison passed; the 20th found it. A test now
  interrupts one call at every possible fuel count.

Two deliberate faults confirm that the tests see this kind of error: ignoring stores that cross a chunk
boundary fails two tests, and leaving removed pages readable fails three.
