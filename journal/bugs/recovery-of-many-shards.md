# A unit with thousands of shards blocked for over 30 s after a short failure

Found by an independent model tester of the limits, with 8,000 shards.

**Cause.** A finished recovery started its shards one by one. Each start passed over all buffered feeds, and each feed over all its shards. Joining shards and applying a registry
also searched lists linearly for each shard.

**Fix.** A recovery sets all heights and then passes over the buffer once. The searches are binary.

**Test.** `recovery_of_many_shards_passes_over_the_buffered_feeds_once` had not ended after 100 s, and now takes 0.9 s, both on a loaded machine.
