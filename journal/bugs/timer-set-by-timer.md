# A timer that a timer set ran out of order

An independent model tester of the core reported this; only the title survived. After an outage, a timer's overdue successor ran after later timers and after the slot's message.

**Cause.** A slot listed its due timers before it fired the first.

**Fix.** An entry with `arrival_order` takes the first pending timer each time. A handler that sets a past time for ever would then starve all messages,
so a wake time that is not after the handler's own becomes the current time, and at least 1 µs more than its own. That was later [restricted to loops](past-wake-time-reordered.md).

**Cost.** A loop of timers without delay can fire twice in a slot. A periodic timer that counts from its last wake time catches up before the next message runs.

**Tests.** `timer_that_a_timer_sets_fires_by_its_wake_time` and `timer_that_sets_a_past_time_for_ever_lets_messages_run`.
