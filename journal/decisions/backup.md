# Backup and restore

## Problem

`cp -r` of a running node is not a state that the node was ever in. Log files are recycled while they are
read, and a manifest can be older than the first log file, which loses blocks, or newer than the last, which puts
one lane ahead of the others. And a tier that was restored from copies passed its restart gate and bound slots again.

## Taking the copy

| Option | Verdict |
| --- | --- |
| Read the blocks through the client API | Consistent and verified, but a restore has to rebuild every segment and index, and it loads the node. |
| Ask the node to pause maintenance and link its files | Needs an operator request, a timeout for a client that dies, and a link directory on each volume. It does not work on a stopped node or on release 0.1. |
| **Read the files from outside, in an order that is checked** | Chosen. The node is not involved. |

The order is: list the log, read the manifests, list it again, read its files from the oldest. If the oldest file
changed, a file was renamed during its read, or the chain has a gap, the capture repeats. The store syncs the log
before it writes a manifest, so the manifests never lead the log, and the result is what a crash could have left.
Segments are immutable and are copied before and after. The log is held in memory, so that a slow destination
cannot make the capture lose the race against recycling.

The test runs a writer of two lanes between any two reads of the copier, and in the middle of reads.

The first version copied every index run. A run is written before its manifest, so a node that restarted during
the backup could seal that segment with other blocks, and the copy would pair it with the stale run.

## Consent

| Option | Verdict |
| --- | --- |
| A flag on `restore` | The peers can fail between the restore and the start, and moving the backup into place bypasses it. |
| A new state in the restart gate | Exact, but it changes a protocol that is model-checked. |
| **A marker in the backup, which the store refuses to open** | Chosen. For the protocol, the node is simply down. |

`veract node` removes the marker when the ready replicas intersect every majority, and `accept-data-loss` removes it
on request. This is conservative: after a restart of a whole tier of five with one restored member, the others wait
for it and it asks for consent, although nothing would be lost. The peers' readiness comes from `/status`, which is
not authenticated.

## Result

One run on a shared 32-core machine with a load average near 100, development profile, while the node took 1 MB messages:
a backup of 1.25 GB took 18 s, a second one with `--base` wrote 0.66 GB in 8 s, and restoring that took 11 s. `--base` shares
only segments, so object packs, indexes and the log are copied each time.
