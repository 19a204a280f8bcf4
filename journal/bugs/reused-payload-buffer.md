# TypeScript signed a buffer's later content

**Found by** an independent model tester of the clients. Three calls from one reused buffer stored the last payload three times, and the retry of a signed message was called invalid after its buffer changed.

**Cause.** The SDK kept the caller's array, and read it after it had awaited the network's time.

**Fix.** Payloads and modules are copied before a call's first `await`.

**Test.** "a payload is signed as it was at the call" in `cluster/retries.test.ts`.

**Cost.** Up to three copies of a payload in the client. Not measured.
