# Runs on one machine

[Performance](../../docs/performance.md) has the current figures and their method. This page has the comparisons and the targets.

## With the event loop and local states

`aefc3b0d`, with only `bench state` added, and `8a63ef41` ran the loads of the manual alternately on one idle VM without AVX-512, as plain release builds. The new version had `--no-auditor` except in one row.
The CPUs waited 2 to 4 s for the host in each round, but 10 s in the new version's last, mostly during `kill-compute` and `kill-committee`. Every bid settled. The standard loads passed their audits, the replays found
no violation, and the overloads and faults had no audit. Times are in ms, and ratios compare medians.

| Figure | `aefc3b0d` | `8a63ef41` | Target | Result |
| --- | --- | --- | --- | --- |
| 60,000/s: µs per message | 355, 348, 352 | 202, 198, 189 | Half | **Missed**: 0.56 times |
| Its settlement p50 | 32.3, 32.1, 32.6 | 35.2, 34.9, 32.9 | | 8% worse |
| Its p99 | 39.8, 39.6, 39.9 | 45.7, 45.9, 43.3 | Three quarters | **Missed**, and 15% worse |
| Its p99.9 | 44.6, 44.1, 45.8 | 53.1, 54.6, 51.4 | | 19% worse |
| Its worst second's p99 | 46, 43, 48 | 54, 56, 53 | | |
| Its memory, GB | 5.7, 5.7, 5.7 | 5.9, 5.8, 5.8 | | |
| With the auditor: p50 / p99 / p99.9 | Has none | 34 / 49 / 85, 39 / 57 / 150, 35 / 50 / 61 | | Worst seconds of 89, 153 and 60 |
| Its µs per message: nodes; auditor | | 187, 210, 194; 13.1, 13.6, 12.8 | | The auditor held 1.3 to 1.5 GB. |
| 400,000/s offered: thousands/s | 252, 247, 249 | 262, 258, 266 | 1.6 times | **Missed**: 1.05 times |
| Its µs per message | 95, 96, 95 | 90, 91, 88 | | |
| Its memory, GB | 9.3, 9.2, 9.3 | 9.8, 9.9, 9.7 | | |
| One auction, in `bench replay --slots 2000000`: thousand slots/s | 81, 72, 83 | 93, 75, 92 | 1.5 times | **Missed**: 1.14 times, and the ranges overlap |
| Its restart of every node, s | 5.0, 4.7, 5.6 | 3.6, 3.3, 3.1 | | |
| Its first read on an empty unit | 137, 102, 143 | 22, 210, 139 | | |
| Its slowest historical read | 141, 335, 146 | 157, 257, 136 | | |
| Its slowest segment verification | 156, 160, 165 | 158, 201, 169 | | |
| Its full verification, s | 1.3, 1.4, 1.3 | 1.3, 1.6, 1.4 | | |
| `kill-scheduler`: worst second's p99 | 171, 151, 162 | 161, 289, 172 | No worse | **Missed** in one run; the median is 6% worse |
| `pause-scheduler` | 487, 484, 487 | 510, 516, 530 | No worse | **Missed**: 6% worse |
| `kill-storage` | 135, 115, 128 | 150, 131, 154 | No worse | **Missed**: 17% worse |
| `kill-compute` | 97, 101, 112 | 106, 97, 103 | No worse | Met, within the noise |
| `kill-committee` | 1,771, 1,796, 1,515 | 1,812, 1,568, 1,750 | No worse | Met, within the noise |
| Its seconds from the return until normal | 10, 10, not within the run | 3, 10, 9 | | |
| `kill-all` | 4,012, 3,993, 4,384 | 3,771, 3,950, 3,811 | No worse | Met |
| Its seconds from the restart until normal | Not within the run's 16 | 13, 4, 7 | | |

[The event loop](../decisions/event-loop.md) and [the lane threads](../decisions/lane-threads.md) have the profiles and the remedies for the first four misses. The three worse faults were not traced. A [profile-guided build](../decisions/profile-guided-build.md), the
remaining remedy, did not compile. `pause-compute`, `pause-storage`, the tenfold overload and the cold processes were not run.

The following ran outside those rounds, and most of them on a disturbed machine. Brackets give the seconds that the CPUs waited for the host.

| Figure | `aefc3b0d` | `8a63ef41` | Target | Result |
| --- | --- | --- | --- | --- |
| 512 MiB after a burst of writes, two members killed: worst second, s. All audits passed. | 59.8 (73), 58.1 (44) | 11.7 (0), 17.0 (19) | 10 | **Missed** |
| The same while a compiler ran | 59.5 (1) | 16.7 (1) | 10 | **Missed** |
| Bursts: p99 without the hot process | Not run | 181 (26) | | `dfb8b6c` had 165 to 220. |
| 100,000 queries/s: their p50 / p99; the bids' p99 | Not run | 18 / 94; 207 (9) | | `6605493` had a p99 of 32 to 47; 56 to 71. An [earlier build with the event loop](../decisions/lane-threads.md) had 27; 55, so the host is the likely cause. |

## With jemalloc, batched queries and prepared hand-overs

`e729916` and `449228b` ran `scripts/measure-one-machine.py` alternately on one idle VM. Its CPUs waited 47 s for the host in the first round of `e729916`, and 3 to 8 s in
the others. Every bid settled. The last round of `449228b` passed its audits; the overloads and all other rounds had none. Times are in ms.

| Figure | `e729916` | `449228b` | Target | Result |
| --- | --- | --- | --- | --- |
| 60,000/s: settlement p50 | 40, 31, 29 | 31, 31, 30 | | |
| Its p99 | 56, 51, 38 | 38, 40, 38 | No worse; 30 | No worse; 30 is **missed** |
| Its p99.9 | 69, 82, 43 | 42, 46, 43 | 60 | Met |
| Its µs per message | 333, 327, 329 | 347, 342, 343 | 150 | **Missed**, and 4% worse |
| Its memory, GB | 7.5, 7.6, 7.5 | 5.6, 5.6, 5.6 | | |
| 400,000/s offered: thousands/s | 237, 290, 297 | 262, 265, 261 | 310 | **Missed**, and 10% below the undisturbed rounds |
| Its µs per message | 94, 79, 78 | 90, 88, 90 | | |
| Its memory, GB | 13.0, 13.1, 13.0 | 9.2, 9.2, 9.0 | | |
| 600,000/s offered for 20 s: thousands/s | 247, 275, 280 | 238, 252, 253 | 600 | **Missed** |
| Its p99, s | 29, 24, 23 | 30, 28, 28 | 0.25 | **Missed** |
| Its µs per message | 91, 82, 81 | 98, 93, 93 | 45 | **Missed** |
| Its memory, GB | 18.2, 18.6, 18.8 | 10.5, 11.3, 10.9 | | |
| `kill-scheduler`: worst second's p99 | 159, 119, 121 | 192, 144, 144 | 200 | Met, but worse |
| `pause-scheduler` | 428, 457, 429 | 451, 494, 455 | 400 | **Missed** |
| `kill-storage` | 166, 190, 144 | 116, 117, 101 | 400 | Met |
| `kill-compute` | 150, 121, 129 | 141, 124, 125 | 100 | **Missed** |
| `kill-committee` | 1,468, 1,958, 1,602 | 1,547, 1,530, 1,945 | | |
| `kill-all` after 5 s of load | 3,329, 3,842, 3,531 | 3,872, 3,650, 3,529 | | |
| Its seconds from the restart until normal | Not within the run's 16 | 14, 12, 14 | 10 | **Missed** |
| Bursts: p99 without the hot process | 162, 139, 131 | 147, 131, 130 | 100 | **Missed** |
| 100,000 queries/s beside 60,000 messages/s: failed | 58% each | None | None | Met |
| Their p99 | | 40, 31, 27 | 50 | Met |
| The bids' p99 meanwhile, without the hot process | 147, 147, 151 | 59, 54, 53 | 100 | Met |
| Bids to 20,000 cold auctions: p99 | No such load | 73, 66, 68 | 500 | Met |
| Other bids meanwhile | | 69, 63, 66 | 100 | Met |

| Miss | Cause | Remedies tried |
| --- | --- | --- |
| CPU time and p99 at 60,000/s | [By profile](../decisions/cpu-per-message.md#with-cuts): about 1.7 frames, 2 thread switches and 0.7 attestations per message. The roofline at this batch size is 95 µs. | Fewer connection threads and longer intervals saved up to 25%, but only by delaying bids. [One signature per round, and a silent third member](../decisions/unit-costs.md) saved 3% and 13%. None was kept. |
| Peak throughput | All cores are busy, and the profile is flat: no symbol has a tenth. The loss since `e729916` is [in the storage nodes and the schedulers' lanes](#the-peak-by-thread); `4d126dd` already had this peak. | [jemalloc](../decisions/memory.md#the-allocator): 250,000 against 242,000/s. Two connection threads, and huge pages: no gain, on a disturbed host. |
| `pause-scheduler` | A paused node keeps its connections, so its shards move only after 300 ms of silence. With the cost of `kill-scheduler` that gives the figure; this is arithmetic, not a trace. | Only [resent results](../decisions/scheduler-handovers.md), which gained nothing here. A shorter timeout was not tried. |
| `kill-compute` | [By counters](../decisions/hand-overs.md): when the substitutes start, 6,000 to 8,000 loads double the CPU time of the units' lane threads. | Joining a few shards at a time, and [batched replays](../decisions/cold-loads.md). Together they gained nothing: 113 to 134 before them. |
| `kill-all` | [By CPU time](../decisions/compact-blocks.md#restart), after a longer history: storage's replay ends within 4 s, and its reads for the units' loads then take seven times as much. | An index of the unsealed entries: 26 s before and after, with 150 s of history. Batched replays and a parallel import of snapshots were not measured at that length. |
| Bursts | A burst offers 180,000 messages/s, two thirds of the peak. It was not traced again. | None at this size. [Credits](../decisions/credits.md#a-burst-and-a-return) were tuned in the simulator only. |

The 30 minutes at 60,000 messages/s with queries were not run, for lack of disk space. [Memory](../decisions/memory.md#thirty-minutes) has a run at a tenth of that rate.

### The peak by thread

`e729916` and `497bbf7` ran `--rate 400000 --duration 6` alternately. They settled 222, 284 and 283, and 270, 269 and 266 thousand messages/s. The table has each
thread's CPU time in µs per message, set-up included, in the second and third pair.

| Threads | `e729916` | `497bbf7` |
| --- | --- | --- |
| Storage: connections, block checks, lanes, cuts and requests | 20.2, 20.7 | About 23.6, 24.3 |
| Storage: fsync and background work | 6.3, 6.7 | 7.4, 7.6 |
| Schedulers' lanes | 8.0, 7.9 | 9.5, 9.4 |
| Compute units' lanes and connections | 34.1, 34.2 | 35.0, 35.9 |
| All threads | 87.5, 88.1 | 94.7, 96.7 |

So over half of the extra 8 µs is in the storage nodes, whose work was divided among threads and gained the compact encoding, and a fifth in the schedulers' lanes,
which gained credits and turns by owner. The share of each of those changes was not measured.

## With chained proposals and compact blocks

`e729916` and `4d126dd` ran alternately on one idle VM, whose CPUs waited 1 to 7 s for the host in each round of all rows.
The earlier version ran only the first three loads. Times are in ms.

| Figure | `e729916` | `4d126dd` | Target | Result |
| --- | --- | --- | --- | --- |
| 60,000/s: settlement p50 | 34, 32, 32 | 31, 32, 31 | | |
| Its p99 | 46, 41, 40 | 38, 40, 39 | No worse; 30 | No worse; 30 is **missed** |
| Its p99.9 | 51, 47, 48 | 47, 45, 45 | 60 | Met |
| Its µs per message | 345, 338, 335 | 339, 346, 341 | 150 | **Missed** |
| Its stored bytes per message, with the write-ahead log's files | 378, 394, 420 | 451, 457, 477 | | Higher; not traced. Runs of 12 s gave 535 to 543 against 446 to 460 at `3f0ae4e`, so preallocated files dominate a short run. |
| 400,000/s offered: thousands/s | 246, 276, 276 | 259, 259, 272 | 310 | **Missed** |
| Its µs per message | 93, 83, 83 | 91, 91, 87 | 45 | **Missed** |
| Its stored bytes per message | 246, 247, 249 | 240, 233, 237 | | |
| 20 ms per fsync: settlement p50 / p99 | 59 / 75, 61 / 79, 61 / 121 | 59 / 76, 60 / 79, 60 / 81 | | |
| `kill-scheduler`: worst second's p99 | | 145, 135, 131 | 200 | Met |
| `pause-scheduler` | | 458, 477, 449 | 400 | **Missed** |
| `kill-storage` | | 130, 131, 155 | 400 | Met |
| `kill-compute` | | 132, 139, 121 | 100 | **Missed** |
| Bursts: p99 without the hot process | | 137, 202, 136 | 100 | **Missed** |
| 100,000 queries/s beside 60,000 messages/s: failed | | 21%, 18%, 15% | None | **Missed** |

These misses were not profiled again. The changes aimed at a hundred replicas and small proposals, and one machine has five and large ones.
The figures of memory and of the restart are from one run at `3f0ae4e`: see [compact blocks](../decisions/compact-blocks.md#memory).

## With cuts, and release 0.1.0

At the exchange's load a bid settles in 35 to 41 ms at p50 and 44 to 54 ms at p99. With an fsync of 20 ms it takes 62 ms
at p50, against 400 ms in release 0.1.0. **The throughput target is missed, and so is a p99 of 40 ms.**

### Method

The machine is a 32-vCPU AMD EPYC virtual machine with 125 GiB of memory and one virtual disk. It runs only the 14 nodes
and the load generator, from `cargo build --release -p veract`. The first section compares commit `570831c` with release 0.1.0. **The later
sections measured only that release**, at `3c8743b`. Every run has default settings, a new
seed and no warm-up. Every load run settled all its bids, and passed the audit unless it skipped it. [Benchmarks](../../docs/benchmarks.md) defines the
workloads and the figures. Cells list every run in order.

The host has other tenants, and latency follows their load. **Steal** is the time for which the virtual CPUs waited
for the host during a command, summed over all of them.

### The standard load

`veract bench market --duration 15`: 200,000 processes and 60,000 messages/s, of which 3,000 go to one process.
The two versions ran alternately, with 2 to 6 s of steal for each round of all rows. Times are in ms.

| Figure | Release 0.1.0 | This version | Target | Result |
| --- | --- | --- | --- | --- |
| Settlement p50 | 44, 40, 44 | 35, 41, 35 | ≤ 37 | **Met in two of three** |
| Settlement p99 | 63, 57, 66 | 44, 54, 44 | ≤ 40 | **Missed** |
| Settlement p99.9 | 76, 72, 107 | 49, 62, 49 | ≤ 100 | Met |
| Assignment p99 | 13, 13, 13 | 15, 17, 15 | ≤ 10 | **Missed**: pushes are 3 ms apart |
| CPU time per message, µs | 329, 313, 319 | 347, 349, 345 | | |
| Stored bytes per message, with the write-ahead log | 320, 360, 318 | 407, 385, 389 | | |
| Node memory, GB | 7.3, 7.2, 7.3 | 7.6, 7.6, 7.7 | | |
| With 20 ms added to each fsync, `--processes 20000 --rate 6000 --duration 8`: assignment p50 | 65, 69, 72 | 45, 47, 46 | | |
| The same: settlement p50 | 378, 400, 424 | 60, 65, 62 | ≤ 2.5 assignments | Met |
| The same: CPU time per message, µs | 322, 324, 333 | 1,036, 1,180, 1,065 | | Batches no longer grow during a commit. |
| `--fault kill-storage --duration 10 --skip-audit`: worst second's p99 | 222, 293, 226 | 176, 180, 199 | ≤ 400 | Met |
| `--fault kill-compute --duration 14 --skip-audit`: the same | 147, 239, 180 | 187, 178, 307 | ≤ 100 | **Missed**; not traced |

### Latency against load

![Settlement time against offered load](latency.svg)

`scripts/plot-latency.py` draws this from [latency.csv](latency.csv). Each point is one run of
`veract bench market --rate R --duration 10`. At 1,000 and 60,000 it is the median of [three](baseline.md#release-010-against-the-baseline).

| Command | Measured | Target | Result |
| --- | --- | --- | --- |
| `market --rate 300000 --duration 10` | p99 144 ms at 70 µs per message | | |
| `market --rate 600000 --duration 20` | 327,000 messages/s, p99 17 s, 67 µs and 202 stored bytes per message, 17.9 GB | 600,000/s, p99 ≤ 250 ms, ≤ 45 µs, ≤ 300 bytes | **Missed**, except for stored bytes |
| `single --rate 100000 --duration 10` | 99,893, 99,803 and 99,902 messages/s, including the last settlement; p99 66, 95 and 60 ms | 100,000/s | Met: it keeps up |

### Ten minutes with queries

`veract bench market --duration 600 --query-rate 5000`: 36 million messages, with 247 and 334 s of steal.

| Figure | First run | Second run | Target | Result |
| --- | --- | --- | --- | --- |
| Settlement p50 / p99 / p99.9 / maximum, ms | 49 / 96 / 131 / 311 | 49 / 96 / 152 / 276 | p99 ≤ 50 | **Missed** |
| Assignment p50 / p99, ms | 6.9 / 18 | 7.2 / 18 | | |
| Query p50 / p99, ms; none of 3 million failed | 6.0 / 26 | 6.2 / 21 | | |
| CPU time and stored bytes per message | 315 µs, 212 | 314 µs, 210 | | |
| Scheduler failovers and leader changes | Not counted | 0 | 0 | Met |
| Node memory at the end, GB | 14.3 | 14.0 | Levels off | **Missed**: it still grows 0.3 GB a minute |

| Minute of the first run | 0 | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Median second's settlement p99, ms | 91 | 55 | 49 | 46 | 54 | 82 | 76 | 72 | 65 | 64 |
| Worst second's settlement p99, ms | 232 | 92 | 154 | 80 | 107 | 129 | 115 | 119 | 139 | 110 |
| Median memory of all nodes, GB | 8.1 | 11.1 | 11.8 | 12.3 | 12.6 | 13.0 | 13.4 | 13.7 | 13.9 | 14.2 |

### Faults

`veract bench market --duration 14 --fault F`. Steal was 3 to 25 s, but 40 s in the first run of `kill-storage`
and 108 s in the first of `kill-compute`.

| Fault | Settlement p99, ms | Hot assignment gap, ms | Worst second's p99, ms | Target | Result |
| --- | --- | --- | --- | --- | --- |
| `kill-scheduler` | 61, 86, 72 | 96, 87, 107 | 148, 144, 152 | ≤ 1,200 | Met |
| `pause-scheduler` | 274, 331, 312 | 217, 224, 220 | 425, 471, 450 | ≤ 1,200 | Met |
| `kill-storage` | 146, 196, 86 | 116, 138, 127 | 226, 288, 189 | ≤ 1,200 | Met |
| `kill-compute` | 254, 135, 143 | 28, 32, 80 | 369, 206, 221 | ≤ 100 | **Missed** |

After the first three faults, p99 is normal within 2 s; the target is 3 s. (In the first run of `kill-storage` it was
normal, and then rose again.) Killing a compute unit has no visible effect at
first. Its worst second comes 5 s later, when [substitutes take over](../decisions/substitutes.md) its shards.
On [separate machines](independent-check.md#pauses-of-the-hot-process) the pauses are longer.

### Other traffic

`veract bench market --duration 10 ARGUMENTS`. The figures exclude the bids sent to the hot process; their target is a p99 of 100 ms.

| Arguments | Steal, s | Settlement p99, ms | Result |
| --- | --- | --- | --- |
| `--burst-factor 3` | 11, 3, 27 | 156, 125, 127 | **Missed** |
| `--hot-set-interval 2` | 13, 14, 41 | 66, 85, 106 | **Met in two of three** |
| `--neighbor slow` | 13, 6, 27 | 92, 60, 93 | Met |
| `--neighbor large` | 28, 7, 14 | 90, 67, 70 | Met |

`veract bench chain --duration 10` has a p50 of 40 ms and a p99 of 57 ms (one run).

### Causes of the misses

| Miss | Roofline | Cause | Profile and attempts |
| --- | --- | --- | --- |
| Latency at 1,000 and 60,000 messages/s, and over ten minutes | 13 ms for ten idle hops; the best p50 is 1.05 and 2.2 times that | Each hop wakes several threads, and each wake-up waits for the host. The cluster keeps 20 virtual CPUs busy with costs per batch. | [The fixed cost of a batch](../decisions/batch-overhead.md), [speculation](../decisions/speculation.md), [pauses](../decisions/pauses.md) |
| Memory | | Mostly storage nodes. They keep a counter for each process and shard that it has sent to, up to 4 million here, and a busy node returns freed memory only every 30 minutes. The share of each is not measured. | [Pauses](../decisions/pauses.md), [channels](../decisions/channels.md) |
| Bursts | As for latency | A burst offers 180,000 messages/s, at which p99 is 136 ms even in a steady state. | [CPU per message](../decisions/cpu-per-message.md) |
| Throughput | 15 µs per message, against 67 | Cache misses, signatures, sockets and queues; no stage takes a quarter. | [CPU per message](../decisions/cpu-per-message.md), [a lazy third executor](../decisions/lazy-third-executor.md) |
| `kill-compute` | No effect, since two members remain | Substitutes take over 59,000 processes on the threads that also serve their other shards. | [Substitutes](../decisions/substitutes.md) |

### Reads and verification of a long log

`veract bench replay --slots N`, one run each, with no violations. The page cache is warm.
[Verification](../../docs/verification.md) has the verifier's other figures.

| Figure | 2 million slots | 20 million slots | Target | Result |
| --- | --- | --- | --- | --- |
| First read on an empty compute unit | 43 ms | 144 ms | ≤ 1,000 ms | Met |
| Slowest historical read | 110 ms | 154 ms | ≤ 1,000 ms | Met |
| Slowest segment verification | 205 ms | 404 ms | ≤ 1,000 ms | Met |
| Full verification | 1.2 s | 8.5 s | ≤ 30 s | Met |
| Verifier's peak memory | 1.1 GB | 2.5 GB | | |
| Writing the log | 21 s | 205 s | | |
| Restarting every node | 3.6 s | 7.3 s | | |

## After rows on disk and the work on 1,000 nodes

`f0dafd40` against `aefc3b0d`, alternately on an idle machine, without the auditor. All audits passed. The faults were not run.

| | `aefc3b0d` | `f0dafd40` | Ratio of the medians; target |
| --- | --- | --- | --- |
| CPU per message at 60,000/s, µs | 358, 355, 350 | 205, 205, 192 | 0.58; 0.5 |
| p50, ms | 33.4, 33.8, 31.4 | 37.2, 36.1, 33.3 | 1.08 |
| p99, ms | 42.2, 41.9, 39.2 | 49.5, 47.5, 48.2 | **1.15**; 0.75 |
| Peak, thousands/s | 239, 242, 246 | 258, 254, 266 | 1.06; 1.6 |
| One hot auction, thousands of slots/s | 67, 86, 84 | 82, 88, 77 | 0.97; 1.5 |

All four targets are still missed, and no change since `8a63ef41` was aimed at them. The ratio of the p99 is unchanged, and the hot auction's earlier gain did not repeat.
