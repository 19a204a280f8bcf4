# After an accepted loss, emptied nodes are ready without their fragments (open)

**Found by** an independent model tester, in two of two runs. The control passed.

**How it showed.** A tier of ten had accepted the loss of one file, and slow fsyncs prolonged the rebuild of its segments. Emptied nodes reported ready with about one of 14 fragments.
Two rounds of four replacements then lost intact slots. The run omitted the manual's wait for equal lost heights. A `backup` in that time exited with 0, and listed 13 segments as lost.

**Cause.** `give_up_deleted_segments` marks all deleted segments of the lane, and the inventory counts no missing fragment of a file with such a mark. [Drains](drain-after-accepted-loss-trusts-silence.md) had the same cause.

**Untried.** Giving up only the segments of the files that the loss check has found lost. The record of deleted segments can now have [gaps](../decisions/archive-gaps.md), which that needs.

**Test.** None.
