# A removal counted a replica that could not vote

**Found by** an independent model tester of the operator's tools. Of a lane's three replicas, one was stopped with an intact disk, one had restarted empty and waited for it,
and one lagged. `remove-node --no-wait` removed the stopped one. The lane needed `accept-data-loss`, which lost 665 of 665 assignments.

**Cause.** The command counted each member that answered at all.

**Fix.** In a lane's active sets it counts only members that are ready in that lane and whose logs have reached the set. The lane's leader must know of the drain.
The command also gives the lanes 3 s to leave the node first, since a restart gate may need every member of the active set.

**Test.** `grown_tiers::removal_does_not_count_a_replica_that_waits_at_its_gate`.

**Cost.** A leaked storage key can connect for up to 3 s longer.
