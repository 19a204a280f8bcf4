# A message that was kept for a spawn counted as a failure

Found by an independent model tester of the VM.

**Symptom.** `trace`, both SDKs, `results --failed`, the explorer and scenarios reported an [early message](early-messages.md) as failed, although it ran after the spawn. A sender that repeated it would run it twice.

**Cause.** `Status::is_failure` and TypeScript's `isFailure` included `not_spawned_yet`.

**Fix.** They exclude it. That alone would hide every message to a wrong id, so a cascade has an `early_message_count`, the explorer warns, and a scenario's step still traps if it ends without the target.

**Tests.** `early_message_is_no_failure_and_a_report_of_its_run_names_its_sender`, its counterpart in `explorer/test/accuracy.test.ts`, and `early_message_is_a_trap_unless_its_step_runs_it`.

**Cost.** A program that finds wrong ids by the failure count must also read `early_message_count`, or test for the status.
