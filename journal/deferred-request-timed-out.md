# After a pause, a request timed out at once

An independent model tester of the VM found this in the change that introduced `arrival_order`, before its release.
A message waited 6 s in a pause, and the 5 s timeout of its handler's request fired after milliseconds.

**Cause.** The guest adds the timeout to its timestamp, which is the message's arrival, but the request leaves in a later slot.

**Fix.** The host postpones a timer that is started between a message and its `request_reply` by the slot's delay. An alias in the timer queue keeps the id that the guest already has.
A fix in the SDK would not have reached existing modules. Postponing every timer would let late messages pass a deadline.

**Cost.** Such a timeout takes two of the 262,144 timers.

**Open.** The host cannot distinguish a timeout that a guest builds from a plain timer, as the auction does for its 10 minutes of closing, from a deadline. It still counts from the guest's time.

**Tests.** `timeout_of_a_deferred_request_counts_from_the_slot_that_sends_it`, and the expected failure `own_timeout_of_a_deferred_message_waits_for_its_answer`.
