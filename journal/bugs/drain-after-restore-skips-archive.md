# After a restore, drains and removals skipped the archive's check

**Found by** an independent model tester, on real nodes.

**How it showed.** One removal and five drains of a tier of 11 exited with 0 within 2 s, and slots that were in no backup were lost.

**Cause.** After a recovery, a layout with too few complete holders counted as lost already. One restored file without fragments thus exempted every file of its layout.

**Fix.** In [the check of a drain](../decisions/drain-check.md), only a single file is exempt, and only with an accepted loss of its blocks.

**Tests.** `lost_file_blocks_a_drain`; the end of `accepted_loss_of_a_majority_gives_up_the_deleted_blocks`.
