# A node that had left a lane could not be backed up

**Found by** an independent model tester of the disk and backup fixes. After a lane had moved away and the node's volume was replaced,
`backup` exited 1 for ever, and advised waiting for a repair.

**Cause.** The copy required the segments of every manifest, and a node repairs only its current lanes.

**Fix.** Missing or damaged segments of a lane that the node does not replicate are left out. The backup's record does not list that lane.

**Test.** `backup_needs_no_segment_of_a_lane_that_the_node_has_left`.

**Cost.** None.
