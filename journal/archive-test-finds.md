# Finds of an independent test of the archive's deletion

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
