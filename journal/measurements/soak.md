# Thirty minutes of load with faults

Memory and open files must level off, and the disks must follow the archive's rate. **The storage nodes' disks did, and memory nearly did. The compute units' open files did not.**
The tester had written none of the code.

## Method

One run of a release build of `2298443d`. The 32 cores also ran other work, at load averages of 52 to 265, so times are only indicative.

```sh
veract cluster up --storage 11 --archive-delay 20
veract bench market --rate 4000 --processes 10000 --duration 1800 --seed 7
```

That took about 4 cores and 10 GB of disk. Every 30 to 60 s a random node failed, apart from two gaps for the timed restarts below. A kill or pause lasted 3 to 15 s, and one storage disk was repaired at a time.

| Faults | Kill | Pause | Restart | Erased disk |
| --- | --- | --- | --- | --- |
| Storage nodes | 7 | 4 | 3 | 5 |
| Compute units | 3 | 3 | 0 | 3 |
| Schedulers | 3 | 3 | 3 | 0 |

A restart resets memory, so the series are of nodes without faults. The only non-validator was also restarted at minutes 3 and 30, so its first column includes restarts.
One unit had `compute_disk_mib = 64`, since the default store takes hours to fill. A script, which is not in the repository, read `/proc`, the files' allocated sizes and `network status --json` every 10 s.

## Results

All 600,000 bids settled, and the audit of their 7.2 million messages passed. Bids took 84 ms at p50 and 693 ms at p99, and the slowest 9.8 s. The worst second's p99 was 1.6 s.
Two samples showed a `no_committee` outage with only one unit down, while other members recovered deliveries. Each was gone 10 s later.

Medians of each period, unless a row says otherwise:

| Minutes | 0 to 5 | 5 to 10 | 10 to 15 | 15 to 20 | 20 to 25 | 25 to 29 |
| --- | --- | --- | --- | --- | --- | --- |
| **Resident MB**: validator of lane 0 | 235 | 294 | 392 | 416 | 447 | 459 |
| Validator of lane 1 | 219 | 312 | 408 | 441 | 457 | 463 |
| Non-validator | 185 | 231 | 235 | 225 | 242 | 243 |
| Compute unit | 170 | 175 | 196 | 202 | 208 | 213 |
| Unit with the small store | 159 | 164 | 169 | 173 | 177 | 175 |
| Scheduler | 59 | 59 | 61 | 62 | 61 | 60 |
| Auditor | 228 | 248 | 254 | 259 | 267 | 271 |
| **Open files**: validator of lane 0 | 69 | 84 | 114 | 112 | 134 | 118 |
| Validator of lane 1 | 101 | 115 | 138 | 136 | 154 | 144 |
| Non-validator | 61 | 68 | 84 | 93 | 98 | 96 |
| Compute unit | 70 | 96 | 111 | 122 | 136 | 146 |
| Unit with the small store | 67 | 86 | 108 | 132 | 154 | 172 |
| Scheduler | 51 | 48 | 49 | 49 | 49 | 49 |
| Auditor | 41 | 43 | 42 | 42 | 42 | 42 |
| Auditor's lag, ms | 468 | 682 | 506 | 839 | 408 | 813 |
| Its maximum | 2,972 | 2,710 | 2,543 | 3,077 | 2,130 | 2,170 |
| Files waiting for the archive, at most | 1 | 1 | 1 | 1 | 2 | 1 |
| Load average | 103 | 98 | 122 | 225 | 174 | 70 |

- The last period added at most 3% to a node's memory, and the last two at most 10%. That is slowing, but does not prove a bound. At this rate the [caches fill slowly](../decisions/memory.md#thirty-minutes). I made no heap profile.
- A storage node gains 10 to 20 sockets at about minute 10, and then keeps that number. Local copies come and go. Its open segments still grow by one in three minutes, up to a limit of 128. That is the pace of the log of cuts, which is never deleted.
- A unit keeps each blob file of its local states open, up to 2,048. It gained 2 to 4 a minute, so that limit is 8 hours or more away.

MB on a storage node, as the mean of the three above:

| Minute | 5 | 10 | 15 | 20 | 25 | 30 |
| --- | --- | --- | --- | --- | --- | --- |
| Files in the archive, as a count | 8 | 22 | 33 | 41 | 53 | 64 |
| Fragments | 38 | 107 | 159 | 195 | 262 | 314 |
| Cuts | 6 | 24 | 37 | 44 | 51 | 64 |
| Indexes and rows | 5 | 11 | 17 | 23 | 29 | 34 |
| Checkpoint objects | 0 | 1 | 2 | 3 | 4 | 5 |
| Full segments | 78 | 99 | 89 | 100 | 102 | 60 |
| WAL | 259 | 257 | 196 | 268 | 236 | 192 |
| Other | 10 | 10 | 10 | 10 | 10 | 10 |

Full segments never exceeded 177 MB on any node, and the weakest file always had at least four spare fragments. The growing parts add 21 GB a day, three quarters of it in fragments.
Blocks are small at this rate, so that figure does not scale to [60,000 messages/s](archive-figures.md#retention). The table omits local copies, which have no name: they took up to 869 MB on a validator.
The five erased storage nodes were ready after 20, 20, 68, 65 and 73 s, since a repair reads the whole history.

The unit with the default store grew steadily to 411 MB, far below its limit. The auditor's store stayed below 145 MB.

## Ten times the history

The same two nodes were killed and started three times each, under load, from second 176 and from second 1,755. The load average was about 110 and then about 54.

| | Minute 3 | Minute 30 | Change of the median |
| --- | --- | --- | --- |
| Validator: seconds to `/ready` | 1.05, 0.90, 0.99 | 1.25, 1.47, 1.83 | 48% |
| Resident MB then | 136, 148, 174 | 155, 190, 204 | 28% |
| Open files then | 68, 71, 69 | 95, 94, 95 | 38% |
| Non-validator: seconds to `/ready` | 1.10, 0.73, 0.88 | 1.08, 1.21, 1.17 | 33% |
| Resident MB then | 138, 109, 139 | 122, 150, 142 | 3% |
| Open files then | 52, 51, 55 | 57, 58, 53 | 10% |

The target of 20% is met only for the non-validator's memory and open files. The validator had 23 index files open instead of 11, and three row files instead of none.
The processes were the same throughout, so a growing number of them does not explain the [earlier miss](archive-figures.md#ten-times-the-history) alone. I did not profile the starts.

## Finds

**Storage nodes kept deleted segments open. Fixed.** In a rehearsal of 14 minutes with `008e45d9`, a validator held 30 of them, because nothing removed them from the cache of 128 open segments.
Most were truncated to under 0.5 MB, but one that had been rewritten for an index kept its 20 MB. In the run above, no sample of those three nodes shows more than one.

**`compute_disk_mib` does not bound a unit's disk. Open.** The store frees space by deleting its older keyspace, and fjall 3.1.14 leaves that keyspace's blob files in its cache of descriptors.
The directory never exceeded 104 MB, so `du` shows nothing, but the unit with the limit of 64 MiB held these:

| Minute | 10 | 15 | 20 | 25 | 30 |
| --- | --- | --- | --- | --- | --- |
| Deleted blob files that are open | 26 | 39 | 59 | 79 | 92 |
| Their MB | 74 | 111 | 165 | 219 | 256 |

The cache has 2,048 entries, and a file has up to about 4 MiB, so I estimate the bound at 8 GiB. By fjall's source, only a compaction or `drop_range` removes a descriptor, and `Keyspace::clear` does not. No remedy was tried.
