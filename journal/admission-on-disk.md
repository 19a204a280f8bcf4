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

## Failures and wrong guesses

- A scheduler's first sweep had an idle time of 0, and freed every row. Answers stayed right, so 60 seeds passed. A test of pauses that expected no request found it.
- The scrub's share of a small budget rounded down to no page.

## Not built

- Counts per owner and shard stay in memory, and a grant sends them.
- An outline holds its rows in memory. It is sent only after an accepted loss.
- A follower reads the stored rows of a block one after the other, under the lane's lock.
- No snapshot starts during a merge, so rows accumulate meanwhile.
- The auditor keeps its own admission state in memory.
