# Repeated copies evaded the owner's byte limit

An independent model tester of the VM found this in the change that introduced `arrival_order`, before its release.
One message of 100 kB behind 600 timers was stored 297 times, at about 100 times the limit.

**Cause.** The message was copied after every batch of timers, and no copy was metered.

**Fix.** The owner pays for every copy that a copy's slot sends outside a pause. [Fillers](quadratic-queue-rotation.md) double with each repetition, so the copies grow with the logarithm of the backlog, up to 1,024 slots per copy.

**Cost.** An owner also pays when a second pause makes the queue rotate after it.

**Tests.** `owner_pays_for_the_copies_that_its_timers_repeat`, `copies_of_a_message_grow_logarithmically_with_a_backlog_of_timers`.
