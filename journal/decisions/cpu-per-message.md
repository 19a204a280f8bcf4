# CPU time per message

## Problem

The target for `bench market` is 600,000 messages/s at 45 µs of CPU and 300 stored bytes. **It is
missed: the cluster saturates near 320,000/s at 72 µs.** `bench single` meets its 100,000/s.
[With cuts](#with-cuts) has the later profile, at the standard load too.

## Result

Release builds of `c721365` (before) and `69887ad` (after) ran alternately on an otherwise idle 32-vCPU
AMD EPYC VM, with `--skip-audit`. The later commit also has [speculation](speculation.md), the cascade
window, earlier checkpoints and no huge pages. The last alone costs about 8%, so this table is the net
effect, not that of the changes below. Preallocation inflates stored bytes in runs this short.

| Load | Figure | Before | After |
| --- | --- | --- | --- |
| `market`, 600,000/s offered, 3 s | Settled, thousands/s | 251, 288, 301 | 296, 324, 328 |
| | CPU, µs | 89.5, 80.6, 77.4 | 76.5, 72.0, 71.2 |
| | Stored bytes | 244, 267, 248 | 304, 287, 288 |
| `market`, 200,000/s, 5 s | Settlement p99, ms | 431, 183, 187 | 156, 157, 141 |
| | CPU, µs | 109, 106, 107 | 108, 108, 109 |
| | Node memory, GB | 9.9, 9.6, 9.6 | 7.4, 7.4, 7.5 |
| `single`, 130,000/s offered, 3 s | Settled, thousands/s | 52, 101, 103 | 113, 114, 124 |

`single` at 100,000/s for 4 s has a p50 of 21 to 25 ms. Its p99 is 151 to 216 ms in the first second and
29 to 68 ms in the others (three runs). On a machine shared with other heavy jobs, two runs settled 62,000
and 99,000/s. Two signature checks are 44 of its 101 µs.

## Changes

The SHA-256 and the tables of multiples were later [measured end to end and deleted](hand-written-primitives.md).

"Alone" is a microbenchmark: the examples `measure_primitives` in `protocol` and `measure` in `vm`.
"Profile" is µs per message, summed over all nodes, in the functions concerned. Those are single
profiles of a shared machine at 200,000 to 400,000 messages/s, often overloaded, so they are rough.

| Change | Own effect | Cost |
| --- | --- | --- |
| SHA-256 of 16 inputs at once with AVX-512 | Alone: 160 bytes 178 → 93 ns, a Merkle node 143 → 57 ns | Our own compression function, tested against the library |
| Signing with AWS-LC | Alone: 21 → 7 µs | A C build of 30 s |
| Tables of multiples for frequent keys, in batches of up to 8 | Alone: a check 28 → 14.5 µs | Up to 40 MiB |
| Payloads of up to 78 bytes, and an outbox of one, stored inline | Profile: about 2 µs of allocation in decoding is gone | An entry is 48 bytes larger |
| [A small state in one allocation](vm-state.md#packed-small-states) | Alone, on 8 threads: 4.8, 4.2 → 3.4, 3.6 µs | 0.3 to 0.5 µs for a state that is in the cache |
| Admission tables with linear probing, prefetched per batch | Profile: about 6 → 4.6 µs | Our own hash table |
| Prefetching records and states along the run queue | Profile, with the packed states: look-up and loading 5.2 → about 3.3 µs | |
| Results sorted by reference | Profile, with batched hashing: 2.6 → 0.9 µs | |
| [Deliveries ordered by committee](evidence-encoding.md) | Profile: pruning and folding proofs 1.2 → 0.6 µs; 242 → 232 stored bytes | A sort, 0.3 µs |
| Speculation pauses above 80,000 entries/s in a lane | With prefetching, 300,000/s offered: 161,000 → 294,000 settled. Settlement p50 on / off: 54 / 142 ms at 130,000/s; 141, 107 / 117, 125 ms at 190,000/s. | A constant that suits this machine |
| Client packets of up to 1,024 messages, not 256 | Probably most of the gain of `single` above | |
| Each thread reuses the block that it freed last (after `69887ad`) | Alternate runs on the idle VM. 60,000/s: 321, 320, 319 → 316, 314, 315 µs; p99 64, 56, 51 → 48, 49, 50 ms. 280,000/s: 90, 82, 82 → 82, 82, 81 µs; p99 2,363, 410, 339 → 455, 306, 240 ms. | 0.4 GB; an `unsafe` allocator |
| Reused entry queues; prefetching in sealing and in the client; no hash table for a small cascade | Not measured apart | |

## Tried and not adopted

| Attempt | Result |
| --- | --- |
| Four lanes instead of two; 500,000/s offered, on the idle VM | 304, 298, 317 against 251, 313, 320 thousand/s. All cores together are the limit, not a lane's thread. |
| Transparent huge pages, in the same runs | 306, 341, 339 thousand/s at 73, 68, 68 µs against 89, 74, 72 µs; with four lanes 324, 347, 355. They take 3.4 GB more, and [stall threads](pauses.md). |
| Huge pages that a background thread maps ahead of their use (`4a1c20b`) | Other threads stopped faulting, but that one took 10 µs per message: 84 against 72 µs, and 3.7 GB more (one run each, shared machine). |
| jemalloc; 300,000/s, one run each | 71 µs and p99 225 ms, against 72 µs and 188 ms. |
| Signature chunks of 64 instead of 32, because idle pool threads spin | `single` fell to 77,000/s: a packet of 256 then used four threads. |
| Prefetching a whole block at once (wrong guess) | Under a backlog, the lines left the cache before their use. |
| Payloads as views of their frame | Not built. A view keeps its frame in memory, outside every byte budget. |
| Hashing a proposal's root once in the leader | Not built. After batching, the second time costs 0.06 µs. |
| Signing with ring, which TLS already uses | 30 µs, against 10 µs for AWS-LC on the same loaded machine. |
| Fewer SHA-256 updates (wrong guess): inlined `write_all`, or a stack buffer | Merkle node 143 ns before, then 151 and 145; log link 149, 147, 154; delivery 227, 211, 195. The compression function dominates. |
| `MIMALLOC_PURGE_DELAY=-1`, since `clear_page_erms` was 12% to 20% of the profiles | 114.8, 114.6, 114.7 µs and p99 254, 213, 236 ms, for 0.7 GB more. The faults come from growth, not from purged pages. |

## Breakdown

One audited run of `55d67b5` on the shared machine, at 260,000 messages/s offered, sampled before a
backlog formed (`perf record -g`, frame pointers). The figures are µs per message, scaled to the 84 µs
that the run reported.

| Stage | Schedulers | Storage | Compute | All nodes | Client |
| --- | --- | --- | --- | --- | --- |
| Signatures | 4.7 | 5.2 | 2.2 | 12.1 | 0.8 |
| TLS and sockets | 3.2 | 3.7 | 3.3 | 10.2 | 1.2 |
| Write-ahead log and sealing | | 6.8 | | 6.8 | |
| Hashing | 1.6 | 2.5 | 1.9 | 6.0 | 1.0 |
| Encoding and decoding | 1.7 | 2.1 | 1.9 | 5.7 | 0.7 |
| Loading and committing states | | | 5.4 | 5.4 | |
| Admission state | 0.7 | 3.9 | | 4.6 | |
| Guest code and host calls | | | 4.4 | 4.4 | |
| Outbox and results | | | 4.0 | 4.0 | |
| Other system calls, mostly wake-ups | 1.2 | 1.7 | 0.4 | 3.3 | 0.8 |
| Page faults and page cache | 0.1 | 1.5 | 1.0 | 2.6 | |
| Queues, pools, feeds, relaying and the rest | 7.1 | 3.7 | 8.0 | 18.8 | 3.9 |
| Total | 20.2 | 31.1 | 32.5 | 84 | 8.5 |

Across stages, `memmove` takes 5.5 µs and the allocator 3.4 µs. At `c721365` and 200,000/s they took 7.5
and 10 µs. A compute lane's thread is 75% busy, a leader's 58% and a scheduler's 42%.

## Roofline

| Part | Count per message | Unit cost on an idle core | µs |
| --- | --- | --- | --- |
| Execution, with the state in the cache | 3 | 1.6 µs | 4.8 |
| SHA-256 block | 130 | 30 ns | 3.9 |
| Client signature in a batch | 2 per 12 | At least 8 µs | 1.3 |
| Encryption of 3 kB, compression of 1.2 kB, and kernel copies | | From the profiles | About 5 |

The floor is about 15 µs, a fifth of the cost at saturation. At 600,000/s, 32 vCPUs allow 53 µs per
message including the client's 8. No function holds the gap. Three properties of the machine widen it:

- **A cache miss takes 450 ns**, or 250 ns with huge pages, and 30 ns when prefetched (random reads of
  400 MiB, shared machine). Fifteen processes share 32 MiB of L3.
- **The first touch of memory can take milliseconds per MiB**, because the host supplies it on demand. That
  was 2.6 µs per message above and 12 µs in overloaded runs: a backlog needs new memory, which slows its drain.
- **The disk.** The replicas wrote up to 0.78 GB/s at about 300,000/s. Twice that is the disk's limit, 1.6 GB/s.

The largest remaining step that we know is [an idle third executor](lazy-third-executor.md), which saved 15%.

## Earlier changes

From `4876b9e` to `5744cb9`, with four lanes and three alternate runs, CPU time at 200,000/s stayed at
114 to 115 µs (one run: 123), and the peak stayed near 335,000/s at 74 µs. The three were timed only together.

| Change | Own effect |
| --- | --- |
| `FindSlots` reads one process's entries through the postings, and scans the tail once per request. It decoded and hashed a whole block for each message, twice if the cache lost it. | Under overload, read workers fell from 47% of all CPU (150,000/s offered) to 13.5% (200,000/s; that build also has adaptive client pulls and pacing). Before, one 8 s overload left 11% of bids unsettled after 60 s, with 95% of the CPU in read workers. After, one such run settled every bid within 13.1 s. No gain without overload. |
| `RecentSlots` keeps encoded slots in 16 generations, not decoded ones under one large table. | No measurable CPU gain: insertion is 3.0% of the profile, half of it first-touch page faults while the cache fills. A hit now decodes, and a miss searches 16 tables. |
| Exact capacity for a leaf's chunks and for a process's first queued entry. | With the previous row, 0.9 GB less at 200,000 processes. |

## With cuts

At `3f68109` a message takes about 320 µs at 60,000 messages/s and 85 to 96 µs at saturation. **The targets of 150 and 45 µs are missed.**

### Profile

`perf record -a -F 1999` for 4 s of `bench market`, on a 32-vCPU EPYC VM with AVX2 and no AVX-512. Cells are µs per message, by the symbol that was running.

| 60,000 messages/s | Schedulers | Storage | Compute | All nodes | All nodes, saturated |
| --- | --- | --- | --- | --- | --- |
| Kernel | 21.9 | 35.3 | 25.3 | 82.5 | 12.2 |
| Verification: curve arithmetic | 34.8 | 20.7 | 4.2 | 59.6 | 8.4 |
| Signing and SHA-512 | 1.6 | 1.2 | 9.0 | 11.7 | 1.1 |
| `memmove` and its relatives | 3.9 | 6.6 | 9.4 | 19.9 | 8.2 |
| Allocator | 3.9 | 5.6 | 8.1 | 17.6 | 3.2 |
| VM and guest code | | | 16.7 | 16.7 | 7.4 |
| Tokio and locks | 3.5 | 2.6 | 1.9 | 8.0 | 0.9 |
| TLS | 2.9 | 2.6 | 2.5 | 8.0 | 2.1 |
| Borsh | 2.7 | 2.2 | 2.6 | 7.5 | 2.7 |
| SHA-256 | 1.1 | 2.8 | 2.5 | 6.5 | 4.4 |
| The roles' own code; only `prefetch_key` (5.8) exceeds 2.3 | 22.5 | 30.1 | 30.1 | 82.7 | 27.8 |
| Total | 99 | 110 | 112 | 321 | 78 |

The last column assumes 270,000 messages/s during the sample. That run averaged 199,000 and 107 µs, so the column gives proportions only.

| Thread | µs | In the kernel |
| --- | --- | --- |
| Scheduler: node connections, with inline rounds; lane; clients | 77.6; 10.7; 10.3 | 16.6; 3.1; 2.2 |
| Storage: node connections; lane leaders; block checks | 44.5; 19.1; 19.4 | 10.0; 9.9; 2.5 |
| Storage: fsync; background; cuts | 10.2; 8.4; 6.8 | 7.2; 3.0; 2.2 |
| Compute: lanes; node connections | 88.4; 23.9 | 17.3; 7.9 |

Per message the nodes send about 1.7 frames, run about 1.1 rounds and switch threads 1.5 to 2.2 times, against 0.36 switches at saturation. Waking a thread and
switching to it take 45 of the kernel's 82 µs, because an interrupt to another virtual CPU exits to the host. Half of the frames go from units to schedulers: after
each block, each of five units signs one for each of four schedulers. A scheduler verifies each, and the lane leader those that the proposal uses.
A certificate is already verified once per node.

### Roofline at this batch size

| Part | Per message | Unit cost, µs | µs |
| --- | --- | --- | --- |
| The work at saturation, by the [floor above](#roofline) | | | 15 |
| Frames, each with a send, a wake-up and a receive | 1.7 | 25 | 42 |
| Attestations: signed, verified alone, and verified again in a batch | About 0.7 | 10 + 32 + 13 | 38 |
| Total | | | 95 |

So 150 µs would need everything else within 55 µs, and it takes about 70 µs above its floor even at saturation, where the caches are warm. The target needs fewer frames per hop, which
means fewer nodes per lane or longer waits.

### Attempts

One binary took each setting from the environment, for one run of 4 s each. **The host withheld 3 to 5 of the 32 CPUs**, so four runs without a change had a p50 of
45 to 62 ms instead of 31, and a delay from any cause makes batches larger and so cheaper. Only large differences in CPU time mean anything.

| Change | p50 / p99, ms | CPU µs | Switches per message |
| --- | --- | --- | --- |
| None | 45 / 279, 62 / 138, 48 / 67 | 321, 314, 322 | 1.5 to 1.7 |
| One connection thread per node | 119 / 165 | 240 | 0.63 |
| The same, with one client thread and every round inline | 54 / 72 | 274 | 0.85 |
| One connection thread in schedulers; the same with every round inline | 99 / 144; 53 / 75 | 255; 298 | 0.83; 1.19 |
| That thread sleeps 150 µs before it polls, so that senders need not wake it | 64 / 87 | 297 | 1.20 |
| Every round inline; none | 56 / 78; 60 / 99 | 311; 306 | 1.39; 1.65 |
| Followers check blocks without a worker | 58 / 88 | 302 | 1.37 |
| Each scheduler and unit pinned to its own cores | 42 / 56 | 303 | 1.76 |
| Proposals 2 ms apart instead of 1.2; 0.7 ms | 48 / 59; 59 / 90 | 302; 322 | 1.65; 1.52 |
| Blocks 1.2 ms apart instead of 0.5 | 48 / 66 | 305 | 1.63 |
| Results and certificates 4 ms apart | 81 / 135 | 291 | 1.23 |
| Pushes 5 ms apart instead of 3 | 81 / 107 | 280 | 1.09 |
| Pacers without a burst; probably in a quiet moment of the host | 31 / 38 | 324 | 2.22 |
| Transparent huge pages; 4.4 GB more | 63 / 96 | 299 | 1.37 |
| Schedulers verify no attestation, as an unsafe bound | 48 / 63 | 293 | 1.68 |

None was kept. Whatever saved more than 15% also doubled the settlement time, whose target is missed too.

- Verifying a proposal's attestations in one batch was not built. It would save about half of the last row's 32 µs in the schedulers, but put 13 checks, or 0.17 ms, in series on each hop.
- One signature for all of a round's `Deliver` packets was not built. It would save about 12 µs, and add one or two proof hashes to each stored attestation.
- Nothing in `memmove` is one copy: its largest caller has 0.4% of all samples.
- `prefetch_key` stalls on the prefetch instruction itself, which suggests misses of the TLB. Huge pages would remove those, but [stall threads](pauses.md).

### Changes

| Change | Evidence | Own gain |
| --- | --- | --- |
| [jemalloc](memory.md) | | See there |
| An index of the unsealed entries by fingerprint | Scans were half of the read pool's CPU time during cold loads. | A look-up visits about ten items instead of the whole tail. Not timed end to end. |
| A block's undo data in flat lists, with its deliveries | In one follower's profile at 120,000 messages/s on 1,000 nodes, the top symbol was the walk over the decoded uncommitted entries for each poll of channels: 0.16 cores. The median follower's request thread took 0.04. | One allocation less per proposal. Not timed alone. |
| Check workers do not use the global thread pool | It took 0.10 to 0.23 cores on loaded nodes in three regions, much of it spinning. | Not timed alone. |
| Background tasks at nice +5 | On 1,000 nodes the cut leader's thread was in a round for 0.89 s/s and on a CPU for 0.37. | Not timed alone. |

On 1,000 nodes at `f297a2f`, which has these and many other changes, the median follower used 1.90 to 2.02 cores, against 1.99 before: block checks with their
application 0.79, connections 0.19, background work 0.18, other threads 0.1, and the kernel's network threads and the tunnel about 0.7. **Its target of 1.5 is missed**, and so
are 300 bytes: it wrote 370 to 385 per message.

Linux's per-thread time slices were tried against the wait for a CPU, in a model on four cores: five threads with tasks of 0.1 ms beside five with tasks of 1.2 ms. Three runs each:

| Setting | Mean delay of a short task, µs | Its p99, ms |
| --- | --- | --- |
| Default slices of 2.8 ms | 260, 316, 398 | 3.6, 4.4, 4.0 |
| Short tasks get 0.5 ms | 411, 322, 262 | 2.2, 2.9, 1.6 |
| Long tasks get 6 ms | 220, 314, 275 | 3.5, 3.8, 2.7 |
| Long tasks use `SCHED_BATCH` | 409, 344, 352 | 5.0, 3.5, 4.3 |

A cascade adds up about thirty such delays, so the mean counts, and no setting moved it.
