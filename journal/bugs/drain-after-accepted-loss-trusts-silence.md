# After an accepted loss, a drain took silence for the loss of intact files

**Found by** an independent model tester.

**How it showed.** A tier of ten had accepted the loss of one file. Seven drained nodes were stopped, with intact disks, while the tier rebuilt its segments.
`drain-node` then exited with 0 for all seven, and erasing their disks lost intact files.

**Cause.** An accepted loss covers all deleted segments of the lane until each is rebuilt. Such a file was exempt from the check if the nodes that responded could not reconstruct it.
A node that missed a query counted as a possible holder, but one that was already down was never asked.

**Fix.** Every storage node that does not respond counts as a possible holder.

**Cost.** If dead nodes could complete a lost file, a drain waits until they are started on empty disks. Recording which files the operator has given up would avoid that, and needs a new format.

**Test.** `drain_exempts_no_file_whose_holders_are_down`.
