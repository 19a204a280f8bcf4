# A restored false checkpoint convicted honest units

**Found by** an independent model tester of determinism and verification, in two forms. Both need two units that publish a false checkpoint.

## The explorer accepted a proof that Rust refused

**Symptom.** The false state held a chunk equal to the module's image. An honest unit restored it and signed a root.
The TypeScript verifier replayed another root from the same state, and named that unit as the culprit.

**Cause.** The specification left the replay of such states open, but units restore them and verifiers judge by them.

**Fix.** The nodes' behaviour is now specified, and TypeScript follows it: for such chunks, for high bits of 32-bit globals, for another
`shard_count`, and for saturated channel numbers. Generated states showed one more difference: with a `shard_count` below the process's
own shard, only TypeScript refused a spawn in that shard. Both verifiers refuse a start state whose page count or globals contradict
its module. Refusing every such state in the units was rejected, because statements that they have already signed would stay exposed.

**Tests.** `sdk/typescript/test/unit/generated-logs.test.ts`.

## A pause dropped a timer's origin

**Symptom.** Honest units restored a false state with an earlier timer. After a pause and resume they attested that timer without
an origin, which states that it follows from the empty state. `dispute refute` convicted them.

**Cause.** A pause unregistered the timer together with its origin, and the resume registered the timer alone.

**Fix.** A pause only suspends the sending of the timer. The origin stays until the timer is replaced.

**Tests.** `timer_names_its_origin_after_a_pause` in `crates/compute`, also for a state that is loaded during the pause.

**Cost.** None.
