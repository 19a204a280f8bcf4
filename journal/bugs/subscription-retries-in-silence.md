# A TypeScript subscription retried a refused stream for ever

**Found by** an independent model tester of the clients, as a lead.

**How it showed.** At a gateway that answered other requests but refused streams with status 503, `subscribeLog` and `subscribeResults` neither yielded nor threw.

**Cause.** Every failure of a stream was dropped before the next attempt. Only the request that selects a gateway had a timeout.

**Fix.** Once every stream for `timeoutMs` has been refused, or has begun with an invalid page, the subscription throws `UnavailableError` with the last cause.

**Test.** "a subscription fails if its stream is refused for the whole timeout".

**Cost.** A program that relied on the endless retry has to subscribe again after its cursor, as it already had to after an outage of all gateways.
