# `veract test` reported a deferral as a trap

An independent model tester of the VM found this in the change that introduced `arrival_order`, before its release.
A correct guest failed with "unexpected trap: Deferred" when a message met 1,100 due timers.

**Cause.** The runner took every status but `Success` for a failure.

**Fix.** It uses `Status::is_failure`, and compares the output of the slot that ran the step's message.

**Test.** `deferral_is_no_trap`.

**Cost.** None outside `veract test`.
