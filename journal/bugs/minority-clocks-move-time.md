# A minority of clocks moved block time

An independent model tester of request histories set two of five storage clocks 55 s fast and paused two other nodes. A timer of 50 s fired
after 3 s. One slow clock of three, beside one paused node, halved the rate of time.

**Cause.** The leader took the median of the voters that it heard, which may be a bare quorum.

**Fix.** It computes the range in which the median of all voters must lie. It steps forward only to the start of that range, and slows down only
beyond its end. A restarted leader takes the time from voters that kept running. If there is none, and silent voters leave a range above 2 s, it does not lead.

**Cost.** After a restart of the whole tier, wrong clocks and missing nodes add up: a log has no leader until a majority of all its voters runs with agreeing clocks, or all run.

**Tests.** `crates/replication/tests/replica/block_time.rs`, and in the simulator `two_fast_clocks_of_five_do_not_move_time_while_two_other_nodes_are_paused`.
