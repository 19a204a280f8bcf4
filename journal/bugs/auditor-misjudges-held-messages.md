# The auditor hid withheld messages, and reported held ones

**Found by** an independent model tester.

**How it showed.** Any byte limit hid an owner's withheld message from repairs and warnings. After a restart or an eviction, a paused owner's messages counted as missing, and the warning named
an honest committee. So did bulk traffic that the units paced. While one committee was named, no other was.

**Cause.** The auditor had a rule of its own: it skipped every owner with a rule, and gave all others 30 s. It took the owner from the resident state only.

**Fix.** `audit` and the auditor share `DeliveryRule`. The auditor saves what that needs beside its position: each queue's bytes and progress, the undelivered spawns and control messages, and the
sources' owners. Paid intervals are merged after a minute. Where it knows less than `audit`, it waits: the time before the first policy that it has seen counts as a hold, and a message that it
replayed before its owner's limit or throttle is repaired, but reported late (see below).

**Rejected.** To ask the committee which slots it holds is shorter, but that committee is the accused.

**Tests.** Each case of `audit_deadlines.rs` also runs three followers: one with enough memory, one without any, and one that restarts before each poll.
`paused_owner_has_no_missing_message_after_an_eviction_or_a_restart` includes a store without the new row.

**A regression of that fix,** found by an independent model tester: the auditor named an honest committee for a backlog from before a byte limit. The backlog's first delivery created an interval
without bytes, which passed as an account of the whole backlog. Only a counted slot, or a delivery from a later second, shows that now. `backlog_from_before_a_limit_is_held_after_its_first_delivery` failed without that.

**A resumed process,** from the same tester, and also in `audit` of `e4fe83b4`: the rule took a queue for ordered by time, but a resumed process waits for the bytes of later slots that overtook it.
Counting all later bytes would let an owner's traffic hide a withheld message for ever. The slots up to the end of its last hold now count, which is a fixed set.
`resumed_message_is_held_behind_a_later_slot_of_its_owner` failed without that, and also requires that traffic after the release hides nothing.

**Messages from before a limit** were never reported, because the auditor has not counted the bytes before them. To count every owner's bytes in every shard would cost a table update per slot, and rows in each save.
The auditor now waits, from the queue's last progress, for the time that the largest possible slot needs at that rate. That also covers a sibling's later message behind such a backlog, which it had reported too early.
The tests are `message_that_was_withheld_before_a_limit_is_repaired_and_counts_as_missing` and `message_behind_a_sibling_from_before_a_limit_is_held_for_a_bounded_time`.
