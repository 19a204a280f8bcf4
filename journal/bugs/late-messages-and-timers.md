# Timers and messages overtook each other

Independent model testers showed three cases that the docs excused. With over 1,024 timers due, a late bid ran before the deadline's timer. After a second pause, 17,440 timely
messages ran after it. A deferred message saw the time of its second slot, and was refused as late.

**Causes.** A slot ran its message even if timers were still due. Queues per sender had no order among them. The context had the entry's timestamp.

**Fix.** With [one queue](messages-out-of-order.md), a message waits while any timer that was due at its arrival is pending, and sees its arrival time. The queue stores the guest's time,
so that a migration or query in a pause does not see a later one, and every slot can fire timers for the first waiting message. Stored entries lack the flag and replay as before.
Dry runs on a state without that queue [kept the older rules at first](dry-run-used-older-timer-rules.md).

**Cost.** A message behind more timers than a slot fires takes further slots. A timer that a deferred message starts counts from its arrival, so it can be due at once, unless it is [a request's timeout](deferred-request-timed-out.md).

**Tests.** `crates/vm/tests/vm/version_2/arrival_order.rs`.

**Copies of the previous release.** Its queues have no order among senders, so a timer still overtook a copy that was deferred again. Holding timers back until those queues are empty
would let late messages pass instead, and a bound for each queue would fire one timer per rotation. With `version_5`, each rotation of those copies records where their arrival times descend, and a timer fires only once no earlier copy is left.
That costs a rotation if a timer is due among them, and one more for each earlier pause that reordered them. The tests are in `arrival_order/older_copies.rs`.
