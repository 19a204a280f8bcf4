# Log positions of an earlier disk made intact disks count as damaged

**Found by** an independent model tester of the operator's tools.

**How it showed.** With a `replication_factor`, after an earlier restore, a tier crashed while a lane returned to a former replica. It reported lost records, and never started.

**Cause.** `node.key.positions` kept the position of a lane that had left the node. The restored disk lacked that lane, which looked like a rollback once the registry listed the node for it again.

**Fix.** A start drops the position of a lane that the node does not replicate and whose log is behind it.

**Test.** `position_of_an_earlier_disk_is_dropped_for_a_lane_that_the_node_has_left`.
