# A restart undid a final refusal

An independent model tester of request histories had a message refused for good as expired while storage clocks were fast. After a
restart with corrected clocks, the same bytes took a slot.

**Cause.** On an idle lane the proof rested on the replicas' `clock_time`, which is only in memory.

**Fix.** The [stricter median](minority-clocks-move-time.md) removes that tester's trigger, but not that of a majority of fast clocks. So a leader whose last block is
over 2 s old appends an empty one when it is asked about a message. Until then its report does not name it as the leader, which the proof needs. Clients are unchanged.

**Cost.** The first such refusal on an idle lane takes a second round of reports. A lane that cannot append, as on full disks, proves no expiry later than its last block.

**Test.** The simulator's `proven_expiry_outlasts_a_restart_with_corrected_clocks`.
