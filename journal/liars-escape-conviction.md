# Lying units escaped or delayed their conviction

**Found by** an independent model tester of determinism and verification.

| Symptom | Cause | Fix | Test in `crates/verifier` |
| --- | --- | --- | --- |
| A false checkpoint with a looping module stalls `verify` and `dispute check` | The replay waited for the run from every checkpoint | The run from the trusted start waits only for runs that continue it, and cancels the others | `replay_does_not_wait_for_the_run_from_a_false_checkpoint` |
| A former controller's failed upgrades make a proof too large to publish | Modules were listed without a replay, which never removed a controller | A segment holds, and a verifier requires, the modules that the replay loads | `bundle_omits_the_modules_of_a_former_controller` |
| Convicted units revoke honest checkpoints by accusing themselves | Any past committee's signatures counted | Publication needs the lane's record of a checkpoint whose signers are all convicted | `convicted_units_revoke_only_a_checkpoint_that_is_recorded` |

**Cost.** An export replays a segment with upgrades once more. A cancelled run still finishes its current slot.
