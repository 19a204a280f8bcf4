# Stale code passed the checks before an irreversible operation

Found by an independent model tester.

**Symptom.** A gateway answered with the committee's true answer for slot 1. TypeScript then accepted an incompatible upgrade, and gave control to a retired process. With an empty list, `transferOwner` passed on nothing. A stale replica could do the first two to Rust.

**Cause.** The checks read the code at the last slot that one node named, and the list was one gateway's word.

**Fix.** Both clients read the latest code at a slot that a storage majority confirms. TypeScript merges the lists of two gateways, and takes the convictions for a verification from a majority.

**Tests.** The rows of `upgrade`, `set-controller`, `interface` and `source` in `stale_replicas`, and `stale-gateway.test.ts`.

**Open.** A list has no proof, so a client's only gateway can still omit a process. The signed feed of the owner would prove it, but makes the committees replay every log of that owner.
