# Accepting the loss of one file lost intact ones

**Found by** an independent model tester, on real nodes, in the first build with [the check of a drain](../decisions/drain-check.md).

**How it showed.** After `accept-data-loss` for one file, the later files of its lane stayed unreadable, although all their fragments existed. Drains of seven of ten nodes then exited with 0, and their erasure lost those files.

**Cause.** A node gives up all deleted segments of the lane, and then repaired only the first damaged range, which was the lost one. It also reported no deleted segment any more, so the check took it for a full copy.

**Fix.** The repair goes on to the next range after a failure. A node with an accepted loss in a data lane confirms no full copy.

**Limit.** A segment that begins in a lost file stays lost whole. The intact file with its other blocks could not be encoded again, which is [fixed](drain-waits-after-accepted-loss.md).

**Test.** `accepted_loss_of_one_file_leaves_the_others_checked_and_repaired`.
