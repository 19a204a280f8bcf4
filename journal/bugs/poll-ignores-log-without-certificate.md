# A poll ignored the replica set of a log that lacked a certificate

**Found by** an independent model tester of the core, by reading.

**Cause.** A poll's answer named the set of the log's certificate, although a later change in its blocks shows that the previous set is certified. The poller took an answer
with an older certificate for a stale proposal, and did not wait for its last set.

**How it showed.** A first attempt to reproduce it failed: each append carries the leader's certificate, and a follower stores that before it votes. The leader must lack it too,
as after a torn write. The test therefore writes that log itself, and rolls back two other disks of five. The case was not shown on the real programs.

**Fix.** The answer names the set that the blocks imply, as elections already did. The first block of a recovery implies none.

**Test.** `poll_includes_the_set_of_a_log_that_lacks_the_previous_certificate`.

**Cost.** None.
