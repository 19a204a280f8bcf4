# One owner's slow messages held every memory permit

**Found by** an independent model tester of the limits. Beside two slow messages of another owner, a cheap one took 7.6 to 11.6 s instead of 0.02 s.

**Cause.** Since [unwritten memory needs a permit](guest-memory-without-permit.md), cheap messages of such guests need one too, and one owner could hold both of a lane.

**Fix.** Messages have a third permit, and an owner still holds at most two. Two dry runs had likewise delayed a cheap query by 7 s, so that now takes a permit of its own class of reads.

**Tests.** `messages_of_one_owner_leave_a_permit_for_another` and `cheap_query_does_not_wait_for_the_permits_of_dry_runs`.

**Cost.** One more growing call per lane. Two owners together can still delay a third by one slow message.
