# The fixed cost of a batch

## Problem

At 60,000 messages/s the [baseline](../measurements/baseline.md) settles in 78 ms at p50 and uses 364 µs of CPU per
message, against 86 µs at saturation. So three quarters of 22 busy cores go to costs per batch. By count, one
block causes 5 fsyncs, about 35 packets, 25 signatures and 50 checks: five units each send to four schedulers.

## Roofline

| Part of one idle hop | Measured unit cost | Count | Time |
| --- | --- | --- | --- |
| Packet, from `send` to the receiver's `recv` | 70 to 100 µs | 5 | 0.4 ms |
| Write and fsync, five nodes on one disk | 0.2 ms alone; 0.5 to 0.8 ms together | 1 | 0.6 ms |
| Signature | 18 µs | 3 | 0.05 ms |
| Signature check | 22 to 26 µs | 9 | 0.2 ms |

Ten hops cannot take less than about 13 ms here. They take 22 to 26 ms at 1,000 messages/s. A trace
of system calls shows the rest as gaps of 50 to 300 µs at each stage, with no single large one. Under
load the profile's top entries are thread wake-ups, allocation and copying.

## Attempts

One 4 or 5 s run each at 60,000 messages/s on an idle 32-vCPU machine. Repeats of one setting moved p50 by
up to 30% and p99 by a factor of three, so only p50 and CPU rank anything.

| Change | p50 / p99 ms | CPU µs | Kept |
| --- | --- | --- | --- |
| None (three runs of 10 s) | 78 / 107 to 161 | 364 | |
| Link-time optimization (three runs of 10 s) | 72 to 79 / 96 to 107 | 363 | Yes |
| The same with AVX-512 signature checks, 26 µs instead of 39. The base of the rows below. | 76 and 103 / 110 and 205 | 342 to 360 | Yes |
| The scheduler leaves attestation checks to the lane leader | 87 / 127 | 327 | No: a dishonest unit could force new grants |
| Results every 6 ms instead of 2 | 83 / 114 | 351 | 4 ms; it adds about 2 ms at low load |
| 3 ms between proposals in flight | 63 / 104 | 277 | 1.5 ms |
| Three connection threads instead of ten | 80 / 116 | 354 | Yes; the gain is within the noise |
| Two lanes instead of four (three runs) | 59 to 68 / 80 to 319 | 311 | For small local clusters |
| One lane | 62 / 137 | 195 | No |
| One committee per lane | 58 / 91 | 340 | No: it leaves units unevenly loaded |
| Two lanes, no allocator purging | 64 / 84 | 311 | No |
| Two lanes, no huge pages | 72 / 122 | 305 | No, although it saves 3 GB |
| Two lanes, one connection thread | 76 / 286 | 249 | No |
| Two lanes with paced proposals, blocks and results, and two connection threads | 56 / 75 | 269 | Closest to what is kept |
| [A lazy third executor](lazy-third-executor.md) | | | No |

Two lanes cost peak throughput: with 300,000 messages/s offered they held 209,000 and four lanes held
261,000. At 150,000 they were still faster, 97 against 121 ms at p50. Settlement time at the
exchange's load ranks first, so two lanes won. Networks on separate machines keep at least four.

Processors without AVX-512 IFMA now use portable code instead of AVX2. That cost is not measured.

## Wrong guess

We expected latency to follow CPU time. It did not: settings that nearly halved CPU time (192 µs) left
p50 at 64 to 68 ms, because a larger batch waits longer and takes longer at each of five serial stages.
With the data on a memory file system, as a diagnosis only, p50 was 44 to 49 ms and p99 62 to 67 ms.
So even a free disk does not reach 40 ms. The next steps were [speculation](speculation.md), which
overlaps a hop's two halves, and a lower [cost per message](cpu-per-message.md).

## Batching by load or by timer

One build with the intervals as variables, speculation on, 4 s runs in rotation on a shared host. Each cell
lists p50 / p99 in ms.

| Design | 1,000 messages/s | 60,000 messages/s | CPU µs at 60,000 |
| --- | --- | --- | --- |
| Timer: proposals and results every 2 ms, certificates every 2.5 ms | 69 / 109 (disturbed), 26 / 34, 26 / 35 | 45 / 58, 51 / 66, 49 / 61 | 305, 307, 309 |
| Load: every stage sends as soon as it is free | 47 / 83 (disturbed), 21 / 31, 20 / 29 | 45 / 58, 53 / 70, 52 / 66 | 333, 331, 329 |
| Token buckets: as by load, up to an average rate | 23 / 35, 24 / 35, 23 / 32 | 53 / 70, 48 / 62, 50 / 65 | 299, 316, 313 |

Under load the three are within the noise: without pacing the wait only moves from the scheduler (1.3 to
0.2 ms) to the leader (1.1 to 2.3 ms). Batching by load wins by 6 ms when idle, and the timer by 7% of the CPU
time when busy. Token buckets are kept because they can have both. Their 3 ms at low load came from the
certificates' bucket, whose interval now shrinks with the number of entries. The tag `baseline` batches
mostly by load, and `c721365` mostly by timer.

## Attempts after speculation

At 60,000 messages/s, on a host whose speed drifted. Only the first three rows were run in rotation.

| Change | p50 / p99 ms | CPU µs | Kept |
| --- | --- | --- | --- |
| One runtime with three threads for all connections (before) | 46 / 93, 49 / 69, 45 / 65 | 312 | |
| A thread per connection. A runtime polls no socket while its only busy thread runs a round. | 48 / 105, 47 / 61, 46 / 61 | 326 | Yes: the three trips of a hop fell by 0.13 ms, but settlement time is within the noise |
| One thread for all connections | 50 / 71, 52 / 81, 72 / 164 | 235 | No |
| Two of the four followers get blocks only every 5 ms, which saves a third of the fsyncs | 41 / 56 and 42 / 65, against 36 / 48 to 40 / 53 | 295 against 315 | No: a commit then waits for the slowest of three disks |
| Appends before the tentative blocks | 40 / 53 against 36 / 48 | Equal | No |
| Proposals aligned to the clock, so that they share a block | 39 / 51 against 37 / 51 | Equal | No |
| One committee per lane | 38 / 73 against 37 / 51 | 266 against 285 | No |
| Direct I/O for the log (a disk test only) | A sync took 0.60 against 0.73 ms once, and 0.47 against 0.40 ms later | | No |

What remains is wake-ups. A packet takes 15 to 30 µs to reach a spinning thread, 100 µs to reach one that slept for a
millisecond, and 140 to 350 µs in a node, whose caches are then cold as well. At 60,000 messages/s the cluster sends
110,000 packets/s and keeps 20 of 32 virtual CPUs busy. The largest entries of its profile are signatures (2.7
cores), waking threads (2.2 cores) and allocation (1.3 cores). Spinning was not built: it would hold a core for each of 14 nodes.

## One process alone

`bench single` stopped at 48,000 messages/s. The client sent small packets, and the scheduler checks one
connection's packets in order, on one thread. The client now spaces packets by their verification time,
so they grow under load, and batches of 64 or more are verified on several threads: 98,000 of 100,000
offered. The two changes were measured together.
