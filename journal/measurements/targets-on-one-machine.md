# The targets on one machine, at `008e45d9` and `2298443d`

Two series on idle 32-vCPU AMD EPYC virtual machines without AVX-512, with plain release builds, default settings and a random seed for each run. [Performance](../../docs/performance.md) has the commands.
**Steal** is the time for which the virtual CPUs waited for their host, summed over all of them. [Earlier runs](one-machine.md) have the profiles; no miss below was profiled again.

## The market against the release and the first version

`126c8920`, `aefc3b0d` and `2298443d` ran alternately, without the auditor except in one row. In every run that ended, every bid settled and the audit passed, and no replay found a violation.
The steal was at most 2 s per run, except 11 s in the first of `126c8920`, 16 s in its first overload, and where brackets give it. Times are in ms, and ratios compare the medians of the last two versions.

| Figure | `126c8920` | `aefc3b0d` | `2298443d` | Target | Result |
| --- | --- | --- | --- | --- | --- |
| 60,000/s: µs per message | 350, 362, 361 | 354, 343, 342 | 202, 199, 198 | Half | **Missed**: 0.58 times |
| Its p50 | 90.0, 72.5, 75.4 | 33.2, 30.2, 30.8 | 36.0, 35.6, 35.8 | No worse | **Missed**: 1.16 times |
| Its p99 | 197, 109, 120 | 41.3, 37.0, 37.9 | 48.9, 48.1, 47.2 | Three quarters | **Missed**, and worse: 1.27 times |
| Its p99.9 | 290, 136, 143 | 46, 41, 42 | 59, 56, 55 | | |
| Its memory, GB | 11.6, 11.0, 11.1 | 5.8, 5.8, 5.7 | 5.9, 5.9, 5.9 | | |
| With the auditor: p99 | | | 51.5, 49.6, 51.3 | Within 10% | Met: 5%, 3% and 9% higher |
| Its worst second; that without it | | | 63, 57, 68; 60, 57, 55 | | |
| The auditor's µs per message; MiB | | | 12.7, 12.7, 12.3; 1,074, 1,050, 1,094 | 1.5 cores | Met: 0.76 cores |
| 400,000/s offered: thousands/s | No report | 244, 254, 258 | 258, 259, 266 | 1.6 times | **Missed**: 1.02 times |
| Its µs per message | | 97, 93, 92 | 91, 90, 89 | | |
| One auction: thousand slots/s | Has no `bench replay` | 75, 76, 85 | 93, 89, 74 | 1.5 times | **Missed**: 1.17 times, and the ranges overlap |
| Its restart of every node, s | | 4.9, 4.5, 5.4 | 3.0, 4.0, 2.8 | | |
| Its slowest historical read | | 167, 265, 215 | 242, 171, 153 | | |
| Its full verification, s | | 1.41, 1.41, 1.33 | 1.26, 1.30, 1.33 | | |

The overload of `126c8920` had not ended after 133 s in all three rounds, when I stopped it. I had rehearsed it only at a small rate. Those 400 s cost most of the faults' third round, and two rounds of that version's faults.

| Worst second; the target is no worse | `126c8920` | `aefc3b0d` | `2298443d` | Result, by the undisturbed runs |
| --- | --- | --- | --- | --- |
| `kill-scheduler` | 137 | 134, 367 (149), 178 | 172, 157, 169 | Met, within the noise |
| `pause-scheduler` | 444 | 477, 708 (154), 492 | 513, 498 | **Missed**: 4% worse |
| `kill-storage` | 160 | 120, 300 (141), 116 | 135, 138 | **Missed**: 16% worse |
| `pause-storage` | | 434, 676 (136), 486 | 475, 448 | Met, within the noise |
| `kill-compute` | 121 | 148, 678 (169), 104 | 135, 133 | Met, within the noise |
| `pause-compute` | | 105, 532 (154), 91 | 111, 108 | **Missed**: 12% worse |
| `kill-committee` | | 1,502, 5,619 (287) | 1,654, 1,925 | **Missed**: 19% worse than one run |
| `kill-all` after 5 s | | 4,110, 4,222 (49) | 6,204 (225), 4,416 | **Missed**: 7% worse, one run each |

`126c8920` has only four faults, which strike halfway through its run.

## Failures, idle processes, the archive and the auditor

`008e45d9` precedes `2298443d` by 17 commits of code, which change the archive's reads, the auditor and the retention of checkpoints, and close deleted segments.
Each row is **one run** unless it lists several. `aefc3b0d` had only the benchmark's new options added, and ran after the others, not alternately.
Every bid settled and every audit passed. The steal was at most 12 s per run, except in the two runs of regions (20 and 33 s), the archive's first 200 s (48 s) and the restart of `aefc3b0d` (22 s).

### Failures

| Figure | `aefc3b0d` | `008e45d9` | Target | Result |
| --- | --- | --- | --- | --- |
| All nodes restart after 150 s: worst second | 17.8 s | 7.8 s | 5 s | **Missed**; `1f671c87` had 6.9 |
| The p99 is within 1.5 times normal after | Not within 29 s | 17 s | 10 s | **Missed**; `1f671c87` had 12 |
| The same after 15 s | Not run | 6.1 s; 17 s | | A history of 1,500 s was **not measured** |
| Other bids during 20,000 cold ones: worst second | 7,830 ms, with a backlog left | 210 ms | 200 ms | **Missed**; `1f671c87` had 129 |
| CPU time per old result | 68 ms | 14.5 ms | 6 ms | **Missed**; `1f671c87` had 11.8 |
| Two of a committee at 175,000/s: the loss; the return | Not run | 13.5 s; 19.2 s | 1 s for the return | **Missed** |
| 512 MiB, two members killed | Not run; [59.8 and 58.1 s earlier](one-machine.md#with-the-event-loop-and-local-states) | 7.2 s | 10 s | Met |
| Checkpoint traffic per written byte, after a first checkpoint of 1,627 MB | Not run; [132 earlier](../decisions/large-states.md) | 3.7 | 10 | Met |
| A region without the leaders is lost; returns | 2.5 s; 2.3 s | 1.7 s; 1.7 s | 2.5 s; 2 s | Met, on a network that is 10 s old |
| The region with the leaders | Not run | 3.1 s; 1.7 s | The same | The loss is **missed** |

The p99 by second from the kill after 150 s, in ms: 7,798, 6,775, 5,811, 4,826, 3,934, 3,142, 2,677, 1,604, 809, 489, 303, 208, 168, 110, 97, 78, 94, 86, 80, 68, 66, 66, and with the cold bids 130, 210, 199, 178, 93, 79, 65, 60.
Normal was 54. The report's own `recovery_s` is 26, because it counts the cold bids. All four figures of this run are worse than those of `1f671c87`; single runs on two hosts cannot tell a regression from noise.
The committee's p99 was still 9.9 s in the last second of its run, 20 s after the return.

### Idle processes

`aefc3b0d` was not run again. A market of 2,000 processes ran for 80 s before each of the first two samples. The audit of the whole network ran once, at the end.

| Figure | Measured | Target | Result |
| --- | --- | --- | --- |
| Storage node, from 2 to 10 million processes | 299 to 894 MB: 74 bytes each | 20 | **Missed** |
| The same after each of three further loads of 12 s | 576, 500, 474 MB: at last 22 bytes each, and still falling | 20 | **Missed** narrowly |
| All its memory after a restart | 223, 226, 226 MB | | |
| Scheduler | 9.6 bytes each | 20 | Met |
| Restart | 1.5, 1.5, 1.8 s | 10 s | Met |
| A scheduler failover's worst second | 86, 58, 65 ms | 300 ms | Met |

The hour of churn was **not measured**: my script failed at its start, and only 18 minutes were left. That run used `2298443d`, three storage nodes, `compute_memory_mib = 512` and a busy host.
It spawned and retired 1,636,500 processes, none failed, and the audit passed. The largest node of each role, sampled every 15 s:

| Minutes | 3-6 | 6-9 | 9-12 | 12-15 | 15-18 |
| --- | --- | --- | --- | --- | --- |
| Storage node, MB | 363-490 | 421-472 | 427-586 | 449-566 | 451-598 |
| Scheduler at the end, MB | 79 | 80 | 78 | 78 | 79 |
| Compute unit at the end, MB | 473 | 661 | 858 | 1,002 | 1,003 |

Schedulers are level, and units from the 14th minute, at about 470 MB above their budget. A storage node's minimum still rose by about 40 bytes per process, and the open files of the first storage node from 46 to 126. So **level memory is not shown** for storage.

### The archive

| Figure | Measured | Target | Result |
| --- | --- | --- | --- |
| Stored bytes per payload byte, on 11 nodes | 2.15, of which fragments 1.86 | Below 3 | Met |
| CPU per message on a node that validates no lane; on a validator, µs | 3.32, 3.46, 3.39; 14.4, 14.7, 14.5 | 3 | **Missed**; `8a63ef41` had 2.77 and 12.1 |
| An erased node under load votes; is ready | 1.7, 1.7 s; 46, 53 s | 30 s for the vote | Met |
| The median second's p99 before; during its repair, ms | 66, 63; 84, 73 | Half more | Met |
| The worst second before; during it, ms | 69, 74; 135, 134 | | Nearly twice |

The six replays of a follower ran side by side, and earlier only two. The signatures' library has also changed since. Neither cause was isolated.

One tier under the market, with the medians of five restarts at each age. Each further load added 20,000 processes. `veract audit` found no violation in 12.1 million slots after the first erasure, at 200 s, and did not run later.

| History | To `/ready`, s | Memory, MB | Open files | Against a tenth of it; the target is 20% |
| --- | --- | --- | --- | --- |
| 15 s | 0.86 | 194 | 52 | |
| 45 s | 0.67 | 308 | 54 | |
| 150 s | 1.16 | 361 | 67 | 35%, 86%, 29% more: **missed** |
| 450 s | 1.02 | 433 | 75 | 52%, 41%, 39% more: **missed** |

The first history is shorter than the bounded replay of 128 MiB per lane, and has hardly a sealed segment. So I expected the second pair to meet the target. It halves the growth of memory, and no more.
The start time is not monotonic, probably because it follows the distance from the last snapshot. [Thirty minutes](soak.md) have a third pair.

The archived log of 20 million slots was **not measured**, so the reads of old slots, the full verification and the erased half of the disks have only [their earlier figures](archive-figures.md#reads).
The benchmark refused to write it, because it estimated 85.1 GB and 85.0 were free, and a second attempt found no time. Its control ran: with three storage nodes, `aefc3b0d` read an old slot of 20 million in 1.7 ms at p50 and 6.1 ms at p99,
and verified the log in 21.6 s. So the target for the verification is 43 s.

### The auditor

| Figure | Measured | Target | Result |
| --- | --- | --- | --- |
| Largest lag; CPU; memory, over 25 s | 233 ms; 0.69 cores; 1.0 GiB | 2 s; 1.5 cores; bounded | Met. So short a run does not show the bound. |
| Its restart, after 1.9 million slots | 4.0 s | 10 s | Met |

| Colluders at 60,000 messages/s | Last conviction, s; the target is 10 | No overdue message is left after | Refuted messages |
| --- | --- | --- | --- |
| Two alter messages | 0.42 | 5 s | 1,345 |
| Three alter messages | 0.56 | 5 s | 1,733 |
| Three forge messages and results | 0.59 | 5 s | 1,671 |
| Two invent messages | 0.27 | None was overdue | 2,546 |
| Three hide outboxes | 1.29 | None was overdue | 0 |

Both targets are met in all five, and `veract audit` then found no violation. The other three combinations, and a lie about an idle process alone, were not run here.
