# Lying units escaped or delayed their conviction

**Found by** an independent model tester of determinism and verification.

| Symptom | Cause | Fix | Test in `crates/verifier` |
| --- | --- | --- | --- |
| A stored delivery from source slot 2^40 convicts nobody | Every proof needed the slot's entry | A `false_slot` proof: a storage majority signs that the log lacks the slot | `false_slots.rs` |
| A false checkpoint with a looping module stalls `verify` and `dispute check` | The replay waited for the run from every checkpoint | The run from the trusted start waits only for runs that continue it, and cancels the others | `replay_does_not_wait_for_the_run_from_a_false_checkpoint` |
| A former controller's failed upgrades make a proof too large to publish | Modules were listed without a replay, which never removed a controller | A segment holds, and a verifier requires, the modules that the replay loads | `bundle_omits_the_modules_of_a_former_controller` |
| Convicted units revoke honest checkpoints by accusing themselves | Any past committee's signatures counted | Publication needs the lane's record of a checkpoint whose signers are all convicted | `convicted_units_revoke_only_a_checkpoint_that_is_recorded` |

A log grows, so a denial names the hash of the signed statement and of its premises' certificates. It is then later than both, and cannot be collected in
advance against an honest unit. The proof also covers slot 0, a source that does not exist, and results, timers and state answers.
Refusing such deliveries at admission was rejected: the target's lane does not hold the source's log.

**Cost.** Earlier releases refuse a `false_slot` file. An export replays a segment with upgrades once more. A cancelled run still finishes its current slot.
