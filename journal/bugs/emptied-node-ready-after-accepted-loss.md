# After an accepted loss, emptied nodes were ready without their fragments

**Found by** an independent model tester, in two of two runs. The control passed.

**How it showed.** A tier of ten had accepted the loss of one file, and slow fsyncs prolonged the rebuild of its segments. Emptied nodes reported ready with about one of 14 fragments.
Two rounds of four replacements then lost intact slots. A `backup` in that time exited with 0, and listed 13 segments as lost.

**Cause.** `give_up_deleted_segments` marked all deleted segments of the lane, and the inventory counted no missing fragment of a file with such a mark. [Drains](drain-after-accepted-loss-trusts-silence.md) had the same cause.

**Fix.** A node gives up [only the lost files](../decisions/loss-per-file.md), and records which they are. It salvages their segments' other blocks from the archive before it commits that.
The fragment of any other file counts as missing, unless the file overlaps an accepted loss and its repair has just failed.

**Tests.** `lost_file_takes_no_other_block_from_the_log_its_backup_or_its_outline`, `emptied_node_is_ready_only_with_every_surviving_fragment_and_block` and
`lost_segment_gets_the_blocks_of_an_intact_file_behind_a_lost_one`.

**Cost.** The salvaged blocks, less than a segment at each edge of a loss, stay in memory. Nodes no longer rebuild the lane's other segments.
