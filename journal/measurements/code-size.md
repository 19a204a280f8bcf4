# Code size and timing constants

The work on [the storage tier's capacity](../decisions/storage-capacity.md) meant to remove mechanisms and timing constants where it could. This
entry counts both, before it (`e729916`), after it (`4d126dd`), and after the work on tails (`449228b`). That range also has unrelated features and fixes.

## Method

| Count | Rule |
| --- | --- |
| Lines | Non-blank lines of `.rs` files in `crates/` and `sdk/rust-guest`, comments included |
| Tests | Those under `tests`, `testing`, `benches` or `examples` within a crate, in `tests.rs` or `testing.rs`, or in a `#[cfg(test)]` module. The others are source. |
| Timing constant | A `const` in source of type `Duration`; or an integer one whose value names `SECOND` or `MILLISECOND`, or whose name has the word `TIMEOUT`, `INTERVAL`, `DELAY`, `PERIOD`, `LEASE`, `BACKOFF`, `MS`, `MILLISECONDS` or `MICROSECONDS` |
| Left out | Those two units; names that end in `_COUNT`, `_BYTES`, `_FACTOR`, `_PERCENT`, `_DIVISOR`, `_EXPONENT` or `_RATE` |

The pattern misses unnamed literals, factors that scale a timeout, and a few times under other names. It also matches a few counts, such as a period in scans.

## Figures

`scripts/count-code.py e729916 4d126dd 449228b` prints this table. A first count by another script found 306 and 350 timing constants.

| Crate | Source | Tests | Timing constants |
| --- | --- | --- | --- |
| `bench` | 3,071 → 3,090 → 3,381 | 183 → 183 → 210 | 11 → 11 → 11 |
| `blackbox` | 3,167 → 3,490 → 3,860 | 368 → 377 → 397 | 14 → 18 → 21 |
| `cli` | 5,617 → 6,177 → 6,139 | 4,542 → 5,291 → 5,647 | 13 → 13 → 9 |
| `client` | 5,827 → 6,610 → 7,116 | 1,187 → 1,226 → 1,429 | 24 → 27 → 28 |
| `cluster` | 745 → 755 → 771 | 16 → 16 → 23 | 7 → 7 → 7 |
| `compute` | 8,540 → 9,505 → 11,130 | 1,822 → 2,110 → 2,365 | 52 → 55 → 59 |
| `config` | 941 → 987 → 988 | 115 → 115 → 115 | 0 → 0 → 0 |
| `curve-backend` | 0 → 0 → 37 | 0 → 0 → 0 | 0 → 0 → 0 |
| `examples` | 463 → 471 → 471 | 625 → 642 → 642 | 0 → 0 → 0 |
| `gateway` | 2,060 → 2,315 → 2,429 | 33 → 33 → 33 | 8 → 8 → 8 |
| `harness` | 716 → 739 → 739 | 138 → 148 → 148 | 1 → 1 → 1 |
| `health` | 895 → 1,406 → 1,539 | 208 → 346 → 383 | 6 → 11 → 11 |
| `interface` | 608 → 960 → 976 | 91 → 149 → 149 | 0 → 0 → 0 |
| `machine` | 618 → 663 → 663 | 41 → 41 → 41 | 3 → 3 → 3 |
| `models` | 1,930 → 1,931 → 1,931 | 463 → 463 → 463 | 0 → 0 → 0 |
| `node` | 2,309 → 2,637 → 2,718 | 250 → 348 → 373 | 17 → 22 → 22 |
| `protocol` | 7,433 → 8,504 → 8,755 | 1,347 → 1,882 → 1,905 | 9 → 11 → 10 |
| `replication` | 3,738 → 4,103 → 4,188 | 1,430 → 1,473 → 1,473 | 38 → 41 → 37 |
| `rust-guest` | 1,027 → 2,304 → 2,447 | 45 → 277 → 308 | 1 → 2 → 2 |
| `scheduler` | 1,999 → 2,246 → 2,476 | 325 → 452 → 509 | 21 → 18 → 20 |
| `sim` | 3,928 → 4,639 → 5,479 | 1,593 → 2,858 → 3,478 | 11 → 11 → 23 |
| `storage` | 6,725 → 9,757 → 10,155 | 907 → 2,340 → 2,498 | 57 → 77 → 68 |
| `store` | 5,678 → 6,082 → 6,120 | 1,723 → 1,876 → 1,911 | 5 → 6 → 6 |
| `transport` | 2,336 → 2,416 → 2,416 | 574 → 621 → 621 | 13 → 15 → 15 |
| `verifier` | 4,566 → 4,800 → 4,871 | 3,057 → 3,141 → 3,174 | 0 → 0 → 0 |
| `vm` | 5,701 → 5,940 → 5,983 | 3,493 → 3,746 → 3,764 | 1 → 1 → 1 |
| Total | 80,638 → 92,527 → 97,778 | 24,576 → 30,154 → 32,059 | 312 → 358 → 362 |

**The code did not get simpler.** The closure timeout and the separate settings for wide tiers gave way to more numerous constants for credits, leader placement and
slow schedulers. [Flow control](../decisions/flow-control.md) counts the windows, pacers and estimators.

## Import cycles

`scripts/check-import-cycles.py` fails on a cycle of more than three files. `e729916` had five: 35 files in `compute`, 24 in `vm`, 22 in `storage`, 8 in `client` and 4 in `sim`.
Now there is none. The check does not count a file's import of its ancestor module, which is how the methods of one type such as `Replica` are divided among files. With those
imports, cycles remain in several crates.
