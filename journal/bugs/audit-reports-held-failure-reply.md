# `audit` reported a held failure reply as missing

**Found by** an independent model tester of the core.

**Symptom.** A spawn's `init` failed, its owner was paused, and another process sent it a request. After 30 s, `audit` reported the reply as a missing delivery.

**Cause.** Units take the owner from the spawn's entry, and hold the reply. The audit took it from the state, which has none.

**Fix.** The audit takes it from the entry too. It also applies the administrator's pause of a process that was never spawned.

**Test.** `pause_holds_the_failure_reply_of_a_process_without_a_state` in `crates/verifier`.

**Cost.** The audit keeps one more public key for each process.
