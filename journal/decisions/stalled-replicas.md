# Stalled replicas

A storage node can run and answer, and still be unable to store the next block: its disk is full or hung, or it cannot fetch the blocks of a cut.
Such a node [kept its lanes](../bugs/replaced-leader-kept-leading.md) and its [duties as a validator](../bugs/validators-with-full-disks-got-no-substitutes.md).
The options below were compared by reading, and only the chosen ones were built.

## When a lane leader stops

| Option | Verdict |
| --- | --- |
| As soon as its disk refuses blocks | A burst that reaches the limit of unsynced bytes for a moment would cost a rollback, because a node leads only once in a generation. With all disks full no lane would have a leader, and each read would first wait for one. |
| Once it is far behind | A lane leader gets its certificates from the cut leader, and is meant to go on while its node lags as a follower. |
| When the cut leader's instructions end | Large pushes delay those by seconds. |
| **When a later generation is certified that it cannot store** | Chosen. It is exact, takes one heartbeat, and costs 8 bytes in each message between replicas. A node that keeps up still waits for the cut itself, which may reselect it. |

## When a replica is behind

The lag is measured against the certified height that its leader has announced, so no cause needs a rule of its own. After 1 s it refuses reads. It tells the control lane nothing
after 1 s if its disk refuses blocks, and otherwise after 3 s: a substitute is expensive, and a burst of load ends by itself.

A hung fsync used to count only once 64 MiB were unsynced, which an idle network never reaches. Now it counts after 3 s, if that is also three times the leader's latency.
An absolute limit would take all duties from a tier whose disks are all that slow.

## Which leader a worker prefers

A generation number in the status turned out to be unnecessary. A leader starts only once its generation's first block is certified, so its certified height exceeds that of every former leader,
and workers already preferred the greater height. They only never asked: now an offer from another node is answered with a heartbeat, and another validator is asked every 2 s while the height stands still.
A busy lane sends no further packet.

## A rule that was dropped

The status first called a lane with a full leader leaderless. The lane moves within a second, and a Raft leader with a hung disk still commits, so that only reported false outages.
