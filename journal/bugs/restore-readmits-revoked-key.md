# A restore kept an admission without its revocation

**Found by** an independent model tester of recoveries.

**How it showed.** After a backup, a key was admitted, a node added, and the key revoked. After the documented restore, the key spawned a process.
A network that had been opened and closed again was open.

**Cause.** A recovery applies the records of the registry files, and those ended at the last membership change.

**Fix.** Storage nodes rewrite both of their registry files after each change of the policy. The administrator's policy commands
update the `network.registry` beside the genesis file, if there is one.

**Rejected.** Voiding the admissions among the restored records: it loses confirmed changes that the files do hold.

**Test.** `restore_admits_no_key_that_was_revoked_after_the_last_membership_change`, once with each kind of file.

**Cost.** Each change of the policy makes a storage node read and write the whole registry twice. It pauses between such writes for ten times their duration, up to 5 s.

**Limit.** If only an older copy of the file survives, the restore has the policy of that copy, as it would have that of a backup from the same time.
