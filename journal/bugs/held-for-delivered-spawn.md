# A restarted unit held a process for a delivered spawn

**Found by** an independent model tester of the clients and limits.

**How it showed.** After its committee restarted, a process of a revoked owner, or of one at its process limit, fired no timer and settled
no message.

**Cause.** Recovery executes the last slot again, and the output rule held it for its spawn.

**Fix.** When an output rule holds a slot, the unit asks storage whether one of its messages is scheduled. A threshold has then executed it
before the rule applied, and it is released.

**Tests.** `timer_fires_after_a_restart_at_the_process_limit_if_the_spawn_was_delivered`.

**Later.** The unit asked three times in 6 s, so a spawn that a stalled scheduler ordered after that stayed held. It now asks eight times, at doubling intervals over 3 minutes.
Test: `held_slot_is_released_if_its_spawn_is_scheduled_long_after_the_restart`.

**Cost.** Up to eight polls of each target lane for a held slot.
