# Finds of two independent tests of the archive's deletion

## A deletion counted damaged fragments

A holder answered a deletion's query from its directory and the length of its pack. Only the scrub read the bytes, at 8 MiB/s, so its cycle takes
days on a real archive. On a tier of 11, one node still had full copies. The first fragment of six others was overwritten, and that node then deleted
the last copy of the file, which kept five fragments of the six that it needs. One damaged fragment already broke the promise that any `f` disks may fail after a deletion.

A holder now reads each fragment from the device and checks it before it answers. The damage that it finds starts a repair, and the deletion follows that.

- Members often ask for the same fragments at once, so a result counts for 2 s. My first choice was two minutes, to let slow disks answer in the next pass.
  The same scenario then passed once and lost the file once: the other nodes' deletions had checked the fragments half a minute before the damage.
- A query named up to 256 versions, which no disk reads within its second. It now names two, or more if one segment needs them.
- No query is sent while too few members respond, since it would only cause reads.

The cost is at most one read of a fragment per deleting node and pass. It was not measured under load.

## One full copy did not restore a lost file

With fewer than `k` fragments of a file, and a full copy on one node, the archive stayed unreadable. There were two causes.

- A read of several blocks tested only the first for a failed fetch. If a later chunk had failed, it reported a running fetch, and was repeated at once,
  for ever. Such a sealer used a core and sealed no other file.
- A sealer that failed said nothing. The coordinator waited for a timeout that doubles up to 640 s before it asked the next member, and never asked itself.
  The sealer now reports its failure, and each member is asked in turn.

I first took the second for the only cause. With that fix alone the test still failed, after 89 s. The test restarts the nodes, because any of them could seal its small files from a warm cache.

## A lost pack stopped the compaction of its page

No repair replaces the row of an earlier version, so such a row outlasted its lost pack. Every later compaction failed to copy it, and freed nothing. A compaction now skips rows without bytes.

## Drained nodes held the only fragments

The second test lost slots without any fault. `drain-node` promises that a node's work has moved for good, but only the removal of a key asked the archive.
On a tier of 11, six drains returned within 0.7 s. Their disks were erased, and every file kept five of its six fragments.
The removal's own check also counted drained nodes as holders, and after any recovery it gave up a file whose holders were only stopped.

One check now serves both commands, and counts only the nodes that stay. A file is given up only if the drained nodes could not complete it either.

## A node without its packs was ready

The manual says to replace no other volume before a node is ready. A lost volume closes the gate through its missing segments, but one that held only packs
left nothing to miss: each of 11 nodes was ready 0.3 to 0.7 s after it had lost all its fragments. The spare fragments fell from five to two, and only the repair of
ten small files was quick enough to keep them. A real archive's repair takes days.

`/ready` now waits, once per start, until the node has its fragment of each file with blocks that it has deleted. Waiting for all fragments was the first idea. It would
also hold a node that has only missed some versions and still has their blocks, and one whose open version has lost its sealer.

## What lost nothing

Each ran on 11 storage nodes with a delay of 1 s, and ended with a comparison of every assignment with the logs, `audit` and `verify --level full`:

- random partitions, pauses, rolled-back and erased disks, flipped bits and restarts of all nodes under load, and then five erased disks;
- three full disks; the replacement of all 11 nodes; incremental backups under load, and restores of two nodes and of all; each followed by five erased disks;
- every node without its snapshots, indexes, catalog or record of deleted segments;
- seven disks rolled back at once, with `accept-data-loss`;
- an upgrade from `aefc3b0d` under load, after which each node's added volume was emptied in turn, and five disks were erased.

Five erased disks beside a sixth whose repair had not ended did lose files, as they must: a tier of 11 has no fragment to spare beyond `f`.

The simulator passed 150 seeds on 11 nodes. Of 300 seeds on smaller tiers, one stayed slow after its faults. No unit read an entry in a trace of 5 s of that, so the archive's reads are not the cause.

## Smaller finds

| Find | Change |
| --- | --- |
| A restart forgot known damage, so the node counted as a holder again. | The directory stores it. |
| A read error that had ended left its fragment missing for ever: the repair found it intact, and did not clear the mark. | It does. |
| Each start began the scrub at the first page, so restarts within a cycle of days kept it from the later ones. | It begins at a random page. No test covers this. |
| A report's height could be of an abandoned log. | It names its epoch. No test covers this. |
| `backup` called a segment damaged that the node had deleted during its check. | It repeats the check. |
