# After an accepted loss, a drain took silence for the loss of intact files

**Found by** an independent model tester.

**How it showed.** A tier of ten had accepted the loss of one file. Seven drained nodes were stopped, with intact disks, while the tier rebuilt its segments.
`drain-node` then exited with 0 for all seven, and erasing their disks lost intact files.

**Cause.** An accepted loss covers all deleted segments of the lane until each is rebuilt. Such a file was exempt from the check if the nodes that responded could not reconstruct it.
A node that missed a query counted as a possible holder, but one that was already down was never asked.

**Fix.** Every storage node that does not respond counts as a possible holder.

**Cost.** Dead nodes then kept a drain waiting for a lost file. That has ended for the files that nodes now [record as given up](../decisions/loss-per-file.md).

**Tests.** `drain_exempts_no_file_whose_holders_are_down` and `dead_nodes_keep_no_drain_waiting_for_a_file_that_was_given_up`.
