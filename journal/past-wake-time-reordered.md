# A timer for a past time fired after a later one

An independent model tester of the VM found this in the change that introduced `arrival_order`, before its release.
A timer at W started timers at W and W + 1 µs, which fired in reverse.

**Cause.** The rule that keeps loops of timers from starving messages moved every wake time that did not advance.

**Fix.** It applies only once a loop shows: to a timer that was itself set for a past time in the slot, or after a message has waited for 16 slots of timers.
Moving the time by only 1 µs would have taken a million calls for each second that a loop is behind.

**Cost.** A loop without delay can fire four times in a slot.

**Open.** The host cannot tell whether a chain ends, so a finite one is still reordered from its second generation on.

**Tests.** `timers_that_a_timer_sets_for_past_times_fire_by_those_times`, `timer_loop_whose_every_call_ends_a_slot_lets_messages_run`, and the expected failure `second_generation_of_timers_for_past_times_fires_by_those_times`.
