# A backup without a usable snapshot

**Found by** a model tester.

`backup` and `restore` copied a snapshot and its row files unchecked, and left out one that was missing. That costs only a replay, unless the lane has an accepted loss: then nothing else has its admission state.
Both commands exited with 0, and the restored lane could never start. A node that does not validate a lane has no snapshot of it, so its backup had that fault without any damage, and `restore` could prefer it to a validator's.

| Now | |
| --- | --- |
| A copy verifies the snapshot and every page of its row files. | It leaves out a damaged one, or fails if the lane has an accepted loss. |
| `backup` and `restore` require a snapshot after each lane's last lost block. | `--allow-incomplete` overrides that. |
| Among the copies that have the last cut's head, `restore` prefers one with that snapshot. | It does not combine one copy's blocks with another's snapshot. |

Tests: `backup_omits_a_damaged_snapshot_and_fails_if_no_replay_can_replace_it`, `lane_with_an_accepted_loss_comes_from_a_copy_that_has_its_snapshot`, `backup_and_restore_report_the_heights_of_an_accepted_loss`.
