# A scheduler could omit the pause flag

Suspected by a model that read [the design of pauses](../decisions/deferred-messages.md). It was reproduced against the leader's admission rule. No setting makes a real scheduler omit the flag.

**Symptom.** The leader accepted an entry without `paused` for a paused process, so the message ran the old code.

**Cause.** It checked only that a flag had a pause. The registry did not say when a pause began, and a proposal may name an older version.

**Fix.** The policy keeps the versions of each scope's latest pause, and the leader refuses an unflagged entry if the pause began at or before the proposal's version. A check at the leader's own version alone would
have let any registry record excuse the scheduler for 2 s. Refusing older proposals too would have let any owner roll back an honest scheduler's pipeline. `pause` [waits until the lane refuses those](pause-trusts-deposed-leader.md).

The first version took an owner from a spawn without its module, unlike the scheduler, and so could refuse an honest proposal. A model tester pointed to that case.

**Cost.** A scheduler that learns of a resumption before its leader holds that process's messages until the leader has it. One map entry per paused scope and signer. No format changes.

**Test.** `scheduler_cannot_omit_a_pause_that_its_registry_version_has` in `crates/protocol/tests/policy.rs`.
