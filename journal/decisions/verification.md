# Parallel verification and audit

## Problem

An outsider has to verify 20 million slots of one process in 30 s, and audit 30 million messages in
about a minute, without trusting a checkpoint and in memory that does not grow with the log.

## Replay

The design was one task per checkpoint. That downloads 1,000 states of 16 MiB, more than the log
itself. The verifier instead restores at most two checkpoints per core, and only hashes the state at
the others.

For a checkpoint that is false or cannot be restored, the options were a second pass, or a fallback to
an earlier checkpoint, which is quadratic if all objects are lost. In the chosen scheme a worker simply
continues past a boundary unless it reproduced that root and the next worker restored it. Segments are
claimed from last to first, so that this wait cannot deadlock. One code path then serves honest logs,
collusion, lost objects and logs without checkpoints.

On 2 million slots of the workload in [checkpoint-intervals.md](checkpoint-intervals.md), `full` used
24 s of user CPU and the storage nodes 8 to 11 s. Wall time was 2.7, 9.7 and 13.0 s at load averages of
65, 105 and 92 from other work. In a profile of the audit of that log, Ed25519 is about 37% of the
samples and SHA-256 11%.

## Audit

Exactly-once delivery needs each sent message matched with its entry in another lane. A running hash
per channel takes constant memory, but on a live network the two sides end at different lengths and
cannot be compared. The audit keeps a map of unmatched message ids instead, and merges the lanes by
block time so that the map holds only what was in flight.

The first version admitted, replayed and freed each round of blocks in turn. Overlapping the three
took an audit of 2.5 million messages, 80% of them on one process, from 14.2, 13.6 and 13.8 s to 7.9,
9.6 and 12.1 s (alternating runs, load average 60 to 70). That process's sequential replay is the limit.

After a full-size market run on an idle machine, the audit checks 3.8 million slots in 3.5 to 4.2 s, at
16 µs of user CPU a slot.

## Cascades

The first version read every entry with its signatures. Storage serves those by decoding whole blocks,
which is costly for a process that is a small part of its lane. Now only the cascade's own entries come
with signatures; the hash chain and certificate cover the others. After a full-size market run, in three
alternating runs each:

| Slots of the bid's auction | All signatures, s | The cascade's only, s |
| --- | --- | --- |
| 181,025 | 0.27 to 0.30 | 0.20 to 0.26 |
| 47,481 | 0.38 to 0.41 | 0.24 to 0.28 |
| 25,201 | 0.46 to 0.50 | 0.28 to 0.30 |

I made the change expecting the first version to miss the 2 s target. It did not.

## Proof files

Only the replay segment is compressed, so a statement's signatures are checked before anything
expands. The format is zlib because browsers decompress it without a library. An absolute size limit
alone would let a 2 MB file claim 1.9 GB of memory, so the ratio is limited too.

Writing out the fraud rules found four ways to harm honest parties:

| Draft rule | Flaw | Rule now |
| --- | --- | --- |
| Any refuted checkpoint revokes its descendants. | One unit could revoke every process's checkpoints by signing false ones. | Only a counted checkpoint revokes. |
| A result is refuted from any checkpoint that its signer signed. | An honest unit signs descendants of a false checkpoint, and true results after the revocation. | Not after a revocation at or before that slot. |
| Conflicting assignments convict the later scheduler. | If storage forked, each scheduler followed the history that it was shown. | Only under one grant; the verdict names the common voters. |
| A client that sees two results refutes one from the last checkpoint. | If that checkpoint is false, it convicts the honest member. | The tools replay the whole log first and accuse the checkpoint. |

Colluders can still build that last proof themselves. Closing it needs a parent in every attestation,
40 bytes per source process and batch, and was left out to save log bytes.
