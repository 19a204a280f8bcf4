# Waiting senders blocked a gateway

**Found by** an independent model tester of the clients and limits.

**How it showed.** While 12,288 keys waited for cascades that a pause held, the gateway submitted no other message to that scheduler.

**Cause.** A message held the window until it settled, and each key's share of the window was rounded down to 0.

**Fix.** A message that has its slot leaves the window 2 s after it was sent. A share is at least 1.

**Tests.** `held_cascades_of_many_keys_do_not_block_another_user_of_the_same_client`. With exactly one window of messages it also passed without the fix, so it sends one and a half.

**Cost.** If cascades take over 2 s, a client can have more than 8,192 open at one scheduler. The scheduler's own window still applies.
