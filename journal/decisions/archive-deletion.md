# Deletion and reads through the archive

## Problem

[Fragments](archive.md) save nothing while every node also keeps its segments. Deleting those must lose no slot after any tolerated
history of faults, and every read of the store must keep its answer without blocking a thread on the network.

## Rules that changed

| Planned | Built | Why |
| --- | --- | --- |
| A node deletes when the record's signers, or the assigned members, make the file redundant. | It asks the members, and counts only answers of the last 2 s. | In the [model](archive-model.md), the last full copy went an hour after the fragments. Periodic reports would do only with the reporter's log position; a query names the roots instead. |
| The node's own fragment is durable first. | Not required | The answers already show `k + f`, and the rule kept a full disk full. |
| The cut leader refuses premises older than the retained blocks. | A node keeps the hashes of the last 65,536 deleted blocks, and treats an older premise as false. | The delay differs between nodes, so no leader knows what is retained. Honest premises are milliseconds old. |
| A drain waits for the new versions. | The key's removal does, and only once some node has deleted. | The drain is what starts them. |
| A backup holds whole files, or fragments. | It holds the node's segments, rebuilt from verified blocks. | `restore`, `--base` and the accepted losses then need no second path. The price is that it needs the running network once. |

A periodic report still gives the spare fragments of `network status` and of the removal's guard. It names its sender's catalog height, since a node
that hears nobody otherwise counted for versions that it did not know.

## Options for reads

| Option | Verdict |
| --- | --- |
| A blocking `Disk` over the network | A read would hold one of a few workers for several round trips, and the simulator could not run it. |
| An asynchronous copy of the store's read paths | Two implementations of entries, proofs, feeds and index rebuilds. |
| Fetch whole files into local segments | 32 MiB for one slot |
| A read fails on a missing chunk, requests it, and is repeated | Chosen. The store's code reads a file through one trait, and stays synchronous. |

Repeats can starve: a page needs all its chunks resident at once. With a cache of 256 KiB, 5 of 60 simulated seeds never finished a compute unit's reads.
Pinning chunks would let one client hold the cache, so the page shrinks with the number of retries instead. Two of the next 100 seeds starved too, because a read of entries requested 512 frames
whatever its limit, and so evicted its own first chunks; that number now follows the limit.

A first `backup` of a real node failed, because its check of completeness walks back over the last minute's blocks, and those of an idle network are deleted.
That walk now ends at the deleted height, and is repeated on the finished copy.

## Large entries

A page prefetched the first KiB of up to 512 entries. With payloads of 90 kB, each entry then took its own retry, whose read-ahead fetched 512 KiB of other processes' entries
and evicted that prefetch. A request outlasted a compute unit's timeout of 1 s, and its repeats added to the load.

A scan now reads a large entry's length from its first frame and requests it whole, and charges the file's mean entry size to its limit until then. The two changes were measured only together.
Three emptied units loaded four processes with about 500 MB of deleted entries, on a tier of 11 with five validators, once each, on a machine at a load average of 100 to 150:

| Loads | Before | After |
| --- | --- | --- |
| One process at a time | 32 s, 4.5 GB of traffic | Not measured |
| All at once | Unfinished after 180 s and 46 GB | 9 s, 4.0 GB |
| All at once, with five nodes down | Unfinished after 250 s, with 600 MB | 14 s, 7.0 GB |

Thirty processes with payloads of 20 kB still evicted each other's pages. One run each, of 7 to 12 files, at load averages of 50 to 135:

| Option | Loads of all thirty |
| --- | --- |
| No deletion | 4 s, 1 GB of traffic |
| Pages of 512 frames | One had ended after 33 s, and the next not after 120 s and 28 GB. |
| Requests limited to 4 MiB; or to 6 MiB, with pages of 128 frames | None had ended when they were stopped after about 50 s. |
| Pages of 96 frames | 14 s, 9 GB. Not chosen: it would also shorten the pages of a single reader. |
| Pages of 96 frames while other reads wait for 512 KiB | 25 s, 14 GB. Chosen. |

That moved the limit, and [leases](../measurements/archive-figures.md#concurrent-reads) later removed it.

## A disk that is smaller than the history

An empty node fetched every block, and deleted only once it was current. So as soon as deletion had let the history outgrow one disk, which is its purpose,
no failed disk could be replaced, and the tier would have lost them one by one.

| Option | Verdict |
| --- | --- |
| The ordinary rule, also while the node is not current | Its catalog names versions that were replaced long ago, and its replica set nodes that are gone. On 11 nodes the rule also needs its own fragments, whose repair is slower than the refill and stops on a full disk. |
| A peer's outline, with its deleted height | The node could vote within seconds. But it would have no index for hours, and would give up blocks of its own that precede the outline. Not built. |
| Always discard what a majority has deleted | Five empty nodes would stay without any copy until a second pass. A disk that is large enough is safer with full copies. |
| Discard that only when space runs short | Chosen. Nobody counts on what a node has fetched since its disk was empty, so this needs no query and no catalog. |

The first simulation discarded nothing, because its node had no snapshot: each commit of the refill made another one due, which replaced the one that waited for that commit.
On real nodes, two empty disks of 800 MiB were refilled at once with a history of about 970 MiB in 40 s, and had at least 324 MiB free in samples 3 s apart. Five other disks were then erased, and `audit` passed.

### Two holes in that rule

The discard was the only deletion without a model. Adding it showed two ways to lose a file while an operator replaces disks and waits for `/ready` each time.
Neither occurred on real nodes. The simulator reproduces the unsafe state of each.

| Hole | Fix |
| --- | --- |
| An empty node was `/ready` by its full copy before its check of the fragments had ended. It could still discard that copy, on reports up to 3 s old. | It is not `/ready` while it may discard. |
| A refill ended, and deletions began, without the fragment of a file's open new version. The node's signature from before its disk loss then completed that version, which had one holder too few (a loss in 16 steps with three members). | The refill waits for those fragments. A file's first version needs no wait, since the node has its blocks; waiting would delay each restart that interrupts a sealer by 10 s. |

The second hole was a wrong guess: the model's readiness had that rule, and `/ready` had been given a weaker one. The model omits the discard's condition on a majority's reports, and is safe without it.

## After the loss of a majority

`accept-data-loss` used to leave the lanes waiting: the empty nodes were needed for a majority, and waited for blocks that no longer existed. Removing the survivors'
records of deleted segments by hand made those segments ordinary losses, and the existing outlines then refilled six of 11 nodes. A node now does that itself.

A second state, "deleted and lost", would keep the readable files in the archive. But outlines, backups, denials and compute units would each have had to know it,
and the loss of a majority leaves few readable files. The price is a full copy of those.

## Measurements

A tier of 11 with two schedulers and three compute units, on one machine at a load average near 90, in the test profile, with a delay of 5 s. One process
received 40,000 messages of 8 KiB, which is 313 MiB.

| Measure | Result |
| --- | --- |
| Stored in the whole tier | 533 MiB of fragments for 9 files, and 473 MiB in the lanes' directories, of which 447 MiB are segments that were not yet deletable |
| The same per payload byte, without the write-ahead logs | 3.2. The segments' share is constant, and the fragments take 1.83 per byte of a file. |
| One random old slot over HTTP, 300 reads | 8.3 ms at p50, 28 ms at p99. A local slot: 1.7 and 3.1 ms. A run with 50,000 messages: 13 and 50 ms. |
| `verify --level full` | 1.0 s |
| Five disks erased while the tier was down | Ready in 11 s; `audit` found no violation, and all fragments were repaired within 15 s more |
| `backup` of one node; restore of all 11 from it | 5.4 s; all files had fragments again within 10 s, and `audit` found no violation |

A tier of 11 that `aefc3b0d` had written, with 1.2 million slots of the market, went from 978 to 231 MiB of segments beside 149 MiB of fragments, and passed `audit`.

With a delay of 1 s, these faults left `audit` without a violation:

- Four times under load, two storage nodes and a compute unit were killed, and one of each lost its disk. All were ready again after 6 to 12 s.
- Six of 11 nodes were removed in turn, and each disk was erased at once. The guard held two removals, for 25 and 11 s. Two of the last five disks were then erased.

Erasing three of those five lost the files, as it must.

With `--archive --archive-delay 2`, the simulator's seeds 300 to 399 pass. With a delay of 1 s, 89 of the seeds 100 to 189 do.
In seed 155 the p99 stays at seconds under load; it passes without
deletion, and with delays of 3 and 10 s, which also change its faults. The likely cause is units that evict states and replay them from deleted blocks.

After 29 files of messages with 40 kB of random bytes, at least 928 MiB of blocks, one node of 11 had 162 MiB of fragments and 34 MiB in its lane's directory. For the tier that is 2.3 bytes per byte.
Its write-ahead log had another 258 MiB, which does not grow with the history, and makes it 5.4.

## Long histories

Each seal wrote the whole manifest twice. At 60,000 messages/s in 20 lanes of 8 MiB segments, that would exceed the segment itself after about ten days.
A manifest now keeps each 256 earlier segments in a page that is written once, so a seal writes at most 10 kB of descriptors per copy. Backups and outlines stay whole.

Five followers of a tier of 11 were restarted after 16 files and after 151, on a machine at a load average near 70. The medians were 0.80 and 0.94 s until ready (0.47 to 1.01, and
0.87 to 1.53), 84 and 83 MiB of resident memory, and 56 and 61 open files. That history is too short to show the manifest's share.

## Not done

- A start still reads the whole manifest, and memory holds 40 bytes per segment: an estimated 8 MB per day at 60,000 messages/s in 20 lanes. Finding a height's
  segment does no I/O today, and many callers depend on that. Each segment also keeps its file of boundary nodes.
- Every node kept all indexes until [validators](validators.md), and an empty node refilled every block before it voted until [bases](bases.md).
- No tool reads fragments from stopped nodes' directories, so a network that cannot start has only its backups.

## What still grows

Ten storage nodes, one lane, development build, one run on a loaded machine: 20 s idle, then 120 s of the market at 4,000 messages/s with 4,000 processes.

| Part | Measured |
| --- | --- |
| Cuts | 3 in the idle 20 s, and 85 per second under load. None was sealed, so their size is still the [earlier](bases.md) 4 GB a day. |
| A validator's index | 4.5 MB, about 10 bytes per message |
| A validator's snapshot | 1.9 MB |

Nothing was changed. The growth of the manifests and of a base remains an estimate, and the manual states all of them.
