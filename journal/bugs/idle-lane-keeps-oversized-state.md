# An idle lane kept a read's large state for ever

**Found by** a developer, while examining [the caches above a lane's budget](permits-count-calls.md).

**How it showed.** In the compute harness, a unit with a budget of 32 MiB read a state of 36 MB once, and still held it after its lifetime of 60 s.

**Cause.** Cached states expired only at a later insertion in the same lane. So one read in each lane left one oversized state in each.

**Fix.** The lane wakes at that state's expiry, and frees it.

**Test.** `idle_lane_frees_the_state_of_a_read_that_exceeds_its_budget`.

**Cost.** A read of such a process after 60 s without one loads it again.
