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

The tier could [still refuse reads](full-tier-restart-refuses-reads.md) after that.
