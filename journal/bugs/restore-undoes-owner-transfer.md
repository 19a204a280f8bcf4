# A restore gave a replaced owner's key its rights back

**Found by** an independent model tester of the operator's tools.

**How it showed.** An owner transferred its key from its own machine, after the last backup. The storage hosts were lost, and restored with the administrator's newest `network.registry`. The replaced key then retired a process.

**Cause.** Only storage nodes saved the owners' commands. Schedulers and compute units had them in memory, and wrote only changes of membership, to a data directory that a restore sets aside.

**Fix.** Every node keeps the registry beside its key, with each change of the policy. A recovery already fetches later records from all running nodes, so the manual starts the workers first. `restore` also reads the files of
the other nodes on its host, so a local cluster does not depend on that order. A node that arrives after the recovery keeps a copy of its lost records, and logs a warning.

The first version also took a later recovery from those files. With a `replication_factor`, the last host of a restore then waited for yet another one, which `late_host_joins_a_restore_that_only_the_control_lane_has_finished` showed.

Such a late node now also sends its copy to the control lane, which [revokes](../decisions/restore-limits.md#a-late-node) the keys that those records revoke or replace. It tries again at each start.

**Tests.** `lost_revocations_apply_once_and_only_from_the_branch_that_a_recovery_has_abandoned`, `restore_keeps_a_transfer_that_only_the_file_of_a_compute_unit_has`, `recovery_keeps_a_transfer_that_only_a_compute_unit_on_another_host_has` and `compute_unit_that_misses_a_recovery_keeps_its_lost_records_and_revokes_their_keys`.

**Cost.** Each scheduler and compute unit writes the whole registry, from memory, after a change of the policy. It then pauses for ten times that duration, up to 5 s.

[The limits of restores](../decisions/restore-limits.md) says what remains.
