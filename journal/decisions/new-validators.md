# Where a new validator gets its state

## Problem

A node that becomes a [validator](../../docs/validators.md#new-validators) holds the lane's blocks, but no admission state and no index. No certificate covers a snapshot. The
[model](validator-model.md) showed that one lying node gets an inadmissible block certified if a new validator loads its snapshot unchecked. The model's rule: two validators sign a snapshot's hash, and snapshots are archived.

## Options

| Option | Needs | Signs after | All five lost |
| --- | --- | --- | --- |
| Replay from height 1 | Nothing | The whole history. Never after an accepted loss. | The same |
| The model's rule | Snapshots at equal heights, a canonical encoding, a protocol for the signatures, and a second kind of archive file | One snapshot interval | Signs after one interval |
| **Two snapshots, joined by a replay** | A comparison of two states | Two intervals at most | Replays from height 1 |

Only the third was built, with the first as its fallback.

The node downloads the stored snapshots of two validators, replays its own certified blocks from the earlier to the height of the later, and compares. It is as safe as the model's rule: if the earlier
source is honest, the replayed state is true, and if the later one is, the state equals a true one. The connections authenticate the sources, and nobody else has to believe them, so no signature is needed. That also
removes the model's open case, in which two liars sign one snapshot at different times: both sources are validators of the last cut.

Equal heights would have cost more than the protocol. The replicas of a lane write their snapshots at different times on purpose, so that their pauses do not coincide.

Equal states still have different snapshots, in three ways:

| Difference | Handling |
| --- | --- |
| The order of hash tables | Sorted lists are compared. The stored state is rebuilt from them, so duplicates in a false snapshot cannot poison the counts or the expiry queue. |
| Expired messages are forgotten at a pace that follows the commits. | Both sides drop those that expired before the block's time. |
| A head that descends from snapshot version 4 has only a bound for its first spawn. | If the two differ, the result has the weakest bound. Otherwise no upgraded network would ever agree. |

## What it gives up

Archived snapshots would let substitutes sign soon after the loss of all five. They could still not lead or serve: grants, logs and corrections are found through the index, and rebuilding that reads every block too.
So the outage is proportional to the history under either rule, and the replay adds one pass. Shortening it needs an index that can be copied and checked, which is not built.

With four of five lost, the survivor's snapshot has no second source, and the substitutes also replay from height 1. Only across an accepted loss, which no replay passes, do they trust it. [Standbys](standbys.md) later covered both cases.

## Measurements

Real processes on one shared machine with a load average of 60 to 170: 11 storage nodes in three sites, three lanes, 400,000 messages. Three senders kept sending, and two repeated stored messages, also expired ones. One run; times include the polling of `network status`.

| Event | Result |
| --- | --- |
| A sixth validator for each lane | All ready after 3.0 s, two of the three from snapshots. The slowest `send` took 0.2 s. |
| All five validators of a lane are killed and erased | Five substitutes are ready after 3.4 s, with two rollbacks. The slowest `send` took 2.2 s. With 320,000 messages and a wait for the dead nodes' snapshots, it was 8.0 s. |
| They return on empty disks | Ready after 8 s, and the lane's only validators again after 8 s more |
| All nodes of that lane's site are paused for 20 s | No substitute. The slowest `send` took 0.6 s. |
| 1,146 repetitions of stored messages during all this | Each returned its slot, and the audit found no violation. |

That history is tiny. A long one was not measured.

In 100 simulated seeds with three validators, random faults and deletion, all 45 loads came from two snapshots, and no pair differed. With one node that flips a bit in what it serves, 26 of 49 did, and 13 pairs were refused.
