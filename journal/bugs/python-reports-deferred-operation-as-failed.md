# Python reported that a deferred operation had changed nothing

**Found by** an independent model tester of the clients.

**How it showed.** `retire_process` in a pause raised `OutcomeUnknownError`. The documented retry, `settle_signed(...).result.raise_for_status()`, raised `ExecutionError`, and the process was retired after `resume`.

**Cause.** Only the first call knew the status `deferred`, and `raise_for_status` took every other status than `success` for a failure.

**Fix.** `settle_signed` has that check. `raise_for_status` raises `OutcomeUnknownError` for `deferred` and `not_spawned_yet`, so also for the results of feeds and traces.
The command line already exits with 3 there. Rust and TypeScript return the status, and raise no error for any.

**Test.** `test_deferred_operation_has_an_unknown_outcome_until_it_runs`.
