# A stopped network's backup lacks other nodes' checkpoints (open)

**Cause.** Three holders store a shard's checkpoints, and `backup` can reach the other two only through the network. It reports `has_all_checkpoints: false`.

**Not fixed.** The bytes are on disks that the command cannot read. A copy on every node would multiply the cost of checkpoints by a third of the tier's size,
and a backup of several hosts would be a new command. Replays recompute the checkpoints, so only time is lost.

**Test.** The expected failure `backup_of_one_node_of_a_stopped_network_keeps_every_checkpoint`.
