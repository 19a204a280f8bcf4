# After a pause, a request timed out at once

An independent model tester of the VM found this in the change that introduced `arrival_order`, before its release.
A message waited 6 s in a pause, and the 5 s timeout of its handler's request fired after milliseconds.

**Cause.** The guest adds the timeout to its timestamp, which is the message's arrival, but the request leaves in a later slot.

**Fix.** The host postpones a timer that is started between a message and its `request_reply` by the slot's delay. An alias in the timer queue keeps the id that the guest already has.
A fix in the SDK would not have reached existing modules. Postponing every timer would let late messages pass a deadline.

**Cost.** Such a timeout takes two of the 262,144 timers.

**At the timer limit** there was no room for the alias, and the timeout was not postponed, as a model tester saw by reading. With `version_5`, the last alias may exceed the limit by one.

**Plain timers.** The auction built its 10 minutes of closing from its timestamp. A timeout and a deadline make the same host calls, and postponing a deadline would admit late bids, so only the guest can say which it means.
`Context::compute_wake_time` adds the slot's delay, from the new host function `read_delay`, and the auction uses it. A module that adds to `timestamp_us` keeps getting a deadline until it is rebuilt.

No host rule can serve such a module. Let a message arrive at 2 s, run at 9 s, send a message and start a timer for `timestamp_us` + 0.5 s; another message arrives at 9 s.
If the timer closes an offer, it must fire before that message. If it is a timeout, it must not. Both guests can have the same bytes and the same log, and replay is deterministic.
Showing the guest 9 s instead made timely bids [late](late-messages-and-timers.md). The expected failure is `own_timeout_of_a_deferred_message_waits_for_its_answer`.

**A timely reply with `is_late`** was seen once by a model tester, on the release before `arrival_order`. `timely_reply_that_is_deferred_twice_precedes_its_timeout` has the steps that the tester suspected, and needed no further change.

**Tests.** `timeout_of_a_deferred_request_counts_from_the_slot_that_sends_it`, and `crates/vm/tests/vm/version_2/arrival_order/timeouts.rs`.
