# Code size and timing constants

The work on [the storage tier's capacity](storage-capacity.md) meant to remove mechanisms and timing constants where it could. This
entry counts both, before it (`e729916`) and after it (`4d126dd`). That range also has unrelated features and fixes.

## Method

| Count | Rule |
| --- | --- |
| Lines | Non-blank lines of `.rs` files in `crates/` and `sdk/rust-guest`, comments included |
| Tests | Those under `tests`, `testing`, `benches` or `examples` within a crate, in `tests.rs` or `testing.rs`, or in a `#[cfg(test)]` module. The others are source. |
| Timing constant | A `const` in source of type `Duration`; or an integer one whose value names `SECOND` or `MILLISECOND`, or whose name has the word `TIMEOUT`, `INTERVAL`, `DELAY`, `PERIOD`, `LEASE`, `BACKOFF`, `MS`, `MILLISECONDS` or `MICROSECONDS` |
| Left out | Those two units; names that end in `_COUNT`, `_BYTES`, `_FACTOR`, `_PERCENT`, `_DIVISOR`, `_EXPONENT` or `_RATE` |

The pattern misses unnamed literals, factors that scale a timeout, and a few times under other names. It also matches a few counts, such as a period in scans.

## Figures

| Crate | Source before | Source after | Tests before | Tests after | Timing constants before | Timing constants after |
| --- | --- | --- | --- | --- | --- | --- |
| `bench` | 3,071 | 3,090 | 183 | 183 | 11 | 11 |
| `blackbox` | 3,167 | 3,490 | 368 | 377 | 13 | 17 |
| `cli` | 5,617 | 6,177 | 4,542 | 5,291 | 11 | 11 |
| `client` | 5,827 | 6,610 | 1,187 | 1,226 | 25 | 28 |
| `cluster` | 745 | 755 | 16 | 16 | 7 | 7 |
| `compute` | 8,540 | 9,505 | 1,822 | 2,110 | 50 | 53 |
| `config` | 941 | 987 | 115 | 115 | 0 | 0 |
| `examples` | 463 | 471 | 625 | 642 | 0 | 0 |
| `gateway` | 2,060 | 2,315 | 33 | 33 | 8 | 8 |
| `harness` | 716 | 739 | 138 | 148 | 1 | 1 |
| `health` | 895 | 1,406 | 208 | 346 | 6 | 11 |
| `interface` | 608 | 960 | 91 | 149 | 0 | 0 |
| `machine` | 618 | 663 | 41 | 41 | 3 | 3 |
| `models` | 1,930 | 1,931 | 463 | 463 | 0 | 0 |
| `node` | 2,309 | 2,637 | 250 | 348 | 17 | 22 |
| `protocol` | 7,433 | 8,504 | 1,347 | 1,882 | 9 | 10 |
| `replication` | 3,738 | 4,103 | 1,430 | 1,473 | 38 | 41 |
| `scheduler` | 1,999 | 2,246 | 325 | 452 | 21 | 18 |
| `sim` | 3,928 | 4,639 | 1,593 | 2,858 | 9 | 9 |
| `storage` | 6,725 | 9,757 | 907 | 2,340 | 57 | 77 |
| `store` | 5,678 | 6,082 | 1,723 | 1,876 | 5 | 6 |
| `transport` | 2,336 | 2,416 | 574 | 621 | 13 | 15 |
| `verifier` | 4,566 | 4,800 | 3,057 | 3,141 | 0 | 0 |
| `vm` | 5,701 | 5,940 | 3,493 | 3,746 | 1 | 1 |
| guest SDK | 1,027 | 2,304 | 45 | 277 | 1 | 1 |
| **Total** | 80,638 | 92,527 | 24,576 | 30,154 | 306 | 350 |

**The code did not get simpler:** source grew by 15% and tests by 23%, and `storage`, whose source grew by 45%, has a quarter of the added source lines.
Timing constants rose from 306 to 350, and from 57 to 77 in `storage`, because the closure timeout and the separate settings for
wide tiers gave way to more numerous ones for credits, leader placement and slow schedulers; only `scheduler` has fewer.
