# The admission state on disk

## Problem

Every head and every [channel](channels-never-freed.md) that ever existed was in the memory of each validator and of its scheduler: 380 and 290 bytes per process. A restart read them all, and a failover sent them all.
Channels cannot be forgotten, because attestations never expire, and a retired process's messages still get slots.

## Design

A **row** is a channel number, or a head with the changes of its controllers. Memory is a cache in front of immutable sorted files, which each snapshot extends.

| Decision | Alternative | Why |
| --- | --- | --- |
| Rows leave memory only when idle. The snapshot keeps the others as before. | A memtable that every snapshot flushes | A network whose rows are all active runs the old code, with no file, filter or request. A restart has a warm cache. |
| Our own file of 200 lines | fjall | The simulator needs the store's `Disk` and no threads. A snapshot must be the state at one committed height, and a backup or transfer a few immutable files. [A damaged fjall store](local-states.md) refuses to open, and has aborted. |
| Pages of variable rows, with their first keys in memory | The lane index's runs | Those have rows of one size, no replacement and no filter, and search 17 pages for a row. |
| One set of files per lane | One per shard | 40 shards on each of 20 lanes would need thousands of descriptors. The price is a longer merge. |
| A grant carries the files' Bloom filters | Request every unknown row | A bid opens up to four channels. Each would add a round trip to its hop. |
| A scheduler frees rows within a grant | Only a new grant frees them | A periodic grant interrupts its shards, and memory would follow the time between grants. |
| Above its count, a shard frees all rows that are idle for 30 s | The least recently used, down to the count | No list per row, and no hard limit that would make an active set thrash. |
| A new validator compares the two streams of rows, and writes its own file | It keeps a downloaded file | The comparison covers no filter or page index. A false filter would hide a channel. |
| Damage rebuilds the whole state | A repair of the page from a peer | Replicas have different files. The paths for a lost snapshot already existed. |

Controllers had to move with their heads: a process with a controller also had an entry in an ordered map. Hash tables shrank only at a twelfth full, which would have kept up to 1.6 kB per remaining head after an eviction. They now shrink at two ninths.

## Why a scheduler may evict

A stale head makes it sign a slot twice, which convicts it. `crates/models/src/rows.rs` has one row, replicas that lag or keep a void suffix, and a network that keeps every packet. Each rule is necessary:

| Removed rule | Counterexample |
| --- | --- |
| A row that an uncertified proposal has changed stays | The answer precedes that proposal. |
| An evicted key enters the filters | The row seems absent. |
| An answer counts only for its request | The answer from before the last eviction arrives again. |
| The replica has the request's grant | A former leader still has the proposals that a rollback voided. |
| It has committed that grant | A [dropped copy](grant-model.md) of the grant follows other blocks. |
| It has the certified proposals | It lags. |

## Measurements

One machine with 32 cores, release builds of 6f40dcea and of this change alone. The standard market, three alternating runs, as median (range):

| | Before | After |
| --- | --- | --- |
| CPU per message, µs | 215 (215-220) | 210 (209-221) |
| p99, ms | 52 (52-54) | 51 (49-56) |
| p99 of the first second, ms | 65 (57-71) | 66 (63-72) |

No row reaches the disk in those 15 s. A market whose own processes are all on disk was not measured.

`scripts/measure-dormant.py --wait 80`, one run with 2,000 active processes. The earlier figures are from another run, with 4 million processes.

| With 10 million dormant processes | Earlier | Now | Target |
| --- | --- | --- | --- |
| Restart after `kill -9` of every node, with a warm page cache | 21 s | 0.9-1.3 s | 10 s |
| Worst second of a scheduler's failover, p99 | 1.0 s | 88-116 ms | 0.3 s |
| Scheduler, bytes per process from 2 to 10 million | 290 | 1.3 | 20 |
| Storage node, the same, 80 s after the last spawn | 380 | **173** (290 to 1,674 MB) | 20 |
| Storage node after a restart 45 s later, all its memory, with the indexes | | 180-193 MB, or 19 per process | |
| Compute unit at its budget of 2 GiB, bytes per process | | 4.5 | |

The sample of 173 bytes misses the target. The spawns came at 91,000 a second. A lane under a light load copies or evicts about 50,000 items a second, and an eviction takes two snapshots, so the backlog probably had not drained. No later sample of that run exists. In a run of a development build with 2 million spawns in a minute, a storage node had 1,608 MB half a minute later, and 307-346 MB from 90 s on, with under 18,000 resident rows.
A compute unit below its budget keeps about 700 bytes per retired process of the network.

`bench market --rate 300 --churn-rate 1500` ran for 14 minutes, with a development build on a busy machine: 1.26 million retired processes, each with a channel.

| Minutes | 4-7 | 7-10 | 10-14 |
| --- | --- | --- | --- |
| Resident rows of a storage node, thousands | 503-876 | 547-919 | 625-1,011 |
| Its memory, MB | 325-400 | 381-447 | 426-606 |
| A scheduler's memory, MB | 73-90 | 76-91 | 77-90 |

Schedulers are level. Storage nodes follow a sawtooth whose minimum still rose by about 150 bytes per process, so **level memory is not shown** for them. The run may be too short for their caches to fill.

## Failures and wrong guesses

- A scheduler's first sweep had an idle time of 0, and freed every row. Answers stayed right, so 60 seeds passed. A test of pauses that expected no request found it.
- A scheduler forgot only 32 expired client messages per shard and second beyond twice the new ones, so the ids of a burst of spawns looked like memory per process. The budget now grows with time. A lane without blocks still keeps them.
- The scrub's share of a small budget rounded down to no page.

Open: `veract-sim --one-row --seed 1018 --variant extended` (at b4929dfe) ends with a live home that is never offered its shard. The offer's conditions on handovers, liveness and exclusion hold, which leaves the one on sites. Seed 1118 ends in the same state, and in 1124 added lanes never open. Neither rebuilds a state. All three pass on later commits, perhaps only because their events differ.

## Not built

- Counts per owner and shard stay in memory, and a grant sends them.
- An outline holds its rows in memory. It is sent only after an accepted loss.
- A follower reads the stored rows of a block one after the other, under the lane's lock.
- No snapshot starts during a merge, so rows accumulate meanwhile.
- The auditor keeps its own admission state in memory.
