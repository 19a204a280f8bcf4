# Write-ahead log

## Problem

Each hop of a cascade waits for one fsync on a majority of replicas, while the same disks seal
segments. Recovery must also tell a torn tail from stale bytes and from damage.

All figures are from a 32-core EPYC VM with ext4 that was running other work. The first ones were
wrong: the benchmark wrote under the build directory, which was on tmpfs, and reported a commit p50
of 0.1 ms. A probe that showed 1 µs per fdatasync exposed it.

## Preallocation

Median µs for a write and fdatasync, from a throw-away probe, three alternating runs:

| File | 600 bytes | 64 KiB |
| --- | --- | --- |
| Appended | 317, 207, 228 | 348, 463, 366 |
| **Zero-filled, buffered** | 144, 158, 135 | 154, 221, 165 |
| Zero-filled in 16 KiB writes, to avoid large folios | 132, 144, 143 | 250, 176, 243 |
| Zero-filled, `O_DIRECT` | 134, 147, 126 | 147, 145, 207 |

`O_DIRECT` gains about 10 µs on small writes and would need aligned buffers, so it is not used. The
first file is 1 MiB, for a quick start. Its successors grow to 16 MiB and are then recycled by
renaming. If no spare is ready the active file grows, so a commit does not wait for one.

## Writeback of segments

Commit p99 in ms at 600,000 entries/s offered, three alternating runs:

| A new file is synced | p99 |
| --- | --- |
| Once, at its end | 17.9, 9.0, 7.5 |
| **Every 1 MiB** | 36.2, 4.8, 2.1 |
| Every 256 KiB | 3.1, 12.0, 2.7 |

The medians favour gradual writeback, but the spread between runs is larger than the effect, and
the two gradual sizes cannot be told apart. 1 MiB needs a quarter of the flushes.

## Small blocks

With blocks of 8 entries at 60,000 entries/s (1,875 blocks/s per lane), sync costs 6.2 µs of CPU
per entry, against 0.3 µs with blocks of 300. The cost is per fsync, so it falls as load grows.

## Backlog

Unsealed blocks are served from memory, so the log is read only at startup. The first version had no
bound on them when blocks arrive faster than they are sealed, as in a refill. Then `sync` sealed once a
lane was four segments behind. That trades latency for memory: a 40 s run at 600,000 entries/s, with
one maintenance thread and a load average of 72, held 568,000/s with a commit p99 of 317 ms.
Concurrent `run_maintenance` calls seal different lanes, which is the remedy at such rates.
[Compact blocks](compact-blocks.md#sealing-delayed-commits) has what replaced this.

## Idle lanes

An idle or leaderless lane would keep the oldest file in use for ever. Sealing it would write tiny
segments, and uncommitted blocks cannot be sealed at all, so its tail is logged again instead.

## Recovery rules

Each rule was removed in turn to see whether a test fails.

| Rule | Reason | Caught by |
| --- | --- | --- |
| fsync each batch | Durability | Seeded crashes |
| fsync a new file before renaming it | Otherwise the manifest names a torn segment | Seeded crashes |
| fsync recovered files | After a kill, readable records may not be durable | Seeded crashes |
| Sync before releasing a file | The records that supersede it may be queued | Seeded crashes |
| Sync before writing a manifest | Otherwise sealed blocks are ahead of the Raft metadata | Seeded crashes |
| A block names its parent's term | Otherwise damage to a truncation record puts a replaced block after a newer sealed one | A directed test |
| Recovery logs the recovered height | Otherwise blocks skipped after a gap return once it is refilled, and hide their replacements | A directed test |

The 40 default seeds missed the last two, which need damage at one particular record or to both
manifests; their tests were added after this experiment.
