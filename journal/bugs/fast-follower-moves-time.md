# A follower with a fast clock moved its lane's time

An independent model tester of the core ran two of five storage clocks 10% fast: those of the cut leader and of one lane's leader. That lane's timestamps were 6.1 s ahead after 60 s.
The [fix for lagging time](block-time-lags-after-outage.md) had caused it.

**Cause.** A follower kept the later of its leader's time and its own extrapolation, which was slowed only while it was ahead of one of the two wall clocks. Nothing ever set it back.

**Fix.** After each half second of uninterrupted messages, a follower is at most 250 ms beyond the latest time in them. A pause starts that period again, so old heartbeats do not set it back.

**Cost.** A follower whose messages are all late for longer follows that delay. No format changed.

**Test.** `follower_with_a_fast_clock_stays_near_the_time_of_its_leader` in the replication crate.
