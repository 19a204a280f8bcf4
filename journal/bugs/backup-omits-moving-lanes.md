# Backups omitted lanes during a change of members

**Found by** an independent model tester of the disk and backup fixes. Under a replication factor, three storage nodes were registered and not started.
Every backup succeeded, none listed lane 1, and the advised `restore --allow-incomplete` lost 300 of 305 assignments. No release has this bug.

**Cause.** `backup` took the node's lanes from the registry's latest replica sets, which the lanes had not reached.

**Fix.** A lane also belongs to the set that its last stored block or the network's certificate names, whichever is later. `--allow-incomplete` uses the
same rule, so a former replica's copy no longer passes for the lane. `restore --allow-incomplete` prefers such a copy to an empty lane.

Such a lane was also [unreachable](lane-unreachable-in-earlier-set.md), which was fixed later.

**Test.** `backup_during_a_pending_addition_has_every_lane_that_the_node_serves`.

**Cost,** not timed. Under a replication factor, `backup` reads the write-ahead log once more.
