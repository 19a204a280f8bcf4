# `backup` and `restore` did not report lost segments

**Found by** an independent model tester of the operator's tools.

**How it showed.** After an accepted loss of a segment, `backup` and `restore` reported only success, even if an earlier backup among the arguments of `restore` held that segment.
An operator could then delete its last copy.

**Cause.** Both commands copy an accepted loss in place of the segment, and printed only the height of each lane.

**Fix.** Both print the lost heights of each lane, also as `lost_heights` in JSON, and say that `backup --base` recovers them from an earlier backup. `restore` still takes each lane from one backup.

**Test.** `backup_and_restore_report_the_heights_of_an_accepted_loss`.
