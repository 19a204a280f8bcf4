# A lane once stayed without a leader after a restore that one host had missed

**Found by** a model developer, in one run of `cargo test --workspace` beside a second one. **It is open.**

**How it showed.** `host_that_missed_a_restore_supplies_no_lane_to_its_waiting_replicas` erases the stale host's disk, and gives the lane's restored replicas consent.
After 120 s, `storage-0` still reported that its lane 1 "has missed a restore of the whole network". The run kept no node logs.

**Cause.** Unknown. That status needs a replica without a leader whose disk does not count as restored, and whose log ends in an epoch before the restore.
An untested guess is that the erased replica copied a prefix of the restored log, and then lost its leader.

**Attempts.** 48 more runs of that test, 16 at a time, all passed. No fix was tried, and the test is unchanged. There is no expected failure, since the case does not repeat.
