# Block time lagged after a long outage

An independent model tester of the core reported this; only the title survived. After 300 s without a quorum, block time was 150 s behind.

**Cause.** A leader without a quorum took the median as 0, and so ran at half speed through the outage. A paused follower that read old heartbeats
fell back to half speed too. The true time then looked like a jump, which has to last 30 s.

**Fix.** A clock is slow only until it has lost its measured lead, and without a quorum it measures none. No format changed.

**Tests.** `time_is_current_after_a_long_loss_of_the_quorum` and `heartbeats_that_waited_through_a_long_pause_do_not_set_time_back` in the replication crate.

**Cost.** No message or write was added. Not timed alone.
