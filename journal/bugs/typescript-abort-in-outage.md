# An abort did not end a subscription in an outage

**Found by** a model tester of the clients.

**How it showed.** An aborted `subscribeLog` threw an `UnavailableError` 29 s later. `subscribeResults` and `readProcessFeed` had the same fault.

**Cause.** Only the stream had the signal, not the requests before it.

**Fix.** `GatewayPool.runOperation` takes the signal, and an aborted reader ends without an error.

**Tests.** "an abort ends ... in an outage", for four readers.

**Cost.** None.
