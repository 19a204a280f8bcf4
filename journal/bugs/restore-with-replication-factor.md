# A recovery under a replication factor left lanes at different times

**Found by** independent model testers of the operator's tools and of recovery. After each node was restored from its own backup, 3,395 messages
were received of 3,391 sent, and later ones never arrived. `accept-data-loss` in one lane did the same. One backup for all nodes was
accepted too, and 10 of 20 processes vanished.

**Cause.** Each lane is its own Raft log, and continued from its best copy. A target kept deliveries from lost slots, whose channel numbers then
swallowed new messages. `restore` never compared the backup's lanes with the node's.

**Fix.** `restore` takes the backups of all nodes, selects each lane's latest copy, and shortens the lanes until every delivery has its source slot.
It names the lanes that no backup holds. A node may still rejoin a running tier from its own backup, but gets no consent for a loss.
`accept-data-loss` refuses a lane that may have lost blocks, also if restored disks would continue beside running lanes, and points to
a backup of the survivors and a restore.

**Limits.** The command sees only running nodes. Its first version also took any later recovery for a restore; see
[the correction](partial-restore-gets-consent.md), and [that for empty copies](empty-backup-hides-lane.md). If only one backup has a lane, and no certificate of its last block, deliveries from that block count as lacking their source.
The search for deliveries assumes that the block times of two lanes differ by less than a minute.

**Tests.** `backups_of_different_times_give_one_consistent_prefix`, `backups_that_lack_a_lane_are_refused` and
`loss_in_one_lane_is_refused_and_the_survivors_are_restored_together`; store `copy_of_lanes_ends_at_any_sealed_or_unsealed_height`.

**Cost.** Every storage host must be able to read all backups, and holds their write-ahead logs in memory. Blocks that depend on lost slots stay
only in the backups. A lane with one intact replica of three needs a restore of the whole network, even if that replica has every block.
