# One key kept out all other bidders

**Found by** an independent model tester of the clients and limits.

**How it showed.** Under `--messages-per-second 1`, or an owner's `--bytes-per-second 4000`, one flooding key got every slot for 30 s.

**Cause.** The limiter forgot all recent senders once a second, reserved nothing of an owner's bytes, and let one large message use up the
reserve.

**Fix.** A stranger is recent for a second plus the refill time of its message, in every quota. Other keys may overdraw the bucket by what the
largest message took from the reserve.

**Failed attempt.** At first only smaller messages could overdraw it. At one message per second, that left the others half of each second, and three
real clients still missed it for 30 s.

**Tests.** `flooder_whose_messages_exceed_the_burst_keeps_nobody_out`.

**Cost.** A single stranger gets half of the burst of an owner's byte limit. Sustained rates are unchanged.
