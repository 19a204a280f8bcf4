# A lagging storage node made the explorer fail an honest message

**Found by** an independent model tester of the clients.

**How it showed.** With one storage node cut off, Verify said "the log lacks the entry or its signer", a page showed one of six rows, and `readLog`
returned a `lastSlot` below a slot that the client had been assigned.

**Cause.** A gateway reads pages from any replica. `readEntries` took that replica's last slot for the end of the log, missing data was a
`VerificationError`, and the page cached the short result.

**Fix.** `readEntries` ends only at an empty page, which the gateway confirms with the leader. `lastSlot` is at least the highest verified slot.
A missing entry is an `UnavailableError`, and the page does not keep a short result.

**Tests.** "a lagging replica does not end a log" in `reads.test.ts`, and its counterpart in `explorer/test/freshness.test.ts`.

**Cost.** Two more small requests when `readEntries` reaches the end of a log.
