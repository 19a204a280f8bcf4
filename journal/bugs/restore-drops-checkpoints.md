# A restore dropped checkpoints

**Found by** an independent model tester of the operator's tools. The script was lost, so the case was rebuilt from its title.

**Cause.** A checkpoint's objects are on three storage nodes, also under full replication. The documented steps restored every node from one backup,
which in a larger tier lacks the other holders' objects.

**Fix, in part.** A backup names its node in `backup.node`. The steps back up every node, and `restore` takes the objects from the node's own backup.

**Open.** A backup of a stopped network lacks the checkpoints that its node does not hold. No slot is lost, but those processes replay from slot 1. Fetching all
checkpoints was at first not tried, since each backup would then hold the whole tier's, 33 times its share with 100 nodes. A backup of a running network now fetches those of its lanes.

**Tests.** `each_node_gets_the_checkpoints_of_its_own_backup`, `backup_of_one_node_of_five_keeps_every_checkpoint`, and the expected failure `backup_of_one_node_of_a_stopped_network_keeps_every_checkpoint`.

**Cost.** One more file in a backup, which earlier releases ignore.
