# One slow message failed a whole batch

**Found by** an independent model tester of the clients. Of a batch of 70 messages, 60 waited for a rate limit. `submitBatch` threw one `UnavailableError`, although 43 messages were stored.

**Cause.** The gateway answers when its last message ends or after 30 s, and the client's own 30 s ended first. The batch's request was not covered by `awaitSubmission`.

**Fix.** The client gives the gateway half of its timeout. If the request still has no answer, each message fails by itself, with its signed message.

**Tests.** "messages that wait for a rate limit do not fail the rest of their batch" and "each message of a batch without an answer fails with its signed message" in `cluster/retries.test.ts`.

**Cost.** None measured. `submitBatch` now resolves with rejected items where it threw.
