# A backup succeeded on an empty, cut-off or drained node

**Found by** an independent model tester of recovery. Such backups had 0 or 1 of 21 slots, also with a `--base` that had all. If only the control
lane lagged, the restored network assigned nothing while its status was healthy.

**Cause.** `backup` required only a directory `wal`. A replica counted as ready for ever once it had passed its gate. Nothing compared the
registry versions in the data lanes with the control lane.

**Fix.**

- `backup` asks each lane's leader for its height, and requires every certified message and registry record up to it. It refuses a node that is
  unready or drained. Without a leader it refuses a disk that has never caught up, and says that it could not compare.
- The copy must contain its base.
- A replica that has for 3 s heard no leader, or not reached its blocks, is not ready. It still votes.
- `restore` leaves out the blocks that need missing registry records, and `accept-data-loss` refuses such a survivor.
- `--allow-incomplete` copies a survivor of a loss, which the refusals would otherwise strand.

**Limits.** A drained node still answers `/ready` with 200. The first version [took the node's lanes from the wrong replica set](backup-omits-moving-lanes.md).

**Tests.** The module `backup_completeness`; `blocks_that_need_a_later_control_lane_are_left_out` and
`loss_of_registry_records_that_a_lane_needs_is_refused`; replication `member_that_hears_no_leader_is_not_reported_ready`.

**Cost.** The backup of a stopped network waits 10 s for leaders, and a running node that is behind gets 15 s before the refusal.
