# Checkpoints were never replicated again

**Found by** independent model testers of the disks and of recovery.

## How it showed

- After each disk or storage node had been replaced in turn, `verify --level segment` started at slot 0, even with checkpoints written afterwards.
- After one flipped bit in a superseded object, collection freed another process's only checkpoint.
- In a tier of five, a restore from one node's backup lacked the checkpoints of which that node was no holder.

## Causes

1. Only compute units wrote objects, and only for new checkpoints.
2. A unit sent a holder only the changes, although that holder might have lost its disk, or had never been asked during a restore.
3. A scan of a pack ended at the first damaged record, and compaction counted the rest as garbage. A damaged index page also hid objects from it.
4. `backup` copied only the local objects.

## Fix

1. Each holder checks its shards at its start, when it gains one, and periodically, and fetches what it lacks. It uses the collector's
   retention rule, or it would fetch again what collection had just freed. A drained node now serves objects, and a drain waits for the copies.
2. A unit asks the holder for the last root before it sends changes. Roots are stored last, also by a copy.
3. Behind damage a scan tries every offset, and accepts only objects that match their hashes. A state with a missing inner object supersedes no other.
4. `backup` runs the same copy for its lanes.

Holders pull, because an idle process has no unit that could push, and a node with an empty disk knows best what it lacks.

## Tests

`checkpoint_survives_the_replacement_of_each_disk_in_turn`, `removal_waits_until_the_checkpoints_are_on_other_nodes`,
`backup_of_one_node_of_five_keeps_every_checkpoint`, `new_checkpoint_is_complete_after_the_holders_have_lost_their_objects`,
`one_damaged_byte_costs_at_most_one_object`.

## Cost

One more round trip per holder and checkpoint. A storage node reads its kept objects and lists its shards' checkpoints after each start,
and then for at most 5% of one thread's time. So does each `backup`, which in a large tier grows to all checkpoints of its lanes. These costs were not timed.

## Limits

If an inner object is damaged and a collection comes before the next check, that holder frees the state's leaves, and then fetches them again.
A backup of a stopped network holds only its node's checkpoints.
The others are on no disk that the command can reach, so the manual backs up every node.
The expected failure is `backup_of_one_node_of_a_stopped_network_keeps_every_checkpoint`.
