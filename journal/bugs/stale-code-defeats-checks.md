# Stale code passed the checks before an irreversible operation

Found by an independent model tester.

**Symptom.** A gateway answered with the committee's true answer for slot 1. TypeScript then accepted an incompatible upgrade, and gave control to a retired process. With an empty list, `transferOwner` passed on nothing. A stale replica could do the first two to Rust.

**Cause.** The checks read the code at the last slot that one node named, and the list was one gateway's word.

**Fix.** Both clients read the latest code at a slot that a storage majority confirms. TypeScript merges the lists of two gateways, and takes the convictions for a verification from a majority.

**Tests.** The rows of `upgrade`, `set-controller`, `interface` and `source` in `stale_replicas`, and `stale-gateway.test.ts`.

**One gateway.** A list has no proof, so a client's only gateway could still omit a process from a transfer. After a page that no second gateway has answered, `transferOwner` now also reads the owner's feed, which the committees sign.
That replays and downloads every result of that owner, so the listed processes are passed on first. A list that storage nodes sign would be cheaper, but is a new format for a rare case. `findProcesses` itself stays unverified, as documented.
