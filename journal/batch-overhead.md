# The fixed cost of a batch

## Problem

At 60,000 messages/s the [baseline](baseline.md) settles in 78 ms at p50 and uses 364 µs of CPU per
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
So even a free disk does not reach 40 ms. What remains untried is to execute before the certificate, which
overlaps a hop's two halves, and to lower the [cost per message](cpu-per-message.md).

## One process alone

`bench single` stopped at 48,000 messages/s. The client sent small packets, and the scheduler checks one
connection's packets in order, on one thread. The client now spaces packets by their verification time,
so they grow under load, and batches of 64 or more are verified on several threads: 98,000 of 100,000
offered. The two changes were measured together.
