# A timer for a past time fired after a later one

An independent model tester of the VM found this in the change that introduced `arrival_order`, before its release.
A timer at W started timers at W and W + 1 µs, which fired in reverse.

**Cause.** The rule that keeps loops of timers from starving messages moved every wake time that did not advance.

**Fix.** It applies only once a loop shows: to a timer that was itself set for a past time in the slot, or after a message has waited for 16 slots of timers.
Moving the time by only 1 µs would have taken a million calls for each second that a loop is behind.

**Cost.** A loop without delay can fire four times in a slot.

**Second fix.** A finite chain was still reordered from its second generation on, and so was any chain behind 16 slots of other timers. More loops than a slot fires were not noticed without a message, and starved later timers.
With `version_5`, the state records progress: an older timer fires, or the wake time rises. Times are moved only after 16 slots without any. The state remembers that loop, so that only one message waits for its detection.

**Its review.** A model tester found that a cancelled loop was still remembered, and reordered the next chain. A slot that leaves no timer about to fire now forgets it.
Under a byte limit, a message waited 75 s behind a loop's 17,408 messages, instead of 0.3 s. That has [its own entry](timer-loop-delays-message.md).

**Its cost.** A new loop fires about 17,000 times before it is detected. No host can tell whether a chain ends, so one that stalls for longer counts as a loop, and beside a running loop the first rule applies.

**Tests.** `timers_that_a_timer_sets_for_past_times_fire_by_those_times`, `timer_loop_whose_every_call_ends_a_slot_lets_messages_run`, and `crates/vm/tests/vm/version_2/arrival_order/past_timers.rs`.
