# Memory under a lasting load

## Problem

At 60,000 messages/s the 14 nodes of one machine grew from 7.8 GB after 30 s to 11.6 GB after 150 s. Channels [explained](compact-blocks.md#memory) 0.08 GB a
minute. The target is flat memory over the last 15 of 30 minutes. **That run was not made**: no machine had the disk for it. A run at a tenth of the rate grew by 3% in
that period, and not at all in its last ten minutes. Channels still grow without a fixed bound.

## Method

A temporary wrapper around the allocator recorded a stack for every 128 KiB allocated, and wrote the live samples every 10 s beside the anonymous resident memory.
Unless a table says otherwise, the machine had 32 vCPUs and a load average of 40 to 170 from other work, so queues were longer than usual.

## What the memory was

`bench market` at `3f68109`, MB of all nodes of a role after 10, 30 and 50 s:

| | Five storage nodes | Five compute units | Four schedulers |
| --- | --- | --- | --- |
| Resident | 1,996, 2,938, 3,814 | 3,606, 4,469, 5,471 | 396, 468, 583 |
| Live | 797, 1,082, 1,459 | 2,464, 2,978, 3,308 | 117, 146, 185 |
| Admission state | 443, 588, 712 | | 88, 116, 146 |
| Unsealed blocks and their indexes | 263, 257, 311 | | |
| Process states | | 1,267, 1,488, 1,661 | |
| Process records | | 529 throughout | |
| Recent slots | | 488, 717, 745 | |

So half of the memory, and 60% of the growth, was in the allocator.

## The allocator

| Option | Resident / live after 50 s, MB: storage; compute; schedulers | Verdict |
| --- | --- | --- |
| mimalloc with our thread cache, purged when idle or every 30 minutes | 3,814 / 1,459; 5,471 / 3,308; 583 / 185 | |
| The same, purged after 1 s | 2,973 / 1,368; 5,050 / 3,120; 560 / 179 | Most of the excess stays, so it is in partly used pages. Each of a node's dozens of threads has its own for each size. |
| **jemalloc with four arenas** | 2,202 / 1,497; 4,192 / 2,897; 321 / 162 | It also replaces our thread cache and purge thread: 200 lines, with all but one of their `unsafe` blocks. |

Each row is one run, and the last two settled only 45,000 and 38,000 messages/s, so compare the ratios. The two allocators then ran alternately in one version, on a
VM without other work. In the first pair, its host withheld 3 to 5 CPUs.

| | mimalloc with our cache | jemalloc |
| --- | --- | --- |
| 60,000/s for 5 s: memory, GB | 6.5, 6.5, 6.6 | 5.0, 5.1, 5.1 |
| Its p50 / p99, ms | 65 / 98, 33 / 43, 33 / 41 | 57 / 88, 33 / 41, 34 / 44 |
| Its µs per message | 295, 339, 339 | 296, 340, 338 |
| 400,000/s offered for 3 s: thousands/s | 143, 239, 245 | 226, 249, 251 |
| Its µs per message | 123, 91, 93 | 93, 90, 90 |
| Its memory, GB | 9.8, 9.7, 9.7 | 7.6, 7.5, 7.5 |

Our cache alone was measured once more, on a disturbed host: 248,000 and 219,000 messages/s with it, 171,000 and 215,000 without; 314 to 322 µs at 60,000/s with it, 292 and 331
without. That shows no clear gain.

On the VM without other work, all nodes at 60,000 messages/s:

| Seconds | 0 | 30 | 60 | 90 | 120 | 150 |
| --- | --- | --- | --- | --- | --- | --- |
| GB at `3f0ae4e` | | 7.8 | 9.6 | 10.5 | 11.0 | 11.5 |
| GB with jemalloc | 4.5 | 6.5 | 7.5 | 7.6 | 7.6 | 7.8 |

On 1,000 nodes, the median follower had 530 MB after 40 s at `f297a2f`, against 712 MB after 30 s at `4d126dd`.

### Options

The runs above returned unused memory after 30 s. A unit that evicts and loads states of 128 MiB then came within 2% of its test's cap of 5,012 MiB. One run each, of two binaries:

| Options | Peak, MiB |
| --- | --- |
| A binary that started every large guest at once; one arena, no padding, or no delay at all | Above 5,012 each |
| That binary with mimalloc, at `3f68109` | 4,251 |
| A binary with permits for growing guests; 30 s | 4,125 and 4,995 |
| **The same; 10 s, and no padding of large blocks** | 2,683 |
| The same with one arena | 2,188. Not chosen, since all threads would share its locks, and that was not timed. |

Latency and CPU time were not measured again with 10 s.

## Thirty minutes

`bench market --rate 6000 --processes 20000 --hot-rate 300 --query-rate 500 --duration 1800`, on a memory file system. Each process gets as many messages as in the full run, but the
caches have their full size, and so fill ten times as slowly. Every bid settled. The other work starved the nodes at times: p99 was 22 s, and 0.9% of the queries failed.

| Minute | 1 | 5 | 10 | 15 | 20 | 25 | 30 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| All nodes, median of that minute, GB | 1.96 | 2.82 | 3.18 | 3.42 | 3.59 | 3.51 | 3.52 |
| Storage, live MB | 587 | 1,007 | 1,140 | 1,296 | 1,269 | 1,349 | 1,388 |
| Compute, live MB | 548 | 710 | 698 | 731 | 741 | 743 | 736 |
| Schedulers, live MB | 40 | 52 | 53 | 56 | 59 | 59 | 63 |

| Structure | MB in all nodes at minutes 15 and 30 | Bound |
| --- | --- | --- |
| Channels, with heads and message ids | 145; 169 | One channel per process and shard. Ids expire. |
| Index pages | 111; 146 | 32 MiB per node |
| Footers of open segments | 25; 55 | 128 segments per node |
| Older decoded blocks, without their bytes | 215; 208 | 32 MiB per node by canonical size, which is about half of their memory |
| Merkle nodes | 63; 84 | 32,768 blocks per lane beyond the unsealed ones |
| Process states | 245; 231 | The unit's budget |
| Recent slots; answers | 184 and 57 throughout | Byte limits |

Only the channels follow the history. Scaled to the full run they add about 0.24 GB, or 3%, in the last 15 minutes. The bound there is 4 million channels, or 1.5 GB in all nodes.
With 800 shards it is 160 million, or 10 GB on each storage node. None of these remedies was built:

| Remedy | Why not |
| --- | --- |
| Cold channels in the disk's index | The only real bound. Admission would wait for a read, in schedulers too, which have no disk, and a grant's transfer would need paging. |
| Interned source ids: about 20 bytes per channel instead of 60 | A second cache miss per entry, and a table that all lanes share. It only delays the limit. |
| Fuller tables | A fifth less, for longer searches |

## Wrong guesses

- The caches were the first suspect for storage's excess. They were about a sixth of its live memory after 50 s, and the allocator held more than all of the live memory.
- Purging was expected to return the excess. It returned a fifth of it.
- The test's peak was first put down to the arenas. The process's mappings showed 24 guest instances of 128 MiB, which are no heap.
