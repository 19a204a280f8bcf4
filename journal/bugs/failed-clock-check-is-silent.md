# A failed check of a client's clock was silent

**Found by** an independent model tester of the clients.

**How it showed.** With a clock an hour fast and 20% packet loss, 13 of 200 audits of an honest network reported a missing timer, and 11 of 200 valid messages were refused.

**Cause.** The client saw that a replica's time differed, asked a majority, discarded that request's timeout, and kept its own clock. Without a timely answer from that replica, it compared nothing.

**Fix.** It remembers that the clock is unconfirmed. `audit` and each call that signs after a request ask again. The command line exits 3 without an answer. Connecting does not fail, because reads need neither a majority nor the time.

**Test.** `failed_check_of_the_clock_is_repeated_before_its_time_is_used`.

**Cost.** One atomic read per message. While the clock is unconfirmed, a Rust call waits for up to four look-up timeouts before it signs.

**Limit.** A gateway serves its registry without a majority, and with it its own time until the next check.
