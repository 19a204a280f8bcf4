# No node restarted on a full disk

**Found by** an independent model tester of reports. On a full ext4, nodes of each role exited with 2, after which systemd does not retry. A storage
tier that restarted on full disks served no reads.

**Cause.** The pid file was emptied before it was written, which gave up its block. Every I/O error of a configured path counted as invalid input.
A storage node could not create the log file for the records of an election.

**Fix.** The pid file is overwritten in place. An error of the disk or host exits with 3. Without space, a start reuses a spare log file, or
continues the last one.

**Limits.** A node whose pid file does not exist yet still needs one free block, and exits with 3 without it.

**Tests.** `full_disk_does_not_end_a_node_with_the_exit_code_of_invalid_input`; store `store_that_starts_on_a_full_disk_can_log_an_election_at_each_start`.

**Cost.** None.

**Still open.** After all storage nodes restart on full disks, reads can fail with "has not caught up" until space is freed. No data is lost. An
independent model tester found it, in 6 of 15 runs under load. If the leader's disk fills last, it appends a block with records that its full followers
refuse. After the restart it has the longest log and wins the election, but cannot commit its election block behind that block, so no replica passes its
restart gate. A fix would need followers to take an earlier term's blocks into their reserve, up to a bound, or a leader to yield to a majority with a
shorter log. The first, without a bound, makes the test's assertion hold, but was not tested further and is not applied. The expected failure
`tier_restarts_on_full_disks_with_a_block_that_only_the_leader_holds` shows it on the log of cuts, with free space below the reserve. Its replicas are
ready without that block, and once space is freed.
