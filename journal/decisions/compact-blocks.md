# Compact blocks, and a follower's cost per message

## Problem

At 1,000 nodes and 60,000 messages/s, every storage node used 2.6 of its 4 cores. A message took 500 bytes on the wire and 425 on
each disk. The targets were 1.5 cores and 300 bytes. **Both are missed.** On 1,000 nodes at `4006f76`, which lacks the dictionary below, the median follower used 1.9 to 2.2
cores, and a message took 328 bytes of disk at 120,000/s. The replay below reaches 344 bytes at 60,000/s.

## Method

`crates/storage/examples/follower_replay` generates the market's pushes, and replays them through one follower on one thread.
Before any change it gave 499 bytes on the wire, 408 on disk and 1.45 messages per proposal, with no constant fitted to those. It lacks
sockets, TLS, the log of cuts, frees across threads and the allocator's thread cache. All times are CPU time on a 32-core EPYC VM that ran
other work, with load averages of 40 to 300. They vary by a quarter between runs, so each pair below ran at the same time or alternately.

| µs per message; three alternating runs | `e7a6e1e` | With everything below, [chaining](chained-proposals.md) and no batched hashing |
| --- | --- | --- |
| Decoding and hashing | 3.76, 3.66, 3.72 | 3.23, 3.19, 2.55 |
| Signatures | 10.99, 11.01, 11.36 | 5.69, 5.58, 4.52 |
| Ledger | 3.38, 3.24, 3.30 | 1.93, 1.87, 1.50 |
| Write-ahead log | 0.50, 0.50, 0.51 | 0.43, 0.44, 0.34 |
| Snapshots | None was due | 0.28, 0.27, 0.21 |
| Sealing | 2.42, 2.14, 2.23 | 2.23, 2.19, 1.71 |
| Total | 21.05, 20.55, 21.12 | 13.78, 13.54, 10.83 |
| Restart after 19 s of load, s of CPU time | 5.7, 5.6, 5.0 | 2.9, 2.4, 2.3 |

## Where the bytes are

One lane without a hot process, in the compact encoding: 389 bytes per message. The mean of all lanes is 369, and 510 in the
canonical encoding with links.

| Bytes | Field | Could it go? |
| --- | --- | --- |
| 116, 51, 9 | Two attestations' signatures; the scheduler's; clients' keys and signatures | No |
| 32 | `previous` | It is the log hash of the process's last entry, which in this lane was in the same block for 1.6% of the entries. |
| 27, 13 | Grant; link | A block has each grant about once. A link follows from a proposal three blocks back. |
| 27 | Premise hash | Only by reading another lane. |
| 24, 22, 15 | Target, source, cascade | They recur over seconds, not within a block. |
| 28, 8 | Numbers and tags; timestamp | About 5 of the timestamp's. |
| 13, 4, 2 | Payload, origins, cursors | |

## The encoding

| Option | Wire | Disk | Verdict |
| --- | --- | --- | --- |
| Canonical, with LZ4 in 8 KiB frames on disk, before links | 498 | 407 | |
| **Each block compact by itself** | 369 | 377 | A follower stores what it received. Pushes, fetches, repairs and Raft needed no change. |
| The same, with Zstandard 1 on disk | 369 | 370 | 1.2 µs more |
| The same, with 64 KiB LZ4 frames | 369 | 358 | A read of one entry decompresses eight times as much. |
| **The same, with a dictionary for each segment** | 369 | 344 | 0.6 µs more |
| The same, with whole segments in Zstandard 3; 19 | 369 | 323; 311 | Ratios of the command-line tool on one lane's blocks, plus 28 bytes of postings, Merkle nodes and indexes. No random access. |
| Blocks that refer to others of their push | About 330, by arithmetic | | Not built. A fetch or a repair would encode again, and reading an entry would decode and hash its push. |

The last but one row shows that no compressor reaches 300. The rest is hashes that only a computation can restore: `previous` and the link (45 bytes) from a
chain of earlier entries, or the premise (27) from another lane. The first makes one block's proof read thousands of others. The second
lets one lane's damage spread to all. Fewer signatures per message would need larger attested batches.

An entry refers to nothing, so the store still reads one at its offset. That costs about 5 bytes of timestamp.

A segment that is repaired from peers may get other bytes for the same blocks: those of an old segment are canonical, and nothing forces a leader
to write the shortest encoding. Index rows therefore locate postings as if the blocks were canonical. Old indexes stay valid, and the manifest
needs no version for each segment.

### The dictionary

Bytes per message in the 389-byte lane after LZ4, from a script that knew every value's position and count:

| Values in the dictionary | 0 | 32 | 256 | 1,024 | 4,096 | All 11,873 that repeat |
| --- | --- | --- | --- | --- | --- | --- |
| Its size, kB | 0 | 1 | 7 | 27 | 99 | 276 |
| Bytes | 379 | 356 | 347 | 339 | 329 | 321 |

Opening a segment reads its dictionary, and an old history opens many, so it holds 1,024 process ids and the grants. They come from a sample,
and frames are searched for them, so that sealing need not decode all blocks. That gains 33 of the 40 bytes. With blocks of 300
entries, the store's benchmark went from 182 to 145 stored bytes for both changes together. Its reads took 1.4 times as long as in an earlier
run, on a machine where unchanged operations also took 1.4 to 1.9 times as long, so that cost is not resolved.

## CPU time

| Change | Own effect, µs per message |
| --- | --- |
| The compact encoding, with the hashes of a push computed together | Decoding 4.20 → 3.35. The batching was about 0.5 of that, and went with our own SHA-256. |
| A follower frees committed blocks at once instead of caching 2 MiB per lane | Decoding 3.35 → 2.74 and ledger 3.63 → 2.81, simulated by a cache of 64 KiB |
| That, and: the evidence is freed on the worker once it is hashed; a block's state is prefetched together, two buckets each; a follower records no proposals for receipts | Ledger 3.52 → 2.32; decoding 3.21 → 3.17, which now includes those frees. Not timed apart. |
| A payload above 78 bytes is a view of its block | Not measured: the market has none. |
| A wide tier's segments and all snapshots leave the page cache as they are written | See below. |

Blocks without their evidence decode it again when it is read. Simply omitting it would have been silently wrong for the code that looks for
false premises.

**Page cache.** On 1,000 nodes, clearing new cache pages took 0.16 of the 0.22 cores of a follower's background work, because a VM's host supplies
each page at its first touch. The replay showed between 0 and 1 µs of that, depending on what the machine had freed before, and in the one
pair that was run it was absent: 2.05 against 2.04 µs. On 1,000 nodes the background threads then took 0.18 to 0.20 cores instead of 0.22. Clearing took 0.02 to 0.10 on three machines, so the
gain is smaller than expected; the remaining clearing was not traced. An uncached frame takes 84 µs to read instead of 2.6.
With five replicas, a restart reads most of the log from each, so they keep the cache. `O_DIRECT` would also save a copy of 0.05 µs,
but needs aligned buffers and a fallback. The write-ahead log stays cached, since a commit must not allocate pages.

**The allocator's thread cache** stays, narrowly. `bench market` ran with and without it alternately on an idle 32-core VM, at `75623c5`:

| Load | With | Without |
| --- | --- | --- |
| 60,000/s for 8 s: µs per message | 338, 325, 326, 333 | 333, 332, 331, 330 |
| Its memory, GB | 7.2 | 6.8 |
| 400,000/s offered for 4 s: thousands/s | 228, 276, 280, 270 | 259, 258, 258, 272 |
| Its µs per message | 101, 85, 84, 87 | 91, 90, 90, 86 |

It gains under 1% at the ordinary load, and 5.5% of the median peak, where the ranges overlap. The rule was to delete what gains less than 5%.
It [went](memory.md#the-allocator) with mimalloc.

### Roofline

| Part | Floor by arithmetic, µs | Now | The rest is |
| --- | --- | --- | --- |
| 15 SHA-256 blocks at 30 ns, and decoding 369 bytes | 0.6 | 3.2 | Allocation 0.9, copies of large structs 0.5, and hashing's set-up for short inputs |
| Two table items, prefetched | 0.2 | 1.9 | Cache misses on the way to the tables, and frees |
| Two checksums, two copies and compression | 0.5 | 2.7 | One fsync per 256 KiB, and the dictionary |
| 0.3 signatures | See [chaining](chained-proposals.md) | 5.6 | |

The next step in decoding is to hash the evidence straight from its compact form, and to apply entries from a flat list for each block.

## Sealing delayed commits

One key that sent 1 MiB messages stopped all lanes. Sealing needed an fsync and a pause per 256 KiB, which is 9 MB/s at 20 ms per fsync. Once a lane was
four segments behind, `Store::sync` sealed inline. Sealing, snapshots and the release of log files also called the log's fsync themselves, so a
commit could queue behind a thread of low priority.

| Option | Verdict |
| --- | --- |
| `sync_file_range` for each step | Needs `unsafe`, and a disk whose writes are slow gains nothing. |
| **Steps that grow with the backlog** | The usual load keeps its small steps. |
| A leader that is behind builds no block | If its disk never seals and other lanes are idle, it would hold its lane for ever. |
| **It slows to 4 MiB/s** | Small blocks are unaffected, and a stuck disk still reaches the limit. |

Three storage nodes with 20 ms added to each fsync, one run each. The victim sends 20 ten-hop cascades a second.

| Version | 1 MiB messages/s, offered and settled | Victim's p50 / p99, ms | Its p50 by second |
| --- | --- | --- | --- |
| `e729916` | 30; 12 | 7,179 / 14,896 | 209 to 354, and from the sixth second 6,751 to 10,200 |
| `37456cd` | 30; 30 | 137 / 363 | 88 to 209 |
| `37456cd`, for 8 s | 100; 56 | 419 / 865 | 251 to 537. The machine was saturated by other work. |

The new version has other changes too, among them byte credits.

## Memory

Nodes grew by 0.3 GB a minute. A counting allocator in the replay, with the 4 lanes and 20 shards of one machine, shows one storage node:

| Seconds | 60 | 120 | 180 | 240 | 300 | 360 |
| --- | --- | --- | --- | --- | --- | --- |
| Admission state, MB | 164 | 179 | 197 | 218 | 219 | 229 |
| Everything else, without unsealed blocks, MB | 63 | 69 | 67 | 71 | 73 | 68 |
| Channels, thousands | 518 | 790 | 991 | 1,157 | 1,300 | 1,426 |

Only the channels grow: one sequence number for each source and target shard that have ever met, at about 77 bytes, of which a later change took a fifth by arithmetic. Five storage nodes and the schedulers
each hold them, which explains about 0.08 GB a minute here. The real nodes grow faster. This is the resident memory of one run at `3f0ae4e` on an idle machine, in GB:

| Seconds | 30 | 60 | 90 | 120 | 150 |
| --- | --- | --- | --- | --- | --- |
| Five storage nodes | 2.9 | 3.8 | 4.3 | 4.6 | 4.9 |
| Five compute units | 4.4 | 5.2 | 5.6 | 5.8 | 6.0 |
| Four schedulers | 0.5 | 0.6 | 0.6 | 0.6 | 0.6 |

So a storage node holds three times what is live in the replay. The replay has no readers and one thread, so the rest is probably caches that fill, and freed
segments and snapshot copies that the allocator keeps for up to 30 minutes. [Memory](memory.md) has the later heap profile.

**Memory is not flat.** Exactly-once delivery needs every channel, so a cure moves cold channels to the disk's index and looks them up before admission,
in schedulers too. That was not built. With 800 shards nearly every new pair of a bidder and an auction adds channels, so it matters more at 1,000 nodes.

## Restart

Each of 20 lanes replayed up to 32 MiB beyond its share by state. The lanes now share 128 MiB, and a replay or a catch-up reads each
frame once instead of two or three times. The first table has the effect of both; the earlier snapshots cost 0.3 µs per message.

On one machine at `3f0ae4e`, all 14 nodes were killed after 155 s at 60,000 messages/s and restarted 1 s later. Bids waited up to 16 s, and
were normal 26 s after the restart, against a target of 10 s. The same run at `52e1a6e`, with jemalloc and an index of the unsealed entries, gave
17.7 s and 26 s. **The target is still missed.**

To trace it, a busy machine wrote a history of nearly that length at 20,000 messages/s for 430 s. Its latencies mean nothing, but its CPU times show the shares:

| CPU seconds of all nodes, after the restart | 4 s | 11 s | 20 s | 36 s |
| --- | --- | --- | --- | --- |
| Storage: replay of the write-ahead log, snapshots and blocks | 15.3 | 15.5 | 15.5 | 15.7 |
| Storage: reads of entries for the units' loads | Under 1 | 20.5 | 53.1 | 107.2 |
| Units: their two pools of workers | 1.2 | 9.4 | 18.8 | 32.1 |

So the replay ends within 4 s, and the reads for cold processes cost seven times as much. A quiet process has no checkpoint, and each of its entries is in another 8 KiB frame.
Of the read pool's samples, 42% decompress frames and restore their dictionary values, and about 27% read them from the page cache. The next step is fewer frames per load: checkpoints for quiet
processes, or one pass over a segment for all processes of a request. Neither was built. The shards of a snapshot are now imported in parallel, which was not timed; the import was 4% of the samples in a shorter restart.

## One machine

Five replicas share large proposals, so little of this applies. The versions ran alternately on an idle 32-core VM, without an audit.
The later one has all other changes of its time too.

| | `e729916` | `3f0ae4e` |
| --- | --- | --- |
| 60,000/s for 12 s: p50 / p99, ms | 33 / 42, 29 / 36, 33 / 46 | 29 / 36, 30 / 38, 31 / 38 |
| Its µs per message | 331, 318, 338 | 325, 328, 334 |
| 400,000/s offered for 4 s: thousands/s | 293, 290, 270 | 297, 259, 276 |
| Its µs per message | 78, 79, 84 | 79, 91, 85 |

## Wrong guesses

- Deriving `previous` within a push was supposed to pay. A cascade returns to a process after two hops, which is longer than a push.
- A lane was first to keep its cache of decoded blocks while something read from it. A new leader's first feed would have missed, so
  the caller now says whether it follows.
