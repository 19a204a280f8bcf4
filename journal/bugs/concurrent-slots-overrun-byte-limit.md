# Concurrent slots overran a byte limit

**Found by** an independent model tester of the limits.

**How it showed.** Under 100,000 bytes/s, 1,000 processes with one broadcast each delivered 126,976 messages within seconds, and one process 4,096.

**Cause.** The bucket was checked before a slot and charged after it. Slots on workers all passed the check before the first was charged.

**Fix.** A worker's slot runs on a fork, which is discarded if the bucket is over a second in debt when it ends. The process then waits, and its release pays the slot's known size.
So a slot runs at most twice. One slot at a time for each owner and shard was rejected, because a limit of bytes would then limit CPU time too.

**Test.** `byte_limit_applies_to_slots_that_run_concurrently_on_workers`: 30 messages in 3 s without the fix, and at most 4 with it.
