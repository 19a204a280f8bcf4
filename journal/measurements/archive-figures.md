# The archive's figures, and what they leave open

[Bases](../decisions/bases.md) and [standbys](../decisions/standbys.md) have their own. The steps are those of `scripts/measure-archive.py`, on a tier of 11 with a delay of 1 s.

## Retention

`scripts/measure-retention.py` on 100 storage nodes on separate machines, with `0d1772e1`, 800 shards and 20 lanes. GB per node and day, as mean and maximum:

| Part | 60,000 messages/s, 28 s | 40,000 messages/s, 32 s |
| --- | --- | --- |
| Fragments | 25.7, 37.4 | 30.0, 30.2 |
| Cuts and control lane | 4.3, 6.1 | 4.4, 4.6 |
| Indexes | 4.6, 8.1 | 3.6, 10.3 |
| Merkle nodes and manifests | 1.2, 1.4 | 0.8, 1.0 |
| Checkpoint objects | 0.3, 1.5 | 0.4, 1.9 |
| Total | 36.2, 48.8 | 39.2, 47.0 |

Those windows hold about one file per lane, so the fragments' row is coarse. One node sealed 19.8 MB/s at 60,000 messages/s, and a fragment took 634 kB per file of 32 MiB, which gives 32 GB and a total of 43.
Standbys have since added an estimated 2 GB. The mean meets 50 GB; a validator of the busiest lane is near it or slightly above. Few processes reach a checkpoint in so short a run.
Files still hold previous hashes and Merkle nodes.

`measure-size`, release build on an idle machine: 800 MB of further payloads of 40 kB added 2.09 bytes per byte to all files of the tier, 1.86 of them in fragments.

## Reads

The idle machine was not available, so this ran at load averages of 150 to 230, on 2.4 million slots instead of 20 million. `aefc3b0d` is a release build with three storage nodes, and 5% of its
messages had expired. The tier is the slower test profile. `read-log`, alternately:

| | `aefc3b0d` | Archived |
| --- | --- | --- |
| One old slot over HTTP, p50 | 4.8, 4.4, 4.2 ms | 17.5, 13.6, 15.8 ms |
| p99 | 16, 14, 11 ms | 47, 30, 33 ms |
| `verify --level full` | 13.4, 12.5, 11.5 s | 17.1, 16.5, 18.1 s |

With five disks erased (`lose-half`), the log verified in 21 s, and an old slot took 46 ms at p99. Every slot has a client's signature, which flatters the ratio, and the lane has no other process.

### Concurrent reads

[Shorter pages](../decisions/archive-deletion.md#large-entries) had only moved the point at which reads evict each other's chunks. I had rejected pinning, since one client could hold the cache.

| Option | Verdict |
| --- | --- |
| A fixed number of concurrent reads | Their sizes differ a hundredfold, and a read requests chunks before anybody knows that it needs the archive. Not built. |
| Each read keeps handles of its chunks, within a shared limit that the oldest may exceed | Chosen. The oldest read always ends. Small reads have a limit of their own, so large ones do not exclude them. |

In the simulator, emptied units loaded all logs at once with 179 fetches through a cache of 1 MiB, and with 239 through one of 24 KiB. Without the leases the small cache needs more than twice as many as the large one. Real nodes were not measured again.

## Ten times the history

The medians of five restarts:

| Step | History | To `/ready` | Memory | Open files |
| --- | --- | --- | --- | --- |
| `measure-age`, release build, idle | 15 s of 60,000 messages/s | 0.82 s | 167 MB | 51 |
| | 150 s | 0.92 s | 313 MB | 65 |
| `measure-age`, test profile, load average 130 | 10 s of 15,000 messages/s | 0.79 s | 135 MB | 45 |
| | 100 s | 1.45 s | 222 MB | 59 |
| `measure-starts`, the same | 180 MB of large messages | 1.08 s | 96 MB | 51 |
| | 1.8 GB | 0.86 s | 117 MB | 52 |

The target of 20% is missed for memory in all three pairs, and for open files and once for the start under the market. The market's second run doubles the processes and leaves more unexpired message ids,
so I take most of its growth for admission state; `measure-starts` was written to leave that out. I made no heap profile, and tried no remedy. An index keeps up to seven files open for each factor of 8, on validators and now on standbys.

These histories are far too short to show the manifests, which stay in memory at 40 bytes per segment. Reading their pages on demand would make about 15 lookups that cannot fail today fallible. It was not built.

## Deletion after an accepted loss

It still stops. Deleting a range that starts after the last lost segment looked small: about 15 places take the deleted segments for a prefix. But an empty node would then get an outline, and need the whole
history on its one disk before it votes. A visible stop would become disks that cannot be replaced. The fix needs bases that carry losses, and a catalog with gaps for blocks that were lost before their file. Neither is built.
