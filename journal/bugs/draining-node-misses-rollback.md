# A draining node did not notice its rollback

**Found by** an independent model tester of the operator's tools.

**How it showed.** Two of three storage nodes were draining and still voted. After all data directories were rolled back, lost slots got second assignments.

**Cause.** A node compared its saved log positions only for lanes whose latest replica set had it.

**Fix.** A draining node compares all of them. A lane that only moves off an active node is not compared, because its former replica never refills it; the [other nodes' certificates](all-hosts-rolled-back.md) cover that case.

**Tests.** `rollbacks::draining_node_notices_a_rollback_of_its_data_directory`.

**Cost.** None.
