# Two removals left a lane without a quorum for good

**Found by** an independent model tester of recovery. With `replication_factor = 3`, two replicas of one lane were removed with `--no-wait` while
their successors were still refilling. Both commands succeeded. The lane could not be read again, although every disk was intact.

**Cause.** The command and the registry checked only the size of the latest replica set. A lane reaches that set one step at a time, and each step needs a majority
of the set that it leaves. A removal cannot be undone.

**Fix.** `remove-node` signs the removal only once every set that a lane still has to pass, and that contains the node, has a majority of other
members that answer. Until then it waits, and at its timeout it exits 3 with the lane and the members. The command is signed before the check, so its sequence
number voids it if another change comes between. Counting admitted keys would not be enough: a member that is down for good, and not yet removed,
strands the lane just as well.

That check was wrong in both directions: see [removal-counts-gated-replica.md](removal-counts-gated-replica.md) and
[cancelled-additions-block-lanes.md](cancelled-additions-block-lanes.md).

The registry cannot enforce this itself, because it does not know which set each lane has reached, and its rules must stay those under which stored records were accepted.

**Test.** `grown_tiers::removal_without_waiting_is_refused_while_a_lane_needs_the_node_for_a_quorum`.

**Cost.** A leaked key can connect until its lanes have a quorum without it, and its removal needs those lanes to answer. The node is drained at once.
