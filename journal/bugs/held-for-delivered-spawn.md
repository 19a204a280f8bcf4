# A restarted unit held a process for a delivered spawn

**Found by** an independent model tester of the clients and limits.

**How it showed.** After its committee restarted, a process of a revoked owner, or of one at its process limit, fired no timer and settled
no message.

**Cause.** Recovery executes the last slot again, and the output rule held it for its spawn.

**Fix.** When an output rule holds a slot, the unit asks storage whether one of its messages is scheduled. A threshold has then executed it
before the rule applied, and it is released.

**Tests.** `timer_fires_after_a_restart_at_the_process_limit_if_the_spawn_was_delivered`.

**Cost.** Up to three polls of each target lane for a held slot.
