# TypeScript missed a lost slot once the log was longer again

**Found by** an independent model tester of the clients and the explorer.

**How it showed.** After a restore and three new slots, a query returned a state without the client's own message, and no error.

**Cause.** The client compared log hashes only at equal slots.

**Fix.** It remembers the recovery epoch of each slot that it has seen. The first read of that process after a recovery checks that the log still has it.
The first fix kept only one such slot and omitted subscriptions, which a second tester showed with two restores.

**Tests.** "a client that has seen lost slots notices it although the log is longer again"; "a slot that a second restore loses is noticed without a read between the two".

**Cost.** One request per process and recovery.
