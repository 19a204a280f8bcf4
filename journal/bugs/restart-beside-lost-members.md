# A restart beside lost members stops the network

**Found by** an independent model tester of recovery.

**How it showed.** With two of five storage nodes lost, a restart of a third stopped the network. So did a restart of all with one lost.

**Cause.** The restart gate trusts no disk after a restart, and tolerates two rolled-back disks of five.

**Why no gate can do both.** Call the members A to E.

| Case | Run 1, which should continue | Run 2, which must wait |
| --- | --- | --- |
| C restarts, and D and E are silent | D and E are dead, and C is intact. | C, D and E elected a leader and certified a block that A and B never saw. C's host then returned to a snapshot. |
| All restart, and E is silent | E is dead, and all are intact. | The same block, after which the hosts of C and D returned to snapshots. |

In each row the running members have the same bytes and get the same messages in both runs, and run 2 is within the tolerance. So a gate that continues in run 1 binds a slot twice in run 2.
The positions beside a key return with the snapshot. Workers' [certificates](all-hosts-rolled-back.md) can prove a loss but not its absence: the only scheduler that saw the block may be silent too.
The same argument covers a tier that stops [during a removal](upgrade-during-removal.md), or [beside an added node](cancelled-additions-block-lanes.md) that never started.

**Failed attempt.** A [witness in shared memory](../decisions/restart-witness.md) told the runs apart after a restart of only the process. It let a slot be bound twice, and was removed.

**The way on.** Starting a silent member's key on an empty disk lets the gate count that disk as lost, and needs no consent. Without the key, `accept-data-loss` states what only the operator
knows, that the running disks are intact, and then loses nothing.

**Tests.** `absent_members::restart_beside_two_lost_members_of_five_has_two_remedies_that_lose_nothing`. The wait itself stays the expected failure
`majority_with_intact_disks_continues_after_a_restart_beside_two_lost_nodes` in `veract-sim`.
