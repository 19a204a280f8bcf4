# A subscription from slot 0 retried for ever

**Found by** an independent model tester of the clients. `subscribeLog` with `from: 0n` opened about 70 streams in 8 s, and yielded nothing.

**Cause.** The gateway starts at slot 1, so each page failed the client's check, which counted as the gateway's failure.

**Fix.** Subscriptions check their range as reads do.

**Test.** "a subscription from slot 0 is refused" in `cluster/feed.test.ts`.

**Cost.** None.
