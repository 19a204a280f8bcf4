# A revoked key admitted itself after a restore

**Found by** an independent model tester of the operator's tools.

**How it showed.** A key was admitted and revoked after the backup. After the restore it submitted the administrator's old `admit`, copied from
the public registry, and spawned a process.

**Cause.** Only its sequence number kept a command from applying twice, and a restore lowers that number.

**Fix.** Policy and membership commands sign the history id, and the control lane records the recovery before any other change.
The restore itself then still [repeated such an admission](restore-readmits-revoked-key.md).

**Tests.** `command_applies_only_in_its_own_history`, `nothing_that_was_signed_or_seen_before_a_restore_counts_after_it`.

**Cost.** A program that signs commands itself must pass `Registry::history_id` in a recovered network.
