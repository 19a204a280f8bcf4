# A former controller wrote to a paused log

**Found by** the developer of [the fix for strangers](stranger-writes-to-paused-log.md).

**How it showed.** A key passed control on. Under the administrator's pause, 500 of its 500 `retire` messages then took a slot.

**Cause.** The admission state only added controllers, since it executes nothing.

**Fix.** It also records the slot in which a controller passes control on, renounces it or retires the process. That key's later operations cannot overtake this one.
Following the log's order alone would be wrong: in a pause, a controller can name a sender whose own `set-controller` is already deferred, and that then succeeds.
So a copy counts if its sender was named after the original arrived.

**Tests.** `former_controller_cannot_write_to_a_paused_log` and `controller_in_a_snapshot_of_version_3_can_act_in_a_pause`.
`admission_state_has_the_controller_after_any_transfers_and_pauses` compares the state with the VM on 3,000 generated logs. Of 400,000, the first version lost
the controller in 13, each with an operation that an earlier release had deferred. The final one lost it in none.

**Cost.** Admission snapshots have version 4, and each change of controller takes two items for good. Version 3 is still read, because a lane that has given up segments
cannot rebuild it. A former controller's command in a pause ends at its timeout, as a stranger's does, with the cause.

**Limit.** A former controller stays exempt if a snapshot of version 3 lists it, or if its transfer took part in such an overtaking.
Neither is fixed. Version 3 does not record where a key's control ended, and only execution shows whether an overtaken transfer succeeds. A wrong guess would lock the real controller out of a paused process.
A second analysis found no fix either. The histories A, B and A, B, A have the same snapshot of version 3, and different controllers. Deriving the state in another way would also make replicas
disagree on a snapshot, depending on where each began its replay. A lower rate for a doubtful key would only slow its writes, and was not built. The administrator's `policy revoke` stops such a key.
The expected failures are `former_controller_in_a_snapshot_of_version_3_cannot_write_to_a_paused_log` and `key_whose_transfer_was_overtaken_in_a_pause_is_no_longer_named`.
