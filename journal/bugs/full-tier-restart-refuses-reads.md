# A tier that restarted on full disks refused reads

**Found by** an independent model tester, in 6 of 15 runs under load.

**How it showed.** After all storage nodes restarted on full disks, reads failed with "has not caught up" until space was freed.

**Cause.** The leader's disk filled last, so it had a block with records that its followers had refused. It won the election with the longest log, and could not
commit its election block behind that block. So no replica passed its restart gate.

**Fix.** A follower that has not passed its gate takes such blocks while it knows no certificate of its leader's term, until it has written a quarter of the reserve.
A follower that the commit does not need sees a certificate, and keeps its reserve.

**Rejected.** A leader that yields to a majority with a shorter log needs no space. But with several different lengths, all longer logs would have to abstain at once.

**Limits.** The blocks in flight must fit 32 MiB, and the free space or the log's preallocated file.

**Tests.** `tier_restarts_on_full_disks_with_a_block_that_only_the_leader_holds`, which was an expected failure, and `full_follower_that_no_commit_needs_keeps_its_reserve_at_a_start`.
Three real nodes whose disks fill in turn under load refused reads in 6 of 6 runs before, and in none of 3 after.
