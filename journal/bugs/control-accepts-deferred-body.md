# The TypeScript VM accepted a deferred body in `control`

**Found by** an independent model tester of evidence and verification.

**Symptom.** A guest passed `control` a body with a deferral. The nodes failed the call with `limit_exceeded`, and the
TypeScript VM ran it. The explorer then refused the honest bundle, and verified a forged one at the level `full`.

**Cause.** `decodeControlBody` checked for a reply request, but not for a deferral. The VMs were compared only on
golden logs that were written by hand, and none had that body.

**Fix.** The check is the same as in Rust. A seeded generator now writes logs with bodies of every form, damaged encodings,
boundary arguments, pauses, and forged states. The Rust VM records their results, and the TypeScript VM replays them.
The differences that this showed in forged states are in [their own entry](forged-state-convicts-honest-unit.md).

**Tests.** `generated_logs_and_forged_states_keep_their_recorded_results` in `crates/vm`, and
`sdk/typescript/test/unit/generated-logs.test.ts`, with 100 logs. One run of 1,500 logs also agreed.

**Cost.** None. The nodes' VM is unchanged.
