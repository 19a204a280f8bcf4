# A timer's cascade left its throttle

**Found by** a developer who tested the suspected ways around the meters.

**How it showed.** In the compute harness, a loop that a timer had started ran 408 slots in 2 s under the throttle of its owner's timers. After a pause of 45 s, or a restart of the
units, it ran 1,532.

**Cause.** A unit forgot that a timer had started a cascade after 10 to 20 s without a slot of it. The cascade then had a new limit of its own.

**Fix.** A lane keeps the 65,536 latest idle cascades of throttled timers.

**Test.** `cascade_of_a_throttled_timer_stays_throttled_after_a_long_wait`. `loop_is_throttled_despite_a_restart_and_waiting_messages_of_a_second_sender` passed without any
change: neither of those lets a client's cascade evade its throttle.

**Cost.** By arithmetic, about 9 MB for each lane at that bound.

**After a restart** that knowledge is lost, and each such cascade could send its limit once more. It is now [presumed](../decisions/shared-runaways.md#timers-whose-first-slot-a-unit-has-not-seen) to be a timer's.
The tests are `cascade_of_a_throttled_timer_stays_throttled_after_a_restart` and `cascades_of_clients_run_at_full_speed_beside_throttled_timers_after_a_restart`.
