# A displaced scheduler was unready under a new leader

**Found by** an independent model tester of the core.

**How it showed.** A scheduler that had lost its shards for stalls was ready on standby. After a restart of its lane's leader it answered `/ready` with 503 for 28 to 75 s, and the status said that it had ignored messages.

**Cause.** The new leader inherited the penalty, but not its reason.

**Fix.** The scheduler already tells a new leader that it was on standby. That leader now treats the rest of the penalty as an exclusion for stalls, as the former one did.

**Test.** `displaced_scheduler_stays_ready_under_a_new_leader` fails without the fix.
