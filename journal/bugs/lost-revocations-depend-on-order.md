# A part of an abandoned registry revoked a key that its history had admitted again

**Found by** the model that wrote [the fix](restore-undoes-owner-transfer.md), by reading.

**How it showed.** After a restore, anyone could send a certified prefix of the lost records that ended at a revocation. Two late nodes with files of different ages did the same. After a rotation of the administrator's key, no lost revocation applied at all.

**Cause.** The record listed only keys, and not how much of the lost history had produced them. After a rotation, a forged history could not be told from the lost one.

**Fix.** The record names the last version of its history. A shorter part is then ignored, and a longer one returns each key that it accepts to its state at the recovery, which gives no key a new right.
After a rotation, a history counts if a majority of a replica set that the network knows has certified it. The replaced key cannot produce that.

**Tests.** `longest_part_of_an_abandoned_history_decides_in_either_order` and `lost_revocations_apply_after_a_rotation_unless_the_replaced_key_has_forged_them`.

**Limits.** The key is refused between the two records. After a rotation, a history whose storage nodes the restored registry mostly lacks, or has removed, revokes nothing.
