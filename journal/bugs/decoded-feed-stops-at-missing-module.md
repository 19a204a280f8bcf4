# Python's decoded feed stopped at the spawn of a missing module

**Found by** an independent model tester of the clients.

**How it showed.** After any process had spawned a child with an unknown hash, `read_process_feed(decode=True)` raised `NotFoundError`. With `follow=True` it retried 2,000 times a second.

**Cause.** The decoder downloaded the module of every row, and the feed repeated a failed step without a delay.

**Fix.** The decoder, which the command line shares, needs a module only for a successful output or an event, and only a module that has run leaves those. A following feed waits half a second before it repeats a step.

**Test.** `test_decoded_feed_passes_the_spawn_of_a_missing_module`.
