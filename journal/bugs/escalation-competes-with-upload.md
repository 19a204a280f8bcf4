# Escalations competed with a message's own upload

**Found by** a model's review of the manual.

**How it showed.** On an uplink of 55 KiB/s, `send` of 1 MiB timed out, although its transmission takes 19 s of the 30.

**Cause.** After each second without an assignment, the client sent the message to the lane leader and again to its scheduler, while the first copy was still in transmission.

**Fix.** The rule of module uploads: no further copy before the transmission time at 32 KiB/s, or two thirds of the timeout. A refused copy has arrived, so it gets no such time.
The socket's unsent bytes were no option, because a proxy hides them.

**Cost.** A scheduler can ignore a message above 32 KiB for longer before it is escalated: by default 20 s from 640 KiB on. Smaller messages are unchanged.

**Limit.** The time counts for each message, so the escalations of many smaller ones can still compete with their queue.

**Test.** `message_is_sent_once_over_a_slow_uplink`, which was an expected failure.
