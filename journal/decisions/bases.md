# Bases for empty nodes

## Problem

An empty node fetched every block of every lane, at 39 to 80 MB/s, and the whole log of cuts before it voted. At 60,000 messages/s the history grows by 20 MB/s, so a refill
took a third to all of the network's age. The goal was a vote within 30 s.

## Design

The [plan](validators-in-the-cut-models.md#archive-bases-in-cuts) gave each lane a base, and replayed the log of cuts from height 1. That log grows by 4 GB a day, so it alone would have missed the goal.

| Option | Verdict |
| --- | --- |
| Bases for the lanes only | Too slow, and it needs three rules for cuts that end below a base. |
| A base at the deleted height | The default delay leaves an hour of blocks, 70 GB. |
| A base at the last cut in every lane | In the model, replacing one disk after another loses the blocks that the archive lacks. |
| The last certified cut, and each lane's archived height | Chosen |

No cut that the node stores ends below a lane's base, and the cut is an ordinary committed block. So Raft's own rules replace all three planned ones, and a recovery abandons
such a log like any other. Little was new: the transfer is that of an outline, a lane resembles one that has deleted its segments, the blocks up to the cut are fetched as after
damage, and the earlier cuts are repaired like lost segments. The catalog follows from those cuts, and `/ready` already waited for the catalog.

The node believes its leader about the list of segments, the terms and the last block hashes, as it does for an outline. A wrong Merkle peak cannot match the cut's heads.

## Model

`crates/models/src/bases.rs` is safe with three members and three heights (67,359 states), and with five members and two (453,100). Five with three heights was stopped after eight minutes.
It has no membership changes or recoveries; the simulator has the first. Each removed rule has a counterexample:

| Removed rule | Result |
| --- | --- |
| A base skips only archived blocks | A block is lost. |
| No further cut before the blocks up to the base's cut | A certificate has a voter without them. |
| Not ready without the earlier cuts; without the fragments | A cut is lost; a block is lost. |
| Only an empty log takes a base | A lagging member gives up copies that count. |

## Wrong guesses

| First version | What happened | Now |
| --- | --- | --- |
| Only a leader with a certificate of its own term offers a base. | When the cut leader itself was erased, its successor refused, and it fetched everything. | Any certificate of the current history does. |
| The members supply the earlier cuts. | All members can have a base while the drained nodes hold those cuts. My first test of that passed without the rule, because a drained leader hands over to no node without the catalog. | Drained nodes are asked too, and the test kills that leader. |

A base also needs `k` fragments of every file, since a restored tier has a catalog and no fragments.

## Measurements

`scripts/measure-archive.py measure-age --seconds 15 --erasures 2`, with the release build of `6f40dcea` before its last rebase, on an idle 32-core machine. A tier of 11 had 150 and 200 s of history at 60,000 messages/s, 3 to 4 GB.
The erased node validated a lane.

| Run | Votes after | `/ready` after | Median p99 of a second, before and during the refill | Worst second, before and during |
| --- | --- | --- | --- | --- |
| 1 | 1.9 s | 47 s | 65, 81 ms | 85, 125 ms |
| 2 | 2.1 s | 56 s | 73, 85 ms | 82, 129 ms |

The load ended 35 s after each erasure. The node validated again after 25 and 5.5 s; I did not find the cause of the 25 s. The old refill was not run on that history.
With the test profile at a load average of 200, one run at 10,000 messages/s voted after 6.2 s, and its median p99 rose from 0.9 to 2.9 s: the repair takes no account of a host without spare cores.

In the simulator, 40 seeds with three validators and a delay of 1 s installed 47 bases, and passed. So did 47 more with standbys, and 123 of 125 in the extended variant with added lanes.
Seeds 119 and 178 keep a p99 of seconds after their faults, both with 64 KiB of compute memory. Without deletion, which also changes the faults, 119 still does and 178 does not.
The cause is unknown; [an earlier seed](archive-deletion.md#measurements) looked alike.

## Not done

- A base lists every segment, at 40 bytes each: 8 MB per day of history at that load, in parts of 128 KiB with one in flight. I estimate that this passes 30 s after some months. The catalog
  could supply the list later, once manifests need not be whole in memory.
- The skipped cuts count as lost after a restart, so the node then votes only after the backfill. That is safe, and needs no further file.
- A node fetches up to a file and a segment of each lane. With 20 lanes that is an estimated 500 MB, and was not measured.
