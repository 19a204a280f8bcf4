# The backup of an emptied node hid a lane

**Found by** an independent model tester of the disk and backup fixes. The replicas of a lane lost their disks, restarted empty, and were backed up with the survivors.
`restore` refused their earlier backups with "pass only the later one", and then restored the lane as empty without a warning.

**Cause.** A lane of height 0 counted as held. Two backups of one node were refused, because they would count as two replicas of a block.

**Fix.** An empty copy holds no lane. `restore` takes several backups of one node, compares their histories, and counts the node once.

**Test.** `backup_of_an_emptied_node_neither_holds_a_lane_nor_displaces_its_earlier_backup`.

**Cost.** None.
