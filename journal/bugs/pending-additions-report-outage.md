# Status reported an outage while messages settled

**Found by** an independent model tester of the operator's tools. Three storage nodes were registered beside three, and had not started. Status said "no quorum (3 of 6)", and `/ready` failed on every node.

**Cause.** The rules judged the registry's latest replica set, which the lanes had not reached.

**Fix.** The rules on quorums, slow disks and leaders use the set that a lane's replicas report.

**Test.** `added_storage_nodes_count_for_a_quorum_only_once_a_lane_has_reached_their_set` in `veract-health`.

**Cost.** None.
