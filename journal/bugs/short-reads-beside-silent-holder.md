# Short reads of old slots beside a silent holder

**Found by** an independent model tester of [the fix for freed checkpoints](old-slots-behind-freed-checkpoints.md). With one storage node stopped,
six clients repeated `state --slot N --timeout 1`, and 6 of 15 slots were unread after 60 attempts.

**Cause.** Each search waited 3 s for the silent holder, and other reads waited for that replay. A retry that found a later state in the cache also forgot its last search.

**Fix.** A holder that has failed in the last 10 s is not asked for an object that most holders lack. A retry always keeps the time of its last search.

**Test.** `later_search_does_not_wait_for_a_holder_that_has_just_failed`.

**Cost.** For those 10 s, a checkpoint that only this holder has is not used.
