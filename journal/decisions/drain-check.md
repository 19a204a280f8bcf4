# The check that lets a disk go

## Problem

Testers lost assigned slots through drains in three ways: [silence](../bugs/drain-returns-without-answers.md), [a restore](../bugs/drain-after-restore-skips-archive.md) and [unread damage](../bugs/drain-counts-damaged-fragments.md).
Each node judged by its peers' periodic reports, which name layouts and no files, and reflect no read. The command then combined those judgements.

## Options

Only the chosen one was built.

| Option | For | Against |
| --- | --- | --- |
| Keep the reports, and require a majority | No reads | Counts damage, and cannot exempt one file. |
| Each holder scrubs once after a drain, and reports that | No queries | Still per layout. A removal a week after the drain would rely on that scrub. |
| Every node queries its peers while some node is drained | No new request | Each fragment is read `n` times, and for ever, since a node may stay drained. |
| **The control lane's leader queries on request** | The deletion's query, per file. That node already admits removals. | A new leader starts again. |

The request is unsigned. A signed removal as a dry run could be replayed as a real one, and any client can already make the nodes read the whole archive.

A check of hours cannot be fresh, and must outlast the command's timeout. So it goes on between requests, and counts until twice its reading time and 3 s have passed since its start.
One rule thus bounds the age of the oldest read, and repeats a pass that has waited for new versions.

A tier that has deleted nothing reads no fragment. The removal of a leaked key waits for the reads, but the drain takes the key's votes at once.

## Full copies

The first version read none, and [lost slots](../bugs/drain-counts-damaged-full-copy.md). Only the chosen option was built.

| Option | For | Against |
| --- | --- | --- |
| A query in the leader's check | Also guards a removal that a program signs itself | A tier without an archive does not run that machine. A pass needs state and an expiry on each node. |
| Read only if one or two replicas stay | No cost on larger tiers | A threshold, and members that are down would count. |
| **The command asks each replica for one segment after another** | No state on the nodes, and every read is of this run | An interrupted command starts again, so progress must extend its timeout. |

## The model

`archive_drains.rs` has two files, silent members, silent damage, lost disks, a restore, accepted losses and a second site, on five to ten nodes. Each of nine rules has a counterexample, the four bugs among them.
It found nothing new. A new version is one step in it, since `archive/` covers that protocol.

## The spare fragment

`k = n − f` let one repair lower the tolerance, for days on a real archive. Now `k ≤ n − f − 1`. The limit is relative to the whole tier, so one node that is down lowers `k` no further, and no longer delays deletions.

| Members | `k` before | `k` now | Size before | Size now |
| --- | --- | --- | --- | --- |
| 10 | 5 | 4 | 2.00 | 2.50 |
| 11 | 6 | 5 | 1.83 | 2.20 |
| 20 | 10 | 9 | 2.00 | 2.22 |
| 49 | 25 | 24 | 1.96 | 2.04 |
| 50 and more | Unchanged | | | |

Measured with 400 MiB of random payloads, in the test profile on a machine with a load of 100 to 250, against the release build of `e4fe83b4`:

| | Before | Now |
| --- | --- | --- |
| Fragments on 12 nodes | 771 MiB | 925 to 928 MiB |
| `drain-node` of one of them | 0.67, 0.54, 0.46 s | 2.2, 1.5, 1.3 s |
| Fragments on 11 nodes, across an upgrade that took 24 s | 707 MiB | 848 MiB |

An upgrade encodes the whole history of such a tier once. A node holds both versions of a file for `archive_delay_seconds`.
